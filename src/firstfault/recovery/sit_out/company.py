"""Whether a host that dropped out went alone. If a neighbour went too, their switch is to blame.

A replica sits out for the first of its hosts that is found to be away, and the rest are then looked
at no further. So only hindsight can tell. Each *lapse* is a host's missed heartbeats, its port that
is down, or a path that probes or the job's connections fail on. A lapse of a neighbour's that does
not involve the host shows that the trouble was not the host's alone.

Only hosts that have dropped out before are followed, so a healthy job costs nothing.
"""

from collections import deque
from collections.abc import Iterator

from firstfault.effects import Send
from firstfault.observe.reach import OVERDUE_BEATS
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Ask

NEAREST = 2  # on each side, in case the next one has no agent
MAX_FOLLOWED = 64
MAX_LAPSES = 4096
MAX_PROBERS = 2
LONGEST_WAIT_S = 30.0  # from a lapse until its replica sits out, as when a group does not form

Ends = frozenset[str]  # one host, or the two of a path


class Company:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._followed: dict[str, list[str]] = {}  # with their neighbours, the latest last
        self._lapses: deque[tuple[Ends, float]] = deque(maxlen=MAX_LAPSES)  # with their starts
        self._open: set[Ends] = set()

    @property
    def hindsight_s(self) -> float:
        """Hosts that go in one moment are all found out within this time of each other."""
        return 2 * self._roster.timing.settle_s

    def follow(self, host: str) -> None:
        self._followed.pop(host, None)
        self._followed[host] = self._neighbours(host)
        if len(self._followed) > MAX_FOLLOWED:
            del self._followed[next(iter(self._followed))]

    def look(self, now_s: float) -> list[Send]:
        """Whoever has just failed to reach a followed host is asked to try its neighbours."""
        found = dict(self._lapsing(now_s))
        new = [ends for ends in found if ends not in self._open]
        self._lapses.extend((ends, now_s - found[ends]) for ends in new)
        self._open = set(found)
        asks: list[Send] = []
        for host, neighbours in self._followed.items() if new else ():
            probes = self._roster.probes_of(host, now_s).items()
            failing = [by for by, probe in probes if probe.result == "silent"][:MAX_PROBERS]
            asks += (
                Send(by, Ask(check=tuple(each for each in neighbours if each != by)))
                for by in failing
                if frozenset((host, by)) in new
            )
        return asks

    def of(self, host: str, at_s: float) -> list[str]:
        """The neighbours that went with it, in the outage that it was in at that time."""
        own = (s for ends, s in self._lapses if host in ends and 0 <= at_s - s <= LONGEST_WAIT_S)
        from_s, to_s = max(own, default=at_s) - self.hindsight_s, at_s + self.hindsight_s
        others = (ends for ends, s in self._lapses if host not in ends and from_s <= s <= to_s)
        return sorted(frozenset[str]().union(*others).intersection(self._neighbours(host)))

    def _lapsing(self, now_s: float) -> Iterator[tuple[Ends, float]]:
        """Each with its age, as far as that is known."""
        roster = self._roster
        if not self._state.job.elastic:  # it never sits out, and only its connections tell
            yield from ((frozenset(path), 0.0) for path in roster.stuck_paths())
        near = (each for host, others in self._followed.items() for each in (host, *others))
        for host in filter(roster.beats.__contains__, dict.fromkeys(near)):
            beat, silent_s = roster.beats[host], roster.silent_s(host, min(now_s, roster.read_to_s))
            if silent_s >= OVERDUE_BEATS * roster.timing.heartbeat_s:
                yield frozenset([host]), silent_s
            elif beat.unplugged:
                yield frozenset([host]), 0.0
            own = ((probe.host, probe) for probe in beat.probes)
            for far, probe in (*own, *roster.probes_of(host, now_s).items()):
                if probe.result == "silent":
                    yield frozenset((host, far)), probe.for_s

    def _neighbours(self, host: str) -> list[str]:
        """In the job's list, which goes rack by rack, and in its replicas, as after a swap."""
        state = self._state
        rows = [list(state.known)] + [
            [state.view.holder(state.job, place) for place in state.topology.places_of(replica)]
            for replica in sorted(state.replicas_on([host]))
        ]
        at = ((row, row.index(host)) for row in rows if host in row)
        near = (each for row, n in at for each in row[max(0, n - NEAREST) : n + NEAREST + 1])
        return [each for each in dict.fromkeys(near) if each not in ("", host)]
