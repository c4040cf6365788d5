"""Finds an iterator over a stream that has come to keep a part of an item in hand.

Calibration shows that, unless the first items happen to divide evenly. So after a step whose items
have new sizes, each replica runs its next batch twice. With a part in hand, the gradients differ.
"""

from collections.abc import Sequence

import numpy as np
import torch

from firstfault.rank.numbers import comparing
from firstfault.rank.numbers.measures import Measure, distances
from firstfault.torch import skeleton
from firstfault.torch.checks import untracked
from firstfault.torch.checks.sketches import measure
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.inputs import Inputs, Repeat
from firstfault.torch.state import digests
from firstfault.torch.state.randomness import Randomness

MOST_LOOKS = 3  # in one lineage, since each costs a pass


class Leftovers:
    def __init__(self, point: CommitPoint, is_calibrated: bool) -> None:
        self._point, self._own, self._is_calibrated = point, point.state.own, is_calibrated
        self._sizes: set[str] = set()  # of each step's items
        self._first: tuple[int, Measure, bytes] | None = None  # a step, and what its first run left
        self.are_possible = False  # after the latest attempt on the replica's own batch

    def repeat(self, batch: int, randomness: Randomness) -> Repeat | None:
        """The first of the two runs, if it is due. A stream that is lent nothing gives its own."""
        course = self._point.course
        if course.step not in course.run_twice or (self._first and self._first[0] == course.step):
            return None
        inputs = Inputs(batch, randomness, self._own.at_top(), [[] for _ in self._own.streams])
        return Repeat(inputs.pack(), False, self._note)

    def end(self, parameters: Sequence[torch.Tensor]) -> None:
        """In `reduce()`, on the replica's own batch."""
        course, wrapped = self._point.course, [s for s in self._own.streams if s.is_wrapped]
        if self._first and self._first[0] == course.step:
            if self._first[2] != self._digest():
                raise untracked.changed_early()
            if wrapped and _differs(self._first[1], parameters):
                raise untracked.in_hand()
        self.are_possible = False
        if wrapped and len(course.run_twice) < MOST_LOOKS:
            leaves = skeleton.leaves([each.taken() for each in wrapped])
            sizes = repr([_size(leaf) for _, leaf in leaves])
            is_first = self._is_calibrated and not self._sizes
            self.are_possible = not (is_first or sizes in self._sizes)
            if len(self._sizes) <= MOST_LOOKS:
                self._sizes.add(sizes)

    def _note(self, parameters: Sequence[torch.Tensor], _: bool) -> None:
        self._first = self._point.course.step, measure([p.grad for p in parameters]), self._digest()

    def _digest(self) -> bytes:
        with self._point.whole_state():
            return digests.of_tree(self._point.state.without_buffers())


def _size(leaf: object) -> object:
    return len(leaf) if isinstance(leaf, str | bytes) else getattr(leaf, "shape", None)


def _differs(first: Measure, parameters: Sequence[torch.Tensor]) -> bool:
    second, parts = measure([each.grad for each in parameters]), map(skeleton.local, parameters)
    if not (first.is_finite and second.is_finite):  # which the screen looks into
        return False
    if all(each.is_cpu and each.element_size() >= 4 for each in parts):
        return comparing.differ(first, second, np.array(comparing.EXACT_NOISE))
    return comparing.is_too_noisy(distances(first, second))
