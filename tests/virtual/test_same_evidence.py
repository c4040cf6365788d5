"""Pairs of runs in which every agent sees the same, though different hosts are at fault.

An answer that is exact for one would be wrong for the other. So both get the same answers and
plans, which are true in both.
"""

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import NoInventory
from firstfault.agent.core.traffic import Traffic
from firstfault.observe.roster import Roster
from firstfault.records import SitOut
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.verdicts import no_sound_host_is_convicted, wrongly_named
from firstfault.sim.physical.adapters import Adapters
from firstfault.sim.physical.physics import Physics
from firstfault.sim.rank.core import Rank
from firstfault.sim.virtual.run import play
from tests.open_bugs import open_bug
from tests.virtual.scenes import fault, scene
from tests.virtual.test_indistinct import probes_pass  # noqa: F401
from tests.virtual.test_innocents import REAL, blind
from tests.virtual.test_stalled_agents import stall_agents

FLAT = {"tp": 1, "pp": 1}
STEPS = REAL | {"step_s": 5.0}


def seen_by_agents(scenario, over=None):
    """As the run ends, with its answers. Each rank has been still since before the runs differed."""
    world, seen = play(scenario, over=over), {}
    for name, host in world.hosts.items():
        if host.agent and host.backlog is None:  # a frozen one says nothing
            shot = host.agent.core._reporter.snapshot(host.now())
            ranks = [
                (p.rank, p.step, p.enqueued, p.state, p.pending, p.done, p.blocked_on, round(p.still_s))
                for p in shot.positions
            ]  # fmt: skip
            silent = {(p.host, p.kernel_answers) for p in shot.probes if p.result == "silent"}
            outage = shot.outage and (shot.outage.kind, round(shot.outage.lasted_s))
            seen[name] = ranks, silent, outage, [(p.used, round(p.down_s)) for p in shot.ports]
    assert any(ranks for ranks, *_ in seen.values())
    return seen, true_answers(Run(scenario, world.observer.history))


def true_answers(played):
    """None blames a sound host, suspects only sound ones, or calls one broken."""
    assert not [each for judged in played.judgements for each in wrongly_named(played, judged)]
    assert not list(no_sound_host_is_convicted(played))
    verdicts = [(each.verdict.outcome, *sorted(each.verdict.hosts)) for each in played.judgements]
    return verdicts, [(plan.scope, plan.replicas, plan.moves) for _, plan in played.plans]


def after(for_s):
    """Ends a run whose job never takes a step, from which `duration_s` would count."""
    return lambda w: any(w.scheduler.now_s > hit.at_s + for_s for hit in w.injector.fired.values())


def hang(host, at_s, **keys):
    return fault("gpu_hang", host, id=f"{host} hangs", at_s=at_s, **keys)


def dead_gpu(host, at_s, **keys):
    return fault("gpu_fatal", host, at_s=at_s, report_delay_s=300, **keys)


EVALUATION = [{"kind": "evaluation", "every_steps": 3, "for_s": 90.0, "declared": True}]
UNDECLARED = EVALUATION[0] | {"declared": False}
BLIND_OTHERS = [blind(host, 1, 300) for host in ("h0", "h2", "h3")]

