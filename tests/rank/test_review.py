"""What twins make of wrong gradients, odd batches and new processes. The driver is played here."""

import math
from collections import Counter

import numpy as np
import pytest

from firstfault.job.spec import Job as Spec
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver.doubt import NO_DOUBT
from firstfault.rank.fence import Sender
from firstfault.rank.numbers import review, screen
from firstfault.rank.numbers.alone import Alone
from firstfault.rank.numbers.losses import Losses
from firstfault.rank.numbers.measures import SUMS, Measure, to_bytes
from firstfault.rank.numbers.review import Memory, Review, Summary

WAITS, EARLIER = "it waits for a twin", 99  # the second stands for the control's batch


class Job:
    """`compute(replica, batch, times)` gives the factor by which that result is off."""

    def __init__(self, replicas, compute=lambda *_: 1.0, noise=0.0, calibrates=True, **says):
        self.replicas, self.noise, self.says = range(replicas), noise, says
        self.memory, self.step, self.new = Memory(), 0, set()
        self.draw, self.compute = np.random.default_rng(0), lambda *_: 1.0
        self.alone, self.since, self.updated, self.is_accepted = Alone(), {}, set(), False
        if calibrates:
            self.train()
        self.compute = compute

    def gradient(self, by, of):
        self.times[by] += 1
        sketch = np.random.default_rng([self.step, of]).normal(size=(4, SUMS))
        sketch *= 1 + self.noise * self.draw.normal(size=sketch.shape)
        sketch *= (factor := self.compute(by, of, self.times[by]))
        result = Measure(np.linalg.norm(sketch, axis=1), np.abs(sketch).max(axis=1), sketch)
        self.results[by].append((of, result.encode()))
        return result, factor

    def train(self, witnesses=()):
        """Returns the factor of each gradient that counted."""
        self.times, self.results = Counter(), {r: [] for r in self.replicas}
        patrolling = self.replicas if self.memory.patrols(self.step) else ()
        common = {r: self.gradient(r, EARLIER)[0].encode() for r in patrolling}
        self.results = {r: [] for r in self.replicas}
        lender = min(set(self.replicas).difference(witnesses))
        own = {r: self.gradient(r, lender if r in witnesses else r) for r in self.replicas}
        known, kept, mended, self.losers, self.failed = NO_DOUBT, {}, set(), set(), set()
        for self.rounds in range(1, 10):
            shown = {r for each in known.repeats for r in each[:2]} | {
                *witnesses,
                *[lender] * len(witnesses),
            }
            twins = {
                r: Summary(
                    *map(to_bytes, own[r][0][:2]),
                    floor=1e-5,
                    results=tuple(self.results[r]) if r in shown else (),
                    kept=tuple(of for of, by in kept if by == r),
                    is_new=r in self.new,
                    is_witness=r in witnesses,
                    is_mended=r in mended,
                    since=self.since.get(r, 0),
                    common=common.get(r, b""),
                    code=int(r in self.updated),
                    is_canary=r in self.updated & self.new and not self.is_accepted,
                    **self.says,
                )
                for r in self.replicas
            }
            self.review = found = Review(self.step, twins, self.memory, known, self.alone)
            if found.doubt.waits:
                return WAITS
            self.losers |= {loss.replica for loss in found.losses}
            self.failed |= found.failed.keys()
            if found.doubt == known:
                self.memory, self.step = found.memory, self.step + 1
                self.new -= found.proved
                return {r: own[r][1] for r in own if r not in (*known.left_out, *witnesses)}
            for replica, twin in found.mends.items():
                own[replica] = kept[replica, twin]
                mended.add(replica)
            repeats = () if found.doubt.cannot_repeat else found.doubt.repeats - known.repeats
            for of, by, turn in sorted(each for each in repeats if each.of != each.by):
                result = self.gradient(by, of)
                kept |= {(of, by): result} if turn != review.LOOK else {}
            if any(each.turn == review.CONTROL for each in repeats):
                self.alone = self.alone._replace(control=self.gradient(0, EARLIER)[0])
                self.results[0].pop()
            for by in {each.by for each in repeats}:
                own[by] = self.gradient(by, lender if by in witnesses else by)
                mended.discard(by)
            known = found.doubt
        raise AssertionError("the step was never decided")


