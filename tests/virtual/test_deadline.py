"""The deadline's clock stops only while no verdict could be had."""

import pytest

from firstfault.sim.checker import deadline
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import play
from tests.virtual.scenes import fault, scene

LONG = {"at_s": 1.0, "for_s": 8.0}


@pytest.mark.parametrize(
    ("beside", "is_late"),
    [
        (fault("coord_crash", "c4", at_s=1.0), True),
        (fault("coord_crash", "c3", "c4", **LONG), True),
        (fault("telemetry_lag", "h6", lag_s=5.0, **LONG), True),
        (fault("telemetry_lag", "h3", lag_s=0.1, **LONG), True),
        (fault("telemetry_lag", "h3", lag_s=5.0, **LONG), False),
        (fault("coord_stall", "c2", "c3", "c4", **LONG), False),
    ],
)
def test_a_verdict_that_takes_three_seconds_misses_a_deadline_of_two(monkeypatch, beside, is_late):
    monkeypatch.setattr(deadline, "DEADLINE_S", 2.0)
    hang = fault("gpu_hang", "h3", at_s=2.0)
    scenario = scene(hang, beside, job={"coordinators": 5}, duration_s=14)
    run = Run(scenario, play(scenario).observer.history)
    assert run.judgements[0].verdict.hosts == ("h3",)
    assert bool(list(deadline.late_verdicts(run))) == is_late
