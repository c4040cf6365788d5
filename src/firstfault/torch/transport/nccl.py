"""A group across replicas whose gradients stay on the GPU. Its trees carry the rest.

What NCCL does, and what follows from it:

- An aborted operation looks successful, and leaves garbage. So a group is marked as over before it
  is aborted, and no result is taken from a group that is over. A twin may be sent that garbage,
  but no step is decided without the vote of the rank that aborted.
- A peer that stops while a communicator forms hangs the others, with no way out. So it forms on
  the group's thread, which can be left behind, and makes all its connections there.
- Aborting takes half a second, so it has a thread of its own. That starts with the group, since
  Python 3.12.0 to 3.12.2 start none once the script has ended.
- Kernels of two communicators can deadlock if ranks launch them in different orders. So the
  script's own thread launches each operation, which never blocks it.
- A kernel spins until every twin has launched its own. Whoever waits for the whole device meanwhile
  waits for them, so the rank's position must say so. Until its device has come to the kernel, a
  rank waits for nobody, however far ahead its CPU is.
- It may add up in a ring, where a running sum of 16 bits rounds later twins' parts away.
- PyTorch ends a process whose communicator has failed, unless it is told not to.
"""

import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from functools import cache
from math import inf
from typing import Any

import msgspec
import torch
import torch.distributed as dist

from firstfault.job.spec import Job
from firstfault.rank.watch.cuda import SUCCESS, allow_calls_during_captures
from firstfault.torch.transport.backends import TIMEOUT, Exchange, Wait
from firstfault.torch.transport.trees import Trees
from firstfault.wire.peers import is_loopback

HIGH_PRIORITY = -1
MOST_IN_A_COARSE_RING = 16  # twins. Up to there, its error is within twice a tree's


def is_available() -> bool:
    return bool(dist.is_nccl_available() and torch.cuda.device_count())


def outlive_failures() -> None:
    """Before any communicator exists. A replica whose own one fails is replaced by its agents."""
    os.environ.update(
        TORCH_NCCL_ASYNC_ERROR_HANDLING="0",
        TORCH_NCCL_ENABLE_MONITORING="0",
        TORCH_NCCL_DUMP_ON_TIMEOUT="0",
        # After an error the watchdog sleeps four times this, a minute by default. It holds a lock
        # that each launch needs, and no abort wakes it.
        TORCH_NCCL_WAIT_TIMEOUT_DUMP_MILSEC="1",
    )
    os.environ.setdefault("NCCL_RUNTIME_CONNECT", "0")  # or a first operation waits for its peers


def allow_shared_gpus(job: Job, rank: int, host: str) -> None:
    """NCCL lets ranks share a GPU only if it takes them to be on different hosts."""
    if is_loopback(host) and torch.cuda.device_count() < job.ranks:
        own = {"NCCL_HOSTID": f"rank{rank}", "NCCL_SOCKET_IFNAME": "lo", "NCCL_IB_DISABLE": "1"}
        os.environ.update({name: os.environ.get(name, value) for name, value in own.items()})


class Nccl:
    def __init__(self, trees: Trees, device: torch.device) -> None:
        """Returns once every twin has connected."""
        self.messages, self._device = trees, device
        self.on_device_since_s, self.is_device_behind = inf, False
        self._given_up = threading.Event()
        allow_calls_during_captures()
        torch.cuda.set_device(device)
        options = dist.ProcessGroupNCCL.Options()
        options._timeout = TIMEOUT
        self._store = _Ids(trees.exchange)  # PyTorch does not keep its Python half alive
        self._group = dist.ProcessGroupNCCL(self._store, trees.index, trees.size, options)
        self._group.eager_connect_single_device(device)
        self._aborting = threading.Thread(target=self._abort, name="abort", daemon=True)
        self._aborting.start()

    def home(self, device: torch.device) -> torch.device:
        return device if device == self._device else self.messages.home(device)

    def reduce(self, tensor: torch.Tensor, may_round: bool = False) -> Wait:
        if tensor.device != self._device:
            return self.messages.reduce(tensor)
        is_coarse = tensor.dtype in (torch.bfloat16, torch.float16)
        widens = is_coarse and self.messages.size > MOST_IN_A_COARSE_RING and not may_round
        launch = self._sum_in_float32 if widens else self._group.allreduce
        return self._begin(launch, tensor, dist.AllreduceOptions())

    def _sum_in_float32(self, tensors: list[torch.Tensor], options: Any) -> None:
        """All on one stream, so each piece takes the memory that the last has given back."""
        (tensor,) = tensors
        self._group.allreduce([wide := tensor.float()], options)
        tensor.copy_(wide)

    def broadcast(self, tensor: torch.Tensor, root: int) -> Wait:
        if tensor.device != self._device:
            return self.messages.broadcast(tensor, root)
        options = dist.BroadcastOptions()
        options.rootRank = root
        return self._begin(self._group.broadcast, tensor, options)

    def abort(self) -> None:
        self._given_up.set()

    def close(self) -> None:
        self.messages.close()
        self._aborting.join()

    def _abort(self) -> None:
        self._given_up.wait()
        allow_calls_during_captures()
        with suppress(RuntimeError):
            self._group.abort()

    def _begin(self, launch: Callable[..., Any], tensor: torch.Tensor, options: Any) -> Wait:
        """The operation follows the caller's stream, which does not wait for it in turn."""
        self._check()
        stream = _stream(self._device)
        reached, ended = torch.cuda.Event(blocking=True), torch.cuda.Event(blocking=True)
        stream.wait_stream(torch.cuda.current_stream(self._device))
        reached.record(stream)
        tensor.record_stream(stream)
        options.asyncOp = False  # so that it runs on this stream, and not on one of the group's
        with torch.cuda.stream(stream):
            launch([tensor], options)
        ended.record(stream)

        def wait() -> None:
            self.is_device_behind = True
            reached.synchronize()
            self.on_device_since_s, self.is_device_behind = time.monotonic(), False
            ended.synchronize()
            self.on_device_since_s = inf
            self._check()

        return wait

    def _check(self) -> None:
        if self._given_up.is_set():
            raise RuntimeError("the group was given up")
        if self._group.get_error().value != SUCCESS:
            raise RuntimeError("NCCL reports an error")


@cache
def _stream(device: torch.device) -> Any:
    """One for all groups. PyTorch deals 32 streams in turn, so new ones would meet the script's."""
    return torch.cuda.Stream(device, HIGH_PRIORITY)


class _Ids(dist.Store):  # type: ignore[misc]
    """The store that NCCL forms through. A twin sets one id at most, and need not read any.

    PyTorch's TCPStore would ask the name servers about each connection, and wait for them.
    """

    def __init__(self, exchange: Exchange) -> None:
        super().__init__()
        self._exchange: Exchange | None = exchange
        self._values: dict[str, bytes] = {}

    def set(self, key: str, value: bytes) -> None:
        self._values[key] = value
        self._share()

    def get(self, key: str) -> bytes:
        self.wait([key])
        return self._values[key]

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        self._share()
        if missing := set(keys) - self._values.keys():
            raise RuntimeError(f"no twin has set {missing}")

    def _share(self) -> None:
        exchange, self._exchange = self._exchange, None
        for each in exchange(msgspec.msgpack.encode(self._values)) if exchange else ():
            self._values |= msgspec.msgpack.decode(each, type=dict[str, bytes])
