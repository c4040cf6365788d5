"""Follows NCCL's operations, whose launch and `wait` only order streams and prove nothing.

A rank's position is its device's, however far ahead the CPU runs. So the script's thread only puts
each operation in its channel's *queue*, between two marks. The sweeping thread reads the marks, and
tells the tracker what the device has passed, and which operation it is in.

- The first mark is an event. Until it fires, the device is busy with the rank's own work.
- For an asynchronous operation, the second is its result, which PyTorch's watchdog fills in. That
  keeps no tensor alive, and tells success from failure, unlike `Work.is_completed`. But the
  watchdog calls whatever the script has aborted a success.
- A blocking operation and a replayed graph have no Work, so theirs is an event. It also fires when
  a communicator is aborted, so it counts only if the group has no error afterwards.

A channel's operations end in order, so one that has ended vouches for all before it. One that the
device never came to has not failed, whatever its watchdog says: it waited on nobody.
"""

import ctypes
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable
from functools import cache
from typing import Any
from weakref import ref

import torch
import torch.distributed as dist
from msgspec import Struct

from firstfault.rank.watch.cpu import plain_wait, work_in
from firstfault.rank.watch.groups import Group
from firstfault.rank.watch.tracker import Call, Parts, Tracker

SUCCESS = 0  # of both c10d::WorkResult and c10d::ErrorType
CAPTURE_MODE_RELAXED = 2  # CU_STREAM_CAPTURE_MODE_RELAXED, and HIP's namesake
# The watchdog looks every 0.1 s, so an operation this young may have ended without our knowing.
WATCHDOG_LAG_S = 0.5

_C = torch._C


class Launch(Struct, eq=False, gc=False):
    call: Call
    start: Any
    # One of these three is set once the launch has returned.
    end: Any = None
    result: Any = None
    work: Any = None  # with blocking waits, since there is no watchdog then

    def has_started(self) -> bool:
        try:
            return self.call.is_reached or bool(self.start.query())
        except RuntimeError:  # the device has failed, and will reach nothing more
            return False

    def has_ended(self) -> bool:
        """Raises RuntimeError if it has failed."""
        if self.end is not None:
            return bool(self.end.query())
        if self.work is not None:
            return bool(self.work.is_completed() and plain_wait(self.work))
        if self.result is None or not self.result.done():
            return False
        if self.result.value() != SUCCESS:
            raise RuntimeError("NCCL reports an error or a time-out")
        return True


