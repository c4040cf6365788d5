"""`firstfault rollback` under `run`, on real PyTorch."""

import os
import signal

import pytest

from tests.pytorch.conftest import TOP, read_notes
from tests.pytorch.test_moves import SHARED, command
from tests.run.conftest import script, until

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.processes

LOOP = """
def train(batch):
    loss(model, torch.tensor([batch, batch / 3]).sin()).backward()
    time.sleep(0.05)

model, optimizer = make()
job.track(model, optimizer)
is_global = sys.argv[1] == "global"
for step in job.steps(100_000, **({"global_batches": 2} if is_global else {})):
    with step:
        for batch in step.work if is_global else [step.batch]:
            train(batch)
    if step.committed and job.replica == 0:
        used = step.batches.values()
        note(number=step.number, used=sorted(sum(used, ()) if is_global else used))
    elif step.committed:
        note(pid=os.getpid())
    if os.path.exists("enough"):
        job.stop()
torch.save(model.state_dict(), f"weights-{job.replica}")
"""


def plain_replay(steps):
    names = {"torch": torch}
    exec(SHARED, names)
    model, optimizer = names["make"]()
    for batches in steps:
        optimizer.zero_grad()
        for batch in batches:
            (names["loss"](model, torch.tensor([batch, batch / 3]).sin()) / len(batches)).backward()
        optimizer.step()
    return model.state_dict()


@pytest.mark.parametrize("batches", ["each", "global"])
def test_a_rollback_that_skips_then_a_move_then_a_kill_give_a_plain_replay(run, tmp_path, batches):
    def noted(key):
        return [each for each in read_notes(tmp_path) if key in each]

    (tmp_path / "notes").touch()
    top = TOP.replace("checkpoint_steps=10", "checkpoint_steps=10, keep_checkpoints=None")
    path = script(tmp_path, top + SHARED + LOOP)
    job = run("--elastic", "--local-hosts=2", "--spares=2", path, batches)
    until(lambda: len(noted("used")) > 45)
    until(lambda: command(job, "checkpoints").split()[-3:] == ["30", "20", "10"])
    assert "no checkpoint of step 25" in command(job, "rollback", "25", "--yes", fails=True)
    said = command(job, "rollback", "20", "--skip-batches=30-44", "--skip-batches=50", "--yes")
    assert "roll back to the checkpoint of step 20, skip batches 30-44" in said
    assert "the rollback is done" in command(job, "history")
    until(lambda: len({each["pid"] for each in noted("pid")}) == 2)
    command(job, "evict", "node1", "--yes")
    until(lambda: len({each["pid"] for each in noted("pid")}) == 3)
    os.kill(noted("pid")[-1]["pid"], signal.SIGKILL)
    until(lambda: len({each["pid"] for each in noted("pid")}) == 4)
    (tmp_path / "enough").touch()
    assert job.wait() == 0

    steps = []
    for each in noted("used"):
        steps[each["number"] :] = [each["used"]]
    used = sorted(batch for step in steps for batch in step)
    assert used[:46] == [*range(40), *range(45, 50), 51]
    assert used[45:] == list(range(51, used[-1] + 1))
    weights = torch.load(tmp_path / "weights-1")
    torch.testing.assert_close(weights, plain_replay(steps), rtol=0, atol=0)
