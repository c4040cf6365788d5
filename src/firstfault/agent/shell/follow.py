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
from msgspec.structs import replace

from firstfault.agent.shell.inotify import Notifier
from firstfault.rank.run_folder import EPOCH_PREFIX

CHUNK_BYTES = 64 << 10  # also the longest line; a longer one is passed on in pieces
# This much of a rank's log is read at once when it ends, which takes about a tenth of a second.
ENDING_BYTES = 1 << 20
MAX_SEARCH_BYTES = 1 << 30  # for its last traceback, at about 1 GB a second
POLL_S = 0.05  # for a file that cannot be watched, or is being rotated
CHECK_S = 2.0  # for one that is watched: a network file system sends no notices
TRIM_BYTES = 1 << 20  # disk is given back in multiples of this
_OF_A_GPU = ";NVRM: "
KMSG_RECORD_BYTES = 8192
KMSG_RECORDS_A_TURN = 500
MAX_KMSG_TURNS = 1024  # more records than the largest ring holds, so a live flood cannot hold us

Sink = Callable[[list[str], int | None], None]  # lines, and their epoch if the log has said

_CRASH_REPORTS = (b"Traceback (most recent call last)", b"terminate called after throwing")
_EPOCH = re.compile(rf"{EPOCH_PREFIX}([0-9]{{1,9}})")


class Cursor(Struct, frozen=True, array_like=True):
    inode: int
    offset: int  # in the kernel's buffer: the sequence number of the next record
    epoch: int | None = None
    end: int | None = None  # for a stretch of a file that was put off: where it ends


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
        self._end = cursor.end if cursor else None
        old = _rotated(path, cursor)
        self._rotating = old is not None
        self._busy = True  # a read is coming soon, whatever the notices say
        if (size := self._open(old or path)) is not None:
            if cursor is None:
                self._offset = size
            elif cursor.inode == self._inode and cursor.offset <= size:
                self._offset = max(self._offset, cursor.offset)
        self._timer = self._loop.call_later(0, self._turn)

    @property
    def cursor(self) -> Cursor:
        return Cursor(self._inode, self._offset - len(self._partial), self._epoch, self._end)

    @property
    def finished(self) -> bool:
        """Whether it has read all of its stretch."""
        return self._end is not None and not self._unread_bytes()

    def drain(self, last: bool = False) -> None:
        """Reads what the file holds now. If the writer is gone, an unfinished line is one too."""
        self._read_bytes(self._unread_bytes())
        if not self._unread_bytes() and self._reopen():
            self._read_bytes(self._unread_bytes())
        if last:
            self._finish_line()

    def read_ending(self) -> list[Cursor]:
        """The writer is gone. Reads its last traceback and its last lines now, however far behind.

        Returns the stretches that it passed over, which other followers must read.
        """
        end, stretches = self._offset + self._unread_bytes(), []
        if end - self._offset > 2 * ENDING_BYTES:
            if (report := self._find_last(_CRASH_REPORTS, end)) is not None:
                stretches += self._leap(report)
                self._read_bytes(ENDING_BYTES)
            stretches += self._leap(end - ENDING_BYTES)
        self.drain(last=True)
        return stretches

    def count_unread(self) -> int:
        """How many lines it has yet to pass on."""
        end = self._offset + self._unread_bytes()
        starts = range(self._offset, end, ENDING_BYTES)
        return sum(self._peek(at, min(ENDING_BYTES, end - at)).count(b"\n") for at in starts)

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

    def _unread_bytes(self) -> int:
        size = 0 if self._descriptor is None else os.fstat(self._descriptor).st_size
        return max(0, min(size, self._end or size) - self._offset)

    def _peek(self, offset: int, size: int) -> bytes:
        return b"" if self._descriptor is None else os.pread(self._descriptor, size, offset)

    def _find_last(self, marks: tuple[bytes, ...], end: int) -> int | None:
        """Where the last of them begins, in what is unread."""
        floor, overlap = max(self._offset, end - MAX_SEARCH_BYTES), max(map(len, marks))
        for start in reversed(range(floor, end, ENDING_BYTES)):
            data = self._peek(start, ENDING_BYTES + overlap)
            if (found := max(map(data.rfind, marks))) >= 0:
                return start + found
        return None

    def _leap(self, offset: int) -> list[Cursor]:
        """Goes on from the start of the line at `offset`, if that is ahead."""
        before = max(0, offset - CHUNK_BYTES)
        offset = before + self._peek(before, offset - before).rfind(b"\n") + 1
        if offset <= self._offset:
            return []
        stretch = replace(self.cursor, end=offset)
        self._offset, self._partial, self._epoch = offset, b"", None
        return [stretch]

    def _read_bytes(self, size: int) -> None:
        while size > 0 and (read := self._read()):
            size -= read

    def _read(self) -> int:
        left = CHUNK_BYTES if self._end is None else max(0, self._end - self._offset)
        data = self._peek(self._offset, min(left, CHUNK_BYTES))
        if data:
            self._offset += len(data)
            held = self._partial + data
            end = max(held.rfind(b"\n"), held.rfind(b"\r")) + 1
            if len(held) - end >= CHUNK_BYTES or self._offset == self._end:
                end = len(held)
            self._partial = held[end:]
            self._pass_on(held[:end])
        return len(data)

    def _reopen(self) -> bool:
        """At the end of the open file: whether there is another beginning to read from."""
        if self._end is not None:
            return False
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
            return self._open(self._path) is not None
        except OSError:
            return False

    def _open(self, path: Path) -> int | None:
        """The file's size, if there is one."""
        try:
            self._descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        except FileNotFoundError:
            return None
        found = os.fstat(self._descriptor)
        self._inode, self._offset = found.st_ino, 0
        with suppress(OSError):  # a trimmed file begins with a hole
            self._offset = os.lseek(self._descriptor, 0, os.SEEK_DATA)
        self._trimmed = 0
        self._unwatch = Notifier.watch(path, self._notice)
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


def _rotated(path: Path, cursor: Cursor | None) -> Path | None:
    """Where the file that the cursor is in has gone, such as to kern.log.1."""
    with suppress(OSError):
        if cursor and cursor.inode and not (path.exists() and path.stat().st_ino == cursor.inode):
            numbered = re.compile(rf"{re.escape(path.name)}[-.0-9]+")
            for other in path.parent.iterdir():
                if numbered.fullmatch(other.name) and other.stat().st_ino == cursor.inode:
                    return other
    return None


class KernelFollower:
    """Reads /dev/kmsg, where each read gives one record: `level,sequence,time,flags;text`."""

    def __init__(self, descriptor: int, sink: Sink, cursor: Cursor | None) -> None:
        self._descriptor, self._sink = descriptor, sink
        self._loop = asyncio.get_running_loop()
        self._next = cursor.offset if cursor else 0
        self.passed_over: list[str] = []  # those of the old records that are about GPUs
        # Reading past the old records, rather than seeking, tells us where the new ones begin.
        while cursor is None and (lines := self._records()):
            self.passed_over += (line for line in lines if _OF_A_GPU in line)
        self._loop.add_reader(descriptor, self._turn)
        # An overrun raises POLLERR, on which the event loop stops watching a descriptor.
        self._timer = self._loop.call_later(CHECK_S, self._check)

    @property
    def cursor(self) -> Cursor:
        return Cursor(0, self._next)

    def drain(self, last: bool = False) -> None:
        for _ in range(MAX_KMSG_TURNS):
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
            except BrokenPipeError:  # some were overwritten, as the next record's number shows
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
