"""Which of the host's network ports are down, going by what its kernel and monitors log.

Each port has its own state. A port that the job does not use is forgotten, so it never convicts
and never keeps the host from being healthy. Either of these shows that:

- the job has no other host;
- since the port went down, every rank that talks to other hosts has gone on doing so.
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


class Ports:
    def __init__(self, down_at_s: dict[str, float], now_s: float) -> None:
        self._down = {name: _Port(min(at_s, now_s)) for name, at_s in down_at_s.items()}
        self._crossed = 0
        self.job: Job | None = None
        self.changed = False  # since the core last remembered `down_at_s`
        self.wake_at = inf

    @property
    def down_at_s(self) -> dict[str, float]:
        return {name: port.down_at_s for name, port in self._down.items()}

    def down_s(self, now_s: float) -> float | None:
        return now_s - min(self.down_at_s.values()) if self._down else None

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
        if not names:
            return None
        self.changed = True
        return now_s - min([self._down.pop(name).down_at_s for name in names])

    def look(self, processes: Sequence[Process], timing: Timing, now_s: float) -> bool:
        """Whether to report."""
        self.wake_at = inf
        unused = [name for name, port in self._down.items() if self._is_unused(port, processes)]
        for name in unused:
            del self._down[name]
            self.changed = True
        down_s = self.down_s(now_s)
        if down_s is None:
            self._crossed = 0
            return bool(unused)
        limits_s = (timing.stall_limit_s, timing.collective_timeout_s)
        before, self._crossed = self._crossed, bisect_right(limits_s, down_s)
        if self._crossed < len(limits_s):
            self.wake_at = now_s + limits_s[self._crossed] - down_s + PAST_S
        return self._crossed > before or bool(unused)

    def _is_unused(self, port: _Port, processes: Sequence[Process]) -> bool:
        if self.job is None:
            return False
        return len(self.job.hosts) == 1 or port.since.has_gone_on(processes, self.job)


def _names(reading: Reading, line: str) -> tuple[str, str]:
    """The port's name, and its adapter's address. A line about a cable gives only the address."""
    address = str(reading.fields.get("pci", ""))
    name = str(reading.fields.get("device", address))
    later = _LATER_PORT.search(line)
    return f"{name}:{later[1]}" if later else name, address