# What both runs have, what only one has, what only the other has, and the rest of the scenario.
PAIRS = {
    "a GPU dies as it waits for a hung rank": (
        [hang("h0", 10)], [dead_gpu("h1", 20)], [],
        {"job": {"tp": 2, "pp": 1, "dp": 1, "ranks_per_host": 1}, "timing": STEPS, "duration_s": 81},
    ),
    "a mismatch lies behind a hung stage": (
        [hang("h0", 10)], [fault("collective_mismatch", "h1", at_s=20)], [],
        {"job": {"tp": 1, "pp": 3, "dp": 1}, "timing": STEPS, "duration_s": 81},
    ),
    "a rank hangs in a pause that all share": (
        [], [hang("h1", 15)], [],
        {"job": FLAT | {"dp": 3}, "timing": STEPS, "pause": EVALUATION, "duration_s": 76},
    ),
    "every rank hangs in a pause that is not declared": (
        [], [hang(host, 15) for host in ("h0", "h1", "h2")], [],
        {"job": FLAT | {"dp": 3}, "timing": STEPS, "pause": [UNDECLARED], "duration_s": 76},
    ),
    "a pass of 55 s hangs, or takes a fifth longer": (
        [fault("straggler", "h1", at_s=109.5, factor=1.2)], [hang("h1", 110.5)], [],
        {"job": {"pp": 1, "dp": 3}, "timing": REAL | {"step_s": 110.0, "pass_s": 55.0}, "duration_s": 171},
    ),
    "a blind stage hangs, or its neighbour's GPU dies": (
        [blind("h1", 0.1, 300)], [hang("h1", 1.1)], [dead_gpu("h2", 1.2)],
        {"job": {"tp": 1, "pp": 4, "dp": 1, "elastic": False}, "timing": {"collective_timeout_s": 600.0}, "duration_s": 66},
    ),
    "a rank hangs in a pause that blind hosts share": (
        BLIND_OTHERS, [hang("h1", 15)], [],
        {"job": FLAT | {"dp": 4}, "timing": STEPS, "pause": [UNDECLARED], "duration_s": 76},
    ),
    "most hosts hang at one point, or pause there": (
        [], [hang(host, 15) for host in ("h1", "h2", "h3")], [],
        {"job": FLAT | {"dp": 5}, "timing": STEPS, "pause": [UNDECLARED | {"replica": n} for n in (1, 2, 3)], "duration_s": 62},
    ),
    "a rank raises beside a blind twin, or the whole job does": (
        [blind("h0", 1, 300), fault("rank_crash", "h1", cause="exception", at_s=12)], [], [fault("rank_crash", "h0", id="too", cause="exception", at_s=12)],
        {"job": FLAT | {"dp": 2}, "timing": STEPS, "policy": {"observe_only": True}, "duration_s": 76},
    ),
    "the only host that trains hangs, or pauses": (
        [], [hang("h0", 15)], [],
        {"job": FLAT | {"dp": 1}, "timing": STEPS, "pause": [UNDECLARED], "duration_s": 76},
    ),
    "a blind host runs at half speed, or hangs": (
        [blind("h1", 1, 300)], [fault("straggler", "h1", at_s=44.5, factor=2.2)], [hang("h1", 45.5)],
        {"job": FLAT | {"dp": 3, "elastic": False}, "timing": REAL | {"step_s": 45.0, "pass_s": 15.0}, "duration_s": 140},
    ),
    "a blind host in steps of 24 s runs at a third of its speed, or hangs": (
        [blind("h1", 1, 300)], [fault("straggler", "h1", at_s=119.5, factor=3.0)], [hang("h1", 121.0)],
        {"job": FLAT | {"dp": 3, "elastic": False}, "timing": REAL | {"step_s": 24.0, "pass_s": 8.0}, "duration_s": 181},
    ),
    "a rank hangs as all of them load": (
        [fault("common_cause", "all", id="all", mode="raise")], [fault("gpu_hang", "h1", on="plan", of="all", delay_s=5)], [],
        {"job": FLAT | {"dp": 3}, "timing": STEPS | {"resync_s": 120.0}, "duration_s": 75},
    ),
    "a joiner hangs as it loads": (
        [fault("gpu_fatal", "h1")], [fault("gpu_hang", "spare0", on="plan", of="gpu_fatal", delay_s=5)], [],
        {"job": FLAT | {"dp": 3}, "timing": STEPS | {"resync_s": 120.0}, "duration_s": 70},
    ),
    "a rank hangs in its first round, or takes the step that the site gave": (
        [], [hang("h1", 2.1)], [fault("straggler", "h1", at_s=1.99, factor=10)],
        {"job": FLAT | {"dp": 3, "elastic": False}, "timing": REAL | {"step_s": 2.0, "pass_s": 2.0, "told_step_s": 20.0}, "duration_s": 12},
    ),
    "a GPU dies before its peer's port does, or that peer's link was failing already": (
        [fault("nic_down", "h3", at_s=10.0, for_s=44.5)], [dead_gpu("h2", 2.55)], [fault("path_blackhole", "h3", "h2", one_way=True, at_s=2.55, for_s=7)],
        {"job": {"tp": 2, "pp": 1, "dp": 2, "ranks_per_host": 1, "elastic": False}, "timing": REAL | {"step_s": 1.0}, "network": {"backoff": True}, "duration_s": 64},
    ),
    "one host's read is stuck, or a server that only it reads from": (
        [], [fault("storage_wait", "h1", at_s=9.99)], [fault("common_cause", "h1", mode="storage_stall", at_s=9.9)],
        {"job": FLAT | {"dp": 3, "elastic": False}, "timing": STEPS, "duration_s": 71},
    ),
}  # fmt: skip
# A host whose processes are suspended has a kernel that answers, as one with a stalled agent has.
SUSPENDED = {
    "a host is suspended, or its agent is while its waiter's GPU dies": (
        [], [fault("host_freeze", "h1", at_s=2.1)], [blind("h1", 2.1, 300), dead_gpu("h0", 2.3)],
        {"job": {"tp": 1, "pp": 2, "dp": 1, "elastic": False}, "timing": {"collective_timeout_s": 600.0}, "duration_s": 63},
    ),
    "two hosts are suspended, or their agents are while their ranks wait for storage": (
        [fault("coord_crash", "all", at_s=1.0)],
        [fault("host_freeze", "h1", "h2", at_s=2.05, for_s=9)],
        [blind("h1", 2.05, 9), blind("h2", 2.05, 9), fault("common_cause", "h1", "h2", mode="storage_stall", at_s=1.9, for_s=9.15)],
        {"job": FLAT | {"dp": 3, "elastic": False}, "duration_s": 40},
    ),
    "a host is suspended before it starts its ranks, or only its agent is": (
        [fault("gpu_fatal", "h1", at_s=2.0)], [fault("host_freeze", "spare0", at_s=1.99)], [blind("spare0", 1.99, 300)],
        {"job": FLAT | {"dp": 3, "elastic": False}, "timing": STEPS | {"resync_s": 1.0}, "duration_s": 49},
    ),
}  # fmt: skip


