"""One attempt at a step, as the script sees it."""

from collections.abc import Callable
from types import TracebackType

from firstfault.torch.runtime import Interrupted


class Step:
    """If it is abandoned, the loop is given a new one."""

    def __init__(
        self,
        number: int,
        batches: dict[int, int],
        replica: int,
        reduce: Callable[[], None],
        conclude: Callable[["Step", BaseException | None], bool],
    ) -> None:
        self._reduce, self._conclude = reduce, conclude
        self.number = number  # steps applied before it
        self.batches = batches  # the number of each member's batch
        self.batch = batches[replica]
        self.reduced = False
        self.own_gradient = True  # it depends on this replica's batch alone, not on who takes part
        self.ended = False
        self.committed = False

    @property
    def members(self) -> tuple[int, ...]:
        """The replicas that take part. A block that reads this is redone if they change."""
        self.own_gradient = False
        return tuple(self.batches)

    def reduce(self) -> None:
        """Averages the gradients now, to clip them, say. Otherwise leaving the block does."""
        if not self.reduced:
            self._reduce()
            self.reduced, self.own_gradient = True, False

    def __enter__(self) -> "Step":
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, trace: TracebackType | None
    ) -> bool:
        self.ended = True
        self.committed = self._conclude(self, error)
        return error is None or isinstance(error, Interrupted)
