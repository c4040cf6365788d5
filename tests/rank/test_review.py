"""What twins make of wrong gradients, odd batches and new processes. The driver is played here."""

import math
from collections import Counter

import numpy as np
import pytest

from firstfault.job import spec
from firstfault.job.topology import Topology
from firstfault.rank.driver.doubt import NO_DOUBT
from firstfault.rank.fence import Sender
from firstfault.rank.numbers import review, screen, summary
from firstfault.rank.numbers.losses import Losses
from firstfault.rank.numbers.measures import SUMS, Measure, to_bytes
from firstfault.rank.numbers.review import Review
from firstfault.rank.numbers.summary import Memory, Summary
from tests.open_bugs import the_rest_is_an_open_bug


class Job:
    """`compute(replica, batch, times)` gives the factor by which that result is off."""

    has_controls = has_a_shadow = False  # the last replica is the shadow
    draws_alike = True  # with its principal

    def __init__(self, replicas, compute=lambda *_: 1.0, noise=0.0, calibrates=True, **says):
        self.replicas, self.noise, self.says = range(replicas), noise, says
        self.memory, self.step, self.new = Memory(), 0, set()
        self.draw, self.compute = np.random.default_rng(0), lambda *_: 1.0
        self.spec = spec.Job(dp=replicas, ranks_per_host=1, hosts=tuple(map(str, self.replicas)))
        self.losses = [Losses(Topology(self.spec), Sender(r, 0, 0)) for r in self.replicas]
        self.reach = 0.0  # by which a shake moves a gradient
        if calibrates:
            self.train()
        self.compute = compute

    @property
    def shadow(self):
        return self.replicas[-1] if self.has_a_shadow else None

    @property
    def principal(self):
        return self.step % self.shadow if self.has_a_shadow else None

    def gradient(self, by, of, is_shaken=False):
        self.times[by] += 1
        batch = self.principal if of == self.shadow and self.draws_alike else of
        sketch = np.random.default_rng([self.step, batch % 1000]).normal(size=(4, SUMS))
        sketch *= 1 + (self.noise + self.reach * is_shaken) * self.draw.normal(size=sketch.shape)
        sketch *= (factor := self.compute(by, of, self.times[by]))
        result = Measure(np.linalg.norm(sketch, axis=1), np.abs(sketch).max(axis=1), sketch)
        (self.shaken if is_shaken else self.results)[by].append((of, result.encode()))
        return result, factor

    def train(self, witnesses=(), other_shard=NO_DOUBT):
        """Returns the factor of each gradient that counted."""
        self.times, self.results = Counter(), {r: [] for r in self.replicas}
        self.shaken = {r: [] for r in self.replicas}
        is_patrol = self.has_controls and self.step and self.step % review.PATROL_STEPS == 0
        controls = [
            self.gradient(r, review.CONTROL)[0].encode() for r in self.replicas if is_patrol
        ]
        own = {r: self.gradient(r, 0 if r in witnesses else r) for r in self.replicas}
        known, kept, mended, self.losers, self.failed = NO_DOUBT, {}, set(), set(), set()
        for self.rounds in range(1, 20):
            shown = {r for each in known.repeats for r in each[:2]} | {
                self.shadow,
                self.principal,
                *witnesses,
                *[0] * len(witnesses),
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
                    shaken=tuple(self.shaken[r]),
                    standing=self.losses[r].standing(self.step),
                    slips=self.losses[r].slips(self.step),
                    is_shadow=r == self.shadow,
                    principal=self.principal if r == self.shadow else -1,
                    control=controls[r] if controls else b"",
                    **self.says,
                )
                for r in self.replicas
            }
            self.review = found = Review(self.step, twins, self.memory, known)
            found.doubt = found.doubt.merge(other_shard)
            for each in self.losses:
                each.note(found, self.step, {r: r for r in self.replicas}, str)
            self.losers |= {loss.replica for loss in found.losses}
            self.failed |= found.failed.keys()
            if found.doubt == known:
                self.memory, self.step = found.memory, self.step + 1
                self.new -= found.proved
                uncounted = (*known.left_out, *witnesses, self.shadow)
                return {r: own[r][1] for r in own if r not in uncounted}
            for replica, twin in found.mends.items():
                own[replica] = kept[replica, twin]
                mended.add(replica)
            repeats = () if found.doubt.cannot_repeat else found.doubt.repeats - known.repeats
            for of, by, turn in sorted(repeats):
                if of != by or turn in (*review.TRIES, *review.SHAKES):
                    result = self.gradient(by, of, turn in review.SHAKES)
                    is_kept = of != by and turn not in (review.LOOK, *review.SHAKES)
                    kept |= {(of, by): result} if is_kept else {}
            for by in {each.by for each in repeats}:
                own[by] = self.gradient(by, 0 if by in witnesses else by)
                mended.discard(by)
            known = found.doubt
        raise AssertionError("the step was never decided")


