"""An incident's evidence in two orders: by hosts' wall clocks, and by cause.

A fatal record gets its verdict before most hosts have logged anything, so the bundle alone would
show one host. Errors that were stored later are set beside it, and marked as such.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from firstfault.attribution.bundle import Bundle
from firstfault.attribution.verdict import Cleared, Verdict
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import ERROR_ROLES, SYMPTOM_ROLES, Event
from firstfault.report.alibis import Tally
from firstfault.report.history import Course
from firstfault.report.models import Ordering, Relation, Sighting
from firstfault.report.trace import events_of
from firstfault.store.reader import EvidenceReader, Query
from firstfault.store.reader import events_of as stored_in

EARLIEST_SHOWN = 5
MAX_SHOWN = 14
PAGE_EVENTS = 20_000


class Search:
    """Collects each host's first error from the store, one bounded page for each request."""

    def __init__(self, verdict: Verdict, bundle: Bundle, course: Course) -> None:
        self._verdict, self._course, self._epoch = verdict, course, course.arose_in
        events = events_of(bundle)
        placed = bundle.views[-1].places(bundle.job)
        self._errors = [
            event
            for event in events
            if (event.fault and event.host in verdict.hosts)
            or (event.host in placed and self._belongs(event))
        ]
        self._pinned = {event.host for event in self._errors}
        self._unseen = placed.keys() - self._pinned
        self._cursor = ""
        self._placed, self._tally, self._tallied_to = placed, Tally(), ""

    def _belongs(self, event: Event) -> bool:
        return event.role in ERROR_ROLES and self._course.spans(event)

    def _take(self, events: Iterable[Event]) -> None:
        for event in events:
            if event.host in self._unseen and event.role in SYMPTOM_ROLES and self._belongs(event):
                self._unseen.remove(event.host)
                self._errors.append(event)

    def offer(self, batch: Batch) -> None:
        """For a caller that reads the whole storm itself, in place of `advance`."""
        if batch.host in self._unseen:
            self._take(stored_in(batch))

    def earliest_so_far(self) -> str:
        return earliest(_ordering(self._verdict, self._errors, self._pinned, False))

    def advance(self, reader: EvidenceReader, is_followed_up: bool) -> Ordering:
        more = False
        if self._unseen:
            query = Query(hosts=tuple(self._unseen), roles=SYMPTOM_ROLES, epoch=self._epoch)
            page = reader.page(query, self._cursor, PAGE_EVENTS)
            self._cursor, more = page.cursor, page.more
            self._take(page.events)
        found = _ordering(self._verdict, self._errors, self._pinned, more and bool(self._unseen))
        return found if is_followed_up else replace(found, cleared=self._cleared(reader, found))

    def _cleared(self, reader: EvidenceReader, found: Ordering) -> tuple[Cleared, ...]:
        """Going by one more page of the storm, which may last a minute."""
        query = Query(roles=ERROR_ROLES, epoch=self._epoch)
        page = reader.page(query, self._tallied_to, PAGE_EVENTS)
        self._tallied_to = page.cursor
        for event in page.events:
            if event.host in self._placed and self._belongs(event):
                self._tally.add(event.host, event.role)
        return self._tally.cleared(earliest(found), self._verdict.hosts)


def earliest(ordering: Ordering) -> str:
    return next((each.host for each in ordering.sightings if each.clock_order == 1), "")


def _ordering(verdict: Verdict, errors: list[Event], pinned: set[str], more: bool) -> Ordering:
    firsts: dict[str, Event] = {}
    for event in sorted(errors, key=lambda event: event.wall_ns):
        firsts.setdefault(event.host, event)
    places = {host: place for place, host in enumerate(firsts, 1)}
    start_ns = min((event.wall_ns for event in firsts.values()), default=0)

    named = _relations(verdict)
    shown = dict(list(named.items())[: MAX_SHOWN - EARLIEST_SHOWN])
    explained = {event.partition("/")[0] for f in verdict.findings for event in f.explains}
    for host in list(firsts)[:EARLIEST_SHOWN]:
        unexplained: Relation = "unrelated" if host in pinned else "later"
        shown.setdefault(host, named.get(host, "waits" if host in explained else unexplained))
    sightings = tuple(
        Sighting(host, first.text, places[host], (first.wall_ns - start_ns) / 1e6, relation)
        if (first := firsts.get(host))
        else Sighting(host, "", None, None, relation)
        for host, relation in shown.items()
    )
    return Ordering(len(firsts), sightings, more)


def _relations(verdict: Verdict) -> dict[str, Relation]:
    """The hosts that the verdict names, then those on its chains, in causal order."""
    found: dict[str, Relation] = {}
    for finding in verdict.findings:
        for host in finding.hosts:
            found[host] = "candidate" if finding.outcome == "ambiguous" else "root"
    for finding in verdict.findings:
        for link in finding.chain:
            if link.kind == "waits":
                found.setdefault(link.host, "chain")
    return found