def sound(replicas):
    return dict.fromkeys(range(replicas), 1.0)


SIZES = pytest.mark.parametrize("replicas", [2, 3, 8])
ERRORS = pytest.mark.parametrize("error", [math.nan, math.inf, 1000.0, 10.0])


@SIZES
@pytest.mark.parametrize("noise", [0.0, 0.01])
def test_a_sound_job_is_held_only_to_calibrate_and_patrols_in_one_more_pass(replicas, noise):
    job, held = Job(replicas, noise=noise), []
    assert job.memory.is_verified
    while job.step <= review.PATROL_STEPS:
        assert job.train() == sound(replicas)
        held += [job.step - 1] * (job.rounds - 1)
        assert not job.losers
    assert (held, job.memory.clean_step) == ([], review.PATROL_STEPS)
    assert set(job.times.values()) == {2}


@SIZES
@ERRORS
@pytest.mark.parametrize("lasts", [False, True], ids=["once", "lasting"])
@pytest.mark.parametrize("calibrates", [True, False], ids=["later", "at the first step"])
def test_a_wrong_gradient_is_replaced_and_only_its_replica_loses(
    replicas, error, lasts, calibrates
):
    job = Job(
        replicas, lambda by, _, n: error if by == 1 and (lasts or n == 1) else 1.0, 0, calibrates
    )
    assert job.train() == sound(replicas)
    assert (job.losers, job.memory.is_verified) == ({1}, True)


@SIZES
@ERRORS
def test_a_bad_batch_counts_as_under_ddp(replicas, error):
    job = Job(replicas, lambda _, of, __: error if of == 1 else 1.0)
    assert job.train() == pytest.approx(sound(replicas) | {1: error}, nan_ok=True)
    assert (job.losers, job.review.bad_batches) == (set(), [1])


def test_a_bad_batch_does_not_hide_a_broken_replica_in_the_same_step():
    job = Job(8, lambda by, of, _: 1000.0 if of == 1 else 50.0 if by == 5 else 1.0)
    assert job.train() == sound(8) | {1: 1000.0}
    assert job.losers == {5}


@pytest.mark.parametrize("replicas", [3, 4])
@pytest.mark.parametrize("errors", [(math.nan, math.nan), (math.nan, 1e3), (1e3, -1e3)], ids=str)
def test_two_broken_replicas_neither_hide_each_other_nor_outvote_a_sound_one(replicas, errors):
    for step in (1, review.PATROL_STEPS):
        job = Job(replicas, lambda by, *_: errors[by] if by < 2 else 1.0)
        job.step = step
        assert (job.train(), job.losers, job.memory.unverified) == (sound(replicas), {0, 1}, "")


def test_nor_does_its_only_twins_bad_batch_hide_one_that_has_just_stood_out():
    job = Job(2, lambda by, *_: 1e3 if by else 1.0)
    job.train()
    job.compute = lambda by, of, _: 1e3 if by or of == 0 else 1.0
    assert (job.train(), job.losers) == ({0: 1e3, 1: 1.0}, {1})


def test_wrecked_weights_are_not_healed_by_a_joiner_that_they_would_outvote():
    losses = Losses(Topology(Spec(dp=3, hosts=("a", "b", "c"), ranks_per_host=1)), Sender(0, 0, 0))
    assert losses.can_be_healed({0: 9, 1: 1, 2: 1}, {}, 8)
    assert not losses.can_be_healed({0: 9, 1: 1}, {1: 7}, 8)


