import os
import subprocess
import sys
from itertools import pairwise
from pathlib import Path

import pytest

from firstfault.agent.core.agent import Agent
from firstfault.job.spec import MAX_STALL_LIMIT_S
from firstfault.sim.virtual.ground import Cores
from firstfault.sim.virtual.run import digest, run
from tests.virtual.scenes import fault, outcome_of, scene

ROOT = Path(__file__).parents[2]


def eventful(seed):
    return scene(
        fault("host_crash", "h3", id="host", storm=True, for_s=5),
        fault("coord_crash", "leader", on="verdict", of="host", disk="corrupt", for_s=1),
        fault("telemetry_lag", "h0..h2", lag_s=0.4, duplicate=0.5, reorder=True),
        seed=seed,
        clock={"skew_ms": 50},
        storm={"events": 500, "burst_share": 1.0, "burst_s": 1},
        network={"loss": 0.01, "duplicate": 0.05, "reorder": 0.1},
    )


def test_a_seed_repeats_exactly_under_any_hash_seed():
    program = f"from {__name__} import *; print(digest(run(eventful(7))))"
    elsewhere = {
        subprocess.check_output(
            [sys.executable, "-c", program], cwd=ROOT, text=True,
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
        ).strip()
        for hash_seed in ("1", "2")
    }  # fmt: skip
    assert elsewhere == {digest(run(eventful(7)))}
    assert digest(run(eventful(8))) not in elsewhere


def hang_under_a_long_time_out(duration_s, **job):
    timing = {"step_s": 2.0, "collective_timeout_s": 600.0}
    scenario = scene(fault("gpu_hang", "h3"), job=job, timing=timing, duration_s=duration_s)
    outcome = outcome_of(scenario)
    (verdict,), (plan,) = outcome.verdicts, outcome.plans
    assert outcome.violations == []
    assert verdict.hosts == ["h3"] and verdict.at_s - outcome.faults[0].at_s < 60
    assert outcome.final.replicas == 4
    return verdict, plan


def test_a_hung_replica_is_swapped_at_the_stall_limit_while_spares_are_idle():
    verdict, plan = hang_under_a_long_time_out(90)
    assert plan.scope == "partial" and verdict.at_s <= 1 + 15  # it hung at 1 s
    assert 1 + MAX_STALL_LIMIT_S - 1 < plan.at_s < 1 + MAX_STALL_LIMIT_S + 0.6  # from its last move


def test_a_plan_that_rolls_back_waits_for_the_time_out_but_the_verdict_does_not():
    _, plan = hang_under_a_long_time_out(640, elastic=False)
    assert plan.scope == "full" and plan.at_s >= 600


def test_replicas_cut_off_from_management_hear_of_views_from_the_one_that_sits_out():
    scenario = scene(
        fault("mgmt_partition", "h0..h3"), fault("gpu_hang", "h5", at_s=10.0, for_s=4.0),
        job={"dp": 3}, timing={"collective_timeout_s": 600.0}, duration_s=30,
    )  # fmt: skip
    outcome = outcome_of(scenario)
    assert (outcome.violations, outcome.plans) == ([], [])
    assert 2 in outcome.step_members and outcome.step_members[-1] == 3
    assert outcome.steps_at_s[-1] > 29


@pytest.mark.parametrize("kind", ["nic_down", "host_freeze", "gpu_hang", "switch_down"])
def test_the_job_rides_out_a_pause_of_nine_tenths_of_the_time_out(kind):
    waits, sits_out = (
        outcome_of(scene(fault(kind, "h3", for_s=2.7), policy={"sit_out": on}))
        for on in (False, True)
    )
    assert max(later - earlier for earlier, later in pairwise(waits.steps_at_s)) > 2.2
    for outcome in (waits, sits_out):
        assert (outcome.violations, outcome.verdicts, outcome.plans) == ([], [], [])
        assert outcome.final.replicas == 4


def test_a_host_that_reboots_at_once_cannot_resume_its_ranks():
    outcome = outcome_of(scene(fault("host_crash", "h3", for_s=0.2)))
    assert outcome.violations == []
    assert [verdict.hosts for verdict in outcome.verdicts] == [["h3"]]
    assert outcome.restarts == {1: 1}


def test_a_fault_stays_with_its_host_and_meets_the_ranks_started_there():
    scenario = scene(
        fault("gpu_hang", "spare1", id="latent", at_s=0),
        fault("gpu_fatal", "h3"),
        job={"spares": 4},
        duration_s=25,
    )
    outcome = outcome_of(scenario)
    assert outcome.violations == []
    assert (outcome.restarts, outcome.final.replicas) == ({1: 2}, 4)
    assert "spare1" not in outcome.final.hosts


def test_a_core_that_raises_fails_the_run_with_its_traceback():
    class Brittle(Agent):
        def on_exit(self, *_):
            raise KeyError("planted")

    outcome = outcome_of(scene(fault("rank_crash", "h3")), Cores(agent=Brittle))
    assert any("KeyError: 'planted'" in violation for violation in outcome.violations)
