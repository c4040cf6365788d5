"""Like failures in neighbouring steps are the data's only if the second had the lost batch."""

import pytest

from tests.policy.real_timings import play
from tests.virtual.scenes import fault

JOB = {"tp": 1, "pp": 1, "dp": 5, "spares": 3}


@pytest.mark.parametrize("cause", ["segfault", "exception"])
@pytest.mark.parametrize(
    ("hosts", "named"),
    [("h4 h3 h2", "h4 h3 h2"), ("h0 h2", "h0 h2"), ("h4 h0", "h4"), ("h0 h1", "h0")],
)
def test_only_the_first_replica_that_stayed_is_given_the_lost_batch(hosts, named, cause):
    crashes = (
        fault("rank_crash", host, id=host, cause=cause, at_s=23 + 10 * n)
        for n, host in enumerate(hosts.split())
    )
    verdicts = play(*crashes, job=JOB, duration_s=50).outcome.verdicts
    assert len(verdicts) == len(hosts.split())
    assert [host for each in verdicts for host in each.hosts] == named.split()


@pytest.mark.xfail(strict=True, reason="positions carry no batch")
@pytest.mark.parametrize(("standby", "apart_s"), [(1, 10), (0, 4)], ids=["a standby", "one step"])
def test_failures_on_different_batches_are_each_their_hosts(standby, apart_s):
    crashes = (
        fault("rank_crash", host, id=host, cause="segfault", at_s=22 + apart_s * n)
        for n, host in enumerate(["h4", "h3"])
    )
    verdicts = play(*crashes, job=JOB | {"standby": standby}, duration_s=40).outcome.verdicts
    assert [each.hosts for each in verdicts] == [["h4"], ["h3"]]
