"""Starving agents or coordinators may cost time, but never a wrong name or a needless sit-out."""

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import Handshake
from firstfault.agent.core.probes import Prober
from firstfault.agent.core.stillness import Pauses
from firstfault.job.spec import CAUTIOUS_TIMING
from firstfault.observe.roster import Roster
from firstfault.records import SitOut
from firstfault.sim.checker.run import Run
from firstfault.sim.history import Started
from firstfault.sim.physical.physics import Physics
from firstfault.sim.virtual.run import play
from tests.virtual.scenes import fault, scene
from tests.virtual.starving import KINDS, drawn, starved, trial, wrong_answers

TIMING = {"step_s": 2.0, "collective_timeout_s": 600.0, "resync_s": 30.0}


@pytest.mark.parametrize(("who", "seed"), [("agents", 0), ("agents", 1), ("both", 2)])
@pytest.mark.parametrize("kind", ["gpu_hang", "host_freeze"])
def test_a_late_agent_is_not_taken_for_the_host_that_the_job_waits_on(kind, who, seed):
    scenario = scene(fault(kind, "h3", at_s=20), timing=TIMING, duration_s=40)
    with starved(KINDS[who], 6.0, seed):
        assert wrong_answers(scenario) == []


def test_nor_for_one_side_of_a_cut():
    lag = {"for_s": 57.693, "lag_s": 23.848, "duplicate": 0.3, "reorder": True}
    faults = (
        fault("path_blackhole", "h1", "h2", at_s=0.18, step_phase="commit"),
        fault("telemetry_lag", "h1", at_s=12.3, **lag),
    )
    job = {
        "tp": 1,
        "pp": 4,
        "dp": 4,
        "ranks_per_host": 4,
        "hosts_per_rack": 2,
        "layout": "stage_major",
        "coordinators": 5,
        "elastic": True,
        "spares": 4,
    }
    pause = [
        {"kind": "evaluation", "every_steps": 3, "for_s": 70.0, "spread": 0.1, "declared": True}
    ]
    timing = {"step_s": 0.5, "collective_timeout_s": 600.0, "pass_s": 0.5, "resync_s": 60.0}
    scenario = scene(*faults, seed=24, job=job, timing=timing, pause=pause, duration_s=100)
    with starved(KINDS["both"], 10.0, 24, share=0.3):
        assert wrong_answers(scenario) == []


def test_coordinators_that_are_held_up_again_and_again_name_a_dead_host_in_time():
    stalls = [fault("coord_stall", "c0", "c1", "c2", at_s=s, for_s=2) for s in range(10, 66, 4)]
    scenario = scene(fault("host_crash", "h3", at_s=6), *stalls, timing=TIMING, duration_s=66)
    run = Run(scenario, play(scenario).observer.history)
    assert [each.verdict.hosts for each in run.judgements] == [("h3",)]


def test_so_they_do_if_the_agents_are_held_up_too_and_have_no_count():
    scenario = scene(fault("host_crash", "h3", at_s=20), timing=TIMING, duration_s=80)
    with starved(KINDS["both"], 1.5, seed=1):
        run = Run(scenario, play(scenario).observer.history)
    assert run.judgements[-1].verdict.hosts == ("h3",)  # the run ends 60 s after the fault


def test_agents_that_wake_as_ranks_give_up_do_not_take_their_hosts_to_have_paused():
    assert trial("attribution", 3091, is_long=True).endswith(": 0 []")


def test_a_dead_path_between_two_sleepers_does_not_restart_the_job():
    assert trial("everything", 2039).endswith(": 0 []")


def test_an_agent_that_sleeps_through_the_time_out_as_its_ranks_start_is_not_named():
    scenario, who, longest_s, share = drawn("attribution", 3072, is_long=True)
    with starved(KINDS[who], longest_s, 3072, share):
        run = Run(scenario, play(scenario).observer.history)
    findings = [finding for each in run.judgements for finding in each.verdict.findings]
    assert [each.leads for each in findings if each.rule == "mute_host"] == [("h2",)]
    assert not any(each.hosts for each in findings) and not run.state.standings.reasons
    # Its rank did keep its replica from starting, which the checker is not told.
    assert {
        replica for _, plan in run.plans if plan.scope == "partial" for replica in plan.replicas
    } == {0}


