"""Whether a process that a kernel's record names is one of the job's."""

import os
from collections.abc import Callable, Collection

import psutil

from firstfault.agent.core.contract import Use

COMM_CHARS = 15  # the kernel keeps this much of a process's name


class HostInventory:
    def __init__(self, ranks: Callable[[], Collection[int]]) -> None:
        """`ranks` gives their process ids."""
        self._ranks = ranks

    def process(self, pid: int, name: str) -> Use:
        """In a container, the kernel's number may be some other process's here.

        So a process is another's only if it has the name that the record gives, too.
        """
        ranks = self._ranks()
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
