"""A rerun finishes a phase whose total was counted from `job.step`, and obeys a raised one."""

import copy
import io
import json
import pickle
import sys

import pytest

pytest.importorskip("torch")

import torch

from firstfault.torch.loop.course import Course
from firstfault.torch.loop.totals import ResumedStep, Totals
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests


@pytest.mark.parametrize("at", [25, 40])
@pytest.mark.parametrize(
    ("total", "is_the_same_loop"),
    [
        (lambda step: step + 20, True),
        (lambda step: 20 + step, True),
        (lambda step: min(step + 20, 99), True),
        (lambda step: min(step + 20, 42), True),
        (lambda step: min(42, step + 20), True),
        (lambda step: min(45, step + 20), True),
        (lambda step: min(step + 30, 42), False),
        (lambda step: max(step + 20, 99), False),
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
    assert (totals.later(Course(step=60), totals.between_loops(60) + 10), totals.doubt) == (70, "")
    assert (totals.later(Course(step=60), 70, ("cool-down", 70)), totals.doubt) == (70, "")
    totals.note_caller((lambda: (70, sys._getframe()))()[1])
    assert (totals.later(Course(step=60), 70), totals.doubt) == (70, "")
    assert Totals().first(Course(step=15, total=30, earlier_total=10), 20, 15, is_rerun=True) == 20


@pytest.mark.parametrize("item", [90, ("long", 90), {"loader": range(90)}, None])
def test_a_long_phase_that_is_added_up_gets_what_the_skipped_ones_had_added(item):
    (totals := Totals()).first(THIRD, 20, 50, is_rerun=False)
    assert totals.later(Course(step=60), 20 + 90, item) == 150
    assert bool(totals.doubt) == (item is None)


def test_so_does_one_as_long_as_the_last_after_a_shorter_first():
    (totals := Totals()).first(Course(step=20, total=31, earlier_total=15), 16, 20, is_rerun=False)
    assert (totals.later(Course(step=31), 32), totals.doubt) == (47, "")


def test_a_total_from_the_last_steps_number_stands_and_so_does_one_that_the_item_names():
    (totals := Totals()).first(Course(step=15, total=20, earlier_total=5), 15, 15, is_rerun=False)
    assert (totals.later(Course(step=20), 30, ("until", 30)), totals.doubt) == (30, "")
    assert (totals.later(Course(step=20), 20 + 15), totals.doubt) == (35, "")


@pytest.mark.parametrize(
    "caller",
    [
        lambda: (sys._getframe(), 20),
        pytest.param(
            lambda: [sys._getframe()],
            marks=pytest.mark.xfail(strict=True, reason="`done + 10` asks the same"),
        ),
    ],
)
def test_a_phase_of_twice_the_length_is_not_cut_short_in_silence(caller):
    (totals := Totals()).first(Course(step=15, total=20, earlier_total=10), 10, 15, is_rerun=False)
    totals.note_caller(caller()[0])
    assert totals.later(Course(step=20), 10 + 20) == 40


@pytest.mark.parametrize("wrapper", ["if True:{}", "def main():{}\nmain()"])
@pytest.mark.parametrize(
    ("line", "wanted"),
    [
        ("total += n", 40),
        ("total += n; print(f'{total}')", 40),
        ("total += n if n < 15 else 70 - total", 70),
        ("total += n; total = total if n < 15 else 70", 70),
        ("total = 10 + (n if n > 15 else 0)", 30),
    ],
)
def test_a_variable_that_is_only_added_to_needs_no_guess(wrapper, line, wanted):
    totals, taken = Totals(), []

    class Job:
        def steps(self, total):
            totals.note_caller(sys._getframe(1))
            second = Course(step=15, total=20, earlier_total=10)
            take = totals.later if taken else lambda _, n: totals.first(second, n, 15, False)
            taken.append(take(Course(step=20), total))

    body = f"\n total = 0\n for n in lengths:\n  {line}\n  job.steps(total)"
    exec(wrapper.format(body), {"job": Job(), "lengths": [10, 20]})
    assert (taken, totals.doubt) == ([20, wanted], "")


def test_a_step_that_the_script_tracks_has_the_digest_of_its_copy():
    assert digests.of_tree([ResumedStep(25), ResumedStep(25) + 1]) == digests.of_tree([25, 26])


@pytest.mark.parametrize("is_rerun", [False, True])
@pytest.mark.parametrize("each_time", [False, True])
def test_a_total_that_is_added_up_from_the_step_does_not_grow(is_rerun, each_time):
    totals, taken = Totals(), []

    class Job:
        step = ResumedStep(50) if is_rerun else 50

        def steps(self, total):
            totals.note_caller(sys._getframe(1))
            first = not taken and totals.first(THIRD, total, self.step, is_rerun)
            taken.append(first or totals.later(Course(step=60), total))
            self.step = 60

    top = "for _ in 1, 2:\n total = job.step" if each_time else "total = job.step\nfor _ in 1, 2:"
    exec(f"{top}\n total += 20\n job.steps(total)", {"job": Job()})
    assert taken == [60, 80]


def summed(first, lengths, is_rerun, body="total += n; job.steps(total)"):
    """By a process that resumes in the second of some phases, of steps 10 to 30."""
    totals, taken = Totals(), []

    class Job:
        def phases(self, items):
            return totals.note_phases(sys._getframe(1)) or items

        def steps(self, total):
            totals.note_caller(sys._getframe(1))
            second = Course(step=15, total=30, earlier_total=10)
            first = not taken and totals.first(second, total, 15, is_rerun)
            taken.append(first or totals.later(Course(step=30), total))

    text = f"total = {first}\nfor n in job.phases({lengths}):\n {body}"
    exec(text, {"job": Job()})
    return taken, totals


def test_a_rerun_whose_sum_lacks_a_short_first_phase_is_refused():
    with pytest.raises(RefusalError, match="skipped phases add to"):
        summed(0, [20, 20], is_rerun=True)


def test_a_sum_is_in_doubt_once_it_has_grown_by_less_than_the_jobs_phase():
    assert summed(0, [10, 20], is_rerun=False)[1].doubt
    taken, totals = summed(3, [20, 40], is_rerun=False)
    assert (taken, totals.doubt) == ([30, 70], "")


def test_one_that_grows_only_after_each_loop_is_not():
    taken, totals = summed(10, [20, 20], False, "job.steps(total); total += n")
    assert (taken, totals.doubt) == ([30, 50], "")


def test_a_total_from_the_step_stands_after_a_running_total():
    totals = summed(0, [20, 20], is_rerun=False)[1]
    assert (totals.later(Course(step=50), totals.between_loops(50) + 7), totals.doubt) == (57, "")


@pytest.mark.xfail(strict=True, raises=pickle.UnpicklingError, reason="it is a subclass of int")
def test_the_step_can_be_exported_after_a_restart_of_a_running_total():
    step = summed(0, [20, 20], is_rerun=False)[1].between_loops(50)
    torch.save({"step": step}, file := io.BytesIO())
    assert torch.load(io.BytesIO(file.getvalue())) == {"step": 50}
