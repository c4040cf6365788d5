"""Follows logs: a file through rotation and truncation, or the kernel's ring buffer.

A follower reads a bounded amount in each turn of the event loop, so one loud log holds up no
other. Its cursor lets the agent's successor go on from the first line not yet passed on.
"""

import asyncio
import mmap
import os
import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from firstfault.agent.inotify import Notifier
from firstfault.agent.seat import EPOCH_PREFIX

CHUNK_BYTES = 64 << 10  # also the longest line; a longer one is passed on in pieces
MAX_DRAIN_CHUNKS = 1024
POLL_S = 0.05  # for a file that cannot be watched, or is being rotated
CHECK_S = 2.0  # for one that is watched: a network file system sends no notices
TRIM_BYTES = 1 << 20  # disk is given back in multiples of this
KMSG_RECORD_BYTES = 8192
KMSG_RECORDS_A_TURN = 500

Sink = Callable[[list[str], int | None], None]  # lines, and their epoch if the log has said

_EPOCH = re.compile(rf"{EPOCH_PREFIX}([0-9]{{1,9}})")


class Cursor(Struct, frozen=True, array_like=True):
    inode: int
    offset: int  # in the kernel's buffer: the sequence number of the next record
    epoch: int | None = None


START = Cursor(0, 0)


class FileFollower:
    def __init__(self, path: Path, sink: Sink, cursor: Cursor | None, gap_s: float = 0.0) -> None:
        """With no cursor it starts at the end. After a read, it lets lines gather for `gap_s`.

        Raises OSError for a file that exists and cannot be read. A missing one is waited for.
        """
        self._path, self._sink, self._gap_s = path, sink, gap_s
        self._loop = asyncio.get_running_loop()
        self._descriptor: int | None = None
        self._unwatch: Callable[[], None] | None = None
        self._inode = self._offset = self._trimmed = 0
        self._partial = b""
        self._epoch = cursor.epoch if cursor else None
        self._rotating = False
        self._busy = True  # a read is coming soon, whatever the notices say
        if (size := self._open()) is not None:
            if cursor is None:
                self._offset = size
            elif cursor.inode == self._inode and cursor.offset <= size:
                self._offset = max(self._offset, cursor.offset)
        self._timer = self._loop.call_later(0, self._turn)

    @property
    def cursor(self) -> Cursor:
        return Cursor(self._inode, self._offset - len(self._partial), self._epoch)

    def drain(self, last: bool = False) -> None:
        """Reads to the end now. If the writer is gone, an unfinished line is a line too."""
        for _ in range(MAX_DRAIN_CHUNKS):
            if not self._read() and not self._reopen():
                break
        if last:
            self._finish_line()

    def keep_last(self, size: int) -> None:
        """Frees the disk under all but the last `size` bytes read, if the file system can.

        A hole moves no offset, so unlike rotation it needs no help from the writer, and unlike
        truncation it cannot take a line that was written meanwhile.
        """
        end = (self._offset - size) // TRIM_BYTES * TRIM_BYTES
        if end <= self._trimmed:
            return
        self._trimmed = end
        with (
            suppress(OSError, ValueError),
            open(f"/proc/self/fd/{self._descriptor}", "r+b") as file,
            mmap.mmap(file.fileno(), end) as head,
        ):
            head.madvise(mmap.MADV_REMOVE)

    def close(self) -> None:
        self._timer.cancel()
        self._release()

    def _notice(self, moved: bool) -> None:
        self._rotating |= moved
        if not self._busy:
            self._timer.cancel()
            self._turn()

    def _turn(self) -> None:
        size = self._read()
        self._busy = bool(size) or self._reopen()
        if self._busy:
            delay_s = 0.0 if size == CHUNK_BYTES else self._gap_s
        else:
            delay_s = CHECK_S if self._unwatch and not self._rotating else POLL_S
        self._timer = self._loop.call_later(delay_s, self._turn)

    def _read(self) -> int:
        if self._descriptor is None:
            return 0
        data = os.pread(self._descriptor, CHUNK_BYTES, self._offset)
        if data:
            self._offset += len(data)
            held = self._partial + data
            end = max(held.rfind(b"\n"), held.rfind(b"\r")) + 1
            if len(held) - end >= CHUNK_BYTES:
                end = len(held)
            self._partial = held[end:]
            self._pass_on(held[:end])
        return len(data)

    def _reopen(self) -> bool:
        """At the end of the open file: whether there is another beginning to read from."""
        try:
            found = self._path.stat()
            if self._descriptor is not None and found.st_ino == self._inode:
                self._rotating = False
                if found.st_size >= self._offset:
                    return False
            elif self._descriptor is not None and found.st_size == 0:
                return False  # until the writer has moved over, it may still add to the old file
            self._finish_line()
            self._release()
            return self._open() is not None
        except OSError:
            return False

    def _open(self) -> int | None:
        """The file's size, if there is one."""
        try:
            self._descriptor = os.open(self._path, os.O_RDONLY | os.O_NONBLOCK)
        except FileNotFoundError:
            return None
        found = os.fstat(self._descriptor)
        self._inode, self._offset = found.st_ino, 0
        with suppress(OSError):  # a trimmed file begins with a hole
            self._offset = os.lseek(self._descriptor, 0, os.SEEK_DATA)
        self._trimmed = 0
        self._unwatch = Notifier.watch(self._path, self._notice)
        return found.st_size

    def _release(self) -> None:
        if self._unwatch:
            self._unwatch()
        if self._descriptor is not None:
            os.close(self._descriptor)
        self._descriptor = self._unwatch = None

    def _finish_line(self) -> None:
        partial, self._partial = self._partial, b""
        self._pass_on(partial)

    def _pass_on(self, data: bytes) -> None:
        text = data.decode("utf-8-sig", "replace")
        lines = [line for line in text.replace("\r", "\n").split("\n") if line]
        start = 0
        if EPOCH_PREFIX in text:
            for index, line in enumerate(lines):
                if marker := _EPOCH.fullmatch(line):
                    if index > start:
                        self._sink(lines[start:index], self._epoch)
                    start, self._epoch = index + 1, int(marker[1])
        if len(lines) > start:
            self._sink(lines[start:], self._epoch)


