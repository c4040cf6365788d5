"""A checkpoint folder on a real disk: what each run starts from, who may write, and what is kept."""

import errno
import pkgutil
import shutil
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from firstfault.job.view import UNSEEN, Checkpoint, PassedOver, View
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Shape, Unusable
from firstfault.rank.origins import Fenced, UnseenFolderError

TWO_STAGES = Shape(tp=1, pp=2)
KEPT = Path(__file__).parents[1] / "fixtures/checkpoints"


class Lineage:
    """The ranks of its writer, once they have found what to start from."""

    def __init__(self, root, ledger, shape=TWO_STAGES, clock=time.monotonic, **view):
        self.view = View(ledger=ledger, **view)
        self.ranks = [Folder(Disk(root), shape, shard, clock) for shard in range(shape.shards)]
        (self.origin,) = {rank.origin(self.view) for rank in self.ranks}

    def save(self, *steps, shards=(0, 1), host="h0", by_break=False):
        for step in steps:
            for shard in shards:
                data = b"%d %d" % (self.view.ledger, step)
                save = self.ranks[shard].save
                save(
                    self.view,
                    0,
                    self.view.lineage,
                    step,
                    lambda f, d=data: f.write(d),
                    host,
                    by_break,
                )
        return self

    def read(self, shard=0):
        data = []
        self.ranks[shard].read(self.view, self.origin, lambda file: data.append(file.read()))
        return data[0]

    def claim(self):
        self.ranks[0].claim(self.view)
        return self

    def prune(self, recorded, keep):
        return self.ranks[0].prune(replace(self.view, recorded=recorded), keep)


def restart(epoch, **view):
    return {"number": epoch, "epoch": epoch, "regroup": epoch, "lineage": epoch, **view}


def kept(root):
    return sorted(str(path.relative_to(root)) for path in root.glob("lineage-*/step-*"))


def test_a_rerun_starts_from_the_latest_checkpoint_that_has_all_its_shards(tmp_path):
    assert Lineage(tmp_path, 1).save(10, 20).save(30, shards=[1]).origin is None
    (tmp_path / "lineage-0/step-30/.cut-short").write_bytes(b"sta")
    assert Lineage(tmp_path, 2).origin == Checkpoint(0, 20)


@pytest.mark.parametrize(("saved", "wanted"), [([10], Checkpoint(0, 10)), ([], None)])
def test_a_restart_goes_back_past_checkpoints_at_a_break_and_a_rerun_does_not(
    tmp_path, saved, wanted
):
    job, last = Lineage(tmp_path, 1).save(*saved).save(13, 14, by_break=True), Checkpoint(0, 14)
    assert not job.prune(last, keep=1)
    again = Lineage(tmp_path, 1, **restart(1, restore=last))
    assert again.origin == wanted and (not saved or again.read() == b"1 10")
    assert again.ranks[0].correction(again.view) == Checkpoint(1, 10 * len(saved))
    assert Lineage(tmp_path, 2).origin == last


def test_a_plan_may_name_the_step_before_what_its_lineage_has_passed_over(tmp_path):
    job = Lineage(tmp_path, 1).save(10, 12)
    assert job.ranks[0].passed_over(job.view, 12) is None
    job = Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 12))).claim()
    assert job.ranks[0].pass_over(job.view, job.origin, is_first=False)
    assert job.ranks[0].passed_over(job.view, 12) == PassedOver(Checkpoint(1, 12), 10)
    for epoch in (2, 3):
        job = Lineage(tmp_path, 1, **restart(epoch, restore=Checkpoint(1, 10)))
        assert job.read() == b"1 10"
        job.save(11, 12).prune(Checkpoint(1, 10), keep=1)


@pytest.mark.parametrize("known", [None, Checkpoint(0, 10)])
@pytest.mark.parametrize("or_later", [False, True])
def test_a_restart_loads_a_checkpoint_that_the_ledger_missed_only_if_its_plan_allows(
    tmp_path, known, or_later
):
    Lineage(tmp_path, 1).save(10, 20, 30).save(40, shards=[1])
    ended = {"h0": 1} if or_later else {}
    again = Lineage(tmp_path, 1, **restart(1, restore=known, ended=ended))
    assert again.origin == (Checkpoint(0, 30) if or_later else known)
    told = again.ranks[0].correction(again.view)
    assert told == (Checkpoint(1, 30) if or_later else None)
    if told:
        again.claim().prune(told, keep=1)
        assert Lineage(tmp_path, 1, **restart(2, restore=told)).read(1) == b"1 30"


