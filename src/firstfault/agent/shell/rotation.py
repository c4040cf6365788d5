"""Finds a place in a log again after the log was renamed, copied or written anew.

An inode and a size do not identify a place: a truncated file grows again, and a deleted file's
inode is used again. The bytes just before the place do.
"""

import os
import re
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

TAIL_BYTES = 512  # before a place, by which it is known
_COMPRESSED = r"\.(?:gz|xz|bz2|zst|lz4)"


class Cursor(Struct, frozen=True, array_like=True):
    inode: int
    offset: int  # in the kernel's buffer: the sequence number of the next record
    epoch: int | None = None
    end: int | None = None  # for a stretch of a file that was put off: where it ends
    tail: int | None = None  # the checksum of the bytes before `offset`, if it is known
    modified_ns: int | None = None  # when the file had last been written, if that is known


class Rotated(NamedTuple):
    """A file that the log has been moved to, such as kern.log.1. They sort oldest first."""

    modified_ns: int
    youth: int  # of two that were written in one tick of the clock, the lower number is newer
    path: Path
    inode: int
    is_compressed: bool


def rotated(log: Path) -> list[Rotated]:
    named, found = re.compile(rf"{re.escape(log.name)}([-.0-9]*[0-9])({_COMPRESSED})?"), []
    with suppress(OSError):
        for path in log.parent.iterdir():
            if name := named.fullmatch(path.name):
                with suppress(OSError):
                    file, number = path.stat(), int(re.sub(r"\D", "", name[1]))
                    found.append(
                        Rotated(file.st_mtime_ns, -number, path, file.st_ino, bool(name[2]))
                    )
    return sorted(found)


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
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except FileNotFoundError:
        return False
    try:
        file = os.fstat(descriptor)
        if cursor.tail is None or not cursor.offset:
            return file.st_ino == cursor.inode and cursor.offset <= file.st_size
        return zlib.crc32(bytes_before(descriptor, cursor.offset)) == cursor.tail
    finally:
        os.close(descriptor)


def copies_of(log: Path, cursor: Cursor) -> list[Rotated]:
    """The rotated files that hold the cursor's place. The likeliest is last."""
    found = []
    for each in rotated(log):
        with suppress(OSError):
            if not each.is_compressed and holds(each.path, cursor):
                found.append(each)
    return sorted(found, key=lambda each: each.inode == cursor.inode)


def written_after(log: Path, cursor: Cursor) -> list[Rotated]:
    """The rotated files that lie between the cursor's file and the log of today."""
    own = copies_of(log, cursor)
    others = [each for each in rotated(log) if each.path not in {copy.path for copy in own}]
    if own:
        return [each for each in others if each > own[-1]]
    since_ns = cursor.modified_ns
    return [] if since_ns is None else [each for each in others if each.modified_ns > since_ns]
