"""The deadline's clock stops only while no verdict could be had."""

import pytest

from firstfault.sim.checker import deadline
from firstfault.sim.checker.run import Run
from firstfault.sim.fuzz.trial import trial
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


def late(*faults, **tables):
    scenario = scene(*faults, **tables)
    return list(deadline.late_verdicts(Run(scenario, play(scenario).observer.history)))


def test_a_mismatch_that_is_never_named_is_late(monkeypatch):
    monkeypatch.setattr(deadline, "_answers", lambda *_: set())
    monkeypatch.setattr(deadline, "DEADLINE_S", 2.0)
    mismatch, watching = fault("collective_mismatch", "h3"), {"observe_only": True}
    assert late(mismatch, policy=watching)
    assert late(mismatch, policy=watching, job={"tp": 1})
    assert not late(mismatch | {"target": ["h0"]}, policy=watching, job={"tp": 1, "dp": 1})


def test_a_mismatch_is_timed_though_other_ranks_end_that_step(monkeypatch):
    monkeypatch.setattr(deadline, "_answers", lambda *_: set())
    monkeypatch.setattr(deadline, "DEADLINE_S", 0.1)
    assert trial("attribution", 53).late


@pytest.mark.parametrize(("first_host", "is_late"), [("h3", False), ("h5", True)])
def test_a_fault_needs_no_verdict_while_its_host_is_named_for_another(
    monkeypatch, first_host, is_late
):
    monkeypatch.setattr(deadline, "DEADLINE_S", 2.0)
    frozen = fault("host_freeze", first_host)
    hang = fault("gpu_hang", "h3", on="verdict", of="host_freeze", delay_s=0.5)
    found = late(frozen, hang, policy={"observe_only": True}, duration_s=14)
    assert any("gpu_hang" in text for text in found) == is_late


@pytest.mark.parametrize("mode", ["raise", "storage_stall"])
def test_a_job_wide_cause_that_gets_no_verdict_is_late(monkeypatch, mode):
    monkeypatch.setattr(deadline, "_answers", lambda *_: set())
    monkeypatch.setattr(deadline, "DEADLINE_S", 2.0)
    assert late(fault("common_cause", "all", mode=mode), duration_s=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the checker wants a second verdict")
def test_a_broken_host_that_no_spare_can_replace_needs_no_second_verdict(monkeypatch):
    monkeypatch.setattr(deadline, "DEADLINE_S", 2.0)
    hang = fault("gpu_hang", "h3", on="verdict", of="gpu_fatal", delay_s=0.5)
    job = {"spares": 0, "min_replicas": 4}
    assert not late(fault("gpu_fatal", "h3"), hang, job=job, duration_s=14)
