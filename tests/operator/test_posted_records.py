"""Which posted lines convict the host that they are posted about."""

from datetime import UTC, datetime
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.api import posting
from firstfault.recovery.state import JobState
from firstfault.report.models import Posted
from firstfault.store import copies
from firstfault.store.messages import WantCopies
from firstfault.store.segments import Segments

XID = "kernel: NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."
NOW_NS = int(datetime(2027, 1, 1, 0, 5, tzinfo=UTC).timestamp() * 1e9)


@pytest.mark.parametrize(
    ("prefix", "convicts"),
    [
        ("Jan  1 00:04:00 h0", True),
        ("Jan  1 00:04:00 h0.cluster.example", True),
        ("Jan  1 00:04:00 localhost", True),
        ("Jan  1 00:04:00 h1", False),
        ("2026-12-31T23:59:00+00:00 h0", True),
        ("2026-01-01T00:04:00+00:00 h0", False),
        ("[Thu Jan  1 00:04:00 2026]", False),
        ("[Fri Jan  1 00:04:00 2027]", True),
    ],
)
def test_a_line_convicts_unless_it_is_old_or_another_hosts(prefix, convicts):
    posted = Posted(id="a", host="h0", lines=(f"{prefix} {XID}",))
    (event,) = posting.events(posted, 0, 1, NOW_NS)
    assert event.is_fatal_record == convicts


LINK = "NVRM: Xid (PCI:0000:3b:00): 74, pid=0, NVLink: fatal error detected on link 2"


@pytest.fixture
def site(tmp_path):
    """Its `post` stores the lines as a coordinator would, and gives those that convict."""
    state, clock_ns = JobState(), count(NOW_NS - 1000)
    folders = {"urgent": "urgent", "bulk": "bulk-0"}
    lanes = {
        lane: Segments(tmp_path / name, 1 << 20, 1 << 30, 60) for lane, name in folders.items()
    }

    def post(name, *lines):
        made = events(Posted(id=name, host="h0", lines=lines))
        assert [event.text for event in made[: len(lines)]] == list(lines)
        # Each line is stored once, and a second time only to convict where the first cannot.
        again = [e.text for e in made[: len(lines)] if e.lane == "bulk" and e.text in fatal(made)]
        assert sum(batch.count for batch in posting.batches(made)) == len(lines) + len(again)
        store(made)
        return fatal(made)

    def fatal(made):
        return [event.text for event in made if event.is_fatal_record]

    def copies_of(posted):
        texts = {copies.digest(line): line for line in posting.sought(posted, state, NOW_NS)}
        ask = WantCopies(1, "h0", posting.stream(posted), tuple(texts))
        held = [each for lane in lanes.values() for each in lane.with_hardware_of("h0")]
        stored = [replace(copy, text=texts[line]) for line, copy in copies.find([ask], held)[0]]
        return posting.voided(stored, state), stored

    def events(posted):
        return posting.events(posted, 0, state.slot, next(clock_ns), *copies_of(posted))

    def is_in_doubt(name, *lines):
        posted = Posted(id=name, host="h0", lines=lines)
        return posting.is_in_doubt(posted, copies_of(posted)[0])

    def store(made):
        for batch in posting.batches(made):
            lanes[batch.lane].append([batch])

    def record(made):
        state.apply(records.Entry(record=made, by="c0", wall_ns=1))

    return SimpleNamespace(
        post=post, record=record, events=events, store=store, state=state, is_in_doubt=is_in_doubt
    )


@pytest.mark.parametrize("stamp", ["[ 4211.000{:03}]", "Jan  1 00:04:{:02} h0"])
def test_a_released_record_convicts_in_no_post_and_hides_no_later_one(site, stamp):
    first, second, third = (f"{stamp.format(n)} {XID}" for n in (1, 2, 3))
    assert site.post("a", first, second) == [first]
    site.record(records.Release(("h0",)))
    for number, lines in enumerate([(first,), (second,), ("booted", first, second)]):
        assert site.post(f"again {number}", *lines) == []
    assert site.post("b", first, second, third) == [third]


def test_a_second_fault_that_reads_like_the_first_starts_a_diagnosis_after_each_release(site):
    assert site.post("a", LINK, XID) == [LINK, XID]
    for name in "bcdef":
        site.record(records.Release(("h0",)))
        assert site.is_in_doubt(name, LINK, XID) and site.post(name, LINK, XID) == []
    assert site.post("a", LINK, XID) == [] and not site.is_in_doubt("a", LINK, XID)