@pytest.mark.parametrize("how", ["by a silent host", "in part", "by a new generation", "unsigned"])
def test_it_loads_none_that_may_have_been_saved_after_its_plan(tmp_path, how):
    first, view = Lineage(tmp_path, 1).save(10, 20), {"restore": Checkpoint(0, 10)}
    view["ended"] = {"h0": 1}
    if how == "by a new generation":
        Lineage(tmp_path, 1, **restart(1, **view)).save(30)
    elif how == "in part":
        first.save(30, shards=[0]).save(30, shards=[1], host="h1")
    else:
        first.save(30, host="" if how == "unsigned" else "h1")
    assert Lineage(tmp_path, 1, **restart(2, **view)).origin == Checkpoint(0, 20)


@pytest.mark.parametrize("known", [None, Checkpoint(0, 10)])
def test_a_restart_that_was_planned_blind_passes_over_no_checkpoint(tmp_path, known):
    Lineage(tmp_path, 1).save(10, 20).save(30, shards=[0])
    with pytest.raises(Unusable, match="step 20, which nobody had seen"):
        Lineage(tmp_path, 1, **restart(1, restore=known, ended={"h0": UNSEEN}))
    assert Lineage(tmp_path, 2).read() == b"1 20"


@pytest.mark.parametrize("known", [None, Checkpoint(0, 10)])
def test_it_starts_if_there_is_none_to_pass_over(tmp_path, known):
    Lineage(tmp_path, 1).save(*[10] * bool(known)).save(20, shards=[0])
    assert Lineage(tmp_path, 1, **restart(1, restore=known, ended={"h0": UNSEEN})).origin == known


@pytest.mark.parametrize("deleted", [[20], [10, 20]])
def test_a_restart_before_the_first_step_loads_what_the_job_began_from(tmp_path, deleted):
    Lineage(tmp_path, 1).save(10, 20)
    Lineage(tmp_path, 2)
    for step in deleted:
        shutil.rmtree(tmp_path / f"lineage-0/step-{step}")
    assert Lineage(tmp_path, 2, **restart(1)).read(1) == b"1 20"


def test_a_cancelled_run_still_holds_the_checkpoint_that_was_deleted_once_it_had_started(tmp_path):
    Lineage(tmp_path, 1).save(10, 20)
    Lineage(tmp_path, 2)
    for step in (10, 20):
        shutil.rmtree(tmp_path / f"lineage-0/step-{step}")
    assert Lineage(tmp_path, 3).read(1) == b"1 20"


def test_a_rerun_chooses_again_if_a_live_run_prunes_its_checkpoint_as_it_begins(
    tmp_path, monkeypatch
):
    live, link = Lineage(tmp_path, 1).save(10), Disk.link

    def too_late(disk, existing, path):
        if "parent" in path:
            monkeypatch.undo()
            live.save(20).prune(Checkpoint(0, 20), keep=1)
        link(disk, existing, path)

    monkeypatch.setattr(Disk, "link", too_late)
    assert Lineage(tmp_path, 2).read(1) == b"1 20"


def test_checkpoints_do_not_pile_up_while_no_coordinator_is_reached(tmp_path):
    """Nor does a writer that alone is cut off delete what a plan names, however long it goes on."""
    writer = Lineage(tmp_path, 1, clock=count(0, 1000).__next__)
    for step in range(1, 41):
        writer.save(step).prune(None, keep=1)
        if step == 20:
            named = Folder(Disk(tmp_path), TWO_STAGES, 0).latest_complete(writer.view, marks=True)
    assert len(kept(tmp_path)) == 3 + 4 + 3
    assert Lineage(tmp_path, 1, **restart(1, restore=named)).read() == b"1 20"


def test_a_ledger_that_is_many_quick_checkpoints_behind_loses_none(tmp_path):
    Lineage(tmp_path, 1).save(*range(1, 21)).prune(Checkpoint(0, 1), keep=1)
    assert len(kept(tmp_path)) == 20


@pytest.mark.parametrize("held", [0, 10])
def test_a_ledger_that_names_another_folders_checkpoint_is_told_what_was_loaded(tmp_path, held):
    if held:
        Lineage(tmp_path, 1).save(held)
    job = Lineage(tmp_path, 2, first_epoch=3, **restart(3, restore=Checkpoint(0, 35))).claim()
    told = job.ranks[0].correction(job.view)
    job.prune(told, keep=1)
    again = Lineage(tmp_path, 2, first_epoch=3, **restart(4, restore=told))
    assert (told, again.origin) == (Checkpoint(3, held), job.origin)
    assert (tmp_path / "lineage-1/parent").exists() == bool(held)


def test_all_ranks_start_alike_though_a_live_run_saves_and_prunes_between_them(tmp_path):
    live = Lineage(tmp_path, 1).save(10).save(20, shards=[0])
    first = Lineage(tmp_path, 2)
    live.save(20, shards=[1]).prune(Checkpoint(0, 20), keep=1)
    second = Lineage(tmp_path, 2)
    assert kept(tmp_path) == ["lineage-0/step-20"]
    assert (first.read(0), second.read(1)) == (b"1 10", b"1 10")


