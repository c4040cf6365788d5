"""Whole jobs that export a folder of `torch.distributed.checkpoint`, and start from it."""

from functools import partial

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

# Each kind of line and of state that an export has to account for.
EPOCHS = """
class WarmUp:
    def __init__(self, optimizer):
        self.optimizer, self.count = optimizer, 0
    def step(self):
        self.count += 1
        self.optimizer.param_groups[0]["eps"] = 0.1 / self.count

def export(name):
    job.export(name) if "exports" in sys.argv else None

torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 2))
model.register_buffer("scale", torch.ones(()), persistent=False)
optimizer = torch.optim.AdamW(model[0].parameters(), 0.1)
warm_up, counts = WarmUp(optimizer), firstfault.torch.Counts(seen={}, decay=1.0)
job.track(model, optimizer, counts)
model[1].bias.data.add_(1)
for epoch in job.phases(range(1, 5 if "other" not in sys.argv else 3)):
    export(f"opening-{epoch}")
    if epoch == 1:
        optimizer.add_param_group({"params": [*model[1].parameters()]})
    optimizer.param_groups[0]["lr"] *= 0.9
    for step in job.steps(job.step + 4, manual=True):
        with step:
            model.scale.mul_(0.95)
            data = torch.ones(4) * (1 + step.batch % 3) * model.scale * counts.decay
            model(data * sum(counts.seen.values(), 1)).square().sum().backward()
            step.reduce()
            counts.seen[step.number % 3] = step.number / 10
            model[0].bias.requires_grad_(False) if step.number == 1 else None
            if step.number % 2:
                warm_up.step(), optimizer.step(), optimizer.zero_grad()
        if step.committed:
            export(f"step-{job.step}")
        if step.committed and job.step == 10:
            job.stop()
    export(f"ended-{epoch}")
    counts.decay *= 0.8
    export(f"amid-{epoch}")
    optimizer.param_groups[1]["lr"] *= 0.5
    if epoch == 1:
        model[1].weight.data.mul_(0.5)
export("last")
values = [each.detach().flatten() for each in model.parameters()]
note(stage=job.stage, batches=job.batches, weights=torch.cat(values).tolist())
"""


@pytest.fixture
def job(run, tmp_path):
    def start(name, start_from, *arguments, flags=("--local-hosts=2",), text=SCRIPT):
        top = TOP.replace('"checkpoints"', f"{name!r}, start_from={start_from}")
        (tmp_path / "notes").write_text("")
        done = run("--elastic", "--spares=1", *flags, script(tmp_path, top + text), *arguments)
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


def test_one_from_between_two_phases_goes_on_with_the_next(job):
    first = job("first", None, "exports")
    assert alike(job("second", "'between'", "exports"), first)
    assert alike(job("third", "firstfault.torch.StartFrom('between', next_phase=3)"), first)
    with_no_phase = "firstfault.torch.StartFrom('between', step=3)"
    assert "give StartFrom next_phase=2 if they had" in job("fourth", with_no_phase).output


def test_a_script_goes_on_from_any_of_its_exports_as_if_it_had_not_stopped(job):
    job = partial(job, flags=["--local-hosts=1"], text=EPOCHS)
    first = job("first", None, "exports")
    for name in "ended-1", "step-7", "amid-2", "opening-3", "ended-3":
        assert alike(job(f"from-{name}", repr(name)), first), name
    assert "next_phase=2 to do without those" in job("second", "'amid-1'").output
    assert "all 4 of this script's phases had ended" in job("third", "'last'").output
    assert "give StartFrom next_phase=1 if" in job("fourth", "'step-10'", "other").output


SAMPLES = """
size, total = map(int, sys.argv[1:3])
sampler = job.sampler(99, batch_size=size)
job.track(model, optimizer)
for _ in job.phases(["main"]):
    for step in job.steps(total):
        with step:
            model(torch.ones(2) * sum(sampler[step.batch]) / 999).sum().backward()
    job.export(f"ended-{total}")
note(stage=0, batches=job.batches, weights=[])
"""


