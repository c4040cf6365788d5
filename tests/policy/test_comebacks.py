"""A replica that sits out comes back within its step if it has missed none, and that pays."""

import pytest

from tests.policy.real_timings import WEIGHTS_S, play
from tests.virtual.scenes import fault


def test_one_of_two_replicas_that_freezes_within_a_step_misses_nothing():
    job = play(fault("host_freeze", "h3", at_s=31, for_s=6), job={"dp": 2}, duration_s=80)
    assert job.sit_outs == [(1,)]
    assert job.outcome.cost.replica_steps_dropped == 0
    assert job.outcome.cost.lost_s < 6.5, "no more than waiting for it costs"


def test_many_replicas_do_not_wait_for_one_that_moves_again():
    job = play(fault("host_freeze", "h3", at_s=31, for_s=6), job={"dp": 16}, duration_s=80)
    assert (job.sit_outs, job.outcome.final.replicas) == ([(1,)], 16)
    assert job.outcome.cost.replica_steps_dropped == 2
    assert job.outcome.cost.lost_s < WEIGHTS_S + 0.01


def test_a_replica_that_has_missed_a_step_waits_for_a_boundary():
    job = play(fault("host_freeze", "h3", at_s=31, for_s=15), job={"dp": 2}, duration_s=90)
    assert (job.sit_outs, job.outcome.final.replicas) == ([(1,)], 2)
    assert job.outcome.cost.lost_s < WEIGHTS_S + 0.01


@pytest.mark.parametrize("kind", ["gpu_fatal", "host_crash"])
@pytest.mark.parametrize("at_s", [57.0, 60.3], ids=["admitted", "copying"])
def test_a_joiner_that_meets_a_second_fault_neither_sits_out_nor_is_waited_for(kind, at_s):
    first, second = fault("gpu_fatal", "h3", at_s=23), fault(kind, "h5", id="second", at_s=at_s)
    job = play(first, second, job={"spares": 4}, duration_s=90)
    assert job.longest_step_s() < 10 + WEIGHTS_S + 0.02
    assert job.outcome.step_members[-1] == 3
    assert not any(1 in replicas for replicas in job.sit_outs)


def test_a_replica_that_is_ready_as_the_others_form_their_group_does_not_make_them_start_over():
    job = play(fault("nic_down", "h3", at_s=39.3, for_s=1.3), duration_s=70)
    waited = play(
        fault("nic_down", "h3", at_s=39.3, for_s=1.3), policy={"observe_only": True}, duration_s=70
    )
    assert (job.sit_outs, job.outcome.final.replicas) == ([(1,)], 4)
    assert job.outcome.cost.replica_steps_dropped == 1
    assert job.outcome.cost.lost_s < waited.outcome.cost.lost_s + 0.7
