"""One attempt at a step, as the script sees it."""

from collections.abc import Callable, Iterable, Sequence
from types import TracebackType
from typing import Any

import torch


class Interrupted(Exception):
    """This attempt has been dropped. `with step:` catches this; let it pass."""

    __module__ = "firstfault.torch"


class _OfAWitness(tuple[int, ...]):
    """The members of a step that this replica commits without being among them."""

    step: "Step"

    def index(self, replica: Any, *bounds: Any) -> int:
        if replica != self.step.replica:
            return super().index(replica, *bounds)
        self.step.has_doubled = True
        return 0

    def __reduce__(self) -> tuple[type, tuple[list[int]]]:
        """The script may keep it in its state, which must be plain."""
        return tuple, (list(self),)


class Step:
    def __init__(
        self,
        number: int,
        batch: int,
        batches: dict[int, int],
        begin: Callable[[], None],
        reduce: Callable[["Step", Sequence[torch.Tensor]], None],
        conclude: Callable[["Step", BaseException | None], None],
    ) -> None:
        self._begin, self._reduce, self._conclude = begin, reduce, conclude
        self.number = number  # steps applied before it
        self.batches = batches  # each member's. Until `reduce` returns, those that were dealt
        self._batch, self.batch_was_asked_for = batch, False
        self.shared: dict[str, float] = {}  # after `reduce`, the mean of each shared metric
        self.is_warm_up = False
        self.replica: int | None = None  # its own, once it is decided
        self.has_doubled = False  # it has taken a member's place for its own, so it shares nothing
        self.reduced = self.dropped = self.ended = self.committed = False

    @property
    def batch(self) -> int:
        """The number of the batch that this replica is to read."""
        self.batch_was_asked_for = True
        return self._batch

    @property
    def members(self) -> tuple[int, ...]:
        if self.replica is None or self.replica in self.batches:
            return tuple(self.batches)
        (members := _OfAWitness(self.batches)).step = self
        return members

    def reduce(self, buffers: Iterable[torch.Tensor] = ()) -> None:
        """Averages the gradients over the replicas, and returns once the step is decided.

        `buffers` hold gradients that are in no `.grad`, and are averaged in place.
        """
        if not (self.reduced or self.dropped):
            self._reduce(self, list(buffers))
        if self.dropped:
            raise Interrupted

    def end(self, error: BaseException | None = None) -> None:
        if not self.ended:
            self.ended = True
            self._conclude(self, error)

    def __enter__(self) -> "Step":
        self._begin()
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, trace: TracebackType | None
    ) -> bool:
        self.end(error)
        return isinstance(error, Interrupted)
