"""`firstfault.torch` on Gloo, under real agents and a real coordinator."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from importlib.util import find_spec
from pathlib import Path

import pytest

from firstfault import records
from tests.run.conftest import run, until  # noqa: F401

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(not find_spec("torch"), reason="needs the torch extra"),
]

JOB = Path(__file__).with_name("job.py")
EXAMPLE = Path(__file__).parents[2] / "examples" / "train.py"


def are_known_to_train(run, replicas):  # noqa: F811
    """Until then they are still starting, and an eviction restarts them."""
    healed = (each.replicas for each in run.records() if isinstance(each, records.Healed))
    return set().union(*healed) >= set(replicas)


class Job:
    def __init__(self, run, folder, *flags):  # noqa: F811
        self.folder = folder
        self.run = run(
            "--elastic", "--collective-timeout=4", "--step-time=0.5", *flags, JOB, folder
        )
        first = until(lambda: [said for said in self.said(0) if said["committed"]])[0]
        until(lambda: are_known_to_train(self.run, first["members"]))

    def said(self, rank):
        facts = map(json.loads, re.findall(r"job: (\{.*\})", self.run.output))
        return [fact for fact in facts if fact["rank"] == rank]

    def pid(self, rank):
        return until(lambda: self.said(rank))[-1]["pid"]

    def cue(self, faults, held_after=0):
        (gate := self.folder / "gate").touch()
        step = int(until(gate.read_text)) + 15
        for rank, fault in faults.items():
            (self.folder / f"{rank}-{step}").write_text(fault)
        if held_after:
            (self.folder / f"0-{step + held_after}").write_text("hold")
        gate.unlink()
        return step

    def count(self, kind):
        return sum(isinstance(record, kind) for record in self.run.records())

    def whole_again(self, admissions, replicas=2):
        until(lambda: self.count(records.Admit) == admissions)
        step = self.said(0)[-1]["step"]
        until(lambda: self.said(0)[-1]["step"] > step + 3)
        until(lambda: len(self.said(0)[-1]["members"]) == replicas)

    def finish(self, shards, replicas=2):
        """Stops the job. Twins must be bit-identical, and have used each batch exactly once."""
        config = next(self.run.folder.glob("*/firstfault.toml"))
        stop = [sys.executable, "-m", "firstfault", "stop", "--config", config, "--yes", "--wait=0"]
        subprocess.run(stop, check=True)
        assert self.run.wait() == 0
        ends = [self.said(rank)[-1] for rank in range(shards * replicas)]
        assert all(end["digest"] == ends[end["rank"] % shards]["digest"] for end in ends)
        assert len({end["digest"] for end in ends}) == shards
        assert all((end["tally"], end["beyond"]) == ([1.0], 0.0) for end in ends)


def test_a_kill_a_stop_and_a_hang_each_restart_one_replica(run, tmp_path):  # noqa: F811
    shape = ["--tp=2", "--pp=2", "--local-hosts=4", "--nproc-per-node=2", "--spares=4"]
    job = Job(run, tmp_path, *shape)
    survivors = [job.pid(rank) for rank in range(4)]
    faults = [
        (5, lambda: os.kill(job.pid(5), signal.SIGKILL)),
        (6, lambda: os.kill(job.pid(6), signal.SIGSTOP)),
        (4, lambda: job.cue({4: "hang"})),
    ]
    holders = {2: "node2", 3: "node3"}
    for number, (rank, inject) in enumerate(faults, 1):
        inject()
        job.whole_again(number)
        verdict, plan = job.run.verdicts()[-1], job.run.plans()[-1]
        assert (verdict.outcome, verdict.hosts) == ("attributed", (holders[rank // 2],))
        assert (plan.epoch, plan.scope, plan.replicas) == (number, "partial", (1,))
        holders |= plan.moves
    job.finish(shards=4)
    assert [job.pid(rank) for rank in range(4)] == survivors


def test_a_replica_that_pauses_before_reducing_costs_the_rest_no_attempt(run, tmp_path):  # noqa: F811
    job = Job(run, tmp_path, "--pp=2", "--local-hosts=6", "--sit-out", "--collective-timeout=60")
    paused = [job.pid(2), job.pid(3)]
    step = job.cue({3: "pause before reducing"})
    until(lambda: job.count(records.SitOut))
    until(lambda: job.said(0)[-1]["step"] >= step)  # or it may be back in time to count
    os.kill(paused[1], signal.SIGCONT)
    job.whole_again(1, replicas=3)
    attempts = [
        (said["members"], said["committed"]) for said in job.said(0) if said["step"] == step
    ]
    assert attempts == [([0, 2], True)]
    assert job.run.plans() == []
    job.finish(shards=2, replicas=3)
    assert [job.pid(2), job.pid(3)] == paused


def test_a_replica_that_pauses_once_its_step_is_decided_has_counted_in_it(run, tmp_path):  # noqa: F811
    job = Job(run, tmp_path, "--tp=1", "--local-hosts=3", "--collective-timeout=60")
    paused = job.pid(1)
    step = job.cue({1: "pause at the commit"})
    until(lambda: job.count(records.SitOut))
    os.kill(paused, signal.SIGCONT)
    job.whole_again(1, replicas=3)
    (attempt,) = [said for said in job.said(0) if said["step"] == step]
    assert (attempt["members"], attempt["committed"]) == ([0, 1, 2], True)
    job.finish(shards=1, replicas=3)


def test_survivors_that_wait_in_reduce_redo_only_the_averaging(run, tmp_path):  # noqa: F811
    job = Job(run, tmp_path, "--pp=2", "--local-hosts=6", "--spares=2")
    step = job.cue({3: "die"})
    job.whole_again(1, replicas=3)
    for rank in (0, 1, 4, 5):
        (attempt,) = [said for said in job.said(rank) if said["step"] == step]
        assert (attempt["members"], attempt["committed"]) == ([0, 2], True)
    job.finish(shards=2, replicas=3)


def test_a_joiner_that_meets_a_second_fault_joins_at_the_next_step(run, tmp_path):  # noqa: F811
    job = Job(run, tmp_path, "--pp=2", "--local-hosts=6", "--spares=2", "--collective-timeout=60")
    paused, doomed = job.pid(3), job.pid(5)
    step = job.cue({3: "pause before reducing"}, held_after=2) + 2
    until((tmp_path / "held").exists)
    os.kill(paused, signal.SIGCONT)
    until(lambda: job.count(records.Admit))
    os.kill(doomed, signal.SIGKILL)
    until(job.run.plans)
    (tmp_path / "held").unlink()
    job.whole_again(2, replicas=3)
    members = {said["step"]: said["members"] for said in job.said(0)}
    applied = {said["step"] for said in job.said(3) if said["committed"]}
    assert applied & {step, step + 1} == {step + 1}  # as a witness
    assert (members[step], members[step + 1], members[step + 2][:2]) == ([0], [0], [0, 1])
    sit_outs = [each.replicas for each in job.run.records() if isinstance(each, records.SitOut)]
    assert sum(1 in replicas for replicas in sit_outs) == 1
    job.finish(shards=2, replicas=3)


def test_a_long_section_is_no_stall_and_a_lone_replica_resumes_from_its_checkpoint(run, tmp_path):  # noqa: F811
    job = Job(run, tmp_path, "--pp=2", "--local-hosts=2")
    step = job.cue({1: "long section"})
    until(lambda: job.said(0)[-1]["step"] > step + 20)
    assert job.run.verdicts() == []
    before = job.pid(0)
    os.kill(job.pid(1), signal.SIGKILL)
    first = until(lambda: [said for said in job.said(0) if said["pid"] != before])[0]
    (plan,) = job.run.plans()
    assert (plan.scope, plan.restore.step) == ("full", first["step"])
    job.finish(shards=2, replicas=1)


def test_the_example_ends_with_equal_twins_and_a_rerun_resumes(run, tmp_path):  # noqa: F811
    script = [EXAMPLE, "--checkpoints", tmp_path / "checkpoints", "--steps=12", "--pause=0"]
    first = run("--elastic", "--local-hosts=2", *script)
    assert first.wait() == 0
    one, other = re.findall(r"step 12: (\w+)", first.output)
    assert one == other and "Verdict" not in first.output
    second = run("--elastic", "--local-hosts=2", *script)
    assert second.wait() == 0
    assert re.findall(r"step 12: (\w+)", second.output) == [one, one]
    assert "step 0: loss" in first.output and "step 0: loss" not in second.output


def test_a_replica_that_sits_out_saves_the_job_from_a_rollback(run, tmp_path):  # noqa: F811
    (tmp_path / "rare checkpoints").touch()
    job = Job(run, tmp_path, "--pp=2", "--local-hosts=4", "--spares=2", "--collective-timeout=60")
    out, trainers = job.pid(1), [job.pid(2), job.pid(3)]
    until(lambda: job.said(0)[-1]["step"] > 100)
    step = job.cue({1: "pause before reducing"})
    until(lambda: job.said(2)[-1]["step"] > step + 3)
    for pid in trainers:
        os.kill(pid, signal.SIGSTOP)
    os.kill(out, signal.SIGCONT)
    time.sleep(2)
    os.kill(trainers[0], signal.SIGKILL)
    plan = until(job.run.plans)[0]
    assert (plan.escalation, plan.restore.step) == ("no_live_holder", step)
    until(lambda: job.pid(1) != out)
    job.finish(shards=2)
