"""Completes each verdict once its storm has passed.

A fatal record gets its verdict before anyone has waited or logged an error. What came afterwards is
read from the store here, away from the deciding process, and kept in the ledger as a `FollowUp`,
so it outlasts the events. The verdict itself never changes.
"""

import asyncio
import time
from collections import Counter
from contextlib import suppress

from msgspec.structs import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution.bundle import Bundle
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import Link, Verdict
from firstfault.coordinator.api.service import REQUEST_TIMEOUT_S, Service
from firstfault.coordinator.local import NoQuorum, Refused
from firstfault.evidence.events import ERROR_ROLES, LAST_POSITIONS, SYMPTOM_ROLES
from firstfault.incident import Incident
from firstfault.job.topology import Topology
from firstfault.records import FollowUp
from firstfault.report import ordering, spans, storms
from firstfault.report.alibis import Tally
from firstfault.report.history import Course
from firstfault.store.reader import EvidenceReader, Query

POLL_S = 1.0
CALM_S = 5.0  # with no new error
LONGEST_STORM_S = 70.0
LEFT_UNDONE_S = 180.0  # by the next proposer, which may reach no majority
HORIZON_S = 3600.0  # an older incident's events may have expired


async def follow_up(service: Service) -> None:
    calm: dict[int, tuple[int, float]] = {}  # incident -> its errors, and since when so many
    while True:
        await asyncio.sleep(POLL_S)
        history, now_s = service.reports.history, time.monotonic()
        calm = {number: each for number, each in calm.items() if number in history.to_follow_up}
        for number in sorted(history.to_follow_up, reverse=True):
            age_s = (time.time_ns() - history.briefs.peek(number - 1).wall_ns) / 1e9
            if age_s > HORIZON_S:
                break
            storm = await asyncio.to_thread(service.reports.storm, number)
            errors = sum(n for kind, n in storm.items() if kind.partition("/")[0] in ERROR_ROLES)
            if number not in calm or calm[number][0] != errors:
                calm[number] = errors, now_s
            if now_s - calm[number][1] >= CALM_S or age_s > LONGEST_STORM_S:
                with suppress(NoQuorum, Refused):
                    await _record(service, history.state.incidents[number - 1], age_s)


async def _record(service: Service, incident: Incident, age_s: float) -> None:
    fresh, reports = await service.look(), service.reports
    if (
        fresh
        and reports.repaired
        and reports.quorum
        and reports.quorum.has_quorum
        and (reports.quorum.proposer == reports.quorum.name or age_s > LEFT_UNDONE_S)
    ):
        data = await service.bundle(incident.number)
        course = reports.history.courses[incident.number - 1]
        found = await asyncio.to_thread(compose, incident, course, data, reports.reader)
        await service.local.request(found, f"follow-up/{incident.number}", "", REQUEST_TIMEOUT_S)


def compose(incident: Incident, course: Course, data: bytes, reader: EvidenceReader) -> FollowUp:
    """It reads the disk."""
    verdict, bundle = incident.verdict, bundles.decode(data)
    placed = course.view.places(bundle.job)
    tally, search = Tally(), ordering.Search(verdict, bundle, course)
    explained, rest, hosts = Counter[str](), Counter[str](), set()
    for batch, during, kinds in storms.errors(reader, course):
        hosts.add(host := batch.host)
        for kind, count in kinds.items():
            role = kind.partition("/")[0]
            follows = host in verdict.hosts or (host in placed and role in SYMPTOM_ROLES)
            (explained if during and follows else rest)[kind] += count
            if during and host in placed:
                tally.add(host, role, count)
        if during:
            search.offer(batch)
    waits, evidence = _waits(verdict, bundle, reader)
    return FollowUp(
        incident.number,
        waits,
        evidence,
        len(hosts),
        dict(explained.most_common()),
        dict(rest.most_common()),
        tally.cleared(search.earliest_so_far(), verdict.hosts),
    )


def _waits(
    verdict: Verdict, bundle: Bundle, reader: EvidenceReader
) -> tuple[tuple[Link, ...], bytes]:
    """The same rules, on the positions that the root's replica had when it was stopped."""
    if any(link.kind == "waits" for finding in verdict.findings for link in finding.chain):
        return (), b""
    view, topology = bundle.views[-1], Topology(bundle.job)
    places = view.places(bundle.job)
    replicas = {
        r for host in verdict.hosts if host in places for r in topology.replicas_at(places[host])
    }
    hosts = {view.holder(bundle.job, place) for r in replicas for place in topology.places_of(r)}
    query = Query(hosts=tuple(hosts), kinds=(LAST_POSITIONS,), epoch=view.epoch)
    last = list(spans.stored(reader, query)) if hosts else []
    later = replace(bundle, events=(*bundle.events, *last))
    again = attribute(later) if last else None
    if again is None or again.hosts != verdict.hosts:
        return (), b""
    waits = tuple(link for each in again.findings for link in each.chain if link.kind == "waits")
    return waits, bundles.encode(later) if waits else b""
