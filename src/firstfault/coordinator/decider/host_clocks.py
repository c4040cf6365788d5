"""How far each host's clock is from this one, so that operators are told whose its errors were.

Nothing is decided on it. Time in transit only ever makes a clock look slow, so a host's is taken to
have gone back only once it has looked so for a while.
"""

from firstfault.effects import Now

NOTABLE_NS = 5 * 10**8
BELIEVED_AFTER_S = 5.0


class HostClocks:
    def __init__(self) -> None:
        self._zeros: dict[str, tuple[int, float]] = {}  # its time at our monotonic 0, and when seen

    def hear(self, host: str, wall_ns: int, now_s: float) -> None:
        zero_ns, known = wall_ns - int(now_s * 1e9), self._zeros.get(host)
        is_late = known and zero_ns < known[0] - NOTABLE_NS and now_s - known[1] < BELIEVED_AFTER_S
        if wall_ns and not is_late:
            self._zeros[host] = zero_ns, now_s

    def ahead_s(self, now: Now) -> dict[str, float]:
        own_ns = now.wall_ns - int(now.mono_s * 1e9)
        gaps_ns = ((host, zero_ns - own_ns) for host, (zero_ns, _) in self._zeros.items())
        return {host: round(gap / 1e9, 3) for host, gap in gaps_ns if abs(gap) > NOTABLE_NS}
