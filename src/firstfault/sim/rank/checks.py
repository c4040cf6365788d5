"""A simulated rank's checks on its twins' numbers, by the same review as a real rank's.

The toy model's gradient is one integer, which has no size. So each result also has a measure, drawn
from its right value, and scaled by whatever error it holds. There is no calibration.
"""

from collections.abc import Container
from math import nan
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.topology import Topology
from firstfault.rank.driver.doubt import Doubt
from firstfault.rank.fence import Sender
from firstfault.rank.numbers.comparing import ROUGH_NOISE
from firstfault.rank.numbers.losses import Losses
from firstfault.rank.numbers.measures import SUMS, Measure, to_bytes
from firstfault.rank.numbers.review import Review
from firstfault.rank.numbers.summary import Memory, Shadowing, Summary
from firstfault.sim.rank.batches import Batches

Size = Literal["nan", "spike", "quiet"]
FACTORS: dict[Size, float] = {"nan": nan, "spike": 1000.0, "quiet": 1.05}


class Error(NamedTuple):
    size: Size
    where: Literal["gradient", "weights"]
    once: bool


class _Result(Struct, frozen=True, array_like=True):
    value: int
    measure: bytes
    is_wrong: bool = False  # for the checker alone


class _Said(Struct, frozen=True, array_like=True):
    summary: Summary
    kept: dict[int, _Result]
    weights: int
    spoils: bool  # for the checker alone: its gradient counts, and is wrong


