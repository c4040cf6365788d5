import os
import time

import pytest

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
    assert segments.size_bytes == sum(path.stat().st_size for path in tmp_path.iterdir())
    expired = []
    while held := segments.expire(time.monotonic() + 1.1 * KEEP_S):
        expired.append(held.count())
    assert (sum(expired), segments.size_bytes) == (first - 1, 0)
    segments.append([batch(first)])
    assert segment_numbers(tmp_path) == [first - 1]  # a number is never used twice


def test_age_survives_a_restart_and_ignores_a_step_of_the_wall_clock(tmp_path, monkeypatch):
    filled(tmp_path).close()
    os.utime(segment_path(tmp_path, 0), (0, time.time() - KEEP_S - 1))
    segments = Segments(tmp_path, 1, 1 << 20, KEEP_S)
    monkeypatch.setattr(time, "time", lambda: 1e12)
    assert segments.expire(time.monotonic()).covers(batch(1))
    assert segments.expire(time.monotonic()) is None
