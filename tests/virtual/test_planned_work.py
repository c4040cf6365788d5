"""An operator's planned work in virtual time. The checker judges every run too."""

from collections import defaultdict
from functools import partial
from itertools import groupby, pairwise
from types import SimpleNamespace

import pytest

from firstfault import records
from firstfault.recovery.moves import Moves
from firstfault.sim.checker.checks import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.history import Applied
from firstfault.sim.outcome import conclude
from firstfault.sim.rank.process import CHECKPOINT_STEPS
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, outcome_of, scene

JOB = {"tp": 1, "pp": 2, "dp": 4, "ranks_per_host": 1, "standby": 1, "spares": 12}
ALL = [f"h{number}" for number in range(8)]


def played(*faults, job=None, duration_s=12, **tables):
    scenario = scene(*faults, job=JOB | (job or {}), duration_s=duration_s, **tables)
    history = run(scenario)
    outcome = conclude(scenario, history)
    assert not outcome.violations, outcome.violations[0]
    return outcome, Run(scenario, history)


def recorded(ran, kind):
    return [made.record for made in ran.decisions if isinstance(made.record, kind)]


@pytest.mark.parametrize("at_s", [1.0, 1.13, 1.26, 1.39])
@pytest.mark.parametrize("microbatches", [None, 1, 5])
def test_an_eviction_leaves_no_step_short_or_long(microbatches, at_s):
    job = {"microbatches": microbatches} if microbatches else {}
    outcome, _ = played(fault("maintenance", "h1", at_s=at_s), job=job, duration_s=7)
    assert set(outcome.step_batches) == {4 * (microbatches or 1)}
    assert max(b - a for a, b in pairwise(outcome.steps_at_s)) < 0.7  # a regroup, or a copy
    assert outcome.restarts == {0: 1} and "h1" not in outcome.final.hosts
    assert not outcome.verdicts


def test_the_checker_sees_a_move_that_does_not_wait_for_the_seat(monkeypatch):
    monkeypatch.setattr(Moves, "_has_left_its_seat", lambda self, replica: True)
    scenario = scene(fault("maintenance", "h1"), job=JOB)
    assert violations(Run(scenario, run(scenario)))[0].startswith("planned: step")


def test_every_host_of_the_job_is_moved_a_replica_at_a_time():
    outcome, _ = played(fault("maintenance", *ALL), duration_s=25)
    assert [plan.replicas for plan in outcome.plans] == [[0], [1], [2], [3]]
    assert set(outcome.step_batches) == {4} and set(ALL).isdisjoint(outcome.final.hosts)


@pytest.mark.parametrize("delay_s", [0.05, 0.7, 1.6, 3.0])
def test_another_coordinator_goes_on_with_it(delay_s):
    work = fault("maintenance", "h0", "h2", id="work")
    crash = fault("coord_crash", "leader", on="injected", of="work", delay_s=delay_s)
    outcome, _ = played(work, crash, duration_s=16)
    assert outcome.restarts == {0: 1, 1: 1} and set(outcome.step_batches) == {4}


def test_a_fault_has_the_first_claim_on_the_standby():
    work = fault("maintenance", "h0", id="work")
    death = fault("gpu_fatal", "h5", on="injected", of="work", delay_s=0.3)
    outcome, ran = played(work, death)
    assert [plan.replicas for plan in outcome.plans] == [[2], [0]]
    assert outcome.step_batches.count(3) <= 1 and len(recorded(ran, records.Leave)) == 2


def test_faults_that_keep_the_standby_busy_put_a_move_off_only_for_so_long():
    hosts = [f"holder:h{2 + 2 * (turn % 3)}" for turn in range(16)]
    deaths = [fault("rank_crash", h, at_s=0.5 + 1.5 * n, id=f"d{n}") for n, h in enumerate(hosts)]
    policy = {"join_timeout_s": 8.0, "max_strikes": 50}
    _, ran = played(*deaths, fault("maintenance", "h0"), duration_s=28, policy=policy)
    (moved_s,) = (made.at_s for made, plan in ran.plans if plan.trigger == "eviction")
    assert 8 < moved_s < 10


