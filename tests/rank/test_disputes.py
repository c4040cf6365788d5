"""Trust in a replica lasts, and nobody is punished for what a sound host could have computed."""

import math

import numpy as np
import pytest

from firstfault.attribution.bundle import Bundle
from firstfault.attribution.rules import attribute
from firstfault.evidence.comparisons import Lost
from firstfault.job.view import View
from firstfault.rank.driver.doubt import Doubt
from firstfault.rank.numbers import summary
from firstfault.rank.numbers.review import PATROL_STEPS
from tests.open_bugs import open_bug, the_rest_is_an_open_bug
from tests.rank.test_review import SIZES, Job, sound


def broken(error, *replicas):
    return lambda by, *_: error if by in replicas else 1.0


def outcomes(job):
    lost = (Lost(replica, each.latest) for replica, each in enumerate(job.losses) if each.latest)
    bundles = (Bundle(job=job.spec, views=(View(),), events=(), lost=each) for each in lost)
    verdicts = {each.lost.replica: verdict for each in bundles if (verdict := attribute(each))}
    assert all(each.claim == "origin" for each in verdicts.values())
    return {replica: each.outcome for replica, each in verdicts.items()}


def next_loop(job):
    job.memory = job.memory.afresh(job.memory.loop + 1)


def patrol(job):
    job.step += -job.step % PATROL_STEPS
    return job.train()


def test_two_joiners_do_not_outvote_the_survivor():
    job = Job(3, broken(2.0, 1, 2))
    job.new = {1, 2}
    assert job.train(witnesses=[1, 2]) == {0: 1.0}
    assert (job.failed, job.losers) == ({1, 2}, set())


@pytest.mark.parametrize("error", [-1.0, 1.05, -50.0])
def test_a_replica_that_has_matched_does_not_differ_by_design_in_the_next_loop(error):
    job = Job(3, broken(error, 1))
    next_loop(job)
    assert job.train() == sound(3)
    assert (outcomes(job), job.memory.is_verified) == ({1: "attributed"}, True)


@SIZES
def test_a_later_loop_may_still_read_by_replica(replicas):
    job = Job(replicas, lambda by, *_: 1 + by / 2)
    job.new = {1}
    next_loop(job)
    assert job.train() == {r: 1 + r / 2 for r in range(replicas)}
    assert (job.failed, job.losers, job.memory.unverified) == (set(), set(), summary.DIFFER)


@pytest.mark.parametrize("same_lines", [False, True])
@pytest.mark.parametrize("hard", [0.01, 10.0, 40.0])
def test_and_then_a_hard_batch_is_not_replaced_by_the_other_replicas(hard, same_lines):
    job = Job(2, has_matched_here=same_lines)
    for _ in range(30):
        job.train()
    job.compute = lambda by, *_: hard if by else -1.0
    next_loop(job)
    assert job.train() == {0: -1.0, 1: hard}
    assert (job.losers, job.memory.unverified) == (set(), summary.DIFFER)


@pytest.mark.parametrize("replicas", [2, 3, 5])
def test_nor_is_it_in_a_loop_that_was_too_noisy_to_show_whose_data_it_reads(replicas):
    job = Job(replicas, lambda by, *_: 1 + by / 10, noise=0.15, calibrates=False)
    for _ in range(30):
        job.train()
    assert job.memory.unverified == summary.VARIES
    job.compute = lambda by, *_: 20.0 if by == 1 else 1 + by / 10
    assert (job.train()[1], job.losers) == (20.0, set())


def test_but_a_process_that_joins_between_two_epochs_and_differs_is_not_applied():
    job = Job(2, broken(1.5, 1), has_matched_here=True)
    job.new = {1}
    next_loop(job)
    assert (job.train(), job.failed) == ({0: 1.0}, {1})


def test_a_replica_that_has_lost_has_no_gradient_applied_unchecked():
    job = Job(3, broken(1.05, 1))
    patrol(job)
    assert [job.train() for _ in range(10)] == [sound(3)] * 10


def test_a_shard_that_only_differs_goes_by_the_flag_of_another():
    spiking, job = Job(2, broken(1e3, 1)), Job(2, broken(1.5, 1))
    spiking.train()
    told = Doubt(spiking.review.doubt.repeats, flagged=spiking.review.doubt.flagged)
    assert job.train(other_shard=told) == sound(2)
    assert job.memory.is_verified


def test_gradients_that_shrink_do_not_make_the_sound_twin_stand_out():
    job, losers = Job(2, broken(0.01, 1)), set()
    while job.step < PATROL_STEPS + 3:
        assert job.train()[0] == 1.0
        losers |= job.losers
    assert (losers, outcomes(job), job.train()) == ({1}, {1: "ambiguous"}, sound(2))


