"""Finds a reader of a stream that keeps a part of an item in hand, which a fault would lose.

A replica runs its own batch a second time in each loop's first step, and in each patrol. Such a
reader then holds another amount than after the first run, and has given other samples.
"""

from collections.abc import Sequence

import numpy as np
import torch

from firstfault.torch.checks.updates import distance, sample
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import readers
from firstfault.torch.state.streams import Stream

PARAMETERS = 16
APART = 1e-3  # two gradients of the same samples, in 32 bits
ROUGHLY_APART = 0.25  # in fewer, or on a GPU


class Leftovers:
    def __init__(self, streams: Sequence[Stream]) -> None:
        self._streams = streams
        self._last: tuple[object, object, np.ndarray] | None = None

    def forget(self) -> None:
        """The weights have changed."""
        self._last = None

    def check(self, step: int, batch: int, parameters: Sequence[torch.Tensor]) -> None:
        """In `reduce()`, on the replica's own batch."""
        held = [readers.amounts_in(each) for stream in self._streams for each in stream.readers]
        last, self._last = self._last, None
        if not held:
            return
        gradients = [each.grad for each in parameters if each.grad is not None]
        found = sample(gradients[:: len(gradients) // PARAMETERS + 1])
        self._last = (step, batch), held, found
        is_exact = all(each.is_cpu and each.element_size() >= 4 for each in gradients)
        limit = APART if is_exact else ROUGHLY_APART
        if (
            last
            and last[0] == (step, batch)
            and last[1] != held
            and distance(last[2], found) > limit
        ):
            raise RefusalError(
                "the same items of a stream gave another gradient when they were read again, and "
                "what reads the stream keeps items between steps, so a fault would lose those; "
                "pack or split items inside the loader that job.stream is given"
            )
