"""Deaths that are too many to read one by one. A bundle shows the first, and counts the rest.

So a look at an error on every rank, and its record in the ledger, cost what a few racks' would.
See journal/an-error-on-every-rank.md.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Set

from firstfault.attribution.bundle import CROWD_HOSTS, Crowd
from firstfault.evidence.events import Cause, Event
from firstfault.recovery.state import JobState

MAX_SHOWN_HOSTS = 4 * CROWD_HOSTS  # of one cause. Any more are one crowd, whatever their words

_Likeness = tuple[Cause, str | None]


class _Tally:
    def __init__(self) -> None:
        self.hosts: set[str] = set()
        self.ranks: set[int] = set()
        self.replicas: set[int] = set()


class Crowds:
    def __init__(self, state: JobState) -> None:
        self._state = state
        self._left_out: list[Event] = []
        self.hosts: set[str] = set()  # of those
        self._tallies: dict[_Likeness, _Tally] = {}  # of those too
        self._shown: list[Event] = []

    def shown(self, live: Iterable[Event]) -> list[Event]:
        """Of the faults that it has not yet left out, the earliest first. It keeps the others."""
        self._shown = []
        hosts, counts = set[tuple[_Likeness, str]](), Counter[_Likeness]()
        for event in live:
            if likeness := _likeness(event):
                of_cause = likeness[0], None
                room = (likeness, CROWD_HOSTS), (of_cause, MAX_SHOWN_HOSTS)
                new = [(key, most) for key, most in room if (key, event.host) not in hosts]
                if full := [key for key, most in new if counts[key] >= most]:
                    self._leave_out(event, full[0])
                    continue
                for key, _ in new:
                    hosts.add((key, event.host))
                    counts[key] += 1
            self._shown.append(event)
        return self._shown

    def counted(self, exiting: Set[str]) -> tuple[Crowd, ...]:
        """`exiting` holds the hosts with a rank that has raised, and whose process still runs."""
        keys = (key for key in self._tallies if key[1] is None or not self._is_mixed(key[0]))
        return tuple(self._count(key, exiting) for key in keys)

    def disperse(self) -> Iterator[Event]:
        """Gives back all that a full restart has not answered, since a plan may have."""
        events, lineage = self._left_out, self._state.view.lineage
        self._left_out, self.hosts, self._tallies = [], set(), {}
        return (event for event in events if event.epoch >= lineage)

    def _is_mixed(self, cause: Cause) -> bool:
        return (cause, None) in self._tallies

    def _leave_out(self, event: Event, likeness: _Likeness) -> None:
        self._left_out.append(event)
        self.hosts.add(event.host)
        if (tally := self._tallies.get(likeness)) is None:
            tally = self._tallies[likeness] = _Tally()
        self._add(tally, event)

    def _add(self, tally: _Tally, event: Event) -> None:
        topology = self._state.topology
        here = topology.ranks_at(self._state.places[event.host])
        ranks = [rank for rank in (event.fault.ranks if event.fault else ()) if rank in here]
        tally.hosts.add(event.host)
        tally.ranks.update(ranks or here)
        tally.replicas.update(map(topology.replica, ranks or here))

    def _count(self, of: _Likeness, exiting: Set[str]) -> Crowd:
        def belongs(likeness: _Likeness | None) -> bool:
            return likeness is not None and of in (likeness, (likeness[0], None))

        shown = _Tally()
        for event in (each for each in self._shown if belongs(_likeness(each))):
            self._add(shown, event)
        parts = [shown, *(tally for key, tally in self._tallies.items() if belongs(key))]
        hosts = set[str]().union(*(each.hosts for each in parts))
        return Crowd(
            *of,
            ranks=sum(len(each.ranks) for each in parts),
            hosts=len(hosts),
            replicas=tuple(sorted(set[int]().union(*(each.replicas for each in parts)))),
            is_exiting=not exiting.isdisjoint(hosts),
        )


def _likeness(event: Event) -> _Likeness | None:
    """None unless a process has died. A fatal record or a reboot is never one of a crowd."""
    fault = event.fault
    if fault is None or fault.cause == "lost" or event.is_fatal_record:
        return None
    return fault.cause, fault.signature or event.kind
