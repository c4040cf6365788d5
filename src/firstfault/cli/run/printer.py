"""Shows the ranks' output, from a thread: a terminal that stops reading must not stop an agent.

Each rank's waiter passes it a copy, as a row of files (`waiter.Backlog`). So it shows all, in
order, whatever becomes of the log and the evidence. A rank that was adopted has no copy, so its log
is read. A pipe or a file may end at a terminal, so none gets a control character that acts there.
"""

import codecs
import os
import re
import select
import socket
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
MAX_OPEN_LOGS = 32  # of an adopted rank, whose log is rotated while the reader stalls
MAX_LIVES = 4  # of a rank, whose children may still be printing

# What the library tells the agent through the log.
_METRIC = rf"{METRIC_PREFIX}step=[0-9]+(?: \w+=[0-9.]+)*\n"
_OWN_LINES = re.compile(rf"\n{EPOCH_PREFIX}[0-9]+\n|{_METRIC}".encode())
_CONTROL = re.compile("[\0-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def _spelled(control: re.Match[str]) -> str:
    """Those that JSON may hold as they are keep their meaning there."""
    code = ord(control[0])
    return f"\\x{code:02x}" if code < ord(" ") else f"\\u{code:04x}"


class _Output:
    """One rank's, as a row of files. Only the last may still grow."""

    def __init__(self, rank: int) -> None:
        self.rank, self.offset = rank, 0
        self.files: deque[int] = deque()
        self.is_retired = self.may_have_a_gap = False
        self.was_ended = False  # its unfinished line, to make way for another rank's
        self._unfinished = bytearray()
        self._since_s = 0.0

    def look(self) -> None:
        """Adds the files that have been begun since."""

    def next_file(self) -> None:
        os.close(self.files.popleft())
        self.offset = 0

    def close(self) -> None:
        while self.files:
            os.close(self.files.pop())

    def take(self, end: int) -> bytes:
        """The next whole lines."""
        data = os.pread(self.files[0], min(CHUNK_BYTES, end - self.offset), self.offset)
        self.offset = self.offset + len(data) if data else end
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


class _Copy(_Output):
    def __init__(self, rank: int) -> None:
        super().__init__(rank)
        self._own_end, self.waiters_end = socket.socketpair()
        self._own_end.setblocking(False)

    def look(self) -> None:
        with suppress(BlockingIOError):
            while True:
                _, parts, flags, _ = socket.recv_fds(self._own_end, 1, 1)
                if flags & socket.MSG_CTRUNC:
                    raise OSError("too many open files")
                for part in parts:  # the socket is the waiter's standard error, so text may come
                    os.set_inheritable(part, False)
                    self.files.append(part)

    def next_file(self) -> None:
        os.ftruncate(self.files[0], 0)  # which tells the waiter that it has been shown
        super().next_file()

    def close(self) -> None:
        super().close()
        self._own_end.close()
        self.waiters_end.close()


class _Log(_Output):
    """Under `ulimit -f` its waiter rotates it, so each file is opened while it still has a name."""

    def __init__(self, rank: int, path: Path, offset: int) -> None:
        super().__init__(rank)
        self._path, self.offset, self._looking = path, offset, threading.Lock()
        self.files.append(os.open(path, os.O_RDONLY))

    def look(self) -> None:
        with self._looking, suppress(FileNotFoundError):
            if not 0 < len(self.files) < MAX_OPEN_LOGS:
                return
            last, rotated = os.fstat(self.files[-1]), f"{self._path}.1"
            if os.path.samestat(os.stat(rotated), last):
                self.files.append(os.open(self._path, os.O_RDONLY))
            elif not last.st_nlink and self._path.exists():
                self.files.append(os.open(rotated, os.O_RDONLY))
                self.may_have_a_gap = True

    def close(self) -> None:
        with self._looking:
            super().close()


class Printer:
    def __init__(self) -> None:
        self.failed = False  # some output could not be written, though it had a reader
        self._logs: dict[Path, _Output] = {}  # oldest first
        self._messages: deque[str] = deque()
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._print_all, daemon=True)
        self._decoder = codecs.getincrementaldecoder("utf-8")("surrogateescape")
        self._is_terminal = os.isatty(STDOUT)
        self._is_read = True
        self._in_a_line = False
        self._unfinished_by: _Output | None = None  # whose line was last shown without its end

    def copy_for(self, rank: int, path: Path) -> int | None:
        """The socket for a copy of what goes to this log; None if it reads the log itself."""
        if path not in self._logs:
            self._add(path, _Copy(rank))
        log = self._logs.get(path)
        return log.waiters_end.fileno() if isinstance(log, _Copy) else None

    def follow(self, rank: int, path: Path, offset: int) -> None:
        """One that it shows already goes on from where it is."""
        if path not in self._logs:
            with suppress(FileNotFoundError):
                self._add(path, log := _Log(rank, path, offset))
                threading.Thread(target=self._keep_up, args=[log], daemon=True).start()

    def _keep_up(self, log: _Log) -> None:
        while log.files and not self._closing.wait(POLL_S):
            with suppress(OSError):  # the printing thread looks too, and tells
                log.look()

    def shown_to(self, path: Path) -> int | None:
        log = self._logs.get(path)
        return log.offset if isinstance(log, _Log) else None

    def say(self, text: str) -> None:
        """On standard error, after all that the ranks have written so far."""
        self._messages.append(text)
        self._start()

    def close(self, timeout_s: float | None = None) -> None:
        """Waits for a slow reader to take everything."""
        self._closing.set()
        if self._thread.ident is not None:
            self._thread.join(timeout_s)

    def _add(self, path: Path, log: _Output) -> None:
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
                    self._logs.pop(key).close()
            self._write(b"", last)
            for _ in range(messages):
                self._tell(self._messages.popleft())

    def _show(self, key: Path, log: _Output, last: bool) -> None:
        done = last or log.is_retired
        log.look()
        log.look()  # a log that was rotated twice takes two
        for later in reversed(range(len(log.files))):
            if (size := os.fstat(log.files[0]).st_size) < log.offset:  # somebody has emptied it
                log.offset = 0
            while log.offset < size:
                self._pass_on(log, log.take(size))
            if later:
                log.next_file()
        if log.may_have_a_gap:
            log.may_have_a_gap = False
            self._fail(f"rank {log.rank}'s log was rotated unread, so its output may have a gap")
        log.look()
        if done and len(log.files) > 1 and isinstance(log, _Log):
            return self._show(key, log, last)
        if done or (len(log.files) == 1 and os.fstat(log.files[0]).st_size == log.offset):
            self._pass_on(log, log.take_rest(0.0 if done else UNFINISHED_S), not done)
        if done:
            self._logs.pop(key).close()

    def _pass_on(self, log: _Output, data: bytes, is_unfinished: bool = False) -> None:
        """Another rank's output begins on a line of its own."""
        if data and log.was_ended:
            data, log.was_ended = data.removeprefix(b"\n"), False
        if not data:
            return
        if self._in_a_line and self._unfinished_by and self._unfinished_by is not log:
            data, self._unfinished_by.was_ended = b"\n" + data, True
        self._unfinished_by = log if is_unfinished else None
        self._write(data)

    def _write(self, data: bytes, last: bool = False) -> None:
        text = _CONTROL.sub(_spelled, click.unstyle(self._decoder.decode(data, last)))
        data = text.encode("utf-8", "surrogateescape")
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
