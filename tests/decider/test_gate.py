"""What is asked of every verdict and plan before it is proposed."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Finding
from firstfault.job.view import Checkpoint
from firstfault.recovery.retries import Hold
from firstfault.wire.messages import Unheard
from tests.decider.site import Site
from tests.recovery.test_any_order import finding, verdict_of

THREE = ("c0", "c1", "c2")
STUCK = Finding("rule", "unattributed", (), (), "the job is stuck", (), trouble="stalled")


def check(site, record):
    return site._decider._drafter._gate.check(record, 0.0, site._now())


def missing(hosts, peer_misses=(), hears_more=True):
    """This coordinator alone misses these hosts."""
    site = Site.training(pp=1)
    site._decider.set_coordinators(THREE)
    for host in hosts:
        site.lose_agent(host)
    word = Unheard(dict.fromkeys(peer_misses, 9.0), hears_more=hears_more)
    for _ in range(40):
        site._decider.on_unheard("c1", word, site._now())
        site.wait(0.1)
    return site


def ruling(found):
    return records.Ruling(verdict_of(found), b"")


@pytest.mark.parametrize("found", [STUCK, finding("h0", "stuck"), finding("h1", "cut")])
@pytest.mark.parametrize("hosts", [["h0"], ["h0", "h2", "h3", "h4", "h5"]])
def test_a_coordinator_that_hears_less_concludes_nothing_from_what_it_misses(hosts, found):
    assert isinstance(check(missing(hosts), ruling(found)), Hold)


@pytest.mark.parametrize("found", [finding("h0", "broken"), finding("h1", "stuck")])
def test_it_still_rules_on_what_hosts_have_told_it(found):
    assert check(missing(["h0"]), ruling(found)) == ruling(found)


@pytest.mark.parametrize(("peer_misses", "rules"), [(["h3"], False), (["h3", "h4"], True)])
def test_if_each_misses_some_the_one_that_hears_best_rules(peer_misses, rules):
    site = missing(["h0", "h1"], peer_misses)
    assert (check(site, ruling(STUCK)) == ruling(STUCK)) == rules


def test_it_leaves_nothing_to_a_peer_that_only_tells_of_no_silence():
    assert check(missing(["h0"], hears_more=False), ruling(STUCK)) == ruling(STUCK)


@pytest.mark.parametrize("trouble", ["", "behind", "deaf"])
def test_a_peer_says_that_it_hears_more_only_if_it_is_up_to_date(trouble):
    site = Site.training(pp=1)
    roster = site._decider._roster
    if trouble == "behind":
        site._decider.has_read_to = lambda _: None
    site._hosts = [] if trouble == "deaf" else site._hosts
    site.wait(5)
    roster.hear_peer("c1", Unheard({"h0": 4.0}), site._now_s)
    assert roster.word_for_peers({}, site.state, site._now_s).hears_more == (not trouble)


def test_it_rules_again_once_the_hosts_have_had_time_to_tell_it_all():
    site = missing(["h0"])
    site._hosts.append("h0")
    site.wait(0.3)
    assert isinstance(check(site, ruling(STUCK)), Hold)
    site.wait(5)
    assert check(site, ruling(STUCK)) == ruling(STUCK)


def test_a_coordinator_that_is_behind_neither_places_nor_vouches_for_a_spare_that_a_peer_misses():
    site = Site.training(pp=1)
    roster, job = site._decider._roster, site.state.job
    site._decider.set_coordinators(THREE)
    site._decider.has_read_to = lambda _: None
    site.lose_agent("spare0")
    site.wait(15)
    roster.hear_peer("c1", Unheard({"spare0": 15.0}, asks=("spare0",)), site._now_s)
    assert roster.word_for_peers({}, site.state, site._now_s).ready == {}
    ready = [h for h in job.spares if roster.is_ready_spare(h, site.state, job, site._now_s)]
    assert ready == ["spare1"]


def test_no_plan_moves_a_place_without_its_replica():
    site = Site.training(pp=1)
    plan = records.Plan(epoch=1, scope="partial", trigger="refill", reason="", replicas=())
    assert isinstance(check(site, records.Replan(replace(plan, moves={2: "spare0"}))), Hold)


def test_a_posted_record_replaces_no_live_replica_while_no_agent_can_hear_of_it():
    site = Site.training(pp=1)
    site._hosts, hosts = [], site._hosts
    site.post("h1")
    site.wait(20)
    assert len(site.state.incidents) == 1 and not site.state.plans
    site._hosts = hosts
    site.wait(5)
    assert [plan.replicas for plan in site.state.plans] == [(1,)]


@pytest.mark.xfail(strict=True, reason="the plan goes with its verdict, and no agent hears of it")
def test_nor_does_one_that_comes_just_before_they_are_cut_off():
    site = Site.training(pp=1)
    site.post("h1")
    site._now_s += 0.001
    site._decider.on_heartbeat("h0", site._beat("h0"), site._now())
    site._hosts = []
    site.wait(20)
    assert not site.state.plans


def test_while_agents_are_heard_a_posted_records_plan_comes_with_its_verdict():
    site = Site.training(pp=1)
    slot = site.state.slot
    site.post("h1")
    site.wait(0.5)
    assert site.state.incidents[0].slot == slot and site.state.planned == slot + 1


def test_under_a_pause_an_eviction_that_would_lose_steps_waits_for_the_resume():
    site = Site.training(pp=3, spares=6)
    site.operator("pause")
    site.operator("evict", "h0", "h3")
    assert not site.state.plans and "plans are paused" in site.waiting_for
    step = site._decider._roster.step
    site.operator("resume")
    assert site.state.plans[0].restore >= Checkpoint(0, step)


def with_a_standby():
    site = Site.training(pp=1, spares=6)
    site.stop()
    site.start(standby=1)
    site.load(*range(6))
    return site


def test_a_host_in_doubt_leaves_alone_and_evicted_ones_keep_their_turns():
    site = with_a_standby()
    site.operator("evict", "h0", "h1", "h2")
    site.choose(records.QueueDiagnosis(("h4",), fenced=True))
    site.wait(2)
    assert [plan.replicas for plan in site.state.plans] == [(4,)]
