"""A gradient's measures as plain arrays, and how far apart two gradients are."""

from typing import Any, NamedTuple, TypeAlias

import numpy as np

SUMS = 64  # in each tensor's sketch
# A tensor whose true gradient is zero holds only rounding errors, which never agree. So none is
# taken to be smaller than this share of an average one.
LEAST_SHARE = 0.01

Array: TypeAlias = np.ndarray[Any, np.dtype[Any]]


class Measure(NamedTuple):
    """Each has a row for each tensor."""

    norms: Array
    peaks: Array  # the largest magnitude, or not finite if any element is not
    sketch: Array

    @property
    def is_finite(self) -> bool:
        return bool(np.isfinite(self.peaks).all())

    @property
    def norm(self) -> float:
        return float(np.linalg.norm(self.norms.astype(float)))

    def encode(self) -> bytes:
        return to_bytes(np.column_stack(self))

    @classmethod
    def decode(cls, data: bytes) -> "Measure":
        rows = from_bytes(data).reshape(-1, 2 + SUMS)
        return cls(rows[:, 0], rows[:, 1], rows[:, 2:])


def to_bytes(array: Array) -> bytes:
    with np.errstate(over="ignore"):
        return np.asarray(array, "<f4").tobytes()


def from_bytes(data: bytes) -> Array:
    return np.frombuffer(data, "<f4").astype(float)


def least_norm(norms: Array) -> float:
    average = np.sqrt(np.mean(np.square(norms, dtype=float))) if len(norms) else 0.0
    return float(LEAST_SHARE * average + np.finfo(np.float32).tiny)


def floored(norms: Array) -> Array:
    """Each tensor's norm, as other things are held against it."""
    return np.asarray(np.maximum(norms.astype(float), least_norm(norms)))


def distances(one: Measure, other: Measure) -> Array:
    """For each tensor, as a share of the smaller norm. Any two that are not finite agree."""
    if not (one.is_finite and other.is_finite):
        is_odd = np.isfinite(one.peaks) != np.isfinite(other.peaks)
        return np.where(is_odd & (one.is_finite or other.is_finite), np.inf, 0.0)
    with np.errstate(all="ignore"):
        apart = np.linalg.norm(one.sketch.astype(float) - other.sketch, axis=1)
    # Sums of finite elements can overflow. Their sizes then stand in.
    apart = np.where(np.isfinite(apart), apart, np.abs(one.peaks.astype(float) - other.peaks))
    return np.asarray(apart / np.minimum(floored(one.norms), floored(other.norms)))


def distance(one: Measure, other: Measure) -> float:
    """The same for whole gradients."""
    if not (one.is_finite and other.is_finite):
        return np.inf if one.is_finite or other.is_finite else 0.0
    smaller = np.minimum(floored(one.norms), floored(other.norms))
    whole = min(one.norm, other.norm) + float(np.finfo(np.float32).tiny)
    return float(np.linalg.norm(distances(one, other) * smaller) / whole)