def test_ranks_of_two_runs_that_start_at_once_get_one_lineage_for_each_run(tmp_path):
    with ThreadPoolExecutor(8) as ranks:
        list(ranks.map(lambda run: Lineage(tmp_path, run), [1, 2] * 8))
    assert sorted(path.name for path in tmp_path.iterdir()) == ["lineage-0", "lineage-1"]


def test_a_rerun_that_restarts_before_its_first_checkpoint_resumes_again(tmp_path):
    Lineage(tmp_path, 1).save(40)
    Lineage(tmp_path, 2).save(50)  # which its ledger has not heard of
    assert Lineage(tmp_path, 2, **restart(1)).read() == b"1 40"


def test_a_restart_does_not_load_what_a_zombie_first_saves_while_it_lists_the_folder(tmp_path):
    zombie, listings = Lineage(tmp_path, 1), []

    class Busy(Disk):
        def names(self, folder):
            listings.append(folder)
            if listings.count("") == 3 and not kept(tmp_path):
                zombie.save(10)
            return super().names(folder)

    assert Folder(Busy(tmp_path), TWO_STAGES, 0).origin(View(ledger=1, **restart(1))) is None
    assert kept(tmp_path) == ["lineage-0/step-10"]


def test_a_restart_loads_its_plans_checkpoint_and_no_namesake_or_later_one(tmp_path):
    Lineage(tmp_path, 1).save(40, 50).save(60, shards=[0])
    Lineage(tmp_path, 2).save(60, 70)
    restarted = Lineage(tmp_path, 2, **restart(1, restore=Checkpoint(0, 60))).claim()
    assert restarted.read() == b"2 60"
    assert Lineage(tmp_path, 3).read() == b"2 60"


def test_a_restart_whose_checkpoint_is_gone_takes_no_other(tmp_path):
    Lineage(tmp_path, 1).save(30, 50)
    with pytest.raises(Unusable, match="step-40 is missing"):
        Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 40))).read()


def test_a_damaged_shard_is_refused_and_the_advice_works(tmp_path):
    Lineage(tmp_path, 1).save(10, 20)
    (shard := tmp_path / "lineage-0/step-20/shard-1").write_bytes(shard.read_bytes()[:-1])
    with pytest.raises(Unusable, match=r"shard 1 of .*lineage-0/step-20 is missing or damaged"):
        Lineage(tmp_path, 2).read(1)
    shutil.rmtree(shard.parent)
    assert Lineage(tmp_path, 3).read(1) == b"1 10"


def test_that_advice_also_works_for_the_only_checkpoint_and_no_link_is_removed(tmp_path):
    Lineage(tmp_path, 1).save(20)
    (shard := tmp_path / "lineage-0/step-20/shard-1").write_bytes(b"damaged")
    with pytest.raises(Unusable, match="lineage-0/step-20 is missing or damaged"):
        Lineage(tmp_path, 2).read(1)
    shutil.rmtree(shard.parent)
    assert Lineage(tmp_path, 3).origin is None
    assert Disk(tmp_path).get("lineage-1/parent/shard-0") == b"1 20"


def test_a_late_file_in_a_deleted_steps_folder_does_not_hide_the_last_links(tmp_path):
    first = Lineage(tmp_path, 1).save(10, 20)
    Lineage(tmp_path, 2)
    for step in (10, 20):
        shutil.rmtree(tmp_path / f"lineage-0/step-{step}")
    first.ranks[0].save_late(first.view, 7, 21, b"a zombie's")
    assert Lineage(tmp_path, 3).read(1) == b"1 20"


def test_a_new_job_may_have_a_new_folder_but_its_last_may_not_have_emptied(tmp_path):
    def origin(epoch, saved, **view):
        (folder := Folder(Disk(tmp_path / str(saved)), TWO_STAGES, 0)).last_saved = saved
        return folder.origin(View(ledger=1, **restart(epoch, first_epoch=epoch, **view)))

    assert origin(3, None, restore=Checkpoint(0, 60)) is None
    for restore in Checkpoint(0, 60), Checkpoint(2, 5), None:  # whatever has run since
        with pytest.raises(Unusable, match="saved step 60"):
            origin(3, Checkpoint(0, 60), restore=restore)
    assert origin(4, Checkpoint(0, 60), fresh=True) is None
    assert origin(6, Checkpoint(0, 60)) is None  # the fresh job had saved nothing


