"""An operator's rollback, at the decider."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.job.rollback import Kept, Rollback
from firstfault.recovery.requests import Refused
from tests.decider.site import Site


class Saved(Site):
    def _beat(self, host):
        """h0 pruned until step 20, and h2 has since."""
        steps = {"h0": (20, 10), "h2": (30, 20)}.get(host)
        return replace(super()._beat(host), kept=steps and Kept(0, steps, can_skip=False))


def test_it_is_one_record_and_is_done_once_every_replica_trains():
    site = Saved.training()
    slot = site.state.slot
    site.ask(records.FullRestart("a spike", Rollback(20)))
    assert (site.state.slot, site.state.view.goes_back_to) == (slot + 1, 20)
    with pytest.raises(Refused, match="step 30"):
        site.ask(records.FullRestart("", Rollback(30)))
    site.ask(records.FullRestart("again"))
    assert site.state.view.goes_back_to == 20
    site.load(0, 1, 2)
    ended = site.state.operations.ended[0]
    assert (ended.verb, ended.slot, ended.outcome) == ("rollback", slot, "done")


@pytest.mark.parametrize(
    ("rollback", "elastic", "why"),
    [
        (Rollback(10), True, "no checkpoint of step 10"),
        (Rollback(20, ((5, 9),)), True, "skipped by number"),
        (Rollback(20), False, "an unchanged script"),
    ],
)
def test_what_cannot_be_done_is_refused_before_any_rank_ends(rollback, elastic, why):
    site = Saved.training(elastic=elastic)
    with pytest.raises(Refused, match=why):
        site.ask(records.FullRestart("", rollback))
    assert site.state.plans == []


def test_a_coordinator_that_has_just_started_first_hears_the_hosts():
    site = Saved.training()
    roster = site._decider._roster
    roster.kept, roster.listening_since_s = None, site._now_s
    roster.beats.clear()
    site.ask(records.FullRestart("a spike", Rollback(20)))
    assert site.state.view.goes_back_to == 20