class KernelFollower:
    """Reads /dev/kmsg, where each read gives one record: `level,sequence,time,flags;text`."""

    def __init__(self, descriptor: int, sink: Sink, cursor: Cursor | None) -> None:
        self._descriptor, self._sink = descriptor, sink
        self._loop = asyncio.get_running_loop()
        self._next = cursor.offset if cursor else 0
        # Reading past the old records, rather than seeking, tells us where the new ones begin.
        while cursor is None and self._records():
            pass
        self._loop.add_reader(descriptor, self._turn)
        # An overrun raises POLLERR, on which the event loop stops watching a descriptor.
        self._timer = self._loop.call_later(CHECK_S, self._check)

    @property
    def cursor(self) -> Cursor:
        return Cursor(0, self._next)

    def drain(self, last: bool = False) -> None:
        for _ in range(MAX_DRAIN_CHUNKS):
            if not self._turn():
                break

    def close(self) -> None:
        self._timer.cancel()
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)

    def _check(self) -> None:
        self._timer = self._loop.call_later(CHECK_S, self._check)
        self._turn()
        self._loop.remove_reader(self._descriptor)
        self._loop.add_reader(self._descriptor, self._turn)

    def _turn(self) -> bool:
        if lines := self._records():
            self._sink(lines, None)
        return bool(lines)

    def _records(self) -> list[str]:
        lines: list[str] = []
        while len(lines) < KMSG_RECORDS_A_TURN:
            try:
                record = os.read(self._descriptor, KMSG_RECORD_BYTES)
            except BrokenPipeError:  # records were overwritten; the next read gives the oldest left
                continue
            except BlockingIOError:
                break
            if not record:
                break
            line = record.partition(b"\n")[0].decode(errors="replace")
            sequence = int(line.split(",", 2)[1])
            if sequence >= self._next:
                self._next = sequence + 1
                lines.append(line)
        return lines


Follower = FileFollower | KernelFollower


def follow(path: Path, sink: Sink, cursor: Cursor | None) -> Follower:
    """Follows one of the host's own logs. Raises OSError if it cannot be read."""
    if path.is_char_device():
        return KernelFollower(os.open(path, os.O_RDONLY | os.O_NONBLOCK), sink, cursor)
    if path.exists() and not path.is_file():
        raise OSError(f"{path} is neither a file nor the kernel's log device")
    return FileFollower(path, sink, cursor)