def test_a_fresh_job_starts_from_step_0_also_when_it_restarts_and_spares_the_last_jobs(tmp_path):
    Lineage(tmp_path, 1).save(60)
    assert Lineage(tmp_path, 1, **restart(1, first_epoch=1, fresh=True)).origin is None
    second = Lineage(tmp_path, 1, **restart(2, first_epoch=1, fresh=True)).save(10, 20)
    assert second.origin is None
    second.prune(Checkpoint(2, 20), keep=1)
    assert kept(tmp_path) == ["lineage-0/step-60", "lineage-2/step-20"]


def test_a_later_run_fences_an_earlier_one_only_once_it_claims_and_then_for_good(tmp_path):
    earlier = Lineage(tmp_path, 1, number=9).save(10)
    later = Lineage(tmp_path, 2)
    earlier.save(20, 90)
    later.save(20)
    with pytest.raises(Unusable, match="taken over"):
        earlier.save(100)
    with pytest.raises(Unusable, match="taken over"):
        Lineage(tmp_path, 1, **restart(10))
    assert Lineage(tmp_path, 3).read() == b"2 20"


def test_a_plan_fences_the_writer_that_it_replaces_and_a_restart_the_lineage_before(tmp_path):
    before = Lineage(tmp_path, 1).save(10)
    before.ranks[0].show(replace(before.view, number=1, generations={0: 1}))
    with pytest.raises(Fenced, match="replaced by generation 1"):
        before.save(20)
    Lineage(tmp_path, 1, **restart(2)).claim()
    with pytest.raises(Fenced, match="restarted"):
        before.save(20)
    assert kept(tmp_path) == ["lineage-0/step-10"]


@pytest.mark.parametrize("shape", [Shape(1, 1), Shape(2, 1), Shape(2, 2)])
def test_another_shape_is_refused_and_takes_nothing_over(tmp_path, shape):
    first = Lineage(tmp_path, 1).save(10)
    with pytest.raises(Unusable, match="written with --tp 1 --pp 2"):
        Lineage(tmp_path, 2, shape)
    first.save(20)


def test_a_folder_of_the_first_release_gives_its_newest_lineage_and_checks_the_shape(tmp_path):
    shutil.copytree(KEPT / "c923868", tmp_path, dirs_exist_ok=True)
    shutil.copytree(tmp_path / "lineage-0/step-10", tmp_path / "lineage-4/step-10")
    for shape, fact in [(Shape(1, 1), "has 2 shards"), (Shape(2, 2), "only 2 of 4")]:
        with pytest.raises(Unusable, match=fact):
            Lineage(tmp_path, 1, shape)
    before, rerun = kept(tmp_path), Lineage(tmp_path, 1).save(30)
    assert rerun.origin == Checkpoint(4, 10)
    rerun.prune(Checkpoint(0, 30), keep=1)
    assert kept(tmp_path) == [*before, "lineage-5/step-30"]


def test_pruning_stops_at_the_ledgers_checkpoint_and_counts_only_what_led_here(tmp_path):
    first = Lineage(tmp_path, 1).save(10, 20, 30, 40, 50)
    assert first.prune(Checkpoint(0, 20), keep=1)
    assert kept(tmp_path) == [f"lineage-0/step-{step}" for step in (20, 30, 40, 50)]
    second = Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 30))).save(40)
    second.save(50, shards=[0])
    second.prune(Checkpoint(1, 40), keep=2)
    passed = ["lineage-0/step-30", "lineage-0/step-50"]
    assert kept(tmp_path) == [*passed, "lineage-1/step-40", "lineage-1/step-50"]
    second.ranks[0].clear_failed(second.view, 60)
    assert not second.prune(Checkpoint(1, 40), keep=2)
    assert kept(tmp_path) == [*passed, "lineage-1/step-40"]


def test_any_rank_finds_the_latest_checkpoint_of_its_lineage_that_is_whole(tmp_path):
    first = Lineage(tmp_path, 1).save(10, 20)
    rerun = Lineage(tmp_path, 2)
    assert rerun.ranks[1].latest_complete(rerun.view) is None
    rerun.save(30).save(40, shards=[0])
    assert rerun.ranks[1].latest_complete(rerun.view) == Checkpoint(0, 30)
    assert first.ranks[1].latest_complete(first.view) == Checkpoint(0, 20)


def test_a_host_that_does_not_see_the_jobs_files_neither_joins_nor_saves(tmp_path):
    job = Lineage(tmp_path / "shared", 1).save(10)
    with pytest.raises(UnseenFolderError):
        Folder(Disk(tmp_path / "own"), TWO_STAGES, 0).check_seen(replace(job.view, under_way=True))
    (tmp_path / "shared").rename(tmp_path / "unmounted")
    with pytest.raises(UnseenFolderError):
        job.save(20)
    assert [path.name for path in tmp_path.iterdir()] == ["unmounted"]


