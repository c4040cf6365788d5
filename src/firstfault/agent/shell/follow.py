"""Follows logs: a file through rotation and truncation, or the kernel's ring buffer.

A follower reads a bounded amount in each turn of the event loop, so one loud log holds up no
other. Its cursor lets the agent's successor go on from the first line not yet passed on.
"""

import asyncio
import mmap
import os
import re
import time
import zlib
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import datetime
from math import remainder
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from firstfault.agent.shell import rotation
from firstfault.agent.shell.inotify import Notifier
from firstfault.agent.shell.rotation import TAIL_BYTES
from firstfault.agent.shell.rotation import Cursor as Cursor
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.stamps import Stamp
from firstfault.rank.run_folder import EPOCH_PREFIX

CHUNK_BYTES = 64 << 10  # also the longest line; a longer one is passed on in pieces
# This much of a rank's log is read at once when it ends, which takes about a tenth of a second.
ENDING_BYTES = 1 << 20
MAX_SEARCH_BYTES = 1 << 30  # for its last traceback, at about 1 GB a second
POLL_S = 0.05  # for a file that cannot be watched, or is being rotated
CHECK_S = 2.0  # for one that is watched: a network file system sends no notices
TRIM_BYTES = 1 << 20  # disk is given back in multiples of this
_BOOTS = "Linux version "  # in a kernel's first lines
BACKLOG_LINES = 100_000  # take about 5 s to classify, before an agent is heard
REPAIR_S = 900.0  # a guess: longer than a reboot takes, and shorter than a repair
ZONE_STEP_S = 900
KMSG_RECORD_BYTES = 8192
KMSG_RECORDS_A_TURN = 500
MAX_KMSG_TURNS = 1024  # more records than the largest ring holds, so a live flood cannot hold us

Sink = Callable[[list[str], int | None], None]  # lines, and their epoch if the log has said

_CRASH_REPORTS = (b"Traceback (most recent call last)", b"terminate called after throwing")
_EPOCH = re.compile(rf"{EPOCH_PREFIX}([0-9]{{1,9}})")


START = Cursor(0, 0)


