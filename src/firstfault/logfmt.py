"""How the commands that keep running write their own log."""

import os
import queue
import stat
import sys
import threading
from contextlib import suppress
from functools import cache
from typing import TextIO, cast

from firstfault.tasks import start_thread

READER_WAIT_S = 0.25  # so that the last line before an exit reaches a reader that keeps up
MAX_WAITING_LINES = 10_000


def _write(data: bytes) -> None:
    """A line that cannot be written, as on a full disk, is dropped."""
    with suppress(OSError):
        while data:
            data = data[os.write(2, data) :]


class _Stderr:
    """A pipe, a socket or a terminal can stall, so a thread does the waiting for those."""

    def __init__(self) -> None:
        self._lines: queue.Queue[tuple[bytes, threading.Event]] | None = None
        self._dropped = 0
        with suppress(OSError):
            if not stat.S_ISREG(os.fstat(2).st_mode):
                lines = queue.Queue[tuple[bytes, threading.Event]](MAX_WAITING_LINES)
                start_thread("log", lambda: self._write_all(lines))
                self._lines = lines

    def write(self, text: str) -> None:
        data, written = text.encode(errors="backslashreplace"), threading.Event()
        if self._lines is None:
            return _write(data)
        if self._dropped:
            data = b'level=warning event="log lines were dropped" lines=%d\n' % self._dropped + data
        is_behind = self._lines.unfinished_tasks
        try:
            self._lines.put_nowait((data, written))
        except queue.Full:
            self._dropped += 1
            return
        self._dropped = 0
        written.wait(0.0 if is_behind else READER_WAIT_S)

    def flush(self) -> None:
        pass

    @staticmethod
    def _write_all(lines: queue.Queue[tuple[bytes, threading.Event]]) -> None:
        while True:
            data, written = lines.get()
            _write(data)
            lines.task_done()
            written.set()


@cache
def _stderr_of(pid: int) -> TextIO:
    """A thread does not survive a fork."""
    return cast(TextIO, _Stderr())


def log_to_stderr() -> None:
    """Call it before anything imports structlog.

    structlog loads rich if it can, for a renderer that is not used here. That is a tenth of an
    agent's memory, so rich is hidden for the length of the import.
    """
    hide = "rich" not in sys.modules
    if hide:
        sys.modules["rich"] = None  # type: ignore[assignment]
    import structlog

    if hide:
        del sys.modules["rich"]
    structlog.configure(
        processors=[
            structlog.processors.TimeStamper(fmt="iso", key="time"),
            structlog.processors.add_log_level,
            structlog.processors.format_exc_info,
            structlog.processors.LogfmtRenderer(key_order=["time", "level", "event"]),
        ],
        logger_factory=lambda *_: structlog.WriteLogger(_stderr_of(os.getpid())),
    )
