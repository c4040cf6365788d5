"""Failures that the fuzzer found. Each file under regressions/ says what went wrong in `about`."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from firstfault import records
from firstfault.attribution import controls
from firstfault.config.loading import read_toml, validate
from firstfault.recovery import retries
from firstfault.sim.checker import violations
from firstfault.sim.checker.deadline import DEADLINE_S, delays_s
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.stops import only_the_stopped_are_dropped
from firstfault.sim.fuzz.trial import score, trial
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, outcome_of, scene

REGRESSIONS = Path(__file__).parent / "regressions"
# Known issues: each has one fault that is named after the deadline, and no later than this.
NAMED_LATE_S = {
    "gpu-dies-as-it-waits-for-a-dead-host": 63,
    "gpu-dies-as-it-waits-for-a-hung-rank": 71,
    "hang-among-four-faults": 68,
    "hang-as-a-long-first-pass-begins": 81,
    "mismatch-in-a-storage-stall": 163,
}


def violations_of(path):
    """Judged as a drawn run is: every check, the deadline, and training once it has settled."""
    return score("attribution", path.stem, read_toml(path)).violations


def test_a_rank_that_hangs_while_a_full_restart_loads_is_named():
    scenario = scene(
        fault("common_cause", "all", id="all", mode="raise"),
        fault("gpu_hang", "h3", on="resync", of="all"),
        duration_s=40,
        expect={"final_replicas": 4, "incident": [{"faults": ["gpu_hang"], "accept": ["root:h3"]}]},
    )
    assert outcome_of(scenario).violations == []


@pytest.mark.parametrize("delay_s", [1.7, 1.9, 2.1])
def test_a_rank_that_hangs_while_it_waits_to_be_admitted_is_named(delay_s):
    scenario = scene(
        fault("gpu_fatal", "h3"),
        fault("gpu_hang", "holder:h3", on="resync", of="gpu_fatal", delay_s=delay_s),
        job={"spares": 4},
        timing={"resync_s": 2.0},
        duration_s=20,
        expect={"plans": [2, 2], "full_restarts": [0, 0], "final_replicas": 4},
    )
    outcome = outcome_of(scenario)
    assert outcome.violations == []
    assert [verdict.hosts for verdict in outcome.verdicts] == [["h3"], ["spare1"]]


def test_the_checkpoint_store_fences_a_zombie_although_its_usual_writer_is_dead():
    scenario = scene(
        fault("gpu_fatal", "h3"),
        fault("host_crash", "h0"),
        fault("stale_rejoin", "h3", on="resync", of="gpu_fatal", actions=["commit_step"]),
        job={"spares": 4},
        expect={"final_replicas": 4},
    )
    assert outcome_of(scenario).violations == []


def test_a_refill_does_not_move_a_host_from_under_a_replica_that_it_leaves_running():
    shape = {"tp": 1, "pp": 4, "dp": 3, "ranks_per_host": 2, "layout": "stage_major"}
    scenario = scene(
        fault("switch_down", "h4", "h5", at_s=2.259),
        fault("host_freeze", "h1", on="plan", of="switch_down", delay_s=2.559),
        job={**shape, "spares": 1, "spare_arrivals": [{"at_s": 15.163, "count": 7}]},
        timing={"step_s": 1.0, "collective_timeout_s": 4.0, "resync_s": 3.0},
        policy={"swap": "root"},
        duration_s=60,
        expect={"final_replicas": 3},
    )
    assert outcome_of(scenario).violations == []


def test_a_one_host_replica_that_hangs_while_it_heals_is_not_restarted_for_ever():
    scenario = scene(
        fault("gpu_fatal", "h1"),
        fault("gpu_hang", "holder:h1", on="resync", of="gpu_fatal"),
        job={"tp": 2, "pp": 1, "dp": 4, "ranks_per_host": 2, "spares": 2},
        duration_s=30,
        expect={"plans": [2, 2], "final_replicas": 4},
    )
    assert outcome_of(scenario).violations == []


@pytest.mark.parametrize("path", sorted(REGRESSIONS.glob("*.toml")), ids=lambda path: path.stem)
def test_a_drawn_run_that_once_failed(path, monkeypatch):
    monkeypatch.setattr("firstfault.sim.fuzz.trial.delays_s", timed := Mock(wraps=delays_s))
    result = score("attribution", path.stem, read_toml(path))
    if path.stem in NAMED_LATE_S:
        assert [text.partition(":")[0] for text in result.violations] == ["deadline"]
        assert DEADLINE_S < result.slowest_s <= NAMED_LATE_S[path.stem]
        (played,) = timed.call_args.args
        late = next(played.faults[name] for name, s in delays_s(played) if s > DEADLINE_S)
        # There the dead host's verdict, which came sooner, still awaits its plan.
        since_s = 0.0 if path.stem == "gpu-dies-as-it-waits-for-a-dead-host" else late.at_s
        first_s = next(each.at_s for each in played.judgements if each.at_s >= since_s)
        first_pass_s = played.scenario.timing.step_s * (late.fault.on == "launch")
        assert first_s - late.at_s <= DEADLINE_S + first_pass_s  # its stall has some verdict
        pytest.xfail("a known issue")
    assert result.violations == []


@pytest.mark.parametrize(
    ("mode", "seed"),
    [("everything", 12500298), ("everything", 12500320), ("attribution", 12400780)],
)
def test_a_seed_that_once_failed(mode, seed):
    assert not trial(mode, seed).violations


def test_a_suspicion_that_comes_to_nothing_does_not_keep_a_replica_out_for_ever(monkeypatch):
    monkeypatch.setattr(controls.Controls, "twin_ahead", lambda *_: None)
    assert violations_of(REGRESSIONS / "raise-beside-a-hung-rank-sitting-out.toml") == []


def held_for_one_batch(*hosts):
    """Each fails in the step after the last, in which it is dealt the batch that was lost."""
    crashes = (
        fault("rank_crash", host, id=host, cause="exception", at_s=9 + 4 * n)
        for n, host in enumerate(hosts)
    )
    timing = {"step_s": 4.0, "collective_timeout_s": 60.0, "resync_s": 15.0}
    job = {"tp": 1, "pp": 1, "dp": 5, "spares": 3}
    scenario = scene(*crashes, job=job, timing=timing, operator_resumes=True, duration_s=90)
    played = Run(scenario, run(scenario))
    assert any(isinstance(each.record, records.Resume) for each in played.decisions)
    return [text for text in violations(played) if text.startswith("held:")]


def test_a_job_that_is_held_at_the_second_like_error_fails_its_run(monkeypatch):
    assert held_for_one_batch("h4", "h0", "h1") == []
    monkeypatch.setattr(retries, "MAX_REPEATS", 1)
    assert held_for_one_batch("h4", "h0")[0].startswith("held: the job needed `resume`")


def test_restarting_both_sides_of_a_mismatch_is_needless_if_a_third_replica_can_be_seen():
    scenario = validate(
        read_toml(REGRESSIONS / "mismatch-whose-third-member-is-blind.toml"), Scenario
    )
    judged = Run(scenario, run(scenario))
    judged.faults = {
        n: hit for n, hit in judged.faults.items() if hit.fault.kind != "reporter_crash"
    }
    (needless,) = only_the_stopped_are_dropped(judged)
    assert needless.startswith("replica 3 was restarted")


def test_a_verdict_that_names_the_root_closes_the_held_one_that_suspected_others_too():
    scenario = validate(read_toml(REGRESSIONS / "held-suspects-and-then-a-record.toml"), Scenario)
    state = Run(scenario, run(scenario)).state
    assert state.incidents[1].closing.reason == "incident 3 names its root"
    # h11 still enters the wrong operation, which its diagnosis shows. h8 and h10 are in service.
    assert (list(state.aside), state.held()) == (["h3", "h11"], [])


def test_status_of_an_unchanged_script_goes_by_its_true_step_and_not_the_told_one():
    timing = {"step_s": 1.0, "told_step_s": 20.0, "collective_timeout_s": 600.0}
    hang = fault("gpu_hang", "h3", at_s=6.0)
    outcome = outcome_of(scene(hang, job={"elastic": False}, timing=timing, duration_s=40))
    assert [text for text in outcome.violations if text.startswith("status:")] == []
