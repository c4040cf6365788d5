"""Every read that an operator can make, from a live coordinator or a stopped data directory."""

import math
import time
from collections.abc import Iterable
from itertools import islice

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator import calls
from firstfault.coordinator.api.errors import NotFound
from firstfault.evidence.events import Event
from firstfault.incident import Incident
from firstfault.job import hostlist
from firstfault.ledger.status import Quorum
from firstfault.report import goodput, host_errors, hosts, incidents, status
from firstfault.report.history import History
from firstfault.report.live import Live
from firstfault.report.models import (
    EventPage,
    EventQuery,
    EventRow,
    HistoryRow,
    HostRow,
    IncidentDetail,
    IncidentRow,
    Logged,
    Report,
    Status,
    Why,
)
from firstfault.store.reader import EvidenceReader, Query
from firstfault.store.status import StoreStatus

MAX_LIVE_AGE_S = 5.0


class Reports:
    """`live` and `quorum` stay None for a data directory."""

    def __init__(self, reader: EvidenceReader) -> None:
        self.reader = reader
        self.history = History()
        self.live: Live | None = None
        self.quorum: Quorum | None = None
        self.stores: tuple[StoreStatus, ...] = ()
        self._notes: tuple[str, ...] = ()
        self.seen_at_s = -math.inf  # on the monotonic clock

    def see(self, seen: calls.CoordinatorStatus, now_s: float) -> None:
        self.live, self.quorum, self.stores = seen.live, seen.quorum, seen.stores
        self.seen_at_s, self._notes = now_s, seen.notes
        # The ledger covers for it first. A restart is safe only once the bulk lane does too.
        if any(store.covered not in (None, seen.quorum.excused) for store in seen.stores):
            self.quorum = replace(seen.quorum, excused="")

    def doubt_if_old(self, now_s: float) -> None:
        """The deciding process may have said nothing for long, and is then in no quorum.

        Nor does it know that the job still moves.
        """
        if self.quorum and (age_s := now_s - self.seen_at_s) > MAX_LIVE_AGE_S:
            old = f"This view is {age_s:.0f} s old: the coordinator is frozen or overloaded."
            unheard = (replace(each, state="unreachable") for each in self.quorum.members)
            self.quorum = replace(
                self.quorum, has_quorum=False, needs_recover=False, proposer="", excused="",
                waiting_for=old, warning="", members=tuple(unheard),
            )  # fmt: skip
            if self.live and self.live.moving:
                self.live = replace(self.live, moving=None)

    @property
    def repaired(self) -> bool:
        """Whether this disk is sure to hold every acknowledged event. A stopped one is as it is."""
        return self.quorum is None or self.quorum.name not in status.unrepaired(
            self.quorum, self.stores
        )

    @property
    def missing(self) -> int:
        """How many events peers hold and this disk lacks. At least 1 while that is unknown."""
        quorum = self.quorum
        is_in_quorum = quorum is None or quorum.has_quorum
        has_peers = quorum is not None and len(quorum.members) > 1
        takes_all = not (has_peers and any(store.trouble for store in self.stores))
        is_known = self.repaired and is_in_quorum and takes_all
        return max(sum(store.missing_events for store in self.stores), int(not is_known))

    @property
    def _now_ns(self) -> int:
        """A data directory knows of nothing after its last entry."""
        rows = self.history.rows
        return time.time_ns() if self.live else rows[-1].wall_ns if rows else 0

    def _figures(self) -> goodput.Figures:
        return goodput.Figures(self.history, self.live, self._now_ns)

    def report(self, last_s: float | None = None) -> Report:
        return goodput.report(self.history, self.live, self._now_ns, last_s)

    def status(self) -> Status:
        found = status.status(self.history, self.live, self.quorum, self.stores, self._now_ns)
        return replace(found, notes=(*found.notes, *self._notes))

    def incidents(self, last: int = 0) -> list[IncidentRow]:
        history, figures = self.history, self._figures()
        return [incidents.row(history, each, figures) for each in history.state.incidents[-last:]]

    def find(self, number: int) -> Incident:
        found = self.history.state.incidents
        if not 1 <= number <= len(found):
            latest = f"the latest is {len(found)}" if found else "there has been none"
            raise NotFound(f"there is no incident {number}: {latest}")
        return found[number - 1]

    def storm(self, number: int) -> dict[str, int]:
        """Reads the disk."""
        counts = self.reader.counts(self.history.courses[self.find(number).number - 1].arose_in)
        return {k: count for k, count in counts.items() if not k.startswith(("metric/", "report/"))}

    def detail(self, number: int, storm: dict[str, int]) -> IncidentDetail:
        return incidents.detail(self.history, self.live, self._figures(), number, storm)

    def hosts(self, listed: str = "") -> list[HostRow]:
        state = self.history.state
        everyone = {**state.known, **state.aside, **state.standings.noted}
        names = self.known(hostlist.expand(listed)) if listed else everyone
        return list(hosts.rows(self.history, self.live, names))

    def logged(self, host: str, incident: int | None) -> tuple[Logged, ...]:
        """Reads the disk."""
        number = incident and self.find(incident).number
        return tuple(
            host_errors.logged(self.history, self.reader, self._named(host), number or None)
        )

    def explain_host(self, host: str, logged: tuple[Logged, ...], incident: int | None) -> Why:
        found = hosts.why(self.history, self.live, self._named(host), logged, incident)
        searched = sum(map(len, host_errors.epochs(self.history, None).values()))
        return replace(found, unsearched=0 if incident else len(self.history.courses) - searched)

    def _named(self, typed: str) -> str:
        """Host names are the same in any case, as in DNS."""
        known = self.history.hosts
        alike = (host for host in known if host.casefold() == typed.casefold())
        return typed if typed in known else next(alike, "") or self.known([typed])[0]

    def known(self, names: Iterable[str]) -> list[str]:
        unique = list(dict.fromkeys(names))
        if unknown := [name for name in unique if name not in self.history.hosts]:
            raise NotFound(f"no job has had the host {hostlist.brief(unknown[:100])}")
        return unique

    def entries_in_words(self, last: int, routine: bool = True) -> list[HistoryRow]:
        rows = reversed(self.history.rows)
        return list(islice(rows if routine else (r for r in rows if not r.routine), last))[::-1]

    def events(self, query: EventQuery) -> EventPage:
        """Reads the disk."""
        missing = self.missing  # first, since what arrives during the search may be passed over
        if query.cursor == "end":
            return EventPage((), self.reader.end(), more=False, missing=missing)
        wanted = Query(
            hosts=tuple(hostlist.expand(query.hosts)),
            kinds=(query.kind,) if query.kind else (),
            roles=(query.role,) if query.role else (),
            epoch=query.epoch,
            lane=query.lane,
            text=query.text,
        )
        page = self.reader.page(wanted, query.cursor, query.limit)
        return EventPage(tuple(map(_event_row, page.events)), page.cursor, page.more, missing)


def bundle_in(value: bytes) -> bytes:
    """The encoded bundle in an incident's ledger value."""
    record = records.decode(value).record
    if not isinstance(record, records.Ruling):
        raise NotFound("that ledger entry holds no verdict")
    if not record.bundle:
        raise NotFound(
            "this verdict's bundle was deleted, to keep the ledger within its limit."
            " An earlier backup or export has it"
        )
    return record.bundle


def _event_row(event: Event) -> EventRow:
    return EventRow(
        id=event.id,
        host=event.host,
        wall_ns=event.wall_ns,
        hlc=event.hlc,
        epoch=event.epoch,
        rank=event.rank if event.rank >= 0 else None,
        role=event.role,
        kind=event.kind,
        text=event.text,
    )
