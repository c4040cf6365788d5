"""An incident's evidence in two orders: by hosts' wall clocks, and by cause.

A fatal record gets its verdict before most hosts have logged anything, so the bundle alone would
show one host. Errors that were stored later are set beside it, and marked as such.
"""

from collections.abc import Iterable

from firstfault.api.models import Ordering, Relation, Sighting
from firstfault.attribution.bundle import Bundle
from firstfault.attribution.verdict import Verdict
from firstfault.evidence.events import Event
from firstfault.store.reader import EvidenceReader, Query

EARLIEST_SHOWN = 5
MAX_SHOWN = 14
MAX_PAGES = 64  # of the store, searched for later errors
PAGE_EVENTS = 20_000
CLOCK_MARGIN_S = 5.0


def events_of(bundle: Bundle) -> list[Event]:
    """Each event once, relayed ones included, in wall-clock order."""
    unique = {event.id: event for outer in bundle.events for event in (outer, *outer.relayed)}
    return sorted(unique.values(), key=lambda event: (event.wall_ns, event.host, event.order))


def stored_errors(reader: EvidenceReader, bundle: Bundle, verdict_ns: int) -> list[Event]:
    """Each host's first error in the store, of the bundle's epoch and not from long before."""
    view = bundle.views[-1]
    since_ns = verdict_ns - (bundle.job.timing.stall_limit_s + CLOCK_MARGIN_S) * 1e9
    unseen, cursor, found = view.places(bundle.job), "", []
    for _ in range(MAX_PAGES):
        query = Query(hosts=tuple(unseen), roles=("link", "symptom"), epoch=view.epoch)
        page = reader.page(query, cursor, PAGE_EVENTS)
        for event in page.events:
            if event.wall_ns >= since_ns and unseen.pop(event.host, None) is not None:
                found.append(event)
        cursor = page.cursor
        if not (unseen and page.more):
            break
    return found


def ordering(verdict: Verdict, bundle: Bundle, stored: Iterable[Event] = ()) -> Ordering:
    errors = [
        event
        for event in events_of(bundle)
        if event.fault or event.role in ("hardware", "software", "link", "symptom")
    ]
    pinned = {event.host for event in errors}
    errors += [event for event in stored if event.host not in pinned]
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
    return Ordering(len(firsts), sightings)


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
