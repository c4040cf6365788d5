"""Which of the host's network ports are down, going by what its kernel and monitors log.

Each port has its own state. A port that the job does not use is forgotten, so it never convicts
and never keeps the host from being healthy. Either of these shows that:

- the job has no other host;
- since the port went down, every rank that talks to other hosts has gone on doing so.

One group's traffic may have a port of its own. So for as long as a step may take, a port counts
again if a rank stalls in a channel that has not gone on since, and is timed from that stall.
"""

import re
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf

from firstfault.agent.core.onward import Onward
from firstfault.agent.core.process import Process
from firstfault.agent.core.stillness import PAST_S
from firstfault.evidence.logs.classify import Reading
from firstfault.job.spec import Job, Timing

MAX_PORTS = 64

_LATER_PORT = re.compile(r"Port: ([2-9])")  # of an adapter that has several under one name


@dataclass
class _Port:
    down_at_s: float
    since: Onward = field(default_factory=Onward)
    passed_at_s: float | None = None  # since when the ranks have gone on without it

    @property
    def counts(self) -> bool:
        return self.passed_at_s is None


class Ports:
    def __init__(self, down_at_s: dict[str, float], now_s: float) -> None:
        self._down = {name: _Port(min(at_s, now_s)) for name, at_s in down_at_s.items()}
        self._crossed = 0
        self.job: Job | None = None
        self.changed = False  # since the core last remembered `down_at_s`
        self.wake_at = inf

    @property
    def down_at_s(self) -> dict[str, float]:
        return {name: port.down_at_s for name, port in self._down.items() if port.counts}

    def down_s(self, now_s: float) -> float | None:
        return now_s - min(down.values()) if (down := self.down_at_s) else None

    def went_down(self, reading: Reading, line: str, now_s: float) -> bool:
        """Whether that is news."""
        name, _ = _names(reading, line)
        if name in self._down or len(self._down) >= MAX_PORTS:
            return False
        self._down[name] = _Port(now_s)
        self.changed = True
        return True

    def came_up(self, reading: Reading, line: str, now_s: float) -> float | None:
        """How long it was down, if it was. A link that is up has its cable in, too."""
        names = {*_names(reading, line), ""}.intersection(self._down)
        ports = [self._down.pop(name) for name in names]
        if not (counted := [port.down_at_s for port in ports if port.counts]):
            return None
        self.changed = True
        return now_s - min(counted)

    def look(self, processes: Sequence[Process], timing: Timing, now_s: float) -> bool:
        """Whether to report."""
        self.wake_at = inf
        counted = self.down_at_s
        for name, port in list(self._down.items()):
            if self._follow(port, processes, timing, now_s):
                del self._down[name]
        is_news = counted != self.down_at_s
        self.changed |= is_news
        down_s = self.down_s(now_s)
        if down_s is None:
            self._crossed = 0
            return is_news
        limits_s = (timing.stall_limit_s, timing.collective_timeout_s)
        before, self._crossed = self._crossed, bisect_right(limits_s, down_s)
        if self._crossed < len(limits_s):
            self.wake_at = now_s + limits_s[self._crossed] - down_s + PAST_S
        return self._crossed > before or is_news

    def _follow(
        self, port: _Port, processes: Sequence[Process], timing: Timing, now_s: float
    ) -> bool:
        """Returns whether it can be forgotten."""
        if self.job is None or len(self.job.hosts) == 1:
            return self.job is not None
        has_gone_on = port.since.has_gone_on(processes, self.job)
        waiting = port.since.waiting_on_the_untried(processes, self.job)
        if stalls_at_s := [process.progress.moved_at_s for process in waiting if process.stall]:
            if not port.counts:  # it held nothing up until then
                port.down_at_s = max(port.down_at_s, min(stalls_at_s))
            port.passed_at_s = None
        elif has_gone_on and port.counts:
            port.passed_at_s = now_s
        if port.passed_at_s is None or waiting:
            return False
        return now_s - port.passed_at_s >= max(timing.stall_limit_s, 2 * timing.step_s)


def _names(reading: Reading, line: str) -> tuple[str, str]:
    """The port's name, and its adapter's address. A line about a cable gives only the address."""
    address = str(reading.fields.get("pci", ""))
    name = str(reading.fields.get("device", address))
    later = _LATER_PORT.search(line)
    return f"{name}:{later[1]}" if later else name, address
