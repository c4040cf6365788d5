"""Nobody is called to a plan that comes by itself."""

from firstfault import records
from firstfault.report.status import status
from tests.decider.site import Site
from tests.pool.site import PoolSite
from tests.recovery.test_planner import verdict


def status_of(site):
    return status(site._history, site._decider.live(site._now()), None, ())


def test_a_restart_that_waits_for_a_writer_needs_no_attention():
    site = Site.training()
    held = "h0 may have just saved a checkpoint"
    site.choose(records.Ruling(verdict("h1", trouble="crashed"), b"", held=held))
    assert status_of(site).attention == ()
    assert held in status(site._history, None, None, ()).attention[0]


def test_nor_does_one_that_waits_for_its_suspects_tests():
    site = PoolSite.training(spares=0, elastic=False)
    site.slow.add("h1")
    site.post("h1", kind="nvlink_error", by_agent=True)
    site.wait(6)
    found = status_of(site)
    assert found.attention == ()
    assert "The restart waits for the tests of h1, or for a spare." in found.notes


def test_unless_another_host_is_broken_too():
    site = PoolSite.training(spares=0, elastic=False)
    site.slow.add("h1")
    site.post("h1", kind="nvlink_error", by_agent=True)
    site.wait(6)
    site.break_gpu("h4")
    found = status_of(site)
    assert "has no plan" in " ".join(found.attention)
    assert "waits for the tests" not in " ".join(found.notes)


def test_one_that_lacks_a_host_does():
    site = Site.training(spares=0, elastic=False)
    site.break_gpu("h1")
    assert "Incident 1 has no plan" in status_of(site).attention[0]


def test_so_does_a_fault_that_is_only_observed():
    site = Site.training(observe_only=True)
    site.break_gpu("h1")
    assert status_of(site).attention == ("Incident 1 has no plan: observe-only mode.",)


def test_a_full_restart_is_explained_in_words():
    site = Site.training(elastic=False, max_full_restarts=3)
    site.break_gpu("h1")
    assert "(no part of the job can restart alone)" in status_of(site).last_incident.action
