"""A benchmark's run lasts until its last fault has been recovered from, however slow it is."""

from collections import Counter

import pytest

from firstfault.config.loading import validate
from firstfault.sim.bench import job as bench
from firstfault.sim.bench import mix
from firstfault.sim.checker.run import Run
from firstfault.sim.goodput import Goodput, StepTime
from firstfault.sim.lost_time import Lag
from firstfault.sim.physical.injector import Injector
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import outcome_of


def drawn():
    return bench.with_faults({}, ["gpu_fatal", "gpu_hang"], 1, "none", seed=1)


def test_steps_that_take_longer_than_planned_cut_off_no_fault():
    tables = drawn()
    tables["fault"] = [each | {"storm": False} for each in tables["fault"]]  # which a run waits for
    outcome = outcome_of(validate(tables | {"timing": {"step_s": 1.5}}, Scenario))
    assert outcome.faults[-1].at_s > tables["duration_s"]
    assert (len(outcome.plans), outcome.final.replicas, outcome.violations) == (2, 4, [])


def test_it_does_not_wait_for_ever_for_a_job_that_has_stopped():
    injector = Injector(validate(drawn(), Scenario), stage=None)
    injector.stepped(1, 0.0)
    assert 10.0 < injector.end_s(10.0) < 200.0


def test_the_mix_has_each_kinds_share():
    assert Counter(mix.deal(40)) == {kind: 2 * share for kind, share in mix.SHARES.items()}
    assert Counter(mix.deal(3, ["gpu_fatal", "gpu_hang"])) == {"gpu_fatal": 2, "gpu_hang": 1}
    with pytest.raises(ValueError, match="the mix has only"):
        mix.deal(3, ["host_freeze"])


def test_goodput_at_a_fleets_rate_weighs_kinds_by_their_shares_and_not_by_their_counts():
    step = StepTime(plain_s=9.0, checks_s=0.5, unexplained_s=0.5)
    costs_s = {"gpu_fatal": [36.0], "gpu_hang": [70.0, 74.0, 72.0], "slow_link": [1000.0]}
    found = mix.estimate(step, costs_s)
    assert found.fault_s == pytest.approx((4 * 36 + 2 * 72) / 6)
    assert found.goodput == pytest.approx(0.9 * (1 - 5 * 48 / 3600))
    assert found.without_lateness == pytest.approx(found.goodput * 10 / 9.5)
    assert set(found.left_out) == set(mix.SHARES) - {"gpu_fatal", "gpu_hang"}


def test_the_faults_costs_add_up_to_the_runs_own_goodput():
    scenario = validate(drawn() | {"storm": {"events": 0}}, Scenario)
    judged = Run(scenario, run(scenario))
    goodput = Goodput(judged, Lag(judged))
    cost_s = sum(map(sum, bench.costs_s(judged, goodput).values()))
    calm_s = (len(judged.steps) - 1) * sum(goodput.step)
    assert cost_s > sum(goodput.step)
    assert goodput.share() == pytest.approx(
        goodput.step.plain_s / sum(goodput.step) * (1 - cost_s / calm_s), rel=0.02
    )


def test_a_drawn_switch_is_one_racks():
    base = {"job": {"dp": 8, "hosts_per_rack": 2}}
    scenario = validate(bench.with_faults(base, ["switch_down"], 1, "none", seed=1), Scenario)
    assert [len(scenario.racks[word]) for word in scenario.faults[0].target] == [2]