def test_a_release_calls_off_a_move_that_has_not_been_made():
    outcome, ran = played(fault("maintenance", "h0", for_s=0.3))
    assert recorded(ran, records.Leave) == [records.Leave((0,)), records.Leave(())]
    assert not outcome.plans


def test_with_no_spare_the_standby_keeps_the_seat():
    outcome, _ = played(fault("maintenance", "h0"), job={"spares": 2})
    assert set(outcome.step_batches) == {4} and "h0" not in outcome.final.hosts


def test_with_no_standby_the_plan_comes_with_the_request():
    outcome, ran = played(fault("maintenance", "h0", "h2", for_s=6), job={"standby": 0})
    assert [each.plan.replicas for each in recorded(ran, records.Evict)] == [(0, 1)]
    assert 2 in outcome.step_batches and not outcome.final.aside


@pytest.mark.parametrize("delay_s", [0.3, 1.0, 1.1, 2.0])
def test_a_move_that_leaves_two_replicas_outlasts_the_loss_of_one(delay_s):
    work = fault("maintenance", "h0", id="work")
    loss = fault("host_crash", "h1", on="injected", of="work", delay_s=delay_s)
    outcome, _ = played(work, loss, job={"pp": 1, "dp": 3}, duration_s=25)
    assert [plan.scope for plan in outcome.plans] == ["partial"] * 2


def test_an_eviction_that_cannot_wait_takes_no_turn(monkeypatch):
    asked = SimpleNamespace(**vars(records) | {"Evict": partial(records.Evict, now=True)})
    monkeypatch.setattr("firstfault.sim.physical.operator.records", asked)
    scenario = scene(fault("maintenance", "h0"), job=JOB)
    (made,) = recorded(Run(scenario, run(scenario)), records.Evict)
    assert made.plan.replicas == (0,)


def test_a_host_that_hangs_is_not_waited_for():
    hang = fault("gpu_hang", "h0", id="hang")
    work = fault("maintenance", "h0", on="injected", of="hang", delay_s=0.1)
    outcome = outcome_of(scene(hang, work, job=JOB))
    assert outcome.plans[0].at_s < 4 and not outcome.violations


def resize(replicas, **when):
    return {"kind": "resize", "replicas": replicas, **(when or {"at_s": 1.0})}


def states(ran):
    found = defaultdict(set)
    for each in ran.history.of(Applied):
        found[each.step].update(each.states)
    return found


@pytest.mark.parametrize("standby", [0, 1])
def test_a_resize_changes_only_the_speed_of_a_job_with_a_global_batch(standby):
    job = {"microbatches": 3, "standby": standby}
    up, down = resize(6, at_s=1.0, id="up"), resize(2, at_s=6.0, id="down")
    outcome, ran = played(up, down, resize(3, at_s=10.0), job=job, duration_s=17)
    calm = states(played(job=job, duration_s=17)[1])
    assert all(own <= calm[step] for step, own in states(ran).items())
    sizes = [size for size, _ in groupby(outcome.step_members)]
    assert sizes[0] == 4 and 6 in sizes and sizes[-2:] == [2, 3] and not outcome.verdicts
    took_s = [later - earlier for earlier, later in pairwise(outcome.steps_at_s)]
    assert min(took_s) < 0.8 * took_s[-1]
    assert len(outcome.final.hosts) == 2 * (3 + standby)


@pytest.mark.parametrize("standby", [0, 1])
@pytest.mark.parametrize("size", [2, 6])
def test_with_one_batch_for_each_replica_a_step_gets_the_new_size(standby, size):
    outcome, _ = played(resize(size), job={"standby": standby})
    assert outcome.step_batches[-8:] == [size] * 8


