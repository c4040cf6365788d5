"""An operator's commands on a real job, with a rank killed in the middle of each.

Each process ends by training the same steps in plain PyTorch.
"""

import os
import signal
import subprocess
import sys
from textwrap import dedent

import pytest

pytest.importorskip("torch")

from firstfault import records
from firstfault.cli.connect import connect
from tests.pytorch.conftest import TOP, read_notes
from tests.run.conftest import script, until

pytestmark = pytest.mark.job

SCRIPT = """
import copy
from torch import nn
from cues import has
from firstfault.torch.loop.work import seed_for
N = 12
torch.set_default_dtype(torch.float64)
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Dropout(0.2), nn.Tanh(), nn.Linear(16, 1))
plain = copy.deepcopy(model)
optimizer, plain_optimizer = (torch.optim.Adam(each.parameters(), 1e-3) for each in (model, plain))

def backward(model, batch, scale=1.0):
    seed_for(0, batch + job.replica * has("own data"))
    x = torch.randn(8, 8)
    ((model(x) - x.sum(1, keepdim=True)).square().mean() * scale).backward()

job.track(model, optimizer)
is_global = not (has("one batch each") or has("own data"))
for step in job.steps(100_000, manual=True, **({"global_batches": N} if is_global else {})):
    done = []
    with step:
        if os.path.exists("hold"):
            open("held", "w").close()
            wait_for(lambda: not os.path.exists("hold"))
        for batch in step.work if is_global else [step.batch]:
            done.append(batch)
            backward(model, batch)
            time.sleep(0.03 if is_global else 0.1)
        is_global or step.reduce()
        optimizer.step(), optimizer.zero_grad()
    if step.committed:
        batches = [*range(step.number * N, step.number * N + N)] if is_global else step.batches
        note(number=step.number, done=done, members=list(step.members), host=job.host,
             pid=os.getpid(), generation=job.generation,
             batches=batches if is_global else list(batches.values()))
        if os.path.exists("enough"):
            job.stop()

lines = [json.loads(line) for line in open("notes").read().split("\\n")[:-1]]
trained = {each["number"]: each["batches"] for each in lines if "number" in each}
for number in range(job.step):
    for batch in trained[number]:
        backward(plain, batch, 1 / len(trained[number]))
    plain_optimizer.step(), plain_optimizer.zero_grad()
gap = max((a - b).abs().max().item() for a, b in zip(model.parameters(), plain.parameters()))
used = sorted(batch for number in range(job.step) for batch in trained[number])
note(gap=gap, each_once=used == [*range(len(used))], replicas=job.replicas)
"""


class Operated:
    def __init__(self, run, folder, *arguments, hosts=2, spares=5, standby=1, text=SCRIPT):
        self.folder, path = folder, script(folder, TOP + dedent(text))
        (folder / "notes").touch()
        (folder / "enough").unlink(missing_ok=True)
        flags = f"--local-hosts={hosts}", f"--spares={spares}", f"--standby={standby}"
        self._seen = len(read_notes(folder))
        self.run = run("--elastic", *flags, path, *arguments)
        self.trains(3)

    @property
    def steps(self):
        return [note for note in read_notes(self.folder)[self._seen :] if "number" in note]

    def trains(self, steps):
        assert self.run.process.poll() is None
        seen = len(self.steps)
        until(lambda: len({note["number"] for note in self.steps[seen:]}) > steps)

    def begin(self, *words):
        config = next(self.run.folder.glob("*/firstfault.toml"))
        command = [sys.executable, "-m", "firstfault", *map(str, words), "--yes", "-c", config]
        return subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def do(self, *words, kill=None, once=None, status=0):
        """Kills a rank of that replica once the ledger has one more record of that kind."""
        before, command = self.recorded(once) if once else (), self.begin(*words)
        if kill is not None:
            until(lambda: not once or len(self.recorded(once)) > len(before))
            os.kill(self.latest(kill)["pid"], signal.SIGKILL)
            (self.folder / "hold").unlink(missing_ok=True)
        said = command.communicate(timeout=120)[0]
        assert command.returncode == status, said
        return said

    def hold(self):
        """No step ends until the next kill."""
        (self.folder / "hold").touch()
        until((self.folder / "held").exists)

    def recorded(self, kind):
        return [each for each in self.run.records() if isinstance(each, kind)]

    def latest(self, replica):
        return next(note for note in reversed(self.steps) if note["replica"] == replica)

    def finish(self, replicas):
        """Returns the scopes of its plans."""
        self.trains(2)
        scopes = [plan.scope for plan in self.run.plans()]
        (self.folder / "enough").touch()
        assert self.run.wait() == 0
        ends = [note for note in read_notes(self.folder)[self._seen :] if "gap" in note]
        assert [(end["gap"] < 1e-12, end["each_once"]) for end in ends] == [(True, True)] * replicas
        return scopes


