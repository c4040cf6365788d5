"""Which posted lines convict the host that they are posted about."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from firstfault.coordinator.api import posting
from firstfault.coordinator.api.models import Posted
from firstfault.recovery import records
from firstfault.recovery.state import JobState
from firstfault.store.reader import EvidenceReader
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
    state, reader = JobState(), EvidenceReader(tmp_path)
    folders = {"urgent": "urgent", "bulk": "bulk-0"}
    lanes = {
        lane: Segments(tmp_path / name, 1 << 20, 1 << 30, 60) for lane, name in folders.items()
    }

    def post(name, *lines):
        voided = posting.voided(reader, state, "h0")
        made = posting.events(
            Posted(id=name, host="h0", lines=lines), 0, state.slot, NOW_NS, voided
        )
        assert [event.text for event in made[: len(lines)]] == list(lines)
        for batch in posting.batches(made):
            lanes[batch.lane].append([batch])
        return [event.text for event in made if event.is_fatal_record]

    def record(made):
        state.apply(records.Entry(record=made, by="c0", wall_ns=1))

    return SimpleNamespace(post=post, record=record)


@pytest.mark.parametrize("stamp", ["[ 4211.000{:03}]", "Jan  1 00:04:{:02} h0"])
def test_a_released_record_convicts_in_no_post_and_hides_no_later_one(site, stamp):
    first, second, third = (f"{stamp.format(n)} {XID}" for n in (1, 2, 3))
    assert site.post("a", first, second) == [first]
    site.record(records.Release(("h0",)))
    for number, lines in enumerate([(first,), (second,), ("booted", first, second)]):
        assert site.post(f"again {number}", *lines) == []
    assert site.post("b", first, second, third) == [third]


def test_a_line_with_no_stamp_is_new_in_each_post_but_not_in_a_retry(site):
    assert site.post("a", LINK, XID) == [LINK, XID]
    site.record(records.Release(("h0",)))
    assert site.post("a", LINK, XID) == [] and site.post("b", XID) == [XID]


def test_a_links_error_hides_no_dead_gpu_and_an_echo_does_not_convict_later(site):
    link, dead = f"[ 4211.000001] {LINK}", f"[ 4211.000002] {XID}"
    assert site.post("a", link, dead) == [link, dead]
    site.record(records.SetAside(echoes={"h0": "h1"}, echoes_to_ns=NOW_NS))
    assert site.post("b", link, dead) == [dead]


def test_a_stamped_record_has_the_id_that_the_last_release_gave_it():
    posted = Posted(id="a", host="h0", lines=(f"Jan  1 00:04:00 h0 {XID}",))
    assert [event.id for event in posting.events(posted, 0, 1, NOW_NS)] == [
        "h0/3d5745c4bba7af80/u1"
    ]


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
