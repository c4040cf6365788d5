"""The cost that operators are shown, against what the harness saw the job lose."""

import pytest

from firstfault.coordinator.api import goodput
from firstfault.coordinator.api.history import History
from firstfault.sim.history import Chosen
from firstfault.sim.outcome import conclude
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene

TIMING = {"step_s": 2, "collective_timeout_s": 20, "resync_s": 6}
ROOMY = {"spares": 6}
CASES = {
    "dead GPU": (ROOMY, fault("gpu_fatal", "h3", at_s=13)),
    "dead process": (ROOMY, fault("rank_crash", "h3", at_s=13.7)),
    "hang": (ROOMY, fault("gpu_hang", "h3", at_s=13)),
    "dead host": (ROOMY, fault("host_crash", "h3", at_s=12.3)),
    "dead port": (ROOMY, fault("nic_down", "h3", at_s=13)),
    "dead path": (ROOMY, fault("path_blackhole", "h2", "h3", at_s=13)),
    "short freeze": (ROOMY, fault("host_freeze", "h3", at_s=13, for_s=8)),
    "rollback": (ROOMY, fault("common_cause", "all", mode="raise", at_s=33)),
    "storage stall": (ROOMY, fault("common_cause", "all", mode="storage_stall", at_s=13, for_s=40)),
    "no spare": ({"spares": 0}, fault("gpu_fatal", "h3", at_s=13)),
    "two at once": (ROOMY, fault("gpu_fatal", "h3", at_s=13), fault("host_crash", "h6", at_s=14)),
    "coordinators restart": (
        ROOMY,
        fault("gpu_hang", "h3", at_s=13),
        fault("coord_crash", "c0", at_s=20, for_s=1),
        fault("coord_crash", "c1", at_s=28, for_s=1),
        fault("coord_crash", "c2", at_s=36, for_s=1),
    ),
}


def shown_and_seen(job, *faults):
    scenario = scene(*faults, job=job, timing=TIMING, duration_s=110)
    observed, history = run(scenario), History()
    for _, value in sorted({each.slot: each.value for each in observed.of(Chosen)}.items()):
        history.apply(value)
    report = goodput.report(history, None, history.rows[-1].wall_ns, None)
    return report, conclude(scenario, observed)


@pytest.mark.parametrize("case", CASES)
def test_the_ledger_gives_the_time_that_the_job_lost(case):
    report, outcome = shown_and_seen(*CASES[case])
    assert report.disturbances
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, abs=0.15)
    assert 0 < report.goodput < 1
    if case != "no spare":  # whose replica goes on missing steps after the last entry
        assert all(each.cost.settled for each in report.disturbances)
        assert report.replica_steps_dropped == outcome.cost.replica_steps_dropped


def test_a_job_with_no_fault_loses_nothing():
    report, _ = shown_and_seen(ROOMY)
    assert (report.goodput, report.lost_s, report.hosts) == (1.0, 0.0, ())


def test_the_host_with_most_incidents_is_listed_first():
    report, _ = shown_and_seen(
        {"spares": 0},
        fault("rank_crash", "h0", at_s=9),
        fault("rank_crash", "h5", at_s=40),
        fault("rank_crash", "h5", at_s=80, gpu=1, cause="segfault"),
    )
    assert report.hosts == ("h5", "h0")
