"""A job that loads a checkpoint shows that its next step is the one that the job took before."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
total, has = int(sys.argv[1]), sys.argv[2:].__contains__
torch.manual_seed(os.getpid())
loader = torch.utils.data.DataLoader(
    torch.arange(400.0).view(-1, 2).sin()[job.replica :: 2], 4, True, num_workers=2
)
stream, weight = job.stream(loader), 1.0
job.track(model, optimizer, own=[stream])
for step in job.steps(total, manual=True):
    with step:
        if step.number == 14 and has("all die"):
            die_once()
        items = torch.nn.functional.dropout(next(stream).add_(1), 0.5)
        (model(items).square().mean() * weight).backward()
        time.sleep(0.05)
        step.reduce()
        optimizer.step(), optimizer.zero_grad()
        weight = 0.9 if has("untracked") and step.number == 3 else weight
"""
SAME = "step 10 gives the same gradient as in the run that saved the checkpoint"


def test_a_sound_script_with_dropout_and_workers_passes_after_a_full_restart(job):
    done = job(SCRIPT, 16, "all die")
    assert done.status == 0, done.output
    assert SAME in done.output
    assert "unverified" not in done.output


def test_one_that_has_lost_state_is_refused_and_a_rerun_is_told_so(job):
    done = job(SCRIPT, 16, "all die", "untracked")
    assert done.status == 1
    assert "after the restart from a checkpoint, step 10 gives other gradients" in done.output
    again = job(SCRIPT, 16, "untracked")
    assert again.status == 0, again.output
    assert "expected only if the script or its data has changed" in again.output
