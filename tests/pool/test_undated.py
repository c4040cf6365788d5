"""Evidence that cannot be dated gets its host tested once, and convicts only by a failed test."""

import pytest
from msgspec.structs import replace

from firstfault import records
from tests.agent.driver import XID_79, Driver, orders
from tests.open_bugs import open_bug
from tests.pool.site import PoolSite


def told(host, what, at_s=100.0):
    driver = Driver(host="s0", at_s=at_s)
    driver.do("on_message", "c0", orders())
    if what == "a line":
        driver.do("on_undated_lines", [XID_79], monitor=False)
    else:
        driver.do("on_gap", "lines were lost", 1)
    driver.wait(1)
    assert not (driver.beat.broken or driver.faults())
    return replace(driver.events()[-1], host=host)


@pytest.mark.parametrize("what", ["a line", "a gap"])
@pytest.mark.parametrize("fails", [False, True], ids=["sound", "broken"])
def test_a_spare_is_tested_and_drained_only_if_it_fails(what, fails):
    site = PoolSite.training()
    site.failing.update(["spare0"] * fails)
    site.tell(told("spare0", what))
    site.wait(10)
    assert site.outcomes("spare0") == ["failed" if fails else "passed"]
    assert (site.drained, "spare0" in site.state.pool()) == (["spare0"] * fails, not fails)
    assert not site.state.incidents


@pytest.mark.parametrize("what", ["a line", "a gap"])
def test_each_is_answered_once_though_a_new_coordinator_reads_it_again(what):
    site, first = PoolSite.training(), told("spare0", what)
    site.tell(first)
    site.wait(10)
    site.restart_coordinator()
    site.tell(first)
    site.wait(10)
    assert site.outcomes("spare0") == ["passed"]
    site.tell(told("spare0", what, at_s=200.0))
    site.wait(10)
    assert site.outcomes("spare0") == ["passed"] * 2


def test_a_host_that_trains_leaves_the_job_for_a_line():
    site = PoolSite.training()
    site.tell(told("h1", "a line"))
    site.wait(15)
    assert (len(site.state.plans), site.outcomes("h1"), site.state.aside) == (1, ["passed"], {})


def test_gaps_cost_the_job_no_plan_and_are_tested_for_once_it_has_ended():
    site = PoolSite.training()
    for host in site.job.hosts:
        site.tell(told(host, "a gap"))
    site.wait(10)
    assert not (site.state.plans or site.state.aside or site.made(records.Diagnose))
    site.stop()
    site.wait(30)
    assert {host: site.outcomes(host) for host in site.job.hosts} == {
        host: ["passed"] for host in site.job.hosts
    }


@pytest.mark.parametrize(
    "line",
    [
        "NVRM: Xid (PCI:0000:3b:00): 45, pid=7, Ch 00000008",
        "NVRM: Xid (PCI:0000:3b:00): 94, pid=7, Contained: SM (0x1)",
    ],
)
def test_a_line_that_would_not_have_convicted_asks_for_no_test(line):
    driver = Driver(host="s0")
    driver.do("on_undated_lines", [line], monitor=True)
    driver.wait(5)
    assert not driver.events() and len(driver.events("bulk")) == 1


@open_bug("a repaired host leaves the same log")
def test_a_broken_host_that_passes_its_tests_does_not_return_after_a_fatal_line():
    site = PoolSite.training()
    site.tell(told("h1", "a line"))
    site.wait(15)
    assert "h1" not in site.state.pool()
