"""Assembles the final bundle: one snapshot for each host, its faults, and its first symptoms."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import count, takewhile

from msgspec.structs import replace

from firstfault.analyze.judge import faults, gaps, outright, records
from firstfault.analyze.judge.gaps import Gap
from firstfault.analyze.judge.records import Record
from firstfault.analyze.place import dump_positions
from firstfault.analyze.place.identities import Identities
from firstfault.analyze.place.lines import BLOCKED, NOTICED, Line
from firstfault.analyze.place.log_positions import Endings
from firstfault.analyze.place.stories import Stories
from firstfault.analyze.read.collect import Collected
from firstfault.attribution.bundle import Bundle, Silence
from firstfault.evidence.events import Cause, Event, Fault, Role
from firstfault.evidence.logs import stamps
from firstfault.evidence.positions import Position, Snapshot
from firstfault.job.spec import Job
from firstfault.job.view import View

_UNDATED_NS = 2 * stamps.YEAR_S * 10**9  # later than any stamp, so never the earliest


@dataclass(frozen=True)
class Evidence:
    bundle: Bundle
    stories: Stories
    faults: dict[str, Record]  # proof, by the id of its event
    leads: list[Record]  # may be the cause, though nothing shows it
    are_leads_stated: bool  # by a program that watches the whole job, so no other host is one
    noted: list[Record]  # may be of this failure, but cannot convict
    gaps: dict[int, Gap]  # by rank
    dumped: Collection[int]  # ranks
    waiting: set[str]  # hosts whose dumps show a wait


def assemble(
    collected: Collected, identities: Identities, suspects: Sequence[Line], rows: Sequence[Line]
) -> Evidence:
    """`suspects` are from `outright.rerun_suspects`, and `rows` from `listings.sift`."""
    layout, stories = identities.layout, Stories(collected.logs, identities)
    positions: dict[int, Position] = {}
    silent: list[str] = []
    waiting: set[str] = set()
    cancelled, unseen = False, gaps.find(collected, stories, identities.names)
    if collected.logs:
        endings = Endings(stories)
        positions, silent = endings.positions(), endings.silent_hosts(collected.dumps)
        cancelled = endings.cancelled
        lacking = {layout.host(rank) for rank, gap in unseen.items() if gap.kind != "stops"}
        silent = [host for host in silent if host not in lacking]
    for rank, dumped in dump_positions.positions(collected.dumps, layout.ranks).items():
        logged = positions.get(rank)
        # A dump that has lost its entries shows less than a log that names the operation.
        knows = dumped.pending or collected.dumps[rank].pending
        if logged is None or (logged.state != "crashed" and (knows or not logged.pending)):
            positions[rank] = dumped
        if dumped.pending:
            waiting.add(layout.host(rank))
    links = faults.link_errors(stories)
    weighed, unplaced = records.placed(stories, records.weigh(stories, collected.logs), rows)
    found, leads = faults.select(stories, weighed, positions, silent, links)
    if said := None if found else outright.said(stories, suspects):
        found, leads = said
    if not (found or said or stories.ran_out):
        leads = [*leads, *unplaced]
    # Such a silence may bear out a record, and is no proof by itself.
    silent = [host for host in silent if unseen.keys().isdisjoint(layout.ranks_on(host))]
    is_stated = bool(said) or any(record.line.kind == "version_mismatch" for record in leads)
    job = layout.job(record.host for record in found)
    events = _Events(job, positions)
    cited = {events.fault(record): record for record in found}
    for record in leads:
        events.lead(record)
    for who, story in stories.all.items():
        if who in links:
            events.symptom(*links[who])
        elif line := story.first(BLOCKED) or story.first(NOTICED - {"sigterm", "dump_signal"}):
            # Once a process has timed out, or the job is being stopped, any peer may be gone.
            named = (x for x in takewhile(_is_before_a_time_out, story.lines) if not cancelled)
            events.symptom(line, next(filter(None, map(stories.peer, named)), ""))
    for rank, gap in unseen.items():
        events.gap(rank, gap)
    events.reports()
    bundle = Bundle(
        job=job,
        views=(View(),),
        events=tuple(events.all),
        silences=tuple(Silence(host, 0.0, ()) for host in silent),
        loudest=_loudest(stories),
        final=True,
    )
    noted = [r for r in weighed if faults.is_only_noted(r) or r.grade == "shifted"]
    noted += unplaced + records.quoted(stories)
    return Evidence(
        bundle, stories, cited, leads, is_stated, noted, unseen, collected.dumps, waiting
    )


def _is_before_a_time_out(line: Line) -> bool:
    return line.kind not in ("collective_timeout", "timeout_abort")


def _loudest(stories: Stories) -> tuple[str, int] | None:
    errors: Counter[str] = Counter()
    for who, story in stories.all.items():
        errors[who.host] += story.survived + sum(line.note.repeats for line in story.lines)
    del errors[""]
    return next(iter((+errors).most_common(1)), None)


class _Events:
    def __init__(self, job: Job, positions: Mapping[int, Position]) -> None:
        self.all: list[Event] = []
        self._job = job
        self._seq = count(1)
        by_block: dict[str, list[Position]] = {}
        for rank in sorted(positions):
            position = positions[rank]
            if position.state == "terminated":  # live, that says that a signal ended it
                position = replace(position, state="failed")
            by_block.setdefault(self._block(rank), []).append(position)
        self._snapshots = {host: Snapshot(0, 0.0, tuple(here)) for host, here in by_block.items()}

    def fault(self, record: Record) -> str:
        """Returns the event's id."""
        line, rank = record.line, record.rank
        is_own = line.role == "software" or bool(record.shared)
        # A launcher's word of a SIGKILL stands in for the exit status that an agent would see.
        cause: Cause = "killed" if line.kind in ("killed", "oom_kill") else "exception"
        ranks = (rank,) if rank is not None and self._block(rank) == record.host else ()
        fault = Fault(cause if is_own else "device", ranks, record.signature)
        # The snapshot shows the rules that the host's ranks were victims already.
        # On a job's only host, it lets the rules ask whether any rank was spared.
        shown = record.late or len(self._job.hosts) == 1
        snapshot = self._snapshots.get(record.host) if shown else None
        # A device's record has been weighed already, so it goes in as the host's own word.
        by = rank if is_own else None
        role: Role = "software" if is_own else "hardware"
        self.all.append(
            replace(self._quote(record.host, line, by, snapshot), role=role, fault=fault)
        )
        return self.all[-1].id

    def lead(self, record: Record) -> None:
        self.all.append(self._quote(record.host, record.line, record.rank, None))

    def symptom(self, line: Line, peer: str) -> None:
        host, rank = line.who.host, line.who.rank
        snapshot = self._snapshots.get(host)
        self.all.append(replace(self._quote(host, line, rank, snapshot), peer=peer))

    def gap(self, rank: int, gap: Gap) -> None:
        event = self._report(self._block(rank), None)
        self.all.append(replace(event, kind=gap.kind, text=gap.text, rank=rank))

    def reports(self) -> None:
        for host, snapshot in self._snapshots.items():
            self.all.append(self._report(host, snapshot))

    def _block(self, rank: int) -> str:
        return self._job.hosts[rank // self._job.ranks_per_host]

    def _report(self, host: str, snapshot: Snapshot | None) -> Event:
        seq = next(self._seq)
        return Event(
            host, 0, "urgent", seq, seq, 0, 0, 0, 0, "report", "stall", "", snapshot=snapshot
        )

    def _quote(self, host: str, line: Line, rank: int | None, snapshot: Snapshot | None) -> Event:
        return replace(
            self._report(host, snapshot),
            wall_ns=int(line.stamp.second * 1e9) if line.stamp else _UNDATED_NS,
            role=line.role,
            kind=line.kind,
            text=line.quoted,
            rank=-1 if rank is None else rank,
        )
