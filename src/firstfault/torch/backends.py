"""What carries the operations of a group across replicas."""

from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from typing import Any, Protocol

import torch
import torch.distributed as dist

# Stalls are for the coordinators to judge. This only ends an abandoned call that no closing
# connection has ended.
TIMEOUT = timedelta(hours=6)


class Backend(Protocol):
    """A formed group. Each operation begins at once, and returns a function that waits for it."""

    def home(self, device: torch.device) -> torch.device:
        """Where a tensor from this device must be for an operation."""

    def reduce(self, tensor: torch.Tensor) -> Callable[[], object]: ...
    def gather(self, whole: torch.Tensor, part: torch.Tensor) -> Callable[[], object]: ...
    def broadcast(self, tensor: torch.Tensor, root: int) -> Callable[[], object]: ...

    def abort(self) -> None:
        """From any thread, and without blocking."""

    def break_calls(self) -> None:
        """Ends every wait, at whatever cost to the peers."""


def form(host: str, device: Any, store: dist.Store, index: int, size: int) -> Backend:
    return Gloo(host, store, index, size)


class Gloo:
    """It sees only host memory, so no CUDA stream of the script's can matter to it."""

    def __init__(self, host: str, store: dist.Store, index: int, size: int) -> None:
        options = dist.ProcessGroupGloo._Options()
        options._devices = [dist.ProcessGroupGloo.create_device(hostname=host)]
        options._timeout, options._threads = TIMEOUT, 2
        self._group = dist.ProcessGroupGloo(store, index, size, options)

    def home(self, device: torch.device) -> torch.device:
        return torch.device("cpu")

    def reduce(self, tensor: torch.Tensor) -> Callable[[], object]:
        return _waiter(self._group.allreduce([tensor]))

    def gather(self, whole: torch.Tensor, part: torch.Tensor) -> Callable[[], object]:
        return _waiter(self._group.allgather([list(whole)], [part]))

    def broadcast(self, tensor: torch.Tensor, root: int) -> Callable[[], object]:
        return _waiter(self._group.broadcast(tensor, root))

    def abort(self) -> None:
        """Gloo's own `abort` does nothing. Its calls end when a peer closes its connections."""

    def break_calls(self) -> None:
        """A receive that times out closes all of a group's connections."""
        for peer in set(range(self._group.size())) - {self._group.rank()}:
            with suppress(RuntimeError):
                self._group.recv([torch.empty(1)], peer, 0).wait(timedelta(milliseconds=1))


def _waiter(work: Any) -> Callable[[], object]:
    return lambda: work.wait()
