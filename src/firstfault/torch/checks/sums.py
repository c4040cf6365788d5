"""Whether a mean over twins is the mean of what they offered, going by one sketch of each."""

from collections.abc import Sequence
from math import inf, isfinite

import numpy as np
import torch
from msgspec import Struct

from firstfault.rank.numbers.measures import SUMS, Measure, from_bytes, to_bytes
from firstfault.torch.checks.sketches import sketch_of_all
from firstfault.torch.transport.averaging import Average

# Of the twins' mean norm. A sketch's own matrix product may round to 8 bits.
LEAST_ERROR = 0.03
ROUNDINGS = 4  # times what that many additions usually lose


class Part(Struct, frozen=True, array_like=True):
    """Totals over some twins' whole gradients."""

    gradients: int = 0
    norm: float = 0.0  # infinite if the sketch could show nothing
    sketch: bytes = to_bytes(np.zeros(SUMS))


def part_of(found: Measure, parameters: Sequence[torch.Tensor]) -> Part:
    if not found.is_finite or any(p.grad is not None and p.grad.is_sparse for p in parameters):
        return Part(1, inf)
    return Part(1, found.norm, to_bytes(found.sketch.sum(axis=0, dtype=float)))


def added(parts: Sequence[Part]) -> Part:
    with np.errstate(invalid="ignore"):
        sketch = to_bytes(np.sum([from_bytes(each.sketch) for each in parts], axis=0))
    return Part(sum(each.gradients for each in parts), sum(each.norm for each in parts), sketch)


def adds_up(given: Part, average: Average) -> bool:
    divisor = average.offer.divisor or given.gradients
    expected = from_bytes(given.sketch) / divisor
    if not (average.gradients and isfinite(given.norm) and np.isfinite(expected).all()):
        return True
    means = [average.gradients.get(at) for at in range(len(average.offer.parameters))]
    types = [torch.finfo(dtype) for dtype in {each.dtype for each in average.gradients.values()}]
    share = max(LEAST_ERROR, ROUNDINGS * max(each.eps for each in types) * given.gradients**0.5)
    elements = sum(each.numel() for each in average.gradients.values())
    underflow = max(each.tiny * each.eps for each in types) * given.gradients * elements**0.5
    limit = share * given.norm / divisor + underflow
    return bool(np.linalg.norm(sketch_of_all(means) - expected) <= limit)
