"""No replica that trains on sound state is discarded for another's trouble."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Finding
from firstfault.evidence.positions import Probe
from firstfault.recovery.requests import Refused
from firstfault.recovery.retries import MAX_FAILED_STARTS
from firstfault.wire.messages import Late, Overheard, Unheard
from tests.decider.site import Site
from tests.recovery.test_any_order import verdict_of


def plans(site):
    return [(plan.scope, plan.replicas) for plan in site.state.plans]


def test_an_exception_that_no_twin_is_seen_to_pass_restarts_only_its_replica():
    site = Site.training()
    site.die("h2", "exception", "KeyError")
    site.wait(65)
    assert site.state.incidents[0].verdict.outcome == "unattributed"
    assert plans(site) == [("partial", (1,))]


def test_an_error_that_spares_some_replicas_does_not_roll_them_back():
    site = Site.training(pp=1)
    for host in ("h0", "h1", "h2", "h3"):
        site.die(host, "exception", "KeyError")
    site.wait(4)
    assert plans(site) == [("partial", (0, 1, 2, 3))]


def test_an_error_that_reaches_the_last_replica_a_moment_later_gets_one_verdict_and_one_plan():
    site = Site.training(pp=1)
    for host in ("h0", "h1", "h2", "h3", "h4"):
        site.die(host, "exception", "KeyError")
    site.wait(1)
    site.die("h5", "exception", "KeyError")
    site.wait(4)
    assert (len(site.state.incidents), plans(site)) == (1, [("full", tuple(range(6)))])


def test_like_device_errors_in_separate_replicas_each_name_their_host():
    site = Site.training(spares=4)
    site.die("h0", "device", "")
    site.die("h3", "device", "")
    site.wait(4)
    assert {host: why.standing for host, why in site.state.aside.items()} == {
        "h0": "suspect",
        "h3": "suspect",
    }
    assert plans(site) == [("partial", (0, 1))]


def test_like_device_errors_in_one_replica_convict_neither_host_alone():
    site = Site.training()
    site.die("h2", "device", "")
    site.die("h3", "device", "")
    site.wait(4)
    (incident,) = site.state.incidents
    assert (incident.verdict.outcome, incident.verdict.hosts) == ("ambiguous", ("h2", "h3"))
    assert plans(site) == [("partial", (1,))]


def test_a_rank_that_trained_while_another_replica_was_parked_repeats_no_failure():
    site = Site.training(spares=0)
    site.break_gpu("h2", "h4")
    site.die("h0")
    site.wait(3)
    site.load(0, 1, 2)
    site.die(site.state.view.holder(site.job, 0))
    site.wait(3)
    assert [each.repeats for each in site.state.incidents[-1].failures()] == [0]


def test_evicting_the_last_holder_waits_for_a_replica_that_is_about_to_rejoin():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site.operator("evict", "h5")
    assert "h5" in site.state.aside and len(site.state.plans) == 1
    site.load(0, 1)
    assert plans(site) == [("partial", (0, 1)), ("partial", (2,))]


def test_and_for_one_that_no_quorum_could_admit_until_that_wait_was_over():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site.operator("evict", "h5")
    site._decider.proposal = lambda *_, **__: None
    site.load(0, 1)
    site.wait(20)
    del site._decider.proposal
    while site.state.view.healing:
        site.wait(0.1)
    site._loaded -= {(0, 1), (1, 1)}  # they copy the state
    site.wait(1)
    site.load(0, 1)
    assert plans(site) == [("partial", (0, 1)), ("partial", (2,))]


def test_that_wait_does_not_run_at_a_coordinator_that_hears_nobody():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site.operator("evict", "h5")
    hosts, site._hosts = site._hosts, []
    site.wait(20)
    site._hosts = hosts
    site.load(0, 1)
    site.wait(3)
    assert plans(site) == [("partial", (0, 1)), ("partial", (2,))]


def test_evicting_the_last_holder_does_not_wait_for_ever():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site.operator("evict", "h5")
    site.wait(8)
    assert plans(site)[-1] == ("full", (0, 1, 2)) and "h5" not in site.state.places


def test_a_job_whose_ranks_all_end_as_victims_has_an_incident_and_is_held():
    site = Site.training(elastic=False, max_full_restarts=0)
    site.dead.update((host, 0) for host in site.job.hosts)
    site.wait(7)
    (incident,) = site.state.held()
    assert site.state.running and incident.verdict.outcome == "unattributed"
    site.operator("resume")
    assert plans(site) == [("full", (0, 1, 2))]


def test_a_replica_that_sits_out_is_asked_to_save_when_the_last_trainer_raises():
    site = Site.training(pp=3)
    site.wait(20)
    site.choose(records.SitOut((0,), "it is late"))
    site._decider._drafter._upkeep.next_record = lambda *_: None  # it has yet to be admitted
    site.steps[0] = 25
    site.die("h3", "exception", "KeyError")
    site.wait(62)
    assert "replica 0 holds step 25" in site.state.incidents[-1].held


def test_replicas_that_raise_a_shared_error_at_each_start_are_stopped_with_nobody_blamed():
    site = Site.training(pp=1)
    for gap_s in (0, 0.6, 0.6, 0.6, 0.6):
        for host in ("h0", "h1", "h2", "h3"):
            site.die(host, "exception", "KeyError", step=0 if gap_s else 8)
            site.wait(gap_s)
        site.wait(4)
    assert plans(site) == [("partial", (0, 1, 2, 3))] * 5
    assert site.state.replicas.stopped == {0, 1, 2, 3} and not site.state.standings.reasons


def test_evicting_the_last_holder_does_not_wait_once_it_has_stopped():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site._decider._roster.motion.hear = lambda *_: None  # no rank moves from here on
    site.wait(5.5)
    site.operator("evict", "h5")
    assert plans(site)[-1] == ("full", (0, 1, 2))


def test_a_death_that_no_heartbeat_tells_of_counts_for_a_shared_error():
    site = Site.training(pp=1)
    for host in site.job.hosts:
        site.die(host, "exception", "KeyError")
    site.dead.remove(("h5", 0))
    site.wait(4)
    assert plans(site) == [("full", tuple(range(6)))]


@pytest.mark.parametrize("observes", [False, True])
@pytest.mark.parametrize("trouble", ["record", "kill", "shared error", "eviction", "restart"])
def test_observe_only_gives_no_order_that_would_stop_a_rank(trouble, observes):
    site = Site.training(observe_only=observes)
    view = site.state.view
    if trouble == "record":
        site.break_gpu("h2")
    elif trouble == "kill":
        site.die("h2")
    elif trouble == "shared error":
        for host in site.job.hosts:
            site.die(host, "exception", "KeyError")
    else:
        site.operator(*(("evict", "h2") if trouble == "eviction" else ("restart",)))
    site.wait(8)
    assert site.state.running and (site.state.view == view) == observes


def test_an_eviction_that_would_leave_no_room_for_a_waiting_one_is_refused():
    site = Site.training(spares=0, pp=3)
    site.probes["h0"] = (Probe("h3", "silent", 2.0),)
    site.choose(records.SitOut((0,), "it is cut off"))
    site.operator("evict", "h3")
    with pytest.raises(Refused, match="h3 is about to leave the job too"):
        site.ask(records.Evict(("h0", "h1", "h2")))
    site.probes.clear()
    site.wait(2)
    assert (list(site.state.aside), site.state.view.parked) == (["h3"], (1,))


def test_an_eviction_for_which_a_fault_left_no_room_is_told_of_and_done_once_there_is():
    site = Site.training(spares=0, pp=3)
    site.probes["h0"] = (Probe("h3", "silent", 2.0),)
    site.choose(records.SitOut((0,), "it is cut off"))
    site.operator("evict", "h3")
    site.break_gpu("h0", "h1", "h2")
    assert site.waiting_for.startswith("h3 must leave the job, but a full restart is needed")
    site._broken.clear()
    site.operator("release", "h1")
    site.wait(6)
    assert "h3" not in site.state.places


def test_a_waiting_eviction_is_not_carried_out_under_a_pause():
    site = Site.training(spares=6)
    site.break_gpu("h0", "h2")
    site.operator("evict", "h5")
    site.operator("pause")
    site.load(0, 1)
    site.wait(10)
    assert "h5" in site.state.places
    site.operator("resume")
    assert plans(site) == [("partial", (0, 1)), ("partial", (2,))]


def test_a_replica_that_fails_in_a_new_way_at_each_start_does_not_use_up_the_spares():
    site = Site.training(pp=1, spares=20, max_strikes=1)
    for count in range(20):
        if not site.state.replicas.stopped:
            site.die(site.state.view.holder(site.job, 2), "killed", f"signal {count}")
            site.wait(3)
    assert (len(site.state.plans), site.state.replicas.stopped) == (8, {2})
    site.operator("resume")
    site.load(2)
    assert site.state.replicas.holders == set(range(6))


def test_a_replica_that_only_lacks_a_host_is_not_stopped_with_another_of_its_plan():
    site = Site.training(pp=1, spares=0)
    site.die("h0")
    site.wait(3)
    site.state.replicas[0].failed_starts = MAX_FAILED_STARTS
    site.die("h0", signature="signal 7")
    site.die("h1", "device", "")
    site.wait(3)
    assert (site.state.plans[-1].parked, site.state.replicas.stopped) == ((0, 1), {0})


def one_sits_out_at_step_25():
    site = Site.training(pp=3)
    site.wait(20)
    site.choose(records.SitOut((0,), "it is late"))
    site._decider._drafter._upkeep.next_record = lambda *_: None  # it has yet to be admitted
    site.steps[0] = 25
    return site


def test_a_signal_to_the_only_trainer_has_the_replica_that_sits_out_save():
    site = one_sits_out_at_step_25()
    site.steps[1] = 26
    site.dead.update((host, 0) for host in ("h4", "h5"))
    site.signalled.add("h3")
    site.wait(7)
    assert (plans(site), site.state.view.rescuer) == ([], 0)


def stall_with_no_root(site, doing):
    """`doing` is by replica, for those whose ranks are late."""

    def duty(replica, broken):
        late = (Late(0, doing[replica], 60.0, 1.0),) if replica in doing else ()
        return replace(Site._duty(site, replica, broken), late=late)

    site._duty = duty
    site._decider._roster.motion.hear = lambda *_: None  # no rank moves from here on
    site.wait(0.1)
    stall = Finding("no_root", "unattributed", (), (), "stuck", (), trouble="stalled")
    site.choose(records.Ruling(verdict_of(stall), b"", held="it may resume"))
    site.wait(1)


def test_a_stall_with_no_root_has_the_replica_that_sits_out_save():
    site = one_sits_out_at_step_25()
    stall_with_no_root(site, {1: "idle"})
    assert (plans(site), site.state.view.rescuer) == ([], 0)


@pytest.mark.parametrize(
    ("doing", "loaded"),
    [
        (("across", "across", "across"), 30),
        (("across", "idle", "inside"), 30),
        (("idle", "idle", "inside"), None),
    ],
)
def test_and_otherwise_a_member_that_waits_only_for_its_twins(doing, loaded):
    site = Site.training()
    site.wait(20)
    site.steps.update(dict.fromkeys(range(3), 30))
    saves = {host for host in site.job.hosts if doing[site.state.places[host] // 2] == "across"}
    site._beat = lambda host: (
        Site._beat(site, host)
        if host in saves
        else replace(Site._beat(site, host), checkpoint=None)
    )
    stall_with_no_root(site, dict(enumerate(doing)))
    (plan,) = site.state.plans
    assert (plan.escalation, plan.restore and plan.restore.step) == ("no_root", loaded)


def two_of_three_must_train():
    site = Site.training()
    site.stop()
    site.start(min_replicas=2)
    site.load(0, 1, 2)
    site.wait(20)
    return site


def test_a_restart_for_too_few_replicas_has_the_one_that_sits_out_save():
    site = two_of_three_must_train()
    site.probes["h0"] = (Probe("h2", "silent", 2.0),)
    site.choose(records.SitOut((0,), "it is cut off"))
    site.steps[0] = 25
    site.lose_agent("h4")  # so the survivor cannot be asked
    site.wait(2)
    site.break_gpu("h2")
    assert (plans(site), site.state.view.rescuer) == ([], 0)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_a_restart_for_too_few_replicas_loads_what_the_survivor_held(is_evicted):
    site = two_of_three_must_train()
    site.steps = dict.fromkeys(range(3) if is_evicted else [2], 30)
    site.operator("evict", "h0", "h2") if is_evicted else site.break_gpu("h0", "h2")
    (plan,) = site.state.plans
    assert (plan.escalation, plan.restore and plan.restore.step) == ("below_min_replicas", 30)


def test_it_loads_what_the_evicted_held_if_that_is_later():
    site = two_of_three_must_train()
    site.steps[2] = 30
    site.operator("evict", "h0", "h2")
    (plan,) = site.state.plans
    assert (plan.escalation, plan.restore.step) == ("below_min_replicas", 32)


@pytest.mark.parametrize("trouble", ["suspended", "silent", "no room"])
def test_another_survivor_is_asked_if_the_first_cannot_end_its_save(trouble):
    site = Site.training()
    site.stop()
    site.start(min_replicas=3)
    site.load(0, 1, 2)
    site.steps.update(dict.fromkeys(range(3), 30))
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)
    site.break_gpu("h2")
    assert site.state.view.rescuer == 2
    late = {2: (Late(4, "suspended", 1.0, 0.1),)} if trouble == "suspended" else {}
    site._duty = lambda r, broken: replace(Site._duty(site, r, broken), late=late.get(r, ()))
    failure = "the disk is full" * (trouble == "no room")
    fails = {"checkpoint": None, "checkpoint_trouble": failure}
    site._beat = lambda host: replace(Site._beat(site, host), **fails if host > "h3" else {})
    if trouble == "silent":
        site.lose_agent("h4")
    site.wait(6)
    assert [plan.restore and plan.restore.step for plan in site.state.plans] == [30]


def test_a_restart_that_a_script_has_asked_for_loads_what_a_survivor_held():
    site = two_of_three_must_train()
    site.steps.update(dict.fromkeys(range(3), 30))
    site._duty = lambda replica, broken: replace(
        Site._duty(site, replica, broken),
        restart="its loader has moved" * (replica > 0 and not site.state.plans),
    )
    site.wait(3)
    (plan,) = site.state.plans
    assert (plan.trigger, plan.scope, plan.restore and plan.restore.step) == ("script", "full", 30)


@pytest.mark.parametrize("record", [records.Release(("h0", "h2")), records.Pause()])
def test_a_survivor_is_asked_no_longer_once_no_restart_is_due(record):
    site = two_of_three_must_train()
    site.choose(records.Evict(("h0", "h2")))
    site.choose(records.Rescue(2, 30))
    site.choose(record)
    view = site.state.view
    assert (view.rescuer, view.regroup) == (None, view.number)


def test_every_agent_is_told_when_a_pause_withdraws_that_request():
    site = two_of_three_must_train()
    site.choose(records.Evict(("h0", "h2")))
    site.choose(records.Rescue(2, 30))
    entry = records.Entry(record=records.Pause(), by="c0", wall_ns=site._now().wall_ns)
    (sent,) = site._decider.on_chosen(records.encode(entry), site._now())
    assert set(sent.to) >= set(site.job.hosts)


def test_a_replica_that_healed_while_nothing_could_be_recorded_holds_the_state():
    site = Site.training(pp=3, spares=6)
    site.break_gpu("h0")
    site.choose(records.Admit((0,)))
    site._decider.active = False
    site.load(0)
    site.post("h3")
    site.wait(1)
    site._decider.active = True
    site.wait(2)
    assert plans(site) == [("partial", (0,)), ("partial", (1,))]


def test_a_coordinator_does_not_roll_back_past_a_host_that_only_it_misses():
    site = one_sits_out_at_step_25()
    site._decider.set_coordinators(("c0", "c1", "c2"))
    site.lose_agent("h1")
    site.wait(2)
    site.break_gpu("h3")
    assert (plans(site), site.state.view.rescuer) == ([], 0)


@pytest.mark.parametrize("others_miss_it", [False, True])
def test_a_coordinator_that_alone_misses_a_spare_lets_the_others_plan(others_miss_it):
    site = Site.training(pp=1, spares=1)
    site._decider.set_coordinators(("c0", "c1", "c2"))
    site.lose_agent("spare0")
    for tenth in range(25):
        if others_miss_it:
            site._decider.on_unheard("c1", Unheard({"spare0": 2.0}), site._now())
        if tenth == 20:
            site.post("h2")
        site.wait(0.1)
    assert bool(plans(site)) == others_miss_it


def two_coordinators(others_beat):
    """The first hears no spare from now on. The second hears it as `others_beat` says."""
    site, other = (Site.training(pp=1, spares=1) for _ in range(2))
    other._beat = lambda host, usual=other._beat: (
        others_beat(usual(host)) if host == "spare0" else usual(host)
    )
    for one, name, peer in ((site, "c0", other), (other, "c1", site)):
        decider = one._decider
        decider.name = decider._roster._name = name
        decider.set_coordinators(("c0", "c1", "c2"))

        def tick(now, usual=decider.tick, name=name, peer=peer):
            for effect in usual(now):
                if isinstance(effect.message, Unheard):
                    peer._decider.on_unheard(name, effect.message, peer._now())
            if name == "c0":
                peer.wait(0.1)

        decider.tick = tick
    site.lose_agent("spare0")
    return site


@pytest.mark.parametrize("missed_s", [0.5, 1.0, 1.5, 2.0, 2.5, 10.0])
def test_an_eviction_asked_of_a_coordinator_that_alone_misses_the_spare_parks_nothing(missed_s):
    site = two_coordinators(lambda beat: beat)
    site.wait(missed_s)
    site.operator("evict", "h2")
    assert [(plan.moves, plan.parked) for plan in site.state.plans] == [({2: "spare0"}, ())]


@pytest.mark.parametrize("is_healthy", [True, False])
def test_a_start_there_takes_that_spare_only_if_another_coordinator_finds_it_ready(is_healthy):
    site = two_coordinators(lambda beat: replace(beat, healthy=is_healthy))
    site.stop()
    site.post("h1")
    site.wait(5)
    site.start()
    assert site.state.view.moved == {1: "spare0" if is_healthy else ""}


def test_coordinators_do_not_vouch_to_each_other_for_a_spare_that_all_miss():
    site = Site.training(pp=1, spares=1)
    site.lose_agent("spare0")
    roster = site._decider._roster
    site.wait(roster.timing.settle_s - 0.1)
    roster.hear_peer("c1", Unheard({}, asks=("spare0",)), site._now().mono_s)
    assert roster.word_for_peers({}, site.state, site._now().mono_s).ready == {}


def test_the_time_for_a_save_does_not_run_while_no_quorum_can_ask_for_it():
    site = two_of_three_must_train()
    site.steps[2] = 30
    site._decider.proposal = lambda *_, **__: None
    site.break_gpu("h0", "h2")
    site.wait(site.job.timing.collective_timeout_s)
    del site._decider.proposal
    site.wait(3)
    (plan,) = site.state.plans
    assert (plan.restore and plan.restore.step) == 30


def test_nor_while_a_pause_has_withdrawn_the_request():
    site = two_of_three_must_train()
    site.steps[2] = 30
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)
    site.post("h0")
    site.post("h2")
    site.wait(1)
    assert site.state.view.rescuer == 2
    site.operator("pause")
    del site._beat
    site.wait(site.job.timing.collective_timeout_s)
    site.operator("resume")
    (plan,) = site.state.plans
    assert (plan.restore and plan.restore.step) == 30


@pytest.mark.parametrize(("silent_s", "is_asked"), [(1.5, True), (4, True), (15, False)])
def test_a_survivor_whose_agent_has_only_just_fallen_silent_is_asked_to_save(silent_s, is_asked):
    site = two_of_three_must_train()
    site.steps[2] = 30
    site.wait(1)
    site.lose_agent("h5")
    site.wait(silent_s)
    site.break_gpu("h0", "h2")
    site.wait(3)
    (plan,) = site.state.plans
    assert (plan.restore and plan.restore.step) == (30 if is_asked else None)


def test_a_slow_step_does_not_end_an_evictions_wait():
    site = Site.training(spares=6)
    site.stop()
    site.start(timing=replace(site.job.timing, collective_timeout_s=600))
    site.load(0, 1, 2)
    site.break_gpu("h0", "h2")
    site.operator("evict", "h5")
    motion = site._decider._roster.motion
    motion.hear = lambda *_: None  # no rank moves
    site.wait(12)
    del motion.hear
    site.load(0, 1)
    site.wait(3)
    assert plans(site) == [("partial", (0, 1)), ("partial", (2,))]


@pytest.mark.parametrize("is_dead", [True, False])
def test_that_save_is_awaited_only_if_its_agent_or_a_stand_in_speaks_in_time(is_dead):
    site = Site.training()
    site.stop()
    site.start(min_replicas=2, timing=replace(site.job.timing, collective_timeout_s=600))
    site.load(0, 1, 2)
    site.wait(60)
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)  # it saves slowly
    site.lose_agent("h5")
    site.wait(2)
    if not is_dead:  # its stand-in speaks once, and is then cut off too
        told = (Overheard(host="h5", duties=(site._duty(2, False),), age_s=0.0),)
        site._decider.on_heartbeat("h4", replace(site._beat("h4"), overheard=told), site._now())
    site.break_gpu("h0", "h2")
    assert site.state.view.rescuer == 2
    site.wait(4)
    assert len(site.state.plans) == is_dead
