"""A rank calls itself finished between two loops, until a thread of its hears of the next one."""

import pytest

from tests.agent.driver import Driver


@pytest.mark.parametrize("state", ["running", "finished"])
def test_a_rank_that_is_suspended_between_loops_is_reported(state):
    """Coordinators let a replica sit out only for a rank that its heartbeat lists as late."""
    driver = Driver.training()
    driver.block(0, state=state, between_steps=True, pending=(), suspended=True)
    driver.wait(10)
    (duty,) = driver.beat.duties
    assert [(late.rank, late.doing) for late in duty.late] == [(0, "suspended")]
