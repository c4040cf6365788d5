"""Sees an operation end on a backend whose `wait` blocks the caller, as Gloo's does.

A `Work` holds its operation's tensors, so each is let go of as soon as it can be: in the
script's own `wait`, or, if C++ waits for it, at the next operation or sweep.

Some have no future, such as Gloo's sends, receives and reduce-scatters. Those finish only inside
`wait`, so they are never polled or kept. A functional collective's wait is seen by its output.

Gloo runs a group's collectives on a few worker threads, which also run the callbacks of their
futures. While every worker is in a callback, none of the group's collectives can have started.
"""

import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from functools import partial
from math import inf
from typing import Any
from weakref import WeakKeyDictionary

import torch
import torch.distributed as dist

from firstfault.rank.watch.tracker import MAX_OPEN, Call, Tracker

plain_wait, plain_get_future = dist.Work.wait, dist.Work.get_future


class Workers:
    """The threads of one Gloo group."""

    def __init__(self, group: Any) -> None:
        has_cpu = torch.device("cpu") in group._device_types
        backend = group._get_backend(torch.device("cpu")) if has_cpu else None
        options = getattr(getattr(backend, "wrapped_pg", backend), "options", None)
        self._count: float = getattr(options, "_threads", inf)
        self._in_callbacks: list[int] = []  # threads, once for each callback that they are in

    def are_free(self) -> bool:
        return len(set(self._in_callbacks)) < self._count

    def run(self, callback: Callable[[Any], Any], added_by: int, future: Any) -> Any:
        if (thread := threading.get_ident()) == added_by:  # the future was complete already
            return callback(future)
        self._in_callbacks.append(thread)
        try:
            return callback(future)
        finally:
            self._in_callbacks.remove(thread)


class Works:
    def __init__(self, tracker: Tracker) -> None:
        self._tracker = tracker
        self._calls: WeakKeyDictionary[Any, Call] = WeakKeyDictionary()
        self._workers: WeakKeyDictionary[Any, Workers] = WeakKeyDictionary()  # by group
        self._served_by: WeakKeyDictionary[Any, Workers] = WeakKeyDictionary()  # by Work or future
        # The script is handed the same Python object for a Work only if ours is still alive.
        self._latest = threading.local()
        self._polled: deque[Call] = deque(maxlen=MAX_OPEN)
        self._by_output: WeakKeyDictionary[Any, Call] = WeakKeyDictionary()  # by its storage
        self._on_source: WeakKeyDictionary[Any, Callable[[int], None]] = WeakKeyDictionary()

    def follow(self, call: Call, work: Any, group: Any, lazy: bool) -> None:
        self._calls[work] = call
        if lazy:
            self._latest.work = work
        else:
            if (workers := self._workers.get(group)) is None:
                workers = self._workers[group] = Workers(group)
            self._served_by[work] = workers
            call.poll, call.has_started = partial(self._has_ended, work), workers.are_free
            self._polled.append(call)

    def tell_source(self, work: Any, on_source: Callable[[int], None]) -> None:
        """Of a receive from anyone, once it has been waited for. It gives a rank of the group."""
        self._on_source[work] = on_source

    def note_outputs(self, call: Call, outputs: Any) -> None:
        """Of a lazy collective. PyTorch too finds a functional one's Work by their storage."""
        for output in outputs if isinstance(outputs, list) else [outputs]:
            if (storage := _storage_of(output)) is not None:
                self._by_output[storage] = call

    def wait_for_output(self, tensor: Any, wait: Callable[[], Any]) -> Any:
        storage = _storage_of(tensor)
        call = None if storage is None else self._by_output.pop(storage, None)
        if call is None or call.is_closed or call.failed:
            return wait()
        self._latest.work = None
        return blocked(self._tracker, call, wait)

    def note_future(self, source: Any, future: Any) -> None:
        """The future is completed by whichever thread completes `source`."""
        if workers := self._served_by.get(source):
            self._served_by[future] = workers

    def add_callback(self, future: Any, callback: Any, add: Callable[[Any], Any]) -> Any:
        if (workers := self._served_by.get(future)) is None:
            return add(callback)
        if (chained := add(partial(workers.run, callback, threading.get_ident()))) is not None:
            self.note_future(future, chained)
        return chained

    def release(self) -> None:
        """Lets go of what has ended, so that a fast loop does not outrun the sweeps."""
        try:
            while self._polled:
                if (oldest := self._polled[0]).poll:
                    self._tracker.sweep([oldest])
                if oldest.poll:
                    break
                self._polled.popleft()
        except IndexError:  # another thread emptied the queue first
            pass

    def wait(self, work: Any, *arguments: Any, **options: Any) -> Any:
        self._latest.work = None
        if not self._calls or (call := self._calls.pop(work, None)) is None:
            return plain_wait(work, *arguments, **options)
        if timeout := (arguments[0] if arguments else options.get("timeout")):
            given_s = timeout.total_seconds() if isinstance(timeout, timedelta) else timeout
            call.timeout_s = min(given_s, call.timeout_s or inf)
        result = blocked(self._tracker, call, partial(plain_wait, work, *arguments, **options))
        if self._on_source and (on_source := self._on_source.pop(work, None)):
            with suppress(RuntimeError, IndexError):  # its backend does not say
                on_source(work._source_rank())
        return result

    def _has_ended(self, work: Any) -> bool:
        if not work.is_completed():
            return False
        self._calls.pop(work, None)
        plain_wait(work)  # returns at once, or raises the operation's error
        return True


def has_future(work: Any) -> bool:
    try:
        plain_get_future(work)
    except RuntimeError:
        return False
    return True


def _storage_of(tensor: Any) -> Any:
    is_dense = isinstance(tensor, torch.Tensor) and torch._C._has_storage(tensor)
    return tensor.untyped_storage() if is_dense else None


def work_in(returned: Any) -> Any:
    """An operator returns its Work boxed, and last. A method returns it bare. It may be None."""
    last = returned[-1] if type(returned) is tuple else returned
    return dist.Work.unbox(last) if type(last) is torch.ScriptObject else last


def blocked(tracker: Tracker, call: Call, wait: Callable[[], Any]) -> Any:
    tracker.block(call)
    try:
        result = wait()
    except RuntimeError:
        tracker.fail(call)
        raise
    except BaseException:
        tracker.forget(call)
        raise
    tracker.complete(call)
    return result
