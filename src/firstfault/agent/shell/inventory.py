"""Whether a process that a kernel's record names is one of the job's, and where a rank is."""

import os
from collections.abc import Callable, Mapping
from pathlib import Path

import psutil

from firstfault.agent.core.contract import Use
from firstfault.agent.shell import sentry
from firstfault.agent.shell.stacks import StackReader

COMM_CHARS = 15  # the kernel keeps this much of a process's name


class HostInventory:
    def __init__(
        self, ranks: Callable[[], Mapping[tuple[int, int], int]], run: Path | None = None
    ) -> None:
        """`ranks` gives their process ids, by rank and generation. `run` is the run folder."""
        self._ranks, self._stacks, self._run = ranks, StackReader(), run

    def ran_without_agent_s(self, since_s: float) -> float:
        return sentry.missed_s(self._run, since_s) if self._run else 0.0

    def stack(self, rank: int, generation: int, moved_at_s: float) -> tuple[str, ...]:
        pid = self._ranks().get((rank, generation))
        return self._stacks.stack(pid, moved_at_s) if pid else ()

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
