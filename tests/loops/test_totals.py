"""A rerun finishes a phase whose total was counted from `job.step`, and obeys a raised one."""

import copy
import json

import pytest

pytest.importorskip("torch")

from firstfault.torch.loop.course import Course
from firstfault.torch.loop.totals import ResumedStep, Totals
from firstfault.torch.refusal import RefusalError


@pytest.mark.parametrize("at", [25, 40])
@pytest.mark.parametrize(
    ("total", "is_the_same_loop"),
    [
        (lambda step: step + 20, True),
        (lambda step: 20 + step, True),
        (lambda step: min(step + 20, 99), True),
        pytest.param(
            lambda step: min(step + 20, 42),
            True,
            marks=pytest.mark.xfail(strict=True, reason="it looks just like a raised total"),
        ),
        (lambda step: (step + 20, 45)[1], False),
        (lambda step: step + 30, False),
        (lambda step: 45 if step < 40 else 60, False),
        (lambda step: step + (60 - step), False),
    ],
)
def test_only_the_same_count_from_a_later_step_is_the_same_loop(at, total, is_the_same_loop):
    step = ResumedStep(at)
    assert step.has_counted(20, total(step)) == is_the_same_loop


@pytest.mark.parametrize(
    "copied", [int, float, round, copy.deepcopy, lambda step: step - 0, lambda step: step + 1 - 1]
)
def test_a_total_that_may_have_been_counted_from_a_copy_is_refused(copied):
    step = ResumedStep(25)
    with pytest.raises(RefusalError, match=r"write job.steps\(job.step \+ 20\)"):
        step.has_counted(20, copied(step) + 20)
    assert not step.has_counted(20, 50)
    assert not step.has_counted(20, step + (45 - step))


def test_a_step_that_was_only_shown_or_compared_refuses_nothing():
    step = ResumedStep(25)
    assert (f"{step} {step:,}", json.dumps(step), step > 0) == ("25 25", "25", True)
    assert not step.has_counted(20, 45)


THIRD = Course(step=50, total=60, earlier_total=40, counted_from=40)


def test_totals_that_are_added_up_get_what_the_skipped_phases_had_added():
    totals = Totals()
    assert [totals.first(THIRD, 20, 50, is_rerun=False), totals.later(THIRD, 40)] == [60, 80]
    with pytest.raises(RefusalError, match="skipped phases add to"):
        Totals().first(THIRD, 20, 50, is_rerun=True)


def test_totals_that_fall_short_in_another_way_do_not_end_the_job_early():
    totals = Totals()
    assert totals.first(THIRD, 10, 50, is_rerun=False) == 60
    with pytest.raises(RefusalError, match="skipped phases add to"):
        totals.later(THIRD, 30)


def test_a_plain_total_stands_though_its_number_might_have_been_added_up():
    (totals := Totals()).first(THIRD, 20, 50, is_rerun=False)
    assert totals.later(Course(step=60), 70) == 70
    assert Totals().first(Course(step=15, total=30, earlier_total=10), 20, 15, is_rerun=True) == 20


@pytest.mark.xfail(strict=True, reason="it looks just like a plain total")
def test_a_long_phase_that_is_added_up_gets_what_the_skipped_ones_had_added():
    (totals := Totals()).first(THIRD, 20, 50, is_rerun=False)
    assert totals.later(Course(step=60), 20 + 90) == 150