def look_alike(shared, one, other, tables, over=None):
    ours, theirs = (seen_by_agents(scene(*shared, *own, **tables), over) for own in (one, other))
    assert ours == theirs


@pytest.mark.parametrize("name", PAIRS)
def test_no_agent_sees_a_difference_within_a_minute(name):
    look_alike(*PAIRS[name])


@pytest.mark.parametrize("name", SUSPENDED)
def test_nor_between_a_suspended_host_and_a_stalled_agent(name, monkeypatch):
    stall_agents(monkeypatch)
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    look_alike(*SUSPENDED[name])


def beside_a_hang(monkeypatch, silent, has_priority, *more):
    stall_agents(monkeypatch)
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    hear = Roster.hear

    def hear_of_priority(roster, host, beat, *rest):
        return hear(roster, host, replace(beat, has_priority=has_priority), *rest)

    monkeypatch.setattr(Roster, "hear", hear_of_priority)
    monkeypatch.setattr(Roster, "hear_again", lambda *_: False)
    job = FLAT | {"dp": 4, "elastic": False, "coordinators": 1}
    scenario = scene(
        hang("h2", 20), silent, *more, job=job, timing=REAL | {"step_s": 1.0}, duration_s=82
    )
    return seen_by_agents(scenario)


@pytest.mark.parametrize("more", [[], [fault("coord_crash", "c0", at_s=37, for_s=1)]])
def test_a_host_that_freezes_beside_a_hang_is_named_if_no_load_could_silence_it(monkeypatch, more):
    _, (verdicts, _) = beside_a_hang(monkeypatch, fault("host_freeze", "h3", at_s=22), True, *more)
    assert {host for _, *hosts in verdicts for host in hosts} == {"h2", "h3"}


def test_but_not_one_whose_ranks_trained_on_after_its_agents_were_stopped(monkeypatch):
    _, (verdicts, _) = beside_a_hang(monkeypatch, blind("h3", 10, 300), True)
    assert verdicts == [("attributed", "h2")]


def test_with_no_priority_it_looks_like_a_starved_agent_and_is_not_named(monkeypatch):
    frozen = beside_a_hang(monkeypatch, fault("host_freeze", "h3", at_s=22), False)
    monkeypatch.undo()
    assert frozen == beside_a_hang(monkeypatch, blind("h3", 22, 300), False)
    assert frozen[1][0] == [("attributed", "h2")]


def test_coordinators_that_return_after_two_hosts_were_suspended_name_nobody(monkeypatch):
    stall_agents(monkeypatch)
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    (crash,), *runs, tables = next(v for k, v in SUSPENDED.items() if k.startswith("two hosts"))
    scenarios = (scene(crash | {"for_s": 14}, *own, **tables) for own in runs)
    (_, ours), (_, theirs) = map(seen_by_agents, scenarios)
    assert ours == theirs and ours[0] == [("unattributed",)]


@pytest.mark.usefixtures("probes_pass")
def test_nor_between_a_flow_that_is_dropped_uncounted_and_a_dead_receiver(monkeypatch):
    monkeypatch.setattr(Traffic, "look", lambda *_: None)
    dropped = fault("path_blackhole", "h0", "h1", one_way=True, at_s=5.1)
    job = {"tp": 1, "pp": 2, "dp": 1, "elastic": False}
    look_alike(
        [], [dropped], [dead_gpu("h1", 5.1)], {"job": job, "timing": STEPS, "duration_s": 66}
    )


