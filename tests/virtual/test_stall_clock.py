"""Every stall of 50 s has a verdict, and no plan comes sooner for it."""

import pytest

from firstfault.attribution import verifier
from firstfault.recovery.holds import Holds
from firstfault.sim.checker import verdicts
from firstfault.sim.checker.deadline import late_verdicts
from firstfault.sim.checker.run import Run
from firstfault.sim.fuzz.trial import trial
from firstfault.sim.virtual.run import play as play_world
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, outcome_of, scene
from tests.virtual.starving import KINDS, starved

REAL = {"step_s": 2.0, "collective_timeout_s": 600.0, "resync_s": 10.0}
JOB = {"tp": 1, "pp": 2, "dp": 2}


def play(*faults, duration_s=70, **job):
    outcome = outcome_of(scene(*faults, job=JOB | job, timing=REAL, duration_s=duration_s))
    assert outcome.violations == []
    return outcome


@pytest.mark.parametrize("kind", ["gpu_hang", "host_crash", "nic_down"])
def test_a_root_is_named_by_fifty_seconds_and_swapped_no_sooner_than_the_stall_limit(kind):
    outcome = play(fault(kind, "h3", at_s=5.0), duration_s=80)
    (verdict,), (plan,) = outcome.verdicts, outcome.plans
    assert (verdict.hosts, verdict.claim) == (["h3"], "origin")
    assert verdict.at_s <= 5 + 50 and plan.at_s >= 5 + 49.5  # it last moved a pass earlier
    assert (verdict.fault_at_s is not None) == (kind == "gpu_hang")  # a host that is away waits


@pytest.mark.parametrize("elastic", [True, False])
def test_a_hang_whose_host_then_dies_is_one_stall(elastic):
    faults = fault("gpu_hang", "h3", at_s=5.0), fault("host_crash", "h3", at_s=40.0)
    first, *later = play(*faults, duration_s=100, elastic=elastic).verdicts
    assert first.hosts == ["h3"] and first.at_s <= (5 + 15 if elastic else 40 + 6)
    # One that was named for its hang is named again once it is shown to be gone.
    assert [each.hosts for each in later] == [["h3"]] * elastic
    assert not later or first.closed == "replaced"


def test_a_stop_that_ends_between_its_verdict_and_the_stall_limit_costs_nothing():
    outcome = play(fault("host_freeze", "h3", at_s=5.0, for_s=49.5))
    assert [(each.hosts, each.closed) for each in outcome.verdicts] == [(["h3"], "resumed")]
    assert (outcome.plans, outcome.final.aside, outcome.final.replicas) == ([], [], 2)


def test_a_declared_pause_does_not_count():
    pause = {"kind": "evaluation", "every_steps": 3, "for_s": 70.0, "declared": True, "replica": 1}
    outcome = outcome_of(scene(job=JOB, timing=REAL, pause=[pause], duration_s=78))
    assert outcome.verdicts == []


def test_a_wait_for_a_file_names_nobody_and_gets_the_time_out():
    outcome = play(fault("storage_wait", "h3", at_s=5.0, for_s=70), duration_s=90)
    (verdict,) = outcome.verdicts
    assert (verdict.outcome, verdict.claim, verdict.closed) == ("unattributed", None, "resumed")
    assert (verdict.ranks, outcome.plans, outcome.final.replicas) == ([3], [], 2)


@pytest.mark.parametrize("elastic", [True, False])
def test_a_host_whose_own_mount_is_stuck_is_named(elastic):
    stuck = fault("storage_wait", "h3", at_s=5.0, own_mount=True)
    outcome = play(stuck, duration_s=75, elastic=elastic)
    (verdict,) = outcome.verdicts
    assert (verdict.hosts, verdict.claim) == (["h3"], "origin") and 5 + 49 < verdict.at_s < 5 + 52
    assert [each.at_s < 5 + 53 for each in outcome.plans] == [True] * elastic


def test_a_host_that_alone_is_still_within_an_allowance_is_only_a_lead_in_status(host="h3"):
    raised = fault("common_cause", "all", mode="raise")
    hang = fault("gpu_hang", host, on="resync", of="common_cause")
    timing = REAL | {"resync_s": 40.0}
    world = play_world(scene(raised, hang, job=JOB, timing=timing, duration_s=58))
    leader = world.coordinators["c0"]
    suspects = leader.process.core.live(leader.now()).suspects
    assert [each.hosts for each in suspects] == [(host,)] and "allowed" in suspects[0].because
    assert (len(world.state.incidents), len(world.state.plans)) == (1, 1)  # those of the error


