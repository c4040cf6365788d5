"""Every fenced host has a test that can run."""

import pytest

from firstfault import records
from firstfault.pool.conductor import PATIENCE_S
from tests.pool.ledgers import to_be_drained
from tests.pool.site import PoolSite
from tests.pool.test_conductor import Pool
from tests.recovery.test_planner import verdict


def test_a_suspect_that_is_removed_and_added_again():
    pool = Pool(spares=1)
    pool.fail(verdict("h3", trouble="stuck"))
    pool.apply(records.RemoveSpares(("h3",)))
    pool.run(3)
    assert pool.orders == []
    pool.apply(records.AddSpares(("h3",)))
    pool.run(3)
    assert pool.state.host_state("h3") == "probation"


def test_a_suspect_that_holds_a_place_in_a_parked_replica():
    site = PoolSite.training(spares=0)
    site.break_gpu("h2")
    site.post("h3", kind="nvlink_error", by_agent=True)
    site.wait(3)
    site.operator("release", "h2")
    site.wait(8)
    assert (site.outcomes("h3"), site.state.view.parked) == (["passed"], ())


@pytest.mark.parametrize("outcome", ["passed", "failed"])
def test_an_origin_that_a_full_restart_cannot_do_without(outcome):
    site = PoolSite.training(spares=0, elastic=False)
    site.failing.update(["h1"] if outcome == "failed" else [])
    site.die("h1", "device", "NVLink")
    site.wait(10)
    assert (site.outcomes("h1"), len(site.state.plans)) == ([outcome], outcome == "passed")
    assert site.runs("h1") == (site.drained == []) == (outcome == "passed")
    assert site.state.strikes == {}


@pytest.mark.parametrize("trouble", ["stuck", "absent"])
@pytest.mark.parametrize(("outcome", "returns"), [("failed", False), ("passed", True)])
def test_a_host_that_stays_out_of_reach(trouble, outcome, returns):
    pool = Pool(lambda host, test: outcome, spares=1)
    pool.cut.add("h3")
    pool.fail(verdict("h3", trouble=trouble))
    pool.run(PATIENCE_S + 10, every_s=0.5)
    assert (len(pool.orders), pool.state.aside["h3"].returns) == (1, returns)


def out_of_reach(cause):
    """h3's ports are up, and no packet passes. Only a switch is ever mended by someone else."""
    is_cut = {"a switch": True, "its adapter": True}

    def outcome(host, test):
        return "failed" if test.peer and is_cut[cause] else "passed"

    pool = Pool(outcome, spares=1)
    pool.cut.add("h3")
    pool.fail(verdict("h3", trouble="stuck"))
    pool.run(PATIENCE_S + 10, every_s=0.5)
    so_far = list(pool.values)
    is_cut["a switch"] = False
    if not is_cut[cause]:
        pool.cut.clear()
    pool.run(60, every_s=0.5)
    return pool, so_far


def test_a_host_that_nobody_reaches_gets_no_place_and_no_drain_until_that_ends():
    (sound, before), (broken, the_same) = map(out_of_reach, ("a switch", "its adapter"))
    assert before == the_same and broken.orders
    assert (sound.state.host_state("h3"), to_be_drained(sound)) == ("probation", [])
    assert "h3" not in broken.state.pool() and to_be_drained(broken) == []
    assert broken.state.aside["h3"].standing == "suspect"


def test_a_struck_spare_that_gets_a_place_first_is_tested_once_it_is_idle_again():
    pool = Pool(spares=1)
    pool.fail(verdict("h3", sound=True))
    pool.fail(verdict("h5"))
    assert "h3" in pool.state.places
    pool.apply(records.End("stopped"))
    pool.apply(records.Begin(pool.job, moves={3: "spare0", 5: ""}, parked=(2,)))
    assert list(pool.state.hosts.diagnoses.queue) == ["h3"]


@pytest.mark.parametrize("has_died", [True, False])
def test_a_holder_in_doubt_that_had_to_train_on_holds_up_no_restart(has_died):
    site = PoolSite.training(spares=0, elastic=False)
    site.ask(records.QueueDiagnosis(("h1",), "a doubt", fenced=True))
    assert site.runs("h1")
    site.die("h0") if has_died else site.ask(records.FullRestart("by hand"))
    site.wait(10)
    assert (site.outcomes("h1"), len(site.state.plans)) == (["passed"] * has_died, 1)


def test_a_fatal_record_during_those_tests_is_not_hidden_by_the_held_verdict():
    site = PoolSite.training(spares=0, elastic=False)
    site.slow.add("h1")
    site.post("h1", kind="nvlink_error", by_agent=True)
    site.wait(6)
    site.post("h1")
    site.slow.clear()
    site.wait(6)
    assert (len(site.state.plans), site.drained) == (0, ["h1"])


def test_a_host_that_two_held_verdicts_name_is_tested_and_the_job_restarts():
    site = PoolSite.training(spares=0, elastic=False)
    for hosts in (("h4", "h5"), ("h3", "h5")):
        named = verdict(*hosts, outcome="ambiguous", trouble="crashed")
        site.choose(records.Ruling(named, b"", held="there is no spare"))
    site.wait(20)
    assert (len(site.made(records.Suspect)), len(site.state.plans)) == (2, 1)
