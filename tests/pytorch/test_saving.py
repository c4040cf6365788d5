"""Real jobs whose replicas write and read their checkpoints between them."""

import pytest

torch = pytest.importorskip("torch")

import torch.distributed.checkpoint as dcp  # noqa: E402
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save  # noqa: E402
from torch.distributed.checkpoint.state_dict import get_state_dict  # noqa: E402

pytestmark = [pytest.mark.job, pytest.mark.filterwarnings("ignore:torch.distributed is")]

# Every replica has the same batch, so what is trained does not depend on who is away.
TASK = """
def build():
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(451, 451), torch.nn.Linear(451, 451)).double()
    return model, lambda: torch.optim.Adam(model.parameters(), 1e-4, eps=1e-3)

def backward(model, number):
    model(torch.arange(451.0).double().add(number).sin()).square().mean().backward()
"""
SCRIPT = """
from pathlib import Path
from firstfault.torch.checkpoints import chunks, gathering, slices

total, has = int(sys.argv[1]), sys.argv[2:].__contains__
gathering.PATIENCE_S = slices.PATIENCE_S = 100  # however busy the machine is
chunks.SMALL_BYTES = 1 << 20  # so that the mean gradient has three slices too
plain_read, plain_write, read = chunks.read, chunks.write, []
chunks.read = lambda *given: read.append(given[1].chunk.nbytes) or plain_read(*given)

def write(*given):
    if has(f"{job.replica} dies saving"):
        die_once()
    return plain_write(*given)

chunks.write = write
model, make_optimizer = build()
if has("sharded"):
    from torch.distributed.fsdp import fully_shard
    fully_shard(model, mesh=torch.distributed.DeviceMesh.from_group(job.tied_group, "cpu"))
stream, item = job.stream(range(1000)), None
job.track(model, make_optimizer(), own=[stream])
note(began=sum(read))
for step in job.steps(total):
    with step:
        if step.number == 14 and has("all die") and not job.generation:
            wait_for(lambda: Path("died-0").exists() or view().recorded)
            wait_for(Path("checkpoints/lineage-0/step-10/update-0").exists)
            die_once()
        if step.number == 11 and has("loses"):
            wait_for(lambda: list(Path().glob("died-*")))
        if (step.number, job.replica) == (13, 0) and has("2 dies saving"):
            wait_for(lambda: job.turns.incomplete_step or list(Path().glob("*/*/*/shard-0")))
        item, _ = next(stream), step.batch
        backward(model, step.number)
note(item=item, batches=job.batches)
"""
exec(TASK, task := {"torch": torch})
STATE_BYTES = 3 * 8 * 2 * 452 * 451 + 16


def reference(steps):
    model, make_optimizer = task["build"]()
    optimizer = make_optimizer()
    for number in range(steps):
        task["backward"](model, number)
        optimizer.step(), optimizer.zero_grad()
    weights, moments = get_state_dict(model, optimizer)
    return {"model": weights, "optimizer": moments, "step": steps}


def complete(tmp_path):
    """Each must hold what plain training gives, as the library reads it."""
    steps = []
    for folder in sorted(each.parent for each in tmp_path.glob("checkpoints/*/step-*/shard-0")):
        dcp_to_torch_save(folder, tmp_path / "one.pt")
        found = torch.load(tmp_path / "one.pt")
        wanted = reference(found["step"])
        for part in (lambda of: of["model"], lambda of: of["optimizer"]["state"]):
            torch.testing.assert_close(part(found), part(wanted), rtol=0, atol=1e-12)
        steps.append(found["step"])
    return sorted(steps)


def starts(done):
    assert done.status == 0, done.output
    return [(note["step"], note["began"]) for note in done.notes if "began" in note]


def test_a_restart_reads_each_byte_once_and_a_damaged_slice_is_passed_over(job, tmp_path):
    done = job(TASK + SCRIPT, 16, "all die", hosts=3)
    read = [size for step, size in starts(done) if step == 10]
    assert sum(read) == STATE_BYTES and len(list(filter(None, read))) == 3
    assert complete(tmp_path) == [10, 16] and "step 10 gives the same update" in done.output
    files = list(tmp_path.glob("checkpoints/*/step-16/slices-0/*.distcp"))
    assert len(files) == 3

    files[1].write_bytes(files[1].read_bytes()[:-5000] + bytes(5000))
    done = job(TASK + SCRIPT, 18, hosts=2)
    assert "is missing or damaged, so the job goes back to step 10" in done.output
    assert "the checkpoint of step 16 was damaged" in done.output
    assert {step for step, _ in starts(done)} == {10} and not done.told("Verdict")
    (files[1].parents[1] / "shard-0").unlink()
    assert complete(tmp_path) == [10, 18]


@pytest.mark.parametrize("writer", [0, 2])
def test_a_save_that_loses_a_writer_is_redone(job, tmp_path, writer):
    done = job(TASK + SCRIPT, 20, "loses", f"{writer} dies saving", hosts=3)
    assert done.status == 0, done.output
    assert 10 < complete(tmp_path)[0] < 20


def test_a_job_starts_from_a_plain_folder_and_goes_on_under_other_shardings(
    job, tmp_path, monkeypatch
):
    from tests.pytorch import conftest

    dcp.save({"app": reference(3)}, checkpoint_id=tmp_path / "theirs")
    top = conftest.TOP.replace("checkpoint_steps=10", "start_from='theirs'")
    monkeypatch.setattr(conftest, "TOP", top)
    for first, total, tied in (3, 5, 2), (5, 7, 1), (7, 9, 2):
        flags, sharded = [f"--shard={tied}"], ["sharded"] * (tied > 1)
        done = job(TASK + SCRIPT, total, *sharded, flags=flags)
        assert {step for step, _ in starts(done)} == {first}
        ends = {(n["item"], n["batches"]) for n in done.notes if "item" in n}
        assert ends == {(total - 4, 2 * total)}
    assert complete(tmp_path) == [5, 7, 9]


def test_a_plain_folder_at_a_phases_end_must_say_whether_the_lines_after_it_had_run(
    job, tmp_path, monkeypatch
):
    from tests.pytorch import conftest

    script = """
        job.track(model, counts := firstfault.torch.Counts(opened=0, closed=0))
        for epoch in job.phases(range(1, 4)):
            counts.opened += 1
            for step in job.steps(2 * epoch, manual=True):
                with step:
                    step.reduce()
            counts.closed += 1
        note(counts=[counts.opened, counts.closed])
    """
    saved = {"model": torch.nn.Linear(2, 1), "epochs": {"opened": 2, "closed": 2}, "step": 4}
    dcp.save(saved, checkpoint_id=tmp_path / "theirs")
    start = "start_from=firstfault.torch.StartFrom('theirs', next_phase=json.loads(sys.argv[1]))"
    monkeypatch.setattr(conftest, "TOP", conftest.TOP.replace("checkpoint_steps=10", start))
    done = job(script, "null", hosts=1)
    assert done.status == 1 and "give StartFrom next_phase=3 if they had" in done.output
    done = job(script, 3, hosts=1)
    assert done.status == 0 and done.notes == [{"replica": 0, "step": 6, "counts": [3, 3]}]
