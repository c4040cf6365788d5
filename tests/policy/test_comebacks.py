"""A replica that sits out comes back within its step if it has missed none, and that pays."""

from tests.policy.real_timings import play
from tests.virtual.scenes import fault


def test_one_of_two_replicas_that_freezes_within_a_step_misses_nothing():
    job = play(fault("host_freeze", "h3", at_s=31, for_s=6), job={"dp": 2}, duration_s=80)
    assert job.sit_outs == [(1,)]
    assert job.outcome.cost.replica_steps_dropped == 0
    assert job.outcome.cost.lost_s < 6.5, "no more than waiting for it costs"


def test_many_replicas_do_not_wait_for_one_that_moves_again():
    job = play(fault("host_freeze", "h3", at_s=31, for_s=6), job={"dp": 16}, duration_s=80)
    assert (job.sit_outs, job.outcome.final.replicas) == ([(1,)], 16)
    assert job.outcome.cost.replica_steps_dropped == 3
    assert job.outcome.cost.lost_s < 0.1


def test_a_replica_that_has_missed_a_step_waits_for_a_boundary():
    job = play(fault("host_freeze", "h3", at_s=31, for_s=15), job={"dp": 2}, duration_s=90)
    assert (job.sit_outs, job.outcome.final.replicas) == ([(1,)], 2)
    assert job.outcome.cost.lost_s < 0.1
