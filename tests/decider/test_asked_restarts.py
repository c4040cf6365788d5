"""A replica whose ranks ask to start again is restarted in place, with nobody blamed."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.wire.messages import WHOLE_JOB
from tests.decider.site import Site

WHY = "its loader moved in an attempt that was dropped"


class Asking(Site):
    asking = frozenset()  # replicas, each with its generation
    why = WHY

    def ask_again(self, *replicas):
        self.asking = {(each, self.state.view.generation(each)) for each in replicas}
        self.wait(1)
        self.load(*range(self.job.dp))
        self.wait(2)

    def _beat(self, host):
        beat = super()._beat(host)
        asks = (
            replace(d, restart=self.why * ((d.replica, d.generation) in self.asking))
            for d in beat.duties
        )
        return replace(beat, duties=tuple(asks))


def test_it_restarts_in_place_once_for_each_time_that_it_asks():
    site = Asking.training()
    for _ in range(9):
        site.ask_again(1)
    plans = {
        (p.scope, p.trigger, p.replicas, p.parked, len(p.moves), p.reason) for p in site.state.plans
    }
    assert (len(site.state.plans), plans) == (9, {("partial", "script", (1,), (), 0, WHY)})
    assert not (site.state.incidents or site.state.strikes or site.state.replicas.unproven)


def test_if_all_ask_the_job_restarts_whole_and_uses_up_no_restart():
    site = Asking.training(max_restarts=0)
    site.ask_again(0, 1, 2)
    assert [plan.scope for plan in site.state.plans] == ["full"]
    assert site.state.running and site.state.restarts == 0


def test_one_replica_that_asks_for_the_whole_job_gets_one_full_restart():
    site = Asking.training()
    site.why = f"this is a rehearsal, and {WHOLE_JOB}"
    site.ask_again(1)
    assert [plan.scope for plan in site.state.plans] == ["full"]


@pytest.mark.parametrize("by", ["operator", "script"])
def test_restarts_that_were_asked_for_leave_a_fault_its_own(by):
    site = Asking.training(max_full_restarts=3, spares=6)
    for _ in range(3):
        if by == "operator":
            site.ask(records.FullRestart("a new setting"))
        site.ask_again(*range(3 * (by == "script")))
    site.break_gpu("h0", "h2", "h4")
    assert [plan.trigger for plan in site.state.plans] == [by] * 3 + ["failure"]
