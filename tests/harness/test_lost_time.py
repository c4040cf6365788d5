"""Lost time, on histories whose right answer is known."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from firstfault.sim import history as seen
from firstfault.sim import outcome
from firstfault.sim import scenario as scenarios
from firstfault.sim.lost_time import MAX_TWIN_RANKS, undisturbed_twin
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, outcome_of, scene

RELEASED = Path(__file__).parents[1] / "fixtures" / "run-0.1.0"
HEALTHY = scene(duration_s=20)


@pytest.fixture(scope="module")
def healthy():
    return run(HEALTHY)


@pytest.fixture(scope="module")
def normal_s(healthy):
    """A step takes `step_s`, and the time of the messages that end it."""
    steps_s = outcome.conclude(HEALTHY, healthy).steps_at_s
    return steps_s[-1] / (len(steps_s) - 1)


def delayed(history, delay_s, mode="virtual"):
    """The same run, had each step come `delay_s(step)` later."""
    return seen.History(
        replace(each, at_s=each.at_s + delay_s(each.step))
        if isinstance(each, seen.Applied)
        else replace(each, mode=mode)
        if isinstance(each, seen.Finished)
        else each
        for each in history
    )


def test_a_healthy_run_loses_nothing(healthy):
    result = outcome.conclude(HEALTHY, healthy)
    assert result.cost.lost_s == pytest.approx(0, abs=0.01)
    assert result.step_members == [4] * len(result.steps_at_s)
    assert (result.cost.replica_steps_dropped, result.cost.needless_sit_outs) == (0, 0)


def test_every_delay_counts_and_slow_first_steps_are_not_taken_for_normal(healthy, normal_s):
    def delay_s(step):
        return 2.0 * min(step - 1, 3) + 1.0 * (step > 20) + 0.5 * (step > 30)

    cost = outcome.conclude(HEALTHY, delayed(healthy, delay_s)).cost
    assert cost.lost_s == pytest.approx(7.5, abs=0.01)
    assert cost.normal_step_s == pytest.approx(normal_s, abs=0.001)


def test_the_steady_overhead_of_real_processes_is_not_lost_time(healthy):
    real = delayed(healthy, lambda step: 0.04 * step + 3.0 * (step > 2), mode="processes")
    cost = outcome.conclude(HEALTHY, real).cost
    assert cost.overhead_s == pytest.approx(0.04, abs=0.001)
    assert cost.lost_s == pytest.approx(3.0, abs=0.05)


def test_steps_that_load_slowed_do_not_make_the_quick_ones_a_gain(healthy):
    real = delayed(healthy, lambda step: 0.04 * step + 2.0 * (min(step, 30) - 1), mode="processes")
    cost = outcome.conclude(HEALTHY, real).cost
    assert cost.overhead_s == pytest.approx(0.04, abs=0.001)
    assert cost.lost_s == pytest.approx(58.0, abs=0.05)


def test_work_that_a_rollback_discards_is_lost(normal_s):
    result = outcome_of(scene(fault("common_cause", "all", at_s=7.8), duration_s=20))
    assert [plan.scope for plan in result.plans] == ["full"]
    # The ranks raise after step 17, and go back to the checkpoint of step 10.
    last_s, redone = result.steps_at_s[-1], 17 - 10
    assert result.cost.lost_s == pytest.approx(
        last_s - normal_s * (len(result.steps_at_s) - 1 - redone), abs=0.01
    )
    assert result.verdicts[0].lost_s == pytest.approx(result.cost.lost_s, abs=0.01)


def test_incidents_add_up_to_the_whole_run(normal_s):
    faults = fault("gpu_fatal", "h3", at_s=1.3), fault("gpu_hang", "h5", at_s=8.2)
    result = outcome_of(scene(*faults, job={"spares": 4}, duration_s=20))
    behind_s = result.steps_at_s[-1] - normal_s * (len(result.steps_at_s) - 1)
    assert result.cost.lost_s == pytest.approx(behind_s, abs=0.01)
    assert sum(each.lost_s for each in result.verdicts) == pytest.approx(behind_s, abs=0.01)
    dropped = [each.replica_steps_dropped for each in result.verdicts]
    assert min(dropped) > 0
    assert sum(dropped) == sum(4 - members for members in result.step_members)


def test_a_job_that_stands_still_at_the_end_is_still_losing_time():
    stuck = scene(fault("gpu_hang", "h3", at_s=2.1), policy={"observe_only": True})
    result = outcome_of(stuck)
    assert result.cost.lost_s == pytest.approx(10 - result.steps_at_s[-1] - 0.5, abs=0.01)
    assert result.verdicts[0].lost_s is None


def test_the_twin_of_the_largest_job_is_small():
    twin = undisturbed_twin(scene(job={"tp": 8, "pp": 16, "dp": 192, "ep": 4}))
    assert (twin.job.ranks, twin.job.dp) == (MAX_TWIN_RANKS, 2)


def test_a_run_that_the_first_release_wrote_still_opens():
    old = msgspec.json.decode((RELEASED / outcome.FILE_NAME).read_bytes(), type=outcome.Outcome)
    history = seen.History.load(RELEASED / seen.FILE_NAME)
    new = outcome.conclude(scenarios.load(RELEASED / "scenario.toml"), history)
    final = msgspec.structs.replace(old.final, aside=["h1"])  # which that release did not write
    assert (new.steps_at_s, new.plans, new.final) == (old.steps_at_s, old.plans, final)
    assert new.cost.lost_s == pytest.approx(old.verdicts[0].lost_s, abs=0.01)


def test_a_verdict_on_a_fault_that_passes_is_timed_from_that_fault():
    faults = fault("gpu_fatal", "h0", at_s=1), fault("host_freeze", "h5", at_s=21, for_s=14)
    timing = {"step_s": 2.0, "collective_timeout_s": 600.0}
    _, frozen = outcome_of(scene(*faults, timing=timing, duration_s=45)).verdicts
    assert frozen.hosts == ["h5"] and frozen.after_s == pytest.approx(frozen.at_s - 21, abs=0.01)
