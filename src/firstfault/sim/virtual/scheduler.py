"""Virtual time, and the machines and processes that live in it.

Events run in order of time, and ties are broken in a fixed way, so a run is a function of its
seed. An event for a dead process is dropped; one for a frozen machine waits.
"""

import math
from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any

from firstfault.effects import Now

EPOCH_NS = 1_741_054_665 * 10**9  # the true wall time when a run starts
TIMER_SLACK_S = 1e-7  # no timer is exact, and rounding must never make one early
MAX_SPINS = 1000  # ticks in a row after which a core still wants one at once

_Entry = tuple[float, int, "Process", Callable[..., object], tuple[Any, ...]]


class Scheduler:
    def __init__(self) -> None:
        self.now_s = 0.0
        self.events = 0
        self._heap: list[_Entry] = []
        self._ready: deque[_Entry] = deque()  # due now: most events, which so skip the heap
        self._order = count()

    def at(self, at_s: float, owner: "Process", call: Callable[..., object], *args: Any) -> None:
        if at_s <= self.now_s:
            self._ready.append((self.now_s, 0, owner, call, args))
        else:
            heappush(self._heap, (at_s, next(self._order), owner, call, args))

    def run_until(self, end_s: float) -> None:
        heap, ready = self._heap, self._ready
        while ready or (heap and heap[0][0] <= end_s):
            entry = ready.popleft() if ready else heappop(heap)
            self.now_s, _, owner, call, args = entry
            if not owner.alive:
                continue
            if owner.machine.backlog is None:
                self.events += 1
                call(*args)
            else:
                owner.machine.backlog.append(entry)
        self.now_s = end_s


class Machine:
    """Its monotonic clock has an origin of its own, so comparing two machines' goes wrong."""

    def __init__(self, scheduler: Scheduler, name: str, uptime_s: float = 0.0) -> None:
        self.scheduler = scheduler
        self.name = name
        self.booted_s = scheduler.now_s - uptime_s
        self.wall_offset_ns = 0
        self.backlog: list[_Entry] | None = None  # a list while it is frozen

    def now(self) -> Now:
        true_s = self.scheduler.now_s
        return Now(true_s - self.booted_s, EPOCH_NS + self.wall_offset_ns + int(true_s * 1e9))

    def freeze(self) -> None:
        self.backlog = self.backlog or []

    def thaw(self) -> None:
        backlog, self.backlog = self.backlog or [], None
        for _, _, owner, call, args in backlog:
            owner.soon(call, *args)


class Process:
    """One life of one program. A subclass drives a core, and says what its timer does."""

    def __init__(self, machine: Machine, name: str) -> None:
        self.machine = machine
        self.name = name
        self.alive = True
        self.armed_at = math.inf  # on the machine's clock
        self._spins = 0

    def soon(self, call: Callable[..., object], *args: Any) -> None:
        self.after(0.0, call, *args)

    def after(self, delay_s: float, call: Callable[..., object], *args: Any) -> None:
        scheduler = self.machine.scheduler
        scheduler.at(scheduler.now_s + delay_s, self, call, *args)

    def arm(self, wake_at: float) -> None:
        """Sets the timer, unless it is set for sooner. Cores bear a tick that comes early."""
        if wake_at < self.armed_at:
            self.armed_at = wake_at
            scheduler = self.machine.scheduler
            at_s = max(wake_at + self.machine.booted_s, scheduler.now_s) + TIMER_SLACK_S
            scheduler.at(at_s, self, self._ring, wake_at)

    def tick(self) -> None:
        """Called by the timer. It must arm the timer again."""

    def _ring(self, wake_at: float) -> None:
        if wake_at != self.armed_at:
            return
        self.armed_at = math.inf
        self.tick()
        behind = self.armed_at + self.machine.booted_s <= self.machine.scheduler.now_s
        self._spins = self._spins + 1 if behind else 0
        if self._spins > MAX_SPINS:
            raise RuntimeError(f"{self.name} spins: its wake_at never moves past the present")


class Timer(Process):
    """A process on no real machine, so that no fault can stop it."""

    def __init__(self, scheduler: Scheduler, name: str) -> None:
        super().__init__(Machine(scheduler, name), name)
        self.on_tick: Callable[[], None] = lambda: None

    def tick(self) -> None:
        self.on_tick()
