"""Whole jobs: each trains rightly and exits 0, or says what is wrong and exits 1."""

import json
import re
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.run.conftest import run  # noqa: F401

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not find_spec("torch"), reason="needs the torch extra"),
]

LOOPS = Path(__file__).with_name("loops.py")
ROUNDING = 1e-5  # replicas add their gradients in another order than one process does
ENDLESS = 100_000


@pytest.fixture
def loop(run, tmp_path):  # noqa: F811
    def start(steps, *traits, flags=("--local-hosts=2",)):
        job = run("--elastic", *flags, LOOPS, tmp_path / "checkpoints", steps, *traits)
        job.status = job.wait()
        job.ends = [json.loads(said) for said in re.findall(r"ended: (\{.*\})", job.output)]
        job.blamed = re.findall(r"Verdict: (?:attributed|ambiguous) (\S+):", job.output)
        return job

    return start


def saved_steps(tmp_path):
    shards = tmp_path.glob("checkpoints/*/step-*/shard-0")
    return sorted(int(shard.parent.name.removeprefix("step-")) for shard in shards)


def spans(job):
    assert (job.status, job.blamed) == (0, [])
    return [(end["first"], end["last"]) for end in job.ends]


def assert_refused(job, cause):
    assert (job.status, job.blamed) == (1, [])
    assert re.search(rf"\[firstfault\] .*{cause}", job.output)
    assert "Verdict" not in job.output


def assert_trained_rightly(job, ranks=2):
    ends = {end["rank"]: end for end in job.ends}
    assert job.status == 0 and len(ends) == ranks
    assert len({(end["last"], end["digest"]) for end in ends.values()}) == 1
    assert ends[0]["off_by"] < ROUNDING


def test_a_loop_that_breaks_is_saved_at_once_and_a_rerun_goes_on_as_if_it_had_not(loop, tmp_path):
    first = loop(ENDLESS, "phases", "break", "own world")
    assert spans(first) == [(0, 7)] * 2 and all(end["saved"] for end in first.ends)
    assert_trained_rightly(first)
    second = loop(31)
    assert spans(second) == [(7, 31)] * 2
    # Step 4 is the first of the second phase.
    assert saved_steps(tmp_path) == [3, 4, 5, 7, 15, 20, 25, 30, 31]  # the first run's stay
    (tmp_path / "checkpoints").rename(tmp_path / "aside")
    assert loop(31).ends[0]["digest"] == second.ends[0]["digest"]


def test_a_pipeline_that_exits_within_a_step_is_saved_and_another_shape_is_refused(loop, tmp_path):
    assert spans(loop(ENDLESS, "exit", flags=["--local-hosts=2", "--pp=2"])) == []
    assert saved_steps(tmp_path) == [5, 7]
    assert_refused(loop(10), "written with --tp 1 --pp 2")


def test_a_loop_that_all_leave_by_an_error_does_not_close_the_job(loop, tmp_path):
    job = loop(ENDLESS, "raise", flags=["--local-hosts=2", "--max-restarts=0"])
    assert (job.status, saved_steps(tmp_path)) == (1, [5])


@pytest.mark.parametrize(("trait", "more"), [("one exits", ["phases"]), ("one breaks", [])])
def test_a_rank_that_leaves_alone_has_failed_and_the_job_goes_on(loop, trait, more):
    job = loop(ENDLESS, trait, "until whole", *more, flags=["--local-hosts=2", "--spares=1"])
    assert job.blamed == ["node1"] and "others train on" in job.output
    assert_trained_rightly(job)


def test_a_replica_that_joins_just_as_the_others_break_runs_no_line_after_the_loop(loop):
    job = loop(ENDLESS, "kill", "at a join", flags=["--local-hosts=2", "--spares=1"])
    assert job.blamed == ["node1"] and "missed the line that left the loop" in job.output
    assert_trained_rightly(job, ranks=1)


@pytest.mark.parametrize(
    ("trait", "cause"),
    [
        ("ddp", "DistributedDataParallel"),
        ("cursor", r"Notes\['count'\] differs between replicas"),
        ("nan", "step 3 is not finite"),
    ],
)
def test_a_loop_that_would_train_wrongly_ends_the_run_and_blames_nobody(loop, trait, cause):
    assert_refused(loop(10, trait), cause)


def test_a_checkpoint_that_fails_and_a_step_that_the_loop_skips_stop_nothing(loop, tmp_path):
    job = loop(10, "no room", "skips")
    assert_trained_rightly(job)
    assert spans(job) == [(0, 10)] * 2 and saved_steps(tmp_path) == [10]
    assert "the checkpoint of step 5 was not saved" in job.output


def test_a_final_checkpoint_that_fails_lets_the_script_end_and_then_fails_the_run(loop):
    job = loop(5, "no room")
    assert_refused(job, "no final checkpoint")
    assert len(job.ends) == 2