def test_the_last_phase_may_go_on_to_a_higher_total_but_not_with_batches_of_another_size(job):
    job = partial(job, flags=["--local-hosts=1"], text=SAMPLES)
    assert job("first", None, "4", "3").ends == {0: [3]}
    assert job("second", "'ended-3'", "4", "5").ends == {0: [5]}
    anew = "firstfault.torch.StartFrom('ended-3', next_phase=1)"
    for name, start in ("third", "'ended-3'"), ("fourth", anew):
        assert "samples would be repeated and skipped" in job(name, start, "8", "6").output


REPLACES = """
job.track(model, optimizer)
for step in job.steps(4):
    with step:
        if step.number == 2 and "replaces" in sys.argv and not os.path.exists("gone"):
            os.rename("step-1", "gone"), os.rename("step-3", "step-1")
            die_once()
        model(torch.ones(2)).sum().backward()
    if step.committed and "exports" in sys.argv:
        job.export(f"step-{job.step}")
"""


def test_a_restart_does_not_load_an_export_that_has_taken_the_place_of_the_jobs(job):
    job = partial(job, flags=["--local-hosts=1"], text=REPLACES)
    assert job("first", None, "exports").status == 0
    done = job("second", "'step-1'", "replaces")
    assert done.status == 1 and "start_from is now of step 3" in done.output


def test_nor_does_it_if_the_step_is_the_same(job):
    job = partial(job, flags=["--local-hosts=1"], text=REPLACES)
    job("first", None, "exports")
    assert job("second", "firstfault.torch.StartFrom('step-1', step=0)", "replaces").status == 1


TUNES = """
body, head = torch.nn.Linear(2, 1), torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(body.parameters(), 0.1)
job.track(body, optimizer, head)
body.bias.data.zero_()
for rate in job.phases([0.001]):
    optimizer.param_groups[0]["lr"] = rate
    for step in job.steps(job.step + 1):
        opened = [job.step, optimizer.param_groups[0]["lr"], body.bias.item()]
        with step:
            head(body(torch.ones(2) + step.batch)).sum().backward()
note(stage=0, batches=job.batches, weights=opened)
"""
PRETRAINS = """
job.track(model, optimizer)
for step in job.steps(3):
    with step:
        model(torch.ones(2)).sum().backward()
job.export("pretrained")
"""


def test_another_scripts_first_lines_stand_and_its_new_head_needs_no_seed(job):
    assert job("first", None, flags=["--local-hosts=1"], text=PRETRAINS).status == 0
    start = "firstfault.torch.StartFrom('pretrained', {}, keys={{'model_2': None}})".format
    assert job("second", start("step=0, batches=0"), text=TUNES).ends == {0: [2, 0, 0.001, 0]}
    done = job("third", start("batches=0"), flags=["--local-hosts=1"], text=TUNES)
    assert done.ends == {0: [1, 3, 0.001, 0]}


HALVES = """
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(2 - ("short" in sys.argv))))
parameters, rank = [*model.parameters()], torch.distributed.get_rank()
optimizer = torch.optim.AdamW(parameters[rank::2])
job.track(model, optimizer)
for step in job.steps(4, manual=True):
    with step:
        model(torch.ones(2)).sum().backward()
        step.reduce()
        optimizer.step(), model.zero_grad()
        for at, each in enumerate(parameters):
            torch.distributed.broadcast(each.data, at % 2)
    if step.committed and job.step == 2:
        job.export("within")
note(stage=job.stage, batches=job.batches, weights=torch.cat([p.flatten() for p in parameters]).tolist())
"""


@pytest.mark.parametrize("divided", ["--tp=2", "--pp=2"])
def test_ranks_take_their_parts_of_an_optimizer_and_together_all_of_the_model(job, divided):
    job = partial(job, flags=["--local-hosts=2", divided], text=HALVES)
    first = job("first", None)
    assert alike(job("second", "'within'"), first)
    start = "firstfault.torch.StartFrom('within', keys={'optimizer': None})"
    assert "its model.1.bias has no place here" in job("third", start, "short").output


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