class Queue:
    """The operations of one channel that a device has been given, and not been seen to end."""

    def __init__(
        self, tracker: Tracker, lock: threading.RLock, device: int, groups: Iterable[ref[Group]]
    ) -> None:
        self._tracker, self._lock, self.device, self._groups = tracker, lock, device, groups
        self.launches: deque[Launch] = deque()  # taken out only under the lock
        self._spare_events: list[Any] = []
        self._has_watchdog = not _waits_block()

    def launch(self, parts: Parts, timeout_s: float, run: Callable[..., Any], *given: Any) -> Any:
        """Every NCCL operation pays for these lines. `benchmarks/watch_cost.py` times them."""
        stream, spare = _stream(_C._cuda_getCurrentStream(self.device)), self._spare_events
        start = spare.pop() if spare else _C._CudaEventBase()
        start.record(stream)
        launch = Launch(self._tracker.issue(parts, timeout_s), start)
        self.launches.append(launch)  # already, since a first launch waits for its peers
        try:
            returned = run(*given)
        except BaseException as error:
            with self._lock:
                if launch in self.launches:
                    self.launches.remove(launch)
                self._tracker.give_up(launch.call, by_a_peer=isinstance(error, dist.DistError))
            raise
        if returned is None or (work := work_in(returned)) is None:
            end = spare.pop() if spare else _C._CudaEventBase()
            end.record(stream)
            launch.end = end
        elif self._has_watchdog:
            launch.result = work.get_future_result()
        else:
            launch.work = work
        return returned

    def sweep(self) -> tuple[Call, bool] | None:
        """Completes what has ended. Returns the call that the device is in, and if it failed."""
        launches, has_failed = list(self.launches), False
        count = len(launches)
        while count:
            last = launches[count - 1]
            try:
                if last.has_ended() and not self._may_be_cut_short(last):
                    break
            except RuntimeError:
                has_failed = True
            count -= 1
        self._tracker.pass_by([launch.call for launch in launches[:count]])
        for launch in launches[:count]:
            self.launches.popleft()
            self._spare_events.append(launch.start)
            if launch.end is not None:
                self._spare_events.append(launch.end)
        if count == len(launches) or not launches[count].has_started():
            return None
        return launches[count].call, has_failed or self._has_error()

    def fail(self, call: Call) -> None:
        """If the script aborted it while it was young, it may have ended well."""
        aborts_s = (group.aborted_at_s for group in self._live_groups() if group.aborted_at_s)
        if all(at_s - call.began_s > WATCHDOG_LAG_S for at_s in aborts_s):
            self._tracker.fail(call)
        self.clear()

    def clear(self) -> None:
        """Nothing will show how these end."""
        while self.launches:
            if (call := self.launches.popleft().call).is_reached and not call.failed:
                self._tracker.forget(call)

    def is_orphaned(self) -> bool:
        return any(group() is None for group in self._groups)

    def _live_groups(self) -> list[Group]:
        return [found for group in self._groups if (found := group())]

    def _may_be_cut_short(self, launch: Launch) -> bool:
        if launch.end is not None:
            return self._has_error()
        return any(group.aborted_at_s for group in self._live_groups())

    def _has_error(self) -> bool:
        return any(
            group.aborted_at_s or (group.nccl and group.nccl.get_error().value != SUCCESS)
            for group in self._live_groups()
        )


class Queues:
    def __init__(self, tracker: Tracker) -> None:
        self._tracker, self._lock = tracker, threading.RLock()
        self._queues: dict[object, Queue] = {}
        self._device: int | None = None  # that the sweeping thread has selected

    def find(self, channel: str, device: int, groups: Iterable[Group]) -> Queue:
        key = channel, device, frozenset(map(ref, groups))
        if (queue := self._queues.get(key)) is None:
            queue = self._queues[key] = Queue(self._tracker, self._lock, device, key[2])
        return queue

    def sweep(self) -> None:
        with self._lock:
            current = []
            for key, queue in self._queues.copy().items():
                if queue.is_orphaned():
                    self._queues.pop(key).clear()
                elif queue.launches:
                    self._select(queue.device)
                    if found := queue.sweep():
                        current.append((*found, queue))
            for call, has_failed, queue in sorted(current, key=lambda each: each[0].began_s):
                if not call.is_reached:
                    self._tracker.reach(call)
                if has_failed:
                    queue.fail(call)

    def clear(self) -> None:
        with self._lock:
            for queue in self._queues.copy().values():
                queue.clear()

    def _select(self, device: int) -> None:
        if device != self._device:
            allow_calls_during_captures()
            torch.cuda.set_device(device)  # or a query would make a context on device 0
            self._device = device


def allow_calls_during_captures() -> None:
    """While any thread captures a graph, CUDA forbids a query to every thread but a relaxed one."""
    if torch.version.hip:
        exchange = ctypes.CDLL("libamdhip64.so").hipThreadExchangeStreamCaptureMode
    else:
        exchange = ctypes.CDLL("libcuda.so.1").cuThreadExchangeStreamCaptureMode
    exchange(ctypes.byref(ctypes.c_int(CAPTURE_MODE_RELAXED)))


def _waits_block() -> bool:
    names = ("TORCH_NCCL_BLOCKING_WAIT", "NCCL_BLOCKING_WAIT")
    return any(os.environ.get(name, "").lower() in ("1", "y", "yes", "t", "true") for name in names)


@cache
def _stream(current: tuple[int, int, int]) -> Any:
    """`torch.cuda.current_stream` builds a new object each time, at several times the cost."""
    stream_id, index, kind = current
    return torch.cuda.Stream(stream_id=stream_id, device_index=index, device_type=kind)
