"""When the replicas that train are lost, the job restarts from the newest state that is left."""

import pytest

from firstfault.job.view import Checkpoint
from tests.policy.real_timings import play
from tests.virtual.scenes import fault

TWO = {"dp": 2, "spares": 2}
OUT = fault("host_freeze", "h0", at_s=55, for_s=30)  # in step 7; the checkpoint is due at step 10


@pytest.mark.parametrize(
    "loss", [fault("host_crash", "h2", at_s=75), fault("gpu_fatal", "h2", at_s=87)]
)
def test_a_replica_that_sits_out_saves_its_state_for_the_restart(loss):
    job = play(OUT, loss, job=TWO, duration_s=320)
    (plan,) = job.state.plans
    assert (plan.escalation, plan.restore) == ("no_live_holder", Checkpoint(0, 6))
    assert job.outcome.final.replicas == 2


def test_a_restart_does_not_wait_for_a_replica_that_is_still_stopped():
    job = play(OUT, fault("gpu_fatal", "h2", at_s=75), job=TWO, duration_s=200)
    assert job.outcome.plans[0].at_s < 76 and job.state.plans[0].restore is None


def test_a_restart_waits_for_a_save_no_longer_than_the_work_at_stake(monkeypatch):
    monkeypatch.setattr("firstfault.rank.driver.rescue.Rescue.advance", lambda *_: None)
    job = play(OUT, fault("gpu_fatal", "h2", at_s=87), job=TWO, duration_s=260)
    assert job.outcome.plans[0].at_s == pytest.approx(87 + 6 * 10, abs=2)


def test_a_replica_that_evaluates_saves_its_state_when_the_last_trainer_is_lost():
    pause = [{"kind": "evaluation", "every_steps": 6, "for_s": 45.0, "replica": 0}]
    job = play(fault("gpu_fatal", "h2", at_s=88), pause=pause, job=TWO, duration_s=260)
    assert job.state.plans[0].restore == Checkpoint(0, 6)


@pytest.mark.parametrize(
    ("kind", "host"), [("gpu_fatal", "h0"), ("host_crash", "h1"), ("gpu_fatal", "h3")]
)
def test_survivors_that_are_too_few_to_train_on_save_their_state_for_the_restart(kind, host):
    job = play(fault(kind, host, at_s=75), job=TWO | {"min_replicas": 2}, duration_s=400)
    (plan,) = job.state.plans
    assert (plan.escalation, plan.restore) == ("below_min_replicas", Checkpoint(0, 8))


def test_one_step_with_a_joiner_that_has_no_agent_shows_that_it_holds_the_state():
    job = play(
        fault("gpu_fatal", "h0", id="first", at_s=5),
        fault("reporter_crash", "spare0", at_s=37, for_s=100, stand_in=False),
        fault("gpu_fatal", "h1", id="last", at_s=62),
        job={"dp": 2, "pp": 1, "spares": 2},
        duration_s=220,
    )
    assert [plan.scope for plan in job.state.plans] == ["partial", "partial"]


def test_one_end_of_a_dead_path_saves_if_the_job_has_no_other_replica():
    job = play(
        fault("path_blackhole", "h0", "h1", at_s=75),
        job={"dp": 2, "pp": 1, "spares": 2, "min_replicas": 2},
        duration_s=900,
    )
    assert job.state.incidents[0].verdict.outcome == "ambiguous"
    assert job.state.plans[0].restore == Checkpoint(0, 8)
