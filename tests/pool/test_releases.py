"""A release is of the records that were known. A host that was away at it is tested."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.agent.core.contract import Memory
from firstfault.evidence.events import COVERED
from tests.agent.driver import XID_79, Driver, orders
from tests.decider.site import Site
from tests.pool.site import PoolSite


def test_a_release_is_of_the_lines_before_it_and_not_of_those_after():
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders(1))
    driver.do("on_lines", [XID_79])
    driver.do("on_message", "c0", orders(5, released={"s0": 5}))
    driver.wait(1)
    assert not driver.beat.broken
    driver.do("on_lines", [XID_79])
    assert (driver.beat.broken, driver.faults()[-1].slot) == (True, 5)


@pytest.mark.parametrize("is_backlog", [False, True])
def test_a_record_that_the_operator_cannot_have_seen_outlasts_it_unless_it_may_be_old(is_backlog):
    driver = Driver(host="s0", memory=Memory(slot=1))
    if not is_backlog:
        driver.do("on_message", "c0", orders(2))
    driver.do("on_lines", [XID_79])
    driver.do("on_message", "c0", orders(5, released={"s0": 5}, unrecorded=("s0",)))
    driver.wait(1)
    told = [event for event in driver.faults() if event.slot >= 5]
    assert driver.beat.broken == bool(told) == (not is_backlog)


@pytest.mark.parametrize("has_record", [False, True])
def test_a_release_says_whether_it_knew_of_a_record(has_record):
    site = Site.training()
    site.post("spare0") if has_record else site.ask(records.Evict(("spare0",)))
    site.wait(2)
    site.ask(records.Release(("spare0",)))
    assert site.first_orders("spare0").unrecorded == (() if has_record else ("spare0",))


@pytest.mark.parametrize(
    ("leaves", "state"), [("before", "fenced"), ("as it is made", "fenced"), ("after", "spare")]
)
def test_a_host_that_missed_its_release_gets_no_place_untested(leaves, state):
    site = Site.training()
    site.post("spare0")
    site.wait(2)
    assert site.state.host_state("spare0") == "quarantined"
    if leaves != "after":
        site.lose_agent("spare0")
        site.wait(5 if leaves == "before" else 0)
    site.ask(records.Release(("spare0",)))
    if leaves == "after":
        site.lose_agent("spare0")
    site.wait(5)
    assert site.state.host_state("spare0") == state
    assert list(site.state.hosts.diagnoses.queue) == (["spare0"] if state == "fenced" else [])


def told_after(*history):
    """By the next agent. Its log holds the lines that came while none ran, and not the release."""
    driver = Driver(host="s0", memory=Memory(slot=1))
    driver.do("on_lines", [each for each in history if each != "release"])
    driver.do("on_message", "c0", orders(5, released={"s0": 5}))
    driver.wait(1)
    return driver.beat.broken, driver.events()


@pytest.mark.parametrize("fails", [False, True], ids=["repaired", "broken since"])
def test_a_line_from_either_side_of_a_release_that_its_agent_missed_gets_its_host_tested(fails):
    is_broken, events = told_after("release", XID_79) if fails else told_after(XID_79, "release")
    assert (is_broken, events) == told_after(XID_79, "release") and not is_broken
    site = PoolSite.training()
    site.ask(records.Evict(("spare0",)))
    site.ask(records.Release(("spare0",)))
    site.failing.update(["spare0"] * fails)
    (covered,) = (each for each in events if each.kind == COVERED)
    site.tell(replace(covered, host="spare0", slot=site.state.slot))
    site.wait(10)
    assert site.state.host_state("spare0") == ("quarantined" if fails else "probation")


def cut_off_around_its_release(*history):
    """Its agent runs, and sees the second line arrive. It hears of the release only afterwards.

    Returns what that agent told, and the site once it is heard again.
    """
    driver, site = Driver(host="s0"), PoolSite.training()
    driver.do("on_message", "c0", orders(1))
    driver.do("on_lines", [XID_79])
    site.post("spare0")
    site.wait(2)
    site.lose_agent("spare0")
    for each in history:
        if each == "release":
            site.ask(records.Release(("spare0",)))
        else:
            driver.wait(3)
            driver.do("on_lines", [each])
        site.wait(3)
    assert site.state.host_state("spare0") == "fenced" and "spare0" not in site.state.pool()
    driver.do("on_message", "c0", orders(5, released={"s0": 5}))
    driver.wait(1)
    site.boot("spare0")
    return (driver.beat, driver.events(), driver.events("bulk")), site


def test_so_does_one_that_a_running_agent_sees_arrive_while_it_is_cut_off():
    told, repaired = cut_off_around_its_release(XID_79, "release")
    the_same, broken = cut_off_around_its_release("release", XID_79)
    assert told == the_same
    broken.failing.add("spare0")
    for site in (repaired, broken):
        site.wait(10)
    assert (repaired.outcomes("spare0"), broken.outcomes("spare0")) == (["passed"], ["failed"])
    assert [each.state.host_state("spare0") for each in (repaired, broken)] == [
        "probation",
        "quarantined",
    ]


@pytest.mark.parametrize(
    ("history", "is_in_doubt"),
    [
        (["release", 79, 79], True),
        ([79, "release", 79], True),
        (["release", 0, 79], False),
        ([0, 79, "release"], False),
        (["orders", 79], False),
    ],
    ids=str,
)
def test_a_gauge_that_a_lost_disk_may_have_known_gets_a_released_host_tested(history, is_in_doubt):
    driver = Driver(host="s0")
    for each in history:
        if isinstance(each, str):
            driver.do("on_message", "c0", orders(2, released={"s0": 2 * (each == "release")}))
        else:
            line = f'DCGM_FI_DEV_XID_ERRORS{{gpu="2",Hostname="s0"}} {each}'
            driver.do("on_lines", [line], monitor=True)
    driver.wait(1)
    assert driver.beat.broken != is_in_doubt
    assert not is_in_doubt or (COVERED, 2) in [(each.kind, each.slot) for each in driver.events()]


def test_lifting_one_eviction_clears_nothing_else():
    site = Site.training()
    site.ask(records.Evict(("spare0", "spare1"), "a cordon"))
    site.post("spare0")
    site.wait(2)
    site.ask(records.Evict(("spare0",), "a new fan"))
    site.ask(records.Release(("spare0", "spare1"), eviction="a cordon"))
    reasons = site.state.standings.reasons
    assert [each.kind for each in reasons["spare0"]] == ["record", "eviction"]
    assert "spare1" not in reasons and not site.state.released
