"""All of a host's processes freeze, and its kernel answers, as if only its agent were starved."""

import pytest

from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.physical.physics import Physics
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene

LIMIT_S = 10.0
CRASH = fault("rank_crash", "h2", at_s=6)


@pytest.fixture(autouse=True)
def kernels_answer(monkeypatch):
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)


def played(*faults, pp=2, dp=3, spares=6, timeout_s=LIMIT_S, duration_s=38):
    scenario = scene(
        *faults,
        job={"tp": 1, "pp": pp, "dp": dp, "ranks_per_host": 1, "spares": spares},
        timing={"step_s": 2.0, "resync_s": 4.0, "collective_timeout_s": timeout_s},
        duration_s=duration_s,
    )
    return Run(scenario, run(scenario))


def play(*faults, **how):
    job = played(*faults, **how)
    # Only a host whose kernel is silent is due an early verdict.
    assert [each for each in violations(job) if not each.startswith("origin")] == []
    assert len(job.steps[-1].members) == job.job.dp
    assert all(p.scope == "partial" for _, p in job.plans)
    return job


def freeze(host, **when):
    return fault("host_freeze", host, id=f"freeze{when.get('at_s', '')}", **when)


def after_the_plan(host, delay_s):
    return freeze(host, on="plan", of="rank_crash", delay_s=delay_s)


@pytest.mark.parametrize("pp", [1, 2])
def test_one_that_freezes_as_it_loads_is_replaced_at_the_stall_limit(pp):
    job = play(CRASH, after_the_plan("holder:h2", 1.0), pp=pp)
    hit, (finding,) = job.faults["freeze"], job.judgements[-1].verdict.findings
    assert (finding.hosts, finding.leads) == ((), hit.targets)
    assert len(job.plans) == 2 and LIMIT_S <= job.plans[1][0].at_s - hit.at_s < LIMIT_S + 3


def test_coordinators_that_restart_meanwhile_do_not_begin_that_wait_again():
    crashes = [
        fault("coord_crash", f"c{n}", id=f"c{n}", at_s=30 + 3 * n, for_s=1) for n in range(3)
    ]
    job = play(CRASH, after_the_plan("holder:h2", 1.0), *crashes, timeout_s=600.0, duration_s=75)
    assert job.plans[1][0].at_s - job.faults["freeze"].at_s < 56


@pytest.mark.parametrize("dp", [2, 3])
def test_a_whole_replica_is_named_if_the_others_had_waited_for_it_alone(dp):
    job = play(freeze("h1", at_s=6), pp=1, dp=dp)
    assert [each.verdict.hosts for each in job.judgements] == [("h1",)]


@pytest.mark.parametrize(
    ("dp", "other"),
    [
        (2, fault("collective_mismatch", "h0", at_s=11, for_s=2)),
        (3, fault("slow_link", "h0", at_s=11, factor=70.0)),
    ],
)
def test_but_only_replaced_if_they_would_have_waited_anyway(dp, other):
    job = played(freeze("h1", at_s=11), other, pp=1, dp=dp, timeout_s=40.0, duration_s=60)
    assert "h1" not in {host for each in job.judgements for host in each.verdict.hosts}
    assert "h1" not in {*job.state.places, *job.state.aside, *job.state.strikes}


def test_it_is_not_called_flaky_for_sitting_out_again_and_again():
    freezes = (freeze("h1", at_s=6 + 135 * n, for_s=7) for n in range(4))
    job = play(*freezes, pp=1, spares=1, duration_s=440)
    assert len(job.views) > 8 and job.judgements == []


def test_with_no_spare_its_replica_starts_again_once_it_is_heard():
    frozen = after_the_plan("h2", 1.0) | {"for_s": 20}
    job = play(CRASH, frozen, pp=1, spares=0, duration_s=44)
    assert [plan.moves for _, plan in job.plans] == [{}, {2: ""}, {2: "h2"}]


def test_a_joiner_that_stands_by_does_not_keep_its_replica_in_the_view():
    job = play(CRASH, after_the_plan("h0", 3.9), pp=1)
    assert len(job.plans) == 2 and "h0" not in job.state.places


def test_one_whose_agent_is_dead_and_whose_rank_hangs_as_it_loads_goes_at_its_deadline():
    when = {"on": "resync", "of": "rank_crash", "delay_s": 0.5}
    dead = fault("reporter_crash", "holder:h2", stand_in=False, for_s=999, **when)
    job = played(CRASH, dead, fault("gpu_hang", "holder:h2", **when), duration_s=48)
    assert job.plans[-1][0].at_s - job.faults["gpu_hang"].at_s < 2 * (4.0 + LIMIT_S) + 2
    assert len(job.steps[-1].members) == 3


def test_one_that_freezes_in_a_full_restart_is_timed_from_its_silence():
    fatal = fault("gpu_fatal", "h0", "h1", "h2", at_s=6)
    frozen = freeze("holder:h0", on="plan", of="gpu_fatal", delay_s=5.6)
    job = played(fatal, frozen, pp=1, timeout_s=600.0, duration_s=76)
    assert job.plans[1][0].at_s - job.faults["freeze"].at_s < 56
