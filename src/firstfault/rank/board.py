"""A rank's progress in shared memory, readable while the rank hangs and after it dies.

There are two slots and a count. The writer fills the slot that the count does not point to,
then advances the count, so a writer that is stopped or killed at any instruction leaves a whole
record. A checksum catches a reader that the writer has overtaken. Neither ever waits.
"""

import mmap
import os
import struct
import zlib
from pathlib import Path

import msgspec

from firstfault.rank.progress import Progress

FORMAT = 1
SLOT_BYTES = 128 << 10  # the file is sparse: only the pages that are written take memory
MAX_READ_ATTEMPTS = 8

_HEAD = struct.Struct("<QQ")  # format, count
_COUNT = struct.Struct("<Q")
_RECORD = struct.Struct("<II")  # length, checksum
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Progress).decode


def reserve_board(path: Path) -> None:
    """Makes a blank one, or raises OSError. Where memory is full, a first write would be SIGBUS."""
    path.unlink(missing_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        for slot in (0, SLOT_BYTES):
            os.posix_fallocate(file.fileno(), slot, mmap.PAGESIZE)


class BoardFile:
    """One writer, and any number of readers. Whoever comes first creates the file."""

    def __init__(self, path: Path) -> None:
        size = _HEAD.size + 2 * SLOT_BYTES
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            os.ftruncate(descriptor, size)
            self._map = mmap.mmap(descriptor, size)
        finally:
            os.close(descriptor)
        found, self._written = _HEAD.unpack_from(self._map)
        if found not in (0, FORMAT):
            raise ValueError(f"{path} has board format {found}, and this release reads {FORMAT}")
        _COUNT.pack_into(self._map, 0, FORMAT)
        self._read = 0
        self._latest: Progress | None = None

    def write(self, progress: Progress) -> None:
        body = _encode(progress)
        record = _RECORD.pack(len(body), zlib.crc32(body)) + body
        if len(record) > SLOT_BYTES:
            raise ValueError(f"a rank's progress takes {len(record)} bytes, over {SLOT_BYTES}")
        self._written += 1
        start = _HEAD.size + self._written % 2 * SLOT_BYTES
        self._map[start : start + len(record)] = record
        self._map[_COUNT.size : _HEAD.size] = _COUNT.pack(self._written)

    def read(self) -> Progress | None:
        for _ in range(MAX_READ_ATTEMPTS):
            (count,) = _COUNT.unpack_from(self._map, _COUNT.size)
            if count == self._read:
                break
            start = _HEAD.size + count % 2 * SLOT_BYTES + _RECORD.size
            length, checksum = _RECORD.unpack_from(self._map, start - _RECORD.size)
            body = self._map[start : start + min(length, SLOT_BYTES)]
            if zlib.crc32(body) == checksum:
                try:
                    self._read, self._latest = count, _decode(body)
                except msgspec.DecodeError:
                    continue
                break
        return self._latest

    def close(self) -> None:
        self._map.close()
