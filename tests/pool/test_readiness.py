"""A spare is ready only on fresh, good news."""

import pytest

from firstfault import records
from firstfault.effects import Now
from firstfault.job.diagnosis import Conclusion
from firstfault.observe.roster import Roster
from firstfault.recovery.supplies import Supplies
from firstfault.wire.messages import Heartbeat
from tests.pool.site import PoolSite
from tests.recovery.test_planner import Cluster


@pytest.mark.parametrize("says", [{"command": "old"}, {"command": "new", "leaving": True}])
def test_one_with_another_command_or_that_is_leaving_gets_no_place(says):
    site = PoolSite.training(pp=1)
    site.stop()
    site.says = {host: {"command": "new"} for host in site.hosts}
    site.wait(1)
    site.ask(records.Begin(site.job, command="new"))
    site.says["spare0"] = says
    site.wait(3)
    site.break_gpu("h1")
    assert site.state.plans[0].moves == {1: "spare1"}


@pytest.mark.parametrize(("read_to_s", "ready"), [(0.1, ["spare0"]), (5.0, [])])
def test_a_coordinator_that_is_behind_does_not_take_that_for_silence(read_to_s, ready):
    state, roster = Cluster(spares=1).state, Roster("c0", 1, 0.0)
    roster.hear("spare0", Heartbeat(1, 1, 1, 0, (), True), 0, 0.0)
    roster.has_read_to(read_to_s)
    assert Supplies(state, roster).idle(Now(5.0, 0)) == ready


def test_a_new_job_does_not_place_both_ends_of_a_dead_path():
    site = PoolSite.training()
    site.stop()
    site.choose(records.Diagnose(("h2",)))
    site.choose(records.Diagnosed(1, {"h2": Conclusion("passed", "")}, paths=(("h2", "h3"),)))
    site.start()
    assert site.state.view.moved == {3: "spare0"}


@pytest.mark.parametrize("is_heard", [True, False])
def test_no_replica_restarts_in_place_on_a_host_whose_launcher_is_ending(is_heard):
    site = PoolSite.training(spares=0)
    site.says["h2"] = {"leaving": True}
    site.wait(1)
    if not is_heard:
        site.lose_agent("h2")
        site.wait(1)
    site.die("h3")
    site.wait(2)
    assert [plan.parked for plan in site.state.plans] == [(1,)]