def test_a_line_with_no_stamp_that_comes_in_every_round_convicts_only_once(site):
    assert site.post("a", XID) == site.post("b", XID) == [XID]
    site.record(records.Release(("h0",)))
    assert [site.post(name, XID) for name in "cdefgh"] == [[]] * 6


def test_a_line_with_no_stamp_that_its_monitor_repeats_only_starts_a_diagnosis(site):
    assert site.post("a", LINK, XID) == site.post("again", LINK, XID) == [LINK, XID]
    site.record(records.Release(("h0",)))
    assert (site.is_in_doubt("a", LINK, XID), site.is_in_doubt("b", XID)) == (False, True)
    assert site.post("a", LINK, XID) == site.post("b", XID) == []
    assert site.post("c", other := XID.replace("3b", "5e")) == [other]


def test_a_line_with_no_stamp_that_is_first_sent_again_after_its_release_convicts_nobody(site):
    site.post("a", XID)
    site.record(records.Release(("h0",)))
    assert site.is_in_doubt("b", XID) and site.post("b", XID) == []


def test_only_a_line_that_a_copy_would_void_waits_for_stores_that_are_down(site):
    def waits(*lines):
        return posting.may_repeat(Posted(id="a", host="h0", lines=lines), site.state, NOW_NS)

    stamped = f"[ 4211.000001] {XID}"
    assert not waits(stamped)
    site.record(records.Release(("h0",)))
    assert waits(stamped) and waits(LINK, f"Jan  1 00:04:00 h0 {XID}")
    assert not waits(XID, "[ 4211.000001] booted", f"2026-01-01T00:04:00+00:00 h0 {XID}")


def test_the_retry_of_a_post_that_was_half_stored_before_a_release_convicts_nobody(site):
    lines = tuple(f"[ 4211.00000{n}] {XID}" for n in (1, 2, 3))
    posted = Posted(id="a", host="h0", lines=lines)
    site.store([event for event in site.events(posted) if event.lane == "urgent"])
    site.record(records.Release(("h0",)))
    site.store(made := site.events(posted))
    assert all(site.state.is_void(event) for event in made if event.is_fatal_record)
    assert site.post("b", lines[2]) == []


def test_a_links_error_hides_no_dead_gpu_and_an_echo_does_not_convict_later(site):
    link, dead = f"[ 4211.000001] {LINK}", f"[ 4211.000002] {XID}"
    assert site.post("a", link, dead) == [link, dead]
    site.record(records.SetAside(echoes={"h0": "h1"}, echoes_to_ns=NOW_NS))
    assert site.post("b", link, dead) == [dead]


def test_an_echo_with_no_stamp_that_is_posted_again_only_starts_a_diagnosis(site):
    site.post("a", LINK)
    site.record(records.SetAside(echoes={"h0": "h1"}, echoes_to_ns=NOW_NS))
    assert site.is_in_doubt("b", LINK) and site.post("b", LINK) == []


def test_a_stamped_record_has_the_id_that_the_last_release_gave_it():
    posted = Posted(id="a", host="h0", lines=(f"Jan  1 00:04:00 h0 {XID}",))
    assert [event.id for event in posting.events(posted, 0, 1, NOW_NS)] == [
        "h0/3d5745c4bba7af80/u1"
    ]


@pytest.mark.parametrize(("days", "urgent"), [(["29"], None), (["28", "29"], 0)])
def test_a_retry_keeps_the_lanes_that_the_last_release_chose_by_age(site, days, urgent):
    lines = ("hello", *(f"2026-12-{day}T00:04:{day}+00:00 h0 {XID}" for day in days), "bye")
    posted, first, seqs = Posted(id="a", host="h0", lines=lines), [], {"urgent": 0, "bulk": 0}
    for at, today in enumerate(site.events(posted)):
        lane = "urgent" if at - 1 == urgent else "bulk"
        seqs[lane] += 1
        first.append(replace(today, lane=lane, seq=seqs[lane]))
    assert [event.id for event in first] != [event.id for event in site.events(posted)]
    site.store(first)
    assert [event.id for event in site.events(posted)] == [event.id for event in first]


@pytest.mark.parametrize("newest_first", [False, True])
@pytest.mark.parametrize("released", ["old", "new", "neither"])
def test_only_the_new_line_convicts_in_whichever_order_a_log_comes(site, released, newest_first):
    lines = {
        "old": f"2026-12-29T00:04:00+00:00 h0 {XID}",
        "new": f"2027-01-01T00:04:00+00:00 h0 {XID}",
    }
    if released in lines:
        site.post("a", lines[released])
        site.record(records.Release(("h0",)))
    log = sorted(lines.values(), reverse=newest_first)
    assert site.post("b", *log) == ([] if released == "new" else [lines["new"]])