class Checks:
    def __init__(self, topology: Topology, sender: Sender) -> None:
        self._dp, self._replica = topology.job.dp, topology.replica(sender.rank)
        self.losses = Losses(topology, sender)
        self._memory = Memory(is_calibrated=True, is_trusted=True)
        self._shadowing = self._memory.shadowing  # if the latest sum is decided
        self._step = 0
        self._results: list[tuple[int, bytes]] = []
        self._kept: dict[int, _Result] = {}
        self._own, self._is_mended = _Result(0, b""), False
        self._own_error: Size | None = None
        self.is_new = self._is_back = False  # as in a `Summary`
        # Of the latest sum.
        self.is_spoiled = self.has_failed = self._is_proved = False
        self.witnesses: set[int] = set()
        # Seams for faults.
        self.error: Error | None = None
        self.bad_batches: dict[int, Size] = {}  # by step. Each is one replica's

    def begin(self) -> None:
        """On other weights than before."""
        self._results, self._kept = [], {}

    def decided(self) -> None:
        self._memory = replace(self._memory, shadowing=self._shadowing)
        self.is_new &= not self._is_proved

    @property
    def is_on_trial(self) -> bool:
        """It has the job's state, but has yet to show that it trains alike."""
        return self.is_new and not self._is_back

    def copied(self, has_trained: bool, has_missed: bool) -> None:
        self._is_back = has_trained and (self._is_back or not self.is_new)
        self.is_new |= has_missed or not has_trained

    def dump(self) -> bytes:
        return msgspec.msgpack.encode(self._memory.shadowing)

    def load(self, data: bytes) -> None:
        self._shadowing = msgspec.msgpack.decode(data, type=Shadowing)
        self._memory = replace(self._memory, shadowing=self._shadowing)

    def forget(self, replicas: Container[int]) -> None:
        """Their shares may have changed. Its own latest result stands."""
        self._results = [each for each in self._results if each[0] not in replicas]
        self._kept = {of: each for of, each in self._kept.items() if of not in replicas}
        if self._replica in replicas:
            self._results.append((self._replica, self._own.measure))

    def computed(self, step: int, of: int, right: int, is_odd: bool, adds: bool = False) -> int:
        """Returns what the GPU gave. A quiet error is too small to show in the toy model.

        If it `adds` to its own gradient, `right` is the new total, and an earlier error stays.
        """
        self._step = step
        bad, error = self.bad_batches.get(step), self._strike("gradient")
        error = error or (self._own_error if adds and not self._is_mended else None)
        factor = FACTORS[bad] if bad and is_odd else 1.0
        sketch = np.random.default_rng(right).normal(size=(1, SUMS))
        sketch *= factor * (FACTORS[error] if error else 1.0)
        measure = Measure(np.linalg.norm(sketch, axis=1), np.abs(sketch).max(axis=1), sketch)
        result = _Result(right + (error in ("nan", "spike")), measure.encode(), bool(error))
        self._results.append((of, result.measure))
        if of == self._replica:
            self._own, self._own_error, self._is_mended = result, error, False
        else:
            self._kept[of] = result
        return result.value

    def drop_own(self) -> None:
        """Its share is about to change."""
        self._results = [each for each in self._results if each[0] != self._replica]

    def may_train_alone(self, step: int) -> bool:
        return not self.losses.bars_training_alone(step, self._memory)

    def updated(self, weights: int) -> int:
        return weights + bool(self._strike("weights"))

    def say(
        self, doubt: Doubt, weights: int, batches: Batches, present: tuple[int, ...]
    ) -> dict[int, bytes]:
        own, is_shadow = Measure.decode(self._own.measure), batches.shadows(present)
        counts = batches.counts(present) and self._replica not in doubt.left_out
        summary = Summary(
            to_bytes(own.norms), to_bytes(own.peaks), ROUGH_NOISE,
            self._shown(doubt, batches, present), tuple(self._kept),
            is_new=self.is_new, is_back=self._is_back, is_witness=batches.is_witness,
            is_mended=self._is_mended, standing=self.losses.standing(self._step),
            slips=self.losses.slips(self._step),
            is_idle=not batches.share, is_shadow=is_shadow,
            principal=batches.principal if is_shadow else -1,
        )  # fmt: skip
        said = _Said(summary, self._kept, weights, counts and self._own.is_wrong)
        return {self._replica: msgspec.msgpack.encode(said)}

    def _shown(
        self, doubt: Doubt, batches: Batches, present: tuple[int, ...]
    ) -> tuple[tuple[int, bytes], ...]:
        """A witness's own results are of the batch of the last step's lowest replica."""
        own = self._replica
        results = self._results if doubt.repeats else [(own, self._own.measure)]
        if batches.is_witness:
            named = ((batches.principal if of == own else of, each) for of, each in results)
            return tuple(each for each in named if each[0] >= 0)
        return tuple(results) if doubt.repeats or batches.is_compared(present) else ()

    def review(self, step: int, told: dict[int, bytes], known: Doubt) -> tuple[Doubt, int]:
        """Returns what it doubts, and the gradient to offer from now on."""
        said = {r: msgspec.msgpack.decode(told[r], type=_Said) for r in sorted(told)}
        self.is_spoiled = any(each.spoils for each in said.values())
        if len(set((weights := {r: each.weights for r, each in said.items()}).values())) > 1:
            self.losses.note_weights(weights, step, self._memory)
            return replace(known, sums=known.sums + 1), self._own.value
        review = Review(step, {r: each.summary for r, each in said.items()}, self._memory, known)
        batches = {replica: step * self._dp + replica for replica in said}
        self.losses.note(review, step, batches, lambda _: "weight")
        self.witnesses = {r for r, each in said.items() if each.summary.is_witness}
        self._is_proved = self._replica in review.proved
        has_a_second_try = self._is_back and self._replica in self.witnesses
        self.has_failed = self._replica in review.failed and not has_a_second_try
        if (twin := review.mends.get(self._replica)) is not None:
            self._own, self._is_mended = said[twin].kept[self._replica], True
        if review.doubt == known:  # it keeps nothing else, since no joiner would be sent it
            self._memory = replace(self._memory, clean_step=review.memory.clean_step)
            self._shadowing = review.memory.shadowing
        return review.doubt, self._own.value

    def _strike(self, where: str) -> Size | None:
        if (error := self.error) is None or error.where != where:
            return None
        self.error = None if error.once else error
        return error.size
