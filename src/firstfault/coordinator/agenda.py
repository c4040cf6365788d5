"""Work that can wait a moment, done in short slices between reads of the sockets.

After a fault every host reports at once, and every host is told the plan. Done on the spot, that
work would keep a second fault's record unread for a third of a second.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterator

from firstfault.evidence.batch import Batch

SLICE_S = 0.002
MAX_WAITING = 1 << 16  # past this, work is done on the spot, which slows reading
MAX_ROUTINE_BYTES = 4096  # with the above, this bounds the memory that waits

Work = Callable[[], None] | Iterator[None]  # the latter may be spread over several slices

_ROUTINE = ("symptom/", "link/", "report/")


def is_routine(batch: Batch) -> bool:
    """By its header, it is what every host sends when another fails, and no fault's own record."""
    small = len(batch.payload) <= MAX_ROUTINE_BYTES and len(batch.kinds) <= 8
    return small and all(kind.startswith(_ROUTINE) for kind in batch.kinds)


class Agenda:
    def __init__(self, after_slice: Callable[[], None] = lambda: None) -> None:
        self._after_slice = after_slice
        self._first: deque[Work] = deque()
        self._rest: deque[Work] = deque()
        self._working = False

    @property
    def busy(self) -> bool:
        return self._working

    def add(self, work: Work, *, first: bool = False) -> None:
        """Work is done in order, but for what is marked to go `first`."""
        queue = self._first if first else self._rest
        queue.append(work)
        while len(queue) > MAX_WAITING:
            _advance(queue)
        if not self._working:
            self._working = True
            asyncio.get_running_loop().call_soon(self._work)

    def _work(self) -> None:
        until_s = time.monotonic() + SLICE_S
        while (queue := self._first or self._rest) and time.monotonic() < until_s:
            _advance(queue)
        self._after_slice()
        self._working = bool(self._first or self._rest)
        if self._working:
            asyncio.get_running_loop().call_soon(self._work)


def _advance(queue: deque[Work]) -> None:
    if callable(work := queue.popleft()):
        work()
    elif next(work, queue) is not queue:
        queue.appendleft(work)
