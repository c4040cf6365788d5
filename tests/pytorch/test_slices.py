"""Checkpoints that twins write in slices, in whole jobs."""

import re
import shutil

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]

# Every batch gives the same gradient, so a step's weights do not depend on who trained it.
SCRIPT = """
import errno, glob, psutil
has = sys.argv[2:].__contains__
large = torch.nn.ParameterList([torch.arange(n) / n for n in (1_000_003, 7, 300_001)])
optimizer = torch.optim.SGD(large, 2**-4, momentum=0.5)
model.requires_grad_(False)

def on(event, its):
    if event == "os.link" and "step-10/slices-" in str(its[1]) and job.replica == 1:
        if has("dies"):
            die_once()
        if has("no room"):
            wait_for(lambda: glob.glob(os.path.dirname(its[1]) + "/0-*"))
            raise OSError(errno.ENOSPC, "No space left on device")
        if has("hangs"):
            time.sleep(3600)

def is_right():
    built = [torch.nn.Parameter(torch.arange(len(each)) / len(each)) for each in large]
    plain = torch.optim.SGD(built, 2**-4, momentum=0.5)
    for _ in range(job.step):
        for each in built:
            each.grad = torch.ones_like(each)
        plain.step()
    moments = [[each["momentum_buffer"] for each in o.state.values()] for o in (plain, optimizer)]
    close = lambda a, b: torch.allclose(a, b, rtol=0, atol=1e-5)
    return all(map(close, built, large)) and all(map(close, *moments))

if has("impatient"):
    import firstfault.torch.checkpoints.slicing as slicing
    slicing.PATIENCE_S = 0
sys.addaudithook(on)
before = psutil.Process().io_counters().read_chars
job.track(large, optimizer)
note(reads=psutil.Process().io_counters().read_chars - before, loaded=is_right())
for step in job.steps(int(sys.argv[1]), manual=True):
    with step:
        if has("breaks") and step.number == 10:
            break
        if has("all die") and step.number > 9 and not job.generation and view().recorded:
            die_once()
        sum(each.sum() for each in large).add(0 * step.batch).backward()
        step.reduce()
        optimizer.step(), optimizer.zero_grad()
    if step.committed and (job.replica, job.step, job.generation) == (1, 10, 0) and has("flips"):
        optimizer.state[large[0]]["momentum_buffer"].fill_(1234.5)
    time.sleep(0.6 * (job.step > 10 and not view().recorded))
note(ended=is_right())
"""


def saved(tmp_path, lineage=0):
    """The number of slices of each complete checkpoint."""
    shards = tmp_path.glob(f"checkpoints/lineage-{lineage}/step-*/shard-0")
    return {int(e.parent.name[5:]): len([*e.parent.glob("slices-0/[0-9]*")]) for e in shards}


def all_right(done, at):
    loads = {each["step"] for each in done.notes if "loaded" in each}
    are_right = [each.get("loaded", each.get("ended")) for each in done.notes]
    return done.status == 0 and all(are_right) and loads >= {at} and len(are_right) > 1


@pytest.mark.parametrize(("hosts", "others"), [(2, 3), (3, 1)])
def test_each_replica_writes_a_slice_and_another_number_resumes(job, tmp_path, hosts, others):
    assert all_right(job(SCRIPT, 14, hosts=hosts), at=0)
    assert saved(tmp_path) == {10: hosts, 14: hosts}
    folder = tmp_path / "checkpoints/lineage-0"
    assert (folder / "step-10/shard-0").stat().st_size < 10_000
    shutil.rmtree(folder / "step-14")
    assert all_right(job(SCRIPT, 10, hosts=others), at=10)


def test_a_run_reads_only_its_share_and_holds_on_to_the_slices_that_it_began_from(job, tmp_path):
    job(SCRIPT, 14)
    shutil.rmtree(tmp_path / "checkpoints/lineage-0/step-14")
    done = job(SCRIPT, 10)
    reads = [each["reads"] for each in done.notes if "reads" in each]
    assert all_right(done, at=10) and max(reads) < 0.7 * 8 * 1_300_000  # its twin sends the rest
    shutil.rmtree(tmp_path / "checkpoints/lineage-0/step-10")
    assert all_right(job(SCRIPT, 12), at=10)


def test_a_damaged_slice_is_named_and_never_trained_on(job, tmp_path):
    job(SCRIPT, 14)
    shutil.rmtree(tmp_path / "checkpoints/lineage-0/step-14")
    (path,) = tmp_path.glob("checkpoints/lineage-0/step-10/slices-0/1-*")
    data = path.read_bytes()
    for harmed in data[:-1] + bytes([data[-1] ^ 1]), data[:-1], None:
        path.write_bytes(harmed) if harmed else path.unlink()
        done = job(SCRIPT, 20)
        assert (done.status, done.notes) == (1, [])
        assert re.search(f"{path.name} of .*step-10 is missing or damaged", done.output)


def test_the_job_saves_again_in_slices_if_a_twin_dies_in_its_own(job, tmp_path):
    assert all_right(job(SCRIPT, 19, "dies", hosts=3), at=0)
    assert [slices for step, slices in saved(tmp_path).items() if step < 19] in ([2], [3])


def test_and_whole_if_a_twin_cannot_write(job, tmp_path):
    done = job(SCRIPT, 19, "no room")
    assert all_right(done, at=0) and "No space left" in done.output
    assert [slices for step, slices in saved(tmp_path).items() if step < 19] == [0]
    assert not (tmp_path / "checkpoints/lineage-0/step-10/slices-0").exists()


def test_a_twin_whose_storage_hangs_holds_up_neither_training_nor_checkpoints(job, tmp_path):
    assert all_right(job(SCRIPT, 29, "hangs", "impatient"), at=0)
    assert [slices for step, slices in saved(tmp_path).items() if step < 29] == [0]


def test_at_a_loops_end_the_writer_writes_the_slice_that_a_twin_cannot(job, tmp_path):
    assert all_right(job(SCRIPT, 19, "no room", "breaks"), at=0) and saved(tmp_path) == {10: 2}
    assert all_right(job(SCRIPT, 10), at=10)


def test_and_the_slice_of_a_twin_whose_last_update_was_wrong(job, tmp_path):
    assert all_right(job(SCRIPT, 10, "flips", hosts=3), at=0)
    assert all_right(job(SCRIPT, 10, hosts=1), at=10)


def test_a_slice_that_its_neighbour_does_not_hold_alike_is_never_loaded(job, tmp_path):
    done = job(SCRIPT, 30, "flips", "all die", hosts=3)
    (step,) = [each for each in saved(tmp_path) if each < 20]
    assert step > 10 and all_right(done, at=step) and "held other values" in done.output


def test_an_error_in_no_slice_that_it_hashes_is_healed_at_the_next_vote(job, tmp_path):
    """Replica 1 of 3 hashes the second slice and the third, and this lies in the first."""
    script = SCRIPT.replace(
        'optimizer.state[large[0]]["momentum_buffer"].fill_(', "large[0].data[:9].fill_("
    )
    done = job(script, 14, "flips", hosts=3)
    assert "replica 1 differed from its twins after 10 steps" in done.output
    assert all_right(done, at=0) and saved(tmp_path) == {10: 3, 14: 3}
    shutil.rmtree(tmp_path / "checkpoints/lineage-0/step-14")
    assert all_right(job(SCRIPT, 10, hosts=1), at=10)
