"""The hybrid logical clock.

A stamp is wall time in nanoseconds, pushed forward just enough to exceed every stamp that its
owner has made or received. So if a happens before b then stamp(a) < stamp(b), whatever the skew.
The converse does not hold: a smaller stamp shows only that its event is not the later one.
"""


class HybridClock:
    def __init__(self) -> None:
        self._last = 0

    def stamp(self, wall_ns: int) -> int:
        self._last = max(self._last + 1, wall_ns)
        return self._last

    def observe(self, stamp: int) -> None:
        """Call with the stamp of each message received."""
        self._last = max(self._last, stamp)
