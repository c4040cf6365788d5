"""Where in a replica an error began. Activations carry it to every rank, and so to every gradient.

In a test, each rank keeps a *trace* of each result: a sketch of every tensor that it sends to the
rest of its replica or receives from it, in the order of its script. It holds its own traces against
two of its twins'. If all that it had received matched, and then what it sent or its gradient
differed, that is an *onset*.

An input must match as closely as the twins' match each other, which is exactly if their kernels
repeat. So no error can slip in under a tolerance, and grow in the rank that it reached.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from firstfault.evidence.comparisons import APART_TIMES, GRADIENT, MATCH_TIMES, Onset
from firstfault.rank.numbers.measures import Array, Measure, distances


class Crossing(NamedTuple):
    way: Literal["sent", "received", "unseen"]  # after the last, it may have received anything
    operation: str
    elements: int = 0
    not_finite: int = 0  # of those. The sketch takes them as zeros


class Trace(Struct, frozen=True, array_like=True):
    of: int  # whose batch it was
    crossings: tuple[Crossing, ...]
    crossed: bytes  # a `Measure` with a row for each
    gradient: bytes


def find(
    rank: int, own: Sequence[Trace], twins: Sequence[Trace], floor: float, noise: Array
) -> frozenset[Onset]:
    """`noise` is that of the gradient's tensors."""
    found: set[Onset] = set()
    for trace in own:
        if pairs := list(combinations([each for each in twins if each.of == trace.of], 2)):
            pair = min(pairs, key=lambda pair: _apart(*pair).max(initial=0.0))
            found.update(_first(rank, trace, pair, floor, noise))
    return frozenset(found)


def _first(
    rank: int, own: Trace, pair: tuple[Trace, Trace], floor: float, noise: Array
) -> Iterator[Onset]:
    if len({tuple(each[:3] for each in trace.crossings) for trace in (own, *pair)}) > 1:
        return  # they have not run the same operations
    apart, between = np.minimum(*(_apart(own, each) for each in pair)), _apart(*pair)
    inputs, worst, sound = 0, 0.0, 0.0
    for at, (way, operation, _, _) in enumerate(own.crossings):
        if way == "unseen" or between[at] > APART_TIMES * max(floor, noise.max(initial=0.0)):
            return
        sound = max(sound, float(between[at]))
        if way == "received":
            inputs, worst = inputs + 1, max(worst, float(apart[at]))
            if worst > MATCH_TIMES * sound:
                return
        elif apart[at] > APART_TIMES * (least := max(floor, sound)):
            yield Onset(rank, own.of, operation, float(apart[at]), least, inputs, worst, sound)
            return
    ours, one, other = (Measure.decode(each.gradient) for each in (own, *pair))
    noise = np.maximum(noise, distances(one, other))
    with np.errstate(invalid="ignore"):
        excess = np.nan_to_num(distances(ours, one) / noise, posinf=np.inf)
    if own.crossings and excess.max(initial=0.0) > APART_TIMES:
        least = float(noise[excess.argmax()])
        yield Onset(
            rank, own.of, GRADIENT, least * float(excess.max()), least, inputs, worst, sound
        )


def _apart(one: Trace, other: Trace) -> Array:
    """For each crossing, as a share of the smaller norm."""
    if len(one.crossings) != len(other.crossings):
        return np.array([np.inf])
    a, b = Measure.decode(one.crossed), Measure.decode(other.crossed)
    with np.errstate(all="ignore"):
        gaps = np.where(
            (a.sketch == b.sketch) | (np.isnan(a.sketch) & np.isnan(b.sketch)),
            0.0,
            a.sketch - b.sketch,
        )
        norms = np.maximum(np.minimum(a.norms, b.norms), np.finfo(np.float32).tiny)
        shares = np.nan_to_num(np.linalg.norm(gaps, axis=1) / norms, nan=np.inf, posinf=np.inf)
    is_alike = [x == y for x, y in zip(one.crossings, other.crossings, strict=True)]
    return np.where(is_alike, shares, np.inf)
