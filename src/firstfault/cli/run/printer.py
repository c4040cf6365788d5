"""Shows the ranks' output, from a thread: a terminal that stops reading must not stop an agent."""

import queue
import threading
from collections.abc import Callable
from contextlib import suppress

MAX_WAITING_CHUNKS = 1024  # of at most 64 KiB each
FLUSH_WAIT_S = 10.0


class Printer:
    """What does not fit is left out, and said to be. The ranks' log files have all of it."""

    def __init__(self, write: Callable[[str, bool], None]) -> None:
        self._write = write
        self._waiting: queue.Queue[tuple[str, bool] | None] = queue.Queue(MAX_WAITING_CHUNKS)
        self._skipped = False
        self._thread = threading.Thread(target=self._print_all, daemon=True)

    def print(self, text: str, err: bool = False) -> None:
        if self._thread.ident is None:  # not sooner: the coordinator is forked with no thread
            self._thread.start()
        try:
            if self._skipped:
                self._waiting.put_nowait(("[firstfault] output was skipped; see the logs", True))
                self._skipped = False
            self._waiting.put_nowait((text, err))
        except queue.Full:
            self._skipped = True

    def close(self) -> None:
        if self._thread.ident is not None:
            with suppress(queue.Full):
                self._waiting.put(None, timeout=FLUSH_WAIT_S)
            self._thread.join(FLUSH_WAIT_S)

    def _print_all(self) -> None:
        while item := self._waiting.get():
            with suppress(OSError):  # such as a closed pipe; the job goes on
                self._write(*item)
