"""Scenarios in which a sound host looks guilty. A blind host has neither agent nor stand-in."""

from functools import cache

import pytest

from firstfault.records import SitOut
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, outcome_of, scene

REAL = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 30.0}


def blind(host, at_s, for_s):
    return fault("reporter_crash", host, id=host, stand_in=False, at_s=at_s, for_s=for_s)


def answers(scenario):
    return [(each.outcome, *sorted(each.hosts)) for each in outcome_of(scenario).verdicts]


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize("dead", ["h0", "h2"])
def test_a_blind_stage_is_not_convicted_for_a_gpu_that_died_in_its_send_or_receive(dead, elastic):
    scenario = scene(
        blind("h1", 0.1, 25),
        fault("gpu_fatal", dead, at_s=5.11, report_delay_s=15),
        job={"tp": 1, "pp": 4, "dp": 1, "elastic": elastic, "spares": 4},
        duration_s=12,
    )
    assert answers(scenario)[0] == ("ambiguous", "h0", "h1", "h2")


@cache
def blind_at_half_speed(pp, dp, factor=2, duration_s=340):
    scenario = scene(
        blind("h1", 190, 250),
        fault("straggler", "h1", at_s=200, factor=factor, for_s=200),
        job={"pp": pp, "dp": dp, "elastic": False},
        timing=REAL | {"step_s": 45.0, "pass_s": 15.0},
        duration_s=duration_s,
    )
    return outcome_of(scenario)


@pytest.mark.parametrize(("pp", "dp"), [(1, 4), (2, 2)])
def test_a_blind_host_at_half_speed_in_long_passes_is_not_named(pp, dp):
    outcome = blind_at_half_speed(pp, dp)
    assert not outcome.plans and all("came with no fault" in each for each in outcome.violations)
    assert {(each.outcome, each.closed) for each in outcome.verdicts} <= {
        ("unattributed", "resumed")
    }


@pytest.mark.parametrize(("pp", "dp"), [(1, 4), (2, 2)])
def test_nor_does_it_get_any_verdict(pp, dp):
    assert blind_at_half_speed(pp, dp).verdicts == []


@pytest.mark.parametrize(("pp", "dp"), [(1, 4), (2, 2)])
@pytest.mark.parametrize("factor", [2.4, 3.0])
def test_nor_is_one_named_that_is_as_slow_as_a_sound_host_can_be(pp, dp, factor):
    outcome = blind_at_half_speed(pp, dp, factor, duration_s=420)
    assert not outcome.plans and not any(each.hosts for each in outcome.verdicts)


def outvoted():
    faults = (fault("collective_mismatch", host, id=host, on="launch") for host in ("h0", "h1"))
    job = {"tp": 1, "pp": 1, "dp": 3, "elastic": False, "spares": 6}
    return scene(*faults, job=job, duration_s=30)


def test_a_sound_member_is_not_outvoted_in_its_first_step():
    assert answers(outvoted())[0] == ("ambiguous", "h0", "h1", "h2")


def test_a_rank_that_waits_outside_any_operation_for_another_is_not_named():
    wait = {"kind": "loader", "every_steps": 4, "for_s": 70.0, "replica": 1}
    job = {"tp": 1, "pp": 1, "dp": 3, "elastic": False}
    scenario = scene(job=job, timing=REAL | {"step_s": 2.0}, pause=[wait], duration_s=70)
    assert answers(scenario) == [("unattributed",)]


def test_a_first_stage_that_waits_for_data_past_the_time_out_is_not_named():
    wait = {"kind": "loader", "every_steps": 10, "for_s": 5.0}
    scenario = scene(job={"tp": 1, "dp": 1, "elastic": False}, pause=[wait])
    assert set(answers(scenario)) == {("unattributed",)}


@pytest.mark.parametrize(
    ("pp", "dp", "rack", "at_s", "out"),
    [
        (1, 5, ["h0", "h1"], 5.0, {0, 1}),
        (2, 4, ["h0", "h1", "h2"], 5.0, {0, 1}),
        (3, 2, ["h0", "h1"], 5.9, {0}),
        (3, 2, ["h4", "h5"], 5.0, {1}),
    ],
)
def test_a_rack_that_loses_its_uplink_sits_out_and_is_named_whole(pp, dp, rack, at_s, out):
    hosts = [f"h{n}" for n in range(pp * dp)] + [f"spare{n}" for n in range(4)]
    paths = ((one, other) for one in rack for other in hosts if other not in rack)
    scenario = scene(
        *(fault("path_blackhole", *ends, id="".join(ends), at_s=at_s) for ends in paths),
        job={"tp": 1, "pp": pp, "dp": dp, "spares": 4},
        timing={"step_s": 2.0, "collective_timeout_s": 20.0, "resync_s": 3.0},
        duration_s=34,
    )
    judged = Run(scenario, run(scenario))
    sit_outs = (made.record for made in judged.decisions if isinstance(made.record, SitOut))
    assert {replica for each in sit_outs for replica in each.replicas} == out
    assert {host for each in judged.judgements for host in each.verdict.hosts} == set(rack)


