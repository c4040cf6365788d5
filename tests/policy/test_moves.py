"""Prepared successors in virtual time: replica 1 is on h2 and h3, and one takes 6 s to start."""

from firstfault.config.loading import validate
from firstfault.job.view import Preparation, View
from firstfault.rank.fence import outdated
from firstfault.sim.fuzz import modes
from firstfault.sim.scenario import Scenario
from tests.policy.real_timings import play
from tests.virtual.scenes import fault, outcome_of

TIMING = {"step_s": 3.0, "resync_s": 6.0}
EVICTION = fault("maintenance", "h3", at_s=4, for_s=1000)


def moved(*faults, spares=2, duration_s=26):
    played = play(*faults, duration_s=duration_s, timing=TIMING, job={"spares": spares})
    assert not (played.state.operations.open or played.state.successors.open)
    return played


def skips_nothing(played):
    cost = played.outcome.cost
    return (cost.replica_steps_dropped, played.answers) == (0, []) and cost.lost_s < 1


def test_a_move_is_one_plan_and_skips_no_step():
    played = moved(EVICTION)
    assert skips_nothing(played)
    assert [plan.switched for plan in played.whole_plans] == [(1,)]
    assert (played.aside, played.outcome.restarts) == ({"h3": "evicted"}, {1: 1})


def test_a_rack_moves_in_turns_onto_the_hosts_that_earlier_moves_free():
    played = moved(fault("maintenance", "h1", "h3", "h5", at_s=4, for_s=1000), spares=4)
    assert skips_nothing(played)
    assert [plan.switched for plan in played.whole_plans] == [(0, 1), (2,)]


def test_a_move_outlives_one_coordinator_after_another():
    crashes = [fault("coord_crash", f"c{n}", at_s=4.5 + 3.5 * n, for_s=2.5) for n in range(3)]
    played = moved(EVICTION, *crashes)
    assert skips_nothing(played)
    assert played.plans == [("partial", 1)]


def test_a_successor_whose_spare_dies_is_prepared_again():
    played = moved(EVICTION, fault("host_crash", "spare0", at_s=5), spares=4)
    assert skips_nothing(played)
    assert [sorted(plan.moves.values()) for plan in played.whole_plans] == [["spare1", "spare2"]]


def test_a_fault_elsewhere_takes_the_reserved_spares_at_once():
    played = moved(EVICTION, fault("gpu_fatal", "h6", at_s=5))
    assert played.plans == [("partial", 3), ("partial", 1)]
    assert sorted(played.whole_plans[0].moves.values()) == ["spare0", "spare1"]


def test_a_fault_in_the_original_is_ruled_on_and_its_plan_adopts_the_successor():
    played = moved(EVICTION, fault("gpu_fatal", "h2", at_s=8))
    assert played.answers == [("attributed", "h2")]
    assert [(plan.adopted, plan.switched) for plan in played.whole_plans] == [((1,), ())]


def test_a_release_withdraws_a_move():
    played = moved(fault("maintenance", "h3", at_s=4, for_s=3))
    assert skips_nothing(played)
    assert played.plans == []
    assert [each.outcome for each in played.state.operations.ended] == ["withdrawn"]


def test_with_too_few_spares_the_replica_restarts():
    (plan,) = moved(EVICTION, spares=1).whole_plans
    assert (plan.replicas, plan.adopted, list(plan.moves.values())) == ((1,), (), ["spare0"])


def test_a_dead_hosts_successor_starts_during_the_wait_if_that_leaves_half_the_pool():
    crash = fault("host_crash", "h3", at_s=4)
    few, enough = (moved(crash, spares=n, duration_s=72) for n in (3, 4))
    assert [each.whole_plans[0].adopted for each in (few, enough)] == [(), (1,)]
    assert few.outcome.cost.replica_steps_dropped - enough.outcome.cost.replica_steps_dropped >= 2


def test_an_origin_that_returns_costs_no_restart():
    played = moved(fault("host_freeze", "h3", at_s=4, for_s=7), spares=4)
    assert (played.closings, played.plans, played.outcome.restarts) == (["resumed"], [], {})


def test_no_switch_undoes_the_copy_of_a_replica_that_is_joining():
    assert outcome_of(validate(modes.draw("maintenance", 128).tables, Scenario)).violations == []


def test_a_prepared_process_and_every_generation_of_its_replica_refuse_each_other():
    view = View(prepared=(Preparation(-7, (1,), {1: "spare0"}),))
    assert outdated(view, 1, -7)
    assert [each for each in (-9, -7, -3, 0, 2) if not outdated(view.as_prepared(-7), 1, each)] == [
        -7
    ]
