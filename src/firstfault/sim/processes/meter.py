"""Reads what a machine and the run's processes on it have used, from the kernel's own counts."""

import asyncio
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from firstfault.sim import history as seen

MIN_PERIOD_S = 1.0
PERIOD_S_PER_PROCESS = 0.01  # so that reading takes about 1% of a core
HARNESS = "harness"

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class Meter:
    """`roles` gives each process's id and role. A child is named for its parent and its turn."""

    def __init__(
        self, machine: int, roles: Callable[[], dict[int, str]], sink: Callable[[seen.Used], None]
    ) -> None:
        self._machine, self._roles, self._sink = machine, roles, sink
        self._before: dict[int, seen.Load] = {}
        self._at_s, self._times = time.monotonic(), psutil.cpu_times()

    def read(self) -> None:
        """It then goes on by itself."""
        loads: dict[str, list[seen.Load]] = defaultdict(list)
        before, self._before = self._before, {}
        for pid, role in self._processes():
            with suppress(OSError):  # it has just ended
                total = self._before[pid] = _load(pid)
                earlier = before.get(pid, seen.Load())
                loads[role].append(total.since(earlier))
        now_s, times = time.monotonic(), psutil.cpu_times()
        states = zip(times._fields, times, self._times, strict=True)
        cores_s = {state: round(now - then, 2) for state, now, then in states if now > then}
        roles = {role: seen.Load.sum(parts) for role, parts in loads.items()}
        for_s = round(now_s - self._at_s, 3)
        self._sink(seen.Used(now_s, self._machine, for_s, time.time_ns(), cores_s, roles))
        self._at_s, self._times = now_s, times
        period_s = max(MIN_PERIOD_S, PERIOD_S_PER_PROCESS * len(self._before))
        asyncio.get_running_loop().call_later(period_s, self.read)

    def _processes(self) -> Iterator[tuple[int, str]]:
        yield os.getpid(), HARNESS
        for pid, role in self._roles().items():
            yield pid, role
            with suppress(OSError):
                children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
                for turn, child in enumerate(children):
                    yield int(child), f"{role}.{turn}"


def _load(pid: int) -> seen.Load:
    """proc(5) has the fields. Time in the run queue is the main thread's."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    queued_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
    return seen.Load(1, int(stat[11]) * _TICK_S, int(stat[12]) * _TICK_S, queued_ns / 1e9)
