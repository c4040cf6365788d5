"""No spare is placed that the job cannot reach, and no restart waits out a health check twice."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.effects import Send
from firstfault.evidence.batch import seal
from firstfault.evidence.positions import Op
from tests.attribution.scene import dp
from tests.decider.site import Site


class Racks(Site):
    """Its hosts send handshakes as they are asked to. No handshake passes between `cut` and the rest."""

    def __init__(self, **options):
        super().__init__(**options)
        self.cut, self.checked, self._doors = set(), set(), {}
        tick = self._decider.tick

        def passing_on_asks(now):
            for sent in tick(now):
                if isinstance(sent, Send) and sent.message.handshake:
                    self._doors[sent.to] = sent.message.handshake, now.mono_s

        self._decider.tick = passing_on_asks

    def report(self, host, *op, **position):
        event = self._scene.report(self.state.places[host], *op, **position)
        self._reported[host] = event.seq
        self._decider.on_batch(seal([replace(event, slot=self.state.slot)]), self._now())

    @property
    def ready(self):
        return self._decider.live(self._now()).ready_spares

    def _beat(self, host):
        beat, (doors, at_s) = super()._beat(host), self._doors.get(host, ((), 0.0))
        doors = doors if self._now_s - at_s < 2 * self.job.timing.settle_s else ()
        shut = tuple(each for each in doors if (each in self.cut) != (host in self.cut))
        if host in self.checked:
            return replace(beat, duties=(), healthy=False)
        if self.checked:
            beat = replace(beat, duties=tuple(replace(d, moving=False) for d in beat.duties))
        return replace(beat, unanswered=shut, kernels_up=tuple(set(doors) - set(shut)))


def test_a_spare_behind_a_cut_gets_no_place_until_the_cut_heals():
    site = Racks.training(pp=1, spares=2)
    site.cut = {"h1", "spare0"}
    site.report("h0", probes={"h1": ("silent", 1.0)})
    site.wait(2)
    assert site.ready == ("spare1",)
    site.break_gpu("h1", "h2")
    site.wait(20)
    assert (sorted(site.state.view.moved.values()), site.ready) == (["", "spare1"], ())
    site.cut = set()
    site.wait(3)
    assert sorted(site.state.view.moved.values()) == ["spare0", "spare1"]


def test_nor_does_one_behind_a_cut_that_takes_only_spares():
    site = Racks.training(pp=1, spares=2)
    site.cut = {"spare0"}
    site.wait(20)
    site.break_gpu("h1")
    site.wait(5)
    assert "spare0" not in site.state.view.moved.values()


@pytest.mark.parametrize("how", ["its agent restarts", "it is added"])
def test_nor_does_one_that_becomes_ready_during_the_cut(how):
    site = Racks.training(pp=1, spares=1)
    site.cut = {"h1", "spare0", "new"}
    site.report("h0", probes={"h1": ("silent", 1.0)})
    site.wait(2)
    site.break_gpu("h1")
    if how == "it is added":
        site._hosts.append("new")
        site.wait(2)
        site.ask(records.AddSpares(("new",)))
    else:
        site.lose_agent("spare0")
        site.wait(10)
        site._hosts.append("spare0")
    site.wait(10)
    assert (len(site.state.plans), site.state.view.parked) == (1, (1,))


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize("op", [dp(0), Op("dp@0:3:1", 1, "all_reduce")], ids=["", "waits for it"])
def test_a_job_that_waits_for_a_health_check_is_not_given_up_on(elastic, op):
    site = Racks(pp=1, elastic=elastic)
    site.checked = {"h1"}
    site.wait(4)
    for host in sorted(site.state.places.keys() - site.checked):
        site.report(host, op, state="loading", still_s=2.0, step=0)
    site.wait(60)
    assert not site.state.incidents and not site.state.plans
    assert site.waiting_for == "the health check is still running on h1"


def test_an_evicted_host_of_a_parked_replica_can_be_removed():
    site = Racks.training(spares=0)
    site.break_gpu("h0")
    site.ask(records.Evict(("h1",)))
    site.ask(records.RemoveSpares(("h1",)))
    assert "h1" not in {*site.state.known, *site.state.places}
    site.ask(records.Release(("h1",)))
    site._hosts += ["a", "b"]
    site.ask(records.AddSpares(("a", "b")))
    site.wait(3)
    assert (site.state.view.parked, site.state.view.moved) == ((), {0: "a", 1: "b"})