@pytest.mark.parametrize("elastic", [True, False])
def test_idle_spares_do_not_outvote_most_of_the_job(elastic):
    paths = ((one, other) for one in ("h0", "h2") for other in ("h1", "spare0", "spare1"))
    scenario = scene(
        *(fault("path_blackhole", *ends, id="".join(ends), at_s=5.0) for ends in paths),
        job={"tp": 1, "pp": 1, "dp": 3, "elastic": elastic},
        timing={"step_s": 2.0, "collective_timeout_s": 20.0, "resync_s": 3.0},
        duration_s=34,
    )
    judged = Run(scenario, run(scenario))
    sit_outs = [made.record for made in judged.decisions if isinstance(made.record, SitOut)]
    assert [(each.replicas, each.upset) for each in sit_outs] == [((1,), "")] * elastic
    assert {host for each in judged.judgements for host in each.verdict.hosts} <= {"h1"}


def hang_among_dead_agents(stand_in):
    agents = (blind(host, 20, 170) | {"stand_in": stand_in} for host in ("h0", "h2", "h3"))
    hang = fault("gpu_hang", "h1", at_s=36.0)
    return scene(*agents, hang, job={"dp": 2}, timing=REAL, duration_s=96)


def test_a_hang_is_named_in_time_though_only_stand_ins_speak_for_the_others():
    assert answers(hang_among_dead_agents(stand_in=True)) == [("attributed", "h1")]


def test_a_lone_pipelines_wait_for_data_names_nobody():
    wait = {"kind": "loader", "every_steps": 10, "for_s": 70.0}
    job, timing = {"tp": 1, "pp": 4, "dp": 1, "elastic": False}, REAL | {"step_s": 2.0}
    scenario = scene(job=job, timing=timing, pause=[wait], duration_s=95)
    assert answers(scenario) == [("unattributed",)]


@pytest.mark.parametrize("cut_s", [20, 45])
def test_a_gpu_that_dies_just_after_a_path_has_healed_is_named_in_time(cut_s):
    scenario = scene(
        fault("path_blackhole", "h0", "h1", at_s=30.0, for_s=cut_s),
        fault("gpu_fatal", "h3", at_s=34.0 + cut_s, report_delay_s=300),
        job={"dp": 3, "elastic": False},
        timing=REAL,
        duration_s=100 + cut_s,
    )
    (verdict,) = outcome_of(scenario).verdicts
    assert verdict.hosts == ["h3"] and verdict.at_s - 34.0 - cut_s <= 60


def test_a_pause_short_of_the_limit_is_not_blamed_just_after_a_cut():
    scenario = scene(
        fault("mgmt_partition", "h3", at_s=10.0, for_s=70),
        fault("host_freeze", "h3", at_s=11.4, for_s=49.7),
        job={"elastic": False},
        timing=REAL | {"step_s": 2.0},
        duration_s=90,
    )
    outcome = outcome_of(scenario)
    assert not outcome.plans and {each.closed for each in outcome.verdicts} <= {"resumed"}
    assert {host for each in outcome.verdicts for host in each.hosts} <= {"h3"}


@cache
def verdicts_after_all_stood_still():
    scenario = scene(
        fault("host_crash", "h3", at_s=10.0),
        fault("host_freeze", "h0", "h1", "h2", at_s=30.0, for_s=52),
        fault("coord_stall", "c0", "c1", "c2", at_s=30.0, for_s=52),
        job={"tp": 1, "dp": 2, "ranks_per_host": 1},
        timing=REAL | {"step_s": 2.0},
        duration_s=125,
    )
    return outcome_of(scenario).verdicts


def test_time_for_which_every_machine_stood_still_is_all_that_delays_a_verdict():
    (verdict,) = (each for each in verdicts_after_all_stood_still() if each.hosts)
    assert verdict.hosts == ["h3"] and verdict.after_s <= 60 + 52


def test_and_none_that_names_nobody_comes_first():
    assert len(verdicts_after_all_stood_still()) == 1


def test_a_rank_that_waits_for_a_file_is_not_named_when_its_agent_dies():
    faults = fault("storage_wait", "h1", at_s=3.0), blind("h1", 56, 5)
    job, timing = {"tp": 1, "pp": 1, "dp": 2}, REAL | {"step_s": 1.0}
    assert answers(scene(*faults, job=job, timing=timing, duration_s=66)) == [("unattributed",)]


@pytest.mark.parametrize(("elastic", "pp", "dp"), [(True, 2, 2), (False, 1, 3)])
def test_a_dead_path_to_a_blind_host_has_both_ends_named_in_a_short_time_out(elastic, pp, dp):
    faults = blind("h1", 0.1, 100), fault("path_blackhole", "h0", "h1", at_s=3.0)
    job = {"tp": 1, "pp": pp, "dp": dp, "elastic": elastic, "coordinators": 1}
    assert answers(scene(*faults, job=job)) == [("ambiguous", "h0", "h1")]
