"""The deciding process reads for itself what its keeper has stored, where no front passed it on."""

import asyncio
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import structlog

from firstfault.coordinator.machine import DiskThread
from firstfault.evidence.batch import Batch
from firstfault.store.folder_reader import scan_segment
from firstfault.store.segments import decode_group, segment_numbers, segment_path

PASS_GAP_S = 0.5  # each pass reads the open segment anew
BATCHES_PER_TURN = 16  # of the event loop

_log = structlog.get_logger()


def stored_in(folder: Path) -> Iterator[Batch]:
    """Every batch that is intact, oldest first. It blocks."""
    for number in segment_numbers(folder):
        yield from _batches(folder, number)


def _batches(folder: Path, number: int) -> list[Batch]:
    records = scan_segment(segment_path(folder, number)).records
    return [batch for record in records for batch in decode_group(record.body)]


class Unseen:
    def __init__(self, folder: Path, show: Callable[[list[Batch]], None]) -> None:
        self._folder, self._show = folder, show
        self._firsts: set[int] = set()
        self._is_due = asyncio.Event()

    def read_from(self, segment: int) -> None:
        self._firsts.add(segment)
        self._is_due.set()

    async def run(self) -> None:
        disk, found = DiskThread(), asyncio.Queue[list[Batch] | OSError]()
        while await self._is_due.wait():
            first, self._firsts = min(self._firsts), set()
            self._is_due.clear()
            for number in (each for each in segment_numbers(self._folder) if each >= first):
                disk.run(partial(_batches, self._folder, number), found.put_nowait)
                if isinstance(batches := await found.get(), OSError):
                    _log.warning("cannot read urgent evidence", error=str(batches))
                    self.read_from(number)
                    continue
                for start in range(0, len(batches), BATCHES_PER_TURN):
                    self._show(batches[start : start + BATCHES_PER_TURN])
                    await asyncio.sleep(0)
            await asyncio.sleep(PASS_GAP_S)
