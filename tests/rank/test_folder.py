"""A checkpoint folder over several runs: what each starts from, who may write, and what is kept."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import Save
from firstfault.rank.directory import DirectoryStore
from firstfault.rank.fence import Sender
from firstfault.rank.folder import Folder, Shape, Unusable

TWO_STAGES = Shape(tp=1, pp=2)


class Lineage:
    def __init__(self, root, ledger, shape=TWO_STAGES, **view):
        self.view, self.folder = View(ledger=ledger, **view), Folder(root, ledger, shape)
        self.number, owner = self.folder.claim(self.view)
        self.origin = owner.origin

    def save(self, *steps, shards=(0, 1)):
        for step in steps:
            write(self.folder.store, self.view, Checkpoint(self.number, step), shards)
        return self


def write(store, view, checkpoint, shards):
    for shard in shards:
        sender = Sender(shard, view.lineage, 7)
        assert not store.handle(Save(view, sender, 0, checkpoint, shard, b"state")).error


def restart(epoch, **view):
    return {"number": epoch, "epoch": epoch, "regroup": epoch, "lineage": epoch, **view}


def kept(root):
    return sorted(str(path.relative_to(root)) for path in root.glob("lineage-*/step-*"))


def test_a_rerun_starts_from_the_latest_checkpoint_that_has_all_its_shards(tmp_path):
    assert Lineage(tmp_path, 1).save(10, 20).save(30, shards=[1]).origin is None
    (tmp_path / "lineage-0/step-30/.cut-short").write_bytes(b"sta")
    assert Lineage(tmp_path, 2).origin == Checkpoint(0, 20)


def test_all_ranks_start_alike_though_a_zombie_completes_a_checkpoint_between_them(tmp_path):
    zombie = Lineage(tmp_path, 1).save(10).save(20, shards=[0])
    first = Lineage(tmp_path, 2)
    zombie.save(20, shards=[1])
    second = Lineage(tmp_path, 2)
    assert (first.number, first.origin) == (second.number, second.origin) == (1, Checkpoint(0, 10))


def test_ranks_of_two_runs_that_start_at_once_get_one_lineage_for_each_run(tmp_path):
    with ThreadPoolExecutor(8) as ranks:
        claims = set(ranks.map(lambda run: (run, Lineage(tmp_path, run).number), [1, 2] * 8))
    assert claims in ({(1, 0), (2, 1)}, {(1, 1), (2, 0)})


def test_a_rerun_that_restarts_before_its_first_checkpoint_resumes_again(tmp_path):
    Lineage(tmp_path, 1).save(40)
    Lineage(tmp_path, 2)
    assert Lineage(tmp_path, 2, **restart(1)).origin == Checkpoint(0, 40)


def test_a_restart_loads_its_own_runs_checkpoint_and_not_a_namesake(tmp_path):
    Lineage(tmp_path, 1).save(40, 50).save(60, shards=[0])
    Lineage(tmp_path, 2).save(60, 70)
    assert Lineage(tmp_path, 2, **restart(1, restore=Checkpoint(0, 60))).origin == Checkpoint(1, 60)


def test_a_restart_goes_past_a_pruned_checkpoint_but_never_back_from_a_lost_one(tmp_path):
    Lineage(tmp_path, 1).save(30)
    with pytest.raises(FileNotFoundError, match="step 40"):
        Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 40)))
    assert Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 10))).origin == Checkpoint(0, 30)


def test_a_new_job_on_a_new_folder_ignores_the_checkpoint_of_its_ledgers_last_job(tmp_path):
    job = restart(3, first_epoch=3, restore=Checkpoint(0, 60))
    assert Lineage(tmp_path, 1, **job).origin is None


def test_a_fresh_job_starts_from_step_0_also_when_it_restarts_and_spares_the_last_jobs(tmp_path):
    Lineage(tmp_path, 1).save(60)
    assert Lineage(tmp_path, 1, **restart(1, first_epoch=1, fresh=True)).origin is None
    second = Lineage(tmp_path, 1, **restart(2, first_epoch=1, fresh=True)).save(10, 20)
    assert second.origin is None
    second.folder.prune(Checkpoint(2, 20), keep=1)
    assert kept(tmp_path) == ["lineage-0/step-60", "lineage-2/step-20"]


def test_a_later_run_fences_an_earlier_one_which_cannot_take_the_folder_back(tmp_path):
    earlier = Lineage(tmp_path, 1, number=9).save(10)
    later = Lineage(tmp_path, 2).save(20)
    with pytest.raises(Unusable, match="taken over"):
        earlier.folder.check_not_taken_over(earlier.number)
    with pytest.raises(Unusable, match="taken over"):
        Lineage(tmp_path, 1, **restart(10))
    earlier.save(20, 90)  # as if it had passed its check a moment before
    assert later.folder.check_not_taken_over(later.number)
    assert Lineage(tmp_path, 3).origin == Checkpoint(1, 20)


def test_a_restart_fences_the_lineage_before_it(tmp_path):
    before = Lineage(tmp_path, 1)
    Lineage(tmp_path, 1, **restart(2))
    assert not before.folder.check_not_taken_over(before.number)
    with pytest.raises(Unusable, match="later restart"):
        before.folder.claim(replace(before.view, lineage=1))


@pytest.mark.parametrize("shape", [Shape(1, 1), Shape(2, 1), Shape(2, 2)])
def test_another_shape_is_refused_and_takes_nothing_over(tmp_path, shape):
    first = Lineage(tmp_path, 1).save(10)
    with pytest.raises(Unusable, match="written with --tp 1 --pp 2"):
        Lineage(tmp_path, 2, shape)
    assert first.folder.check_not_taken_over(first.number)


def test_a_folder_of_the_first_release_is_resumed_from_and_left_whole(tmp_path):
    store = DirectoryStore(tmp_path)
    write(store, View(), Checkpoint(0, 30), [0, 1])
    write(store, View(**restart(4)), Checkpoint(4, 20), [0, 1])
    write(store, View(**restart(4)), Checkpoint(4, 30), [0])
    for shape, fact in [(Shape(1, 1), "has 2 shards"), (Shape(2, 2), "only 2 of 4")]:
        (tmp_path / "lineage-4/step-30").rename(tmp_path / "aside")
        with pytest.raises(Unusable, match=fact):
            Lineage(tmp_path, 1, shape)
        (tmp_path / "aside").rename(tmp_path / "lineage-4/step-30")
    before, rerun = kept(tmp_path), Lineage(tmp_path, 1).save(30)
    assert (rerun.number, rerun.origin) == (5, Checkpoint(4, 20))
    rerun.folder.prune(Checkpoint(5, 30), keep=1)
    assert kept(tmp_path) == [*before, "lineage-5/step-30"]


def test_pruning_counts_only_complete_checkpoints_and_spares_the_one_being_written(tmp_path):
    Lineage(tmp_path, 1).save(10)
    Lineage(tmp_path, 2).save(20)
    Lineage(tmp_path, 3).save(30, 40)
    last = Lineage(tmp_path, 4).save(50).save(60, 70, shards=[0])
    last.folder.prune(Checkpoint(3, 70), keep=2)
    assert kept(tmp_path) == ["lineage-2/step-40", "lineage-3/step-50", "lineage-3/step-70"]
    assert Lineage(tmp_path, 5).origin == Checkpoint(3, 50)
