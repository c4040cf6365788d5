"""A new process finds the call of `steps` that its job is in, whatever else its script does."""

import sys
import weakref

import pytest

pytest.importorskip("torch")

from firstfault.torch.calls import Call, Search
from firstfault.torch.course import Course
from firstfault.torch.phases import Phases


def calls_of(script, *arguments):
    calls = []

    def steps(total, name):
        frame = sys._getframe(1)
        near = type("Frame", (), {key: getattr(frame, key) for key in dir(frame) if key[0] == "f"})
        near.f_back = None  # or this test's own lines would count
        calls.append((Call.at(near, total, 0), name))

    script(steps, *arguments)
    return calls


def found(theirs, ours):
    search = Search([call for call, _ in theirs])
    for call, name in ours:
        search.note(call)
        if search.is_at_latest(is_same_script=True):
            return name
    return None


def same_total(steps, skips_first=False):
    if not skips_first:
        steps(130, "first")
    steps(130, "second")


def stops_early(steps, epochs):
    for epoch in range(1, epochs + 1):
        steps(60 * epoch, f"epoch {epoch}")
    steps(600, "tuning")


def one_budget(steps, first, end):
    for epoch in range(first, end):
        steps(1000, f"epoch {epoch}")


def own_files(steps, replica, epochs):
    for file in range(replica, 2 * epochs, 2):
        steps(10 + file // 2 * 10, f"epoch {file // 2}")


def branches(steps, epochs, leads):
    for epoch in range(epochs):
        if epoch < leads:
            steps(10 + 10 * epoch, f"epoch {epoch}")
        else:
            steps(10 * epoch + 10, f"epoch {epoch}")


def tasks(steps, count, done=0):
    for task in "abcd"[done:count]:
        steps(1000, task)


@pytest.mark.parametrize(
    ("script", "the_jobs", "a_new_ones", "wanted"),
    [
        (same_total, [], [], "second"),
        (same_total, [], [True], "second"),
        (stops_early, [2], [10], "tuning"),
        (stops_early, [5], [1], "tuning"),
        (one_budget, [0, 4], [0, 9], "epoch 3"),
        (one_budget, [0, 4], [3, 9], "epoch 3"),
        (tasks, [3], [4], "c"),
        (tasks, [2], [4, 1], "b"),
        (branches, [3, 9], [5, 1], "epoch 2"),
        (own_files, [0, 3], [1, 5], "epoch 2"),
    ],
)
def test_only_the_jobs_latest_call_is_taken_for_it(script, the_jobs, a_new_ones, wanted):
    assert found(calls_of(script, *the_jobs), calls_of(script, *a_new_ones)) == wanted


def test_an_edited_script_is_followed_by_its_totals():
    def edited(steps):
        steps(130, "first")
        steps(130, "second")

    assert found(calls_of(same_total), calls_of(edited)) == "second"


def test_a_released_checkpoint_names_its_loop_by_total_and_phase():
    course = Course.decode(Course(step=25, total=30, phase=5).encode())
    assert course.calls == (Call(30, 3),)


def test_looking_at_the_scripts_counters_keeps_nothing_alive():
    class Large:
        pass

    held = Large()
    seen = weakref.ref(held)
    for _epoch in range(1):
        Call.at(sys._getframe(), 10, 0)
        held = None
    assert seen() is None


def test_a_break_out_of_phases_is_counted_even_if_the_iterator_has_a_name():
    phases = Phases()
    named = phases.through(range(9), lambda: "run")
    next(named), next(named)
    later = phases.through(range(9), lambda: "run")
    next(later)
    named.close()
    assert (phases.counts, phases.edges) == ((2, 1), 5)
