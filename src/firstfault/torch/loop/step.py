"""One attempt at a step, as the script sees it."""

from collections.abc import Callable, Iterable, Sequence
from types import TracebackType

import torch


class Interrupted(Exception):
    """This attempt has been dropped. `with step:` catches this; let it pass."""

    __module__ = "firstfault.torch"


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
        self.reduced = self.dropped = self.ended = self.committed = False

    @property
    def batch(self) -> int:
        """The number of the batch that this replica is to read."""
        self.batch_was_asked_for = True
        return self._batch

    @property
    def members(self) -> tuple[int, ...]:
        return tuple(self.batches)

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
