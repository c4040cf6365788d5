"""Whole jobs that export a folder of `torch.distributed.checkpoint`, and start from it."""

import pytest

from tests.pytorch.conftest import TOP, read_notes
from tests.run.conftest import needs_torch, script

pytestmark = [pytest.mark.job, needs_torch]

SCRIPT = """
torch.manual_seed(job.stage)
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 2))
if "sharded" in sys.argv:
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard
    fully_shard(model, mesh=DeviceMesh.from_group(job.tensor_group, "cpu"))
optimizer = torch.optim.AdamW(model.parameters(), 0.1)
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
job.track(model, optimizer, schedule)
for total in job.phases([3, 6, 8]):
    if "opens" in sys.argv:
        job.export(f"before-{total}")
    for step in job.steps(total, manual=True):
        with step:
            if "all die" in sys.argv and step.number == 7:
                die_once()
            model(torch.ones(4) * (1 + step.batch % 3)).square().sum().backward()
            step.reduce()
            optimizer.step(), optimizer.zero_grad()
        if step.committed and job.step == 4 and "exports" in sys.argv:
            job.export("within")
    schedule.step()
    if total == 6 and "exports" in sys.argv:
        job.export("between")
values = [getattr(each, "full_tensor", each.detach)().flatten() for each in model.parameters()]
note(stage=job.stage, batches=job.batches, weights=torch.cat(values).tolist())
"""


@pytest.fixture
def job(run, tmp_path):
    def start(name, start_from, *arguments, flags=("--local-hosts=2",)):
        top = TOP.replace('"checkpoints"', f"{name!r}, start_from={start_from}")
        (tmp_path / "notes").write_text("")
        done = run("--elastic", "--spares=1", *flags, script(tmp_path, top + SCRIPT), *arguments)
        done.status = done.wait()
        done.ends = {e["stage"]: [e["batches"], *e["weights"]] for e in read_notes(tmp_path)}
        return done

    return start


def alike(done, first):
    assert (done.status, first.status) == (0, 0), done.output
    return done.ends == {at: pytest.approx(each, abs=1e-6) for at, each in first.ends.items()}


def test_a_job_goes_on_from_an_export_also_after_a_full_restart(job):
    first = job("first", None, "exports")
    assert alike(job("second", "'within'", "all die", "opens"), first)


def test_one_from_between_two_phases_must_say_so(job):
    first = job("first", None, "exports")
    assert "give StartFrom next_phase=3 if they had" in job("second", "'between'").output
    assert alike(job("third", "firstfault.torch.StartFrom('between', next_phase=3)"), first)


def test_another_programs_folder_is_never_replaced(job, tmp_path):
    (tmp_path / "within").mkdir()
    (tmp_path / "within/.metadata").write_text("theirs")
    assert "is no export" in job("first", None, "exports", flags=["--local-hosts=1"]).output
    assert (tmp_path / "within/.metadata").read_text() == "theirs"


def test_stages_that_name_their_layers_alike_each_get_their_own_back(job):
    flags = "--local-hosts=2", "--pp=2"
    first = job("first", None, "exports", flags=flags)
    assert first.ends[0] != first.ends[1] and alike(job("second", "'within'", flags=flags), first)
    assert "its ranks each held another model.0.weight" in job("third", "'within'").output


def test_a_sharded_model_goes_on_whole(job):
    first = job("first", None, "exports", "sharded", flags=("--local-hosts=2", "--tp=2"))
    assert alike(job("second", "'within'", flags=["--local-hosts=1"]), first)