@pytest.mark.parametrize("size", [2, 6])
def test_a_full_restart_keeps_the_size(size):
    outcome, _ = played(resize(size), {"kind": "common_cause", "at_s": 6.0}, duration_s=18)
    assert outcome.plans[-1].scope == "full" and outcome.step_batches[-5:] == [size] * 5


def test_a_host_of_an_added_replica_is_named_and_replaced_like_any():
    outcome, _ = played(resize(5), fault("gpu_hang", "spare2", at_s=5.0), duration_s=16)
    assert [each.hosts for each in outcome.verdicts] == [["spare2"]]
    assert outcome.restarts == {5: 2} and outcome.final.replicas == 5


def test_shrinking_past_a_dead_host_gives_it_no_second_incident():
    death = fault("host_crash", "h7", id="death")
    outcome, _ = played(death, resize(2, on="injected", of="death", delay_s=0.5), duration_s=20)
    assert len(outcome.verdicts) == 1 and outcome.final.replicas == 2


@pytest.mark.parametrize(
    ("job", "size"), [({"spares": 3}, 5), ({"min_replicas": 3}, 2), ({"layout": "stage_major"}, 5)]
)
def test_a_size_that_the_job_cannot_have_is_refused(job, size):
    outcome, ran = played(resize(size), job=job, duration_s=4)
    assert not outcome.plans and not recorded(ran, records.Resize)


def rollback(step):
    return {"kind": "rollback", "id": "back", "step": step, "at_s": 1.6 * CHECKPOINT_STEPS}


def first_steps(ran):
    """Of each lineage."""
    return [next(steps).step for _, steps in groupby(ran.steps, lambda step: step.lineage)]


@pytest.mark.parametrize("fails", ["", "plan", "recovered"])
def test_a_rollback_goes_back_and_no_later_restart_undoes_it(fails):
    wreck = [fault("host_crash", *ALL, "spare0", on=fails, of="back", delay_s=0.1)] if fails else []
    _, ran = played(rollback(CHECKPOINT_STEPS), *wreck, duration_s=1.6 * CHECKPOINT_STEPS + 15)
    assert set(first_steps(ran)[1:]) == {CHECKPOINT_STEPS + 1}
    assert sum(plan.scope == "full" for _, plan in ran.plans) == 1 + bool(fails)


def test_a_rollback_reaches_a_checkpoint_from_before_a_full_restart():
    restart = {"kind": "common_cause", "id": "raise", "at_s": 0.7 * CHECKPOINT_STEPS}
    back = rollback(CHECKPOINT_STEPS) | {"at_s": 1.8 * CHECKPOINT_STEPS}
    _, ran = played(restart, back, duration_s=1.8 * CHECKPOINT_STEPS + 10)
    assert ran.plans[-1][1].is_rollback
    assert first_steps(ran)[-1] == CHECKPOINT_STEPS + 1


def test_a_rollback_to_a_step_with_no_checkpoint_restarts_nothing():
    outcome, _ = played(rollback(CHECKPOINT_STEPS + 1), duration_s=2 * CHECKPOINT_STEPS)
    assert not outcome.plans


NEEDS_ALL = {"pp": 1, "dp": 2, "min_replicas": 2}


def test_a_turn_waits_for_the_last_replacement_if_every_replica_is_needed():
    work = fault("maintenance", "h0", "h1", "spare0")
    outcome, _ = played(work, job=NEEDS_ALL, timing={"resync_s": 2.0}, duration_s=22)
    assert [plan.scope for plan in outcome.plans] == ["partial"] * 3
    assert set(outcome.step_batches) == {2}


@pytest.mark.parametrize("dp", [1, 2])
def test_an_eviction_of_every_replica_has_one_of_them_save_first(dp):
    work = fault("maintenance", *ALL[:dp], at_s=3.2)
    _, ran = played(work, job={"pp": 1, "dp": dp, "standby": 0})
    ((_, plan),) = ran.plans
    assert plan.restore.step >= max(step.step for step in ran.steps if step.at_s < 3.2)


