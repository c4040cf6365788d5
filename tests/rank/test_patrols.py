"""Patrols that take one pass, on a control batch, and those that take none, by a shadow."""

import math

import numpy as np
import pytest

from firstfault.rank.numbers import shadows
from firstfault.rank.numbers.review import PATROL_STEPS
from tests.rank.test_review import Job, sound


class Controlled(Job):
    has_controls = True


class Shadowed(Job):
    has_a_shadow = True


class Unseeded(Shadowed):
    draws_alike = False


def wrong(replica, error):
    return lambda by, *_: error if by == replica else 1.0


def passes_until(job, step):
    """The most that any replica ran, in each step that took more than one."""
    extra = {}
    while job.step < step:
        job.train()
        extra[job.step - 1] = max(job.times.values())
    return {number: passes for number, passes in extra.items() if passes > 1}


def convicted(job):
    return {r for r in job.replicas if any(each.is_lasting for each in job.losses[r].latest)}


@pytest.mark.parametrize("replicas", [2, 3, 8])
@pytest.mark.parametrize("noise", [0.0, 0.01])
def test_a_control_makes_a_patrol_one_more_pass_and_holds_no_step(replicas, noise):
    job = Controlled(replicas, noise=noise)
    assert passes_until(job, 2 * PATROL_STEPS + 1) == {PATROL_STEPS: 2, 2 * PATROL_STEPS: 2}
    assert job.rounds == 1 and job.memory.clean_step == 2 * PATROL_STEPS


@pytest.mark.parametrize("broken", [{0}, {2}, {0, 1}, {0, 5, 7}], ids=str)
def test_it_finds_each_quiet_error_and_mends_that_step(broken):
    job = Controlled(8, lambda by, *_: 1.05 + by / 20 if by in broken else 1.0)
    job.step = PATROL_STEPS
    assert job.train() == sound(8)
    assert convicted(job) == broken and job.memory.clean_step == 0


def test_a_slip_in_a_control_counts_as_one_in_any_repeat():
    job = Controlled(4, lambda by, _, times: 1.05 if (by, times) == (1, 1) else 1.0)
    job.step = PATROL_STEPS
    assert job.train() == sound(4)
    assert not convicted(job) and +job.review.slips == {1: 1}


def test_replicas_that_all_differ_on_a_control_convict_nobody():
    job = Controlled(4, lambda by, *_: 1 + by / 10)
    job.step = PATROL_STEPS
    job.train()
    assert job.memory.unverified and not convicted(job)


@pytest.mark.parametrize("replicas", [2, 5, 193])
def test_a_shadow_makes_a_patrol_needless(replicas):
    job = Shadowed(replicas)
    assert passes_until(job, PATROL_STEPS + 1) == {}
    assert PATROL_STEPS - replicas <= job.memory.clean_step < PATROL_STEPS


def test_but_not_one_that_cannot_come_to_every_seat_in_time(monkeypatch):
    monkeypatch.setattr("firstfault.rank.numbers.review.PATROL_STEPS", 4)
    assert passes_until(Shadowed(7), 9) == {4: 3, 8: 3}


def test_nor_one_that_draws_other_numbers_which_costs_no_test_and_convicts_nobody():
    job = Unseeded(5)
    assert passes_until(job, PATROL_STEPS + 1) == {PATROL_STEPS: 3}
    assert job.memory.is_verified and not any(each.latest for each in job.losses)


def test_one_that_only_begins_to_costs_one_test():
    job = Shadowed(5)
    passes_until(job, 10)
    job.draws_alike = False
    assert passes_until(job, PATROL_STEPS + 1) == {10: 4, PATROL_STEPS: 3}
    assert job.memory.is_verified and not any(each.latest for each in job.losses)


def test_a_shadow_finds_a_quiet_error_at_its_turn_and_that_gradient_is_mended():
    job = Shadowed(5, wrong(2, 1.05))
    assert [job.train()[2] for _ in range(3)] == [1.05, 1.0, 1.0]
    assert convicted(job) == {2}


@pytest.mark.parametrize("error", [1.05, 1000.0, math.nan])
def test_a_wrong_shadow_is_tested_once_and_named_only_after_it_has_gone_on_missing(error):
    job = Shadowed(5, wrong(4, error))
    assert passes_until(job, 1 + shadows.MISSES) == {1: 4} and not convicted(job)
    assert passes_until(job, 20) == {} and convicted(job) == {4}
    assert job.memory.is_verified


@pytest.mark.parametrize(("error", "named"), [(1.05, {4}), (0.0, set())], ids=["wrong", "idle"])
def test_one_that_differs_from_the_first_step_is_named_unless_it_computes_nothing(error, named):
    job = Shadowed(5, wrong(4, error), calibrates=False)
    assert job.train() == sound(4)
    assert convicted(job) == named and job.memory.is_verified == bool(named)


def test_one_that_is_astray_is_tested_before_its_gradient_counts_in_a_seat():
    job = Shadowed(5, wrong(4, 1.05))
    job.train()
    job.has_a_shadow = False
    assert job.train() == sound(5) and convicted(job) == {4}


def test_one_that_matches_again_is_not_named():
    job = Shadowed(5, wrong(4, 1.05))
    passes_until(job, shadows.MISSES)
    job.compute = wrong(4, 1.0)
    job.train()
    job.compute = wrong(4, 1.05)
    assert passes_until(job, 30) == {} and not convicted(job)


@pytest.mark.parametrize("share", [0.05, 0.2, 0.5])
def test_a_script_that_begins_to_draw_from_its_own_generator_convicts_nobody(share):
    for seed in range(30):
        draw = np.random.default_rng(seed)
        job = Shadowed(4, lambda *_, draw=draw: 1.2 if draw.random() < share else 1.0)
        passes_until(job, 20)
        assert not convicted(job), seed
