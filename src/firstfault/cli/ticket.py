"""An incident as plain text for a hardware vendor, who knows the host and nothing of the job."""

from __future__ import annotations

from collections.abc import Iterator
from typing import TYPE_CHECKING

from msgspec.structs import replace

from firstfault.cli import render, screens
from firstfault.cli.connect import stamp
from firstfault.report import words
from firstfault.report.models import EventQuery, EventRow, IncidentDetail, IncidentRow

if TYPE_CHECKING:
    from firstfault.cli.read import Source

MAX_HOSTS = 16  # that get a section of their own
MAX_RECORDS = 20  # for each host
RECORD_ROLES = ("hardware", "link", "software")


def write(source: Source, found: IncidentDetail) -> list[str]:
    row, verdict = found.incident, found.completed
    lines = [
        f"Subject: {row.summary}",
        "",
        f"A training job was disturbed, and firstfault found the cause at {stamp(row.wall_ns)}.",
        _conclusion(row),
    ]
    if row.diagnosis:
        lines.append(f"Diagnosis: {row.diagnosis}.")
    if row.cleared_by:
        lines.append(f"Incident {row.cleared_by} has since shown that the host was not at fault.")
    lines.append(f"Closed as {row.closing}." if row.closing else "It has not been confirmed yet.")
    if row.cost:
        lines.append(f"Cost to the job: {row.cost.text}.")
    for host in row.hosts[:MAX_HOSTS]:
        lines += ["", *_host(source, found, host)]
    lines += [
        "",
        *render.verdict_lines(verdict, full=True, shown=row.shown, is_settled=not row.provisional)[
            1:
        ],
    ]
    lines += [line for text in found.advice for line in ("", f"Suggested: {text}")]
    lines += ["", f"The evidence is in the bundle that `firstfault export {row.number}` writes."]
    return [render.inert(line) for line in lines]


def _conclusion(row: IncidentRow) -> str:
    if row.broken:
        return f"The evidence shows a fault of {render.hosts(row.broken)}."
    if not row.hosts:
        return "The evidence points at no host, so this may be no matter for a vendor."
    if row.switches:
        return f"The trouble began at the switch of {', '.join(row.switches)}, and on no host."
    return (
        f"The evidence points at {render.hosts(row.hosts)}, but shows no machine to be broken, "
        "so this may be no matter for a vendor."
    )


def _host(source: Source, found: IncidentDetail, host: str) -> Iterator[str]:
    why = source.why(host, found.incident.number)
    yield f"Host {host}"
    yield f"  now      {why.answer}"
    for tested in found.incident.tested:
        results = tested.ended.results if tested.host == host and tested.ended else ()
        yield from (f"  test     {screens.result(each)}" for each in results)
    named = (each for each in why.mentions if each.part in ("root", "candidate"))
    others = [each for each in named if each.incident != found.incident.number]
    yield f"  history  named in {words.count(len(others), 'other incident')}"
    yield from (f"           incident {each.incident}: {each.because}" for each in others)
    # An epoch may also hold an earlier incident of this host, from before its repair.
    before = [each.incident for each in others if each.incident < found.incident.number]
    since_ns = source.incident(max(before)).incident.wall_ns if before else 0
    stored = list(_records(source, host, found.arose_in))
    own = [each for each in stored if each.wall_ns > since_ns] or stored
    latest_first = sorted(own, key=lambda each: -each.hlc)
    firsts = {each.text: each for each in latest_first}  # an exit quotes the kernel's record again
    records = sorted(firsts.values(), key=lambda each: each.hlc)[:MAX_RECORDS]
    yield from (f"  logged   {stamp(r.wall_ns, 'milliseconds')} {r.text}" for r in records)
    if records:
        yield "           (each time is when firstfault read the line)"
    else:
        yield "  logged   no hardware, link or software error was found for that time"


def _records(source: Source, host: str, epoch: int) -> Iterator[EventRow]:
    """A host sends its first errors of an epoch in the urgent lane, which holds no storm."""
    query = EventQuery(hosts=host, epoch=epoch, lane="urgent")
    while True:
        page = source.events(query)
        yield from (each for each in page.events if each.role in RECORD_ROLES)
        if not page.more:
            return
        query = replace(query, cursor=page.cursor)
