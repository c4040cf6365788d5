"""Why a coordinator that restarts never votes on its own disk's word, even with a mark to show.

The idea: note in volatile memory, such as `/run`, how far the log has been synced. A disk that
reaches that mark was not rolled back, so its member votes at once. See journal/a-mark-in-memory.md.
"""

from dataclasses import replace

import pytest

from firstfault.ledger.member import Member
from firstfault.wire.lives import NONCE_BITS
from tests.ledger.model import EXCUSING, LARGE, RIVALS, THROUGH_C1, Search, World


class Resumed(Member):
    """It is caught up from its start, in the life that it is given."""

    def _begin_life(self):
        if hasattr(self, "caught_up"):
            super()._begin_life()
        else:
            self.caught_up, self.rebuilt = True, False
            self._begin_list()


class Marked(Search):
    def __init__(self, world, marked, *, keeps_life, covers_unsynced=False):
        """With `covers_unsynced`, the mark also tells of writes that were only queued."""
        super().__init__(world, Member)
        self._marked, self._keeps_life, self._covers_unsynced = marked, keeps_life, covers_unsynced
        self.resumed = 0

    def _choices(self, before):
        old = before.member
        is_clean = old.caught_up and not (self._covers_unsynced and old.write_ahead.writing)
        for node, label in super()._choices(before):
            if label.startswith("restarts") and old.name == self._marked and is_clean:
                life = old.life + (0 if self._keeps_life else 9 << NONCE_BITS)
                memory = self._memory(old.name, node.disk)
                memory.lives = memory.lives | {old.name: life}
                node.member = Resumed(old.name, memory, node.member._evidence, life)
                label, self.resumed = f"{label}, and trusts its mark", self.resumed + 1
            yield node, label


EXCUSED = replace(
    EXCUSING["a batch, an excusal and a lost disk"], restarts={"c0": ("empty",), "c2": ("intact",)}
)
UNSYNCED = replace(
    LARGE["a batch, a lost disk, and its source loses power with writes unsynced"], mute=("c2",)
)


@pytest.mark.parametrize(
    ("world", "marked", "keeps_life"), [(EXCUSED, "c2", False), (UNSYNCED, "c0", True)]
)
def test_a_mark_of_the_last_sync_loses_an_acknowledged_batch(world, marked, keeps_life):
    """In a new life the member escapes its excusal. In the same, it forgets what it has reported."""
    trace = Marked(world, marked, keeps_life=keeps_life).run().trace
    assert trace[-1] == "the batch is lost" and any("trusts its mark" in step for step in trace)


@pytest.mark.parametrize(("world", "marked"), [(EXCUSED, "c2"), (UNSYNCED, "c0")])
def test_the_same_life_with_a_mark_of_all_that_it_knew_loses_none(world, marked):
    search = Marked(world, marked, keeps_life=True, covers_unsynced=True)
    assert search.run().trace is None and search.resumed


def test_even_that_decides_two_values_once_one_machine_goes_back_to_a_snapshot():
    """A snapshot with the machine's memory, taken while the coordinator was stopped, has the mark."""
    world = World(3, RIVALS, {"c1": ("old",)}, reach=THROUGH_C1)
    trace = Marked(world, "c1", keeps_life=True, covers_unsynced=True).run().trace
    assert any("trusts its mark" in step for step in trace)
    assert Search(world, Member).run().trace is None
