"""What carries the operations of a group across replicas.

`Trees` carries all that is in host memory. It forms first, by the twins' cards, and whatever else
the group needs then forms through it.
"""

from collections.abc import Callable, Iterable, Mapping
from datetime import timedelta
from typing import Protocol

import torch

# For PyTorch's groups and stores, since stalls are for the coordinators to judge. Its milliseconds
# must fit in 31 bits.
TIMEOUT = timedelta(days=24)

Wait = Callable[[], object]
Merge = Callable[[list[bytes]], bytes]
Exchange = Callable[[bytes], Iterable[bytes]]  # takes this rank's card, and gives everyone's


class Messages(Protocol):
    """Each call blocks, and does as that of `Twins`."""

    def combine(self, data: bytes, merge: Merge) -> bytes: ...
    def exchange(self, data: bytes) -> list[bytes]: ...
    def swap(self, parts: Mapping[int, bytes]) -> list[bytes]: ...


class Backend(Protocol):
    """A formed group. Each operation returns a function that waits for it, to be called in order.

    Any failure is a RuntimeError. A wait in host memory ends at the latest when its links are shut.
    """

    # Since when a device has been in the present operation, and otherwise infinity. A script that
    # waits for its whole device then waits for twins.
    on_device_since_s: float
    # The device has yet to come to the present operation, so no twin is holding it up.
    is_device_behind: bool

    @property
    def messages(self) -> Messages: ...

    def home(self, device: torch.device) -> torch.device:
        """Where a tensor from this device must be for an operation."""

    def reduce(self, tensor: torch.Tensor, may_round: bool = False) -> Wait:
        """Sums a contiguous tensor in place, and gives every twin the same bits.

        Its error is within twice a tree's, unless it `may_round` at each twin in turn.
        """

    def broadcast(self, tensor: torch.Tensor, root: int) -> Wait: ...

    def abort(self) -> None:
        """Frees a device. From any thread, and without blocking."""

    def close(self) -> None:
        """After an abort, once no call is under way. Returns once no thread of its own is left."""