class FileFollower:
    def __init__(
        self,
        path: Path,
        sink: Sink,
        cursor: Cursor | None,
        gap_s: float = 0.0,
        on_loss: Callable[[], object] = lambda: None,
        check_s: float = CHECK_S,
    ) -> None:
        """With no cursor it starts at the end. After a read, it lets lines gather for `gap_s`.

        `on_loss` is called once for each gap: a file that it can no longer read to its end.
        Raises OSError for a file that exists and cannot be read. A missing one is waited for.
        """
        self._path, self._sink, self._gap_s, self._on_loss = path, sink, gap_s, on_loss
        self._check_s = check_s
        self._loop = asyncio.get_running_loop()
        self._descriptor: int | None = None
        self._unwatch: Callable[[], None] | None = None
        self._inode = self._offset = self._trimmed = 0
        self._awaited = 0  # the inode of a new log that is still empty
        self._partial = self._tail = b""  # an unfinished line, and the last bytes before it
        self._modified_ns: int | None = None  # of the file, when all of it had last been read
        self._ahead: list[int] = []  # rotated files, opened at once since their names move on
        self._epoch = cursor.epoch if cursor else None
        self._end = cursor.end if cursor else None
        self._is_rewritten = self._is_in_a_gap = self._rotating = False
        self._busy = True  # a read is coming soon, whatever the notices say
        if cursor and cursor.inode:
            if not self._find(cursor):
                self._lose()
        elif self._open(path) and cursor is None:
            if not self._unread_bytes():  # its writer may have yet to leave the rotated file
                self._look_ahead(rotation.since(path, self.cursor)[1][-1:])
                self._next_file()
            self._go_to(self._offset + self._unread_bytes())
        self._timer = self._loop.call_later(0, self._turn)

    @property
    def cursor(self) -> Cursor:
        tail = zlib.crc32(self._tail) if self._tail else None
        offset = self._offset - len(self._partial)
        return Cursor(self._inode, offset, self._epoch, self._end, tail, self._modified_ns)

    @property
    def finished(self) -> bool:
        """Whether it has read all of its stretch."""
        return self._end is not None and not self._unread_bytes()

    def drain(self, last: bool = False) -> None:
        """Reads what the file holds now. If the writer is gone, an unfinished line is one too."""
        self._read_bytes(self._unread_bytes())
        while not self._unread_bytes() and self._reopen():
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
        end = (self._offset - max(size, CHUNK_BYTES + TAIL_BYTES)) // TRIM_BYTES * TRIM_BYTES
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
        while self._ahead:
            os.close(self._ahead.pop())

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
            delay_s = self._check_s if self._unwatch and not self._rotating else POLL_S
        self._timer = self._loop.call_later(delay_s, self._turn)

    def _unread_bytes(self) -> int:
        if self._descriptor is None or self._is_rewritten:
            return 0
        size = os.fstat(self._descriptor).st_size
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
        self._go_to(offset)
        self._epoch = None
        return [stretch]

    def _read_bytes(self, size: int) -> None:
        while size > 0 and (read := self._read()):
            size -= read

    def _go_to(self, offset: int) -> None:
        self._offset, self._partial = offset, b""
        if self._descriptor is not None:
            self._tail = rotation.bytes_before(self._descriptor, offset)

    def _next_bytes(self, size: int) -> bytes:
        """None come from a file that no longer holds what was last read."""
        known = self._tail + self._partial
        data = self._peek(self._offset - len(known), len(known) + size)
        self._is_rewritten = self._descriptor is not None and (
            not data.startswith(known) if known else self._was_copied_away(self._descriptor)
        )
        return b"" if self._is_rewritten else data[len(known) :]

    def _was_copied_away(self, descriptor: int) -> bool:
        """Of a file that had been empty, only a new rotated one shows that."""
        is_changed = os.fstat(descriptor).st_mtime_ns != self._modified_ns
        return is_changed and bool(rotation.since(self._path, self.cursor)[1])

    def _read(self) -> int:
        left = CHUNK_BYTES if self._end is None else max(0, self._end - self._offset)
        if data := self._next_bytes(min(left, CHUNK_BYTES)):
            self._offset += len(data)
            held = self._partial + data
            end = max(held.rfind(b"\n"), held.rfind(b"\r")) + 1
            if len(held) - end >= CHUNK_BYTES or self._offset == self._end:
                end = len(held)
            self._partial = held[end:]
            self._pass_on(held[:end])
        return len(data)

    def _reopen(self) -> bool:
        """At the end of the open file: whether there is another place to read from."""
        if self._end is not None:
            return False
        try:
            return self._move_on()
        except FileNotFoundError:
            return False
        except OSError:
            self._lose()
            return False

    def _lose(self) -> None:
        if not self._is_in_a_gap:
            self._loop.call_soon(self._on_loss)
        self._is_in_a_gap = True

    def _move_on(self) -> bool:
        if self._descriptor is not None and not self._ahead:
            found = self._path.stat()
            self._next_bytes(0)
            if self._is_rewritten:
                self._find(self.cursor, is_in_place=False)
                return self._descriptor is not None
            self._modified_ns = os.fstat(self._descriptor).st_mtime_ns
            if found.st_ino == self._inode:
                self._rotating = self._is_in_a_gap = False
                return False
            if found.st_size or found.st_ino != self._awaited:
                self._awaited = found.st_ino
                self._look_ahead(rotation.since(self._path, self.cursor)[1])
            if not (found.st_size or self._ahead):
                return False  # until the writer has moved over, it may still add to the old file
        return self._next_file()

    def _find(self, cursor: Cursor, is_in_place: bool = True) -> bool:
        """Goes to the cursor's place if any file still holds it, and else to what came next."""
        is_in_place = is_in_place and rotation.holds(self._path, cursor)
        if not (is_in_place and cursor.offset and self._open(self._path)):
            home, later = rotation.since(self._path, cursor)
            self._look_ahead(later)
            if home is None:
                self._next_file()
                return is_in_place
            self._release()
            self._begin(home.open())
        self._go_to(max(self._offset, cursor.offset))
        return True

    def _look_ahead(self, later: list[rotation.Rotated]) -> None:
        for each in later:
            try:
                self._ahead.append(each.open())
            except OSError:
                self._lose()

    def _next_file(self) -> bool:
        self._finish_line()
        if not self._ahead:
            return self._open(self._path)
        self._release()
        self._begin(self._ahead.pop(0))
        return True

    def _open(self, path: Path) -> bool:
        """Whether there is such a file."""
        self._release()
        try:
            self._begin(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
        except FileNotFoundError:
            return False
        self._unwatch, self._rotating = Notifier.watch(path, self._notice), path != self._path
        return True

    def _begin(self, descriptor: int) -> None:
        found = os.fstat(descriptor)
        self._descriptor, self._inode, self._modified_ns = (
            descriptor,
            found.st_ino,
            found.st_mtime_ns,
        )
        self._trimmed, self._is_rewritten = 0, False
        self._go_to(rotation.first_byte(descriptor))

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
        self._tail = (self._tail + data[-TAIL_BYTES:])[-TAIL_BYTES:]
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
        self.passed_over: list[str] = []  # the old records
        # Reading past the old records, rather than seeking, tells us where the new ones begin.
        while cursor is None and (lines := self._records()):
            self.passed_over += lines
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


class Backlog(NamedTuple):
    news: list[str]
    undated: list[str]  # they may be from before a repair, or from after it
    cursor: Cursor  # of the file's end


def backlog(
    path: Path, cursor: Cursor, counts: Callable[[str], bool], on_loss: Callable[[], object]
) -> Backlog:
    """The lines since a cursor of an earlier boot that count, each once.

    Those after the last boot that the file shows are news. Only its date can place any other.
    """
    lines: deque[str] = deque(maxlen=BACKLOG_LINES)
    with closing(FileFollower(path, lambda new, _: lines.extend(new), cursor, 0, on_loss)) as log:
        log.drain()
    if len(lines) == BACKLOG_LINES:
        asyncio.get_running_loop().call_soon(on_loss)
    boots: list[dict[str, None]] = [{}]
    for line in lines:
        if _BOOTS in line:
            boots.append({})
        elif counts(line):
            boots[-1][line] = None
    latest = boots.pop() if len(boots) > 1 else {}
    booted_s = psutil.boot_time()
    last = ""  # unless it is in the log itself, since a rotation gives both files a later time
    with suppress(OSError):
        last = lines[-1] if lines and log.cursor.offset and path.stat().st_size else ""
    boot = _dated_as(last, log.cursor.modified_ns, booted_s)
    earlier = {line: _is_news(line, boot, booted_s) for each in boots for line in each}
    news = [line for line, is_news in earlier.items() if is_news]
    undated = [line for line, is_news in earlier.items() if is_news is None]
    return Backlog([*news, *latest], undated, log.cursor)


def _dated_as(last: str, modified_ns: int | None, at_s: float) -> Stamp | None:
    """As this log would date that time, if its last line and its time of change show its zone."""
    written_s = (modified_ns or 0) / 1e9
    stamp, written = stamps.wall(last), _stamp(written_s)
    if stamp and written and not stamps.names_a_zone(last) and _is_a_zones(stamp.since(written)):
        return Stamp(stamp.second + at_s - written_s, stamp.zone_s)
    return None


def _is_a_zones(gap_s: float) -> bool:
    is_round = abs(remainder(gap_s, ZONE_STEP_S)) <= stamps.CLOCK_SLACK_S
    return is_round and abs(gap_s) < stamps.ZONES_APART_S


def _stamp(at_s: float) -> Stamp | None:
    return stamps.wall(datetime.fromtimestamp(at_s).astimezone().isoformat())


def _is_news(line: str, boot: Stamp | None, booted_s: float) -> bool | None:
    """Whether its date leaves no time for a repair before the boot. None if that does not tell.

    With no year, a line of many months ago seems to lie ahead.
    """
    stamp, local = stamps.wall(line), boot or _stamp(booted_s)
    if stamp is None or local is None:
        return None
    after_s, up_s = stamp.since(local), time.time() - booted_s
    if boot or stamps.names_a_zone(line):
        return -REPAIR_S < after_s < up_s + stamps.DAY_S
    if -REPAIR_S < after_s < up_s + stamps.CLOCK_SLACK_S:
        return True
    return None if -REPAIR_S - stamps.DAY_S < after_s < up_s + stamps.DAY_S else False


def follow(
    path: Path, sink: Sink, cursor: Cursor | None, on_loss: Callable[[], object] = lambda: None
) -> Follower:
    """Follows one of the host's own logs. Raises OSError if it cannot be read."""
    if path.is_char_device():
        return KernelFollower(os.open(path, os.O_RDONLY | os.O_NONBLOCK), sink, cursor)
    if path.exists() and not path.is_file():
        raise OSError(f"{path} is neither a file nor the kernel's log device")
    return FileFollower(path, sink, cursor, on_loss=on_loss)
