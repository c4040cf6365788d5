"""Faults that leave the same reports as something else, and so get an answer that says so."""

from functools import cache

import pytest

from firstfault.agent.core.traffic import Traffic
from firstfault.sim.checker.run import Run
from firstfault.sim.physical.physics import Physics
from firstfault.sim.virtual.host import Kernel
from firstfault.sim.virtual.network import Network
from firstfault.sim.virtual.run import run
from tests.open_bugs import open_bug
from tests.virtual.scenes import fault, outcome_of, scene
from tests.virtual.test_innocents import REAL, answers, blind, hang_among_dead_agents


@pytest.fixture
def probes_pass(monkeypatch):
    probe = Network.probe

    def passing(*arguments):
        with monkeypatch.context() as patch:
            patch.setattr(Physics, "training_open", lambda *_: True)
            probe(*arguments)

    monkeypatch.setattr(Network, "probe", passing)


def test_a_path_that_drops_only_the_jobs_traffic_has_both_ends_named(probes_pass):
    scenario = scene(fault("path_blackhole", "h0", "h1", one_way=True), job={"dp": 1})
    assert answers(scenario)[0] == ("ambiguous", "h0", "h1")


def test_a_dead_path_that_no_probe_or_counter_shows_has_both_ends_named(probes_pass, monkeypatch):
    monkeypatch.setattr(Traffic, "look", lambda *_: None)
    scenario = scene(fault("path_blackhole", "h0", "h1", one_way=True), job={"dp": 1})
    assert answers(scenario)[0] == ("ambiguous", "h0", "h1")


def test_so_has_one_in_a_collective_of_three_hosts(probes_pass, monkeypatch):
    monkeypatch.setattr(Traffic, "look", lambda *_: None)
    job = {"tp": 3, "pp": 1, "dp": 1, "ranks_per_host": 1}
    scenario = scene(fault("path_blackhole", "h0", "h1", one_way=True), job=job)
    assert {"ambiguous", "h0", "h1"} <= {*answers(scenario)[0]}


def test_so_have_two_that_are_stuck_in_one_collective(probes_pass, monkeypatch):
    monkeypatch.setattr(Traffic, "look", lambda *_: None)
    job = {"tp": 4, "pp": 1, "dp": 1, "ranks_per_host": 1}
    paths = (fault("path_blackhole", "h0", host, id=host, one_way=True) for host in ("h1", "h2"))
    assert {"ambiguous", "h0", "h1", "h2"} <= {*answers(scene(*paths, job=job))[0]}


@pytest.mark.parametrize(
    ("job", "answer"),
    [
        ({"dp": 3, "elastic": False}, ("ambiguous", "h0", "h1", "h2")),
        ({"dp": 17, "elastic": False}, ("unattributed",)),
        ({"dp": 3}, ("unattributed",)),
    ],
    ids=["all restart anyway", "too many to list", "the others can train on"],
)
def test_nor_is_one_end_named_in_a_collective_across_replicas(
    probes_pass, monkeypatch, job, answer
):
    monkeypatch.setattr(Traffic, "look", lambda *_: None)
    dropped = fault("path_blackhole", "h0", "h1", one_way=True)
    scenario = scene(dropped, job={"tp": 1, "pp": 1} | job, policy={"sit_out": False})
    assert answers(scenario)[0] == answer


def bad_adapter(peers, for_s):
    paths = (fault("path_blackhole", h, "h1", id=h, at_s=5.0, for_s=for_s) for h in peers)
    job, timing = {"tp": 1, "pp": 1, "dp": 3}, REAL | {"step_s": 1.0}
    scenario = scene(*paths, job=job, timing=timing, duration_s=25)
    return Run(scenario, run(scenario))


def test_the_others_train_on_beside_an_adapter_that_drops_only_the_jobs_traffic(probes_pass):
    last = bad_adapter(("h0", "h2"), for_s=30).steps[-1]
    assert last.at_s > 20 and set(last.members) == {0, 2}


@pytest.mark.usefixtures("probes_pass")
def test_the_others_train_on_beside_one_path_that_drops_only_the_jobs_traffic():
    assert bad_adapter(("h0",), for_s=30).steps[-1].at_s > 20


def test_of_a_second_such_path_the_end_goes_that_the_first_had_too(probes_pass):
    times_s = {"h1": 5.0, "h2": 20.0}
    paths = (fault("path_blackhole", h, "h0", id=h, at_s=at_s) for h, at_s in times_s.items())
    job, timing = {"tp": 1, "pp": 1, "dp": 3}, REAL | {"step_s": 2.0}
    scenario = scene(*paths, job=job, timing=timing, duration_s=34)
    last = Run(scenario, run(scenario)).steps[-1]
    assert last.at_s > 30 and last.members == (2,)


def test_but_nobody_sits_out_for_a_brief_loss(probes_pass):
    assert {len(step.members) for step in bad_adapter(("h0", "h2"), for_s=2).steps} == {3}


@cache
def all_twins_hang():
    hangs = (fault("gpu_hang", host, id=host, at_s=5.0) for host in ("h1", "h3"))
    return answers(scene(*hangs, job={"dp": 2}))[0]


