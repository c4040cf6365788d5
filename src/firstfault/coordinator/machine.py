"""What a coordinator's processes take from the machine: a disk, a network, clocks and timers."""

import asyncio
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from queue import SimpleQueue
from typing import Any, TypeVar

from firstfault.effects import Now
from firstfault.store.disk import REAL_DISK, Disk
from firstfault.wire.connection import Gate

T = TypeVar("T")


@dataclass(frozen=True)
class Machine:
    """A simulation passes parts that misbehave."""

    disk: Disk = REAL_DISK
    gate: Gate | None = None
    wall_ns: Callable[[], int] = time.time_ns

    def now(self) -> Now:
        return Now(time.monotonic(), self.wall_ns())


class Alarm:
    """Calls back no later than it is asked to. Putting it off is free, since it rings anyway."""

    def __init__(self, ring: Callable[[], None]) -> None:
        self._ring = ring
        self._at_s = inf
        self._timer: asyncio.TimerHandle | None = None

    def no_later_than(self, at_s: float) -> None:
        if at_s >= self._at_s:
            return
        if self._timer:
            self._timer.cancel()
        self._at_s = at_s
        # The loop rounds to milliseconds, and to ring early would only mean ringing twice.
        delay_s = at_s - time.monotonic()
        delay_s = delay_s + 0.001 if delay_s > 0 else 0
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._rang)

    def _rang(self) -> None:
        self._at_s, self._timer = inf, None
        self._ring()


class DiskThread:
    """Runs blocking calls in order, off the event loop. Its callers bound what is queued.

    It is a daemon, so a disk that never answers cannot keep the process from exiting.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._calls: SimpleQueue[tuple[Callable[[], Any], Callable[[Any], None]]] = SimpleQueue()
        threading.Thread(target=self._work, daemon=True).start()

    def run(self, call: Callable[[], T], then: Callable[[T | OSError], None]) -> None:
        self._calls.put((call, then))

    def _work(self) -> None:
        while True:
            self._do(*self._calls.get())

    def _do(self, call: Callable[[], Any], then: Callable[[Any], None]) -> None:
        try:
            result = call()
        except OSError as error:
            result = error
        except Exception as bug:
            result, then = bug, _raise
        if not self._loop.is_closed():
            self._loop.call_soon_threadsafe(then, result)


def _raise(error: Exception) -> None:
    raise error
