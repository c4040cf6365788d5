"""Damage under a running store is noticed, and no reader is given an event twice."""

import asyncio
import errno
import os

import pytest

from firstfault.coordinator.store_disk import StoreDisk
from firstfault.store.core import EvidenceStore
from firstfault.store.disk import Disk
from firstfault.store.holdings import Holdings
from firstfault.store.logfile import scan
from firstfault.store.messages import Confirm
from firstfault.store.reader import EvidenceReader, ForeignCursor, Query, read_wording
from firstfault.store.segments import KIND, LostEvidence, Segments, segment_path
from tests.store.batches import batch
from tests.store.test_reader import read_all

HARMS = ["a bit in the middle", "the last bit", "the last length", "a whole record", "the file"]


def start(data, *firsts, disk=None):
    segments = Segments(data / "bulk-0", 1 << 20, 1 << 30, 3600, disk or Disk())
    list(segments.recover())
    for first in firsts:
        segments.append([batch(first, role="hardware")])
    segments.wholeness.repaired()
    return segments


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


def spoil(data, harm):
    _, middle, last = scan(path := segment_path(data / "bulk-0", 0), KIND).records
    if harm == "the file":
        path.unlink()
    elif harm == "a whole record":
        os.truncate(path, last.start)
    else:
        flip(path, [middle.end - 1, last.end - 1, last.start + 8][HARMS.index(harm)])


def is_confirmed(segments, reader) -> bool:
    async def ask():
        answers, store = asyncio.Queue(), EvidenceStore("bulk", (), Holdings())
        shell = StoreDisk(segments, store, print, print, lambda: answers.put_nowait(False))
        shell.confirm(
            Confirm("bulk", 1, reader.findings("bulk-0")), lambda: answers.put_nowait(True)
        )
        return await answers.get()

    return asyncio.run(ask())


def seqs(reader, cursor="", limit=1000):
    return [event.seq for event in read_all(reader, Query(), cursor, limit)[0]]


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("was_read", [False, True])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_search_over_damage_is_confirmed_only_after_the_repair(
    tmp_path, harm, was_read, is_sealed
):
    segments, reader = start(tmp_path, 1, 2, 3), EvidenceReader(tmp_path)
    segments = start(tmp_path, 4) if is_sealed else segments
    assert not was_read or (seqs(reader) and is_confirmed(segments, reader))
    spoil(tmp_path, harm)
    lost = {1, 2, 3}.difference(seqs(reader))
    assert lost and not is_confirmed(segments, reader)
    segments, reader = start(tmp_path, *lost), EvidenceReader(tmp_path)
    assert sorted(seqs(reader)) == [1, 2, 3] + [4] * is_sealed and is_confirmed(segments, reader)


@pytest.mark.parametrize("harm", HARMS)
def test_neither_an_index_nor_a_search_for_copies_passes_over_damage(tmp_path, harm):
    path, reader = segment_path(start(tmp_path, 1, 2, 3).folder, 0), EvidenceReader(tmp_path)
    segments = start(tmp_path, 4)
    reader.counts()
    spoil(tmp_path, harm)
    reader.add_wording(path, read_wording(path))
    assert not reader.page(Query(text="of no line")).events and not is_confirmed(segments, reader)
    with pytest.raises(LostEvidence):
        list(segments.with_hardware_of("h0"))


@pytest.mark.parametrize("harm", HARMS)
def test_a_cursor_from_before_a_repair_is_refused(tmp_path, harm):
    start(tmp_path, 1, 2, 3)
    cursor = (reader := EvidenceReader(tmp_path)).end()
    start(tmp_path, 4)
    assert seqs(reader, cursor) == [4]
    spoil(tmp_path, harm)
    start(tmp_path, *{1, 2, 3}.difference(seqs(reader)))
    with pytest.raises(ForeignCursor):
        seqs(reader, cursor)


def test_pages_move_on_through_a_segment_whose_header_is_damaged(tmp_path):
    start(tmp_path, 1, 2, 3)
    flip(segment_path(start(tmp_path, 4).folder, 0), 0)
    first = (reader := EvidenceReader(tmp_path)).page(Query(), limit=2)
    assert seqs(reader, first.cursor) == [3, 4]


@pytest.mark.parametrize("can_cut", [False, True])
def test_a_write_whose_sync_failed_is_given_once(tmp_path, monkeypatch, can_cut):
    def fail(*_):
        events, cursors[0] = read_all(reader, Query(), cursors[0])
        followed.extend(event.seq for event in events)
        raise OSError(errno.EIO, "Input/output error")

    segments, reader = start(tmp_path, 1, disk=(disk := Disk())), EvidenceReader(tmp_path)
    followed, cursors = [], [""]
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(disk, "sync", fail)
        patch.setattr(os, "ftruncate", os.ftruncate if can_cut else fail)
        segments.append([batch(2)])
    segments.append([batch(2)])
    assert seqs(reader) == followed + seqs(reader, cursors[0]) == [1, 2]


@pytest.mark.parametrize("harm", HARMS)
def test_a_stopped_coordinators_folder_shows_its_loss_until_it_is_repaired(tmp_path, harm):
    start(tmp_path, 1, 2, 3)
    spoil(tmp_path, harm)
    lost = {1, 2, 3}.difference(seqs(reader := EvidenceReader(tmp_path)))
    assert reader.shows_a_loss("bulk")
    start(tmp_path, *lost)
    assert len(seqs(reader)) == 3 and not reader.shows_a_loss("bulk")
