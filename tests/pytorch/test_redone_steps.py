"""Where a full restart goes back further than the steps that a replica had, and trains them again."""

import pytest
from msgspec.structs import replace

from tests.decider.site import Site


@pytest.mark.job
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it lacks the break's variables")
def test_a_restart_after_a_break_trains_no_step_again(job):
    pytest.importorskip("torch")
    script = """
        job.track(model, optimizer)
        for step in job.steps(99):
            with step:
                train(step)
            if step.committed and job.step == 12:
                break
        await_checkpoint(12), die_once()
    """
    done = job(script, hosts=1)
    assert (done.status, [each["step"] for each in done.notes]) == (0, list(range(12)))


@pytest.mark.parametrize(
    "save_s",
    [
        2,
        pytest.param(
            60, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is given up")
        ),
    ],
)
def test_a_restart_keeps_the_steps_of_a_survivor_however_long_it_saves(save_s):
    site = Site.training(spares=2)
    site.stop()
    site.start(min_replicas=3, timing=replace(site.job.timing, collective_timeout_s=30))
    site.load(0, 1, 2)
    site.wait(40)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=400, declared=True)
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)
    site.break_gpu("h0")
    site.wait(save_s)
    del site._beat
    site.wait(2)
    assert [plan.restore and plan.restore.step for plan in site.state.plans] == [400]
