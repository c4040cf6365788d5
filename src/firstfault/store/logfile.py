"""An append-only file of checksummed records.

    header   "ffaultlg"  version:u16  kind:16 bytes  marker:8 bytes  crc32:u32
    record   marker  length:u32  crc32:u32  body

The marker is random for each file, so a reader can find the next record after damage, and no
body can pass for one. Damage with a good record after it is *corruption*; damage at the end is a
*torn* write, and is cut off. Either way every good record is kept, and none that is bad is used.
"""

import os
import struct
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Literal, NamedTuple

from firstfault.files import replace_file, sync_folder
from firstfault.store.disk import (
    PRIVATE_FILE,
    REAL_DISK,
    Disk,
    make_folder,
)

VERSION = 1
_MAGIC = b"ffaultlg"
_DAMAGED = ".damaged"
_HEADER = struct.Struct(">8sH16s8s")
_CHECKSUM = struct.Struct(">I")
_RECORD = struct.Struct(">8sII")
HEADER_BYTES = _HEADER.size + _CHECKSUM.size

Damage = Literal["none", "torn", "corrupt"]


class WrongFormat(ValueError):
    """The file is sound, but of another kind or release. It is left untouched."""


class LogRecord(NamedTuple):
    start: int  # offsets in the file
    end: int
    body: bytes


class Scan(NamedTuple):
    records: list[LogRecord]
    damage: Damage
    marker: bytes  # empty if the file has no usable header
    is_cut_short: bool = False  # its only damage is an unfinished last write, as a crash leaves

    @property
    def flaw(self) -> int:
        """Tells this damage from any other, however the file grows; 0 if there is none."""
        if self.damage == "none":
            return 0
        return 1 + zlib.crc32(repr((self.marker, self.holes())).encode())

    def holes(self, offset: int = 0) -> list[tuple[int, int]]:
        """Where each begins and ends, in a scan from that offset. A torn end has -1."""
        ends = [max(offset, HEADER_BYTES), *(record.end for record in self.records)]
        starts = [record.start for record in self.records] + [-1] * (self.damage == "torn")
        return [hole for hole in zip(ends, starts, strict=False) if hole[0] != hole[1]]


def scan(path: Path, kind: str, offset: int = 0) -> Scan:
    """The good records from `offset` on. It changes nothing, so the file may be in use."""
    offset = max(offset, HEADER_BYTES)
    with path.open("rb") as file:
        header = file.read(HEADER_BYTES)
        file.seek(offset)
        data = file.read()
    marker = _marker(header, path, kind)
    if not marker:
        # The first record repeats the marker, so one flipped bit here need not cost the file.
        salvaged = list(_records(data, data[:8], offset)) if len(data) > _RECORD.size else []
        return Scan(salvaged, "corrupt" if data else "torn" if header else "none", b"", not data)
    records = list(_records(data, marker, offset))
    end = records[-1].end if records else offset
    if sum(record.end - record.start for record in records) < end - offset:
        return Scan(records, "corrupt", marker)
    tail = data[end - offset :]
    is_short = len(tail) < _RECORD.size or (
        tail.startswith(marker) and len(tail) < _RECORD.size + _RECORD.unpack_from(tail)[1]
    )
    return Scan(records, "torn" if tail else "none", marker, is_short)


def flaw_of(path: Path, kind: str) -> int:
    """For a file that was being written when its writer ended, or that does not exist yet."""
    found = scan(path, kind) if path.exists() else None
    return found.flaw if found and not found.is_cut_short else 0


def read_records(path: Path, kind: str) -> list[bytes]:
    return [record.body for record in scan(path, kind).records]


def read_marker(path: Path, kind: str) -> bytes:
    """What tells this file from any other of its name; empty if it has no usable header."""
    with path.open("rb") as file:
        return _marker(file.read(HEADER_BYTES), path, kind)


def write_records(path: Path, kind: str, records: Sequence[bytes], disk: Disk = REAL_DISK) -> None:
    """Durably puts a file of these records in the place of any other, or raises OSError."""
    draft = path.with_suffix(".new")
    draft.unlink(missing_ok=True)
    with closing(LogFile(draft, kind, disk)) as file:
        file.append(records)
    draft.replace(path)
    sync_folder(path.parent)


def _marker(header: bytes, path: Path, kind: str) -> bytes:
    fields = header[: _HEADER.size]
    if len(header) < HEADER_BYTES or header[_HEADER.size :] != _CHECKSUM.pack(zlib.crc32(fields)):
        return b""
    magic, version, found, marker = _HEADER.unpack(fields)
    if magic != _MAGIC or found.rstrip(b"\0") != kind.encode()[:16]:
        raise WrongFormat(f"{path} is not a {kind} file")
    if version != VERSION:
        raise WrongFormat(f"{path} has format {version}, and this release reads {VERSION}")
    return bytes(marker)


