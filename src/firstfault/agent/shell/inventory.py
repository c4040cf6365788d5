"""What this machine's kernel tells of processes, of what ranks wait on, and of traffic."""

import os
import time
from collections.abc import Callable, Mapping
from functools import lru_cache, partial
from pathlib import Path

import psutil

from firstfault.agent.core.contract import Counters, Use, Wait
from firstfault.agent.shell import sentry
from firstfault.agent.shell.background import Background
from firstfault.agent.shell.counters import CounterReader
from firstfault.agent.shell.waits import WaitReader
from firstfault.evidence.positions import NOT_YET_READ

COMM_CHARS = 15  # the kernel keeps this much of a process's name
READ_EVERY_S = 1.0
READING_LASTS_S = 3.0  # an agent that runs asks more often
FIRST_READ_S = 5.0  # one that takes longer may have hung with its rank

_COUNTERS = CounterReader()


@lru_cache(maxsize=64)
def _lookup(path: str) -> Background[tuple[float, bool]]:
    """No file is opened. A network file system asks its server for these figures every time."""

    def read() -> tuple[float, bool]:
        try:
            os.statvfs(path if os.path.exists(path) else os.path.dirname(path))
        except (OSError, ValueError):
            return time.monotonic(), False
        return time.monotonic(), True

    return Background(read, READ_EVERY_S)


class HostInventory:
    def __init__(
        self,
        ranks: Callable[[], Mapping[tuple[int, int], int]],
        run: Path | None = None,
        host_at: Callable[[str], str | None] = lambda address: None,
    ) -> None:
        """`ranks` gives their process ids, by rank and generation. `run` is the run folder."""
        self._ranks, self._run, self._made_at_s = ranks, run, time.monotonic()
        # By rank, each with its stillness, and until when its first reading is waited for.
        self._waits: dict[int, tuple[object, float, Background[Wait]]] = {}
        self._asked_at_s: dict[int, float] = {}
        self._counters = Background(partial(_COUNTERS.read, host_at), READ_EVERY_S)

    def ran_without_agent_s(self, since_s: float) -> float:
        return sentry.missed_s(self._run, since_s) if self._run else 0.0

    def wait(self, rank: int, generation: int, moved_at_s: float) -> Wait:
        if (pid := self._ranks().get((rank, generation))) is None:
            return Wait()
        now_s, stillness = time.monotonic(), (pid, moved_at_s)
        is_known = rank in self._waits and self._waits[rank][0] == stillness
        has_lapsed = is_known and now_s - self._asked_at_s[rank] > READING_LASTS_S
        if has_lapsed or not is_known:
            # After a start or a pause of this agent's, it may be overdue at the first look.
            patience_s = FIRST_READ_S if has_lapsed or moved_at_s < self._made_at_s else 0.0
            reading = Background(WaitReader(pid).read, READ_EVERY_S)
            self._waits[rank] = stillness, now_s + patience_s, reading
        (_, awaited_to_s, reading), self._asked_at_s[rank] = self._waits[rank], now_s
        return reading.latest() or Wait(name=NOT_YET_READ if now_s < awaited_to_s else "")

    def counters(self, now_s: float) -> Counters | None:
        return self._counters.latest()

    def look_up(self, path: str, now_s: float) -> tuple[float, bool] | None:
        return _lookup(path).latest()

    def process(self, pid: int, name: str) -> Use:
        """In a container, the kernel's number may be some other process's here.

        So a process is another's only if it has the name that the record gives, too.
        """
        ranks = self._ranks().values()
        if pid in ranks:
            return "used"
        try:
            found = psutil.Process(pid)
            lineage = {os.getsid(pid), *(parent.pid for parent in found.parents())}
            named = found.name()[:COMM_CHARS] == name[:COMM_CHARS]
        except (psutil.Error, OSError, OverflowError):
            return "unknown"
        if not lineage.isdisjoint(ranks):
            return "used"
        return "unused" if named else "unknown"
