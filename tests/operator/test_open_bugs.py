"""Known issues of the commands, the agent and the reports. Each test asks for what is right."""

from tests.agent.driver import Driver, orders


def test_an_agent_with_a_new_disk_takes_no_released_gauge_for_a_new_record():
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders(2, released={"s0": 2}))
    driver.do("on_lines", ['DCGM_FI_DEV_XID_ERRORS{gpu="2",Hostname="s0"} 79'], monitor=True)
    assert not driver.beat.broken
