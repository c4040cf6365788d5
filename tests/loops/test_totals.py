"""A loop's total is the same in every process, or is refused. A rerun may raise it."""

import copy
import io
import json
import pickle
import weakref
from argparse import Namespace
from textwrap import indent

import pytest

pytest.importorskip("torch")

import torch

from firstfault.torch import Counts
from firstfault.torch.loop.course import Course
from firstfault.torch.loop.resumed_step import ResumedStep
from firstfault.torch.loop.start import _batches_then
from firstfault.torch.loop.totals import Totals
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


def test_a_step_that_the_script_tracks_has_the_digest_of_its_copy():
    assert digests.of_tree([ResumedStep(25), ResumedStep(25) + 1]) == digests.of_tree([25, 26])


@pytest.mark.xfail(strict=True, raises=pickle.UnpicklingError, reason="it is a subclass of int")
def test_the_step_that_a_rerun_reads_before_a_lone_loop_can_be_exported():
    torch.save({"step": ResumedStep(50)}, file := io.BytesIO())
    assert torch.load(io.BytesIO(file.getvalue())) == {"step": 50}


def test_a_total_from_step_and_batches_is_the_same_after_an_upgrade():
    """Before format 6, both were read as they were at the checkpoint."""
    saved = Course(step=65, batches=130, replicas=2, counted_from=50, format=5)
    assert saved.counted_from + (200 - _batches_then(saved)) // 2 == 65 + (200 - 130) // 2
    assert _batches_then(Course(step=65, batches=120, counted_from=50, batches_then=99)) == 99


def entered(top, lines, items="[10, 10, 20]", wrapper="{}", check=None, ignored=()):
    """How many loops a script has entered, and the refusal that it then got."""
    totals, tracked, loops = Totals(), [Counts(total=0)], []

    totals.ignored = ignored

    def phases(items):
        totals.note_variables(tracked)
        for item in items:
            totals.note_opening(item, tracked)
            yield item

    def steps(total):
        totals.check_not_carried(total, tracked)
        check and totals.check_is_meant(total, check, tracked)
        loops.append(total)

    body = f"{top}\nfor n in phases({items}):\n {lines}"
    text = wrapper.format(body if wrapper == "{}" else indent(body, " "))
    names = {"phases": phases, "steps": steps, "counts": tracked[0], "loops": loops}
    try:
        exec(text, names | {"__name__": "__main__", "Namespace": Namespace})
    except RefusalError as refusal:
        return len(loops), str(refusal)
    return len(loops), ""


@pytest.mark.parametrize("wrapper", ["{}", "def main():\n{}\nmain()"])
@pytest.mark.parametrize(
    ("top", "lines", "name"),
    [
        ("total = 0", "total += n; steps(total)", "total"),
        ("total = 0", "total = sum([total, n]); steps(total)", "total"),
        ("total = 10", "steps(total); total += n", "total"),
        ("end, length = 0, 6", "end += length; length *= 2; steps(end)", "end"),
        ("args = Namespace(end=0)", "args.end += n; steps(args.end)", "args.end"),
        (
            "t = type('T', (), {})(); t.at = {'a': 0}",
            "t.at['a'] += n; steps(t.at['a'])",
            "t.at['a']",
        ),
    ],
)
def test_a_carried_total_is_refused_at_the_second_loop(wrapper, top, lines, name):
    loops, refusal = entered(top, lines, wrapper=wrapper)
    assert loops == 1 and f"`{name}`" in refusal and "job.steps(job.step + length)" in refusal


@pytest.mark.parametrize(
    ("top", "lines"),
    [
        ("pass", "total = 2 * n; steps(total)"),
        ("n = 0", "steps(n)"),
        ("total = 90", "steps(total)"),
        ("seen = 0", "steps(2 * n); seen += 4 * n"),
        ("pass", "counts.total += n; steps(counts.total)"),
        ("next_save = 1000", "steps(100 * n); next_save += 1000"),
    ],
)
def test_a_total_that_a_new_process_would_have_too_is_not(top, lines):
    assert entered(top, lines, "[10, 20, 30]") == (3, "")


@pytest.mark.parametrize("items", ["[10, 10, 20]", "[1000, 1000, 2000]"])
def test_a_variable_that_only_holds_each_total_may_be_ignored(items):
    top, lines = "own = Namespace(end=0)", "own.end = sum(loops[-1:]) + n; steps(own.end)"
    assert "add 'own.end' to job.track(..., ignore=[...])" in entered(top, lines, items)[1]
    assert entered(top, lines, items, ignored=["own.end"]) == (3, "")


@pytest.mark.parametrize(
    ("top", "lines", "is_refused"),
    [
        ("total = 0", "total += n; steps(total)", True),
        ("total = 15", "total += n; steps(total)", True),
        ("counts.total = 30", "counts.total += n; steps(counts.total)", True),
        ("pass", "steps(20)", False),
        ("pass", "steps(50)", False),
    ],
)
def test_a_reruns_other_total_stands_unless_it_may_be_carried(top, lines, is_refused):
    second = Course(step=15, total=30, counted_from=10)
    assert bool(entered(top, lines, "[20]", check=second)[1]) == is_refused


def test_looking_at_the_scripts_variables_keeps_none_alive():
    def script():
        gone = weakref.ref(tensor := torch.zeros(1))
        Totals().note_variables([])
        del tensor
        return gone() is None

    assert script()