@contextmanager
def no_room(for_what="tempfile._mkstemp_inner"):
    """By default for a new file, which leaves room for another name of an old one."""

    def fail(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    with pytest.MonkeyPatch.context() as full:
        full.setattr(for_what, fail)
        full.setattr("tempfile.TemporaryFile", fail)
        yield


@pytest.mark.parametrize("has_saved", [False, True])
def test_a_job_restarts_in_a_full_folder_and_saves_to_it_once_it_has_room(tmp_path, has_saved):
    Lineage(tmp_path, 1).save(10)
    Lineage(tmp_path, 2).save(*[15] * has_saved)
    with no_room():
        again = Lineage(tmp_path, 2, **restart(1, restore=Checkpoint(0, 15) if has_saved else None))
        again.ranks[1].check_shared(again.view, generation=0)
        assert again.read() == (b"2 15" if has_saved else b"1 10")
        assert again.ranks[0].kept(again.view, 5) == (15, 10)[1 - has_saved :]
    again.save(20)
    assert Lineage(tmp_path, 3).read() == b"2 20"


@pytest.mark.parametrize("fresh", [False, True])
def test_a_run_with_no_room_to_record_its_start_is_refused_and_changes_nothing(tmp_path, fresh):
    Lineage(tmp_path, 1).save(10)
    with no_room(), pytest.raises(Unusable, match="has no room to record"):
        Lineage(tmp_path, 2, fresh=fresh)
    assert Lineage(tmp_path, 3).read() == b"1 10"


def test_a_shard_is_never_whole_in_memory(tmp_path):
    piece, disk = bytes(1 << 20), Disk(tmp_path)
    tracemalloc.start()
    disk.create("shard", lambda file: file.writelines([piece] * 64))
    with disk.opened("shard") as file:
        pieces = sum(1 for _ in iter(lambda: file.read(len(piece)), b""))
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert pieces == 64 and peak < 4 * len(piece)


def test_a_replaced_rank_that_wakes_in_a_steps_folder_replaces_and_revives_nothing(tmp_path):
    job = Lineage(tmp_path, 1).save(10, 20)
    job.ranks[0].save_late(job.view, 7, 20, b"the replacement's")
    job.prune(Checkpoint(0, 20), keep=1)
    for step in (10, 20):
        job.ranks[0].save_late(job.view, 7, step, b"the zombie's")
    assert job.ranks[0].read_late(job.view, Checkpoint(0, 20), 7) == b"the replacement's"
    job.prune(Checkpoint(0, 20), keep=2)
    assert kept(tmp_path) == ["lineage-0/step-20"]


@pytest.mark.parametrize("paused_at", ["tempfile.NamedTemporaryFile", "os.link", "os.replace"])
@pytest.mark.parametrize("meanwhile", ["prune", "restart", "rerun", "odd save"])
def test_a_second_save_that_wakes_late_harms_no_checkpoint(
    tmp_path, monkeypatch, paused_at, meanwhile
):
    job, later, files = Lineage(tmp_path, 1).save(10), [], ExitStack()

    def go_on():
        if meanwhile == "prune":
            job.save(20).prune(Checkpoint(0, 20), keep=1)
        elif meanwhile == "odd save":
            job.save(10, 20)
        else:
            view = restart(1, restore=Checkpoint(0, 10)) if meanwhile == "restart" else {}
            other = Lineage(tmp_path, 1 if view else 2, **view).save(20)
            later.append(other.ranks[0].open(other.view, other.origin, files))

    def pause(*arguments, **options):
        monkeypatch.undo(), go_on()
        return pkgutil.resolve_name(paused_at)(*arguments, **options)

    class Paused(Disk):
        def replace(self, path, write):
            monkeypatch.setattr(paused_at, pause)
            super().replace(path, write)

    second = Folder(Paused(tmp_path), TWO_STAGES, 0)
    with files, suppress(*[FileNotFoundError] * (meanwhile == "prune")):
        second.save(job.view, 1, 0, 10, lambda file: file.write(b"mended"), replaces=True)
        assert all(file.read() == b"1 10" for file in later)
    if meanwhile == "prune":
        job.prune(Checkpoint(0, 20), keep=2)
        assert kept(tmp_path) == ["lineage-0/step-20"]
    else:
        Disk(tmp_path).put("lineage-0/step-10/shard-0", b"the odd writer wakes last")
        assert Disk(tmp_path).get("lineage-0/step-10/shard-0") == b"mended"
    assert Lineage(tmp_path, 3).read() == (b"2 20" if meanwhile == "rerun" else b"1 20")


def test_a_rank_that_wakes_cannot_void_a_lineage_that_its_peers_have_trained(tmp_path):
    live = Lineage(tmp_path, 1).save(10)
    rival, peers = Lineage(tmp_path, 2), []

    class Slow(Disk):
        def link(self, existing, path):
            if "parent" in path and kept(tmp_path) == ["lineage-0/step-10"]:
                live.save(20).prune(Checkpoint(0, 20), keep=1)
            elif path in ("lineage-2/void", "lineage-2/choice") and not peers:
                rival.claim()  # its links to step 10 now count
                peers.append(Lineage(tmp_path, 3).save(30))
            super().link(existing, path)

    woken = Folder(Slow(tmp_path), TWO_STAGES, 0).origin(View(ledger=3))
    assert woken == peers[0].origin
    assert Lineage(tmp_path, 3, **restart(1, restore=Checkpoint(0, 30))).read() == b"3 30"


@pytest.mark.parametrize("is_first_rank", [True, False])
def test_what_came_late_to_a_checkpoint_outlasts_its_folder_as_its_shards_do(
    tmp_path, is_first_rank
):
    first, shard = Lineage(tmp_path, 1).save(20), int(not is_first_rank)
    first.ranks[shard].save_late(first.view, 7, 20, b"own")
    first.ranks[shard].save_shared(first.view, 20, {"score": 5.0})
    Folder(Disk(tmp_path), TWO_STAGES, 0).origin(View(ledger=2))
    shutil.rmtree(tmp_path / "lineage-0/step-20")
    again = Lineage(tmp_path, 2, **restart(1))
    rank, place = again.ranks[shard], (again.view, again.origin)
    assert (rank.late_replicas(*place), rank.read_late(*place, 7)) == ([7], b"own")
    assert rank.read_shared(*place) == {"score": 5.0}


def test_checkpoints_that_a_restart_went_back_past_stay_until_the_job_has_come_as_far(tmp_path):
    Lineage(tmp_path, 1).save(30, 60, 90)
    second = Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 30))).save(60)
    second.prune(Checkpoint(1, 60), keep=1)
    assert kept(tmp_path) == ["lineage-0/step-90", "lineage-1/step-60"]
    second.save(90).prune(Checkpoint(1, 90), keep=1)
    assert kept(tmp_path) == ["lineage-1/step-90"]


