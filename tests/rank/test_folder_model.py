"""No order of saves, prunes, restarts and reruns loses a checkpoint, and each rule is needed."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from firstfault.job.view import Checkpoint
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Lineages, folder_of
from tests.rank.folder_model import Broken, Model, World

A_RESTART = World(shards=1, saves=((3, 2),))
A_RERUN = World(shards=1, saves=((2,), (1,)))
A_RERUN_THAT_RESTARTS = World(shards=1, saves=((2,), (1, 0)))
A_RESTART_BESIDE_A_RERUN = World(shards=1, saves=((0, 1), (1,)))
A_RERUN_THAT_DOES_NOT_FIT = World(shards=2, saves=((1,), (0,)), misfit=True)
ALL_AT_ONCE = World(shards=2, saves=((3, 2, 2), (2, 2)), every_read=True)
A_RESTART_IN_SLICES = World(shards=1, saves=((2, 0),), slices=True)
A_RERUN_IN_SLICES = World(shards=1, saves=((2,), (0,)), slices=True)
A_FORMER_WRITER = World(shards=1, saves=((2, 0),), former=True)
A_FORMER_WRITER_OF_SLICES = World(shards=1, saves=((2,),), former=True, slices=True)
A_DEAF_WRITER = World(shards=1, saves=((8, 0),), is_deaf=True)
A_ROLLBACK = World(shards=1, saves=((4, 0),), keep=2, rolls_back=True)
A_RERUN_AFTER_A_ROLLBACK = World(1, saves=((3, 1), (0,)), keep=2, rolls_back=True, in_turn=True)
A_ROLLBACK_ON_A_FULL_DISK = A_RERUN_AFTER_A_ROLLBACK._replace(saves=((2, 1), (0,)), fills=True)
A_DELETION_AND_A_REFUSAL = World(2, ((1,), (0,), (0,)), misfit=True, in_turn=True, deletes=True)
A_DELETION_ON_A_FULL_DISK = World(1, ((2,), (1,), (0,)), in_turn=True, deletes=True, fills=True)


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


@pytest.mark.parametrize(
    ("world", "reached"),
    [
        (A_RESTART_IN_SLICES, {"a restart loads", "a failed save"}),
        (A_RERUN_IN_SLICES, {"a rerun loads", "a second choice"}),
        (A_FORMER_WRITER, {"a restart loads", "a failed save"}),
        (A_FORMER_WRITER_OF_SLICES, {"a failed save"}),
        (A_DEAF_WRITER, {"a restart loads", "a zombie saves"}),
        (A_ROLLBACK, {"a restart loads", "a zombie saves"}),
    ],
)
def test_nor_does_any_with_slices_a_former_writer_thinning_or_a_rollback(world, reached):
    model = Model(world)
    assert model.exhaust() > 500
    assert {"a prune", *reached} <= model.reached


@pytest.mark.parametrize(
    ("world", "reached"),
    [
        (A_RERUN_AFTER_A_ROLLBACK, {"a rollback"}),
        (A_ROLLBACK_ON_A_FULL_DISK, {"a rollback", "no room"}),
        (A_DELETION_AND_A_REFUSAL, {"a deletion"}),
        (A_DELETION_ON_A_FULL_DISK, {"a deletion", "no room"}),
    ],
)
def test_nor_does_a_job_that_ends_at_any_moment_a_deletion_or_a_full_disk(world, reached):
    model = Model(world)
    assert model.exhaust() > 500
    assert {"a rerun loads", *reached} <= model.reached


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


class LinksNoSlices(Folder):
    def _link_slices(self, source, target):
        pass


class TrustsItsFirstLookAtSlices(Folder):
    def hold_slices(self, view, step, names):
        pass


class ClearsWithNoMark(Folder):
    def _clear(self, own, checkpoint):
        self._disk.remove(folder_of(checkpoint))


class ClearsWithNoSecondLook(Folder):
    def _clear(self, own, checkpoint):
        self._disk.link(f"{own.folder}/intent", f"{own.folder}/cleared-{checkpoint.step}")
        self._disk.remove(folder_of(checkpoint))


class ThinsInSilence(Folder):
    def may_thin(self, view):
        return False


class LooksAndLeavesNoMark(Folder):
    def latest_complete(self, view, marks=False):
        return super().latest_complete(view)


class PrunesWhatItHasListed(Folder):
    def prune(self, view, keep):
        return super().prune(replace(view, stopping=True), keep)


class MarksNoRollback(Folder):
    def mark_rollback(self, view):
        pass


class MarksARollbackByItsClaim(MarksNoRollback):
    def origin(self, view):
        origin = super().origin(view)
        if view.rollback:
            with suppress(OSError):
                self.claim(view)
        return origin


class DropsItsLinksIfRefused(Folder):
    def read(self, view, origin, read):
        super().read(view, origin, read)
        if (view.ledger, self._shard) == (2, 1):
            self._disk.remove(self._look().begun_in(view.lineage, view).parent)


class StartsWithNoRoomForLinks(Folder):
    def _is_safe_unrecorded(self, view, origin):
        return True


@pytest.mark.parametrize(
    ("folder", "world", "harm"),
    [
        (PrunesWithoutTheLedger, A_RESTART, "not on the disk|failed"),
        (RestartsFromTheLatest, A_RESTART, "the plan names"),
        (ClaimsBeforeLoading, A_RERUN_THAT_DOES_NOT_FIT, "job 0 failed|a further run"),
        (LinksNoParent, A_RERUN_THAT_RESTARTS, "job 1 failed|a further run"),
        (HasNoIntent, World(shards=2, saves=((1,), (0,))), "different checkpoints"),
        (PrunesItsParent, A_RERUN, "not its own"),
        (LinksNoSlices, A_RESTART_IN_SLICES, "lacks its slice"),
        (TrustsItsFirstLookAtSlices, A_FORMER_WRITER_OF_SLICES, "lacks its slice"),
        (ClearsWithNoMark, A_FORMER_WRITER, "not on the disk|failed"),
        (ClearsWithNoSecondLook, A_FORMER_WRITER, "not on the disk|failed"),
        (ThinsInSilence, A_DEAF_WRITER, "not on the disk|failed"),
        (LooksAndLeavesNoMark, A_DEAF_WRITER, "not on the disk|failed"),
        (PrunesWhatItHasListed, A_ROLLBACK, "not on the disk|failed"),
        (MarksNoRollback, A_RERUN_AFTER_A_ROLLBACK, "left behind"),
        (MarksARollbackByItsClaim, A_ROLLBACK_ON_A_FULL_DISK, "left behind"),
        (DropsItsLinksIfRefused, A_DELETION_AND_A_REFUSAL, "a further run|a rerun began"),
        (StartsWithNoRoomForLinks, A_DELETION_ON_A_FULL_DISK, "a further run|a rerun began"),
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
