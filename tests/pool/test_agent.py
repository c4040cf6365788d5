"""What a host's own agent does about its health check, its tests and the job's command."""

import asyncio
import tempfile

import pytest
import uvloop
from msgspec.structs import replace

from firstfault import records
from firstfault.agent.core.contract import Memory, RunTest, StartRank, StopRank, StopTest
from firstfault.agent.shell.health import HealthCheck
from firstfault.config.agent import AgentTable
from firstfault.evidence.batch import seal
from firstfault.job import diagnosis
from firstfault.job.view import View
from firstfault.wire.messages import Ask
from tests.agent.driver import XID_79, Driver, orders
from tests.pool.site import PoolSite

SITE = diagnosis.Test("1-site", "site", diagnosis=1)
CHECKED = {"checks_health": True, "health_lasts_s": 5.0}
PLACED = View(number=1, moved={0: "s0"})


def spare(**options):
    driver = Driver(host="s0", **options)
    driver.do("on_message", "c0", orders(1))
    return driver


def test_a_health_check_that_cannot_be_run_fails_and_is_tried_again(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "gone"))

    async def told():
        said = asyncio.Queue()
        table = AgentTable(health_check=["true"], health_interval_s=0.01)
        HealthCheck(table, said.put_nowait).set_idle(True)
        first = await asyncio.wait_for(said.get(), 30)
        (tmp_path / "gone").mkdir()
        while await said.get():
            pass
        return first

    assert "No such file" in uvloop.run(told())


def test_a_pass_vouches_only_until_the_next_result_is_overdue():
    driver = spare(settings=CHECKED)
    driver.do("on_health", True)
    driver.wait(4)
    assert driver.beat.healthy
    driver.wait(2)
    assert not driver.beat.healthy


def test_a_host_that_is_taken_from_a_long_test_is_checked_before_its_ranks_start():
    driver = spare(settings=CHECKED)
    driver.do("on_health", True)
    for _ in range(8):
        driver.do("on_message", "c0", Ask(test=SITE))
        driver.wait(1)
    assert driver.beat.healthy
    driver.do("on_message", "c0", replace(orders(2), view=PLACED))
    assert (len(driver.of(StopTest)), driver.of(StartRank)) == (1, [])
    driver.do("on_health", True)
    assert driver.of(StartRank)


def test_a_failed_test_is_told_after_a_reboot():
    before = spare()
    before.do("on_message", "c0", Ask(test=SITE))
    before.do("on_tested", failure := diagnosis.TestResult(SITE, "failed"))
    assert spare(memory=before.memory).beat.tested == (failure,)


def test_an_agent_runs_no_test_that_was_meant_for_its_predecessor():
    driver = spare()
    driver.do("on_message", "c0", Ask(test=replace(SITE, incarnation=99)))
    assert driver.of(RunTest) == []


@pytest.mark.parametrize("command", ["old", "new"])
def test_it_starts_no_rank_with_another_command_than_the_jobs(command):
    driver = spare(settings={"command": command})
    driver.do("on_message", "c0", replace(orders(2), view=replace(PLACED, command="new")))
    assert bool(driver.of(StartRank)) == (command == "new")


def test_a_halted_holder_ends_its_ranks():
    driver = spare()
    driver.do("on_message", "c0", replace(orders(2), view=PLACED))
    driver.do("on_message", "c0", replace(orders(3), view=replace(PLACED, halted=("s0",))))
    assert len(driver.of(StopRank)) == len(driver.of(StartRank)) > 0


def test_a_site_that_only_observes_drains_nobody_before_its_first_job():
    site = PoolSite(observe_only=True, unheard=["h0"])
    site.failing.add("spare0")
    site.wait(3)
    site.ask(records.QueueDiagnosis(("spare0",)))
    site.wait(5)
    assert (site.state.begun, site.outcomes("spare0"), site.drained) == (0, ["failed"], [])


@pytest.mark.parametrize("backlog", [[], [XID_79]])
def test_a_fatal_line_that_its_agent_finds_after_a_release_gets_a_holder_tested(backlog):
    site = PoolSite.training(pp=1)
    site.choose(records.Release(("h1",)))
    driver, slot = Driver(host="h1", memory=Memory(slot=1)), site.state.slot
    driver.do("on_lines", backlog)
    driver.do("on_message", "c0", orders(slot, released={"h1": slot}))
    driver.wait(1)
    for event in driver.events():
        site._decider.on_batch(seal([event]), site._now())
    site.wait(10)
    assert site.outcomes("h1") == ["passed"] * len(backlog)


def test_a_noted_record_is_told_again_with_the_first_orders():
    before = Driver.training()
    before.do("on_lines", [XID_79.replace("3b:00", "9d:00")])
    after = Driver(at_s=200.0, memory=replace(before.memory, started=()))
    after.do("on_message", "c0", orders(2, running=False))
    assert [each.noted.kind for each in after.snapshots()] == ["gpu_off_bus"]
