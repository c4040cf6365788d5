"""A folder of numbered log files that holds one lane's batches, or one gateway's share of them.

A record is one group commit. A segment is the unit of retention, and a page of gap filling.
It is deleted only when its last write is older than the retention time. A folder at its limit is
`full`, and is then given only what peers hold. Past the headroom for that, writes fail.
"""

import errno
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import structlog

from firstfault.evidence.batch import Batch
from firstfault.store.disk import REAL_DISK, Disk, make_folder
from firstfault.store.holdings import Holdings
from firstfault.store.logfile import LogFile, scan

KIND = "evidence"
URGENT_FOLDER = "urgent"
URGENT_SEGMENT_BYTES = 1 << 20  # small, since the process that decides reads these for peers
BULK_SEGMENT_BYTES = 4 << 20
HEADROOM = 0.25  # of the limit; without it a full store could never catch up
SEGMENTS_PER_RETENTION = 24  # at least, so that a quiet lane's events expire on time too

decode_group = msgspec.msgpack.Decoder(list[Batch]).decode
_log = structlog.get_logger()


def bulk_folder(shard: int) -> str:
    return f"bulk-{shard}"


def segment_path(folder: Path, number: int) -> Path:
    return folder / f"{number:010}.log"


def segment_numbers(folder: Path) -> list[int]:
    return sorted(int(path.stem) for path in folder.glob("[0-9]" * 10 + ".log"))


def read_segment(folder: Path, number: int) -> list[Batch]:
    records = scan(segment_path(folder, number), KIND).records
    return [batch for record in records for batch in decode_group(record.body)]


@dataclass
class _Segment:
    size_bytes: int
    written_s: float  # on the monotonic clock, so that a step of the wall clock deletes nothing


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
        for number in segment_numbers(folder):
            found = segment_path(folder, number).stat()
            age_s = max(0.0, time.time() - found.st_mtime)
            self._segments[number] = _Segment(found.st_size, time.monotonic() - age_s)
        self.size_bytes = sum(segment.size_bytes for segment in self._segments.values())
        self._open(max(self._segments, default=0))

    @property
    def full(self) -> bool:
        return self.size_bytes >= self.limit_bytes

    def recover(self) -> Iterator[Batch]:
        """Every batch that is intact, oldest first. Peers will supply any that is not."""
        for number in list(self._segments):
            found = scan(segment_path(self.folder, number), KIND)
            if found.damage != "none":
                _log.warning("damaged evidence", file=str(segment_path(self.folder, number)))
            for record in found.records:
                yield from decode_group(record.body)

    def append(self, batches: Sequence[Batch]) -> None:
        if self.size_bytes >= self.limit_bytes * (1 + HEADROOM):
            raise OSError(errno.ENOSPC, "the retention limit is reached")
        if self._file.size_bytes >= self._segment_bytes:
            self._open(self._number + 1)
        self._file.append([msgspec.msgpack.encode(batches)])
        segment = self._segments[self._number]
        self.size_bytes += self._file.size_bytes - segment.size_bytes
        segment.size_bytes, segment.written_s = self._file.size_bytes, time.monotonic()

    def page(self, number: int | None) -> tuple[list[Batch], int | None]:
        """The batches of one segment (None for the newest), and the next older one's number."""
        number = self._number if number is None else number
        older = max((each for each in self._segments if each < number), default=None)
        return read_segment(self.folder, number) if number in self._segments else [], older

    def expire(self, now_s: float) -> Holdings | None:
        """Deletes the oldest segment if its time has come, and returns what it held."""
        if self._file.size_bytes and now_s - self._opened_s > self.keep_s / SEGMENTS_PER_RETENTION:
            self._open(self._number + 1)
        number, segment = next(iter(self._segments.items()))
        if number == self._number or now_s - segment.written_s < self.keep_s:
            return None
        held = Holdings.of(read_segment(self.folder, number))
        segment_path(self.folder, number).unlink()
        self.size_bytes -= self._segments.pop(number).size_bytes
        return held

    def close(self) -> None:
        self._file.close()

    def _open(self, number: int) -> None:
        file = LogFile(segment_path(self.folder, number), KIND, self._disk)
        file.take_recovered()
        if hasattr(self, "_file"):
            self._file.close()
        self._file: LogFile = file
        self._number: int = number
        self._opened_s: float = time.monotonic()
        self._segments.setdefault(number, _Segment(0, self._opened_s))