def _records(data: bytes, marker: bytes, offset: int) -> Iterator[LogRecord]:
    at = data.find(marker) if any(marker) else -1
    while 0 <= at <= len(data) - _RECORD.size:
        _, length, checksum = _RECORD.unpack_from(data, at)
        end = at + _RECORD.size + length
        if end <= len(data) and _checksum(body := data[at + _RECORD.size : end]) == checksum:
            yield LogRecord(offset + at, offset + end, body)
            at = data.find(marker, end)
        else:
            at = data.find(marker, at + 1)


def _checksum(body: bytes) -> int:
    return zlib.crc32(body, len(body) + 1)  # never 0 for an empty body, as zeroed blocks would be


class LogFile:
    """For one writer. Opening recovers the file, or makes it. Raises OSError or WrongFormat."""

    def __init__(self, path: Path, kind: str, disk: Disk = REAL_DISK) -> None:
        self.path, self._kind, self._disk = path, kind, disk
        make_folder(path.parent)
        found = scan(path, kind) if path.exists() else Scan([], "none", b"")
        self.damage = found.damage
        self.recovered = [record.body for record in found.records]
        self._marker = found.marker or os.urandom(8)
        self.size_bytes = found.records[-1].end if found.records else HEADER_BYTES
        self.was_cut_back = False  # past whole records, which a reader may have seen
        self._has_leftovers = False  # of a failed write, which could not be cut off
        self._named = False  # whether the file's name is known to be durable
        if found.damage == "corrupt" and not found.marker:
            self._rewrite()
        elif not found.marker:
            self.size_bytes = 0  # the header goes out with the first records
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_CLOEXEC, PRIVATE_FILE)
        try:
            if os.fstat(self._fd).st_size > self.size_bytes:
                os.ftruncate(self._fd, self.size_bytes)
            if self.recovered:
                # The last writer may have died before its sync. What we read is about to be
                # treated as durable, so make it so.
                self._sync()
        except OSError:
            self.close()
            raise

    @property
    def was_rewritten(self) -> bool:
        """Whether this start or an earlier one found the header of this very file damaged."""
        return self.size_bytes > 0 and self.path.with_suffix(_DAMAGED).exists()

    def take_recovered(self) -> list[bytes]:
        recovered, self.recovered = self.recovered, []
        return recovered

    def append(
        self,
        records: Sequence[bytes],
        sync: bool = True,
        then: Callable[[int], None] = lambda size_bytes: None,
    ) -> None:
        """If it raises OSError, the records are not stored, and the file is good for a retry.

        `then` is given the file's new size, and is the last step of the write.
        """
        data = self._encode(records, with_header=self.size_bytes == 0)
        is_whole = False
        self._cut_back()
        try:
            self._disk.write(self._fd, self.path, data, self.size_bytes)
            is_whole = True
            if sync:
                self._sync()
            then(self.size_bytes + len(data))
        except OSError:
            self.was_cut_back |= is_whole
            # After a failed sync Linux may call the pages clean, and a second sync would then
            # succeed with nothing written. So a retry writes them again, from the same offset.
            self._has_leftovers = True
            with suppress(OSError):
                self._cut_back()
            raise
        self.size_bytes += len(data)

    def seal(self) -> None:
        """Makes sure that no failed write is in the file, or can come back. Raises OSError."""
        self._cut_back()
        if self.was_cut_back:
            self._sync()

    def _cut_back(self) -> None:
        if self._has_leftovers:
            os.ftruncate(self._fd, self.size_bytes)
            self._has_leftovers = False

    def close(self) -> None:
        if self._fd >= 0:
            os.close(self._fd)
            self._fd = -1

    def _sync(self) -> None:
        self._disk.sync(self._fd, self.path)
        if not self._named:
            sync_folder(self.path.parent)
            self._named = True

    def _encode(self, records: Sequence[bytes], with_header: bool) -> bytes:
        parts = []
        if with_header:
            header = _HEADER.pack(_MAGIC, VERSION, self._kind.encode(), self._marker)
            parts += [header, _CHECKSUM.pack(zlib.crc32(header))]
        for body in records:
            parts += [_RECORD.pack(self._marker, len(body), _checksum(body)), body]
        return b"".join(parts)

    def _rewrite(self) -> None:
        """Gives what was salvaged a new header. The damaged file is kept beside it."""
        data = self._encode(self.recovered, with_header=True)
        kept = self.path.with_suffix(_DAMAGED)
        kept.unlink(missing_ok=True)
        os.link(self.path, kept)
        replace_file(self.path, data, sync=True)
        self.size_bytes = len(data)
