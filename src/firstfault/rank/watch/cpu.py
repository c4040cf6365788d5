"""Sees an operation end on a backend whose `wait` blocks the caller, as Gloo's does.

A `Work` holds its operation's tensors, so each is let go of as soon as it can be: in the
script's own `wait`, or, if C++ waits for it, at the next operation or sweep.
"""

import threading
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import torch.distributed as dist

from firstfault.rank.watch.tracker import MAX_OPEN, Call, Tracker

plain_wait = dist.Work.wait


class Works:
    def __init__(self, tracker: Tracker) -> None:
        self._tracker = tracker
        self._calls: WeakKeyDictionary[Any, Call] = WeakKeyDictionary()
        # The script is handed the same Python object for a Work only if ours is still alive.
        self._latest = threading.local()
        self._polled: deque[Call] = deque(maxlen=MAX_OPEN)

    def follow(self, call: Call, work: Any, lazy: bool) -> None:
        self._calls[work] = call
        if lazy:
            self._latest.work = work
        else:
            call.poll = partial(self._has_ended, work)
            self._polled.append(call)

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
        if (call := self._calls.pop(work, None)) is None:
            return plain_wait(work, *arguments, **options)
        return blocked(self._tracker, call, partial(plain_wait, work, *arguments, **options))

    def _has_ended(self, work: Any) -> bool:
        if not work.is_completed():
            return False
        self._calls.pop(work, None)
        plain_wait(work)  # returns at once, or raises the operation's error
        return True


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
