"""A folder that is new or damaged stays so, over any starts, until it has been repaired."""

import os
import shutil
import time
from functools import partial

import pytest

from firstfault.coordinator.ledger_files import LEDGER_FILE, LedgerFiles
from firstfault.ledger.chosen import SlotMark, Volume
from firstfault.ledger.messages import Write
from firstfault.store import extent
from firstfault.store.disk import Disk
from firstfault.store.logfile import HEADER_BYTES
from firstfault.store.segments import LostEvidence, Segments, segment_path
from firstfault.store.wholeness import FILE
from tests.store.batches import batch


def start_ledger(folder, *words, repair=False):
    files = LedgerFiles(folder)
    files.recover()
    was_whole = files.wholeness.is_whole
    files.write(Write(words))
    if repair:
        files.wholeness.repaired()
    files.log.close()
    return was_whole


def start_lane(folder, *words, repair=False):
    segments = Segments(folder, 1 << 20, 1 << 30, 3600)
    list(segments.recover())
    was_whole = segments.wholeness.is_whole
    for word in words:
        segments.append([batch(host=word.decode())])
    if repair:
        segments.wholeness.repaired()
    segments.close()
    return was_whole


def harm(folder, word, header=False):
    (path,) = (each for each in folder.glob("*.log") if word in each.read_bytes())
    data = path.read_bytes().replace(word, word.upper())
    path.write_bytes(b"X" + data[1:] if header else data)


@pytest.mark.parametrize("start", [start_ledger, start_lane])
@pytest.mark.parametrize(
    ("word", "header"), [(b"first", False), (b"first", True), (b"third", False)]
)
def test_damage_counts_until_it_is_repaired_and_so_does_the_next(tmp_path, start, word, header):
    start(tmp_path, b"first", b"later", b"third", repair=True)
    assert start(tmp_path)
    harm(tmp_path, word, header)
    assert [start(tmp_path), start(tmp_path, b"again", b"fresh", repair=True)] == [False, False]
    assert start(tmp_path, b"grown") and start(tmp_path)
    harm(tmp_path, b"later")
    assert not start(tmp_path)


@pytest.mark.parametrize("start", [start_ledger, start_lane])
def test_a_last_write_that_a_crash_cut_short_is_no_damage(tmp_path, start):
    start(tmp_path, b"first", b"later", repair=True)
    (path,) = tmp_path.glob("*.log")
    path.write_bytes(path.read_bytes() + path.read_bytes()[HEADER_BYTES:][:18])
    assert start(tmp_path) and start(tmp_path, b"again") and start(tmp_path)


@pytest.mark.parametrize("start", [start_ledger, start_lane])
@pytest.mark.parametrize("harm", ["cut", "cut between records", "length", "emptied"])
def test_but_a_synced_end_that_is_lost_is_damage(tmp_path, start, harm):
    start(tmp_path, b"first", b"later", repair=True)
    (path,) = tmp_path.glob("*.log")
    data = path.read_bytes()
    last = data.rindex(data[HEADER_BYTES:][:8])
    harmed = {"cut": data[:-2], "cut between records": data[:last], "emptied": b""}
    path.write_bytes(harmed.get(harm, data[: last + 8] + b"\1" + data[last + 9 :]))
    assert [start(tmp_path), start(tmp_path, b"again", repair=True)] == [False, False]
    assert start(tmp_path)


@pytest.mark.parametrize("number", [0, 1, 2])
@pytest.mark.parametrize("kept_bytes", [None, HEADER_BYTES])
def test_so_is_any_segment_that_is_lost(tmp_path, number, kept_bytes):
    for word in (b"first", b"later", b"third"):
        start_lane(tmp_path, word, repair=True)
    path = segment_path(tmp_path, number)
    os.truncate(path, kept_bytes) if kept_bytes else path.unlink()
    assert [start_lane(tmp_path), start_lane(tmp_path, repair=True)] == [False, False]
    assert start_lane(tmp_path)


@pytest.mark.parametrize("is_deleted", [True, False])
def test_but_not_one_that_has_expired(tmp_path, is_deleted):
    start_lane(tmp_path, b"first", repair=True)
    start_lane(tmp_path, b"later")
    first = segment_path(tmp_path, 0).read_bytes()
    segments = Segments(tmp_path, 1 << 20, 1 << 30, 3600)
    assert segments.expire(time.monotonic() + 7200).covers(batch(host="first"))
    segments.close()
    if not is_deleted:
        segment_path(tmp_path, 0).write_bytes(first)
    assert start_lane(tmp_path)


def test_a_peer_is_never_told_that_a_file_which_was_lost_since_the_start_has_expired(tmp_path):
    start_lane(tmp_path, b"first", repair=True)
    segments = Segments(tmp_path, 1 << 20, 1 << 30, 3600)
    list(segments.recover())
    segments.append([batch()])
    for number in (0, 1):
        os.truncate(segment_path(tmp_path, number), HEADER_BYTES)
        with pytest.raises(LostEvidence, match="A restart repairs it"):
            segments.page(number)
    segments.close()


