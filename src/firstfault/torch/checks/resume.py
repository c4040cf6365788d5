"""The witness of a whole job that has loaded a checkpoint, and so has no twin to be held against.

Beside a checkpoint, its writer keeps the inputs and the sketch of its own next gradient. The same
replica repeats that batch while the resumed job calibrates. A rerun may be of another script, so
it is given only the batch's number and random state, and what it finds is only reported.
"""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np
import torch
from msgspec import Struct

from firstfault.evidence.comparisons import APART_TIMES, MAX_TENSORS
from firstfault.rank.numbers.measures import Array, Measure, distances, from_bytes
from firstfault.torch import skeleton
from firstfault.torch.checks.sketches import measure
from firstfault.torch.loop.inputs import Inputs, Repeat
from firstfault.torch.refusal import RefusalError

FORMAT = 1
MAX_BYTES = 256 << 20
TRIES = 2  # so that one slip of a host ends no job


class NextStep(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    replica: int
    loop: int
    step: int
    inputs: bytes
    measure: bytes
    noise: bytes

    def encode(self) -> bytes:
        """Empty if it cannot be kept."""
        return msgspec.msgpack.encode(self) if 0 < len(self.inputs) <= MAX_BYTES else b""

    @classmethod
    def decode(cls, data: bytes | None) -> "NextStep | None":
        try:
            found = msgspec.msgpack.decode(data or b"", type=cls)
            Inputs.unpack(found.inputs), Measure.decode(found.measure)
        except (msgspec.DecodeError, skeleton.NotPlainError, ValueError, IndexError):
            return None
        return found if found.format == FORMAT else None


class Resume:
    def __init__(self, expected: NextStep, is_rerun: bool) -> None:
        self.expected, self._is_rerun = expected, is_rerun
        self._found: list[Measure] = []
        self.has_differed = False

    def repeats(self, own: Inputs) -> list[Repeat]:
        inputs = self.expected.inputs
        if self._is_rerun:  # a stream that is lent nothing gives its own items
            batch, randomness, _, _ = Inputs.unpack(inputs)
            inputs = Inputs(batch, randomness, own.own, [[] for _ in own.items]).pack()
        return [Repeat(inputs, False, self._note)] * (TRIES - len(self._found))

    def _note(self, parameters: Sequence[torch.Tensor], _: bool) -> None:
        self._found.append(measure([each.grad for each in parameters]))

    def conclude(self, noise: Array, name: Callable[[int], str]) -> str:
        """Returns a line for the log, or raises RefusalError."""
        then, step = Measure.decode(self.expected.measure), self.expected.step
        if not self._found or then.norms.shape != noise.shape:
            return f"step {step} could not be compared with the run that saved the checkpoint"
        noise = np.maximum(noise, from_bytes(self.expected.noise))
        excess = np.min([distances(then, each) / noise for each in self._found], axis=0)
        worst = np.argsort(-excess, kind="stable")[:MAX_TENSORS]
        tensors = ", ".join(name(int(at)) for at in worst if excess[at] > APART_TIMES)
        if not tensors:
            return f"step {step} gives the same gradient as in the run that saved the checkpoint"
        self.has_differed = True
        differs = f"step {step} gives other gradients for {tensors} than in the run that saved it"
        if self._is_rerun:
            return f"{differs}; that is expected only if the script or its data has changed"
        raise RefusalError(
            f"after the restart from a checkpoint, {differs}, so the script holds state that it "
            "does not track; give that to job.track, or set it by a condition on step.number that "
            "a late process also meets. Run the job again to go on from that checkpoint"
        )
