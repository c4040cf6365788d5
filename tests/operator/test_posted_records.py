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
