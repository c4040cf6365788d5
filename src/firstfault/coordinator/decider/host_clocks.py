"""How far each host's clock is from this one, so that operators are told whose its errors were.

Two coordinators line their own clocks up by the hosts', since either may be gone when it matters.
Nothing is decided on it. Time in transit only ever makes a clock look slow, so a host's is taken to
have gone back only once it has looked so for a while.
"""

from collections.abc import Mapping
from heapq import nlargest
from statistics import median_low

from firstfault.effects import Now

NOTABLE_NS = 5 * 10**8
BELIEVED_AFTER_S = 5.0
SAMPLED_HOSTS = 7


class HostClocks:
    def __init__(self) -> None:
        self._zeros: dict[str, tuple[int, float]] = {}  # its time at our monotonic 0, and when seen
        self._late_since_s: dict[str, float] = {}

    def hear(self, host: str, wall_ns: int, now_s: float) -> None:
        if not wall_ns:
            return
        zero_ns, known = wall_ns - int(now_s * 1e9), self._zeros.get(host)
        is_late = known and zero_ns < known[0] - NOTABLE_NS
        if not is_late or now_s - self._late_since_s.setdefault(host, now_s) >= BELIEVED_AFTER_S:
            self._zeros[host] = zero_ns, now_s
            self._late_since_s.pop(host, None)

    def ahead_s(self, now: Now) -> dict[str, float]:
        gaps_ns = ((host, self._ahead_ns(host, now)) for host in self._zeros)
        return {host: round(gap / 1e9, 3) for host, gap in gaps_ns if abs(gap) > NOTABLE_NS}

    def sample_s(self, now: Now) -> dict[str, float]:
        """The same for a few hosts that were heard last, however near their clocks are."""
        hosts = nlargest(SAMPLED_HOSTS, self._zeros, key=lambda host: self._zeros[host][1])
        return {host: round(self._ahead_ns(host, now) / 1e9, 3) for host in hosts}

    def apart_ns(self, sample_s: Mapping[str, float], now: Now) -> int | None:
        """How far this clock is ahead of the one that took the sample, if it can tell."""
        known = [host for host in sample_s if host in self._zeros]
        gaps_ns = [int(sample_s[host] * 1e9) - self._ahead_ns(host, now) for host in known]
        return median_low(gaps_ns) if gaps_ns else None

    def _ahead_ns(self, host: str, now: Now) -> int:
        return self._zeros[host][0] - (now.wall_ns - int(now.mono_s * 1e9))
