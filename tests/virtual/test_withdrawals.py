"""A replica that could train on is out of the steps before any plan replaces it."""

from dataclasses import replace

import pytest

from firstfault import records
from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.stops import only_the_stopped_are_dropped
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene
from tests.virtual.test_innocents import REAL

THREE = {"tp": 1, "pp": 1, "dp": 3}
SLOW = fault("straggler", "h1", at_s=5.0, factor=4)
TABLES = {"job": THREE, "timing": REAL | {"step_s": 0.5}}


def played(*faults, **tables):
    scenario = scene(*faults, **tables)
    return Run(scenario, run(scenario))


def withdrawn_s(seen):
    return next(each.at_s for each in seen.decisions if isinstance(each.record, records.Withdraw))


def steps_after_its_plan(seen, for_s):
    made, _ = seen.plans[0]
    return sum(1 in step.members for step in seen.steps if 0 < step.at_s - made.at_s < for_s)


def test_a_replaced_replica_takes_only_the_step_in_flight_though_every_agent_is_cut_off():
    planned_s = played(SLOW, **TABLES, duration_s=12).plans[0][0].at_s
    cut = fault("mgmt_partition", "all", at_s=planned_s - 0.05, for_s=20)
    seen = played(SLOW, cut, **TABLES, duration_s=20)
    assert not seen.plans or steps_after_its_plan(seen, 20) <= 1
    assert seen.steps[-1].at_s > 17


@pytest.mark.parametrize("cause", [SLOW, fault("maintenance", "h1", at_s=5.0)])
@pytest.mark.parametrize("after_s", [-0.05, 0.0, 0.05, 0.6])
def test_and_gets_its_plan_once_they_are_back(cause, after_s):
    tables = TABLES | {"timing": TABLES["timing"] | {"resync_s": 6.0}}
    at_s = withdrawn_s(played(cause, **tables, duration_s=12)) + after_s
    seen = played(
        cause, fault("mgmt_partition", "all", at_s=at_s, for_s=5), **tables, duration_s=32
    )
    assert len(seen.plans) == 1 and steps_after_its_plan(seen, 6) <= 1
    assert len(seen.steps[-1].members) == 3
    assert not violations(seen)


def test_nor_does_one_that_never_sat_out_and_wakes_just_after_its_plan():
    tables = {"job": THREE, "policy": {"sit_out": False}, "timing": {"resync_s": 6.0}}
    planned_s = played(fault("gpu_hang", "h1"), **tables).plans[0][0].at_s
    hang = fault("gpu_hang", "h1", for_s=planned_s - 1.0 + 0.01)
    cut = fault("mgmt_partition", "all", at_s=planned_s - 0.01, for_s=5)
    assert steps_after_its_plan(played(hang, cut, **tables, duration_s=12), 5) <= 1


def test_a_dead_replica_gets_its_plan_with_its_verdict():
    seen = played(fault("gpu_fatal", "h1"), job=THREE)
    assert seen.plans[0][0].at_s == seen.judgements[0].at_s
    assert not any(isinstance(each.record, records.Withdraw) for each in seen.decisions)


def test_a_replica_may_get_another_verdict_while_it_is_withdrawn():
    at_s = withdrawn_s(played(SLOW, **TABLES, duration_s=12))
    no_quorum = fault("coord_stall", "all", what="disk_full", at_s=at_s + 0.005, for_s=3)
    seen = played(SLOW, no_quorum, fault("gpu_fatal", "h1", at_s=at_s + 1), **TABLES, duration_s=20)
    assert seen.judgements[-1].verdict.claim == "fault" and len(seen.plans) == 1
    assert not violations(seen)


def test_the_checker_sees_a_sound_replica_withdrawn():
    seen = played(SLOW, **TABLES, duration_s=12)
    at = next(n for n, each in enumerate(seen.decisions) if type(each.record) is records.Withdraw)
    seen.decisions[at] = replace(seen.decisions[at], record=records.Withdraw((1, 2), "a lie"))
    (found,) = only_the_stopped_are_dropped(seen)
    assert found.startswith("replica 2 was withdrawn")