def test_nor_does_its_replica_sit_out_for_a_step_that_is_only_uneven():
    assert trial("attribution", 5011, is_long=True).endswith(": 0 []")


def test_its_replica_sits_out_and_restarts_only_while_it_has_yet_to_start_a_rank():
    scenario, who, longest_s, share = drawn("attribution", 3072, is_long=True)
    with starved(KINDS[who], longest_s, 3072, share):
        run = Run(scenario, play(scenario).observer.history)
    started_s = min(each.at_s for each in run.history.of(Started) if each.host == "h2") - run.zero_s
    acts = [made for made in run.decisions if isinstance(made.record, SitOut)]
    acts += [made for made, plan in run.plans if plan.scope == "partial"]
    assert len(acts) == 2 and all(made.at_s < started_s for made in acts)


def frozen_as_it_starts(monkeypatch, spares):
    """A replacement's host. Only its processes stop, so it leaves what a sleeping agent does."""
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    scenario = scene(
        fault("rank_crash", "h3", id="crash"),
        fault("host_freeze", "holder:h3", on="resync", of="crash", for_s=20.0),
        job={"spares": spares},
        timing={"collective_timeout_s": 6.0, "resync_s": 3.0},
        duration_s=35,
    )
    run = Run(scenario, play(scenario).observer.history)
    return run, [each.verdict.findings[0] for each in run.judgements[1:]]


@pytest.mark.parametrize("spares", [0, 4])
def test_nor_is_a_host_that_froze_then_and_its_replica_trains_again(monkeypatch, spares):
    run, later = frozen_as_it_starts(monkeypatch, spares)
    assert [(each.hosts, len(each.leads)) for each in later] == [((), 1)]
    assert not (run.state.aside or run.state.view.parked or run.state.view.healing)


def test_it_is_named_if_no_load_could_have_silenced_its_stand_in(monkeypatch):
    hear = Roster.hear
    monkeypatch.setattr(
        Roster,
        "hear",
        lambda own, h, beat, *rest: hear(own, h, replace(beat, has_priority=True), *rest),
    )
    _, later = frozen_as_it_starts(monkeypatch, spares=4)
    assert [(each.outcome, len(each.hosts)) for each in later] == [("attributed", 1)]


def probed(is_missed, kernel_runs_until_s):
    """The results after 5 s of probing a host whose agent answers nothing."""
    out = []
    prober = Prober(Pauses(), out)
    prober.timing = CAUTIOUS_TIMING
    for now_s in (tick / 8 for tick in range(40)):
        prober.ask("h1", now_s, relay=is_missed)
        prober.tick(now_s)
        if Handshake("h1") in out and now_s < kernel_runs_until_s:
            prober.on_kernel_answer("h1", now_s)
        out.clear()
    return [(probe.result, probe.kernel_answers) for probe in prober.results(5.0)]


@pytest.mark.parametrize(
    ("is_missed", "kernel_runs_until_s", "results"),
    [
        (False, 9.0, []),
        (False, 0.0, [("silent", False)]),
        (True, 9.0, [("silent", True)]),
        (True, 2.0, [("silent", False)]),
    ],
)
def test_a_probe_fails_only_if_the_kernel_is_silent_too(is_missed, kernel_runs_until_s, results):
    assert probed(is_missed, kernel_runs_until_s) == results


def test_a_return_is_reported_to_have_lasted_though_the_kernel_answered_before_its_agent():
    out, told = [], []
    prober = Prober(Pauses(), out)
    for now_s in (tick / 8 for tick in range(120)):
        prober.ask("h1", now_s)
        reports = prober.tick(now_s)
        if now_s == 10:
            reports |= prober.on_kernel_answer("h1", now_s)
        elif now_s > 10.5:
            reports |= prober.on_response("h1", "answered", now_s)
        told += prober.results(now_s) if reports else ()
    assert told[-1].recovering and told[-1].for_s >= prober.timing.settle_s
