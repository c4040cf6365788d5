"""Which stored errors an incident can explain.

An epoch can last for days, and hold several incidents and much noise. A fault explains only the
symptoms that the job's hosts logged from when it began until it was over, and its roots' own errors
of that time. The evidence dates its beginning. All times are put on the verdict's proposer's clock.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution.verdict import Finding
from firstfault.evidence.events import Event
from firstfault.records import Reading, Ruling
from firstfault.store.reader import EvidenceReader, Query

SKEW_NS = 10**9  # allowed between two clocks that have been lined up
PAGE_EVENTS = 20_000
MAX_READINGS = 256  # of one host

Readings = dict[str, tuple[Reading, ...]]  # by host, oldest first


class Clocks(Struct, frozen=True):
    """How far hosts' clocks were from that of a ruling's proposer, before it and after."""

    ahead_s: dict[str, float]
    readings: Readings

    @classmethod
    def of(cls, ruling: Ruling, earlier: Readings) -> "Clocks":
        """The `earlier` readings are the ledger's, which its proposer may never have made."""
        clocks = cls(ruling.ahead_s, ruling.readings)
        known = {host: _joined(clocks._of(host), each, -1) for host, each in earlier.items()}
        return cls(ruling.ahead_s, ruling.readings | known)

    def then(self, later: Readings) -> "Clocks":
        known = {host: _joined(self._of(host), each, 0) for host, each in later.items()}
        return Clocks(self.ahead_s, self.readings | known)

    def _of(self, host: str) -> tuple[Reading, ...]:
        """With none of its own, one of no agent stands for the clock as the proposer saw it."""
        return self.readings.get(host) or (Reading(0, 0, self.ahead_s.get(host, 0.0)),)

    def at_ns(self, event: Event) -> int:
        if event.fault and event.snapshot is None:  # posted, and so stamped by a coordinator
            return event.wall_ns
        readings = self.readings.get(event.host, ())
        own = (r for r in readings if r.incarnation == event.incarnation and r.after < event.order)
        reading = max(own, key=lambda each: (each.after, each.number), default=None)
        ahead_s = reading.ahead_s if reading else self.ahead_s.get(event.host, 0.0)
        return event.wall_ns - int(ahead_s * 1e9)

    def ahead_between_ns(self, host: str) -> tuple[int, int]:
        """The least and the most that `at_ns` takes off the time of one of its agent's events."""
        each_s = [self.ahead_s.get(host, 0.0), *(r.ahead_s for r in self.readings.get(host, ()))]
        return int(min(each_s) * 1e9), int(max(each_s) * 1e9)


def extended(known: Readings, later: Readings) -> Readings:
    return {host: _joined(known.get(host, each), each, 0) for host, each in later.items()}


def _joined(
    own: tuple[Reading, ...], other: tuple[Reading, ...], meets_at: Literal[0, -1]
) -> tuple[Reading, ...]:
    """Both, on the clock of `own`. Another coordinator's clock may have measured the `other`.

    A setting that they share lines them up. If there is none, the clock was the same where one ends
    and the other begins: `other` is the later if it `meets_at` its first, and else the earlier.
    """
    known = {(each.incarnation, each.number): each for each in own}
    shared = ((known.get((each.incarnation, each.number)), each) for each in other)
    ends = own[-1 - meets_at], other[meets_at]
    ours, theirs = next(((ours, theirs) for ours, theirs in shared if ours), ends)
    news = tuple(
        replace(each, ahead_s=each.ahead_s + ours.ahead_s - theirs.ahead_s)
        for each in other
        if (each.incarnation, each.number) not in known
    )
    return (news + own if meets_at else own + news)[-MAX_READINGS:]


def began_ns(ruling: Ruling, clocks: Clocks, ruled_ns: int) -> int:
    """When the earliest of its troubles began."""
    events: dict[str, Event] = {}
    with suppress(ValueError):  # `export` reports a damaged bundle; every other read must go on
        events = bundles.decode(ruling.bundle).contents()
    times_ns = {name: clocks.at_ns(event) for name, event in events.items()}
    latest_ns = max(times_ns.values(), default=ruled_ns)
    starts = []
    for finding in ruling.verdict.findings:
        proof = finding.proof
        own = (name for link in finding.chain if link.kind == "record" for name in link.events)
        names = proof.events if proof and proof.events else tuple(own)
        cited_ns = [times_ns[name] for name in names if name in events]
        window_s = proof.window_s if proof else 0.0
        if not cited_ns:  # nothing but stillness shows it
            window_s = window_s or ruling.spent_s.get("notice", 0.0)
        starts.append(min(cited_ns, default=latest_ns) - int(window_s * 1e9))
        starts += (times_ns[name] for name in finding.explains if name in events)
        starts += _waits_began_ns(finding, events, clocks)
    return min(starts, default=ruled_ns) - SKEW_NS


def _waits_began_ns(finding: Finding, events: dict[str, Event], clocks: Clocks) -> Iterator[int]:
    """An agent may learn of a fault late. Those that its chain shows waiting date it better."""
    for link in (link for link in finding.chain if link.kind == "waits"):
        for report in filter(None, map(events.get, link.events)):
            for position in report.snapshot.positions if report.snapshot else ():
                if position.rank == link.rank:
                    yield clocks.at_ns(report) - int(position.still_s * 1e9)


def stored(reader: EvidenceReader, query: Query) -> Iterator[Event]:
    """It reads the disk."""
    cursor, more = "", True
    while more:
        page = reader.page(query, cursor, PAGE_EVENTS)
        cursor, more = page.cursor, page.more
        yield from page.events