@pytest.mark.parametrize("loop", ["global batch", "one batch each"])
def test_an_eviction_leaves_no_step_short_or_long(run, tmp_path, loop):
    job = Operated(run, tmp_path, loop)
    said = job.do("evict", "node[0-1]")
    assert "a standby covers" in said and "is moving off node[0-1]" in said
    job.trains(2)
    assert {job.latest(replica)["host"] for replica in range(3)}.isdisjoint({"node0", "node1"})
    assert job.finish(3) == ["partial"] * 2 and not job.run.told("Verdict")
    sizes = {(len(note["batches"]), len(note["done"]) <= 6) for note in job.steps}
    assert sizes == {(12 if loop == "global batch" else 2, True)}


def test_a_job_goes_through_each_command_and_a_kill_in_each(run, tmp_path):
    job = Operated(run, tmp_path)
    job.do("evict", "node0", kill=1, once=records.Leave)
    job.do("resize", 3, kill=0, once=records.Resize)
    job.trains(2)
    job.do("backup", tmp_path / "backup", kill=3)
    job.hold()  # or replica 2 may be retired before it can be killed
    job.do("resize", 1, kill=2, once=records.Resize)
    assert "full" not in job.finish(2)


def test_a_rollback_outlasts_a_kill_and_deletes_no_later_checkpoint(run, tmp_path):
    job = Operated(run, tmp_path)
    job.do("resize", 3)
    client = connect(next(job.run.folder.glob("*/firstfault.toml")), (), None)
    until(lambda: client.status().checkpoints[2:])
    assert "it keeps those of steps" in job.do("rollback", 11, status=1)
    (tmp_path / "hold").touch()  # or the step may be pruned while a slow command starts
    until((tmp_path / "held").exists)
    step = client.status().checkpoints[2]
    command = job.begin("rollback", step)
    until(lambda: job.run.told("Plan: epoch 2"))
    (tmp_path / "hold").unlink()
    saved = set(tmp_path.glob("checkpoints/lineage-0/step-*/shard-0"))
    until(lambda: job.latest(0)["generation"] == 2)
    os.kill(job.latest(0)["pid"], signal.SIGKILL)
    assert command.wait(120) == 0
    assert min(note["number"] for note in job.steps if note["generation"] == 2) == step
    until(lambda: sum(each > step + 10 for each in client.status().checkpoints) == 5)
    assert step in client.status().checkpoints
    assert job.finish(4).count("full") == 1
    assert len(saved) > 2 and all(path.exists() for path in saved)


def test_a_resized_job_goes_on_at_the_same_batch_in_a_rerun(run, tmp_path):
    job = Operated(run, tmp_path, standby=0)
    job.do("resize", 3)
    job.trains(2)
    assert len(job.latest(2)["done"]) == 4
    job.do("stop")
    assert job.run.wait() == 0
    assert Operated(run, tmp_path, hosts=3, standby=0).finish(3) == []


def test_with_one_batch_each_a_resize_changes_the_size_of_a_step(run, tmp_path):
    job = Operated(run, tmp_path, "one batch each", standby=0)
    job.do("resize", 3)
    job.trains(3)
    assert len(job.steps[-1]["batches"]) == 3
    job.do("resize", 1)
    job.do("restart", "--full", "--reason", "a lone replica cannot be compared anew")
    job.do("resize", 2)
    assert job.finish(2) == ["partial", "partial", "full", "partial"]


def test_a_job_that_divides_its_data_by_replica_keeps_its_size(run, tmp_path):
    job = Operated(run, tmp_path, "own data", standby=0)
    assert "samples might be skipped" in job.do("resize", 1, status=1)
    assert "too few hosts" in job.do("resize", 9, status=1)
    assert not job.run.plans()
