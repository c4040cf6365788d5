"""The fuzzer's checks excuse what no watcher could do better. These ask for it all the same."""

import pytest

from firstfault.sim.checker.run import Run
from firstfault.sim.fuzz.twin import twin_of
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)

SLOW = {"step_s": 5.0, "collective_timeout_s": 600.0, "resync_s": 10.0}
HANGS = {
    "as every rank loads": scene(
        fault("common_cause", "all", id="all", mode="raise"),
        fault("gpu_hang", "h3", on="resync", of="all"),
        timing=SLOW | {"resync_s": 120.0},
        duration_s=300,
    ),
}


def played(scenario):
    return Run(scenario, run(scenario))


@pytest.mark.parametrize("when", HANGS)
def test_a_hang_is_named_within_a_minute_of_the_fault_itself(when):
    seen = played(HANGS[when])
    named_s = min(each.at_s for each in seen.judgements if each.verdict.hosts == ("h3",))
    if (took_s := named_s - seen.faults["gpu_hang"].at_s) > 60:
        pytest.fail(f"it took {took_s:.0f} s")


def test_a_stop_that_ends_just_after_its_sit_out_costs_no_more_than_waiting():
    timing, later_s = SLOW | {"step_s": 10.0}, []
    for tenth in range(0, 10, 2):
        freeze = fault("host_freeze", "h3", at_s=50.0 + tenth, for_s=1.5)
        seen = played(scene(freeze, timing=timing, duration_s=120))
        ours, theirs = ({s.step: s.at_s for s in each.steps} for each in (seen, twin_of(seen)))
        later_s.append(ours[10] - theirs[10])
    if max(later_s) > 0.05:
        pytest.fail(f"it cost {max(later_s):.2f} s more")


def test_a_plan_comes_with_its_verdict():
    seen = played(scene(fault("host_crash", "h3", at_s=11.0), timing=SLOW, duration_s=66))
    if (later_s := seen.plans[0][0].at_s - seen.judgements[0].at_s) > 0:
        pytest.fail(f"it came {later_s:.1f} s later")


def test_a_dead_path_to_a_host_that_has_left_the_job_is_named():
    faults = fault("gpu_fatal", "h3"), fault("path_blackhole", "h0", "h2", at_s=5.0)
    seen = played(scene(*faults, job={"dp": 2}, timing=SLOW, duration_s=66))
    assert seen.steps[-1].at_s > 60 and len(seen.steps[-1].members) == 2  # it stops no rank
    if len(seen.judgements) < 2:
        pytest.fail("it got no verdict")
