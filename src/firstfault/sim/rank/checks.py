"""A simulated rank's checks on its twins' numbers, by the same review as a real rank's.

The toy model's numbers are integers, which have no size. So each also has a measure, drawn from its
right value and moved by the *errors* that it holds. Errors travel with what a rank sends, as they
do in activations. Calibration is a part of starting, and a witness is only charged, in `goodput`.

Sound gradients are all of one size. So as a rule twins' reports are equal, and travel as one, and
the ranks of a process share one review. That lets a job of any size check every step.
"""

import copy
from collections.abc import Iterable, Mapping
from functools import lru_cache
from math import nan
from typing import Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.topology import Topology
from firstfault.rank.driver.core import Driver
from firstfault.rank.driver.doubt import Doubt, Repeat
from firstfault.rank.numbers import onsets
from firstfault.rank.numbers.alone import Alone
from firstfault.rank.numbers.comparing import ROUGH_NOISE
from firstfault.rank.numbers.losses import Losses
from firstfault.rank.numbers.measures import SUMS, Array, Measure, to_bytes
from firstfault.rank.numbers.onsets import Crossing, Trace
from firstfault.rank.numbers.review import LOOK, Memory, Review, Summary
from firstfault.rank.numbers.screen import History
from firstfault.sim.rank.messages import Errors, Size

SHARES: dict[Size, float] = {"nan": nan, "spike": 1000.0, "quiet": 0.05}  # of the norm
DATA = -1  # in place of the rank that made an error

T = TypeVar("T")


class Error(NamedTuple):
    size: Size
    where: Literal["gradient", "weights"]
    once: bool


class _Result(Struct, frozen=True, array_like=True):
    right: int = 0
    errors: Errors = frozenset()  # with the data's own

    @property
    def is_wrong(self) -> bool:
        return any(by != DATA for by, _ in self.errors)

    @property
    def excess(self) -> int:
        """Over the right value. A quiet error is too small to show in the toy model."""
        return any(by != DATA and size != "quiet" for by, size in self.errors)

    @property
    def value(self) -> int:
        return self.right + self.excess

    @property
    def measure(self) -> Measure:
        return _measure(self.right, self.errors)

    @property
    def size(self) -> tuple[float, bytes, bytes]:
        return _size(self.right if self.errors else 0, self.errors)


class _Said(Struct, frozen=True, array_like=True):
    summary: Summary
    kept: dict[int, _Result]
    weights: int
    traces: list[Trace]
    memory: bytes  # which a real joiner is sent with its copy
    remembers: int  # the steps before this one
    offered: _Result  # less its right value


_encode = msgspec.msgpack.Encoder().encode
_memory = lru_cache(maxsize=16)(msgspec.msgpack.Decoder(Memory).decode)
_decode = lru_cache(maxsize=1024)(msgspec.msgpack.Decoder(_Said).decode)


