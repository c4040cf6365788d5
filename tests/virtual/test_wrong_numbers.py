"""A GPU that computes wrongly poisons no step, and its host is named. A bad batch names nobody."""

import pytest

from firstfault.rank.numbers.review import PATROL_STEPS
from firstfault.records import plan_of
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import play
from tests.virtual.scenes import fault, outcome_of, scene

ONE_HOST_EACH = {"tp": 2, "pp": 1, "dp": 4, "ranks_per_host": 2, "spares": 2}


def played(*faults, **tables):
    outcome = outcome_of(scene(*faults, **{"duration_s": 20, **tables}))
    assert outcome.violations == []
    assert outcome.final.state_ok
    return outcome


def answers(outcome):
    return [(each.outcome, each.claim, each.hosts) for each in outcome.verdicts]


@pytest.mark.parametrize("size", ["nan", "spike"])
def test_a_lasting_error_is_never_applied_and_its_host_is_named_within_three_steps(size):
    outcome = played(fault("wrong_numbers", "h2", size=size, gpu=1), job=ONE_HOST_EACH)
    assert answers(outcome) == [("attributed", "origin", ["h2"])]
    assert outcome.verdicts[0].fault_at_s and outcome.final.aside == ["h2"]
    assert sum(1 < at_s < outcome.verdicts[0].at_s for at_s in outcome.steps_at_s) <= 3
    assert (outcome.cost.wrong_steps, outcome.final.replicas) == (0, 4)
    assert "h2" not in outcome.final.hosts


def test_a_host_that_passes_its_tests_is_not_set_aside_for_one_verdict():
    """A sound one, whose script has computed otherwise for a while, leaves the same evidence."""
    outcome = played(fault("wrong_numbers", "h2", hides=True), job=ONE_HOST_EACH, duration_s=40)
    (verdict,) = outcome.verdicts
    assert (verdict.closed, verdict.fault_at_s, outcome.final.aside) == ("replaced", None, [])
    assert "h2" not in outcome.final.hosts


@pytest.mark.parametrize("raised_at_s", [40.2, 60], ids=["as it joins", "after"])
def test_it_gets_no_place_in_a_full_restart_and_then_joins_as_a_witness(raised_at_s):
    scenario = scene(
        fault("wrong_numbers", "h2", hides=True, for_s=20),
        fault("gpu_fatal", "h0", at_s=40),
        fault("common_cause", "all", mode="raise", at_s=raised_at_s),
        job=ONE_HOST_EACH | {"spares": 1},
        duration_s=90,
    )
    run = Run(scenario, play(scenario).observer.history)
    plans = [plan for each in run.decisions if (plan := plan_of(each.record))]
    full = next(plan for plan in plans if plan.scope == "full")
    assert (full.moves, full.parked) == ({0: ""}, (0,))
    assert (plans[-1].scope, plans[-1].moves) == ("partial", {0: "h2"})


@pytest.mark.parametrize("size", ["nan", "spike", "quiet"])
@pytest.mark.parametrize("is_broken", [True, False])
def test_its_second_try_spoils_no_step_and_shows_whether_it_is_broken(size, is_broken):
    found_s = 120.0 * (size == "quiet")  # by a patrol
    lasts = {} if is_broken else {"for_s": found_s + 20}
    wrong = fault("wrong_numbers", "h2", size=size, hides=True, **lasts)
    tables = {"job": ONE_HOST_EACH | {"spares": 1}, "duration_s": found_s + 70}
    outcome = played(wrong, fault("gpu_fatal", "h0", at_s=found_s + 40), **tables)
    first_try = played(wrong, **tables | {"duration_s": found_s + 39}) if found_s else None
    assert outcome.final.aside == ["h0", "h2"][: 1 + is_broken]
    assert ("h2" in outcome.final.hosts) != is_broken
    assert outcome.cost.wrong_steps == (first_try.cost.wrong_steps if first_try else 0)


def test_in_a_pipeline_the_replica_is_suspected_and_a_diagnosis_finds_the_host():
    outcome = played(fault("wrong_numbers", "h3"))
    assert answers(outcome) == [("ambiguous", "origin", ["h2", "h3"])]
    assert (outcome.final.aside, outcome.final.replicas) == (["h3"], 4)


def test_one_slip_costs_no_host_and_a_second_does():
    slip = fault("wrong_numbers", "h2", size="spike", once=True)
    assert answers(played(slip, job=ONE_HOST_EACH)) == []
    outcome = played(slip, slip | {"id": "again", "at_s": 6.0}, job=ONE_HOST_EACH)
    assert answers(outcome) == [("ambiguous", "origin", ["h2"])]
    assert "h2" not in outcome.final.hosts


@pytest.mark.parametrize("size", ["spike", "nan"])
def test_a_bad_batch_holds_one_step_and_names_nobody(size):
    outcome = played({"kind": "bad_batch", "at_s": 1.0, "size": size})
    steps_s = [b - a for a, b in zip(outcome.steps_at_s, outcome.steps_at_s[1:], strict=False)]
    assert (answers(outcome), outcome.plans, sum(each > 1 for each in steps_s)) == ([], [], 1)


def test_a_patrol_finds_a_quiet_error():
    outcome = played(fault("wrong_numbers", "h2", size="quiet"), job=ONE_HOST_EACH, duration_s=135)
    assert answers(outcome) == [("attributed", "origin", ["h2"])]
    assert PATROL_STEPS - 5 < outcome.cost.wrong_steps < PATROL_STEPS + 5


def test_weights_that_keep_going_wrong_are_healed_until_the_host_is_swapped():
    outcome = played(fault("wrong_numbers", "h3", where="weights"))
    assert answers(outcome) == [("ambiguous", "origin", ["h3"])]
    assert (outcome.cost.wrong_steps, outcome.final.aside) == (0, ["h3"])


@pytest.mark.parametrize("delay_s", [0.3, 0.6, 0.9, 1.2, 1.5])
@pytest.mark.parametrize("dead", ["h1", "h2", "h3"])
def test_a_death_in_the_held_step_lets_no_nan_through(dead, delay_s):
    death = fault("rank_crash", dead, at_s=1.0 + delay_s)
    outcome = played(fault("wrong_numbers", "h2"), death, job=ONE_HOST_EACH)
    assert (outcome.cost.wrong_steps, outcome.final.replicas) == (0, 4)


def test_a_replica_that_has_lost_a_test_does_not_train_on_when_its_only_twin_dies():
    faults = fault("wrong_numbers", "h0", at_s=2.0), fault("host_crash", "h1", at_s=4.0)
    outcome = played(*faults, job=ONE_HOST_EACH | {"dp": 2, "spares": 3})
    assert (outcome.cost.wrong_steps, outcome.final.replicas) == (0, 2)
    assert "full" in [plan.scope for plan in outcome.plans]
