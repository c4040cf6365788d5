"""Sees an operation end on NCCL, whose `wait` only orders streams and proves nothing.

An asynchronous operation has a result, which PyTorch's watchdog fills in. Reading that makes no
CUDA call, keeps no tensor alive, and tells success from failure, unlike `Work.is_completed`.
A blocking operation and a replayed graph have no Work, so an event is recorded behind them.
That event also fires when a communicator is aborted, so the group's error is read after it.

An event is also recorded ahead of each operation. Until it fires, the device is still busy with
the rank's own work, and has not reached the operation.
"""

import ctypes
import os
import time
from collections.abc import Callable, Iterable
from functools import cache, partial
from typing import Any
from weakref import WeakKeyDictionary, ref

import torch

from firstfault.rank.watch.tracker import Call, Tracker

_C10D = torch._C._distributed_c10d

SUCCESS = 0  # of both c10d::WorkResult and c10d::ErrorType
CAPTURE_MODE_RELAXED = 2  # CU_STREAM_CAPTURE_MODE_RELAXED, and HIP's namesake
# The watchdog looks every 0.1 s, so an operation this young may have ended without our knowing.
WATCHDOG_LAG_S = 0.5

# The backends nccl, nccl2 and nccl-lazy. A build for the CPU has none of them.
_NCCL_NAMES = ("ProcessGroupNCCL", "ProcessGroupNCCL2", "ProcessGroupNCCLLazy")
NCCL: tuple[type, ...] = tuple(filter(None, (getattr(_C10D, name, None) for name in _NCCL_NAMES)))


def has_watchdog(backend: Any) -> bool:
    """With blocking waits NCCL starts none, and its `wait` then behaves as Gloo's does."""
    names = ("TORCH_NCCL_BLOCKING_WAIT", "NCCL_BLOCKING_WAIT")
    blocking = any(
        os.environ.get(name, "").lower() in ("1", "y", "yes", "t", "true") for name in names
    )
    return isinstance(backend, NCCL) and not blocking


class Streams:
    def __init__(self, tracker: Tracker) -> None:
        self._tracker = tracker
        self._watchdogs: WeakKeyDictionary[Any, bool] = WeakKeyDictionary()
        self._device: int | None = None  # that the polling thread has selected

    def is_nccl(self, group: Any) -> bool:
        if (found := self._watchdogs.get(group)) is None:
            found = self._watchdogs[group] = has_watchdog(_backend(group))
        return found

    def follow_work(self, call: Call, work: Any) -> None:
        call.poll = partial(self._has_succeeded, call, work.get_future_result())

    def follow_stream(self, call: Call, device: int, groups: Iterable[Any]) -> None:
        """The call ends with what has been enqueued on the device's current stream."""
        # Older releases of PyTorch do not tell a group's error.
        watched = [ref(g) for g in groups if self.is_nccl(g) and hasattr(_backend(g), "get_error")]
        call.poll = partial(self._has_fired, _record_event(device), device, watched)

    def mark_start(self, call: Call, device: int) -> None:
        """The call starts after what has been enqueued on the device's current stream."""
        call.has_started = partial(self._has_reached, _record_event(device), device)

    def abandon(self, is_aborted: Callable[[Call], bool]) -> None:
        """The script aborts a communicator, after which its operations will look successful."""
        for call in filter(is_aborted, self._tracker.pending()):
            if time.monotonic() - call.began_s > WATCHDOG_LAG_S:
                self._tracker.fail(call)
            else:
                self._tracker.forget(call)

    def _has_succeeded(self, call: Call, result: Any) -> bool:
        if not result.done():
            # A Work that C++ coalesced gets no result, but a channel's operations end in order.
            return self._tracker.has_passed(call.ops[0])
        if result.value() != SUCCESS:
            raise RuntimeError("NCCL reports an error or a time-out")
        return True

    def _has_reached(self, event: Any, device: int) -> bool:
        try:
            return self._has_fired(event, device, [])
        except RuntimeError:  # the device has failed, and will reach nothing more
            return False

    def _has_fired(self, event: Any, device: int, groups: list[ref[Any]]) -> bool:
        """Only the sweeping thread calls this."""
        if device != self._device:
            _allow_queries_during_captures()
            torch.cuda.set_device(device)  # or the query would make a context on device 0
            self._device = device
        fired: bool = event.query()
        for group in filter(None, (each() for each in groups)):
            if _backend(group).get_error().value != SUCCESS:
                raise RuntimeError("NCCL reports an error or a time-out")
        return fired


def device_of(tensors: Any) -> int:
    """An operator's first argument is a tensor, a list of them, or a list of such lists."""
    while isinstance(tensors, list) and tensors:
        tensors = tensors[0]
    return int(tensors.get_device() if torch.is_tensor(tensors) else torch.cuda.current_device())


def serves(backend: Any, group: Any) -> bool:
    return torch.device("cuda") in group._device_types and _backend(group) is backend


def _backend(group: Any) -> Any:
    backend = group._get_backend(torch.device("cuda"))
    return getattr(backend, "wrapped_pg", backend)  # TORCH_DISTRIBUTED_DEBUG=DETAIL wraps it


def _record_event(device: int) -> Any:
    event = torch._C._CudaEventBase()
    event.record(_stream(*torch._C._cuda_getCurrentStream(device)))
    return event


@cache
def _stream(stream_id: int, device_index: int, device_type: int) -> Any:
    """`torch.cuda.current_stream` builds a new object each time, at several times the cost."""
    return torch.cuda.Stream(
        stream_id=stream_id, device_index=device_index, device_type=device_type
    )


def _allow_queries_during_captures() -> None:
    """While any thread captures a graph, CUDA forbids a query to every thread but a relaxed one."""
    if torch.version.hip:
        exchange = ctypes.CDLL("libamdhip64.so").hipThreadExchangeStreamCaptureMode
    else:
        exchange = ctypes.CDLL("libcuda.so.1").cuThreadExchangeStreamCaptureMode
    exchange(ctypes.byref(ctypes.c_int(CAPTURE_MODE_RELAXED)))
