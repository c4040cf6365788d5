import os
import shutil
import time

import pytest

from firstfault.store.core import EvidenceStore
from firstfault.store.disk import Disk
from firstfault.store.holdings import Holdings
from firstfault.store.reader import EvidenceReader, ForeignCursor, Query
from firstfault.store.segments import Segments, segment_numbers, segment_path
from tests.store.batches import batch

KEEP_S = 3600


def filled(folder, limit_bytes=1 << 20):
    """Each batch has a segment to itself."""
    segments = Segments(folder, 1, limit_bytes, KEEP_S)
    for first in (1, 2, 3):
        segments.append([batch(first)])
    return segments


def test_pages_run_from_the_newest_to_the_oldest(tmp_path):
    segments = filled(tmp_path)
    assert [segments.page(page) for page in (None, 1, 0)] == [
        ([batch(3)], 1),
        ([batch(2)], 0),
        ([batch(1)], None),
    ]


def test_a_damaged_segment_costs_only_its_own_batches(tmp_path):
    filled(tmp_path).close()
    segment_path(tmp_path, 1).write_bytes(os.urandom(500))
    segments = Segments(tmp_path, 1, 1 << 20, KEEP_S)
    segments.append([batch(2)])
    assert list(segments.recover()) == [batch(1), batch(3), batch(2)]


def test_a_full_folder_refuses_writes_and_deletes_nothing_early(tmp_path):
    segments = filled(tmp_path, limit_bytes=1000)
    with pytest.raises(OSError, match="retention limit"):
        for first in range(4, 100):
            segments.append([batch(first)])
    assert segments.full
    assert segments.expire(time.monotonic() + 0.9 * KEEP_S) is None
    assert list(segments.recover()) == [batch(seq) for seq in range(1, first)]
    assert segments.size_bytes == sum(path.stat().st_size for path in tmp_path.glob("*.log"))
    expired = []
    while held := segments.expire(time.monotonic() + 1.1 * KEEP_S):
        expired.append(held.count())
    assert (sum(expired), segments.size_bytes) == (first - 1, 0)
    segments.append([batch(first)])
    assert segment_numbers(tmp_path) == [first - 1]  # a number is never used twice


def test_age_survives_a_restart_and_ignores_the_wall_clock(tmp_path, monkeypatch):
    before = filled(tmp_path)
    assert before.expire(time.monotonic() + 0.6 * KEEP_S) is None
    before.close()
    monkeypatch.setattr(time, "time", lambda: 1e12)
    segments = Segments(tmp_path, 1, 1 << 20, KEEP_S)
    assert segments.expire(time.monotonic() + 0.3 * KEEP_S) is None
    assert segments.expire(time.monotonic() + 0.5 * KEEP_S).covers(batch(1))


def test_a_start_with_a_clock_that_is_days_ahead_deletes_nothing(tmp_path, monkeypatch):
    filled(tmp_path).close()
    monkeypatch.setattr(time, "time", lambda: 1e12)
    assert Segments(tmp_path, 1, 1 << 20, KEEP_S).expire(time.monotonic()) is None


@pytest.mark.parametrize("harm", ["missing", "unreadable"])
def test_one_bad_file_does_not_stop_retention(tmp_path, harm):
    segments = filled(tmp_path)
    segment_path(tmp_path, 0).unlink()
    if harm == "unreadable":
        segment_path(tmp_path, 0).mkdir()
    while segments.expire(time.monotonic() + 1.1 * KEEP_S) is not None:
        pass
    assert segments.size_bytes == 0 and not segment_path(tmp_path, 2).exists()


def texts(reader, cursor="", **query):
    return [event.text for event in reader.page(Query(**query), cursor).events]


def test_what_follows_a_failed_sync_is_found_by_a_reader_that_saw_the_failed_write(tmp_path):
    class Failing(Disk):
        def sync(self, fd, path):
            if fails:
                reader.counts()
                cursors.append(reader.end())
                raise OSError("I/O error")

    reader, fails, cursors = EvidenceReader(tmp_path), False, []
    segments = Segments(tmp_path / "bulk-0", 1 << 20, 1 << 20, KEEP_S, Failing())
    segments.append([batch(1)])
    fails = True
    for _ in range(5):
        with pytest.raises(OSError, match="I/O"):
            segments.append([batch(2)])
    fails = False
    segments.append([batch(3, host="h1")])
    assert reader.counts() == {"benign/other": 2}
    assert texts(reader, hosts=("h1",)) == texts(reader, cursors[0]) == ["line 3"]
    assert len(segment_numbers(tmp_path / "bulk-0")) == 2


@pytest.mark.parametrize("disk", ["its own", "a little older", "much older", "empty"])
def test_a_cursor_skips_and_repeats_nothing_on_any_disk(tmp_path, disk):
    def start(*firsts):
        segments = Segments(folder, 1 << 20, 1 << 20, KEEP_S)
        for first in firsts:
            segments.append([batch(first)])
            shutil.copytree(folder, tmp_path / f"after {first}")
        segments.close()

    folder, reader = tmp_path / "bulk-0", EvidenceReader(tmp_path)
    start(1)
    start(2, 3)
    cursor = reader.page(Query()).cursor
    shutil.rmtree(folder)
    if last := {"its own": 3, "a little older": 2, "much older": 1}.get(disk):
        shutil.copytree(tmp_path / f"after {last}", folder)
    start(4, 5, 6)
    if disk != "its own":
        with pytest.raises(ForeignCursor):
            texts(reader, cursor)
    else:
        assert texts(reader, cursor) == ["line 4", "line 5", "line 6"]


@pytest.mark.parametrize("typed", ["Straße", "STRASSE", "ﬁle"])
def test_a_search_folds_the_line_as_it_folds_the_text(tmp_path, typed):
    Segments(tmp_path / "bulk-0", 1, 1 << 20, KEEP_S).append([batch(text="Straße ﬁle")])
    assert texts(EvidenceReader(tmp_path), text=typed) == ["Straße ﬁle 1"]


@pytest.mark.parametrize("restarted", [False, True])
def test_one_host_that_fills_a_lane_leaves_the_others_a_reserve(tmp_path, restarted):
    segments = Segments(tmp_path, 1, 50_000, KEEP_S)
    segments.append([batch(host="h1")])
    while not segments.full:
        segments.append([batch(text=os.urandom(500).hex())])
    if restarted:
        segments.close()
        segments = Segments(tmp_path, 1, 50_000, KEEP_S)
        list(segments.recover())
    store = EvidenceStore("bulk", (), Holdings())
    store.full, store.has_reserve_for = segments.full, segments.has_reserve_for
    for host, is_taken in [("h0", False), ("h1", True), ("new", True)]:
        store.on_batch(host, given := batch(9, host=host))
        assert store.knows(given) == is_taken
    while segments.has_reserve_for("h1"):
        segments.append([batch(host="h1")])
    assert 56_250 <= segments.size_bytes < 57_000
    segments.append([batch(host="from a peer")])


def test_what_has_expired_no_longer_counts_against_its_host(tmp_path):
    segments = filled(tmp_path)
    segments.append([batch(host="h1")])
    assert not segments.has_reserve_for("h0") and segments.has_reserve_for("h1")
    for _ in range(3):
        segments.expire(time.monotonic() + 2 * KEEP_S)
    assert segments.has_reserve_for("h0") and not segments.has_reserve_for("h1")
