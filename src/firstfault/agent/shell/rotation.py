"""Finds a place in a log again after the log was renamed, copied or written anew.

An inode and a size do not identify a place: a truncated file grows again, and a deleted file's
inode is used again. The bytes just before the place do.
"""

import bz2
import gzip
import lzma
import os
import re
import subprocess
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import Struct

TAIL_BYTES = 512  # before a place, by which it is known
_FIRST_DATE = 100_000  # as YYMMDD
# What follows a log's name. Not so gpu10, gpu1-2 or gpu12-20270109, which are not gpu1's files.
_COUNT_OR_DATE = r"\.\d+|[-.](?:\d{4}(?:[-.]?\d){2,}|\d\d[-.]\d\d[-.]\d{2,4})|(?<!\d)\d{8,}"


@contextmanager
def _unpacked_by(program: str, path: Path) -> Iterator[object]:
    with subprocess.Popen([program, "-dcq", path.absolute()], stdout=subprocess.PIPE) as unpacker:
        yield unpacker.stdout
    if unpacker.returncode:
        raise OSError(f"{program} did not unpack all of {path}")


# Each with the most text that it may give, which holds up the agent for a few tenths of a second.
_UNPACKERS: dict[str, tuple[Callable[[Path], Any], int]] = {
    ".gz": (gzip.GzipFile, 64 << 20),
    ".xz": (lzma.LZMAFile, 24 << 20),
    ".bz2": (bz2.BZ2File, 4 << 20),
    ".zst": (partial(_unpacked_by, "zstd"), 64 << 20),
    ".lz4": (partial(_unpacked_by, "lz4"), 64 << 20),
}
_COMPRESSED = "|".join(map(re.escape, _UNPACKERS))


class Cursor(Struct, frozen=True, array_like=True):
    inode: int
    offset: int  # in the kernel's buffer: the sequence number of the next record
    epoch: int | None = None
    end: int | None = None  # for a stretch of a file that was put off: where it ends
    tail: int | None = None  # the checksum of the bytes before `offset`, if it is known
    modified_ns: int | None = None  # when the file had last been written, if that is known


class Rotated(NamedTuple):
    """A file that the log has been moved to, such as kern.log.1 or kern.log-20270109.gz."""

    age: int  # by its name: counts rise with age, and dates fall
    modified_ns: int
    path: Path
    inode: int
    packing: str  # such as ".gz"

    def open(self) -> int:
        """A descriptor of its plain text. Raises OSError."""
        if not self.packing:
            return os.open(self.path, os.O_RDONLY | os.O_NONBLOCK)
        unpack, most = _UNPACKERS[self.packing]
        try:
            with unpack(self.path) as packed:
                text = packed.read(most + 1)
        except (EOFError, zlib.error, lzma.LZMAError) as error:
            raise OSError(f"{self.path} is damaged: {error}") from error
        if len(text) > most:
            raise OSError(f"{self.path} is too large to unpack")
        with open(os.memfd_create("log"), "wb") as plain:
            plain.write(text)
            plain.flush()
            os.utime(plain.fileno(), ns=(self.modified_ns, self.modified_ns))
            return os.dup(plain.fileno())


def rotated(log: Path) -> list[Rotated]:
    """Newest first. A log is rotated by count or by date, so the rarer kind are only copies."""
    named, found = re.compile(rf"{re.escape(log.name)}({_COUNT_OR_DATE})({_COMPRESSED}|)"), []
    with suppress(OSError):
        for path in log.parent.iterdir():
            if name := named.fullmatch(path.name):
                with suppress(OSError):
                    file, number = path.stat(), int(re.sub(r"\D", "", name[1]))
                    age = -number if number >= _FIRST_DATE else number
                    found.append(Rotated(age, file.st_mtime_ns, path, file.st_ino, name[2]))
    counted, dated = [f for f in found if f.age >= 0], [f for f in found if f.age < 0]
    return sorted(dated if len(dated) > len(counted) else counted)


def first_byte(descriptor: int) -> int:
    """A file that was trimmed, or truncated under its writer, begins with a hole."""
    try:
        return os.lseek(descriptor, 0, os.SEEK_DATA)
    except OSError:
        return 0


def bytes_before(descriptor: int, offset: int) -> bytes:
    start = max(0, offset - TAIL_BYTES)
    return os.pread(descriptor, offset - start, start)


def holds(path: Path, cursor: Cursor) -> bool:
    """Whether it is the cursor's file or a copy of it. Raises OSError if it cannot be read."""
    try:
        return _holds(os.open(path, os.O_RDONLY | os.O_NONBLOCK), cursor)
    except FileNotFoundError:
        return False


def _holds(descriptor: int, cursor: Cursor) -> bool:
    try:
        file = os.fstat(descriptor)
        if cursor.tail is None or not cursor.offset:
            return file.st_ino == cursor.inode and cursor.offset <= file.st_size
        return zlib.crc32(bytes_before(descriptor, cursor.offset)) == cursor.tail
    finally:
        os.close(descriptor)


def since(log: Path, cursor: Cursor) -> tuple[Rotated | None, list[Rotated]]:
    """The rotated file that holds the cursor's place, if any does, and those after it in order.

    A subfolder, such as logrotate's `olddir`, counts only if it holds that place: it may have
    another host's logs.
    """
    home, later = _since(log, cursor)
    with suppress(OSError):
        for folder in () if home else filter(Path.is_dir, log.parent.iterdir()):
            there, after = _since(folder / log.name, cursor)
            if there:
                return there, after + later
    return home, later


def _since(log: Path, cursor: Cursor) -> tuple[Rotated | None, list[Rotated]]:
    """A file is later only by both its name and its time, since unpacking makes one look new."""
    later: list[Rotated] = []
    for each in rotated(log):
        if cursor.modified_ns is not None and each.modified_ns < cursor.modified_ns:
            break
        with suppress(OSError):
            if _holds(each.open(), cursor):
                return each, later
        if not (later and later[0].age == each.age):
            later.insert(0, each)
    since_ns = inf if cursor.modified_ns is None else cursor.modified_ns
    return None, [each for each in later if each.modified_ns > since_ns]
