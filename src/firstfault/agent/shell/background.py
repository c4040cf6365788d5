"""Reads what may block, such as a dead adapter's counters, without holding up the agent."""

import time
from collections.abc import Callable
from math import inf
from typing import Generic, TypeVar

from firstfault import tasks

T = TypeVar("T")


class Background(Generic[T]):
    """One read at a time, and only while somebody asks. A read that hangs costs one thread."""

    def __init__(self, read: Callable[[], T], gap_s: float) -> None:
        self._read, self._gap_s = read, gap_s
        self._latest: T | None = None
        self._due_at_s = -inf

    def latest(self) -> T | None:
        """Never waits. It begins another read if one is due."""
        if time.monotonic() >= self._due_at_s:
            self._due_at_s = inf
            try:
                tasks.start_thread("read", self._run)
            except OSError:
                self._due_at_s = time.monotonic() + self._gap_s
        return self._latest

    def _run(self) -> None:
        try:
            self._latest = self._read()
        finally:
            self._due_at_s = time.monotonic() + self._gap_s
