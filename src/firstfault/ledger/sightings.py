"""What a member has heard of each peer, and how long it waits for a peer or for its own disk.

Each limit has a floor, and above that follows what has been measured. So a starved machine or a
slow disk makes decisions slow, and does not make every attempt time out.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable
from statistics import median_low

from msgspec import Struct
from msgspec.structs import replace

from firstfault.ledger.messages import PeerPing
from firstfault.ledger.status import Standing

PING_S = 0.5
UNREACHABLE_S = 2.0
EXCUSE_AFTER_S = 2 * UNREACHABLE_S  # longer than a coordinator takes to restart
MAX_UNREACHABLE_S = 60.0
STUCK_DISK_S = 5.0
SLOW_S = 1.5  # writes or answers that take longer are shown to operators
SLACK = 3  # a limit is so many times what was measured
ROUND_TRIPS = 5  # their median counts, so that one pause changes nothing
SLOW_WRITE_COUNTS_S = 60.0


class Sighting(Struct):
    at_s: float = -math.inf
    life: int = 0
    count: int = 0
    ping: PeerPing = PeerPing(caught_up=False)
    answered_at_s: float = -math.inf  # when it last showed that it hears this member
    echoed_s: float = -math.inf
    asked_at_s: float = math.inf  # when the oldest ping went that the peer has yet to echo
    round_trips_s: tuple[float, ...] = (0.0,) * ROUND_TRIPS
    round_trip_s: float = 0.0  # it includes the wait for the peer's next ping

    @property
    def lag_s(self) -> float:
        return max(0.0, self.round_trip_s - PING_S)

    @property
    def limit_s(self) -> float:
        """The silence after which the peer counts as down."""
        return min(max(UNREACHABLE_S, SLACK * self.round_trip_s), MAX_UNREACHABLE_S)

    def is_heard(self, now_s: float) -> bool:
        return now_s - self.at_s < self.limit_s

    def is_up(self, now_s: float) -> bool:
        return self.ping.caught_up and self.is_heard(now_s)

    def standing(self, name: str, seen_by: str, now_s: float) -> Standing:
        ping = self.ping
        known = Standing(
            name, "unreachable", self.count, now_s - self.at_s if self.life else None,
            release=ping.release, store_trouble=ping.store_trouble,
        )  # fmt: skip
        if not self.is_heard(now_s):
            return known
        if ping.trouble:
            return replace(known, state="troubled", trouble=ping.trouble)
        state = "voting" if ping.caught_up else "catching_up"
        return replace(known, state=state, slowness=self._slowness(seen_by))

    def _slowness(self, seen_by: str) -> str:
        if self.lag_s >= SLOW_S:  # which makes its writes look slow too
            return f"takes {self.lag_s:.1f} s to answer {seen_by}"
        return f"takes {self.ping.write_s:.1f} s to write to its disk" if self.ping.write_s else ""

    def has_answered(self, now_s: float) -> bool:
        """Whether it has echoed a recent ping, as no message that has long lain in a queue can."""
        return now_s - self.echoed_s < self.limit_s + self.round_trip_s

    def hear_echo(self, sent_s: float, now_s: float) -> None:
        if sent_s > now_s:
            return  # of an earlier life, before the machine's clock began again
        if sent_s > self.echoed_s:
            self.echoed_s, self.answered_at_s = sent_s, now_s
        if sent_s >= self.asked_at_s:
            self.round_trips_s = (*self.round_trips_s[1:], now_s - self.asked_at_s)
            self.round_trip_s, self.asked_at_s = median_low(self.round_trips_s), math.inf


class Sightings(dict[str, Sighting]):
    """By peer."""

    def __init__(self, peers: Iterable[str], now_s: float) -> None:
        super().__init__({peer: Sighting() for peer in peers})
        self._listens_since_s = self._ran_at_s = now_s

    def follow(self, peers: Iterable[str], now_s: float) -> None:
        """The list of members has changed."""
        kept = {peer: self.get(peer, Sighting()) for peer in peers}
        self.clear()
        self.update(kept)
        self._listens_since_s = now_s

    def run(self, now_s: float) -> None:
        """Call before each input. Silence while this member was itself paused is nobody's."""
        paused_s, self._ran_at_s = now_s - self._ran_at_s, now_s
        if paused_s >= max((seen.limit_s for seen in self.values()), default=0.0):
            self._listens_since_s = now_s

    def pinged(self, now_s: float) -> None:
        for seen in self.values():
            seen.asked_at_s = min(seen.asked_at_s, now_s)

    def echoes(self) -> dict[str, float]:
        return {peer: seen.ping.sent_s for peer, seen in self.items()}

    def pace_s(self, cost_s: Callable[[Sighting], float], now_s: float) -> float:
        """The worst of that cost in the best majority that this member can now form."""
        able = (seen for seen in self.values() if seen.is_up(now_s) and not seen.ping.trouble)
        return max(sorted(map(cost_s, able))[: (len(self) + 1) // 2], default=0.0)

    def missed_at_s(self) -> dict[str, float]:
        """When each will have given no answer for long enough to be excused."""
        return {
            peer: max(seen.answered_at_s, self._listens_since_s)
            + seen.limit_s * EXCUSE_AFTER_S / UNREACHABLE_S
            for peer, seen in self.items()
        }

    def misses(self, now_s: float) -> tuple[str, ...]:
        return tuple(peer for peer, at_s in self.missed_at_s().items() if now_s >= at_s)


class WriteTimes:
    """How long this member's disk takes."""

    def __init__(self) -> None:
        self._began_s = math.inf
        self._slow: deque[tuple[float, float]] = deque(maxlen=8)  # until when, and how long

    def begin(self, now_s: float) -> None:
        self._began_s = now_s

    def end(self, now_s: float) -> None:
        took_s, self._began_s = now_s - self._began_s, math.inf
        if took_s >= SLOW_S:
            self._slow.append((now_s + max(SLOW_WRITE_COUNTS_S, SLACK * took_s), took_s))

    def _recent_s(self, now_s: float) -> list[float]:
        return sorted([0.0, 0.0, *(took_s for until_s, took_s in self._slow if now_s < until_s)])

    def slow_s(self, now_s: float) -> float:
        """How long two recent writes have taken, if they were slow. One may have been a pause."""
        return self._recent_s(now_s)[-2]

    def limit_s(self, now_s: float) -> float:
        """The wait after which the disk counts as stuck."""
        return max(STUCK_DISK_S, SLACK * self._recent_s(now_s)[-1])

    def is_stuck(self, now_s: float) -> bool:
        return now_s - self._began_s >= self.limit_s(now_s)
