"""A folder of numbered log files that holds one lane's batches, or one gateway's share of them.

A record is one group commit. A segment is the unit of retention, and a page of gap filling.
It is deleted only when its last write is older than the retention time. A folder at its limit is
`full`, and is then given only what peers hold, and for a while the batches of hosts that did not
fill it. Past the headroom for that, writes fail.

No wall clock is trusted, so a segment ages only while its coordinator runs, or a peer is shown to
have. The ages are saved now and then, and whatever a start finds no age for counts as new.

No place in a segment is written twice, since a reader may have seen the first write. So a start,
and a failed sync, are each followed by a new segment, but only once the failed write is undone.
"""

import errno
import os
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

import msgspec
import structlog

from firstfault.evidence.batch import Batch
from firstfault.store.clock import Mark, RunningClock
from firstfault.store.disk import REAL_DISK, Disk, make_folder
from firstfault.store.extent import Extent
from firstfault.store.holdings import Holdings
from firstfault.store.logfile import (
    LogFile,
    WrongFormat,
    flaw_of,
    read_records,
    scan,
    write_records,
)
from firstfault.store.messages import Findings
from firstfault.store.wholeness import Wholeness

KIND = "evidence"
URGENT_FOLDER = "urgent"
URGENT_SEGMENT_BYTES = 1 << 20  # small, since the process that decides reads these for peers
BULK_SEGMENT_BYTES = 4 << 20
HEADROOM = 0.25  # of the limit; without it a full store could never catch up
RESERVE = HEADROOM / 2
LARGE_SHARE = 1 / 16  # of a folder. A host with less did not fill it, nor one below the mean
SEGMENTS_PER_RETENTION = 24  # at least, so that a quiet lane's events expire on time too
AGES_FILE = AGES_KIND = "ages"
TRIAL_FILE, TRIAL_BYTES = "trial", 1 << 20
SAVE_AGES_S = 60.0  # at most this much of their age is forgotten at a restart

_Ages = dict[int, tuple[int, float]]  # by number: its size, and for how long it has been kept

decode_group = msgspec.msgpack.Decoder(list[Batch]).decode
_log = structlog.get_logger()


def bulk_folder(shard: int) -> str:
    return f"bulk-{shard}"


def segment_path(folder: Path, number: int) -> Path:
    return folder / f"{number:010}.log"


def segment_numbers(folder: Path) -> list[int]:
    return sorted(int(path.stem) for path in folder.glob("[0-9]" * 10 + ".log"))


def size_of(segment: Path) -> int:
    try:
        return segment.stat().st_size
    except FileNotFoundError:
        return 0


def read_segment(folder: Path, number: int) -> list[Batch]:
    records = scan(segment_path(folder, number), KIND).records
    return [batch for record in records for batch in decode_group(record.body)]


def has_hardware(batch: Batch) -> bool:
    return any(kind.startswith("hardware/") for kind in batch.kinds)


class LostEvidence(ValueError):
    """A file no longer holds what its store believes. Only a new start can tell what is missing."""


@dataclass
class _Segment:
    size_bytes: int
    written_s: float  # on the monotonic clock, so that a step of the wall clock deletes nothing
    groups: int = 0  # good records, once it has been recovered
    hardware: set[str] = field(default_factory=set)  # likewise, the hosts with such lines in it
    after_mark_s: float = inf  # how long after the ages were last saved it was written

    def add(self, group: Sequence[Batch]) -> None:
        self.groups += 1
        self.hardware.update(batch.host for batch in group if has_hardware(batch))