def test_a_ranks_first_lost_test_is_kept_however_many_follow_before_a_heartbeat():
    losses = Losses(Topology(Spec(dp=3, hosts=("a", "b", "c"), ranks_per_host=1)), Sender(0, 0, 0))
    job = Job(3, lambda by, *_: 1.0 if by else math.nan)
    for step in range(1, 7):
        job.train()
        losses.note(job.review, View(), step, {0: 3 * step}, str)
    assert [each.step for each in losses.latest] == [1, 4, 5, 6]


def test_a_testers_own_slip_does_not_take_the_place_of_a_nan():
    job = Job(3, lambda by, of, _: math.nan if by == 0 else 1e3 if (by, of) == (1, 0) else 1.0)
    assert job.train() == sound(3)


@pytest.mark.parametrize(("overflowing", "is_scaled"), [(5, True), (8, False)])
def test_an_overflow_in_most_replicas_or_a_nan_in_all_holds_no_step(overflowing, is_scaled):
    job = Job(8, lambda _, of, __: math.inf if of < overflowing else 1.0, is_scaled=is_scaled)
    job.train()
    assert job.rounds == 1


@pytest.mark.parametrize(("size", "tested"), [(6.5, screen.ALARMS), (20.0, screen.SPIKES)])
def test_one_bad_batch_does_not_raise_the_limit_but_several_do(size, tested):
    job, held = Job(4, lambda _, of, __: size if of == 1 else 1.0), []
    for _ in range(tested + 3):
        job.train()
        held.append(job.rounds > 1)
    assert held == [True] * tested + [False] * 3


@pytest.mark.parametrize("size", [6.5, 20.0, 1e3])
@pytest.mark.parametrize("odd_batches", [screen.ALARMS, screen.SPIKES - 1, screen.SPIKES, 30])
def test_after_odd_batches_a_spike_is_mended_unless_the_job_has_said_otherwise(size, odd_batches):
    job = Job(4, lambda _, of, __: size if of == job.step % 2 else 1.0)
    for _ in range(odd_batches):
        job.train()
    has_said = "is not tested" in job.review.unverified_for_now
    assert has_said == (size > screen.SPIKE and odd_batches >= screen.SPIKES)
    job.compute = lambda by, _, times: 10.0 if (by, times) == (2, 1) else 1.0
    assert (job.train() == sound(4)) != has_said


def test_a_lasting_spike_under_a_raised_limit_is_tested_at_its_third_step():
    job = Job(4, lambda _, of, __: 20.0 if of == 1 else 1.0)
    for _ in range(screen.SPIKES):
        job.train()
    job.compute = lambda by, *_: 10.0 if by == 2 else 1.0
    assert ([job.train()[2] for _ in range(3)], job.losers) == ([10.0, 10.0, 1.0], {2})


@pytest.mark.parametrize(("gap", "held"), [(0.9, False), (1.1, True)])
def test_a_raised_limit_stays_up_for_as_long_as_the_data_needs_it(gap, held):
    job = Job(4, lambda _, of, __: 6.0 if of == 1 else 1.0)
    for _ in range(screen.ALARMS):
        job.train()
    job.compute = lambda _, of, __: 7.2 if of == 1 else 1.0
    for _ in range(2):
        job.step += int(gap * screen.WITHIN_STEPS)
        job.train()
    assert (job.rounds > 1) == held


@pytest.mark.parametrize("replicas", [3, 8])
def test_a_patrol_finds_a_quiet_error(replicas):
    job = Job(replicas, lambda by, *_: 1.05 if by == 1 else 1.0)
    job.step = review.PATROL_STEPS
    assert job.train() == sound(replicas)
    assert (job.losers, job.memory.clean_step) == ({1}, 0)


@pytest.mark.parametrize("replicas", [3, 8])
def test_a_slip_in_a_patrols_own_pass_is_noted(replicas):
    job = Job(replicas, lambda by, of, _: 1.05 if (by, of) == (0, EARLIER) else 1.0)
    job.step = review.PATROL_STEPS
    assert (job.train(), job.losers, job.memory.clean_step) == (sound(replicas), {0}, 0)


