"""How far the job has come through its script and its data. It is part of the shared state.

Its *position* is a phase, a step and a total. Each phase has one loop, and a script with no phases
has one in all.
"""

from bisect import bisect_left
from collections.abc import Collection, Sequence
from itertools import count, pairwise
from typing import Any, Literal

import msgspec
from msgspec import Struct

from firstfault.job.rollback import Gaps, count_of, merged, number_of
from firstfault.torch.transport import patches

FORMAT = 4
FIRST_CHECKS = 3  # twins compare digests in so many steps of each loop
CHECK_STEPS = 100  # and at least this often
CHECKS_AFTER_A_JOIN = 2
_NONE = b"", b""

# "asked" is by `job.stop`, and "stop" by an operator.
Ending = Literal["total", "asked", "break", "exit", "stop", "refused"]


class Course(Struct):
    """Only what the driver has decided changes it, so twins keep it equal with no message."""

    step: int = 0  # steps applied
    batches: int = 0  # used by those steps
    skipped: list[int] = []  # unused, though a later batch has been used
    gaps: Gaps = ()  # numbers that rollbacks have left out. `skipped` counts without them
    dealt: tuple[int, ...] = ()  # the replicas of the last step, in order
    last_batch: dict[int, tuple[int, int]] = {}  # each replica's that counted: its step, and number
    lead: int = 0  # the replica that does what is to be done once
    since: dict[int, int] = {}  # for those of them that have missed steps, the first after that
    generation: int = 0  # the latest of their processes'
    # The states of each replica's own objects, before and after that batch: see `own_of`.
    own: dict[int, tuple[bytes, bytes]] = {}
    own_patches: dict[int, tuple[bytes, bytes]] = {}  # to those
    own_loop: dict[int, int] = {}  # the loop of that batch
    replicas: int = 0  # of the job; 0 if that was not recorded
    shared: dict[str, float] = {}  # in a checkpoint, what its writer had yet to share
    is_to_stop: bool = False  # likewise, it had called `job.stop`
    checks: bytes = b""  # likewise, what its checks on numbers remembered
    shared_in: dict[str, int] = {}  # the latest step that had each metric
    shared_last: dict[str, float] = {}  # and its mean in that step, for a warm-up
    # The latest loop.
    loop: int = 0  # its number, from 1
    phase: int = 0  # from 1; 0 outside `phases`
    item: int | None = None  # that phase's, if it is a number
    total: int = 0
    counted_from: int | None = None  # the step at which it got its total, if the script asked
    ending: Ending | None = None
    writes: tuple[int, ...] = ()  # hashes of the paths that the lines leading to it have written
    save_at: int = (
        0  # a step that is saved, to show a rerun that the job went on from a loop left early
    )
    first_passes_s: float = 0.0  # the longest that this rank's have taken in a loop's first attempt
    run_twice: tuple[int, ...] = ()  # the steps that look for leftovers of a stream's items
    check_until: int = 0  # twins compare digests in each step before this one
    # For each replica: the last step at which it differed, and how often in a row it had.
    differed: dict[int, tuple[int, int]] = {}
    deals_homes: bool = False  # as `Dealer` does, once passes have been seen to change buffers
    hides_copies: bool = False  # of the weights, as `firstfault.rank.copies` says
    format: int = FORMAT

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def decode(cls, data: bytes) -> "Course":
        fields = msgspec.msgpack.decode(data)
        return msgspec.convert(fields if "format" in fields else _upgraded(fields), cls)

    def deal(self, replicas: Collection[int]) -> dict[int, int]:
        """The lowest unused numbers go to those that were in the last step, and then to the rest.

        So a replica's number does not depend on which others join in the same step.
        """
        fresh = self.batches + len(self.skipped)
        if not (self.skipped or self.gaps) and tuple(sorted(replicas)) == self.dealt:
            return dict(zip(self.dealt, count(fresh)))
        places = {replica: place for place, replica in enumerate(self.dealt)}
        for replica in set(replicas) - places.keys():
            places[replica] = len(self.dealt) + replica - bisect_left(self.dealt, replica)
        unused = [*self.skipped, *range(fresh, fresh + max(places.values()) + 1)]
        return {each: number_of(unused[places[each]], self.gaps) for each in sorted(replicas)}

    def use(
        self,
        members: Sequence[int],
        joined: Collection[int],
        left_out: Collection[int] = (),
        global_batches: int = 0,
    ) -> dict[int, int]:
        """A step is decided. Returns the batches that went into it; the rest are dealt again."""
        dealt = self.deal(members)
        used = {replica: batch for replica, batch in dealt.items() if replica not in left_out}
        self.last_batch = self.last_batch | {r: (self.step, batch) for r, batch in used.items()}
        spent = {count_of(batch, self.gaps) for batch in used.values()}
        passed = range(self.batches + len(self.skipped), max(spent))
        self.skipped = [batch for batch in (*self.skipped, *passed) if batch not in spent]
        self.batches += len(used)
        if global_batches:
            self.batches, self.skipped = (self.step + 1) * global_batches, []
        self.dealt, stayed = tuple(dealt), set(members).difference(joined)
        eldest = stayed.difference(self.since)
        self.lead = min(eldest) if eldest else min(stayed, key=self.youth)
        if joined:
            self.check_until = max(self.check_until, self.step + 1 + CHECKS_AFTER_A_JOIN)
        return used

    def skip(self, ranges: Gaps) -> None:
        """Those of these numbers that are unused stay so. The next step is saved, to keep that."""
        fresh = self.batches + len(self.skipped)
        numbers = {each: number_of(each, self.gaps) for each in self.skipped}
        self.skipped = [n for n in numbers if not any(a <= numbers[n] <= b for a, b in ranges)]
        self.batches, self.save_at = fresh - len(self.skipped), self.step + 1
        ahead = [(max(first, number_of(fresh, self.gaps)), last) for first, last in ranges]
        self.gaps = merged([*self.gaps, *ahead])

    def youth(self, replica: int) -> tuple[bool, int, int]:
        """The eldest leads, since only it may have all that the script does not track."""
        return replica not in self.dealt, self.since.get(replica, 0), replica

    def note_own(self, offered: dict[int, bytes]) -> None:
        """Of the replicas whose batches went into that step."""
        if not offered:
            return
        own, patched = dict(self.own), dict(self.own_patches)
        for replica, sent in offered.items():
            base, patch = own.get(replica, _NONE)[1], patched.get(replica, _NONE)[1]
            new_base, new_patch = patches.held_after(sent, base)
            own[replica], patched[replica] = (base, new_base), (patch, new_patch)
        self.own, self.own_patches = own, patched
        self.own_loop = self.own_loop | dict.fromkeys(offered, self.loop)

    def base_of(self, replica: int) -> bytes:
        return self.own.get(replica, _NONE)[1]

    def own_of(self, replica: int) -> tuple[bytes, bytes]:
        held = self.own.get(replica, _NONE), self.own_patches.get(replica, _NONE)
        before, after = map(patches.applied, *held)
        return before, after

    def cold_mark(self, replica: int) -> str:
        """Says that no process can warm up until this replica's next batch has counted."""
        return f"cold-{replica}-{self.last_batch.get(replica, (-1, 0))[0]}"

    def enter(self, position: "Position", is_again: bool = False) -> None:
        if not is_again and self.ending in ("break", "asked") and self.step < self.total:
            self.save_at = self.step + 1
        if self.ending not in (None, "total", "stop"):
            self.shared_last = {}  # they might end this loop too
        if is_again:
            self.run_twice = ()
        else:
            self.loop += 1
        if not is_again or position.total != self.total:  # as a rerun extends it
            self.counted_from = position.counted_from
        self.phase, self.item, self.total = position.phase, position.item, position.total
        self.hides_copies = False
        self.writes, self.ending, self.check_until = position.writes, None, self.step + FIRST_CHECKS

    def is_check_due(self, checkpoint_steps: int) -> bool:
        """Also in the step that a checkpoint follows, so that twins which differ save nothing."""
        return self.step < self.check_until or self.is_check_usual(checkpoint_steps)

    def is_check_usual(self, checkpoint_steps: int) -> bool:
        """Whether it is due for another reason than that a replica has just joined."""
        applied, joined = self.step + 1, max(self.since.values(), default=0)
        is_after_a_join = joined and self.step <= joined + CHECKS_AFTER_A_JOIN
        is_early = self.step < self.check_until and not is_after_a_join
        return is_early or 0 in (applied % CHECK_STEPS, applied % checkpoint_steps)

    def note_differing(self, replicas: Sequence[int]) -> int:
        """Returns the most times in a row that one of them has now differed."""
        for replica in replicas:
            step, times = self.differed.get(replica, (self.step, 0))
            is_just_healed = self.step <= step + 1 + CHECKS_AFTER_A_JOIN  # it joins a step later
            self.differed[replica] = self.step, times + 1 if is_just_healed else 1
        return max(self.differed[replica][1] for replica in replicas)


class Position(Struct, frozen=True):
    """A loop, as the script has come to it."""

    phase: int
    item: int | None
    total: int
    writes: tuple[int, ...]
    counted_from: int | None = None


def _upgraded(fields: dict[str, Any]) -> dict[str, Any]:
    """Formats 2 and 3 count each start and end of a phase, and allow any number of loops in one.

    A script that had other than one in each must now give each loop its own phase.
    """
    edges, loops = fields.get("phase", 0), {c[5]: c[1] for c in fields.get("calls", ()) if c[5:]}
    is_one_each = all(a < b for a, b in pairwise([0, *loops.values()]))
    has_one_call = len(fields.get("phases", ())) <= 1
    phase = (edges + 1) // 2 if edges % 2 and is_one_each and has_one_call else 0
    ending = fields.get("ending", "break") if fields.get("ended") else None
    # What a replica had before its last batch may be from the middle of a script's own lines.
    return fields | {"phase": phase, "ending": ending, "own_loop": {}}
