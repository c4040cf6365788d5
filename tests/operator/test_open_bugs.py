"""Known issues of the commands, the agent and the reports. Each test asks for what is right."""

import pytest

from tests.agent.driver import Driver, orders
from tests.operator.test_costs import shown_and_seen
from tests.virtual.scenes import fault


def test_an_agent_with_a_new_disk_takes_no_released_gauge_for_a_new_record():
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders(2, released={"s0": 2}))
    driver.do("on_lines", ['DCGM_FI_DEV_XID_ERRORS{gpu="2",Hostname="s0"} 79'], monitor=True)
    assert not driver.beat.broken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_slow_host_with_no_verdict_is_charged_for_the_time_that_it_costs():
    report, outcome = shown_and_seen({"spares": 0}, fault("straggler", "h3", at_s=20, factor=1.2))
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, rel=0.25)