def test_nor_between_a_hang_as_a_long_first_pass_begins_and_a_slow_pass():
    hung = fault("gpu_hang", "h0", on="launch")
    slow = fault("straggler", "h0", on="launch", factor=2.5)
    job, timing = FLAT | {"dp": 3, "elastic": False}, REAL | {"step_s": 30.0, "pass_s": 30.0}
    look_alike([], [hung], [slow], {"job": job, "timing": timing}, after(60))


def test_nor_between_a_hang_behind_a_storage_stall_and_a_wait_that_is_not_shown(monkeypatch):
    progress = Rank.progress

    def unshown(rank):
        at = progress(rank)
        return (
            replace(at, blocked_on="unknown", blocked_name="") if rank._process.host == "h1" else at
        )

    stall = fault("common_cause", "all", mode="storage_stall", at_s=2.4)
    tables = {"job": FLAT | {"dp": 3}, "timing": STEPS, "duration_s": 73}
    monkeypatch.setattr(Rank, "progress", unshown)
    look_alike([stall], [hang("h1", 12)], [], tables)


def test_nor_between_a_dead_port_with_no_counters_and_an_unused_one_beside_a_cut(monkeypatch):
    monkeypatch.setattr(Adapters, "counters", NoInventory.counters)
    unused = fault("benign_error", "spare0", code="unused_port_down", at_s=10)
    cut = fault("path_blackhole", "h0", "spare0", at_s=10)
    job, timing = FLAT | {"dp": 2, "spares": 1, "elastic": False}, STEPS | {"resync_s": 120.0}
    tables = {"job": job, "timing": timing, "duration_s": 71}
    look_alike(
        [fault("host_crash", "h1")], [fault("nic_down", "spare0", at_s=10)], [unused, cut], tables
    )


def test_nor_between_a_spare_that_is_cut_off_just_before_its_plan_and_just_after():
    """Its next heartbeat is not yet due. Each fault gets a plan, and the cut a true verdict."""
    cuts = (fault("switch_down", "spare0", at_s=at_s) for at_s in (2.9, 2.99, 3.2))
    scenarios = [
        scene(cut, fault("gpu_fatal", "h1", at_s=3.0), job=FLAT | {"dp": 3}) for cut in cuts
    ]
    sooner, before, after = (
        true_answers(Run(each, play(each).observer.history)) for each in scenarios
    )
    assert sooner == before == after
    assert before[0] == [("attributed", "h1"), ("attributed", "spare0")] and len(before[1]) == 2


def test_nor_between_two_wrong_members_and_one_but_for_the_names_of_a_new_operation():
    tables = {"job": FLAT | {"dp": 3, "elastic": False}, "policy": {"observe_only": True}}
    two = (fault("collective_mismatch", host, id=host, on="launch") for host in ("h0", "h1"))
    one = fault("collective_mismatch", "h2", on="launch")
    ours, theirs = (str(seen_by_agents(scene(*own, **tables), after(5))) for own in (two, [one]))
    assert ours != theirs
    swapped = "allgather".join(x.replace("allgather", "allreduce") for x in ours.split("allreduce"))
    assert swapped == theirs


def test_a_host_that_slows_down_as_its_agent_sleeps_looks_frozen_until_it_sits_out(monkeypatch):
    stall_agents(monkeypatch)
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    when = {"at_s": 30.5, "for_s": 19}
    frozen = [fault("host_freeze", "h1", **when)]
    slow = [fault("reporter_crash", "h1", stand_in=False, **when), fault("straggler", "h1", **when)]
    timing = {"step_s": 10.0, "collective_timeout_s": 600.0}
    tables = {"job": FLAT, "timing": timing, "duration_s": 85}
    run = Run(scenario := scene(*slow, **tables), play(scenario).observer.history)
    (sit_out,) = (each for each in run.decisions if isinstance(each.record, SitOut))
    look_alike(
        [], frozen, slow, tables, lambda w: w.scheduler.now_s > run.zero_s + sit_out.at_s - 0.5
    )


@open_bug("its next heartbeat is not yet due")
def test_a_spare_that_is_cut_off_just_before_its_plan_costs_no_second_restart():
    faults = fault("switch_down", "spare0", at_s=2.9), fault("gpu_fatal", "h1", at_s=3.0)
    scenario = scene(*faults, job=FLAT | {"dp": 3})
    assert len(Run(scenario, play(scenario).observer.history).plans) == 1
