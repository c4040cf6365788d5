"""An elastic job, too, ends when every rank's script has, and fails if any did."""

import pytest

from tests.run.conftest import needs_torch, script

pytestmark = [pytest.mark.job, needs_torch]

LOOP = """
import os, sys, time, torch, firstfault.torch
{before}
job = firstfault.torch.join(sys.argv[1])
model = torch.nn.Linear(8, 1)
job.track(model, torch.optim.AdamW(model.parameters()))
for step in job.steps(20):
    with step:
        model(torch.ones(8)).square().mean().backward()
    {inside}
{after}
"""


@pytest.fixture
def start(run, tmp_path):
    def start(inside="", after="", before="", hosts=2):
        path = script(tmp_path, LOOP.format(before=before, inside=inside, after=after))
        flags = "--elastic", f"--local-hosts={hosts}", "--max-restarts=1"
        return run(*flags, path, tmp_path / "checkpoints")

    return start


@pytest.mark.parametrize("abort", ["raise SystemExit('diverged')", "sys.exit('diverged')"])
def test_a_loop_that_every_rank_aborts_fails_and_never_gets_past_the_check(start, abort):
    job = start(inside=f"if job.step == 10: {abort}", after="print('past the check')")

    assert job.wait() == 1
    assert "past the check" not in job.output


@pytest.mark.parametrize(
    "after",
    [
        "raise RuntimeError('the last evaluation has failed')",
        "sys.exit(3)",
        "if job.rank == 0: time.sleep(3); sys.exit(3)",
        "sys.exit(3) if job.rank == 0 else time.sleep(6)",
    ],
    ids=["all_raise", "all_exit", "one_after_the_other_has_exited", "one_while_the_other_runs"],
)
def test_a_failure_after_the_loop_is_restarted_as_often_as_asked_and_fails_the_job(start, after):
    job = start(after=after)

    assert job.wait() == 1
    assert len([line for line in job.told("Plan") if "full restart" in line]) == 1


def test_a_lone_replica_that_is_always_killed_at_one_step_is_given_up_on(start):
    job = start(inside="if job.step == 10: os.kill(os.getpid(), 9)", hosts=1)

    assert job.wait() == 1
    assert len([line for line in job.told("Plan") if "full restart" in line]) == 1


def test_the_job_lasts_until_its_slowest_script_has_ended(start):
    job = start(after="time.sleep(10 * job.rank); print(f'rank {job.rank} has exported')")

    assert job.wait() == 0
    assert "rank 1 has exported" in job.output and not job.told("Plan")


@pytest.mark.parametrize(
    "error",
    [
        "OSError(98, 'Address already in use')",
        "torch.distributed.DistNetworkError('The client socket has timed out after 1000ms "
        "while trying to connect to (127.0.0.1, 24349).')",
    ],
    ids=["of_its_own", "like_a_victims"],
)
def test_the_others_finish_without_a_replica_whose_every_replacement_fails(start, tmp_path, error):
    died = repr(str(tmp_path / "died"))
    job = start(
        before=f"if os.path.exists({died}): raise {error}",
        inside=f"if (job.rank, job.step) == (1, 10): os.mkdir({died}); os.kill(os.getpid(), 9)",
    )

    assert job.wait() == 0
    *tries, last = job.told("Plan")
    assert len(tries) <= 4 and "park replica 1 until an operator resumes it" in last
