"""Replicas of two stages, with dropout, buffers and a stream, whose steps are held for a test."""

import shutil

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

# node2 and node3 are replica 1. The first argument is the error that node2's activations have.
SCRIPT = """
import torch.distributed as dist
from torch import nn
from firstfault.rank.numbers import review
error, has = float(sys.argv[1]), sys.argv[2:].__contains__
review.PATROL_STEPS = 6
torch.manual_seed(job.stage)
model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Dropout(0.2))
optimizer = torch.optim.Adam(model.parameters(), 0.01)
torch.manual_seed(job.rank)
stream = job.stream([torch.randn(8 + batch % 3, 4) for batch in range(50)])
counts = firstfault.torch.Counts(whole=0, gaps=0)
job.track(model, optimizer, counts, own=[stream])
attempts = 0
for step in job.steps(math.inf if has("swaps") else 9, manual=True):
    with step:
        attempts += step.number == 4
        if has(f"{job.host} dies in {attempts}"):
            die_once()
        is_due = (step.number, attempts) == (4, 1) if has("once") else step.number >= 4
        if job.stage == 0:
            sent = model(next(stream)) + (error if is_due and job.host == "node2" else 0)
            dist.send(torch.tensor(len(sent)), 1), dist.send(sent.detach(), 1)
            dist.recv(back := torch.empty_like(sent), 1)
            sent.backward(back)
        else:
            dist.recv(rows := torch.tensor(0), 0), dist.recv(got := torch.empty(int(rows), 4), 0)
            (model(got.requires_grad_()) - got.detach().sin()).square().mean().backward()
            dist.send(got.grad, 0)
        step.reduce()
        optimizer.step(), optimizer.zero_grad()
        counts.gaps += len(step.members) < job.replicas
    if has("swaps") and step.committed and counts.gaps and step.number > 6 and until_whole(step, 8):
        break
is_finite = all(each.isfinite().all() for each in model.state_dict().values())
note(stage=job.stage, digest=job.digest(), is_finite=is_finite, host=job.host)
"""


def train(job, *arguments):
    done = job(SCRIPT, *arguments, hosts=6, flags=["--pp=2", "--spares=2"])
    assert done.status == 0, done.output
    assert "unverified" not in done.output
    assert len(done.notes) == 6 and all(note["is_finite"] for note in done.notes)
    done.digests = {(note["stage"], note["digest"]) for note in done.notes}
    assert len(done.digests) == 2
    return done


def test_a_nan_that_crosses_stages_once_leaves_the_state_of_a_sound_run(job, tmp_path):
    sound = train(job, 0)
    shutil.rmtree(tmp_path / "checkpoints")
    done = train(job, "nan", "once")
    assert "of step 4 is wrong" in done.output
    assert (done.digests, done.told("Verdict")) == (sound.digests, [])


def test_a_patrol_finds_a_quiet_error_and_suspects_both_stages(job):
    done = train(job, 0.05, "swaps")
    (verdict,) = done.told("Verdict")
    assert "ambiguous node[2-3]: replica 1" in verdict and "at step 6" in verdict
    assert "node2" not in {note["host"] for note in done.notes}


@pytest.mark.parametrize("death", ["node3 dies in 2", "node5 dies in 2", "node0 dies in 3"])
def test_a_death_in_a_test_lets_no_nan_through(job, death):
    done = train(job, "nan", "swaps", "once", death)
    assert [line.split()[3] for line in done.told("Verdict")] == [f"{death.split()[0]}:"]
