"""A hang that was named gets its plan, though reports then come too late to prove it again."""

import pytest

from tests.policy import real_timings
from tests.virtual.scenes import fault

JOB = {"tp": 1, "pp": 2, "dp": 4, "spares": 2}
TIMING = {"step_s": 4.0, "resync_s": 8.0}
AT_S = 23.0


@pytest.fixture(autouse=True)
def no_relays(monkeypatch):
    """As in a large job, where too many reports are late to ask other hosts for them."""
    monkeypatch.setattr("firstfault.coordinator.decider.investigation.MANY_HOSTS", 0)


def play(*hangs):
    late = fault("telemetry_lag", "h0..h7", at_s=AT_S + 19, lag_s=30.0, for_s=200)
    return real_timings.play(*hangs, late, job=JOB, timing=TIMING, duration_s=130)


def test_a_rank_that_has_not_moved_is_replaced_once_the_stall_limit_has_passed():
    played = play(fault("gpu_hang", "h7", at_s=AT_S))
    assert (played.answers, played.plans) == ([("attributed", "h7")], [("partial", 3)])
    assert AT_S + 50 <= played.outcome.plans[0].at_s <= AT_S + 70
    assert played.outcome.final.replicas == 4


def test_one_that_moves_just_before_the_limit_keeps_its_place():
    played = play(fault("gpu_hang", "h7", at_s=AT_S, for_s=48))
    assert (played.plans, played.closings, played.outcome.final.replicas) == ([], ["resumed"], 4)
