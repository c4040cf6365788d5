"""Each usual form of a hand-written scheduler gets its numbers back, though it is not tracked."""

import dataclasses
import gc
from collections import deque

import numpy as np
import pytest

pytest.importorskip("torch")

import torch

from firstfault.torch.checks.updates import Update, Updates
from firstfault.torch.state import snapshot
from firstfault.torch.state.setup import Setup
from firstfault.torch.state.tracked import State

FIELDS = "held", "number", ("model", object, None)
Plain = dataclasses.make_dataclass(
    "Plain", FIELDS, namespace={"step": lambda own: own.held.param_groups[0].update(lr=own.number)}
)
Slots = dataclasses.make_dataclass("Slots", FIELDS, slots=True)


def build(make, rate=0.5):
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), rate)
    setup = Setup(lambda: list(model.parameters()), [model, optimizer])
    setup.note_loaded_rates()
    scheduler = make(optimizer, model)
    setup.find_schedulers()
    gc.collect()
    return setup, scheduler


@pytest.mark.parametrize(
    ("make", "later"),
    [
        (lambda optimizer, model: Plain(optimizer, 0, model), 7),
        (lambda optimizer, _: Plain(optimizer.param_groups, 0), 7),
        (lambda optimizer, _: Plain([optimizer], 0), 7),
        (lambda optimizer, _: Slots(optimizer, 0), 7),
        (lambda optimizer, _: Plain(optimizer, np.sqrt(4)), np.sqrt(9)),
        (lambda optimizer, _: Plain(optimizer, [0.5]), [0.25]),
        (lambda optimizer, _: Plain(optimizer, {"steps": 0}), {"steps": 7}),
    ],
)
def test_a_number_that_has_changed_comes_back(make, later):
    (first, scheduler), (second, its_scheduler) = build(make), build(make)
    scheduler.number = later
    second.restore(snapshot.unpack(snapshot.pack(first.changes())), may_shrink=False)
    assert its_scheduler.number == later


@pytest.mark.parametrize("kind", [deque, torch.tensor, np.array])
def test_so_does_one_in_a_deque_or_an_array_unless_its_holder_sets_no_rate(kind):
    for holder, wanted in ((Plain, 7), (Slots, 0)):
        pairs = [build(lambda each, _, make=holder: make(each, kind([0]))) for _ in range(2)]
        (first, scheduler), (second, its_scheduler) = pairs
        scheduler.number[0], held = 7, its_scheduler.number
        second.restore(snapshot.unpack(snapshot.pack(first.changes())), may_shrink=False)
        assert its_scheduler.number is held and held[0] == wanted


def test_a_base_rate_that_is_taken_from_a_loaded_optimizer_is_the_first_runs():
    def make(optimizer, _):
        return Plain(optimizer, optimizer.param_groups[0]["lr"])

    (first, _), (second, scheduler) = build(make), build(make, rate=0.125)
    second.restore(first.changes(), may_shrink=False)
    assert scheduler.number == 0.5


def test_a_dict_that_the_script_reads_too_is_filled_in_place():
    def make(optimizer, _):
        return Plain(optimizer, {"limit": 1})

    (first, scheduler), (second, its_scheduler) = build(make), build(make)
    scheduler.number["limit"], held = 2, its_scheduler.number
    second.restore(first.changes(), may_shrink=False)
    assert its_scheduler.number is held and held == {"limit": 2}


def test_a_trainer_with_a_step_that_sets_no_rate_keeps_its_own_numbers():
    kind = dataclasses.make_dataclass("Trainer", FIELDS, namespace={"step": lambda own: own.number})
    setup, trainer = build(lambda optimizer, model: kind(optimizer, 0, model))
    trainer.number = 1
    assert setup.changes()["counts"] == {}


def test_updates_are_not_compared_if_their_sparse_means_differ():
    def update(gradient, expected=None):
        kept, model = [], torch.nn.ParameterList([torch.zeros(2)])
        updates = Updates(lambda _, data: kept.append(data), said.append, speaks=True)
        updates.expected, model[0].grad = Update.decode(expected), gradient.to_sparse()
        now = Update(loop=1, step=0, randomness={}, shared={})
        updates.reduced(state := State([model], []), list(model), now, is_saved=True)
        model[0].data -= gradient
        updates.applied(state), updates.at_top(state)
        return kept[0]

    said = []
    update(2 * torch.ones(2), expected=update(torch.ones(2)))
    assert "unchecked" in said[0]
