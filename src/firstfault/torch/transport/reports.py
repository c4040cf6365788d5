"""What twins tell each other with their gradients, merged into one report on its way up a tree.

Its size does not grow with the twins, but for the few bytes that each adds of its own state.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import reduce
from operator import or_
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct

from firstfault.torch.checks import clipping, same_data
from firstfault.torch.refusal import RefusalError


class Mean(NamedTuple):
    value: float
    weight: int


Means = dict[str, Mean]


class Report(Struct, frozen=True, array_like=True, kw_only=True):
    """Of some twins, which it names by their replicas."""

    position: tuple[int, int] | None  # their loop and phase, if they have the same
    layout: int | None  # a hash of their parameters' and buffers' shapes, likewise
    kinds: bytes  # of the gradients that count
    left_alone: bytes  # by every script, since the backward pass
    changed: frozenset[int]  # parameters, since they were sent
    change: clipping.Change  # one twin's, which the others' have been held against
    clips: bool = False
    gradient: bytes  # a digest, if their data is in doubt and all that count have the same
    counted: int
    left_out: frozenset[int]  # as in a `Place`
    spoiled: frozenset[int]
    gives_buffers: tuple[int, int]  # how unfit the fittest twin is for that, and its place
    own: dict[int, bytes]  # as `Course.note_own` takes them
    since: dict[int, int]
    generation: int
    waited: frozenset[str]
    metrics: Means  # of those that count
    other_metrics: Means
    unsaved: dict[int, bool]  # by a hash of each such buffer that all have: whether any changes it

    def counts(self, replica: int) -> bool:
        return replica not in self.left_out and replica not in self.spoiled

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    def check(self) -> None:
        if self.position is None:
            raise RefusalError(
                "replicas are in different loops or phases; make the same calls of job.steps and "
                "job.phases in each"
            )
        if self.layout is None:
            raise RefusalError(
                "the tracked parameters or buffers differ in number, shape or type between "
                "replicas; build the same model in each, and give reduce() the same buffers= and "
                "sums="
            )
        same_data.compare([self.gradient] * min(self.counted, 2))
        if self.clips:
            raise RefusalError(
                "the loop clips each replica's own gradient, where DDP would clip their average; "
                "call step.reduce() after the last backward pass, and clip after that"
            )


decode = msgspec.msgpack.Decoder(Report).decode


def merge(parts: list[bytes]) -> bytes:
    some = list(map(decode, parts))
    first, positions = some[0], {each.position for each in some}
    position = first.position if len(positions) == 1 else None
    if first.layout is None or any(each.layout != first.layout for each in some):
        return msgspec.structs.replace(first, position=position, layout=None).encode()
    changes = sorted((each.change for each in some), key=lambda change: not change.factors)
    gradients = {each.gradient for each in some if each.counted}
    held = set(first.unsaved).intersection(*(each.unsaved for each in some))
    return Report(
        position=position,
        layout=first.layout,
        kinds=_by_byte(np.maximum, {each.kinds for each in some}),
        left_alone=_by_byte(np.minimum, {each.left_alone for each in some}),
        changed=reduce(or_, (each.changed for each in some)),
        change=changes[0],
        clips=any(each.clips for each in some) or clipping.shows_clipping(changes),
        gradient=gradients.pop() if len(gradients) == 1 else b"",
        counted=sum(each.counted for each in some),
        left_out=reduce(or_, (each.left_out for each in some)),
        spoiled=reduce(or_, (each.spoiled for each in some)),
        gives_buffers=min(each.gives_buffers for each in some),
        own=reduce(or_, (each.own for each in some)),
        since=reduce(or_, (each.since for each in some)),
        generation=max(each.generation for each in some),
        waited=reduce(or_, (each.waited for each in some)),
        metrics=pooled(each.metrics for each in some),
        other_metrics=pooled(each.other_metrics for each in some),
        unsaved={key: any(each.unsaved[key] for each in some) for key in held},
    ).encode()


def weighted(metrics: dict[str, float], weights: dict[str, int]) -> Means:
    return {name: Mean(value, weights.get(name, 1)) for name, value in metrics.items()}


def values(means: Means) -> dict[str, float]:
    return {name: each.value for name, each in means.items()}


def pooled(some: Iterable[Means]) -> Means:
    given = defaultdict(list)
    for means in some:
        for name, each in means.items():
            given[name].append(each)
    return {name: _mean(means) for name, means in given.items()}


def _mean(means: Sequence[Mean]) -> Mean:
    """Of equal values it is exactly that value."""
    weight = sum(each.weight for each in means)
    if len({each.value for each in means}) == 1:
        return Mean(means[0].value, weight)
    return Mean(sum(each.value * each.weight for each in means) / weight, weight)


def _by_byte(operation: np.ufunc, rows: set[bytes]) -> bytes:
    if len(rows) == 1:
        return rows.pop()
    return bytes(reduce(operation, (np.frombuffer(row, np.uint8) for row in rows)))
