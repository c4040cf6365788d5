"""Which of the host's fatal lines came after a release that the agent heard of late.

A release is of the lines that were written before it. An agent that was down or cut off must not
take it for one of all that it has read by now. No wall clocks are compared. A coordinator gives the
release's time by its own steady clock, and the quickest of its orders shows how that clock stands
to this host's. Both errors make the release seem later, so no line from before it is kept.
"""

from math import inf

from firstfault.agent.core.last_words import Clue
from firstfault.agent.core.stillness import Pauses
from firstfault.effects import Now
from firstfault.evidence.logs import stamps
from firstfault.wire.messages import Orders

DRIFT = 2e-4  # the most that two steady clocks part by in a second
LAG_S = 1.0  # from a line's writing to its reading, while the agent runs
CATCH_UP_S = 2.0  # for an agent that starts or wakes to read what was written meanwhile


class Releases:
    def __init__(self, pauses: Pauses, now_s: float) -> None:
        self._pauses, self._started_at_s = pauses, now_s
        self._behind_s: dict[str, tuple[float, float]] = {}  # each coordinator's clock, and when
        self._lines: dict[str, tuple[Clue, Now]] = {}  # the latest of each kind, and when written

    def on_connected(self, coordinator: str) -> None:
        self._behind_s.pop(coordinator, None)  # it may have rebooted

    def on_orders(self, coordinator: str, orders: Orders, now_s: float) -> None:
        before_s, at_s = self._behind_s.get(coordinator, (inf, now_s))
        behind_s = min(now_s - orders.sent_s, before_s + DRIFT * (now_s - at_s))
        self._behind_s[coordinator] = behind_s, now_s

    def note(self, clue: Clue, now: Now) -> None:
        """A line of a backlog is dated by its uptime, and without one it counts as old."""
        since_s = now.mono_s - CATCH_UP_S
        awake_s = self._pauses.awake_s(since_s, now.mono_s)
        is_fresh = since_s >= self._started_at_s and awake_s >= now.mono_s - since_s
        at_s = now.mono_s if is_fresh else stamps.uptime_s(clue.line)
        if at_s is not None and at_s <= now.mono_s:
            written = Now(at_s, now.wall_ns - int((now.mono_s - at_s) * 1e9))
            self._lines[clue.reading.kind] = clue, written

    def lines_after(self, coordinator: str, orders: Orders, host: str) -> list[tuple[Clue, Now]]:
        """For orders that release the host. The earlier lines are forgotten."""
        at_s = orders.released_at_s.get(host, inf) + self._behind_s[coordinator][0] + LAG_S
        self._lines = {kind: each for kind, each in self._lines.items() if each[1].mono_s > at_s}
        return sorted(self._lines.values(), key=lambda each: each[1].mono_s)