@pytest.mark.parametrize("seed", range(3))
def test_a_fixed_batch_of_waits_for_a_file_names_nobody(seed):
    assert trial("storage", seed).violations == []


@pytest.mark.parametrize("crashed", [(), ("h0",), ("h3",)])
def test_the_checker_catches_a_plan_that_an_early_verdict_brought_forward(monkeypatch, crashed):
    monkeypatch.setattr(Holds, "is_early", lambda *_: False)
    hang_s = 45.0 if crashed else 5.0  # an earlier fault, long mended, excuses nothing
    crashes = (fault("rank_crash", host) for host in crashed)
    hang = fault("gpu_hang", "holder:h3", at_s=hang_s)
    outcome = outcome_of(scene(*crashes, hang, job=JOB, timing=REAL, duration_s=hang_s + 25))
    assert any(text.startswith("early:") for text in outcome.violations)


def test_the_checker_catches_an_early_verdict_on_a_rank_that_had_only_just_stopped(monkeypatch):
    monkeypatch.setattr("firstfault.attribution.facts.MIN_STOP_S", 2.0)
    monkeypatch.setitem(verifier._EARLY_LIMITS_S, "stop", 2.0)
    hang = fault("gpu_hang", "h3", at_s=5.0, for_s=7.0)
    outcome = outcome_of(scene(hang, job=JOB, timing=REAL, duration_s=16))
    assert any("blames h3" in text for text in outcome.violations)


def test_the_checker_catches_a_fault_on_a_sound_host(monkeypatch):
    scenario = scene(fault("rank_crash", "h3"), duration_s=4)
    seen = Run(scenario, run(scenario))
    assert not list(verdicts.no_sound_host_is_convicted(seen))
    monkeypatch.setattr(verdicts, "faulty_hosts", lambda verdict: verdict.hosts)
    assert list(verdicts.no_sound_host_is_convicted(seen))


def test_a_pause_just_after_a_stall_has_ended_is_a_new_stall():
    stall = fault("common_cause", "all", mode="storage_stall", at_s=0.1, until={"on": "verdict"})
    stall["until"]["of"] = "common_cause"
    pause = {"kind": "evaluation", "every_steps": 10, "for_s": 3.0}
    timing = REAL | {"step_s": 0.2}
    outcome = outcome_of(scene(stall, job=JOB, timing=timing, pause=[pause], duration_s=58))
    assert [each.closed for each in outcome.verdicts] == ["resumed"]


def test_a_stall_whose_proof_the_verifier_rejects_still_gets_a_verdict(monkeypatch):
    monkeypatch.setattr(verifier, "objection", lambda finding, _: "planted" * bool(finding.hosts))
    mismatch = fault("collective_mismatch", "h2", at_s=1.0)
    (verdict,) = outcome_of(scene(mismatch, job={"dp": 2}, timing=REAL, duration_s=56)).verdicts
    assert verdict.outcome == "unattributed"


def test_a_control_that_is_out_of_sight_at_the_deadline_is_waited_for():
    hang, cut = fault("gpu_hang", "h1", at_s=5.0), {"at_s": 50.5, "for_s": 3.5, "stand_in": False}
    outcome = play(hang, fault("reporter_crash", "h0", "h2", **cut), pp=1, dp=3, duration_s=64)
    assert [each.hosts for each in outcome.verdicts] == [["h1"]]


def test_a_connection_that_backs_off_after_a_cut_is_no_stall_of_those_that_trained_on():
    pairs = ((near, far) for near in ("h0", "h1", "h2") for far in ("h3", "h4"))
    cuts = (fault("path_blackhole", *ends, id="".join(ends), at_s=5.0, for_s=70) for ends in pairs)
    job, timing = {"tp": 1, "pp": 1, "dp": 5, "spares": 0}, REAL | {"step_s": 4.0}
    scenario = scene(*cuts, job=job, timing=timing, network={"backoff": True}, duration_s=90)
    assert [each.hosts for each in outcome_of(scenario).verdicts] == [["h3", "h4"]]


def test_a_hang_is_named_in_time_by_coordinators_that_run_a_twentieth_of_the_time():
    job, timing = {"tp": 1, "pp": 1, "dp": 3}, REAL | {"resync_s": 30.0}
    scenario = scene(fault("gpu_hang", "h1", at_s=20), job=job, timing=timing, duration_s=85)
    with starved(KINDS["coordinators"], 6.0):
        assert not list(late_verdicts(Run(scenario, run(scenario))))