@pytest.mark.parametrize("empty", [math.nan, 0.0])
def test_a_patrol_whose_batch_shows_nothing_takes_a_look(empty):
    job = Job(3, lambda by, of, _: empty if of == EARLIER else 1.05 if by == 1 else 1.0)
    job.step = review.PATROL_STEPS
    assert (job.train(), job.losers) == (sound(3), {1})


def tied():
    job = Job(2, lambda by, *_: 1.05 if by == 0 else 1.0)
    job.step = review.PATROL_STEPS
    assert (job.train(), job.review.unverified_for_now) == ({0: 1.05, 1: 1.0}, review.TIED)
    assert all(each.is_tied for each in job.review.losses)
    return job


def move(job, replica):
    job.new, job.since[replica] = {replica}, job.step
    job.train(witnesses=[replica])
    assert not job.failed


def test_the_first_tie_is_kept_too_since_it_shows_that_other_hosts_have_been_tried():
    losses = Losses(Topology(Spec(dp=2, hosts=("a", "b"), ranks_per_host=1)), Sender(0, 0, 0))
    for step in range(6):
        losses.note(tied().review, View(), step, {0: 0, 1: 0}, str)
    assert [each.step for each in losses.latest] == [0, 3, 4, 5]


def test_a_tie_ends_once_a_new_process_matches_its_twin():
    job = tied()
    move(job, 1)
    assert (job.losers, job.review.unverified_for_now) == ({0}, review.TIED)
    job.compute = lambda *_: 1.0
    move(job, 0)
    assert (job.memory.is_verified, job.review.unverified_for_now) == (True, "")


def test_replicas_that_still_tie_when_both_have_moved_differ_by_design():
    job = tied()
    move(job, 1)
    move(job, 0)
    assert (job.losers, job.memory.unverified) == (set(), review.DIFFER)


@SIZES
def test_so_does_one_that_has_stood_out_from_the_first_step_and_on_other_hosts(replicas):
    job = Job(replicas, lambda by, *_: 10.0 if by == 1 else 1.0, calibrates=False)
    assert [job.train(), job.train()] == [sound(replicas)] * 2
    assert all(each.may_be_meant for each in job.review.losses)
    move(job, 1)
    assert "replica 1 stands out" in job.memory.unverified
    assert job.train()[1] == 10


@pytest.mark.parametrize(("batch", "error"), [(1e3, 1e3), (3.0, 10.0)])
def test_a_bad_batch_does_not_hide_a_spike_in_the_only_twin(batch, error):
    job = Job(2, lambda by, of, _: (error if by else 1.0) * (1.0 if of else batch))
    assert (job.train(), job.losers) == ({0: batch, 1: 1.0}, {1})


def test_a_leap_in_both_replicas_holds_one_step():
    job, held = Job(2, lambda *_: 1e3), []
    for _ in range(5):
        assert (job.train(), job.losers) == ({0: 1e3, 1: 1e3}, set())
        held.append(job.rounds > 1)
    assert held == [True] + [False] * 4


def test_processes_that_have_missed_steps_do_not_outvote_two_that_have_not():
    job = Job(6, lambda by, *_: 1.0 if by in (0, 3) else 1.05)
    job.step, job.since = review.PATROL_STEPS, dict.fromkeys((1, 2, 4, 5), 9)
    job.train()
    assert job.losers == {1, 2, 4, 5}


@SIZES
def test_replicas_that_differ_by_design_are_unverified_and_still_screened(replicas):
    job = Job(replicas, lambda by, *_: 1 + by / 10, calibrates=False)
    assert job.train() == {r: 1 + r / 10 for r in range(replicas)}
    assert (job.losers, job.memory.unverified[:20]) == (set(), review.DIFFER[:20])
    job.compute = lambda by, _, times: math.nan if (by, times) == (1, 1) else 1.0
    assert job.train() == sound(replicas)
    job.compute = lambda by, *_: math.nan if by == 1 else 1.0
    assert job.train().keys() == {*range(replicas)} - {1}


