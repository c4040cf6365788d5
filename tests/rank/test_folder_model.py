"""No order of saves, prunes, restarts and reruns loses a checkpoint, and each rule is needed."""

import pytest
from msgspec.structs import replace

from firstfault.job.view import Checkpoint
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Lineages
from tests.rank.folder_model import Broken, Model, World

A_RESTART = World(shards=1, saves=((3, 2),))
A_RERUN = World(shards=1, saves=((2,), (1,)))
A_RERUN_THAT_RESTARTS = World(shards=1, saves=((2,), (1, 0)))
A_RESTART_BESIDE_A_RERUN = World(shards=1, saves=((0, 1), (1,)))
A_RERUN_THAT_DOES_NOT_FIT = World(shards=2, saves=((1,), (0,)), misfit=True)
ALL_AT_ONCE = World(shards=2, saves=((3, 2, 2), (2, 2)), every_read=True)


@pytest.mark.parametrize(
    ("world", "reached"),
    [
        (A_RESTART, {"a restart loads", "a zombie saves", "a prune", "Fenced"}),
        (A_RERUN, {"a rerun loads", "a prune", "Unusable", "a second choice"}),
        (World(shards=1, saves=((2,), (0, 0))), {"a rerun loads", "a prune"}),
        (A_RESTART_BESIDE_A_RERUN, {"a rerun loads", "Unusable"}),
        (A_RERUN_THAT_DOES_NOT_FIT, {"a rerun loads"}),
    ],
)
def test_no_order_loses_a_checkpoint_or_loads_a_zombies(world, reached):
    model = Model(world)
    assert model.exhaust() > 1000
    assert reached <= model.reached


def test_nor_does_any_sampled_order_of_reads_in_a_larger_world():
    model = Model(ALL_AT_ONCE)
    for seed in range(10):
        model.wander(seed)
    assert {"a save", "Fenced", "Unusable"} <= model.reached


class PrunesWithoutTheLedger(Folder):
    def prune(self, view, keep):
        return super().prune(replace(view, recorded=Checkpoint(9, 99)), keep)


class RestartsFromTheLatest(Folder):
    def _choose_origin(self, view):
        return self._look().latest()


class ClaimsBeforeLoading(Folder):
    def origin(self, view):
        self.claim(view)
        return super().origin(view)


class LinksNoParent(Folder):
    def _hold_parent(self, own):
        return True


class HasNoIntent(Folder):
    def origin(self, view):
        return self._choose_origin(view)


class PrunesItsParent(Folder):
    def prune(self, view, keep):
        if origin := self._look().begun_in(view.lineage, view).origin:
            self._disk.remove(f"lineage-{origin.lineage}/step-{origin.step}")


@pytest.mark.parametrize(
    ("folder", "world", "harm"),
    [
        (PrunesWithoutTheLedger, A_RESTART, "not on the disk|failed"),
        (RestartsFromTheLatest, A_RESTART, "the plan names"),
        (ClaimsBeforeLoading, A_RERUN_THAT_DOES_NOT_FIT, "job 0 failed|a further run"),
        (LinksNoParent, A_RERUN_THAT_RESTARTS, "job 1 failed|a further run"),
        (HasNoIntent, World(shards=2, saves=((1,), (0,))), "different checkpoints"),
        (PrunesItsParent, A_RERUN, "not its own"),
    ],
)
def test_a_planted_bug_is_found(folder, world, harm):
    model = Model(world)
    model.folder = folder
    with pytest.raises(Broken, match=harm):
        model.exhaust()


def test_a_plan_that_goes_back_past_the_ledgers_checkpoint_is_found():
    model = Model(A_RESTART)
    model.restorable = lambda ledger: {Checkpoint(0, 1) if ledger.recorded else None}
    with pytest.raises(Broken, match=r"failed|not on the disk"):
        model.exhaust()


def test_a_head_that_is_simply_the_highest_claim_is_found(monkeypatch):
    monkeypatch.setattr(Lineages, "order", lambda _, lineage: (lineage.number, 0))
    with pytest.raises(Broken, match="job 1 failed"):
        Model(A_RESTART_BESIDE_A_RERUN).exhaust()