@pytest.mark.parametrize("replicas", [3, 5])
def test_two_results_that_are_not_finite_outvote_nobody(replicas):
    job = Job(replicas, broken(math.nan, 0, 1))
    assert (patrol(job), job.losers) == (sound(replicas), {0, 1})


def test_more_spikes_than_can_be_tested_at_once_are_all_replaced():
    job = Job(12, broken(1e3, 0, 2, 4, 6, 8))
    assert job.train() == sound(12)


def test_a_lone_replica_tries_once_more_in_a_later_loop_too():
    job = Job(2, lambda _, __, times: 1e6 if times == 1 else 1.0)
    job.replicas = range(1)
    next_loop(job)
    assert job.train() == sound(1)


@pytest.mark.parametrize("error", [math.nan, 1e3])
def test_two_replicas_that_have_parted_still_test_each_other_and_are_compared_again(error):
    job = Job(2, broken(1.05, 1))
    patrol(job), next_loop(job), job.train()
    job.compute = broken(error, 1)
    assert (job.train(), job.memory.unverified) == (sound(2), summary.PARTED)
    job.compute = broken(1.0)
    patrol(job)
    assert job.memory.is_verified


@SIZES
@pytest.mark.parametrize("when", ["at the first step", "in a patrol", "as a witness"])
def test_what_a_shake_moves_as_far_is_rounding(replicas, when):
    job = Job(replicas, broken(1.2, 1), calibrates=when != "at the first step")
    job.reach, job.new = 0.2, {1} if when == "as a witness" else set()
    job.train(witnesses=[1]) if job.new else patrol(job)
    assert (job.failed, job.losers, job.new, job.memory.is_verified) == (set(), set(), set(), True)
    assert (patrol(job)[1], job.rounds) == (1.2, 2)
    job.compute = broken(10.0, 1)
    assert job.train() == sound(replicas)


@pytest.mark.parametrize("replicas", [2, 3])
@pytest.mark.parametrize("share", [0.02, 0.1, 0.3])
@pytest.mark.parametrize("size", [0.9, -1.0, 20.0])
def test_a_scripts_own_rare_draws_convict_nobody(replicas, share, size):
    for seed in range(3):
        chance = np.random.default_rng(seed)
        job = Job(replicas, lambda *_, chance=chance: size if chance.random() < share else 1.0)
        for _ in range(30):
            assert len(patrol(job)) == len(job.train()) == replicas
        assert set(outcomes(job).values()) <= ({"ambiguous"} if size > 5 else set())


def test_small_slips_that_keep_to_one_replica_name_it():
    chance = np.random.default_rng(0)
    job = Job(3, lambda by, *_: 1.05 if by == 1 and chance.random() < 0.3 else 1.0)
    for _ in range(10):
        patrol(job), job.train()
    assert outcomes(job) == {1: "ambiguous"}


def test_a_script_that_begins_to_differ_in_one_replica_gets_no_host_named(request):
    job = Job(3, lambda replica, *_: 0.5 if replica == 0 else 1.0)
    patrol(job)
    assert outcomes(job) in ({}, {0: "attributed"})  # as the origin at most
    the_rest_is_an_open_bug(request, "a broken host computes the same")
    assert outcomes(job) == {}


def test_a_script_that_differs_in_one_replica_for_a_while_is_an_origin_only_once():
    """That sets no host aside: see `test_a_host_that_passes_its_tests_is_not_set_aside_...`."""
    job = Job(3, lambda replica, *_: 0.5 if (replica, job.step) == (0, PATROL_STEPS) else 1.0)
    patrol(job)
    assert outcomes(job) == {0: "attributed"}


def test_a_replica_that_is_back_from_sitting_out_does_not_lose_to_a_survivors_spike():
    job = Job(2, broken(1e3, 0), is_back=True)
    job.new = {1}
    assert (job.train(witnesses=[1]), job.failed, job.losers) == ({0: 1.0}, set(), {0})


def test_a_process_that_joins_between_two_loops_with_other_numbers_does_not_count(request):
    """The seal refuses one that lacks a tensor. A plain number is the script's to track."""
    job = Job(2, broken(1.5, 1))
    job.new = {1}
    next_loop(job)
    counted = job.train()
    assert not job.losers
    assert (counted, job.failed) in (({0: 1.0, 1: 1.5}, set()), ({0: 1.0}, {1}))
    assert job.failed or job.memory.unverified
    the_rest_is_an_open_bug(request, "the new loop may read by replica")
    assert (counted, job.failed) == ({0: 1.0}, {1})


