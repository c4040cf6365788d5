"""A release is of the lines that were written before it, however late the agent hears of it."""

import pytest

from tests.agent.driver import XID_79, Driver, orders

THEIRS_S = 7_000.0  # how far the coordinator's clock is ahead


def send(driver, slot, sent_s, released_at_s=None, by="c0"):
    told = {"sent_s": THEIRS_S + sent_s}
    if released_at_s:
        told |= {"released": {"s0": slot}, "released_at_s": {"s0": THEIRS_S + released_at_s}}
    driver.do("on_message", by, orders(slot, **told))
    driver.wait(1)


def counts_after_the_release(driver):
    records = [event for event in driver.faults() if event.slot >= 5]
    assert driver.beat.broken == bool(records)
    return bool(records)


def spare(was_broken):
    driver = Driver(host="s0")
    send(driver, 1, 100)
    driver.wait(4)
    if was_broken:
        driver.do("on_lines", [XID_79])
    return driver


@pytest.mark.parametrize("was_broken", [False, True])
@pytest.mark.parametrize("is_queued", [False, True], ids=["sent late", "held up on the way"])
@pytest.mark.parametrize(("released_at_s", "counts"), [(115, True), (121, False)])
def test_an_agent_that_was_cut_off(released_at_s, counts, is_queued, was_broken):
    driver = spare(was_broken)
    driver.wait(15)
    driver.do("on_lines", [XID_79])
    driver.wait(10)
    send(driver, 5, released_at_s if is_queued else 130, released_at_s)
    assert counts_after_the_release(driver) == counts
    send(driver, 6, 131, 131)
    assert not driver.beat.broken


@pytest.mark.parametrize(
    ("stamp", "counts"),
    [("3,9,160000000,-;", True), ("3,9,140000000,-;", False), ("[9999.5] ", False), ("", False)],
    ids=["after it", "before it", "in an earlier boot", "at no known time"],
)
def test_an_agent_that_was_down(stamp, counts):
    driver = Driver(host="s0", at_s=200.0, memory=spare(was_broken=True).memory)
    driver.do("on_lines", [stamp + XID_79.partition("] ")[2]])
    send(driver, 5, 200, 150)
    assert counts_after_the_release(driver) == counts


def test_what_a_paused_agent_reads_as_it_wakes_is_not_new():
    driver = spare(was_broken=False)
    driver.now_s = 200.0
    driver.do("on_lines", [XID_79])
    send(driver, 5, 150, 150)
    assert not counts_after_the_release(driver)


def test_a_coordinator_that_has_rebooted_is_timed_afresh():
    driver = spare(was_broken=True)
    driver.wait(5)
    driver.do("on_connected", "c0", "urgent")
    send(driver, 5, -6_990, -6_991)
    assert not counts_after_the_release(driver)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_line_that_came_after_a_release_outlasts_the_agents_restart():
    before = spare(was_broken=False)
    before.wait(15)
    before.do("on_lines", [XID_79])
    after = Driver(host="s0", at_s=130.0, memory=before.memory)
    send(after, 5, 130, 115)
    assert after.beat.broken
