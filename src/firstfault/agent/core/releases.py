"""Which of the host's fatal lines came after a release that the agent heard of late.

A release is of the lines that were written before it. An agent that was down or cut off must not
take it for one of all that it has read by now. A coordinator gives the release's time by its own
steady clock, and the quickest of its orders shows how that clock stands to this host's. Both errors
make the release seem later, so no line from before it is kept.

The lines outlast the agent. Only the host's own wall clock can date one from an earlier boot, and
it is never dated in this boot, so whatever that clock does, a release made since covers the line.
"""

from datetime import UTC, datetime, timedelta
from math import inf

from msgspec.structs import replace

from firstfault.agent.core.contract import Line, Memory
from firstfault.agent.core.last_words import Clue
from firstfault.agent.core.stillness import Pauses
from firstfault.effects import Now
from firstfault.evidence.logs import stamps
from firstfault.wire.messages import Orders

DRIFT = 2e-4  # the most that two steady clocks part by in a second
LAG_S = 1.0  # from a line's writing to its reading, while the agent runs
CATCH_UP_S = 2.0  # for an agent that starts or wakes to read what was written meanwhile


class Releases:
    def __init__(self, pauses: Pauses, memory: Memory, boot: str, now: Now) -> None:
        self._pauses, self._started_at_s = pauses, now.mono_s
        self._behind_s: dict[str, tuple[float, float]] = {}  # each coordinator's clock, and when
        lines = memory.lines if memory.boot == boot else _before_this_boot(memory.lines, now)
        self._lines = {each.clue.reading.kind: each for each in lines}  # the latest of each kind
        self.changed = False  # since the core last remembered them

    @property
    def lines(self) -> tuple[Line, ...]:
        return tuple(sorted(self._lines.values(), key=lambda each: each.written.mono_s))

    def on_connected(self, coordinator: str) -> None:
        self._behind_s.pop(coordinator, None)  # it may have rebooted

    def on_orders(self, coordinator: str, orders: Orders, now_s: float) -> None:
        before_s, at_s = self._behind_s.get(coordinator, (inf, now_s))
        behind_s = min(now_s - orders.sent_s, before_s + DRIFT * (now_s - at_s))
        self._behind_s[coordinator] = behind_s, now_s

    def note(self, clue: Clue, now: Now) -> None:
        """A line of a backlog is dated by its own stamps, and without any it counts as old."""
        since_s = now.mono_s - CATCH_UP_S
        awake_s = self._pauses.awake_s(since_s, now.mono_s)
        is_fresh = since_s >= self._started_at_s and awake_s >= now.mono_s - since_s
        at_s = now.mono_s if is_fresh else _written_at_s(clue.line, now)
        if at_s is not None and at_s <= now.mono_s:
            written = Now(at_s, now.wall_ns - int((now.mono_s - at_s) * 1e9))
            before = self._lines.get(clue.reading.kind)
            # A flood of them is remembered once a second.
            self.changed |= before is None or int(before.written.mono_s) != int(at_s)
            self._lines[clue.reading.kind] = Line(clue, written)

    def lines_after(self, coordinator: str, orders: Orders, host: str) -> tuple[Line, ...]:
        """For orders that release the host. The earlier lines are forgotten."""
        at_s = orders.released_at_s.get(host, inf) + self._behind_s[coordinator][0] + LAG_S
        self._lines = {k: each for k, each in self._lines.items() if each.written.mono_s > at_s}
        return self.lines


def _written_at_s(line: str, now: Now) -> float | None:
    """On the steady clock. A date that names no zone is in the host's own."""
    if (uptime_s := stamps.uptime_s(line)) is not None:
        return uptime_s
    if (dated := stamps.wall(line)) is None:
        return None
    at = datetime.fromtimestamp(now.wall_ns / 1e9, UTC)
    there = at + timedelta(seconds=dated.zone_s) if stamps.names_a_zone(line) else at.astimezone()
    today = stamps.wall(there.replace(tzinfo=None).isoformat())
    return now.mono_s - today.since(stamps.Stamp(dated.second)) if today else None


def _before_this_boot(lines: tuple[Line, ...], now: Now) -> tuple[Line, ...]:
    """Where the wall clock puts one in this boot, it has been set back, and the line is old."""
    dated = ((each, now.mono_s - (now.wall_ns - each.written.wall_ns) / 1e9) for each in lines)
    return tuple(
        Line(replace(each.clue, at_s=at_s), Now(at_s, each.written.wall_ns))
        for each, at_s in dated
        if at_s < 0
    )
