"""An incident's evidence in two orders: by hosts' wall clocks, and by cause."""

from typing import Literal

from firstfault.api.models import Ordering, Sighting
from firstfault.attribution.bundle import Bundle
from firstfault.attribution.verdict import Verdict
from firstfault.evidence.events import Event

EARLIEST_SHOWN = 5
MAX_SHOWN = 14

_Relation = Literal["root", "candidate", "chain", "waits", "unrelated"]


def events_of(bundle: Bundle) -> list[Event]:
    """Each event once, relayed ones included, in wall-clock order."""
    unique = {event.id: event for outer in bundle.events for event in (outer, *outer.relayed)}
    return sorted(unique.values(), key=lambda event: (event.wall_ns, event.host, event.order))


def ordering(verdict: Verdict, bundle: Bundle) -> Ordering:
    events = events_of(bundle)
    lines = [e for e in events if e.fault or e.role in ("hardware", "software", "link", "symptom")]
    firsts: dict[str, Event] = {}
    # A verdict can come before any host has logged an error. Stall reports then stand in.
    for event in lines or [event for event in events if event.kind == "stall"]:
        firsts.setdefault(event.host, event)
    places = {host: place for place, host in enumerate(firsts, 1)}
    start_ns = min((event.wall_ns for event in firsts.values()), default=0)

    relations = dict(list(_relations(verdict).items())[: MAX_SHOWN - EARLIEST_SHOWN])
    explained = {event.partition("/")[0] for f in verdict.findings for event in f.explains}
    for host in list(firsts)[:EARLIEST_SHOWN]:
        usual: _Relation = "waits" if host in explained else "unrelated"
        relations.setdefault(host, _relations(verdict).get(host, usual))
    sightings = tuple(
        Sighting(host, first.text, places[host], (first.wall_ns - start_ns) / 1e6, relation)
        if (first := firsts.get(host))
        else Sighting(host, "", None, None, relation)
        for host, relation in relations.items()
    )
    return Ordering(len(firsts), sightings)


def _relations(verdict: Verdict) -> dict[str, _Relation]:
    """The hosts that the verdict names, then those on its chains, in causal order."""
    found: dict[str, _Relation] = {}
    for finding in verdict.findings:
        for host in finding.hosts:
            found[host] = "candidate" if finding.outcome == "ambiguous" else "root"
    for finding in verdict.findings:
        for link in finding.chain:
            if link.kind == "waits":
                found.setdefault(link.host, "chain")
    return found
