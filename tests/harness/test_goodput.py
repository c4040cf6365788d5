"""What `goodput` charges for rare work is what simulated ranks really spend on it."""

from functools import cache
from itertools import pairwise

import pytest

from firstfault.config.loading import validate
from firstfault.rank.numbers.review import PATROL_STEPS
from firstfault.sim.checker.run import Run
from firstfault.sim.goodput import goodput, step_time, witnesses
from firstfault.sim.lost_time import Lag, schedule, undisturbed_twin
from firstfault.sim.rank import costs
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

JOB = {"job": {"tp": 1, "pp": 1, "dp": 3, "coordinators": 1}, "timing": {"step_s": 2.0}}
DEAD_GPU = {"kind": "gpu_fatal", "target": ["h1"], "at_s": 2.2}


def played(**tables):
    scenario = validate(JOB | tables, Scenario)
    lag = Lag(ran := Run(scenario, run(scenario)))
    return ran, lag, step_time(ran, lag)


healthy = cache(played)


def test_a_short_run_is_charged_what_a_long_one_spends_on_patrols_and_checkpoints():
    ran, _, step = healthy()
    times_s = schedule(undisturbed_twin(ran.scenario), PATROL_STEPS + 2, 3.0 * PATROL_STEPS)
    usual_s = step.plain_s + step.usual_s
    more_s = [later - earlier - usual_s for earlier, later in pairwise(times_s)]
    save_s = sum(more_s[costs.COMPARE_STEPS - 2 : costs.COMPARE_STEPS])
    assert more_s[PATROL_STEPS - 1] == pytest.approx(PATROL_STEPS * step.patrols_s, rel=0.01)
    assert save_s == pytest.approx(costs.COMPARE_STEPS * step.saves_s, abs=0.004)


def test_with_no_fault_goodput_is_the_plain_share_of_a_step():
    ran, lag, step = healthy()
    assert step.overhead > 0
    assert goodput(ran, lag, step) == pytest.approx(step.goodput, abs=0.001)


def test_a_new_process_is_a_member_of_its_first_step_but_goodput_pays_for_it():
    ran, lag, step = played(fault=[DEAD_GPU])
    members, steps = sum(len(each.members) for each in ran.steps[1:]), len(ran.steps) - 1
    at_full_pace = (members - 1) / (3 * steps) * step.goodput
    assert witnesses(ran, ran.steps) == 1
    assert goodput(ran, lag, step) == pytest.approx(
        at_full_pace * (1 - lag.total_s() / ran.steps[-1].at_s), abs=0.002
    )


@pytest.mark.parametrize("row", ["form_s", "digest_s", "weights_s", "copy_s"])
def test_a_swap_pays_each_of_its_rows(row, monkeypatch):
    seconds = 1.5 * costs.STEP_S if costs.TABLE[row].follows_the_model else 3.0
    monkeypatch.setitem(costs.TABLE, row, costs.TABLE[row]._replace(seconds=seconds))
    timing = JOB["timing"] | {"collective_timeout_s": 60.0}
    assert played(fault=[DEAD_GPU], timing=timing)[1].total_s() > 0.8


@pytest.mark.parametrize("row", ["reports_s", "screen_s"])
def test_every_step_pays_each_of_its_rows(row, monkeypatch):
    before = healthy()[2]
    dearer = costs.TABLE[row]._replace(seconds=costs.TABLE[row].seconds + 0.5)
    added_s = dearer.at(2.0, 3) - costs.TABLE[row].at(2.0, 3)
    monkeypatch.setitem(costs.TABLE, row, dearer)
    assert played()[2].usual_s == pytest.approx(before.usual_s + added_s, abs=0.002)
