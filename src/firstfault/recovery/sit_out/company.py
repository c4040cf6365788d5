"""Whether a host that dropped out went alone. If a neighbour went too, their switch is to blame.

A replica sits out for the first of its hosts that is found to be away, and the rest are then looked
at no further. So only hindsight can tell, from each host's *lapses*. A neighbour's shows that the
trouble was not the host's alone:

| The neighbour | Counts |
|---|---|
| `away`: its port is down, its connections stick, or it and its kernel are silent | Always |
| `unreached`: it is heard, and a probe of it fails | If that prober cannot reach the host either |
| `mute`: only its agent is shown to be silent | If no more is shown of the host, as in a freeze |

A neighbour's own failed probes show nothing, since their targets may be dead.

Only hosts that have dropped out before are followed, so a healthy job costs nothing.
"""

from collections import deque
from collections.abc import Iterator
from typing import Literal, NamedTuple

from firstfault.effects import Send
from firstfault.observe.polls import WITNESSES_NEEDED
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Ask

NEAREST = 2  # on each side, in case the next one has no agent
MAX_FOLLOWED = 64
MAX_LAPSES = 4096
MAX_PROBERS = 2
LONGEST_WAIT_S = 30.0  # from a lapse until its replica sits out, as when a group does not form


class _Lapse(NamedTuple):
    host: str
    kind: Literal["away", "unreached", "mute"]
    by: str = ""  # the path's other end, if one shows it


class Company:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._followed: dict[str, list[str]] = {}  # with their neighbours, the latest last
        self._lapses: deque[tuple[_Lapse, float]] = deque(maxlen=MAX_LAPSES)  # with their starts
        self._open: set[_Lapse] = set()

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
        new = [lapse for lapse in found if lapse not in self._open]
        self._lapses.extend((lapse, now_s - found[lapse]) for lapse in new)
        self._open = set(found)
        asks: list[Send] = []
        for host, neighbours in self._followed.items() if new else ():
            probes = self._roster.probes_of(host, now_s).items()
            failing = [by for by, probe in probes if probe.result == "silent"][:MAX_PROBERS]
            asks += (
                Send(by, Ask(check=tuple(each for each in neighbours if each != by)))
                for by in failing
                if any((lapse.host, lapse.by) == (host, by) for lapse in new)
            )
        return asks

    def of(self, host: str, at_s: float) -> list[str]:
        """The neighbours that went with it, in the outage that it was in at that time."""
        own = (s for x, s in self._lapses if x.host == host and 0 <= at_s - s <= LONGEST_WAIT_S)
        from_s, to_s = max(own, default=at_s) - self.hindsight_s, at_s + self.hindsight_s
        lapses = [lapse for lapse, s in self._lapses if from_s <= s <= to_s]
        shown = [x for x in lapses if x.host == host and x.kind != "mute"]

        def counts(lapse: _Lapse) -> bool:
            if lapse.kind == "unreached":
                return any(each.by == lapse.by for each in shown)
            return lapse.by != host and (lapse.kind == "away" or not shown)

        return sorted({x.host for x in lapses if counts(x)}.intersection(self._neighbours(host)))

    def _lapsing(self, now_s: float) -> Iterator[tuple[_Lapse, float]]:
        """Each with its age, as far as that is known."""
        roster = self._roster
        if not self._state.job.elastic:  # it never sits out, and only its connections tell
            for one, other in roster.stuck_paths():
                yield from ((_Lapse(one, "away", other), 0.0), (_Lapse(other, "away", one), 0.0))
        near = (each for host, others in self._followed.items() for each in (host, *others))
        unanswered = roster.unanswered_by(now_s) if self._followed else {}
        for host in filter(roster.beats.__contains__, dict.fromkeys(near)):
            silent_s = roster.silent_s(host, min(now_s, roster.read_to_s))
            is_silent = silent_s > roster.patience_s
            # One that went long ago may only now be followed, and probed.
            out_s = silent_s if is_silent else roster.unplugged_s(host, now_s)
            if is_silent:
                is_gone = len(unanswered.get(host, ())) >= WITNESSES_NEEDED
                yield _Lapse(host, "away" if is_gone else "mute"), out_s
            elif roster.beats[host].unplugged:
                yield _Lapse(host, "away"), out_s
            for by, probe in roster.probes_of(host, now_s).items():
                if probe.result != "silent" or roster.beats[by].unplugged:
                    continue
                age_s = max(probe.for_s, out_s)
                if probe.kernel_answers:
                    yield _Lapse(host, "mute", by), age_s
                else:
                    yield _Lapse(host, "away" if is_silent else "unreached", by), age_s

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
