"""Assembles the final bundle: one snapshot for each host, its faults, and its first symptoms."""

from collections import Counter
from collections.abc import Mapping
from itertools import count

from firstfault.analyze import dump_positions, records, stamps
from firstfault.analyze.collect import Collected
from firstfault.analyze.layout import Layout
from firstfault.analyze.log_positions import Endings
from firstfault.analyze.records import Record
from firstfault.analyze.stories import BLOCKED, TIMED_OUT, Line, Stories
from firstfault.attribution.bundle import Bundle, Silence
from firstfault.evidence.events import Cause, Event, Fault
from firstfault.evidence.positions import Position, Snapshot
from firstfault.job.view import View
from firstfault.logs.classify import signature

LATE_LINK_ERROR_S = 60.0  # after the first error, so it is about a peer that had died of that
_KILLS = frozenset(("oom_kill", "segfault", "killed"))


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
    links = _link_errors(stories)
    for record in _faults(stories, positions, silent, links):
        events.fault(record)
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


def _link_errors(stories: Stories) -> dict[int, Line]:
    """Each rank's first failed path, if that was among the first things to go wrong."""
    began: dict[int, stamps.Stamp] = {}
    links: dict[int, Line] = {}
    for rank, story in stories.of_rank.items():
        first = next((x for x in story.lines if x.role == "link" or x.kind in TIMED_OUT), None)
        stamp = next(filter(None, (stamps.wall(x.note.text) for x in story.lines)), None)
        if first and first.role == "link":
            links[rank] = first
        if stamp and story.blocked:
            began[rank] = stamp
    origin = next(iter(began.values()), stamps.Stamp(0.0))
    after_s = {rank: stamp.since(origin) for rank, stamp in began.items()}
    limit_s = min(after_s.values(), default=0.0) + LATE_LINK_ERROR_S
    return {rank: line for rank, line in links.items() if after_s.get(rank, limit_s) <= limit_s}


def _faults(
    stories: Stories, positions: Mapping[int, Position], silent: list[str], links: dict[int, Line]
) -> list[Record]:
    """The firm records, and the others where the ranks' own logs point at the same host."""
    layout = stories.layout
    weighed = records.weigh(stories)
    for rank, story in sorted(stories.of_rank.items()):
        if error := story.own_error:
            # A rank that went on to wait like the rest may have caught its exception.
            weighed.append(
                Record(layout.host(rank), error, "plausible" if story.blocked else "firm", rank)
            )
    suspects = {record.host for record in weighed if record.standing == "firm"}.union(silent)
    idle = [p for p in positions.values() if not p.pending]
    suspects.update(layout.host(p.rank) for p in idle if p.state == "running")
    if suspects:
        return [r for r in weighed if r.standing == "firm" or _corroborates(r, suspects)]
    plausible = [record for record in weighed if record.standing == "plausible"]
    if positions and len(idle) == len(positions):
        return []  # nobody was waiting, so nothing shows that a fault stopped the job
    leads = {layout.host(rank) for rank in links} | set(map(stories.peer, links.values()))
    leads = leads or {layout.host(p.rank) for p in idle if p.state == "terminated"}
    if leads:
        return [record for record in plausible if record.host in leads]
    # With nothing else to go on, a flap that ended or another program's crash is not enough.
    return [
        record
        for record in plausible
        if record.rank is not None
        or not positions
        or (record.line.role == "hardware" and record.line.kind != "port_down")
    ]


def _corroborates(record: Record, suspects: set[str]) -> bool:
    return record.standing == "plausible" and record.host in suspects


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
        cause: Cause = "killed" if line.kind in _KILLS else "exception"
        ranks = () if record.rank is None else (record.rank,)
        alike = signature(line.note.reading, line.note.text)
        fault = Fault("device" if line.role == "hardware" else cause, ranks, alike)
        self._add(record.host, line, record.rank, fault)

    def symptom(self, rank: int, line: Line) -> None:
        self._add(self._stories.layout.host(rank), line, rank, None)

    def reports(self) -> None:
        for seq, (host, snapshot) in zip(self._seq, self._snapshots.items(), strict=False):
            self.all.append(
                Event(
                    host,
                    0,
                    "urgent",
                    seq,
                    seq,
                    0,
                    0,
                    0,
                    0,
                    "report",
                    "stall",
                    "",
                    -1,
                    None,
                    snapshot,
                )
            )

    def _add(self, host: str, line: Line, rank: int | None, fault: Fault | None) -> None:
        seq, stamp = next(self._seq), stamps.wall(line.note.text)
        self.all.append(
            Event(
                host=host,
                incarnation=0,
                lane="urgent",
                seq=seq,
                order=seq,
                hlc=0,
                wall_ns=int((stamp.second if stamp else stamps.YEAR_S * 2) * 1e9),
                epoch=0,
                slot=0,
                role=line.note.reading.role,
                kind=line.kind,
                text=f"{line.log.path}:{line.note.last}: {line.note.text}",
                rank=-1 if rank is None else rank,
                fault=fault,
                snapshot=None if fault else self._snapshots.get(host),
                peer=self._stories.peer(line),
            )
        )
