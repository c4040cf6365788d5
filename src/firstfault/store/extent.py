"""A small file that says how far a folder's logs reached at their last sync.

A log that has lost its end looks like one whose last write a crash cut short, and a lost file
leaves no trace at all. So the extent is synced after each write and before anything is vouched for,
and a start that finds less knows that the folder is damaged.

A copy of a folder has a matching extent, but no program can give a file its old change time. So the
extent also names its own inode, and a time that its last change did not pass. Only a snapshot of
the whole file system keeps both.
"""

import os
import struct
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from firstfault.files import sync_folder
from firstfault.store.disk import PRIVATE_FILE, REAL_DISK, Disk

FILE = "extent"
VERSION = 1
WRITE_NS = 50_000_000  # the time that a write may take to reach the page cache, or it is repeated
MAX_WRITES = 4
_FIELDS = struct.Struct(">H4QQq")  # version, the extent, inode, time. One sector, so never torn
_CHECKSUM = struct.Struct(">I")


class Extent(NamedTuple):
    """The files that will not grow again, and the one that is being written."""

    first: int = 0  # numbers of segments, or slots of the ledger
    last: int = 0
    sealed_bytes: int = 0
    open_bytes: int = 0

    def is_reached_by(self, sizes: dict[int, int]) -> bool:
        """`sizes` are those of a folder's segments, by number."""
        sealed_bytes = sum(sizes[each] for each in sizes if self.first <= each < self.last)
        return sealed_bytes >= self.sealed_bytes and sizes.get(self.last, 0) >= self.open_bytes


class ExtentFile:
    """For one thread at a time. Methods block."""

    def __init__(self, folder: Path, disk: Disk = REAL_DISK) -> None:
        self._path, self._disk = folder / FILE, disk
        self.found: Extent | None = None  # a new folder has none, nor has an earlier release's
        self.is_suspect = False  # it is damaged, or a copy
        self._saved: Extent | None = None
        try:
            data, stat = self._path.read_bytes(), self._path.stat()
        except OSError as error:
            self.is_suspect = not isinstance(error, FileNotFoundError)
            return
        fields = data[: _FIELDS.size]
        if len(fields) < _FIELDS.size or data[_FIELDS.size :] != _checksum(fields):
            self.is_suspect = bool(data)  # its first write may never have come
            return
        version, *extent, inode, until_ns = _FIELDS.unpack(fields)
        self.found = Extent(*extent) if version == VERSION else None
        self.is_suspect = not self.found or inode != stat.st_ino or stat.st_ctime_ns > until_ns

    def save(self, extent: Extent) -> None:
        """In place, which a full disk allows. Raises OSError."""
        try:
            self._write(extent)
            if not self.is_saved:
                sync_folder(self._path.parent)
        except OSError:
            # The log is now cut back, and a start that read this extent would call that a loss.
            with suppress(OSError):
                self._write(self._saved or self.found or Extent())
            raise
        self._saved = extent

    @property
    def is_saved(self) -> bool:
        """Since this start, and so its name is durable."""
        return self._saved is not None

    def _write(self, extent: Extent) -> None:
        fd = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_CLOEXEC, PRIVATE_FILE)
        try:
            stat, lead_ns = os.fstat(fd), 0  # of the file system's clock over ours
            if stat.st_size > _FIELDS.size + _CHECKSUM.size:
                os.ftruncate(fd, 0)
            for _ in range(MAX_WRITES):
                until_ns = time.time_ns() + lead_ns + WRITE_NS
                fields = _FIELDS.pack(VERSION, *extent, stat.st_ino, until_ns)
                self._disk.write(fd, self._path, fields + _checksum(fields), 0)
                if (changed_ns := os.fstat(fd).st_ctime_ns) <= until_ns:
                    break
                lead_ns = max(0, changed_ns - time.time_ns())
            self._disk.sync(fd, self._path)
        finally:
            os.close(fd)


def _checksum(fields: bytes) -> bytes:
    return _CHECKSUM.pack(zlib.crc32(fields))
