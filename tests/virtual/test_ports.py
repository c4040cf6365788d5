"""A port that nothing uses is down on every host, so that none is above suspicion."""

import pytest

from tests.virtual.scenes import fault, outcome_of, scene

HOSTS = ("h0", "h1", "h2", "h3")


def named(*faults, **job):
    unused = fault("benign_error", *HOSTS, code="unused_port_down", on="launch")
    job = {"tp": 1, "pp": 1, "dp": 4, "ranks_per_host": 1, "spares": 0, **job}
    outcome = outcome_of(scene(unused, *faults, job=job, duration_s=12))
    return {host for verdict in outcome.verdicts for host in verdict.hosts}


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize("kind", ["nic_down", "switch_down", "host_crash"])
def test_only_the_host_that_is_off_the_network_is_named(kind, elastic):
    assert named(fault(kind, "h1", at_s=0.1), elastic=elastic) == {"h1"}


def test_one_port_that_stays_down_does_not_make_its_host_flaky():
    scenario = scene(
        fault("benign_error", "h0", code="unused_port_down", at_s=1.2),
        fault("path_blackhole", "h1", "h3", one_way=True, at_s=3.8),
        job={"tp": 1, "pp": 1, "dp": 4, "ranks_per_host": 1},
        timing={"step_s": 10.0, "pass_s": 10.0, "collective_timeout_s": 300.0, "resync_s": 1.0},
        duration_s=30,
    )
    assert outcome_of(scenario).verdicts == []


def test_a_host_that_shares_an_operation_with_a_gpu_that_died_unseen_is_not_named():
    dead = fault("gpu_fatal", "h1", at_s=0.3, step_phase="allreduce", report_delay_s=9)
    assert named(dead, tp=2, dp=2) == {"h1"}


def test_a_replica_does_not_sit_out_for_a_port_that_falls_while_the_job_waits_for_another():
    unused = fault("benign_error", "h2", code="unused_port_down", on="injected", of="host_freeze")
    job = {"tp": 1, "pp": 1, "dp": 4, "ranks_per_host": 1}
    outcome = outcome_of(scene(fault("host_freeze", "h1"), unused, job=job))
    assert not [text for text in outcome.violations if text.startswith("dropped: replica 2")]


@pytest.mark.parametrize(("for_s", "plans"), [(20, 0), (300, 1)])
def test_a_port_that_dies_in_a_long_pass_is_named_before_anyone_waits(for_s, plans):
    scenario = scene(
        fault("nic_down", "h0", at_s=32.9, for_s=for_s),
        job={"tp": 4, "pp": 1, "dp": 2, "ranks_per_host": 2, "elastic": False},
        timing={"step_s": 30.0, "pass_s": 30.0, "collective_timeout_s": 600.0},
        duration_s=200,
    )
    outcome = outcome_of(scenario)
    (verdict,) = outcome.verdicts
    assert verdict.hosts == ["h0"] and verdict.after_s <= 6
    assert (len(outcome.plans), outcome.violations) == (plans, [])
