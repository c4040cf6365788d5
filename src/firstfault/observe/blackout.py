"""An outage of most of the job, whose hosts come back one by one.

It was no host's own, so the time that the last of them have been away is not held against them.
They get the stall limit again from each return of another.
"""

from collections.abc import Callable, Collection, Set
from math import inf


class Blackout:
    def __init__(self) -> None:
        self._dark: set[str] = set()
        self._returned_at_s = -inf

    def look(self, off: Set[str], hosts: int, is_back: Callable[[str], bool], now_s: float) -> None:
        """`off` has those of the job's `hosts` that may be off the network."""
        if 2 * len(off) > hosts:
            self._dark |= off
        if back := set(filter(is_back, self._dark - off)):
            self._dark, self._returned_at_s = self._dark - back, now_s

    def since_a_return_s(self, hosts: Collection[str], now_s: float) -> float:
        """Of a host that went with these. Infinite if they had no part in such an outage."""
        return inf if self._dark.isdisjoint(hosts) else now_s - self._returned_at_s
