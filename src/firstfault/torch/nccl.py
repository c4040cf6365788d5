"""A group across replicas whose gradients stay on the GPU. Gloo carries the rest.

What NCCL does, and what follows from it:

- An aborted operation looks successful, and leaves garbage. So a group is marked as over before it
  is aborted, and no result is taken from a group that is over.
- A peer that stops while a communicator forms hangs the others, with no way out. So forming has a
  thread that can be left behind. A joiner copies the state meanwhile, and the others compute.
- Aborting takes half a second, so it has a thread too.
- PyTorch ends a process whose communicator has failed, unless it is told not to.
"""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import torch
import torch.distributed as dist

from firstfault.job.spec import Job
from firstfault.torch.backends import TIMEOUT, Gloo, Wait
from firstfault.wire.network import bind
from firstfault.wire.peers import Address, is_loopback, parse_address

ABORT_WAIT_S = 2.0
SUCCESS = 0  # of c10d::ErrorType


def is_available() -> bool:
    return bool(dist.is_nccl_available() and torch.cuda.device_count())


def outlive_failures() -> None:
    """Before any communicator exists. A replica whose own one fails is replaced by its agents."""
    os.environ.update(
        TORCH_NCCL_ASYNC_ERROR_HANDLING="0",
        TORCH_NCCL_ENABLE_MONITORING="0",
        TORCH_NCCL_DUMP_ON_TIMEOUT="0",
    )


def allow_shared_gpus(job: Job, rank: int, host: str) -> None:
    """NCCL lets ranks share a GPU only if it takes them to be on different hosts."""
    if is_loopback(host) and torch.cuda.device_count() < job.ranks:
        own = {"NCCL_HOSTID": f"rank{rank}", "NCCL_SOCKET_IFNAME": "lo", "NCCL_IB_DISABLE": "1"}
        os.environ.update({name: os.environ.get(name, value) for name, value in own.items()})


class Nccl:
    def __init__(self, gloo: Gloo, device: torch.device) -> None:
        self._gloo, self._device = gloo, device
        self.gather = gloo.gather
        self._group: Any = None
        self._trouble = ""  # why it cannot be used
        self._is_settled = threading.Event()  # it has formed, or it never will
        self._lock = threading.Lock()
        self._aborting: threading.Thread | None = None
        listener = bind(Address(gloo.host, 0)) if gloo.index == 0 else None
        own = Address(gloo.host, listener.getsockname()[1]) if listener else ""
        store = parse_address(gloo.exchange(str(own).encode())[0].decode(), 0)
        descriptor = listener.detach() if listener else None
        threading.Thread(target=self._form, args=[store, descriptor], daemon=True).start()

    def home(self, device: torch.device) -> torch.device:
        return device if device == self._device else self._gloo.home(device)

    def reduce(self, tensor: torch.Tensor) -> Wait:
        if tensor.device != self._device:
            return self._gloo.reduce(tensor)
        return self._begin(lambda group: group.allreduce([tensor]))

    def broadcast(self, tensor: torch.Tensor, root: int) -> Wait:
        if tensor.device != self._device:
            return self._gloo.broadcast(tensor, root)
        return self._begin(lambda group: group.broadcast(tensor, root))

    def abort(self) -> None:
        with self._lock:
            self._trouble = self._trouble or "the group was given up"
            self._is_settled.set()
            group, self._group = self._group, None
            if group is not None:
                self._aborting = threading.Thread(target=_abort, args=[group], daemon=True)
                self._aborting.start()

    def break_calls(self) -> None:
        self._gloo.break_calls()
        if self._aborting:
            self._aborting.join(ABORT_WAIT_S)

    def _begin(self, launch: Callable[[Any], Any]) -> Wait:
        """The operation follows the caller's stream, which does not wait for it in turn."""
        self._is_settled.wait()
        if (group := self._group) is None or self._trouble:
            raise RuntimeError(self._trouble)
        work, ended = launch(group), torch.cuda.Event(blocking=True)
        with torch.cuda.stream(self._stream):
            work.wait()
            ended.record(self._stream)

        def wait() -> None:
            ended.synchronize()
            if self._trouble or int(group.get_error()) != SUCCESS:
                raise RuntimeError(self._trouble or "NCCL reports an error")

        return wait

    def _form(self, address: Address, listener: int | None) -> None:
        try:
            torch.cuda.set_device(self._device)
            self._stream = torch.cuda.Stream(self._device)
            serves = listener is not None
            store = dist.TCPStore(*address, None, serves, TIMEOUT, False, master_listen_fd=listener)
            options = dist.ProcessGroupNCCL.Options()
            options._timeout = TIMEOUT
            group = dist.ProcessGroupNCCL(store, self._gloo.index, self._gloo.size, options)
            group.eager_connect_single_device(self._device)
        except RuntimeError as error:
            self._trouble = self._trouble or f"NCCL could not form the group: {error}"
        else:
            with self._lock:
                self._group = group
            if self._trouble:
                self.abort()
        self._is_settled.set()


def _abort(group: Any) -> None:
    with suppress(RuntimeError):
        group.abort()
