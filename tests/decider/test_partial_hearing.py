"""What one coordinator alone fails to hear is no ground for a plan, and no save is cut short."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.job.view import Checkpoint
from firstfault.recovery.requests import Refused
from firstfault.wire.messages import Duty, Late, Unheard
from tests.decider.site import Site
from tests.decider.test_rollbacks import plans
from tests.decider.test_spares import Racks

THREE = ("c0", "c1", "c2")


def one_sits_out():
    site = Site.training(pp=3, spares=3)
    site.wait(20)
    site.choose(records.SitOut((0,), "it is late"))
    upkeep = site._decider._drafter._upkeep
    upkeep._admit = upkeep._comebacks.next_record = lambda *_: None  # it has yet to be admitted
    site.steps[0] = 25
    return site


def has_saved(site):
    assert (plans(site), site.state.view.rescuer) == ([], 0)
    site.choose(records.Checkpointed(Checkpoint(0, 25)))
    site.wait(2)
    return [plan.restore for plan in site.state.plans] == [Checkpoint(0, 25)]


@pytest.mark.parametrize("trouble", ["deaf coordinator", "agent's restart", "eviction"])
def test_a_save_that_was_asked_for_is_waited_for(trouble):
    site = one_sits_out()
    site._decider._roster.motion.hear = lambda *_: None  # no rank moves from here on
    site.wait(5.5)
    site.post("h3")
    site.wait(0.3)
    if trouble == "deaf coordinator":
        site._decider.set_coordinators(THREE)
        site._hosts, hosts = [], site._hosts
        for _ in range(25):
            site._decider.on_unheard("c1", Unheard({}, ready={"spare0": ""}), site._now())
            site.wait(0.1)
        site._hosts = hosts
    elif trouble == "agent's restart":
        site.lose_agent("h1")
        site.wait(2.5)
    else:
        site.ask(records.Evict(("h3",)))
    assert has_saved(site)


def test_evicting_the_last_trainer_once_it_has_stopped_has_the_replica_that_sits_out_save():
    site = one_sits_out()
    site._decider._roster.motion.hear = lambda *_: None  # no rank moves from here on
    usual, hung = site._duty, (Late(3, "idle", 5.5, 0.1),)
    site._duty = lambda replica, broken: replace(usual(replica, broken), late=hung * replica)
    site.wait(5.5)
    site.ask(records.Evict(("h3",)))
    assert has_saved(site)


def test_an_eviction_goes_on_waiting_if_only_this_coordinator_misses_the_trainers():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site._decider.set_coordinators(THREE)
    for host in ("h4", "h5"):
        site.lose_agent(host)
    site.wait(5.5)
    site.ask(records.Evict(("h5",)))
    assert plans(site) == [("partial", (0, 1))]


def test_an_eviction_gets_no_plan_while_no_agent_could_hear_of_it():
    site = Site.training()
    site._hosts, hosts = [], site._hosts
    site.wait(3)
    site.ask(records.Evict(("h2",)))
    site.wait(30)
    assert (list(site.state.aside), plans(site)) == (["h2"], [])
    site._hosts = hosts
    site.wait(4)
    assert [(plan.replicas, plan.parked) for plan in site.state.plans] == [((1,), ())]


def test_a_healing_host_that_only_this_coordinator_misses_gets_all_its_time():
    site = Site.training(pp=1)
    site.break_gpu("h1")
    site._decider.set_coordinators(THREE)
    site.lose_agent("spare0")
    site.wait(3 * (site.job.timing.resync_s + site.job.timing.stall_limit_s))
    assert len(plans(site)) == 1


def test_a_failed_check_that_others_have_heard_pass_since_restarts_nothing():
    site = Site.training(pp=1, spares=1)
    site.sick.add("spare0")
    site.wait(1)
    site._decider.set_coordinators(THREE)
    site.lose_agent("spare0")
    for tenth in range(120):
        site._decider.on_unheard("c1", Unheard({}, ready={"spare0": ""}), site._now())
        if tenth == 30:
            site.post("h1")
        site.wait(0.1)
    assert [plan.moves for plan in site.state.plans] == [{1: "spare0"}]


def test_no_coordinator_vouches_for_a_spare_that_the_job_cannot_reach():
    site = Racks.training(pp=1)
    site.cut = {"spare0"}
    site.wait(3)
    roster, now_s = site._decider._roster, site._now().mono_s
    roster.hear_peer("c1", Unheard({}, asks=("spare0", "spare1")), now_s)
    assert list(roster.word_for_peers({}, site.state, now_s).ready) == ["spare1"]


def test_a_coordinator_that_wakes_does_not_take_the_job_for_stopped():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site._decider._roster.motion.hear = lambda *_: None  # all wait across replicas, as is usual
    site._now_s += 7
    site.wait(0.1)
    site.ask(records.Evict(("h5",)))
    assert plans(site) == [("partial", (0, 1))]


def test_a_coordinator_that_wakes_places_no_spare_that_it_heard_only_before():
    site = Site.training(pp=1, spares=1)
    site._now_s += 20
    site.wait(0.1)  # its last heartbeat was queued
    site.lose_agent("spare0")
    roster = site._decider._roster
    roster.hear_peer("c1", Unheard({}, asks=("spare0",)), site._now_s)
    assert roster.word_for_peers({}, site.state, site._now_s).ready == {}
    site.break_gpu("h1")
    assert [(plan.moves, plan.parked) for plan in site.state.plans] == [({1: ""}, (1,))]


def test_a_heartbeat_from_before_the_request_cuts_no_save_short():
    site = one_sits_out()
    old = replace(site._beat("h1"), duties=(Duty(0, 0, "training", 0, 25),))
    site.post("h3")
    site.wait(0.3)
    site._decider._roster.beats["h1"], usual = old, site._beat
    site._beat = lambda host: old if host == "h1" else usual(host)
    site.wait(1)
    assert has_saved(site)


def test_a_diagnosis_is_refused_only_for_a_host_that_a_majority_misses():
    site = Site.training()
    site._decider.set_coordinators(THREE)
    site.lose_agent("spare0")
    site.wait(3)
    site.ask(records.QueueDiagnosis(("spare0",)))
    site._decider.on_unheard("c1", Unheard({"spare0": 5.0}), site._now())
    for host in ("spare0", "a-typo"):
        with pytest.raises(Refused, match="no agent is heard"):
            site.ask(records.QueueDiagnosis((host,)))
