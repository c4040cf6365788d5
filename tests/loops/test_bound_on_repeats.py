"""The judge of generated loops can fail on needless repeats, also where every step saves."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from tests.loops.recipe import Recipe
from tests.loops.replay import Wrong
from tests.loops.trial import Trial

DUE = [(0, 0), (0, 1), *((step, 1) for step in range(1, 12))]  # a step, and who repeats in it


def judge(folder, more, named=()):
    trial = Trial(Recipe(replicas=2, steps=12, checkpoint_steps=1), folder)
    trial.output = "".join(f"batch 0 of step {step} gives an unusual gradient" for step in named)
    notes = [
        SimpleNamespace(number=n, replica=r, process=r, is_a_check=True) for n, r in DUE + more
    ]
    trial.check_few_repeats(notes, set())


@pytest.mark.parametrize("replica", [0, 1])
def test_one_more_repeat_needs_a_false_alarm_that_the_log_names(tmp_path, replica):
    judge(tmp_path, []), judge(tmp_path, [(5, replica)], named=[5])
    with pytest.raises(Wrong, match=r"steps \[5\]"):
        judge(tmp_path, [(5, replica)], named=[6])


def test_four_false_alarms_are_too_many(tmp_path):
    with pytest.raises(Wrong):
        judge(tmp_path, [(step, 1) for step in range(4, 8)], named=range(4, 8))


@pytest.mark.parametrize(
    ("replicas", "batches", "is_due"),
    [(5, [7, 7], True), (5, [7, 8], False), (5, [7, 7, 7], False), (4, [7, 7], False)],
)
def test_only_from_five_replicas_on_may_a_pair_run_a_control(tmp_path, replicas, batches, is_due):
    trial = Trial(Recipe(replicas=replicas, steps=12, checkpoint_steps=3), tmp_path)
    notes = [
        SimpleNamespace(number=3, replica=r, process=r, batch=batch, is_a_check=True)
        for r, batch in enumerate(batches)
    ]
    with nullcontext() if is_due else pytest.raises(Wrong):
        trial.check_few_repeats(notes, set())
