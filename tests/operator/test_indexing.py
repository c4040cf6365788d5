import asyncio
import sys

from firstfault.coordinator.api import indexing
from firstfault.evidence.batch import unseal
from firstfault.store import folder_reader
from firstfault.store.logfile import scan
from firstfault.store.reader import EvidenceReader, Query
from firstfault.store.segments import Segments
from tests.store.batches import batch

RARE = batch(1, text="Xid 79 at 0x3B")


def stored(folder):
    segments = Segments(folder / "bulk-0", 600, 1 << 20, 60)
    for each in RARE, *map(batch, range(2, 20)):
        segments.append([each])
    reader = EvidenceReader(folder)
    reader.counts()
    return reader


def index_until_it_rests(reader, monkeypatch):
    async def rest(for_s):
        raise StopAsyncIteration(for_s)

    async def run():
        try:
            await indexing.keep_indexed(reader)
        except StopAsyncIteration as rested:
            return rested.args[0]

    monkeypatch.setattr(indexing, "LEAST_BYTES", 1)
    monkeypatch.setattr(indexing, "SEGMENTS_AT_ONCE", 2)
    monkeypatch.setattr(indexing.asyncio, "sleep", rest)
    return asyncio.run(run())


def test_another_process_indexes_every_full_segment(tmp_path, monkeypatch):
    reader, opened = stored(tmp_path), []
    assert len(reader.unindexed()) > 2
    assert index_until_it_rests(reader, monkeypatch) == indexing.LOOK_EVERY_S
    monkeypatch.setattr(folder_reader, "scan", lambda *at: opened.append(at[0]) or scan(*at))
    assert reader.page(Query(lane="bulk", text="XID 79")).events == unseal(RARE)
    assert len(opened) == 2  # that one, and the newest


def test_a_search_finds_the_same_when_that_process_fails(tmp_path, monkeypatch):
    reader = stored(tmp_path)
    monkeypatch.setattr(sys, "executable", "/bin/false")
    assert index_until_it_rests(reader, monkeypatch) == indexing.RETRY_S
    assert reader.page(Query(text="XID 79")).events == unseal(RARE)
