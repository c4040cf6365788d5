"""Builds the index for text searches in the API's spare time.

It shares an interpreter with the queries, so it works in short slices, and only while no request
is being answered and no storm is being stored. A search reads whatever is not indexed yet.
"""

import asyncio
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from math import inf

from firstfault.store.reader import EvidenceReader

SLICE_S = 0.003
REST_S = 0.007
IDLE_S = 0.5
STORM_LINES_PER_S = 2000  # a healthy job's metrics do not count
CALM_S = 10.0  # after a storm


class Indexer:
    def __init__(self, reader: EvidenceReader) -> None:
        self._reader = reader
        self._lines, self._counted_at_s = 0, -inf
        self._calm_at_s = -inf

    def see(self, counts_by_epoch: Mapping[int, Mapping[str, int]], now_s: float) -> None:
        """Takes in the store's latest counts, whose growth shows a storm."""
        lines = sum(
            count
            for counts in counts_by_epoch.values()
            for kind, count in counts.items()
            if not kind.startswith("metric/")
        )
        if lines - self._lines > STORM_LINES_PER_S * (now_s - self._counted_at_s):
            self._calm_at_s = now_s + CALM_S
        self._lines, self._counted_at_s = lines, now_s

    async def run(self, answering: Callable[[], bool]) -> None:
        loop = asyncio.get_running_loop()
        # One thread, since the allocator keeps a segment's worth of memory for each that reads one.
        with ThreadPoolExecutor(1) as thread:
            while True:
                work, more = self._reader.index(), True
                while more:
                    if time.monotonic() < self._calm_at_s:
                        await asyncio.sleep(IDLE_S)
                        continue
                    if not answering():
                        more = await loop.run_in_executor(thread, _advance, work)
                    await asyncio.sleep(REST_S if more else IDLE_S)


def _advance(work: Iterator[None]) -> bool:
    """Does one slice, and returns whether any work may be left."""
    until_s = time.monotonic() + SLICE_S
    return any(time.monotonic() >= until_s for _ in work)
