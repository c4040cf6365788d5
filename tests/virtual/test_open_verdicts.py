"""Known issues of live verdicts, each as a run that should one day pass."""

import pytest

from firstfault.sim.checker.deadline import late_verdicts
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene
from tests.virtual.starving import KINDS, starved
from tests.virtual.test_innocents import REAL

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")

THREE = {"tp": 1, "pp": 1, "dp": 3}


def played(*faults, **tables):
    scenario = scene(*faults, **tables)
    return Run(scenario, run(scenario))


@pytest.mark.parametrize("who", ["agents"])
def test_a_hang_is_named_in_time_by_processes_that_run_a_twentieth_of_the_time(who):
    timing = REAL | {"step_s": 2.0}
    with starved(KINDS[who], 6.0):
        seen = played(fault("gpu_hang", "h1", at_s=20), job=THREE, timing=timing, duration_s=85)
    assert not list(late_verdicts(seen))


FLAT = THREE | {"elastic": False}
LATE = {
    "two coordinators restart together while the third is down": (
        fault("nic_down", "h0", at_s=19.0),
        fault("coord_crash", "c0", id="third", at_s=10.0),
        fault("coord_crash", "c1", "c2", at_s=20.0, for_s=2),
        {"job": THREE, "duration_s": 84},
    ),
    "a path dies as the job loads, and another fault makes it load again": (
        fault("gpu_fatal", "h1", at_s=2.0),
        fault("path_blackhole", "h0", "spare0", at_s=10.0),
        fault("gpu_fatal", "h2", id="again", at_s=80.0),
        {"job": FLAT, "timing": REAL | {"step_s": 2.0, "resync_s": 100.0}, "duration_s": 185},
    ),
    "a GPU dies with no record, and then its peer's port is down for a while": (
        fault("gpu_fatal", "h2", at_s=2.8, report_delay_s=300),
        fault("nic_down", "h3", at_s=10.0, for_s=43),
        {"job": {"tp": 2, "pp": 1, "dp": 2, "ranks_per_host": 1}, "policy": {"sit_out": False}, "duration_s": 66},
    ),
}  # fmt: skip


@pytest.mark.parametrize("case", LATE)
def test_a_fault_has_its_verdict_within_a_minute_though(case):
    *faults, tables = LATE[case]
    assert not list(late_verdicts(played(*faults, **{"timing": REAL | {"step_s": 1.0}} | tables)))
