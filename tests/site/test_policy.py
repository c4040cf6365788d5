"""Processes are killed, and hosts set aside, only when that beats doing nothing."""

import signal

import pytest

from tests.site.cluster import HANG, XID_79

pytestmark = pytest.mark.job

LONG = {"collective_timeout_s": 600}  # the stall limit is then 50 s


def shows_closing(site, host, how):
    """Every screen says how the latest incident closed."""
    assert site.incidents()[-1]["closed"] == how
    for command in (["status"], ["incidents"], ["explain"], ["why", host], ["history"]):
        said = site.command(*command, statuses=(0, 4))
        assert how in said.lower(), command


def test_a_hung_host_is_swapped_at_the_stall_limit_and_returns_on_probation(start):
    site = start(dp=4, pp=1, timing=LONG)
    site.request("h1", HANG)
    site.trains([0, 2, 3])
    assert site.until("a verdict", site.named, within_s=60) == [["h1"]]
    assert site.until("its plan", site.plans, within_s=5) == [("partial", [1])]
    site.is_well()
    site.trains(steps=20)

    assert site.metrics()['job{condition="training"}'] == 1
    site.until("h1 has passed its diagnosis", lambda: "h1" in site.status()["ready_spares"])
    assert (site.aside(), site.strikes(), site.restarted(), site.drained()) == ({}, {}, [1], [])
    assert "on probation" in site.command("why", "h1")
    shows_closing(site, "h1", "replaced")


def test_a_rank_that_spins_gets_a_provisional_verdict_that_costs_nothing_if_it_goes_on(start):
    site = start(pp=1, timing=LONG)
    gate = site.folder / "gate"
    site.request("h1", f"while not os.path.exists({str(gate)!r}): sum(range(10**5))")
    (incident,) = site.until("a verdict", site.incidents)
    gate.touch()
    assert (incident["hosts"], incident["provisional"]) == (["h1"], True)
    site.is_well()
    assert site.until("it closes", lambda: site.incidents()[0]["closed"]) == "resumed"
    assert (site.plans(), site.aside(), site.strikes(), site.restarted()) == ([], {}, {}, [])


def test_a_repaired_hang_leaves_the_job_reading_as_training(start):
    site = start(dp=4, pp=1)
    site.request("h1", HANG)
    site.until("a plan", site.plans)
    site.is_well()
    assert site.metrics()['job{condition="stalled"}'] == 0
    shows_closing(site, "h1", "confirmed")


@pytest.mark.parametrize("away", ["silent", "unplugged"])
def test_a_host_that_was_away_returns_by_itself_and_is_used_last(start, away):
    site = start(cuts=True, pp=1, spares=3)
    site.network.cut("train", "h1")
    if away == "silent":
        site.network.cut("mgmt", "h1")
    site.until("a plan", site.plans)
    site.is_well()
    assert (site.named(), list(site.aside())) == ([["h1"]], ["h1"])
    assert "h1" not in site.status()["ready_spares"]

    site.network.heal()
    site.until("h1 is a ready spare", lambda: "h1" in site.status()["ready_spares"])
    assert (site.aside(), site.drained()) == ({}, [])
    holders = []
    for _ in range(3):
        site.log_kernel(broken := site.holder(2), XID_79)
        site.until("rank 2 moves", lambda broken=broken: site.holder(2) != broken)
        holders.append(site.holder(2))
    assert holders == ["s1", "s2", "h1"]
    site.is_well()


def test_a_short_outage_that_would_roll_back_is_waited_out(start):
    site = start(cuts=True, dp=1, timing=LONG)
    site.signal_host("h1", signal.SIGSTOP)
    site.network.cut("train", "h1")
    assert site.until("a verdict", site.named, within_s=60) == [["h1"]]
    site.network.heal()
    site.signal_host("h1", signal.SIGCONT)
    site.until("it closes", lambda: site.incidents()[0]["closed"])
    site.is_well()

    assert (site.plans(), site.restarted(), site.aside(), site.strikes()) == ([], [], {}, {})
    assert site.named() == [["h1"]]
    shows_closing(site, "h1", "resumed")


def test_the_breaker_holds_drains_and_delays_no_swap(start):
    site = start(pp=1, spares=6)
    broken = []
    for _ in range(6):
        broken.append(site.holder(1))
        site.log_kernel(broken[-1], XID_79)
        site.until("rank 1 moves", lambda: site.holder(1) not in broken)
    site.is_well()

    assert sorted(site.aside().values()) == ["held"] * 2 + ["quarantined"] * 4
    site.until("four are drained", lambda: site.drained() == sorted(broken[:4]))
    assert "breaker" in site.command("status", statuses=(4,))
    assert site.restarted() == [1]
