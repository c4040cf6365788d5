"""Each usual form of a hand-written scheduler gets its numbers back, though it is not tracked."""

import dataclasses
import gc

import numpy as np
import pytest

pytest.importorskip("torch")

import torch

from firstfault.torch.state import snapshot
from firstfault.torch.state.setup import Setup

FIELDS = "held", "number", ("model", object, None)
Plain = dataclasses.make_dataclass("Plain", FIELDS, namespace={"step": None})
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


def test_a_base_rate_that_is_taken_from_a_loaded_optimizer_is_the_first_runs():
    def make(optimizer, _):
        return Plain(optimizer, optimizer.param_groups[0]["lr"])

    (first, _), (second, scheduler) = build(make), build(make, rate=0.125)
    second.restore(first.changes(), may_shrink=False)
    assert scheduler.number == 0.5
