"""A failed test counts from the moment that it is heard of, whatever else goes on."""

import pytest

from firstfault import records
from firstfault.job import diagnosis
from tests.pool.site import PoolSite


def burning_in(*hosts, **options):
    site = PoolSite.training(**options)
    site.slow.update(hosts)
    site.ask(records.QueueDiagnosis(hosts))
    site.wait(8)
    return site


def failure_of(site):
    test = diagnosis.Test(f"{site.state.ledger:x}-1-site", "site", diagnosis=1)
    return {"tested": (diagnosis.TestResult(test, "failed"),)}


def test_no_host_waits_for_anothers_long_test():
    site = burning_in("spare0", "spare1", "spare2", spares=3)
    site.failing.add("spare0")
    site.slow.remove("spare1")
    site.wait(1)
    assert [site.outcomes(f"spare{n}") for n in range(3)] == [["failed"], ["passed"], []]
    assert site.drained == ["spare0"]


def test_a_plan_that_is_drafted_before_the_failure_is_recorded_passes_over_its_host():
    site = burning_in("spare0", "spare1", pp=1)
    site.failing.add("spare0")
    site.break_gpu("h1")
    assert site.state.plans[0].moves == {1: "spare1"}


def test_a_holder_whose_failure_is_heard_of_too_late_loses_its_place():
    site = burning_in("spare0", "spare1", pp=1)
    site.break_gpu("h1")
    assert (site.state.places["spare0"], site.outcomes("spare0")) == (1, ["inconclusive"])
    site.says["spare0"] = failure_of(site)
    site.wait(3)
    assert (site.state.places["spare1"], site.drained) == (1, ["h1", "spare0"])


@pytest.mark.parametrize(("is_released", "state"), [(False, "quarantined"), (True, "probation")])
def test_a_failure_that_a_host_tells_of_after_a_reboot_counts_until_a_release(is_released, state):
    site = burning_in("spare0", spares=1)
    site.lose_agent("spare0")
    site.wait(12)
    assert site.outcomes("spare0") == ["inconclusive"]
    if is_released:
        site.ask(records.Evict(("spare0",)))
        site.ask(records.Release(("spare0",)))
    site.boot("spare0")
    site.slow.clear()
    site.says["spare0"] = failure_of(site)
    site.wait(3)
    site.says.clear()
    site.wait(5)
    assert site.state.host_state("spare0") == state


def test_a_partner_is_left_alone_once_its_exchanges_are_over():
    site = burning_in("spare1")
    site.wait(diagnosis.LAPSE_S)
    assert site.made(records.Diagnose)[0].partners == ("spare0",)
    assert [site.hosts[f"spare{n}"].tester.is_asked for n in range(2)] == [False, True]


def test_a_holder_that_may_have_a_new_fatal_record_is_swapped_and_tested():
    site = PoolSite.training(pp=1)
    site.ask(records.QueueDiagnosis(("h1",), "a doubt", fenced=True))
    site.wait(8)
    assert (site.state.places["spare0"], site.outcomes("h1")) == (1, ["passed"])
    assert (site.state.aside, site.drained) == ({}, [])


def test_a_host_that_no_job_has_had_is_known_once_it_is_to_be_tested():
    site = PoolSite.training()
    site.choose(records.QueueDiagnosis(("new",)))
    assert "new" in site._history.hosts


def test_a_line_that_is_posted_in_every_round_costs_only_one_swap():
    site = PoolSite.training(pp=1, spares=0)
    for _ in range(3):
        site.ask(records.QueueDiagnosis(("h1",), "a doubt", fenced=True))
        site.wait(8)
    assert [plan.trigger for plan in site.state.plans] == ["eviction", "refill"]