def test_a_rank_that_wakes_to_find_its_origin_pruned_does_not_fail_the_job(tmp_path):
    Lineage(tmp_path, 1).save(10)
    job = Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 10)))
    with ExitStack() as files:
        opened = job.ranks[1].open(job.view, job.origin, files)
        job.save(20).prune(Checkpoint(1, 20), keep=1)
        assert opened.read() == b"1 10"
    with pytest.raises(Fenced, match="trained on"):
        job.read()


class Lagging(Disk):
    """As on NFS, a folder's listing stays as this host first saw it, until it writes there."""

    def __init__(self, root):
        super().__init__(root)
        self.seen = {}

    def names(self, folder):
        return self.seen.setdefault(Path(folder), super().names(folder))

    def link(self, existing, path):
        super().link(existing, path)
        for folder in Path(path).parents:
            self.seen.pop(folder, None)


def test_listings_that_lag_refuse_no_job_and_change_no_restarts_checkpoint(tmp_path):
    first, lagging = Lineage(tmp_path, 1), Folder(Lagging(tmp_path), TWO_STAGES, 0)
    lagging.origin(first.view)
    first.save(10, 20, 30)
    lagging.check_shared(first.view, 0)
    view, read = View(ledger=1, **restart(1, restore=Checkpoint(0, 20))), []
    lagging.read(view, lagging.origin(view), lambda file: read.append(file.read()))
    assert read == [b"1 20"]


def test_a_new_run_whose_listings_lag_starts_from_the_latest_checkpoint(tmp_path):
    first, disk = Lineage(tmp_path, 1).save(10), Lagging(tmp_path)
    disk.names("lineage-0")
    first.save(20)
    assert Folder(disk, TWO_STAGES, 0).origin(View(ledger=2)) == Checkpoint(0, 20)


@pytest.mark.parametrize("listed_after", range(4))
def test_whenever_it_last_saw_each_folder(tmp_path, listed_after):
    disk, runs = Lagging(tmp_path), [Lineage(tmp_path, 1).save(10)]
    acts = [
        lambda: runs.append(Lineage(tmp_path, 2)),
        lambda: runs[1].claim(),
        lambda: runs[1].save(20, shards=[0]),
        lambda: runs[1].save(20, shards=[1]),
    ]
    for act in acts[:listed_after]:
        act()
    for folder in "", *(each.relative_to(tmp_path) for each in tmp_path.glob("*/**/")):
        disk.names(folder)
    for act in acts[listed_after:]:
        act()
    assert Folder(disk, TWO_STAGES, 0).origin(View(ledger=3)) == Checkpoint(1, 20)
    assert not list(tmp_path.rglob(".*"))


