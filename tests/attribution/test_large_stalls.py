"""A stall of much of a large job has one cause, wherever each host has stopped."""

import pytest

from firstfault.attribution.bundle import Bundle
from firstfault.attribution.rules import attribute
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Position, Snapshot
from firstfault.job.spec import Job
from firstfault.job.view import View

HOSTS = 400


@pytest.mark.parametrize(("stopped", "named"), [(3, 3), (64, 64), (65, 0), (HOSTS - 1, 0)])
def test_hosts_that_stop_at_different_points(stopped, named):
    job = Job(dp=HOSTS, ranks_per_host=1, hosts=tuple(f"h{n}" for n in range(HOSTS)))

    def report(rank):
        still_s = 9.0 if rank < stopped else 0.0
        shot = Snapshot(0, 99.0, (Position(rank, 0, 0, 5, rank, "running", (), {}, still_s),))
        return Event(
            f"h{rank}", 1, "urgent", 1, 1, 1, 0, 0, 1, "report", "stall", "", snapshot=shot
        )

    events = tuple(map(report, range(HOSTS)))
    assert len(attribute(Bundle(job=job, views=(View(),), events=events)).hosts) == named
