"""A joiner runs its first step while its weights arrive, and is a witness in its second."""

import pytest

from tests.pytorch.conftest import TOP, read_notes
from tests.run.conftest import script, until

pytest.importorskip("torch")

pytestmark = pytest.mark.job

# The late part of a copy waits here until the joiner has run its passes, so those see old weights.
SCRIPT = """
import threading, torch.distributed as dist
from torch import nn
from firstfault.rank import copies
from firstfault.torch.transport.copying import Line
copies.is_worth_hiding, has = lambda *_: True, sys.argv[1:].__contains__
computed, receive = threading.Event(), Line.receive_pieces

def receive_late(line, pieces, moved):
    if is_in_the_loop and any(each.nbytes > 1024 for each in pieces):
        computed.wait()
    receive(line, pieces, moved)

def derive():
    global scale
    scale = model[0].weight.detach().norm().item()

Line.receive_pieces, is_in_the_loop, weight = receive_late, False, 1.0
torch.manual_seed(job.rank)
model = nn.Sequential(nn.Linear(32, 32), nn.BatchNorm1d(32), nn.Dropout(0.2))
optimizer = torch.optim.Adam(model.parameters(), 0.001)
stream = job.stream([torch.randn(64 + batch % 3, 32) for batch in range(50)])
job.track(model, optimizer, counts, own=[stream], on_load=derive)
scale, is_in_the_loop = 1.0, True
for step in job.steps(math.inf, manual=True):
    with step:
        if step.number == 4 and job.replica == 1:
            die_once()
        if step.number == 200 and not job.generation:  # a patrol would soon repeat a batch
            await_return()
        dist.all_reduce(rows := torch.tensor(len(x := next(stream))))
        assert rows == len(x) * dist.get_world_size()
        (model(x * scale) - x).square().mean().mul(weight).backward()
        if not step.is_warm_up:
            if has("donors die") and job.replica == 1 and job.generation and not computed.is_set():
                os.kill(int(open("pid-0").read()), signal.SIGKILL)
            computed.set()
        step.reduce()
        optimizer.step(), optimizer.zero_grad(), derive()
        weight = 0.9 if has("untracked") and step.number == 2 else weight
    if step.number == 1:
        open(f"pid-{job.replica}", "w").write(str(os.getpid()))
    if not step.is_warm_up and dist.get_rank() == 0:
        note(counts=job.replica in step.members, committed=step.committed, new=bool(job.generation))
    if step.committed and until_whole(step, 4):
        job.stop()
note(digest=job.digest(), shard=dist.get_rank())
"""


def train(job, *arguments, **options):
    done = job(SCRIPT, *arguments, **options)
    assert done.status == 0 and "differed" not in done.output, done.output
    joiners = (each for each in done.notes if each.get("new") and each["replica"] == 1)
    done.counted = [each["counts"] for each in joiners if each["committed"]]
    return done


def test_its_third_step_counts_and_no_twin_runs_a_step_again(job):
    done = train(job, hosts=4, flags=["--tp=2", "--spares=2"])
    assert done.counted[:3] == [False, False, True]
    dropped = [each for each in done.notes if each.get("committed") is False]
    assert {each["step"] for each in dropped if each["replica"] == 0} == {0}
    assert len({each["digest"] for each in done.notes if "digest" in each}) == 2


def test_a_copy_that_loses_a_donor_is_made_again(job):
    done = train(job, "donors die", hosts=3, flags=["--spares=2"])
    assert done.counted[-1] and "WitnessError" not in done.output
    assert len({each["digest"] for each in done.notes if "digest" in each}) == 1


def test_one_that_lacks_state_never_counts(run, tmp_path):
    started = run("--elastic", "--local-hosts=2", script(tmp_path, TOP + SCRIPT), "untracked")
    until(lambda: "does not train as its twins do" in started.output)
    notes = read_notes(tmp_path)
    assert not any(each["new"] and each["committed"] and each["counts"] for each in notes)
