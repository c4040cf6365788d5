"""Finds a reader of a stream that keeps a part of an item in hand, which a fault would lose.

When a replica runs its own batch a second time, such a reader holds another amount than after the
first run, and has given other samples. Twins do that anyway, in each loop's first step and in each
patrol. A *second run* is asked for where they would not, or not in time: as a loop of a job with
one replica begins, and when a reader that came to the stream with empty hands no longer does,
or first stops within one more of its own loops, as in a `yield from`.

An `itertools.chain` needs no second run, since it shows what is left of the item that it holds.
"""

import math
from collections.abc import Sequence
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import torch

from firstfault.torch.checks.updates import distance, sample
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import readers
from firstfault.torch.state.streams import Stream

PARAMETERS = 16
APART = 1e-3  # two gradients of the same samples, in 32 bits
ROUGHLY_APART = 0.25  # in fewer, or on a GPU

_ADVICE = "pack or split items inside the loader that job.stream is given"

_Variable = tuple[int, int, str]  # by its stream, its reader's depth and its name
_A_LOOP: _Variable = 0, 0, ""  # stands for what has no name


class _Run(NamedTuple):
    of: tuple[int, int]  # a step, and a batch
    held: list[dict[str, int]]  # at its end
    filled: set[_Variable]  # as it came to a stream, though they had been empty there before
    taken: int  # items
    gradient: np.ndarray


class Leftovers:
    def __init__(self, streams: Sequence[Stream], has_twins: bool) -> None:
        self._streams, self._has_run_twice = streams, has_twins
        # With no twin to repeat its batches, a reader may well count them and add its own noise.
        self._measure = readers.amounts_in if has_twins else readers.sizes_in
        self._readers: dict[int, list[object]] = {}  # the latest, since not every attempt may read
        self._empty: set[_Variable] = set()
        self._cleared: set[_Variable] = set()  # a second run has found nothing wrong with them
        self._is_repeatable = False  # two runs have given one gradient
        self._first_taken = 0  # items, by the first attempt that had a reader
        self._generators: list[object] | None = None  # among that attempt's readers
        self._fewest_loops = math.inf  # that an attempt has left open in those
        self._last: _Run | None = None
        self._chains: dict[int, list[object]] = {}  # by stream, from the attempt that first read it
        self._parts_left: list[tuple[Any, int]] = []  # in those, as the last attempt ended

    @property
    def wants_a_second_run(self) -> bool:
        return self._last is not None and (bool(self._last.filled) or not self._has_run_twice)

    def forget(self) -> None:
        """The weights have changed."""
        self._last = None

    def check(self, step: int, batch: int, parameters: Sequence[torch.Tensor]) -> None:
        """In `reduce()`, on the replica's own batch."""
        self._check_chains()
        self._readers |= {at: each.readers for at, each in enumerate(self._streams) if each.readers}
        if not self._readers:
            return
        held = [self._measure(each) for some in self._readers.values() for each in some]
        gradients = [each.grad for each in parameters if each.grad is not None]
        found = sample(gradients[:: len(gradients) // PARAMETERS + 1])
        taken = sum(len(each.taken()) for each in self._streams)
        run = _Run((step, batch), held, self._filled(), taken, found)
        last, self._last, self._first_taken = self._last, run, self._first_taken or taken
        if last is None or last.of != run.of:
            return
        is_exact = all(each.is_cpu and each.element_size() >= 4 for each in gradients)
        differs = distance(last.gradient, found) > (APART if is_exact else ROUGHLY_APART)
        filled = last.filled | run.filled
        is_suspect = not self._has_run_twice or _A_LOOP in filled
        has_stocked_up = is_suspect and min(last.taken, taken) < self._first_taken
        if differs and (last.held != held or has_stocked_up or (filled and self._is_repeatable)):
            raise RefusalError(
                "the same items of a stream gave another gradient when they were read again, and "
                "what reads the stream keeps items between steps, so a fault would lose those; "
                f"{_ADVICE}"
            )
        self._has_run_twice, self._is_repeatable = True, not differs
        self._cleared |= filled
        self._last = run._replace(filled=set())

    def _check_chains(self) -> None:
        if any(parts.__length_hint__() < left for parts, left in self._parts_left):
            raise RefusalError(
                "an itertools.chain over a stream keeps items between steps, so a fault would "
                f"lose those; {_ADVICE}"
            )
        for at, stream in enumerate(self._streams):
            if at not in self._chains and stream.taken():
                self._chains[at] = readers.chains_over(stream)
        self._parts_left = readers.parts_left([*chain(*self._chains.values())])

    def _filled(self) -> set[_Variable]:
        sizes = {
            (at, depth, name): size
            for at, stream in enumerate(self._streams)
            for depth, reader in enumerate(stream.in_hand)
            for name, size in reader.items()
        }
        if self._generators is None:
            self._generators = readers.generators_of([*chain(*self._readers.values())])
        loops = readers.open_loops(self._generators)
        self._fewest_loops = min(self._fewest_loops, loops)
        sizes[_A_LOOP] = loops > self._fewest_loops
        self._empty.update(each for each, size in sizes.items() if not size)
        return {each for each in self._empty - self._cleared if sizes.get(each)}
