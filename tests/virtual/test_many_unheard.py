"""A count may limit how much is asked at once, and never decides an answer. Each is two here."""

import pytest

from firstfault.sim.fuzz.trial import trial
from tests.policy import real_timings
from tests.virtual.scenes import fault

TIMING = {"step_s": 4.0, "resync_s": 8.0}
JOB = {"tp": 1, "pp": 2, "dp": 7, "hosts_per_rack": 6, "spares": 7}
AT_S = 21.3


@pytest.fixture(autouse=True)
def low_counts(monkeypatch):
    monkeypatch.setattr("firstfault.coordinator.decider.investigation.MANY_HOSTS", 2)
    monkeypatch.setattr("firstfault.coordinator.decider.inquiry.MAX_TARGETS", 2)


def play(*faults, for_s):
    return real_timings.play(*faults, job=JOB, timing=TIMING, duration_s=AT_S + for_s)


@pytest.mark.parametrize("kind", ["host_crash", "nic_down", "gpu_hang"])
def test_hosts_that_are_cut_off_from_the_coordinators_hide_no_fault_among_them(kind):
    cut = fault("mgmt_partition", "h0..h5", at_s=5.0)
    (verdict,) = play(cut, fault(kind, "h3", at_s=AT_S), for_s=20).outcome.verdicts
    assert verdict.hosts == ["h3"]


def test_a_dark_switch_is_named_within_ten_seconds_in_one_verdict_and_has_its_plan_in_time():
    outcome = play(fault("switch_down", "rack0", at_s=AT_S), for_s=60).outcome
    (verdict,), (plan,) = outcome.verdicts, outcome.plans
    assert (len(verdict.hosts), verdict.switches) == (6, ["rack0"])
    assert verdict.at_s <= AT_S + 10 and plan.at_s <= AT_S + 56


def test_each_gets_its_turn_when_most_of_the_job_is_cut_off():
    cut = fault("mgmt_partition", "h0..h11", at_s=5.0)
    outcome = play(cut, fault("host_crash", "h9", at_s=AT_S), for_s=58).outcome
    assert [each.hosts for each in outcome.verdicts if each.hosts] == [["h9"]]


def test_a_handshake_from_before_an_outage_does_not_clear_its_switch():
    assert trial("switch", 12).violations == []


@pytest.mark.xfail(strict=True, reason="with most hosts unheard, none that answers is relayed")
def test_a_hang_is_named_when_most_of_the_job_is_cut_off():
    cut = fault("mgmt_partition", "h0..h11", at_s=5.0)
    outcome = play(cut, fault("gpu_hang", "h9", at_s=AT_S), for_s=58).outcome
    assert [each.hosts for each in outcome.verdicts if each.hosts] == [["h9"]]
