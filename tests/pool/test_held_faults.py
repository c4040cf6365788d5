"""A host that is shown to be broken leaves service, whether or not its job can be restarted."""

import pytest

from firstfault import records
from tests.pool.site import PoolSite


def held(why):
    if why == "no restart is allowed":
        site = PoolSite.training(elastic=False, max_full_restarts=0)
    else:
        site = PoolSite.training(spares=2 * (why == "paused"), elastic=why == "paused")
    if why == "paused":
        site.ask(records.Pause())
    site.break_gpu("h1")
    site.wait(8)
    assert [each.verdict.claim for each in site.state.held()] == ["fault"]
    return site


@pytest.mark.parametrize("why", ["no restart is allowed", "no spare", "paused"])
def test_the_broken_host_of_a_held_job_is_quarantined_and_drained(why):
    site = held(why)
    assert (site.state.host_state("h1"), site.drained) == ("quarantined", ["h1"])
    assert len(site.made(records.SetAside)) == 1


def test_the_plan_that_follows_holds_it_against_the_host_no_second_time():
    site = held("paused")
    site.ask(records.Resume())
    assert "h1" not in site.state.places and site.drained == ["h1"]
    assert len(site.state.standings.of("h1", "record")) == 1


def test_a_release_lets_the_job_restart_on_it():
    site = held("no spare")
    site.operator("release", "h1")
    site.wait(4)
    assert (len(site.state.plans), site.state.aside, site.runs("h1")) == (1, {}, True)


def test_an_origin_of_a_held_job_is_not():
    site = PoolSite.training(elastic=False, max_full_restarts=0)
    site.die("h1")
    site.wait(8)
    assert (len(site.state.held()), site.state.aside, site.drained) == (1, {}, [])
