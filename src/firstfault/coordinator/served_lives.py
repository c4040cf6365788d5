"""Keeps, in a small file, the latest life in which each coordinator is known to have caught up.

A coordinator's own entry says how recent its disk is. A peer that has seen a later one knows that
the disk is a former one, or a snapshot, however intact it looks. An entry is told only once synced.
"""

import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from math import inf
from pathlib import Path

import msgspec

from firstfault.coordinator.machine import DiskThread
from firstfault.ledger.core import Ledger
from firstfault.store.logfile import LogFile, WrongFormat, read_records
from firstfault.wire.lives import Lives

FILE = KIND = "lives"
RETRY_S = 1.0


class ServedLives:
    def __init__(self, data: Path, ledger: Ledger, on_synced: Callable[[], None]) -> None:
        self._path, self._ledger, self._on_synced = data / FILE, ledger, on_synced
        self._thread = DiskThread()
        try:
            *_, body = read_records(self._path, KIND)
            ledger.served = msgspec.msgpack.decode(body, type=Lives)
        except WrongFormat:
            raise
        except (OSError, ValueError, msgspec.DecodeError):
            ledger.served = {}
        self._write_at_s = 0.0  # inf while a write is under way

    def review(self) -> None:
        latest = self._ledger.latest_served()
        if latest != self._ledger.served and time.monotonic() >= self._write_at_s:
            self._write_at_s = inf
            self._thread.run(partial(self._append, latest), partial(self._written, latest))

    def _append(self, lives: Lives) -> None:
        """A few times for each start, so the file stays small."""
        with closing(LogFile(self._path, KIND)) as file:
            file.append([msgspec.msgpack.encode(lives)])

    def _written(self, lives: Lives, error: OSError | None) -> None:
        self._write_at_s = time.monotonic() + RETRY_S if error else 0.0
        if not error:
            self._ledger.served = lives
            self._on_synced()
