"""A profiler stops a rank for a moment, during which the kernel shows no wait and no allowance."""

import pytest

from firstfault.agent.core.contract import NoInventory
from firstfault.wire.messages import Ask
from tests.agent.driver import Driver


def position(driver):
    driver.do("on_message", "c0", Ask(refresh=True))
    driver.wait(0.1)
    return driver.snapshots()[-1].positions[0]


def stop(driver, for_s):
    driver.block(0, pending=(), allowed_s=0.0, suspended=True, moved_at_s=driver.blocked_at_s)
    driver.wait(for_s)


def blocked(for_s, **how):
    driver = Driver.training()
    driver.blocked_at_s = driver.now_s
    driver.block(0, **how)
    driver.wait(for_s)
    return driver


@pytest.mark.parametrize("stopped_s", [1, 60])
def test_a_rank_that_is_stopped_late_in_an_allowance_is_still_only_from_then(stopped_s):
    driver = blocked(200, pending=(), allowed_s=600.0)
    stop(driver, stopped_s)
    assert position(driver).still_s == pytest.approx(stopped_s, abs=1)


def test_but_one_that_had_overrun_it_keeps_that_time():
    driver = blocked(100, pending=(), allowed_s=70.0)
    stop(driver, 1)
    assert position(driver).still_s == pytest.approx(31, abs=1)


def test_nor_is_the_allowance_renewed():
    driver = blocked(200, pending=(), allowed_s=600.0)
    stop(driver, 1)
    driver.block(0, pending=(), allowed_s=600.0, suspended=False, moved_at_s=driver.blocked_at_s)
    driver.wait(1)
    assert position(driver).still_s == pytest.approx(202, abs=1)


@pytest.mark.parametrize("stopped_s", [1, 100])
def test_a_wait_counts_on_after_each_stop_and_without_it(stopped_s):
    driver = blocked(10)
    for _ in range(3):
        stop(driver, stopped_s)
        driver.block(0, suspended=False, moved_at_s=driver.blocked_at_s)
        driver.wait(10)
    assert position(driver).still_s == pytest.approx(40, abs=2)


@pytest.mark.parametrize(
    ("seen_s", "host_ran_s", "still_s"), [(10, 30, 40), (10, 0, 10), (1, 30, 1)]
)
def test_a_stillness_that_was_seen_counts_on_while_only_the_agent_is_stopped(
    seen_s, host_ran_s, still_s
):
    inventory = NoInventory()
    inventory.ran_without_agent_s = lambda _: host_ran_s
    driver = Driver.training(inventory=inventory)
    driver.block(0, pending=())
    driver.wait(seen_s)
    driver.now_s += 30
    driver.do("tick")
    assert position(driver).still_s == pytest.approx(still_s, abs=1)
