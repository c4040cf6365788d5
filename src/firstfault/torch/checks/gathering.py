"""What twins tell each other of their numbers, merged up a tree so that its size stays the same.

A merge keeps a *sample* of the twins, which changes with each step, and all that are *notable*. A
rank knows that of itself, by holding its gradient against the past. The merge adds any whose
weights or common batch differ from a sampled twin's. Of the rest, only their number and the sum of
their sketches remain. If a review of that asks for anything, twins gather again, all as notable.
"""

from collections.abc import Sequence
from enum import IntEnum

import msgspec
import numpy as np
from msgspec import Struct

from firstfault.rank.numbers import comparing
from firstfault.rank.numbers.measures import Measure, from_bytes
from firstfault.rank.numbers.review import Crowd, Summary
from firstfault.torch.checks import sums

SAMPLE = 8
_SPREAD = 0x9E3779B1  # 2^32 over the golden ratio, so that a sample is from all over the job


class Depth(IntEnum):
    """How much of their state twins compare, beside the weights."""

    NONE = 0
    SMALL = 1  # after a join, whose copy has been compared whole
    WHOLE = 2


class Said(Struct, frozen=True, array_like=True):
    summary: Summary
    weights: int | None  # their digest, unless passes change them
    depth: Depth
    is_notable: bool

    @property
    def has_a_gradient(self) -> bool:
        return not (self.summary.is_witness or self.summary.is_idle)


class Gathered(Struct, frozen=True, array_like=True):
    said: dict[int, Said]  # by replica, with the sample first
    sum: sums.Part  # of all that count
    unheard: int = 0  # gradients

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @property
    def first(self) -> int:
        """A replica with a gradient. It is the same in every shard, whoever is notable there."""
        return next(iter(self.said))

    @property
    def crowd(self) -> Crowd | None:
        return Crowd(tuple(self.said)[:SAMPLE], self.unheard) if self.unheard else None


decode = msgspec.msgpack.Decoder(Gathered).decode


def merge(step: int, noise: bytes, encoded: Sequence[bytes]) -> bytes:
    parts = list(map(decode, encoded))
    said = {replica: each for part in parts for replica, each in part.said.items()}
    order = sorted(said, key=lambda r: (not said[r].has_a_gradient, (r + step) * _SPREAD % 2**32))
    kept = {replica: said.pop(replica) for replica in order[:SAMPLE]}
    firsts = {each.summary.code: each for each in reversed(kept.values())}
    for replica in order[SAMPLE:]:
        first = firsts.setdefault((each := said[replica]).summary.code, each)
        if each is first or each.is_notable or _differ(each, first, noise):
            kept[replica] = said.pop(replica)
    unheard = sum(part.unheard for part in parts) + sum(e.has_a_gradient for e in said.values())
    return Gathered(kept, sums.added([part.sum for part in parts]), unheard).encode()


def _differ(one: Said, other: Said, noise: bytes) -> bool:
    a, b = one.summary.common, other.summary.common
    if (one.weights, one.depth, len(a)) != (other.weights, other.depth, len(b)):
        return True
    if a == b:
        return False
    least = from_bytes(noise) if len(noise) == len(one.summary.norms) else 0.0
    return comparing.differ(
        Measure.decode(a), Measure.decode(b), np.maximum(least, one.summary.floor)
    )
