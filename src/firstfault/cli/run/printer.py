"""Shows the ranks' output, from a thread: a terminal that stops reading must not stop an agent.

Each rank's waiter writes a copy for it to a file in memory. So it shows all, in order, whatever
becomes of the log and the evidence. A rank that was adopted has no copy, so its log is read.
A file or a pipe gets the bytes as they were written. A terminal gets no control sequence.
"""

import codecs
import ctypes
import os
import re
import resource
import select
import threading
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

import click

from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.cli.render import inert
from firstfault.rank.run_folder import EPOCH_PREFIX

STDOUT = 1
POLL_S = 0.02
CHUNK_BYTES = 1 << 20
MAX_LINE_BYTES = 64 << 20  # a longer one is shown in pieces, with other ranks' lines between them
UNFINISHED_S = 0.5  # a line that has no end by then, such as a prompt, is shown without
MAX_LIVES = 4  # of a rank, whose children may still be printing
_MFD_CLOEXEC, _PUNCH_HOLE = 1, 3  # from linux/memfd.h and linux/falloc.h

_libc = ctypes.CDLL(None, use_errno=True)  # some builds of Python have no `os.memfd_create`

# What the library tells the agent through the log.
_OWN_LINES = re.compile(rf"\n{EPOCH_PREFIX}[0-9]+\n|{METRIC_PREFIX}.*\n".encode())


class _Log:
    def __init__(self, rank: int, descriptor: int, offset: int, is_copy: bool) -> None:
        self.rank, self.descriptor, self.offset, self.is_copy = rank, descriptor, offset, is_copy
        self.is_retired = False
        self._unfinished = bytearray()
        self._since_s = 0.0

    def take(self, end: int) -> bytes:
        """The next whole lines."""
        data = os.pread(self.descriptor, min(CHUNK_BYTES, end - self.offset), self.offset)
        self.offset = self.offset + len(data) if data else end
        if self.is_copy:
            _libc.fallocate(self.descriptor, _PUNCH_HOLE, *map(ctypes.c_int64, (0, self.offset)))
        if cut := max(data.rfind(b"\n"), data.rfind(b"\r")) + 1:
            self._unfinished += data[:cut]
        lines = self.take_rest() if cut or len(self._unfinished) > MAX_LINE_BYTES else b""
        self._unfinished += data[cut:]
        self._since_s = time.monotonic()
        return lines

    def take_rest(self, after_s: float = 0.0) -> bytes:
        if time.monotonic() - self._since_s < after_s:
            return b""
        rest, self._unfinished = self._unfinished, bytearray()
        return _OWN_LINES.sub(b"", rest)


class Printer:
    def __init__(self) -> None:
        self.failed = False  # some output could not be written, though it had a reader
        self._logs: dict[Path, _Log] = {}  # oldest first
        self._messages: deque[str] = deque()
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._print_all, daemon=True)
        self._terminal = codecs.getincrementaldecoder("utf-8")("backslashreplace")
        self._is_terminal = os.isatty(STDOUT)
        self._is_read = True
        self._in_a_line = False

    def copy_for(self, rank: int, path: Path) -> int | None:
        """The file for a copy of what goes to this log; None if it reads the log itself."""
        if path not in self._logs:
            if (descriptor := _libc.memfd_create(b"firstfault", _MFD_CLOEXEC)) < 0:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
            os.lockf(descriptor, os.F_LOCK, 0)
            self._add(path, _Log(rank, descriptor, 0, is_copy=True))
        return self._logs[path].descriptor if self._logs[path].is_copy else None

    def follow(self, rank: int, path: Path, offset: int) -> None:
        """One that it shows already goes on from where it is."""
        if path not in self._logs:
            with suppress(FileNotFoundError):
                self._add(path, _Log(rank, os.open(path, os.O_RDONLY), offset, is_copy=False))

    def shown_to(self, path: Path) -> int | None:
        log = self._logs.get(path)
        return log.offset if log and not log.is_copy else None

    def say(self, text: str) -> None:
        """On standard error, after all that the ranks have written so far."""
        self._messages.append(text)
        self._start()

    def close(self, timeout_s: float | None = None) -> None:
        """Waits for a slow reader to take everything."""
        self._closing.set()
        if self._thread.ident is not None:
            self._thread.join(timeout_s)

    def _add(self, path: Path, log: _Log) -> None:
        self._logs[path] = log
        for old in [each for each in list(self._logs.values()) if each.rank == log.rank][
            :-MAX_LIVES
        ]:
            old.is_retired = True
        self._start()

    def _start(self) -> None:
        if self._thread.ident is None:  # not sooner: the coordinator is forked with no thread
            self._thread.start()

    def _print_all(self) -> None:
        last = False
        while not last:
            last, messages = self._closing.wait(POLL_S), len(self._messages)
            for key, log in list(self._logs.items()):
                try:
                    self._show(key, log, last)
                except OSError as error:
                    self._fail(f"cannot read a rank's log: {error}")
                    os.close(self._logs.pop(key).descriptor)
            for _ in range(messages):
                self._tell(self._messages.popleft())

    def _show(self, key: Path, log: _Log, last: bool) -> None:
        done, size = last or log.is_retired, os.fstat(log.descriptor).st_size
        if size < log.offset:  # somebody has emptied it
            log.offset = 0
        while log.offset < size:
            self._write(log.take(size))
        if done or os.fstat(log.descriptor).st_size == log.offset:
            self._write(log.take_rest(0.0 if done else UNFINISHED_S))
        if done and log.is_copy and 0 <= resource.getrlimit(resource.RLIMIT_FSIZE)[0] <= size:
            self._fail(f"rank {log.rank}'s output was cut at the limit that `ulimit -f` sets")
        if done:
            os.close(self._logs.pop(key).descriptor)

    def _write(self, data: bytes) -> None:
        if self._is_terminal:
            text = click.unstyle(self._terminal.decode(data))
            data = re.sub(r"\S+", lambda word: inert(word[0]), text).encode()
        left = memoryview(data)
        while left and self._is_read:
            try:
                left = left[os.write(STDOUT, left) :]
                self._in_a_line = not data.endswith(b"\n")
            except BlockingIOError:
                select.select([], [STDOUT], [])
            except OSError as error:  # the job goes on
                self._is_read = False
                if not (isinstance(error, BrokenPipeError) or self._is_terminal):
                    self._fail(f"cannot write the ranks' output ({error.strerror}); see their logs")

    def _fail(self, why: str) -> None:
        self.failed = True
        self._tell(why)

    def _tell(self, text: str) -> None:
        start, self._in_a_line = "\n" * self._in_a_line, False
        with suppress(OSError):
            click.echo(f"{start}[firstfault] {inert(text)}", err=True)
