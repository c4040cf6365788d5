"""Assembles the final bundle: one snapshot for each host, its faults, and its first symptoms."""

from collections import Counter
from collections.abc import Mapping
from itertools import count

from msgspec.structs import replace

from firstfault.analyze import dump_positions, faults
from firstfault.analyze.collect import Collected
from firstfault.analyze.layout import Layout
from firstfault.analyze.log_positions import Endings
from firstfault.analyze.records import Record
from firstfault.analyze.stories import BLOCKED, Line, Stories
from firstfault.attribution.bundle import Bundle, Silence
from firstfault.evidence.events import Cause, Event, Fault
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import signature
from firstfault.evidence.positions import Position, Snapshot
from firstfault.job.view import View

_UNDATED_NS = 2 * stamps.YEAR_S * 10**9  # later than any stamp, so never the earliest


def assemble(collected: Collected, layout: Layout) -> tuple[Bundle, list[Line]]:
    """The bundle, and the error lines that could be tied to no host."""
    stories = Stories(collected.logs, layout)
    positions: dict[int, Position] = {}
    silent: list[str] = []
    if collected.logs:
        endings = Endings(stories)
        positions, silent = endings.positions(), endings.silent_hosts(collected.dumps)
    dumps = {rank: dump for rank, dump in collected.dumps.items() if rank < layout.job.ranks}
    for rank, dumped in dump_positions.positions(dumps, layout.job.ranks).items():
        logged = positions.get(rank)
        if logged is None or (logged.state != "crashed" and (dumped.pending or not logged.pending)):
            positions[rank] = dumped
    events = _Events(stories, positions)
    links = faults.link_errors(stories)
    found, leads = faults.select(stories, positions, silent, links)
    for record in found:
        events.fault(record)
    for record in leads:
        events.lead(record)
    for rank, story in sorted(stories.of_rank.items()):
        if line := links.get(rank) or story.first(BLOCKED):
            events.symptom(rank, line)
    events.reports()
    bundle = Bundle(
        job=layout.job,
        views=(View(),),
        events=tuple(events.all),
        silences=tuple(Silence(host, 0.0, ()) for host in silent),
        loudest=_loudest(stories),
        final=True,
    )
    return bundle, stories.unplaced


def _loudest(stories: Stories) -> tuple[str, int] | None:
    errors: Counter[str] = Counter()
    for rank, story in sorted(stories.of_rank.items()):
        last_words = sum(line.note.repeats for line in story.lines)
        errors[stories.layout.host(rank)] += story.survived + last_words
    return next(iter((+errors).most_common(1)), None)


class _Events:
    def __init__(self, stories: Stories, positions: Mapping[int, Position]) -> None:
        self.all: list[Event] = []
        self._stories = stories
        self._seq = count(1)
        by_host: dict[str, list[Position]] = {}
        for rank in sorted(positions):
            by_host.setdefault(stories.layout.host(rank), []).append(positions[rank])
        self._snapshots = {host: Snapshot(0, 0.0, tuple(here)) for host, here in by_host.items()}

    def fault(self, record: Record) -> None:
        line = record.line
        cause: Cause = "killed" if line.is_kill else "exception"
        ranks = () if record.rank is None else (record.rank,)
        alike = signature(line.note.reading, line.note.text)
        fault = Fault("device" if line.role == "hardware" else cause, ranks, alike)
        # The snapshot shows the rules that the host's ranks were victims already.
        snapshot = self._snapshots.get(record.host) if record.late else None
        self._add(record.host, line, record.rank, fault, snapshot)

    def lead(self, record: Record) -> None:
        self._add(record.host, record.line, record.rank, None, None)

    def symptom(self, rank: int, line: Line) -> None:
        host = self._stories.layout.host(rank)
        self._add(host, line, rank, None, self._snapshots.get(host))

    def reports(self) -> None:
        for host, snapshot in self._snapshots.items():
            self.all.append(self._report(host, snapshot))

    def _report(self, host: str, snapshot: Snapshot | None) -> Event:
        seq = next(self._seq)
        return Event(
            host, 0, "urgent", seq, seq, 0, 0, 0, 0, "report", "stall", "", snapshot=snapshot
        )

    def _add(
        self,
        host: str,
        line: Line,
        rank: int | None,
        fault: Fault | None,
        snapshot: Snapshot | None,
    ) -> None:
        self.all.append(
            replace(
                self._report(host, snapshot),
                wall_ns=int(line.stamp.second * 1e9) if line.stamp else _UNDATED_NS,
                role=line.note.reading.role,
                kind=line.kind,
                text=f"{line.log.path}:{line.note.last}: {line.note.text}",
                rank=-1 if rank is None else rank,
                fault=fault,
                peer=self._stories.peer(line),
            )
        )