class Checks:
    def __init__(self, topology: Topology, driver: Driver) -> None:
        self._driver, self._dp = driver, topology.job.dp
        self._rank, self._replica = driver.sender.rank, driver.replica
        self.losses = Losses(topology, driver.sender)
        saved = History(to_bytes(np.ones(2)) if driver.view.restore else b"")  # as a real one holds
        self._memory, self._remembers = Memory(is_calibrated=True, history=saved), -1
        self._review: Review | None = None
        self._control_norm: float | None = None
        self.control_step = -1
        self._own, self._is_mended = _Result(), False
        self._errors: Errors = frozenset()  # in the attempt so far
        self._crossed: list[tuple[Crossing, bytes]] = []
        self._wrecked: int | None = None  # weights that a real rank would find far too large
        self.must_end, self.voided = False, 0
        self.is_spoiled = False  # the latest sum. Only the checker is told
        self.begin()
        # Seams for faults.
        self.error: Error | None = None
        self.bad_batches: dict[int, Size] = {}

    def begin(self) -> None:
        """On other weights than before."""
        self._results: list[tuple[int, _Result]] = []
        self._kept: dict[int, _Result] = {}
        self._traces: list[Trace] | None = None
        self._control: Measure | None = None
        self._common: bytes | None = b""  # None while it is being computed

    def begin_patrol(self, step: int) -> bool:
        """Returns whether the next attempt is on a common batch."""
        if self._review and not self._review.is_alone and self._memory.patrols(step):
            self._common = None
        return self._common is None

    def redo(self, repeats: Iterable[Repeat]) -> None:
        if self._traces is None and any(each.turn != LOOK for each in repeats):
            self._traces = []

    def sent(self, operation: str, value: int) -> Errors:
        self._strike_gradient()
        self._cross(Crossing("sent", operation), value, self._errors)
        return self._errors

    def received(self, operation: str, value: int, errors: Errors) -> None:
        self._errors |= errors
        self._cross(Crossing("received", operation), value, errors)

    def computed(self, step: int, of: int, right: int, weights: int, is_control: bool) -> int:
        """Returns what the GPU gave."""
        self._strike_gradient()
        if weights == self._wrecked:
            self._errors |= {(self._rank, "spike")}
        errors, crossed, self._errors, self._crossed = self._errors, self._crossed, frozenset(), []
        if self._common is None:
            self._common = _measure(step, errors).encode()
            return right
        bad = self.bad_batches.get(step * self._dp + of)
        result = _Result(right, errors | {(DATA, bad)} if bad else errors)
        if is_control:
            self._control = result.measure
            return result.value
        self._results.append((of, result))
        if self._traces is not None:
            crossings, rows = [each for each, _ in crossed], (row for _, row in crossed)
            found = result.measure.encode()
            self._traces.append(Trace(of, tuple(crossings), b"".join(rows), found))
        if of == self._replica:
            self._own, self._is_mended = result, False
        else:
            self._kept[of] = result
        return result.value

    def updated(self, weights: int) -> int:
        if size := self._strike("weights"):
            weights += self._rank + 1
            self._wrecked = None if size == "quiet" else weights
        return weights

    def say(self, doubt: Doubt, weights: int, since: int) -> bytes:
        _, norms, peaks = self._own.size
        is_asked = any(self._replica in each[:2] for each in doubt.repeats)
        results = [(of, each.measure.encode()) for of, each in self._results if is_asked]
        summary = Summary(
            norms, peaks, ROUGH_NOISE, tuple(results), tuple(self._kept),
            is_mended=self._is_mended, since=since, common=self._common or b"",
        )  # fmt: skip
        said = _Said(
            summary, self._kept, weights, self._traces or [], _encode(self._memory),
            self._remembers, _Result(0, self._own.errors),
        )  # fmt: skip
        return _encode(said)

    def review(self, step: int, told: Mapping[bytes, int], known: Doubt) -> tuple[Doubt, int]:
        """Returns what it doubts, and the gradient to offer from now on.

        `told` has each report with a bitmap of the replicas that gave it.
        """
        said = {who: _decode(report) for report, who in sorted(told.items(), key=_lowest)}
        latest = max(said.values(), key=lambda each: each.remembers)
        self._memory, self._review = _memory(latest.memory), None
        left_out = sum(1 << replica for replica in known.left_out)
        summed = [
            each.offered
            for who, each in said.items()
            if each.offered.errors
            for _ in _replicas(who & ~left_out)
        ]
        # If the data is not finite, no error in that step is of any account.
        is_void = any((DATA, "nan") in each.errors for each in summed)
        self.is_spoiled = any(each.is_wrong for each in summed) and not is_void
        self.voided = sum(each.excess for each in summed) * is_void
        if self._remembers < 0:
            self.losses.begin_from(self._memory)
        if len({each.weights for each in said.values()}) > 1:
            self.losses.note_weights({r: each.weights for r, each in _spread(said).items()}, step)
            self._check_weights(_spread(said), step)
            return replace(known, sums=known.sums + 1), self._own.value
        summaries = tuple([(who, each.summary) for who, each in said.items()])
        if sum(said) == 1 << self._replica:
            review = Review(step, _spread(dict(summaries)), self._memory, known, self._alone(step))
        else:
            # Step 0 would be a patrol, which is the calibration.
            review = _shared_review(max(step, 1), summaries, latest.memory, known)
        if review.was_tested:
            own, review = self._traces or [], copy.copy(review)
            others = (each for who, each in said.items() if who != 1 << self._replica)
            theirs = [trace for each in others for trace in each.traces]
            review.trace(lambda noise: onsets.find(self._rank, own, theirs, ROUGH_NOISE, noise))
        self._review = review
        named = (self._replica, *(each.of for each in review.losses))
        batches = {replica: step * self._dp + replica for replica in named}
        self.losses.note(review, self._driver.view, step, batches, lambda _: "weight")
        if review.doubt.waits:
            self._check_weights(_spread(said), step)
        if (twin := review.mends.get(self._replica)) is not None:
            self._own, self._is_mended = _spread(said)[twin].kept[self._replica], True
        return review.doubt, self._own.value

    def decided(self, step: int) -> None:
        if (review := self._review) is None:
            return
        self._memory, self._remembers = review.memory.with_saved(self._driver.checkpoint), step + 1
        self.losses.note_decided(self._memory, step)
        if not review.was_tested:
            self.control_step, self._control_norm = step, self._own.size[0]
        elif self._control:
            self._control_norm = self._control.norm

    def _alone(self, step: int) -> Alone:
        expects_twin = len(self._driver.latest.parked) < self._dp - 1
        return Alone(expects_twin, self.losses.is_suspect(step), self._control_norm, self._control)

    def _check_weights(self, said: Mapping[int, _Said], step: int) -> None:
        weights = {replica: each.weights for replica, each in said.items()}
        since = {replica: each.summary.since for replica, each in said.items()}
        is_wrecked = weights[self._replica] == self._wrecked
        self.must_end = is_wrecked and not self.losses.can_be_healed(weights, since, step)

    def _cross(self, crossing: Crossing, value: int, errors: Errors) -> None:
        if self._traces is not None:
            finite = frozenset([each for each in errors if each[1] != "nan"])
            crossing = crossing._replace(not_finite=int(finite != errors))
            self._crossed.append((crossing, _measure(value, finite).encode()))

    def _strike_gradient(self) -> None:
        if self.error and (size := self._strike("gradient")):
            self._errors |= {(self._rank, size)}

    def _strike(self, where: str) -> Size | None:
        if (error := self.error) is None or error.where != where:
            return None
        self.error = None if error.once else error
        return error.size