def test_a_script_that_reads_what_it_does_not_track_is_unverified():
    job = Job(3, lambda _, __, times: times, calibrates=False)
    job.train()
    assert (job.losers, job.memory.unverified) == (set(), review.UNSTEADY)


@pytest.mark.parametrize("is_scaled", [False, True])
def test_where_nothing_can_be_repeated_only_a_grad_scaler_is_given_a_nan(is_scaled):
    job = Job(
        3, lambda by, *_: math.nan if by == 1 else 1.0, cannot_repeat="bare", is_scaled=is_scaled
    )
    assert (1 in job.train()) == is_scaled
    assert (max(job.times.values()), job.memory.unverified) == (1, "bare")


@SIZES
@pytest.mark.parametrize("has_witness", [True, False])
def test_a_new_process_that_trains_as_its_twins_do_is_proved(replicas, has_witness):
    job = Job(replicas)
    job.new = {1}
    assert (1 in job.train(witnesses=[1] * has_witness)) != has_witness
    assert (job.new, job.rounds) == (set(), 1 if has_witness else 2)


@SIZES
@pytest.mark.parametrize("has_witness", [True, False])
def test_one_that_does_not_fails_and_never_counts(replicas, has_witness):
    job = Job(replicas, lambda by, *_: 1.001 if by == 1 else 1.0)
    job.new = {1}
    assert 1 not in job.train(witnesses=[1] * has_witness)
    assert (job.failed, job.losers) == ({1}, set())


def test_a_witness_is_not_failed_for_its_lenders_error():
    job = Job(3, lambda by, *_: 1.05 if by == 0 else 1.0)
    job.new = {1}
    assert job.train(witnesses=[1]) == {0: 1.0, 2: 1.0}
    assert (job.failed, job.losers, job.new) == (set(), {0}, set())


def test_nor_if_the_twins_have_begun_to_differ_by_design():
    job = Job(3, lambda by, *_: 1 + by / 2)
    job.new = {1}
    job.train(witnesses=[1])
    assert (job.failed, job.losers, job.memory.unverified) == (set(), set(), review.DIFFER)


@pytest.mark.parametrize("empty", [math.inf, 0.0], ids=["an overflow", "no gradient"])
def test_calibration_waits_for_gradients_that_could_differ(empty):
    job = Job(2, lambda *_: empty, calibrates=False)
    job.train()
    assert (job.rounds, job.memory.is_calibrated) == (1, False)
    job.compute = lambda by, *_: 1 + by / 10
    job.train()
    assert job.memory.unverified == review.DIFFER


def left_alone(compute, expects_twin=False, **says):
    job = Job(2, compute, **says)
    job.replicas, job.alone = range(1), Alone(expects_twin, control_norm=16.0)
    return job


@ERRORS
def test_a_replica_that_is_left_alone_mends_a_slip_by_a_second_try(error):
    job = left_alone(lambda _, __, times: error if times == 1 else 1.0)
    assert (job.train(), job.memory.is_verified) == ({0: 1.0}, True)
    assert job.review.unverified_for_now == review.ALONE


@ERRORS
@pytest.mark.parametrize("expects_twin", [False, True])
@pytest.mark.parametrize("is_new", [False, True], ids=["it sat out", "a replacement"])
def test_it_holds_a_lasting_error_until_a_twin_has_mended_it(error, expects_twin, is_new):
    job = left_alone(lambda by, *_: 1.0 if by else error, expects_twin)
    assert job.train() == WAITS
    job.replicas, job.new = range(2), {1} if is_new else set()
    assert job.train(witnesses=list(job.new)) == sound(2 - is_new)
    assert (job.losers, job.failed) == ({0}, set())