@pytest.mark.parametrize("start", [start_ledger, start_lane])
@pytest.mark.parametrize("way", ["moved into place", "copied over", "copied over with its times"])
def test_a_copy_that_is_put_back_is_not_whole(tmp_path, start, way):
    data, backup = tmp_path / "data", tmp_path / "backup"
    data.mkdir()
    start(data, b"first", repair=True)
    shutil.copytree(data, backup)
    assert start(data, b"later")
    time.sleep(2 * extent.WRITE_NS / 1e9)
    if way == "moved into place":
        shutil.rmtree(data)
        backup.rename(data)
    else:
        copy = shutil.copy if way == "copied over" else shutil.copy2
        shutil.copytree(backup, data, copy_function=copy, dirs_exist_ok=True)
    assert [start(data), start(data, repair=True), start(data)] == [False, False, True]


def test_nor_is_a_copy_of_a_lane_that_was_empty(tmp_path):
    segments = Segments(tmp_path / "data", 1 << 20, 1 << 30, 3600)
    segments.expire(time.monotonic())
    segments.wholeness.repaired()
    segments.close()
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    assert start_lane(tmp_path / "data") and not start_lane(tmp_path / "copy")


@pytest.mark.parametrize("trouble", ["a pause", "a clock that is behind"])
def test_a_late_write_of_the_extent_is_not_taken_for_a_copy(tmp_path, monkeypatch, trouble):
    class Pausing(Disk):
        def write(self, fd, path, data, offset):
            time.sleep(pauses_s.pop() if pauses_s else 0)
            super().write(fd, path, data, offset)

    pauses_s, time_ns = [0.2] * (trouble == "a pause"), time.time_ns
    if not pauses_s:
        monkeypatch.setattr(time, "time_ns", lambda: time_ns() - 10**12)
    extent.ExtentFile(tmp_path, Pausing()).save(extent.Extent(1, 2, 3, 4))
    read = extent.ExtentFile(tmp_path)
    assert read.found == (1, 2, 3, 4) and not read.is_suspect


def test_a_write_whose_extent_is_not_synced_fails_and_is_stored_once(tmp_path):
    class Failing(Disk):
        def sync(self, fd, path):
            if fails and path.name == extent.FILE:
                raise OSError("I/O error")

    fails = True
    segments = Segments(tmp_path, 1 << 20, 1 << 30, 3600, Failing())
    with pytest.raises(OSError, match="I/O"):
        segments.append([batch()])
    fails = False
    segments.append([batch()])
    assert list(segments.recover()) == [batch()]
    segments.close()


@pytest.mark.parametrize("is_ledger", [True, False])
def test_nor_does_the_next_start_take_that_write_for_a_lost_one(tmp_path, is_ledger):
    class Failing(Disk):
        def sync(self, fd, path):
            if path.name == extent.FILE:
                raise OSError("No space left on device")

    start = start_ledger if is_ledger else start_lane
    start(tmp_path, b"first", repair=True)
    if is_ledger:
        files = LedgerFiles(tmp_path, Failing())
        files.recover()
        file, write = files.log, partial(files.write, Write((b"later",)))
    else:
        file = Segments(tmp_path, 1 << 20, 1 << 30, 3600, Failing())
        write = partial(file.append, [batch()])
    with pytest.raises(OSError, match="No space"):
        write()
    file.close()
    assert start(tmp_path)


def test_but_an_earlier_segment_that_is_short_is(tmp_path):
    start_lane(tmp_path, b"first", repair=True)
    start_lane(tmp_path, b"later")
    (path := segment_path(tmp_path, 0)).write_bytes(path.read_bytes()[:-2])
    assert not start_lane(tmp_path)


def test_a_new_lane_is_not_whole_for_holding_something_but_an_earlier_releases_is(tmp_path):
    assert [start_lane(tmp_path, b"first"), start_lane(tmp_path)] == [False, False]
    (tmp_path / FILE).unlink()
    assert start_lane(tmp_path)


def test_a_damaged_volume_counts_too(tmp_path):
    files = LedgerFiles(tmp_path)
    files.write(Write((b"fact",), (Volume(SlotMark(), SlotMark(1, b"d"), (b"a",)),)))
    files.log.close()
    assert start_ledger(tmp_path) and (tmp_path / LEDGER_FILE).exists()
    (volume,) = (tmp_path / "ledger").iterdir()
    volume.write_bytes(volume.read_bytes()[:-3])
    assert not start_ledger(tmp_path)


@pytest.mark.parametrize("is_lost", [False, True])
def test_so_does_a_lost_one_but_not_a_crash_as_the_log_is_trimmed(tmp_path, is_lost):
    def crash(extent):
        raise OSError("the process ends here")

    start_ledger(tmp_path, b"a long fact" * 9, repair=True)
    files = LedgerFiles(tmp_path)
    files.recover()
    trim = Write((b"fact",), (Volume(SlotMark(), SlotMark(1, b"d"), (b"a",)),))
    if is_lost:
        files.write(trim)
        shutil.rmtree(tmp_path / "ledger")
    else:
        files.wholeness.reach = crash
        with pytest.raises(OSError, match="ends here"):
            files.write(trim)
    files.log.close()
    assert start_ledger(tmp_path) != is_lost
