"""A rank has an onset only if what it gave out differed before anything that it took in did."""

import numpy as np
import pytest

from firstfault.rank.numbers.measures import SUMS, Measure
from firstfault.rank.numbers.onsets import Crossing, Trace, find

FLOOR = 1e-3
WAYS = ("received", "sent", "received", "sent")


def trace(*errors, ways=WAYS, not_finite=-1):
    """Each crossing's error, and then the gradient's."""
    rows = np.outer(1 + np.array(errors or [0.0] * 5), np.full(SUMS, 1 / 8))
    parts = [Measure(np.ones(len(r)), np.ones(len(r)), r).encode() for r in (rows[:-1], rows[-1:])]
    crossings = (Crossing(way, f"op{at}", 8, int(at == not_finite)) for at, way in enumerate(ways))
    return Trace(1, tuple(crossings), *parts)


def onsets(own, *twins):
    found = find(7, [own], twins or [trace(), trace()], FLOOR, np.array([FLOOR]))
    return [(each.operation, each.inputs) for each in found]


@pytest.mark.parametrize(
    ("own", "expected"),
    [
        (trace(), []),
        (trace(0, 0.05, 9, 9, 9), [("op1", 1)]),
        (trace(0, 0, 0, 0.05, 0), [("op3", 2)]),
        (trace(0, 0, 0, 0, 0.05), [("gradient", 2)]),
        (trace(not_finite=1), [("op1", 1)]),
        (trace(0, 9, 9, 9, 9, not_finite=0), []),
        (trace(0, 0, 9, 9, 9), []),
        (trace(1e-6, 9, 9, 9, 9), []),
    ],
    ids=[
        "sound", "its own error comes back", "only what it sends", "only its gradient",
        "it sends one NaN", "it gets one", "downstream", "a tiny error grows in it",
    ],
)  # fmt: skip
def test_an_onset_needs_inputs_that_matched(own, expected):
    assert onsets(own) == expected


def test_where_kernels_do_not_repeat_inputs_match_as_closely_as_the_twins_do():
    twins = trace(), trace(*[1e-4] * 5)
    assert onsets(trace(2e-4, 0.05, 0, 0, 0), *twins) == [("op1", 1)]
    assert onsets(trace(1e-3, 0.05, 0, 0, 0), *twins) == []


def test_there_is_none_after_what_could_not_be_compared():
    wrong, blind = (0, 0, 0, 9, 9), ("unseen", *WAYS[1:])
    assert onsets(trace(*wrong, ways=blind), *[trace(ways=blind)] * 2) == []
    assert onsets(trace(*wrong), trace(), trace(5, 0, 0, 0, 0)) == []
    assert onsets(trace(*wrong, ways=("sent",) * 4)) == []
    assert onsets(trace(*wrong), trace()) == []