@ERRORS
@pytest.mark.parametrize("expects_twin", [False, True])
def test_its_control_tells_a_bad_batch_but_a_nan_waits_for_a_twin_that_is_due(error, expects_twin):
    job = left_alone(lambda _, of, __: 1.0 if of == EARLIER else error, expects_twin)
    if expects_twin and not math.isfinite(error):
        assert job.train() == WAITS
    else:
        assert job.train() == pytest.approx({0: error}, nan_ok=True)
        assert job.review.bad_batches == [0]


def test_two_spikes_that_differ_are_not_the_datas():
    job = left_alone(lambda _, of, times: 1.0 if of == EARLIER else 100.0 * times)
    assert job.train() == WAITS


def test_a_grad_scaler_explains_only_so_many_overflows_in_a_row():
    job = left_alone(lambda *_: math.inf, is_scaled=True)
    assert [job.train() for _ in range(9)] == [{0: math.inf}] * 8 + [WAITS]


@pytest.mark.parametrize(("error", "applied"), [(math.nan, 0), (2.0**40, 0), (1e3, 1), (20.0, 3)])
@pytest.mark.parametrize("replicas", [2, 3])
def test_an_untested_spike_is_noted_and_left_out_if_it_is_ruinous(error, applied, replicas):
    job = Job(replicas, lambda by, *_: error if by == 1 else 1.0, cannot_repeat="bare")
    for step in range(3):
        assert (1 in job.train(), job.losers) == (step < applied, {1})


@pytest.mark.parametrize(("error", "applied"), [(math.nan, 0), (2.0**40, 0), (1e3, 1)])
def test_and_a_replica_that_is_alone_waits_instead(error, applied):
    job = left_alone(lambda *_: error, cannot_repeat="bare")
    assert [job.train() for _ in range(applied + 1)] == [{0: error}] * applied + [WAITS]


@pytest.mark.parametrize("expects_twin", [False, True])
def test_a_loop_that_may_skip_a_nan_waits_for_no_twin_that_is_parked(expects_twin):
    job = left_alone(lambda *_: math.inf, expects_twin, cannot_repeat="bare")
    job.alone = job.alone._replace(may_skip=True)
    assert job.train() == (WAITS if expects_twin else {0: math.inf})


def test_a_replica_that_has_always_stood_out_is_not_suspected():
    job = Job(3, lambda by, *_: 20.0 if by == 1 else 1.0, calibrates=False, cannot_repeat="bare")
    for _ in range(5):
        assert (job.train()[1], job.losers) == (20.0, set())


def test_nor_does_it_try_again_for_one_tensor_that_is_seldom_used():
    sizes = np.array([[1.0], [1.0], [1.0], [1e-3]])
    job = Job(2, lambda *_: sizes, calibrates=False)
    job.train()
    job.replicas, job.compute = range(1), lambda *_: 1.0
    job.train()
    assert job.times[0] == 1


@SIZES
def test_a_canary_is_held_against_the_old_code(replicas):
    job = Job(replicas, lambda by, *_: 1.01 if by == 1 else 1.0)
    job.new, job.updated = {1}, {1}
    assert 1 not in job.train(witnesses=[1])
    assert (job.failed, job.losers) == ({1}, set())


@SIZES
@pytest.mark.parametrize("scale", [1.01, 1e3])
def test_otherwise_only_replicas_of_the_same_code_are_compared(replicas, scale):
    job = Job(replicas, lambda by, *_: scale if by % 2 else 1.0)
    job.new, job.updated, job.is_accepted = {1}, {1, 3, 5, 7}, True
    job.train(witnesses=[1])
    for job.step in (2, 3, review.PATROL_STEPS):
        assert (job.train()[1], job.failed, job.losers) == (scale, set(), set())
    assert (job.new, job.memory.is_verified) == (set(), True)
