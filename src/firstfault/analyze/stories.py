"""Sorts the notes of all logs by whom they are about, and says how each rank ended.

Within one process, order is causal order. So the first thing that went wrong for a rank, after
its last steps, says whether it failed by itself or was a victim.
"""

import re
import statistics
from collections import defaultdict
from dataclasses import dataclass, field

from firstfault.analyze.layout import Layout
from firstfault.analyze.logfile import (
    NOBODY,
    RIDDEN_OUT_STEPS,
    Log,
    Note,
    Writer,
    number_in,
    text_in,
)
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import KILLS
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, Stamp
from firstfault.job import hostlist

TIMED_OUT = frozenset(("collective_timeout", "barrier_timeout"))
BLOCKED = TIMED_OUT | {"pg_status", "remote_closed", "remote_error"}
_NOTICED = BLOCKED | {"dump_signal", "store_lost", "sigterm", "ib_flushed"}
# These describe the host, even when a rank prints them.
_OF_THE_HOST = frozenset(("port_down", "port_up", "driver_load", "oom_kill", "gpu_app_fault"))
_ROTATED = re.compile(r"[.-]\d+(?:\.gz)?$")  # logrotate's count or date


@dataclass(frozen=True)
class Line:
    """A note, with the file that it is from."""

    note: Note
    log: Log

    @property
    def role(self) -> str:
        return self.note.reading.role

    @property
    def kind(self) -> str:
        return self.note.reading.kind

    @property
    def stamp(self) -> Stamp | None:
        return self.note.stamp

    @property
    def is_kill(self) -> bool:
        """A launcher's word of a SIGKILL stands in for the exit status that an agent would see."""
        return self.kind in KILLS or self.kind == "killed"

    def number(self, name: str) -> int | None:
        return number_in(self.note.reading, name)

    def text(self, name: str) -> str:
        return text_in(self.note.reading, name)


@dataclass
class Story:
    """What one rank printed, and what its launcher said of it."""

    lines: list[Line] = field(default_factory=list)  # since its last steps
    exits: list[Line] = field(default_factory=list)
    survived: int = 0  # earlier error lines, which it went on stepping after
    progress: Line | None = None
    steps: dict[str, int] = field(default_factory=dict)  # the last in each of its files
    logs: list[Log] = field(default_factory=list)
    cut: bool = False  # its log has lost its end

    @property
    def last_step(self) -> int:
        return (self.progress.number("step") or 0) if self.progress else 0

    def first(self, kinds: frozenset[str]) -> Line | None:
        return next((line for line in self.lines if line.kind in kinds), None)

    @property
    def blocked(self) -> bool:
        return any(line.kind in BLOCKED or line.role == "link" for line in self.lines)

    @property
    def own_error(self) -> Line | None:
        """Its own error, unless it had already noticed trouble elsewhere."""
        # An exception at the end of a cut log may have been caught, unless the exit confirms it.
        last_words = not self.cut or any(line.text("exit_code") for line in self.exits)
        error = None
        for line in (*self.lines, *self.exits):
            if line.role == "software" and (last_words or line.kind != "exception"):
                error = line
                # With no steps to show which exceptions it outlived, only the last can be fatal.
                if self.steps or line.kind != "exception":
                    break
            elif line.kind in _NOTICED or line.kind == "forced_kill" or line.role == "link":
                break
        return error

    @property
    def lived_on(self) -> bool:
        """Whether it went on to wait like the rest, or had to be stopped."""
        stopped = any(line.kind in ("sigterm", "forced_kill") for line in self.exits)
        return self.blocked or stopped