def _lowest(told: tuple[bytes, int]) -> int:
    return told[1] & -told[1]


def _replicas(bitmap: int) -> list[int]:
    return [replica for replica, bit in enumerate(reversed(f"{bitmap:b}")) if bit == "1"]


def _spread(by_bitmap: Mapping[int, T]) -> dict[int, T]:
    found = {replica: each for who, each in by_bitmap.items() for replica in _replicas(who)}
    return {replica: found[replica] for replica in sorted(found)}


@lru_cache(maxsize=256)
def _shared_review(
    step: int, summaries: tuple[tuple[int, Summary], ...], memory: bytes, known: Doubt
) -> Review:
    return Review(step, _spread(dict(summaries)), _memory(memory), known)


@lru_cache(maxsize=16)
def _size(right: int, errors: Errors) -> tuple[float, bytes, bytes]:
    """Its whole norm, and its tensors' norms and peaks as a summary has them."""
    found = _measure(right, errors)
    return found.norm, to_bytes(found.norms), to_bytes(found.peaks)


def _measure(right: int, errors: Errors) -> Measure:
    """No two GPUs err alike."""
    sketch = _direction(right) + sum(
        SHARES[size] * _direction(right, by + 2) for by, size in sorted(errors)
    )
    return Measure(np.linalg.norm(sketch, axis=1), np.abs(sketch).max(axis=1), sketch)


def _direction(*seed: int) -> Array:
    return np.asarray(np.random.default_rng(seed).choice([-1.0, 1.0], (1, SUMS)) / SUMS**0.5)