class Segments:
    """For one thread at a time. Every method blocks, and may raise OSError."""

    def __init__(
        self,
        folder: Path,
        segment_bytes: int,
        limit_bytes: int,
        keep_s: float,
        disk: Disk = REAL_DISK,
    ) -> None:
        make_folder(folder)
        self.folder, self.limit_bytes = folder, limit_bytes
        self._segment_bytes, self.keep_s, self._disk = segment_bytes, keep_s, disk
        self._segments: dict[int, _Segment] = {}  # oldest first
        (ages, mark), self._saved_s = self._read_ages(), time.monotonic()
        self.clock = RunningClock(mark)
        for number in segment_numbers(folder):
            stat = segment_path(folder, number).stat()
            segment = self._segments[number] = _Segment(stat.st_size, self._saved_s)
            aged_bytes, age_s = ages.get(number, (0, 0.0))
            if aged_bytes == stat.st_size:
                segment.written_s, segment.after_mark_s = self._saved_s - age_s, 0.0
            elif mark and stat.st_mtime > mark.wall_s - 1:  # or the wall clock has stepped back
                segment.after_mark_s = max(0.0, stat.st_mtime - mark.wall_s)
        self.size_bytes = sum(segment.size_bytes for segment in self._segments.values())
        self.dropped_unread: Path | None = None  # so its store still believes that it holds those
        self._by_host, self._by_all = Counter[str](), 0  # bytes, once it has been recovered
        self.wholeness = Wholeness(folder, not self._segments, disk)
        newest = segment_path(folder, last := max(self._segments, default=0))
        self.wholeness.note(newest, flaw_of(newest, KIND))
        self._open(last)
        self._is_spent = bool(self._file.size_bytes)
        self._note_size()
        sizes = {number: segment.size_bytes for number, segment in self._segments.items()}
        if (extent := self.wholeness.extent.found) and not extent.is_reached_by(sizes):
            _log.warning("evidence is missing", folder=str(folder))
            self.wholeness.spoil()
        with suppress(OSError):  # a write that a crash left unacknowledged now counts as held
            if self.size_bytes:
                self._save_extent(self._file.size_bytes)

    def _save_extent(self, open_bytes: int) -> None:
        first, last = next(iter(self._segments)), self._number
        sealed_bytes = self.size_bytes - self._segments[last].size_bytes
        self.wholeness.reach(Extent(first, last, sealed_bytes, open_bytes))

    def _note_size(self) -> None:
        segment = self._segments[self._number]
        self.size_bytes += self._file.size_bytes - segment.size_bytes
        segment.size_bytes = self._file.size_bytes

    @property
    def full(self) -> bool:
        return self.size_bytes >= self.limit_bytes

    def has_reserve_for(self, host: str) -> bool:
        """Any thread may ask."""
        large_bytes = self._by_all * max(LARGE_SHARE, 1 / max(1, len(self._by_host)))
        is_left = self.size_bytes < self.limit_bytes * (1 + RESERVE)
        return is_left and self._by_host[host] < large_bytes

    def with_hardware_of(self, host: str) -> Iterator[Batch]:
        """Any thread may ask. Raises LostEvidence."""
        for number, segment in self._segments.copy().items():
            groups = self._groups(number) if host in segment.hardware else []
            for group in map(decode_group, groups):
                yield from (batch for batch in group if batch.host == host and has_hardware(batch))

    def doubted(self, findings: Findings) -> list[int]:
        """The segments of which a reader has not seen all. Any thread may ask, and none waits."""
        holed, segments = {number for number, _, _ in findings.holes}, self._segments.copy().items()
        read_to = findings.read_to
        return [n for n, each in segments if n in holed or read_to.get(n, 0) < each.size_bytes]

    def check(self, findings: Findings) -> None:
        """Raises LostEvidence if that is because they have lost some. Any thread may ask."""
        holed = {number for number, _, _ in findings.holes}
        for number in self.doubted(findings):
            if number in holed or self._is_short(number):
                self._groups(number)

    def _is_short(self, number: int) -> bool:
        size_bytes = segment.size_bytes if (segment := self._segments.get(number)) else 0
        return size_of(segment_path(self.folder, number)) < size_bytes

    def _groups(self, number: int) -> list[bytes]:
        """Raises LostEvidence rather than give less than was stored."""
        stored = segment.groups if (segment := self._segments.get(number)) else 0
        path, groups = segment_path(self.folder, number), []
        with suppress(FileNotFoundError):
            groups = read_records(path, KIND)
        if len(groups) < stored and number in self._segments:  # or else it has just expired
            raise LostEvidence(f"{path} was damaged or removed. A restart repairs it from peers")
        return groups

    def _count(self, batches: Sequence[Batch], sign: int = 1) -> Sequence[Batch]:
        for batch in batches:
            size_bytes = sign * len(batch.payload)
            self._by_all += size_bytes
            self._by_host[batch.host] += size_bytes
            if self._by_host[batch.host] <= 0:
                del self._by_host[batch.host]
        return batches

    def recover(self) -> Iterator[Batch]:
        """Every batch that is intact, oldest first. Peers will supply any that is not."""
        for number in list(self._segments):
            found = scan(path := segment_path(self.folder, number), KIND)
            self.wholeness.note(path, found.flaw)
            segment = self._segments[number]
            segment.groups = 0
            if found.damage != "none":
                _log.warning("damaged evidence", file=str(path))
            for record in found.records:
                segment.add(group := decode_group(record.body))
                yield from self._count(group)

    def append(self, batches: Sequence[Batch]) -> None:
        if self.size_bytes >= self.limit_bytes * (1 + HEADROOM):
            raise OSError(errno.ENOSPC, "the retention limit is reached")
        if self._is_spent or self._file.size_bytes >= self._segment_bytes:
            self._open(self._number + 1)
        try:
            self._file.append([msgspec.msgpack.encode(batches)], then=self._save_extent)
        except OSError:
            self._is_spent = self._file.was_cut_back
            raise
        self._count(batches)
        self._note_size()
        segment = self._segments[self._number]
        segment.add(batches)
        segment.written_s, segment.after_mark_s = time.monotonic(), inf

    def try_a_write(self) -> None:
        """Raises OSError if the disk would not take a batch. It stores nothing."""
        path = self.folder / TRIAL_FILE
        try:
            write_records(path, KIND, [os.urandom(TRIAL_BYTES)], self._disk)
        finally:
            for each in (path, path.with_suffix(".new")):
                each.unlink(missing_ok=True)

    def page(self, number: int | None) -> tuple[list[Batch], int | None]:
        """The batches of one segment (None for the newest), and the next older one's number.

        A peer takes what it is not given for expired. So this raises LostEvidence rather than
        give less than was stored.
        """
        number = self._number if number is None else number
        older = max((each for each in self._segments if each < number), default=None)
        segment = self._segments.get(number)
        is_from_before = segment is not None and self.clock.away_s > segment.after_mark_s
        if segment and is_from_before and self._age_s(segment, time.monotonic()) >= self.keep_s:
            return [], older  # it is about to be deleted, and the peer would keep it afresh
        try:
            return [batch for group in self._groups(number) for batch in decode_group(group)], older
        except LostEvidence:
            self.wholeness.spoil()
            raise

    def expire(self, now_s: float) -> Holdings | None:
        """Deletes the oldest segment if its time has come, and returns what it held."""
        with suppress(
            OSError
        ):  # an empty folder's is left until now, so that no start waits for it
            if not self.wholeness.extent.is_saved:
                self._save_extent(self._file.size_bytes)
        often_s = self.keep_s / SEGMENTS_PER_RETENTION
        with suppress(OSError):  # a full disk is freed only by what follows
            if self._file.size_bytes and now_s - self._opened_s > often_s:
                self._open(self._number + 1)
            if now_s - self._saved_s > min(often_s, SAVE_AGES_S) or self.clock.has_news:
                self._save_ages(now_s)
        number, segment = next(iter(self._segments.items()))
        if number == self._number or self._age_s(segment, now_s) < self.keep_s:
            return None
        path, held = segment_path(self.folder, number), Holdings()
        try:
            batches = [batch for group in self._groups(number) for batch in decode_group(group)]
            held = Holdings.of(self._count(batches, -1))
        except (OSError, WrongFormat, LostEvidence) as error:
            self.dropped_unread = path
            _log.warning("an expired file cannot be read", file=str(path), error=str(error))
        self.size_bytes -= self._segments.pop(number).size_bytes
        with suppress(OSError):
            self._save_extent(self._file.size_bytes)
        try:
            path.unlink(missing_ok=True)
        except OSError as error:  # it is tried again after the next start
            _log.warning("an expired file cannot be deleted", file=str(path), error=str(error))
        return held

    def _age_s(self, segment: _Segment, now_s: float) -> float:
        return now_s - segment.written_s + max(0.0, self.clock.away_s - segment.after_mark_s)

    def _read_ages(self) -> tuple[_Ages, Mark | None]:
        """The file of an earlier release has no mark."""
        try:
            body, *marks = read_records(self.folder / AGES_FILE, AGES_KIND)
            mark = msgspec.msgpack.decode(marks[0], type=Mark) if marks else None
            return msgspec.msgpack.decode(body, type=_Ages), mark
        except (OSError, ValueError, msgspec.DecodeError):
            return {}, None

    def _save_ages(self, now_s: float) -> None:
        self._saved_s = now_s
        kept = (each for each in self._segments.items() if each[1].size_bytes)
        mark = self.clock.mark()
        if ages := {number: (each.size_bytes, self._age_s(each, now_s)) for number, each in kept}:
            bodies = [msgspec.msgpack.encode(each) for each in (ages, mark)]
            write_records(self.folder / AGES_FILE, AGES_KIND, bodies)
        else:
            (self.folder / AGES_FILE).unlink(missing_ok=True)

    def close(self) -> None:
        self._file.close()

    def _open(self, number: int) -> None:
        if hasattr(self, "_file"):
            self._file.seal()
        file = LogFile(segment_path(self.folder, number), KIND, self._disk)
        file.take_recovered()
        if hasattr(self, "_file"):
            self._file.close()
            if not self._file.size_bytes:  # or a disk whose syncs fail would gather empty files
                self.size_bytes -= self._segments.pop(self._number).size_bytes
                with suppress(OSError):
                    self._file.path.unlink()
        self._file: LogFile = file
        self._is_spent = False
        self._number: int = number
        self._opened_s: float = time.monotonic()
        self._segments.setdefault(number, _Segment(0, self._opened_s))
