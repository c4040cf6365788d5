"""Known issues of the commands, the agent and the reports. Each test asks for what is right."""

import pytest

from firstfault.agent.shell.launch import Subprocesses
from firstfault.config.cluster import Config
from firstfault.config.loading import validate
from firstfault.job import hostlist
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank.run_folder import Assignment
from firstfault.wire.peers import is_ip_address
from tests.agent.driver import Driver, orders
from tests.operator.test_costs import shown_and_seen
from tests.virtual.scenes import fault


@pytest.mark.xfail(strict=True, raises=hostlist.HostlistError, reason="a known issue")
def test_a_hostlist_may_name_every_host_of_a_job_that_is_allowed():
    assert len(hostlist.expand(["h[1-131073]"])) == 131_073


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_an_agent_with_a_new_disk_takes_no_released_gauge_for_a_new_record():
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders(2, released={"s0": 2}))
    driver.do("on_lines", ['DCGM_FI_DEV_XID_ERRORS{gpu="2",Hostname="s0"} 79'], monitor=True)
    assert not driver.beat.broken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_slow_host_that_stays_is_charged_for_all_the_time_that_it_costs():
    report, outcome = shown_and_seen({"spares": 0}, fault("straggler", "h3", at_s=20, factor=1.2))
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, rel=0.25)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_ranks_meet_without_a_name_server():
    tables = {"coordinator": [{"name": "c0"}], "job": {"hosts": "localhost", "ranks_per_host": 1}}
    config = validate(tables | {"network": {"addresses": {"localhost": "localhost:7000"}}}, Config)
    rank = Assignment(
        host="localhost", rank=0, local_rank=0, generation=0, run_dir="", log_path="l"
    )
    given = Subprocesses(config, [])._torch_variables(
        rank, Job(hosts=("localhost",)), View(), 29500
    )
    assert is_ip_address(given["MASTER_ADDR"])