def test_all_twins_of_a_shard_that_hang_at_one_point_look_like_one_cause():
    assert all_twins_hang() == ("unattributed",)


@cache
def exception_beside_a_blind_twin():
    raised = fault("rank_crash", "h1", cause="exception", at_s=20.0)
    job = {"tp": 1, "pp": 1, "dp": 2}
    scenario = scene(blind("h0", 5, 100), raised, job=job, timing=REAL, duration_s=90)
    return outcome_of(scenario).verdicts[0]


def test_an_exception_whose_only_twin_is_blind_may_be_the_jobs():
    first = exception_beside_a_blind_twin()
    assert first.outcome == "unattributed" and 50 <= first.after_s <= 50.1  # the stall limit


def test_a_hang_among_blind_hosts_gets_a_verdict_in_time_that_names_nobody():
    (verdict,) = outcome_of(hang_among_dead_agents(stand_in=False)).verdicts
    assert verdict.outcome == "unattributed" and verdict.after_s <= 50 + 1  # it ends its pass


def test_a_hang_in_a_declared_pause_that_all_share_is_named_50_s_after_that_ends():
    scenario = scene(
        {"kind": "gpu_hang", "target": ["h3"], "after_step": 3, "delay_s": 1.0},
        timing={"step_s": 5.0, "collective_timeout_s": 600.0, "resync_s": 10.0},
        pause=[{"kind": "evaluation", "every_steps": 3, "for_s": 90.0, "declared": True}],
        duration_s=155,
    )
    (verdict,) = outcome_of(scenario).verdicts
    assert verdict.hosts == ["h3"] and verdict.at_s <= 10 + 90 + 51


def hang_in_a_long_pass():
    return scene(
        fault("gpu_hang", "h1", at_s=700.0),
        job={"pp": 1, "dp": 3},
        timing=REAL | {"step_s": 121.0, "pass_s": 55.0},
        duration_s=800,
    )


def test_a_hang_in_a_long_pass_is_named_once_that_has_taken_a_quarter_more():
    (verdict,) = outcome_of(hang_in_a_long_pass()).verdicts
    assert verdict.hosts == ["h1"] and verdict.after_s <= 1.25 * 55 + 5


def test_a_hang_is_named_in_time_though_a_sound_pass_takes_almost_as_long():
    assert outcome_of(hang_in_a_long_pass()).verdicts[0].after_s <= 60


def test_a_stalled_agent_with_no_stand_in_is_not_named_for_a_gpu_that_died_unseen(monkeypatch):
    monkeypatch.setattr(Kernel, "may_refuse", lambda *_: False)  # its socket is still open
    scenario = scene(
        blind("h1", 7.5, 40),
        fault("gpu_fatal", "h0", at_s=8.1, report_delay_s=40),
        job={"tp": 1, "pp": 3, "dp": 1},
        timing={"step_s": 1.0, "collective_timeout_s": 12.0},
        duration_s=24,
    )
    assert {"h0", "h1"} <= {*answers(scenario)[0]} and answers(scenario)[0][0] == "ambiguous"


@cache
def blind_stage_hangs():
    job = {"tp": 1, "pp": 4, "dp": 1, "elastic": False}
    scenario = scene(blind("h1", 0.1, 25), fault("gpu_hang", "h1", at_s=5.11), job=job)
    return answers(scenario)[0]


def test_a_blind_stage_that_hangs_is_named_with_the_gpus_that_wait_for_it():
    assert blind_stage_hangs() == ("ambiguous", "h0", "h1", "h2")


def blind_hang_in_long_steps(duration_s):
    return scene(
        blind("h1", 190, 250),
        fault("gpu_hang", "h1", at_s=226.0),
        job={"pp": 1, "elastic": False},
        timing=REAL | {"step_s": 45.0, "pass_s": 15.0},
        duration_s=duration_s,
    )


@pytest.mark.parametrize(
    ("step_s", "within_s"),
    [(18.0, 60), pytest.param(24.0, 60, marks=open_bug("it may be slow")), (24.0, 77), (45.0, 140)],
)
def test_a_blind_host_that_hangs_is_named_within_a_minute_or_three_steps(step_s, within_s):
    """Until then a slow host leaves the same evidence, as test_same_evidence.py shows."""
    hang_s = 5 * step_s + 1
    scenario = scene(
        blind("h1", 4 * step_s, 250),
        fault("gpu_hang", "h1", at_s=hang_s),
        job={"pp": 1, "elastic": False},
        timing=REAL | {"step_s": step_s, "pass_s": step_s / 3},
        duration_s=hang_s + within_s,
    )
    assert ("attributed", "h1") in answers(scenario)


def test_a_blind_host_that_hangs_in_long_steps_gets_a_verdict_once_the_job_has_stopped():
    verdicts = outcome_of(blind_hang_in_long_steps(duration_s=370)).verdicts
    assert verdicts[0].after_s <= 45 + 50  # the others miss it only at the end of their step
    first, named = verdicts
    assert first.outcome == "unattributed" and named.hosts == ["h1"]
    assert named.after_s <= 3 * 45 + 5  # until then, a sound host may be at work
