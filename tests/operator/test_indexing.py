import asyncio
import time

import pytest

from firstfault.coordinator.api import indexing
from firstfault.coordinator.api.indexing import Indexer


class Reader:
    indexed = 0

    def index(self):
        self.indexed += 1
        yield


@pytest.mark.parametrize(
    ("kind", "ago_s", "answering", "indexes"),
    [
        ("metric/step", 0, False, True),
        ("metric/step", 0, True, False),
        ("symptom/abort", 0, False, False),
        ("symptom/abort", indexing.CALM_S, False, True),
    ],
)
def test_indexing_waits_for_requests_and_storms(monkeypatch, kind, ago_s, answering, indexes):
    reader, rests, sleep = Reader(), [], asyncio.sleep

    async def rest(for_s):
        rests.append(for_s)
        if len(rests) == 5:
            raise TimeoutError
        await sleep(0)

    indexer, then_s = Indexer(reader), time.monotonic() - ago_s
    indexer.see({0: {kind: 10}}, then_s - 1)
    indexer.see({0: {kind: 40_000}}, then_s)
    monkeypatch.setattr(indexing.asyncio, "sleep", rest)
    with pytest.raises(TimeoutError):
        asyncio.run(indexer.run(lambda: answering))
    assert bool(reader.indexed) == indexes


def test_a_slice_leaves_the_rest_of_the_work(monkeypatch):
    monkeypatch.setattr(indexing, "SLICE_S", 0)
    work = iter([None] * 3)
    assert [indexing._advance(work) for _ in range(4)] == [True, True, True, False]
