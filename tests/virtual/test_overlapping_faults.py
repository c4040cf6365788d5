"""A fault is answered as soon among many others as it is alone."""

import pytest

from tests.policy import real_timings
from tests.virtual.scenes import fault, outcome_of, scene

JOB = {"tp": 1, "pp": 2, "dp": 12, "spares": 16}
AT_S = 21.3


def play(faults, for_s, job=JOB):
    return real_timings.play(*faults, job=job, timing={"resync_s": 8.0}, duration_s=AT_S + for_s)


def in_turn(kinds, hosts, gap_s):
    return [
        fault(kinds[n % len(kinds)], host, id=host, at_s=AT_S + n * gap_s)
        for n, host in enumerate(hosts)
    ]


def named_after_s(outcome, faults):
    at_s = {host: each.at_s for each in reversed(outcome.verdicts) for host in each.hosts}
    return [at_s.get(each["id"], float("inf")) - each["at_s"] for each in faults]


@pytest.mark.parametrize("kinds", [["host_crash"], ["nic_down"], ["host_crash", "nic_down"]])
def test_the_first_of_a_run_of_deaths_does_not_wait_for_the_last(kinds):
    faults = in_turn(kinds, [f"h{2 * n}" for n in range(7)], gap_s=0.8)
    assert max(named_after_s(play(faults, for_s=15).outcome, faults)) <= 6.0


def test_more_hangs_than_may_be_asked_at_the_full_rate_are_all_named_early(monkeypatch):
    monkeypatch.setattr("firstfault.coordinator.decider.inquiry.FEW_HOSTS", 2)
    faults = in_turn(["gpu_hang"], ["h0", "h3", "h4", "h7"], gap_s=0.3)
    assert max(named_after_s(play(faults, for_s=20).outcome, faults)) <= 15.0


@pytest.mark.parametrize(("job", "gap_s"), [({}, 1.5), ({"microbatches": 8}, 0.5)])
def test_hangs_that_cannot_be_of_one_batch_do_not_follow_from_each_other(job, gap_s):
    """All are in one stage and step, and each one's plan comes while the next still hangs."""
    hosts = ["h0", "h2", "h4", "h6"]
    answers = play(in_turn(["gpu_hang"], hosts, gap_s), for_s=60, job=JOB | job).answers
    assert sorted(host for _, *named in answers for host in named or [""]) == sorted(hosts)


def test_the_third_that_hangs_on_a_lost_batch_still_clears_them_all():
    faults = in_turn(["gpu_hang"], ["h0", "h2", "h4"], gap_s=10.5)
    scenario = scene(*faults, job=JOB | {"dp": 6}, timing=real_timings.TIMING, duration_s=AT_S + 80)
    assert outcome_of(scenario).verdicts[-1].outcome == "unattributed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no report says whose share hung")
def test_a_later_hang_in_its_own_share_of_a_global_batch_gets_one_verdict():
    faults = in_turn(["gpu_hang"], ["h0", "h8"], gap_s=4.5)
    answers = play(faults, for_s=60, job=JOB | {"dp": 6, "microbatches": 8}).answers
    assert answers == [("attributed", "h0"), ("attributed", "h8")]
