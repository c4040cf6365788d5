"""An operator's planned work in virtual time. The checker judges every run too."""

from itertools import pairwise

import pytest

from firstfault import records
from firstfault.recovery.moves import Moves
from firstfault.sim.checker.checks import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.outcome import conclude
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, outcome_of, scene

JOB = {"tp": 1, "pp": 2, "dp": 4, "ranks_per_host": 1, "standby": 1, "spares": 12}
ALL = [f"h{number}" for number in range(8)]


def played(*faults, job=None, duration_s=12, **tables):
    scenario = scene(*faults, job=JOB | (job or {}), duration_s=duration_s, **tables)
    history = run(scenario)
    outcome = conclude(scenario, history)
    assert not outcome.violations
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


def test_a_host_that_hangs_is_not_waited_for():
    hang = fault("gpu_hang", "h0", id="hang")
    work = fault("maintenance", "h0", on="injected", of="hang", delay_s=0.1)
    outcome = outcome_of(scene(hang, work, job=JOB))
    assert outcome.plans[0].at_s < 4 and not outcome.violations
