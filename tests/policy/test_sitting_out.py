"""Sitting out costs the survivors next to nothing, and never more than waiting would have."""

import pytest

from tests.policy.real_timings import WEIGHTS_S, play
from tests.virtual.scenes import fault


@pytest.mark.parametrize("kind", ["host_crash", "nic_down", "gpu_hang"])
def test_a_replica_that_stops_early_in_a_step_is_gone_before_anyone_waits_for_it(kind):
    job = play(fault(kind, "h3", at_s=33.4), duration_s=62)
    assert job.sit_outs == [(1,)]
    assert job.outcome.cost.lost_s < 0.05


@pytest.mark.parametrize("step_s", [2.0, 30.0])
@pytest.mark.parametrize(("kind", "most_s"), [("host_crash", 3.0), ("gpu_hang", 3.5)])
def test_a_stop_at_the_end_of_a_step_costs_the_same_whatever_the_step_takes(kind, most_s, step_s):
    stop = fault(kind, "h3", at_s=3 * step_s + 0.01, step_phase="allreduce")
    job = play(stop, timing={"step_s": step_s}, duration_s=5 * step_s + 10)
    assert job.sit_outs == [(1,)]
    assert 1.0 < job.outcome.cost.lost_s < most_s


def test_a_dead_replica_of_one_host_is_gone_before_the_others_block():
    job = play(fault("host_crash", "h3", at_s=33.4), job={"pp": 1}, duration_s=50)
    assert job.sit_outs == [(3,)]
    assert job.outcome.cost.lost_s < 0.05


def test_a_third_of_the_replicas_die_at_once_with_spares_for_only_half_of_them():
    shape = {"dp": 12, "spares": 4, "min_replicas": 6}
    job = play(fault("host_crash", "h4..h11", at_s=44), job=shape, duration_s=120)
    assert sorted(replica for each in job.sit_outs for replica in each) == [2, 3, 4, 5]
    assert job.outcome.cost.lost_s < 0.1


def test_short_freezes_cost_less_than_waiting_them_out():
    freezes = [fault("host_freeze", "h3", id=f"f{n}", at_s=35 + 47 * n, for_s=4) for n in range(3)]
    sat_out, waited = (
        play(*freezes, job={"dp": 8}, policy=policy, duration_s=160).outcome.cost.lost_s
        for policy in ({}, {"observe_only": True})
    )
    assert sat_out < waited


def test_one_of_two_replicas_freezes_and_is_back_in_time_to_carry_the_job():
    blip = fault("host_freeze", "h3", id="blip", at_s=42, for_s=6)
    job = play(blip, fault("gpu_fatal", "h0", id="gpu", at_s=55), job={"dp": 2}, duration_s=120)
    assert (job.plans, job.outcome.final.replicas) == ([("partial", 0)], 2)
    assert job.outcome.cost.lost_s < 8


def test_a_replica_that_evaluates_alone_costs_the_others_nothing_and_is_not_restarted():
    alone = {"kind": "evaluation", "every_steps": 12, "for_s": 70.0, "replica": 0}
    job = play(pause=[alone], duration_s=220)
    assert (job.sit_outs, job.plans, job.aside) == ([(0,)], [], {})
    assert (job.outcome.final.replicas, job.outcome.cost.lost_s < WEIGHTS_S + 0.01) == (4, True)


@pytest.mark.parametrize("told_s", [0.5, 100.0])
def test_a_wrong_guess_at_the_step_neither_drops_a_sound_replica_nor_delays_a_drop(told_s):
    timing = {"told_step_s": told_s, "uneven": 0.2}
    job = play(fault("gpu_hang", "h3", at_s=52), timing=timing, duration_s=80)
    assert job.sit_outs == [(1,)]
    assert job.longest_step_s() < 13


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_short_freeze_in_one_of_two_replicas_drops_no_more_training_than_waiting():
    freeze = fault("host_freeze", "h3", at_s=39, for_s=4)
    sat_out, waited = (
        play(freeze, job={"dp": 2}, policy=policy, duration_s=100).outcome.cost
        for policy in ({}, {"observe_only": True})
    )
    assert 2 * sat_out.lost_s + 10 * sat_out.replica_steps_dropped <= 2 * waited.lost_s


@pytest.mark.parametrize("kind", ["reporter_crash", "mgmt_partition"])
def test_a_replica_comes_back_though_one_of_its_agents_is_not_heard(kind):
    away = fault(kind, "h2", at_s=12, for_s=9000)
    job = play(away, fault("host_freeze", "h3", at_s=33.4, for_s=25), duration_s=110)
    assert job.sit_outs == [(1,)] and not job.state.plans
    assert not job.state.replicas.sitting


def test_a_replica_comes_back_though_it_has_no_agent_at_all():
    away = fault("reporter_crash", "h3", at_s=12, for_s=9000)
    freeze = fault("host_freeze", "h3", at_s=33.4, for_s=25)
    job = play(away, freeze, job={"pp": 1}, duration_s=110)
    assert job.sit_outs == [(3,)] and not job.state.plans
    assert not job.state.replicas.sitting


def test_a_full_restart_goes_on_without_a_host_whose_agent_has_just_died():
    raised = fault("common_cause", "all", mode="raise", at_s=25)
    away = fault("reporter_crash", "h3", on="first_symptom", of="common_cause", for_s=9000)
    job = play(raised, away, duration_s=260)
    assert job.plans == [("full", 0, 1, 2, 3), ("partial", 1)] and job.sit_outs == [(1,)]
    assert job.longest_step_s() < 80 and job.outcome.final.replicas == 4


def test_a_replica_that_a_restart_parks_for_a_dead_agent_starts_as_soon_as_that_is_back():
    away = fault("reporter_crash", "h3", at_s=5, for_s=75, stand_in=False)
    job = play(
        away, fault("common_cause", "all", mode="raise", at_s=25), job={"spares": 0}, duration_s=160
    )
    assert job.plans == [("full", 0, 1, 2, 3), ("partial", 1)] and not job.aside
    assert job.outcome.plans[1].at_s < 83 and job.outcome.final.replicas == 4
