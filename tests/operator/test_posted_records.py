"""Which posted lines convict the host that they are posted about."""

from datetime import UTC, datetime

import pytest

from firstfault.coordinator.api import posting
from firstfault.coordinator.api.models import Posted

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


def records_in(name, *lines):
    made = posting.events(Posted(id=name, host="h0", lines=lines), 0, 1, NOW_NS)
    assert sum(batch.count for batch in posting.batches(made)) == len(lines)
    return {event.id: event.kind for event in made if event.is_fatal_record}


@pytest.mark.parametrize("stamp", ["[ 4211.000{:03}]", "Jan  1 00:04:{:02} h0"])
def test_a_stamped_record_is_the_same_in_any_post_and_hides_no_later_one(stamp):
    first, second = (f"{stamp.format(n)} {XID}" for n in (1, 2))
    assert records_in("again", "booted", first) == records_in("a", first)
    assert records_in("again", first, second) == records_in("b", second) != records_in("a", first)


def test_a_line_with_no_stamp_is_new_in_each_post():
    assert records_in("a", XID) == records_in("a", XID) != records_in("b", XID)


def test_a_links_error_does_not_hide_a_dead_gpu_in_the_same_post():
    link = "NVRM: Xid (PCI:0000:3b:00): 74, pid=0, NVLink: fatal error detected on link 2"
    assert "gpu_off_bus" in records_in("a", link, XID).values()
