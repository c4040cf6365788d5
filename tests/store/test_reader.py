import threading
import time

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from firstfault.evidence.batch import unseal
from firstfault.store import folder_reader, wording
from firstfault.store import reader as reading
from firstfault.store.logfile import scan
from firstfault.store.reader import BadCursor, EvidenceReader, Query
from firstfault.store.segments import Segments
from tests.store.batches import batch

URGENT = [batch(1, 2, "h1", "urgent", role="hardware", kind="xid", text="Fallen off")]
BULK = [
    batch(first, 5, host, epoch=first // 20, role=role, kind=kind)
    for first in range(1, 40, 5)
    for host, role, kind in (("h0", "symptom", "abort"), ("h1", "benign", "other"))
]
EVENTS = [event for each in URGENT + BULK for event in unseal(each)]


@pytest.fixture
def lanes(tmp_path):
    urgent, bulk = (Segments(tmp_path / name, 600, 1 << 20, 60) for name in ("urgent", "bulk-0"))
    urgent.append(URGENT)
    for start in range(0, len(BULK), 3):
        bulk.append(BULK[start : start + 3])
    return urgent, bulk


def read_all(reader, query, cursor="", limit=1000):
    events, more = [], True
    while more:
        page = reader.page(query, cursor, limit)
        assert len(page.events) <= limit
        events, cursor, more = events + page.events, page.cursor, page.more
    return events, cursor


@pytest.mark.parametrize(("limit", "budget"), [(1, 10**6), (7, 10**6), (1000, 1), (1000, 10**6)])
@pytest.mark.parametrize(
    ("query", "wanted"),
    [
        (Query(), lambda e: True),
        (Query(hosts=("h1",)), lambda e: e.host == "h1"),
        (Query(kinds=("abort", "xid"), epoch=1), lambda e: e.kind == "abort" and e.epoch == 1),
        (Query(roles=("benign",), lane="bulk"), lambda e: e.role == "benign"),
        (Query(text="FALLEN"), lambda e: e.kind == "xid"),
    ],
)
def test_pages_give_each_match_once(tmp_path, lanes, monkeypatch, query, wanted, limit, budget):
    monkeypatch.setattr(reading, "PAGE_BUDGET", budget)
    reader, expected = EvidenceReader(tmp_path), list(filter(wanted, EVENTS))
    assert read_all(reader, query, limit=limit)[0] == expected
    reader.counts()  # now it can skip whole segments
    assert read_all(reader, query, limit=limit)[0] == expected
    for segment in reader.unindexed():
        reader.add_wording(segment, reading.read_wording(segment))
        assert read_all(reader, query, limit=1000)[0] == expected
    assert read_all(reader, query, limit=limit)[0] == expected


def test_following_sees_only_what_is_new(tmp_path, lanes):
    reader = EvidenceReader(tmp_path)
    cursors = [read_all(reader, Query())[1], reader.end()]
    lanes[0].append([new := batch(3, 1, "h1", "urgent")])
    lanes[1].append([newer := batch(41, 3)])
    for cursor in cursors:
        events, cursor = read_all(reader, Query(), cursor)
        assert events == unseal(new) + unseal(newer)
        assert read_all(reader, Query(), cursor)[0] == []


def test_what_was_stored_after_the_last_count_is_still_found(tmp_path, lanes):
    reader = EvidenceReader(tmp_path)
    reader.counts()
    lanes[0].append([new := batch(1, 2, "h5", "urgent")])
    found, cursor = read_all(reader, Query(hosts=("h5",)))
    assert found == unseal(new)
    lanes[0].append([newer := batch(3, 1, "h5", "urgent")])
    reader.counts()
    assert read_all(reader, Query(hosts=("h5",)), cursor)[0] == unseal(newer)


def test_a_search_for_text_opens_no_indexed_segment_that_lacks_it(tmp_path, lanes, monkeypatch):
    lanes[1].append([rare := batch(41, text="Xid 79 at 0x3B")])
    for first in range(42, 60):
        lanes[1].append([batch(first)])
    reader, opened = EvidenceReader(tmp_path), []
    reader.counts()
    for segment in reader.unindexed():
        reader.add_wording(segment, reading.read_wording(segment))
    monkeypatch.setattr(folder_reader, "scan", lambda *at: opened.append(at[0]) or scan(*at))
    assert read_all(reader, Query(lane="bulk", text="xid 79 AT 0X3b"))[0] == unseal(rare)
    assert len(opened) == 2  # that one, and the newest


@given(st.lists(st.text("aFxX0 \nßİ"), min_size=1), st.slices(20))
def test_wording_never_rules_out_a_part_of_a_line(lines, part):
    draft = wording.WordingDraft()
    for line in lines:
        draft.add(line)
    assert wording.may_hold(draft.finish(), lines[-1][part.start : part.stop].swapcase())


def test_counts_follow_appends_and_retention(tmp_path, lanes):
    reader = EvidenceReader(tmp_path)
    assert reader.counts() == {"hardware/xid": 2, "symptom/abort": 40, "benign/other": 40}
    lanes[1].append([batch(41, 3, epoch=1)])
    assert reader.counts(1) == {"symptom/abort": 20, "benign/other": 23}
    while lanes[1].expire(time.monotonic() + 100):
        pass
    assert reader.counts() == {"hardware/xid": 2}


def test_counts_do_not_wait_for_a_first_count_that_is_long(tmp_path, lanes, monkeypatch):
    reader, begun, go_on = EvidenceReader(tmp_path), threading.Event(), threading.Event()

    def slow_for_bulk(path, *rest):
        if "bulk" in path.parent.name:
            begun.set()
            go_on.wait()
        return scan(path, *rest)

    monkeypatch.setattr(folder_reader, "scan", slow_for_bulk)
    first = threading.Thread(target=reader.counts, daemon=True)
    first.start()
    begun.wait()
    assert reader.counts() == {"hardware/xid": 2}
    go_on.set()
    first.join()
    assert sum(reader.counts().values()) == len(EVENTS)


def test_one_agents_garbage_hides_nobody_elses_events(tmp_path, lanes):
    lanes[1].append([replace(batch(1, host="h9"), payload=b"junk"), good := batch(41)])
    assert read_all(EvidenceReader(tmp_path), Query())[0] == EVENTS + unseal(good)


@pytest.mark.parametrize("cursor", ["x", "../etc.0.0.0.0", "urgent.0.0.0", "urgent.-1.0.0.0"])
def test_a_bad_cursor_is_refused(tmp_path, cursor):
    with pytest.raises(BadCursor):
        EvidenceReader(tmp_path).page(Query(), cursor)


def test_a_record_of_many_small_batches_still_fills_a_page(tmp_path):
    posts = [batch(incarnation=number) for number in range(30_000)]  # as a repair writes them
    Segments(tmp_path / "bulk-0", 600, 1 << 30, 60).append(posts)
    assert len(EvidenceReader(tmp_path).page(Query(), "", 1000).events) == 1000
