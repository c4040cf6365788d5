"""`resize` and `rollout` under `run`, on real PyTorch, among the other planned work."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from firstfault import records
from firstfault.cli.connect import connect
from firstfault.job.rollback import MAX_KEPT
from tests.pytorch.conftest import TOP, read_notes
from tests.pytorch.test_moves import SHARED, command
from tests.pytorch.test_partial_restart import are_known_to_train
from tests.run.conftest import until

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.processes

MODEL = f"""{SHARED}
model, optimizer = make()
model.double()

def backward(batch, scale):
    (scale * loss(model, torch.tensor([batch, batch / 3]).double().sin())).backward()
"""
LOOP = """
job.track(model, optimizer)
for step in job.steps(100_000, global_batches=GLOBAL):
    with step:
        for batch in step.work if GLOBAL else [step.batch]:
            backward(batch, SCALE)
        time.sleep(0.1)
    if step.committed:
        used = {each: own if GLOBAL else [own] for each, own in step.batches.items()}
        note(used=used, members=step.members, pid=os.getpid(), scale=SCALE, file=sys.argv[0])
    if os.path.exists("enough"):
        job.stop()
job.write("weights", lambda file: torch.save((int(job.step), model.state_dict()), file))
"""


class Job:
    def __init__(self, run, folder, hosts, spares, global_batches=None, more=""):
        self._start, self._folder, self._global_batches = run, folder, global_batches
        (folder / "notes").touch()
        self.start(hosts, spares, self.script("first", more=more))
        until(lambda: len(self.notes()) > 25 * hosts and are_known_to_train(self.run, range(hosts)))

    def start(self, hosts, spares, script):
        self.run = self._start("--elastic", f"--local-hosts={hosts}", f"--spares={spares}", script)

    def script(self, name, scale=1, more="", saves_every=20):
        top = TOP.replace(
            "checkpoint_steps=10", f"checkpoint_steps={saves_every}, keep_checkpoints=None"
        )
        settings = f"GLOBAL, SCALE = {self._global_batches}, {scale}\n{more}\n"
        (path := self._folder / f"{name}.py").write_text(top + MODEL + settings + LOOP)
        return str(path)

    def do(self, *words, fails=False):
        return command(self.run, *words, "--yes", fails=fails)

    def status(self):
        return connect(next(self.run.folder.glob("*/firstfault.toml")), (), None).status()

    def notes(self):
        return read_notes(self._folder)

    def next_note(self, replica, but_of=None):
        """Of a step that its batch counts in."""
        seen = len(self.notes())

        def is_wanted(note):
            return note["replica"] == replica in note["members"] and note["pid"] != but_of

        return until(lambda: next(filter(is_wanted, self.notes()[seen:]), None))

    def kill(self, replica):
        os.kill(pid := self.next_note(replica)["pid"], signal.SIGKILL)
        return pid

    def kill_the_coordinator(self):
        children = sorted(
            psutil.Process(self.run.process.pid).children(), key=psutil.Process.create_time
        )
        next(each for each in children if "coordinator" in each.cmdline()).kill()

    def finish(self):
        (self._folder / "enough").touch()
        assert self.run.wait() == 0

    def check_against_a_plain_replay(self):
        steps, weights = torch.load(self._folder / "weights", weights_only=False)
        dealt = {note["step"]: note["used"] for note in self.notes()}
        scales = {(note["step"], str(note["replica"])): note["scale"] for note in self.notes()}
        plain, used = {"torch": torch}, []
        exec(MODEL, plain)
        for step in range(1, steps + 1):
            # Only a process on the first scale is ever ended before it has noted its step.
            batches = [(b, scales.get((step, r), 1)) for r, own in dealt[step].items() for b in own]
            plain["optimizer"].zero_grad()
            for batch, scale in batches:
                plain["backward"](batch, scale / len(batches))
                used.append(batch)
            plain["optimizer"].step()
        assert sorted(used) == list(range(len(used)))
        torch.testing.assert_close(weights, plain["model"].state_dict(), rtol=0, atol=1e-9)


def test_every_kind_of_planned_work_with_faults_between_gives_a_plain_replay(run, tmp_path):
    job = Job(run, tmp_path, hosts=3, spares=2)
    job.do("evict", "node[1-2]")
    command(job.run, "release", "node[1-2]")
    assert "too few hosts for 6 replicas" in job.do("resize", "6", fails=True)

    killed = job.kill(0)
    job.do("resize", "4")
    job.next_note(0, but_of=killed)

    job.do("rollout", second := job.script("second"), "--wait=0")
    job.kill_the_coordinator()
    until(lambda: {note["file"] for note in job.notes()[-12:]} == {second})
    until(lambda: not job.status().operations)
    assert f"replicas 0-3: {second}" in command(job.run, "status")
    assert job.next_note(3, but_of=job.kill(3))["file"] == second

    job.do("rollback", str(job.status().checkpoints[: MAX_KEPT - 10][-1]))  # as a rule, the first
    job.do("resize", "2")
    status = job.status()
    assert (status.replicas, status.parked, status.hosts) == (2, (), 2)
    assert sum("was killed" in verdict.summary for verdict in job.run.verdicts()) == 2
    job.finish()
    job.start(2, 0, second)
    job.finish()
    job.check_against_a_plain_replay()


def test_a_canary_that_differs_or_fails_pauses_a_rollout_and_blames_no_host(run, tmp_path):
    job = Job(run, tmp_path, hosts=1, spares=2, global_batches="3 * job.replicas")
    assert "first `resize`" in job.do("rollout", job.script("first"), fails=True)
    job.do("resize", "2")
    said = job.do("rollout", job.script("broken", more="1 +"), fails=True)
    assert "is paused" in said
    until(lambda: "(SyntaxError: " in job.run.output)
    job.do("rollout", "--undo")
    said = job.do("rollout", job.script("larger", more="GLOBAL += 1"), fails=True)
    assert "the new code was refused: global_batches differs" in said
    job.do("rollout", "--undo")

    doubled = job.script("doubled", scale=2, saves_every=100_000)
    said = job.do("rollout", doubled, fails=True)
    assert "is paused: the new code computes other gradients" in said
    assert job.next_note(1)["scale"] == 1
    assert all(note["scale"] == 1 for note in job.notes() if note["replica"] in note["members"])
    job.do("rollout", "--accept")
    assert [job.next_note(replica)["file"] for replica in range(2)] == [doubled] * 2
    assert {plan.scope for plan in job.run.plans()} == {"partial"}
    job.do("restart", "--full", "--reason=to load what the old code saved")
    assert job.run.verdicts() == []
    job.finish()
    job.check_against_a_plain_replay()


# A switch that falls between two steps leaves the canary's first one with no batch to compare.
LINGERS = """
def await_the_switch(*_):
    until_s = time.monotonic() + 3
    wait_for(lambda: not view().prepared or time.monotonic() > until_s)

model.register_forward_pre_hook(await_the_switch)
"""
ORPHANS = """
def update_otherwise(*_):
    if not step.is_warm_up:
        next(model.parameters()).data += 1
        model.register_forward_pre_hook(kill_before_the_next_vote)

def kill_before_the_next_vote(*_):
    await_file("healed")  # or the job restarts whole at once, and the canary is never alone
    os.kill({}, signal.SIGKILL)

optimizer.register_step_post_hook(update_otherwise)
"""


def test_a_canary_whose_old_twin_dies_at_its_first_update_does_not_train_on(run, tmp_path):
    job = Job(run, tmp_path, hosts=2, spares=2, more=LINGERS)
    script = job.script("other", more=ORPHANS.format(job.next_note(0)["pid"]))
    before = len(job.run.records())
    with ThreadPoolExecutor() as pool:
        said = pool.submit(job.do, "rollout", script, fails=True)
        until(lambda: any(isinstance(each, records.Healed) for each in job.run.records()[before:]))
        (tmp_path / "healed").touch()
    assert "lost its twins of the old code" in said.result()
    until(lambda: any(plan.scope == "full" for plan in job.run.plans()))
    job.next_note(0)
    job.finish()
    job.check_against_a_plain_replay()