def test_a_replaced_writer_whose_listings_lag_harms_no_checkpoint_and_no_export(tmp_path):
    first, zombie = Lineage(tmp_path, 1).save(10), Folder(Lagging(tmp_path), TWO_STAGES, 0)
    zombie.origin(first.view), zombie.turns_at(path := tmp_path / "model")
    second = Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 10))).save(20)
    assert second.ranks[0].take_turn(path, second.ranks[0].turn(second.view, 20, 1))
    zombie.save(first.view, 0, 0, 20, lambda file: file.write(b"zombie"))
    zombie.prune(replace(first.view, recorded=Checkpoint(0, 10)), 1)
    assert not zombie.take_turn(path, zombie.turn(first.view, 30, 1))
    assert Lineage(tmp_path, 1, **restart(2, restore=Checkpoint(1, 20))).read() == b"1 20"
    assert Lineage(tmp_path, 2).read() == b"1 20"


def rolled_back(root, named, epoch, **view):
    return Lineage(root, 1, lineage=epoch, epoch=epoch, restore=named, rollback=epoch, **view)


def test_a_rollback_finds_its_step_among_all_that_led_to_the_lineage(tmp_path):
    Lineage(tmp_path, 1).save(10, 20, 30)
    second = Lineage(tmp_path, 1, lineage=1, epoch=1, restore=Checkpoint(0, 20)).save(30, 40)
    assert second.ranks[0].kept(second.view, None) == (40, 30, 20, 10)
    assert rolled_back(tmp_path, Checkpoint(1, 10), 2).origin == Checkpoint(0, 10)
    assert rolled_back(tmp_path, Checkpoint(1, 30), 3).origin == Checkpoint(1, 30)
    with pytest.raises(Unusable, match="no longer holds the checkpoint of step 15"):
        rolled_back(tmp_path, Checkpoint(1, 15), 4)


def test_a_rollback_takes_no_folder_of_late_files_for_its_checkpoint(tmp_path):
    Lineage(tmp_path, 1).save(20)
    second = Lineage(tmp_path, 1, **restart(1, restore=Checkpoint(0, 20))).save(30)
    second.ranks[0].save_late(second.view, 0, 20, b"a metric")
    assert rolled_back(tmp_path, Checkpoint(1, 20), 2).read() == b"1 20"


def test_all_that_is_kept_is_listed_though_an_earlier_run_or_history_wrote_it(tmp_path):
    Lineage(tmp_path, 7).save(10, 20)
    job = Lineage(tmp_path, 1).save(30, 40, 50)
    assert job.ranks[0].kept(job.view, 2) == (50, 40, 20, 10)
    job = rolled_back(tmp_path, Checkpoint(0, 40), 1).save(50, 60, 70)
    assert job.ranks[0].kept(job.view, 2) == (70, 60, 40, 30, 20, 10)


@pytest.mark.parametrize("who", ["a rank", "a rank with no room", "the ledger's next job"])
def test_a_rollback_stands_though_its_job_never_trains_again(tmp_path, who):
    Lineage(tmp_path, 1).save(10, 20, 30)
    if who == "the ledger's next job":
        view = restart(2, first_epoch=2, restore=Checkpoint(0, 20), rollback=1)
        assert Lineage(tmp_path, 1, **view).read() == b"1 20"
    else:
        with no_room() if "room" in who else ExitStack():
            rolled_back(tmp_path, Checkpoint(0, 20), 1)
    rerun = Lineage(tmp_path, 2)
    assert rerun.read() == b"1 20"
    rerun.save(25)
    late = restart(3, first_epoch=3, restore=Checkpoint(0, 20), rollback=1)
    assert Lineage(tmp_path, 1, **late).read() == b"2 25"


def test_a_rollback_that_cannot_be_marked_is_not_trained_from(tmp_path):
    Lineage(tmp_path, 1).save(10, 20)
    with no_room("os.link"), pytest.raises(Unusable, match="no room to record the rollback"):
        rolled_back(tmp_path, Checkpoint(0, 10), 1)


def test_no_run_guesses_where_to_begin_once_all_that_a_rollback_kept_is_gone(tmp_path):
    Lineage(tmp_path, 1).save(10, 20, 30)
    view = View(ledger=1, **restart(1, restore=Checkpoint(0, 20), rollback=1))
    Folder(Disk(tmp_path), TWO_STAGES, 0).mark_rollback(view)
    shutil.rmtree(tmp_path / "lineage-0/step-20")
    assert Folder(Disk(tmp_path), TWO_STAGES, 0)._look().latest() == Checkpoint(0, 10)
    shutil.rmtree(tmp_path / "lineage-0/step-10")
    with pytest.raises(Unusable, match=r"delete the file lineage-\*/back-1-0-20 to resume"):
        Lineage(tmp_path, 2)
    (tmp_path / "lineage-0/back-1-0-20").unlink()
    assert Lineage(tmp_path, 2).read() == b"1 30"


