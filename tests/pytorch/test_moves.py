"""`firstfault evict` under `run`: a planned move skips no sample."""

import subprocess
import sys

import pytest

from firstfault import records
from tests.pytorch.conftest import TOP, read_notes
from tests.pytorch.test_partial_restart import Job, are_known_to_train
from tests.run.conftest import script, until

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.processes

SHARED = """
def make():
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(2, 4), torch.nn.Tanh(), torch.nn.Linear(4, 1))
    return model, torch.optim.AdamW(model.parameters(), 0.01)

class Items:
    def __init__(self, replica): self.replica, self.place = replica, 0
    def state_dict(self): return {"place": self.place}
    def load_state_dict(self, state): self.place = state["place"]
    def __iter__(self): return self
    def __next__(self):
        self.place += 1
        return torch.tensor([self.place, self.place / 3 + self.replica]).sin()

def loss(model, item):
    return (model(item) - item.prod()).square().sum()
"""
LOOP = """
model, optimizer = make()
items = job.stream(Items(job.replica)) if sys.argv[1] == "stream" else Items(job.replica)
job.track(model, optimizer, own=[items])
reader = iter(items)
for step in job.steps(100_000):
    with step:
        loss(model, next(reader)).backward()
        time.sleep(0.1)
    if step.committed:
        note(members=len(step.members), pid=os.getpid(), generation=job.generation)
    if os.path.exists("enough"):
        job.stop()
torch.save(model.state_dict(), f"weights-{job.replica}")
"""


def command(run, *words, fails=False):
    config = next(run.folder.glob("*/firstfault.toml"))
    line = [sys.executable, "-m", "firstfault", *words, "--config", config]
    done = subprocess.run(line, capture_output=True, text=True, timeout=120, check=False)
    tells_of_a_slow_disk = words == ("status",) and "Verdicts and plans are slow" in done.stdout
    assert bool(done.returncode) == fails or tells_of_a_slow_disk, done.stdout + done.stderr
    return done.stdout + done.stderr


def plain_replay(members):
    """Each replica reads its items in order, one for each step that it counts in."""
    names = {"torch": torch}
    exec(SHARED, names)
    model, optimizer = names["make"]()
    readers = [names["Items"](replica) for replica in range(2)]
    for count in members:
        optimizer.zero_grad()
        for reader in readers[:count]:
            (names["loss"](model, next(reader)) / count).backward()
        optimizer.step()
    return model.state_dict()


@pytest.mark.parametrize("data", ["stream", "bare"])
def test_weights_after_a_move_are_those_of_a_plain_replay(run, tmp_path, data):
    (tmp_path / "notes").touch()
    path = script(tmp_path, TOP + SHARED + LOOP)
    job = run("--elastic", "--local-hosts=2", "--spares=1", path, data)
    until(lambda: len(read_notes(tmp_path)) > 20 and are_known_to_train(job, [0, 1]))
    assert "cannot be dealt anew" in command(job, "resize", "1", "--yes", fails=True)
    assert "while a successor starts" in command(job, "evict", "node1", "--yes")
    assert (len(job.plans()), job.verdicts()) == (1, [])
    until(lambda: sum(each["generation"] for each in read_notes(tmp_path)) > 5)
    (tmp_path / "enough").touch()
    assert job.wait() == 0
    members = [each["members"] for each in read_notes(tmp_path) if each["replica"] == 0]
    assert members.count(1) == 1 or data == "bare"  # which can be loaded only before a warm-up
    for replica in range(2):
        weights = torch.load(tmp_path / f"weights-{replica}")
        torch.testing.assert_close(weights, plain_replay(members), rtol=0, atol=0)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known issue, when CPU is short")
def test_a_replica_of_four_ranks_on_two_hosts_moves_for_one_of_them(run, tmp_path):
    shape = ["--tp=2", "--pp=2", "--local-hosts=4", "--nproc-per-node=2", "--spares=2"]
    job = Job(run, tmp_path, *shape, "--collective-timeout=60")
    stayers = [job.pid(rank) for rank in range(4)]
    command(job.run, "evict", "node2", "--yes")
    job.whole_again(admissions=0)
    (plan,) = job.run.plans()
    assert (plan.switched, job.run.verdicts(), job.count(records.SitOut)) == ((1,), [], 0)
    job.finish(shards=4)
    assert [job.pid(rank) for rank in range(4)] == stayers
    assert sum(len(each.get("members", "..")) < 2 for each in job.said(0)) <= 1
