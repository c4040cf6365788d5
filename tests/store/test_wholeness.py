"""A folder that is new or damaged stays so, over any starts, until it has been repaired."""

import pytest

from firstfault.coordinator.ledger_files import LEDGER_FILE, LedgerFiles
from firstfault.ledger.chosen import SlotMark, Volume
from firstfault.ledger.messages import Write
from firstfault.store.segments import Segments, segment_path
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
    path.write_bytes(path.read_bytes()[:-2])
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
