"""A start that only its own host knew of."""

import pytest

from firstfault import records
from tests.decider.site import Site


def starts(orders, replica=1):
    """The generation that they let a blank agent start."""
    return [orders.view.generation(replica)] if orders and replica in orders.unproven else []


@pytest.mark.parametrize("elastic", [True, False])
def test_a_rank_whose_start_nobody_heard_of_does_not_start_again(elastic):
    site = Site(unheard=["h2"], spares=0, join_timeout_s=60, elastic=elastic, max_full_restarts=0)
    site.choose(records.Begin(site.job))
    site.wait(5)
    # Each agent starts what it may, and loses its disk before its next heartbeat.
    started = [starts(site.first_orders("h2", each, within_s=10)) for each in (2, 3, 4)]
    assert started == [[0], [1], [2]]
    assert not site.state.incidents and not site.state.standings.reasons


def test_nor_does_one_whose_host_the_jobs_first_record_greeted():
    site = Site(spares=0, elastic=False)
    site.wait(4)
    site._decider._dispatcher._ran.clear()  # as in a coordinator that never heard that host
    assert starts(site.first_orders("h2", within_s=10)) == [1]


def test_a_blank_agent_gets_no_orders_from_a_coordinator_that_may_be_behind():
    site = Site.training()
    site._decider.proposal = lambda *_, **__: None  # it reaches no majority
    assert site.first_orders("spare0", within_s=10) is None


def test_a_replacement_whose_host_loses_its_disk_restarts_alone():
    site = Site.training()
    site.break_gpu("h2")
    site._decider._dispatcher._ran.clear()
    assert starts(site.first_orders("spare0", within_s=10)) == [2]
    assert [(each.scope, each.replicas) for each in site.state.plans] == [("partial", (1,))] * 2


def test_a_host_that_had_an_agent_only_in_an_earlier_job_starts_at_once():
    site = Site.training(spares=0)
    site.stop()
    site.lose_agent("h2")
    site.wait(5)
    site.choose(records.Begin(site.job))
    assert starts(site.first_orders("h2")) == [site.state.view.first_epoch]
