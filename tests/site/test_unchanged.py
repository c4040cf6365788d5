"""A script that knows nothing of firstfault, under `firstfault agent`."""

import pytest

from tests.site.cluster import XID_79

pytestmark = pytest.mark.job


def test_four_separate_faults_get_four_restarts(start):
    site = start(elastic=False, dp=2, spares=4)
    for rank in range(4):
        site.log_kernel(f"h{rank}", XID_79)
        site.until(f"rank {rank} trains on a spare", lambda r=rank: site.holder(r) in site.spares)
        site.trains(steps=100)

    assert site.named() == [["h0"], ["h1"], ["h2"], ["h3"]]
    assert [scope for scope, _ in site.plans()] == ["full"] * 4
    site.is_well()


def test_a_job_with_no_spare_is_held_until_its_host_is_released(start):
    site = start(elastic=False, dp=2, pp=1, spares=0)
    site.log_kernel("h1", XID_79)
    site.until("the job is held", lambda: site.status()["condition"] == "held")
    assert "release" in site.command("status", statuses=(4,))

    site.command("release", "h1")
    site.until("the job restarts", lambda: site.restarted() == [0, 1])
    site.is_well()


def test_a_slow_save_closes_as_resumed_and_is_not_held_against_its_host(start):
    site = start(elastic=False, dp=2, timing={"collective_timeout_s": 80})
    site.request("h0", "time.sleep(60)")
    assert site.until("a verdict", site.named) == [["h0"]]
    site.until("it closes", lambda: site.incidents()[0]["closed"])
    site.is_well()
    assert site.incidents()[0]["closed"] == "resumed"
    assert (site.plans(), site.restarted(), site.strikes()) == ([], [], {})

    site.kill_rank("h0")
    site.until("the job restarts", lambda: site.restarted() == [0, 1])
    site.is_well()
    assert (site.aside(), site.drained(), site.strikes()) == ({}, [], {"h0": 1})