class Stories:
    def __init__(self, logs: list[Log], layout: Layout) -> None:
        self.layout = layout
        self.of_rank: dict[int, Story] = defaultdict(Story)
        self.records: dict[str, list[Line]] = defaultdict(list)  # by the host they are about
        self.launcher: dict[str, list[Line]] = defaultdict(list)
        self.job_logs: dict[str, list[Log]] = defaultdict(list)
        self.ranks_by_pid: dict[str, dict[str, int]] = defaultdict(dict)
        self.ranks_by_bus: dict[str, dict[str, int]] = defaultdict(dict)
        self.unplaced: list[Line] = []  # errors of no known host or rank
        self._by_address: dict[str, set[str]] = defaultdict(set)
        self._summaries: dict[str, Note] = {}  # by path
        placed = [line for log in logs for line in self._place(log)]
        for line, host, rank in placed:
            self._learn(line, host, rank)
        self._file_progress(placed)
        self._last_step_at = self._date_last_step()
        # NCCL gives its address once in a process's life, so what is above that is another's.
        self._started = {
            (line.log.path, line.note.writer): line.note.last
            for line, _, _ in placed
            if line.role == "benign" and line.text("address") and not self.steps_are_dated
        }
        # If every error precedes the last step, the two are stamped in different time zones.
        self._dates_agree = any(
            line.stamp and self.before_last_step_s(line.stamp) <= CLOCK_SLACK_S
            for line, _, _ in placed
            if line.role != "benign" and not _is_record(line)
        )
        for line, host, rank in placed:
            if line.kind != "progress":
                self._file(line, host, rank)
        self._mark_cut_logs()
        self.stalled_at = self._date_stall()

    @property
    def steps_are_dated(self) -> bool:
        return self._last_step_at is not None

    def rank_of(self, host: str, line: Line) -> int | None:
        """The rank whose process a line names."""
        return self.ranks_by_pid[host].get(line.text("pid"))

    def peer(self, line: Line) -> str:
        """The host that a line names as its peer, if only one answers to that address."""
        name = _bare(line.text("peer"))
        hosts = self._by_address.get(name, ())
        return min(hosts) if len(hosts) == 1 else "" if hosts else self.layout.named(name)

    def before_last_step_s(self, stamp: Stamp | None) -> float:
        """By different hosts' clocks. 0 if either has no date."""
        return self._last_step_at.since(stamp) if self._last_step_at and stamp else 0.0

    def began(self, host: str) -> list[Stamp]:
        return [log.began for log in self.job_logs.get(host, ()) if log.began]

    def _place(self, log: Log) -> list[tuple[Line, str, int | None]]:
        layout = self.layout
        folder = layout.host_of_path(log.path)
        if not folder and len(layout.job.hosts) == 1:
            folder = layout.job.hosts[0]
        placed, ranks = [], {self._rank(log.writer, folder)}
        for note in log.notes:
            line = Line(note, log)
            host = folder or layout.named(line.text("printed_by"))
            rank = self._rank(note.writer, host)
            if rank is not None and (folder or not host or rank in layout.ranks_on(host)):
                host = layout.host(rank)
            else:  # in a file that hosts share, the rank before this line was another host's
                rank = None
            placed.append((line, host, rank))
            ranks.add(rank)
        for rank in sorted(rank for rank in ranks if rank is not None):
            self.of_rank[rank].logs.append(log)
            self.job_logs[layout.host(rank)].append(log)
        return placed

    def _rank(self, writer: Writer, host: str) -> int | None:
        (rank, local_rank), here = writer, self.layout.ranks_on(host)
        if 0 <= rank < self.layout.job.ranks:
            return rank
        return here[local_rank] if writer != NOBODY and 0 <= local_rank < len(here) else None

    def _learn(self, line: Line, host: str, rank: int | None) -> None:
        """Ties addresses, process ids and GPUs to hosts and ranks."""
        if not host:
            return
        if address := line.text("address"):
            self._by_address[_bare(address)].add(host)
        if _is_exit(line):
            rank = self._rank((-1, _or_unknown(line.number("local_rank"))), host)
        elif line.log.writer == NOBODY or not line.text("printed_by") or _is_record(line):
            return
        if rank is not None and line.text("pid"):
            self.ranks_by_pid[host][line.text("pid")] = rank
        if rank is not None and (bus_id := line.text("bus_id")):
            self.ranks_by_bus[host][bus_id[:-1].lstrip("0")] = rank  # 3b000 is 0000:3b:00.0

    def _file_progress(self, placed: list[tuple[Line, str, int | None]]) -> None:
        """A rank may have several files, as when its log is rotated."""
        for line, _, rank in placed:
            if line.kind == "progress" and rank is not None:
                story = self.of_rank[rank]
                story.steps[line.log.path] = step = line.number("step") or 0
                if step >= story.last_step:
                    story.progress = line

    def _date_last_step(self) -> Stamp | None:
        steps = filter(None, (story.progress for story in self.of_rank.values()))
        found = [line.stamp for line in steps if line.stamp]
        return stamps.middle(found) if found else None

    def _date_stall(self) -> Stamp | None:
        """The earliest trouble that the ranks date. A time-out dates the start of its wait."""
        found = [
            Stamp(stamp.second - (line.number("timeout_ms") or 0) / 1000, stamp.zone_s)
            for story in self.of_rank.values()
            for line in (*story.lines, *story.exits)
            if line.role != "software" and (stamp := line.stamp)
        ]
        return min(found, key=lambda stamp: stamp.since(found[0]), default=None)

    def _is_ridden_out(self, line: Line, rank: int | None) -> bool:
        note, path = line.note, line.log.path
        steps_after, steps = note.steps_after, {} if rank is None else self.of_rank[rank].steps
        if path in steps and (current := _ROTATED.sub("", path)) in steps:
            steps_after += max(0, steps[current] - steps[path])
        old = self._dates_agree and self.before_last_step_s(note.latest) > CLOCK_SLACK_S
        restarted = note.last < self._started.get((path, note.writer), 0)
        return old or restarted or steps_after >= RIDDEN_OUT_STEPS

    def _file(self, line: Line, host: str, rank: int | None) -> None:
        if line.role != "benign" and not _is_record(line) and self._is_ridden_out(line, rank):
            if rank is not None:
                self.of_rank[rank].survived += line.note.repeats
        elif about := line.text("host"):
            for named in filter(None, map(self.layout.named, _expand(about))):
                (self.launcher if line.role == "symptom" else self.records)[named].append(line)
        elif _is_exit(line) or line.kind in ("cancelled", "launcher_summary"):
            self.launcher[host].append(line)
            if line.kind == "launcher_summary":
                self._summaries[line.log.path] = line.note
            if (exited := self.rank_of(host, line)) is not None:
                self.of_rank[exited].exits.append(line)
        elif host and _is_record(line):
            self.records[host].append(line)
        elif rank is None:
            if line.role != "benign":
                (self.records[host] if host else self.unplaced).append(line)
        elif line.role != "benign" and not self._is_quoted(line):
            self.of_rank[rank].lines.append(line)

    def _mark_cut_logs(self) -> None:
        """The job cannot step without a rank, so a log that ends well before the rest is cut."""
        told = [story for story in self.of_rank.values() if story.logs]
        last_step = statistics.median_high(story.last_step for story in told) if told else 0
        for story in told:
            story.cut = story.last_step < last_step - 1 or any(log.damage for log in story.logs)

    def _is_quoted(self, line: Line) -> bool:
        """torchrun's summary repeats another rank's traceback, in whichever file it prints to."""
        summary = self._summaries.get(line.log.path)
        if summary is None or line.log.writer == NOBODY:
            return False
        return summary.last < line.note.first and summary.steps_after == line.note.steps_after


def _is_exit(line: Line) -> bool:
    """Whether a launcher is saying how a process ended."""
    return line.number("pid") is not None and (
        line.kind != "dataloader_killed" and bool(line.text("signal") or line.text("exit_code"))
    )


def _is_record(line: Line) -> bool:
    kernel_segfault = line.kind == "segfault" and line.number("pid") is not None
    return line.role == "hardware" or line.kind in _OF_THE_HOST or kernel_segfault


def _or_unknown(number: int | None) -> int:
    return -1 if number is None else number


def _bare(address: str) -> str:
    return address.partition("%")[0].removeprefix("::ffff:")


def _expand(hosts: str) -> list[str]:
    try:
        return hostlist.expand(hosts)
    except hostlist.HostlistError:
        return []