def test_a_fresh_start_stands_though_its_job_never_trains(tmp_path):
    Lineage(tmp_path, 1).save(60)
    Lineage(tmp_path, 2, fresh=True)
    rerun = Lineage(tmp_path, 3)
    assert rerun.origin is None and not rerun.ranks[0].has_trained_before()
    rerun.save(10)
    assert Lineage(tmp_path, 4).read() == b"3 10"


@pytest.mark.parametrize(("step", "has_gone_on"), [(10, True), (20, False), (30, True)])
def test_a_rollback_knows_whether_a_checkpoints_own_job_trained_past_it(
    tmp_path, step, has_gone_on
):
    Lineage(tmp_path, 7).save(10, 20)
    assert not Lineage(tmp_path, 1).save(30, 40).ranks[0].has_gone_on_from(Checkpoint(0, 10))
    job = rolled_back(tmp_path, Checkpoint(0, step), 1)
    assert job.ranks[1].has_gone_on_from(job.origin) == has_gone_on


def test_nothing_from_before_a_rollback_is_pruned_or_loaded(tmp_path):
    Lineage(tmp_path, 1).save(10, 20, 30)
    rebooted = rolled_back(tmp_path, Checkpoint(0, 10), 1, ended={"h0": 1})
    assert rebooted.origin == Checkpoint(0, 10)
    rebooted.save(20)
    assert Lineage(tmp_path, 2).origin == Checkpoint(1, 20)
    rebooted.save(30, 40).ranks[0].prune(replace(rebooted.view, recorded=Checkpoint(1, 40)), 1)
    left = sorted(str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/step-*"))
    assert left == [*(f"lineage-0/step-{step}" for step in (10, 20, 30)), "lineage-1/step-40"]


@pytest.mark.parametrize("after_calls", range(1, 16))
def test_a_failed_save_is_not_cleared_once_a_former_writer_has_completed_and_told_of_it(
    tmp_path, after_calls
):
    job, calls, told = Lineage(tmp_path, 1).save(10).save(20, shards=[1]), count(1), set()

    def wake_the_former_writer():
        if next(calls) == after_calls:
            with suppress(FileNotFoundError):
                job.save(20, shards=[0])
                told.add(Checkpoint(0, 20))  # by its vote
            told.add(job.ranks[1].latest_complete(job.view))

    class Paused(Disk):
        def names(self, folder):
            return (super().names(folder), wake_the_former_writer())[0]

        def remove(self, path):
            wake_the_former_writer(), super().remove(path)

    Folder(Paused(tmp_path), TWO_STAGES, 0).clear_failed(job.view, 30)
    for epoch, named in enumerate(told, 1):
        again = Lineage(tmp_path, 1, **restart(epoch, restore=named))
        assert again.read(0) == again.read(1) == b"1 %d" % named.step


def test_a_failed_save_is_cleared_from_a_folder_that_has_no_room_for_a_name(tmp_path):
    job = Lineage(tmp_path, 1).save(10).save(20, shards=[1])
    with no_room("os.link"):
        job.ranks[0].clear_failed(job.view, 30)
    assert kept(tmp_path) == ["lineage-0/step-10"]


@pytest.mark.parametrize("more", [[40], [40, 50, 60, 70]], ids=["just then", "cut off"])
def test_what_a_rollback_may_name_stays_until_the_ledger_has_recorded_a_later_one(tmp_path, more):
    job = Lineage(tmp_path, 1).save(10, 20, 30)
    offered = job.ranks[0].kept(job.view, 3)
    assert job.save(*more).prune(Checkpoint(0, 30), keep=3)
    for epoch, step in enumerate(offered, 1):
        assert rolled_back(tmp_path, Checkpoint(0, step), epoch).read() == b"1 %d" % step
    job.prune(Checkpoint(0, more[-1]), keep=3)
    assert len(kept(tmp_path)) == 3


@pytest.mark.parametrize("every_s", [10, 100, 299, 1000])
def test_a_writer_says_so_a_checkpoint_before_it_saves_one_that_it_may_thin(tmp_path, every_s):
    now_s, said = [0], []
    writer = Lineage(tmp_path, 1, Shape(1, 1), clock=lambda: now_s[0])
    view = replace(writer.view, recorded=Checkpoint(0, 1))
    for step in range(1, 10 + 2000 // every_s):
        now_s[0] += every_s
        said += [step] * writer.ranks[0].may_thin(view)
        writer.save(step, shards=[0])
    writer.prune(view.recorded, keep=1)
    gone = [at for at in range(1, step) if not (tmp_path / f"lineage-0/step-{at}").exists()]
    assert 2 < min(said) < min(gone) and {*gone} <= {*said}
    assert not writer.ranks[0].may_thin(replace(view, recorded=Checkpoint(0, step)))