def sound(replicas):
    return dict.fromkeys(range(replicas), 1.0)


SIZES = pytest.mark.parametrize("replicas", [2, 3, 8])
ERRORS = pytest.mark.parametrize("error", [math.nan, math.inf, 1000.0, 10.0])


@SIZES
@pytest.mark.parametrize("noise", [0.0, 0.01])
def test_a_sound_job_is_held_only_to_calibrate_and_patrol(replicas, noise):
    job, held = Job(replicas, noise=noise), []
    assert job.memory.is_verified
    while job.step <= review.PATROL_STEPS:
        assert job.train() == sound(replicas)
        held += [job.step - 1] * (job.rounds - 1)
        assert not job.losers
    assert held == [review.PATROL_STEPS] == [job.memory.clean_step]


@SIZES
@ERRORS
@pytest.mark.parametrize("lasts", [False, True], ids=["once", "lasting"])
@pytest.mark.parametrize("calibrates", [True, False], ids=["later", "at the first step"])
def test_a_wrong_gradient_is_replaced_and_only_its_replica_loses(
    request, replicas, error, lasts, calibrates
):
    job = Job(
        replicas, lambda by, _, n: error if by == 1 and (lasts or n == 1) else 1.0, 0, calibrates
    )
    counted = job.train()
    if error == 10 and lasts and not calibrates:
        assert counted[1] in (error, 1.0)
        assert job.losers == {1} or "replica 1 stands out" in job.memory.unverified
        the_rest_is_an_open_bug(request, "one replica could have it by design")
    assert counted == sound(replicas)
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


def test_an_overflow_that_most_replicas_share_holds_no_step():
    job = Job(8, lambda _, of, __: math.inf if of < 5 else 1.0, is_scaled=True)
    job.train()
    assert job.rounds == 1


@pytest.mark.parametrize(("bad", "rounds"), [(5, 2), (8, 1)])
def test_with_no_scaler_it_takes_one_test_at_most_and_counts_as_under_ddp(bad, rounds):
    job = Job(8, lambda _, of, __: math.inf if of < bad else 1.0)
    assert job.train() == sound(8) | dict.fromkeys(range(bad), math.inf)
    assert (job.rounds, job.losers) == (rounds, set())


@pytest.mark.parametrize("size", [6.5, 20.0])
def test_several_bad_batches_raise_the_limit_but_never_past_a_spike(size):
    job, held = Job(4, lambda _, of, __: size if of == 1 else 1.0), []
    for _ in range(6):
        job.train()
        held.append(job.rounds > 1)
    assert held == [True] * screen.ALARMS + [size > 8] * 3


@pytest.mark.parametrize("replicas", [3, 8])
def test_a_patrol_finds_a_quiet_error(replicas):
    job = Job(replicas, lambda by, *_: 1.05 if by == 1 else 1.0)
    job.step = review.PATROL_STEPS
    assert job.train() == sound(replicas)
    assert (job.losers, job.memory.clean_step) == ({1}, 0)


def test_two_replicas_that_differ_quietly_convict_nobody():
    job = Job(2, lambda by, *_: 1.05 if by == 1 else 1.0)
    job.step = review.PATROL_STEPS
    job.train()
    assert (job.losers, job.memory.unverified) == (set(), summary.PARTED)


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
    assert (job.failed, job.losers, job.memory.unverified) == (set(), set(), summary.PARTED)


@pytest.mark.parametrize("empty", [math.inf, 0.0], ids=["an overflow", "no gradient"])
def test_calibration_waits_for_gradients_that_could_differ(empty):
    job = Job(2, lambda *_: empty, calibrates=False)
    job.train()
    assert (job.rounds, job.memory.is_calibrated) == (1, False)
    job.compute = lambda by, *_: 1 + by / 10
    job.train()
    assert job.memory.unverified == review.DIFFER


@ERRORS
@pytest.mark.parametrize("lasts", [False, True], ids=["once", "lasting"])
def test_a_replica_that_is_left_alone_tries_once_more(error, lasts):
    job = Job(2, lambda _, __, times: error if lasts or times == 1 else 1.0)
    job.replicas = range(1)
    assert job.train() == pytest.approx({0: error if lasts else 1.0}, nan_ok=True)
    assert (job.times[0], job.memory.is_verified) == (2, True)


def test_nor_does_it_try_again_for_one_tensor_that_is_seldom_used():
    sizes = np.array([[1.0], [1.0], [1.0], [1e-3]])
    job = Job(2, lambda *_: sizes, calibrates=False)
    job.train()
    job.replicas, job.compute = range(1), lambda *_: 1.0
    job.train()
    assert job.times[0] == 1
