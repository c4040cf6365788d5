"""What a replaced replica can still add to the job: the step in flight, and nothing after it."""

from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from tests.open_bugs import open_bug
from tests.rank.twins import Twins

REPLACES_0 = View(number=1, regroup=1, epoch=1, healing=(0,), generations={0: 1})


def members(asked):
    return {each.step: each.members for each in asked if isinstance(each, effects.Decided)}


def replaced_in_a_vote(has_heard_its_twin):
    twins = Twins()
    twins.deaf = {1} if has_heard_its_twin else {0, 1}
    twins.both(Driver.offer)
    twins.deaf = {0, 1}
    twins.carry_out(1, twins.drivers[1].learn(REPLACES_0))
    return twins.asked


def test_a_survivor_cannot_tell_whether_its_twin_has_applied_that_step_and_so_applies_it():
    (applied, survivor), (cut_off, alike) = replaced_in_a_vote(True), replaced_in_a_vote(False)
    assert 8 in members(applied) and 8 not in members(cut_off)
    assert survivor == alike and members(survivor)[8] == members(applied)[8] == (0, 1)


def test_once_any_member_has_heard_of_the_plan_no_later_step_has_its_gradient():
    twins = Twins()
    twins.deaf = {0}  # so the replaced rank never hears of it
    twins.carry_out(1, twins.drivers[1].learn(REPLACES_0))
    twins.both(Driver.offer)
    assert 8 not in members(twins.asked[0]) and members(twins.asked[1])[8] == (1,)


@open_bug("its twin may have applied that step")
def test_the_step_in_flight_does_not_have_it_either():
    assert members(replaced_in_a_vote(False)[1])[8] == (1,)