def test_a_replica_that_waits_for_its_turn_saves_for_a_faults_restart():
    work = fault("maintenance", "h0", "h1", id="work")
    death = fault("rank_crash", "spare0", on="plan", of="work", delay_s=0.8)
    _, ran = played(work, death, job=NEEDS_ALL, timing={"resync_s": 3.0}, duration_s=16)
    made, plan = ran.plans[1]
    assert plan.restore.step == max(step.step for step in ran.steps if step.at_s < made.at_s)


LONG_STEPS = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 15.0}


def test_a_shrink_withdraws_its_replicas_once_however_long_a_step_takes():
    outcome, ran = played(resize(2), job={"standby": 0}, timing=LONG_STEPS, duration_s=40)
    assert outcome.final.replicas == 2 and len(recorded(ran, records.Withdraw)) == 1


def test_a_shrink_starves_no_replacement():
    death = fault("gpu_fatal", "h1")
    job = {"standby": 0, "pp": 1}
    outcome, _ = played(death, resize(3, at_s=12.0), job=job, timing=LONG_STEPS, duration_s=80)
    assert outcome.final.replicas == 3 and outcome.step_members[-1] == 3


def test_a_shrink_that_would_keep_too_few_replicas_with_ranks_is_refused():
    job = {"standby": 0, "pp": 1, "spares": 0, "min_replicas": 2}
    _, ran = played(fault("gpu_fatal", "h0"), resize(2, at_s=4.0), job=job)
    assert not ran.state.is_resizing


def test_a_shrink_that_a_fault_leaves_with_too_few_replicas_is_called_off():
    job = {"standby": 0, "pp": 1, "spares": 0, "min_replicas": 2}
    death = fault("gpu_fatal", "h0", at_s=1.1)
    _, ran = played(resize(2), death, job=job, timing=LONG_STEPS, duration_s=50)
    assert [each.size for each in recorded(ran, records.Resize)] == [2, 4]


def test_a_shrink_frees_its_hosts_for_an_eviction_that_follows_it():
    job = {"standby": 0, "pp": 1, "spares": 0, "min_replicas": 2}
    outcome, _ = played(resize(2), fault("maintenance", "h0", at_s=1.05), job=job)
    assert outcome.final.replicas == 2 and "h0" not in outcome.final.hosts


SHARED = {"pp": 1, "dp": 3, "ranks_per_host": 2}


def test_the_job_grows_onto_no_host_that_waits_for_its_turn():
    work = fault("maintenance", "h0", "spare0", id="work")
    grow = resize(4, on="plan", of="work", delay_s=0.2)
    job, timing = SHARED | {"standby": 2}, {"resync_s": 3.0}
    outcome, _ = played(work, grow, job=job, timing=timing, duration_s=25)
    assert not outcome.verdicts and outcome.final.replicas == 4


def test_a_host_that_a_shrink_left_half_used_is_swapped_like_any():
    job = SHARED | {"dp": 4, "standby": 0}
    outcome, _ = played(resize(3), fault("rank_crash", "h1", at_s=4.0), job=job)
    assert "h1" not in outcome.final.hosts and outcome.final.replicas == 3


@pytest.mark.parametrize("kind", ["host_crash", "gpu_hang"])
def test_a_move_restarts_no_replica_on_the_host_that_has_just_made_it_sit_out(kind):
    work, trouble = fault("maintenance", "h0", "h6"), fault(kind, "h7", at_s=15.0)
    outcome, _ = played(work, trouble, timing=LONG_STEPS, duration_s=130)
    assert [each.hosts for each in outcome.verdicts] == [["h7"]]
    assert outcome.restarts == {0: 1, 3: 1} and {"h0", "h6", "h7"}.isdisjoint(outcome.final.hosts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job is not yet known to train")
def test_an_eviction_just_after_the_jobs_first_step_goes_in_turn_too():
    played(fault("maintenance", "h0", "h2", at_s=0.005))
