"""Slow links from end to end, in virtual time. Every check of the simulator must hold."""

import pytest

from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import run
from tests.pool.test_diagnosis import outcomes, play, states
from tests.virtual.scenes import fault, scene

REAL = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 30.0, "pass_s": 2.5}
JOB = {"tp": 1, "pp": 2, "dp": 3, "ranks_per_host": 1, "hosts": 6, "hosts_per_rack": 2}


def slowed(target, *more, duration_s=150, timing=REAL, job=(), **how):
    link = fault("slow_link", target, **{"at_s": 41} | how)
    return play(link, *more, duration_s=duration_s, timing=timing, job=JOB | dict(job))


def verdicts(job):
    return [(each.verdict.hosts, each.verdict.switches) for each in job.judgements]


@pytest.mark.parametrize("shape", [{}, {"pp": 1, "dp": 6}], ids=["twin groups", "one group"])
def test_a_port_at_a_quarter_of_its_speed_is_named_in_a_minute_and_fails_its_test(shape):
    job = slowed("h3", job=shape | {"spares": 4})
    assert verdicts(job) == [(("h3",), ())] and job.judgements[0].at_s < 41 + 60
    assert (len(job.plans), outcomes(job, "h3")[-1]) == (1, "failed")


def test_one_that_was_always_slow_shows_beside_its_twin_groups():
    assert verdicts(slowed("h3", at_s=None, on="launch", duration_s=100)) == [(("h3",), ())]


@pytest.mark.parametrize(("for_s", "state"), [(None, "fenced"), (80, "probation")])
def test_a_slow_racks_hosts_are_not_tested_and_return_only_once_it_is_quick(for_s, state):
    job = slowed("rack1", for_s=for_s, duration_s=160)
    assert verdicts(job) == [(("h2", "h3"), ("rack1",))]
    assert states(job, "h2", "h3") == [state] * 2 and not job.state.strikes


@pytest.mark.parametrize(
    "tables",
    [{"timing": REAL | {"resync_s": 400.0}}, {"job": {"spares": 0}}, {"job": {"elastic": False}}],
    ids=["a swap costs more", "no spare", "an unchanged script"],
)
def test_one_that_is_kept_closes_when_it_mends(tables):
    job = slowed("h3", factor=8.0 if "job" in tables else 4.0, for_s=80, duration_s=170, **tables)
    assert (verdicts(job), job.plans) == ([(("h3",), ())], [])
    assert job.state.incidents[0].closing.how == "resumed"


def test_coordinators_that_start_after_the_verdict_swap_it_once_a_spare_comes():
    crashes = [
        fault("coord_crash", f"c{n}", id=f"c{n}", at_s=95 + 8 * n, for_s=1) for n in range(3)
    ]
    spares = {"pp": 1, "dp": 6, "spares": 0, "spare_arrivals": [{"at_s": 130, "count": 1}]}
    job = slowed("h3", *crashes, job=spares, duration_s=230)
    assert (len(job.judgements), [plan.moves for _, plan in job.plans]) == (1, [{3: "spare0"}])


def test_congestion_that_all_share_names_nobody():
    assert verdicts(slowed("all")) == []


def test_slow_compute_is_no_slow_link():
    job = play(fault("straggler", "h3", at_s=41), duration_s=240, timing=REAL, job=JOB)
    assert [each.verdict.findings[0].rule for each in job.judgements] == ["slow_host"]


@pytest.mark.parametrize("target", ["rack1", "h3"])
def test_a_port_is_not_told_from_its_switch_while_no_other_host_there_can_be_timed(target):
    job = slowed(
        target,
        fault("host_crash", "h2", id="mate", at_s=1),
        at_s=111,
        duration_s=200,
        job={"pp": 1, "dp": 6},
    )
    slow = job.judgements[-1].verdict
    assert (slow.outcome, slow.hosts, slow.switches) == ("ambiguous", ("h3",), ("rack1",))
    assert job.state.aside["h3"].standing == "absent"


def test_a_link_that_makes_ranks_time_out_gets_no_other_host_named():
    job = {"tp": 1, "pp": 6, "dp": 2, "ranks_per_host": 1, "hosts": 12, "elastic": False}
    timing = {"step_s": 0.5, "collective_timeout_s": 2.0}
    scenario = scene(
        fault("slow_link", "h7", at_s=5, factor=141.0), job=job, timing=timing, duration_s=16
    )
    named = {host for hosts, _ in verdicts(Run(scenario, run(scenario))) for host in hosts}
    assert named <= {"h7"}