def test_nor_does_one_in_an_unverified_loop(request):
    job = Job(3, lambda by, *_: 1 + by / 2, calibrates=False)
    job.train()
    job.new, job.compute = {1}, lambda by, *_: 1 + by**2 / 4
    counted = job.train()
    assert job.memory.unverified and not job.losers and outcomes(job) == {}
    assert (counted, job.failed) in (({0: 1.0, 1: 1.25, 2: 2.0}, set()), ({0: 1.0, 2: 2.0}, {1}))
    the_rest_is_an_open_bug(request, "nothing compares it with the process that it replaces")
    assert (counted, job.failed) == ({0: 1.0, 2: 2.0}, {1})


@open_bug("only a patrol finds it, and nothing goes back to the last clean one")
def test_a_small_error_between_two_patrols_does_not_stay_in_the_weights():
    job = Job(3, broken(1.05, 1))
    assert job.train() == sound(3)


@open_bug("no spare is asked for a third result")
def test_a_small_error_in_one_of_two_replicas_ends_once_a_patrol_has_seen_it():
    job = Job(2, broken(1.25, 1))
    patrol(job), patrol(job)
    assert set(job.train().values()) == {1.0}


@open_bug("it looks like a bad batch")
def test_the_error_of_a_replica_that_trains_alone_is_not_applied():
    job = Job(3, broken(1e3, 0))
    job.replicas = range(1)
    assert 1e3 not in job.train().values()


@open_bug("the odd replica is never tried on other hosts")
def test_an_error_from_the_first_step_on_is_not_applied_all_run():
    job = Job(3, broken(10.0, 1), calibrates=False)
    job.train(), patrol(job), patrol(job)
    assert set(job.train().values()) == {1.0}


@pytest.mark.parametrize(("replicas", "error"), [(1, 1e3), (3, 1.05)], ids=["alone", "small"])
def test_an_error_that_no_twin_repeats_leaves_the_very_evidence_of_an_odd_batch(replicas, error):
    faulty, odd = Job(3, broken(error, 0)), Job(3, lambda _, of, __: error if of == 0 else 1.0)
    for job in (faulty, odd):
        job.replicas = range(replicas)
        job.train()
    assert faulty.review.twins == odd.review.twins
    for job in (faulty, odd):  # neither is blamed, and neither's step is called checked
        assert (outcomes(job), job.memory.clean_step) == ({}, 0)
        job.replicas = range(3)
        patrol(job)
    assert (outcomes(faulty), outcomes(odd)) == ({0: "attributed"}, {})


def test_either_of_two_replicas_leaves_the_same_evidence_of_a_small_error():
    """In the second job that step's batches have larger gradients, and replica 0 is too low."""
    high, low = Job(2, broken(1.25, 1)), Job(2, lambda by, *_: 1.25 * broken(0.8, 0)(by))
    patrol(high), patrol(low)
    assert high.review.twins == low.review.twins
    for job in (high, low):
        assert (outcomes(job), job.memory.unverified) == ({}, summary.PARTED)


def test_an_error_from_the_first_step_on_leaves_the_very_evidence_of_a_replica_that_differs():
    """One host is off whatever replica it runs, and the other job's script scales one loss."""
    hosts = ["h0", "broken", "h2"]
    faulty = Job(3, lambda by, *_: 10.0 if hosts[by] == "broken" else 1.0, calibrates=False)
    designed = Job(3, lambda by, *_: (1.0, 10.0, 1.0)[by], calibrates=False)
    assert faulty.train() == designed.train() == {0: 1.0, 1: 10.0, 2: 1.0}
    assert faulty.review.twins == designed.review.twins
    for job in (faulty, designed):
        assert outcomes(job) == {}
        assert job.memory.unverified == f"{summary.DIFFER}: replica 1 stands out"


def test_other_settings_in_an_unverified_loop_leave_the_very_evidence_of_an_easy_batch():
    faulty, easy = (Job(3, lambda by, *_: 1 + by / 2, calibrates=False) for _ in range(2))
    for job in (faulty, easy):
        job.train()
        job.new = {1}
    faulty.compute = lambda by, *_: 0.75 if by == 1 else 1 + by / 2
    easy.compute = lambda by, of, _: (1 + by / 2) * (0.5 if of == 1 else 1)
    faulty.train(), easy.train()
    assert faulty.review.twins == easy.review.twins


@open_bug("a broken host would give the same")
def test_a_batch_that_is_not_finite_counts_in_an_unverified_loop_as_under_ddp():
    job = Job(3, lambda by, *_: 1 + by / 2, calibrates=False)
    job.train()
    job.compute = lambda by, of, _: math.nan if by == of == 1 else 1 + by / 2
    assert 1 in job.train()
