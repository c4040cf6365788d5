"""Judging a run costs what its history holds, and not that times its decisions."""

import cProfile
import math
import pstats
import random

import pytest

from firstfault.config.loading import validate
from firstfault.sim import history as seen
from firstfault.sim.bench import job as bench
from firstfault.sim.checker import check
from firstfault.sim.checker.run import Run
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

ADDED = 2000


@pytest.fixture(scope="module")
def played():
    tables = bench.with_faults({"storm": {"events": 20}}, ["gpu_fatal"], 4, "none", seed=1)
    return (scenario := validate(tables, Scenario)), run(scenario)


def starvations(scenario, history, count):
    draw, end_s = random.Random(1), history.of(seen.Finished)[0].at_s
    ranks = range(scenario.job.ranks)
    return [
        seen.Starved(draw.uniform(0, end_s), (draw.choice(ranks),), draw.expovariate(1))
        for _ in range(count)
    ]


def calls_to_judge(scenario, observations):
    history, profile = seen.History(observations), cProfile.Profile()
    profile.runcall(check, scenario, history)
    return pstats.Stats(profile).total_calls


@pytest.mark.parametrize(("kind", "calls"), [(seen.Starved, 12), (seen.Noticed, 3)])
def test_an_observation_is_not_gone_through_again_for_each_decision(played, kind, calls):
    scenario, history = played

    def more(count):
        if kind is seen.Starved:
            return starvations(scenario, history, count)
        return [seen.Noticed(history.zero_s, f"other{n}", n, 0) for n in range(count)]

    calls_to_judge(scenario, history)  # which fills the caches
    few, many = (calls_to_judge(scenario, [*history, *more(n * ADDED)]) for n in (1, 2))
    assert (many - few) / ADDED < calls


def test_the_starvation_that_counts_is_the_last_to_end_of_those_that_had_begun(played):
    scenario, history = played
    added = starvations(scenario, history, 200)
    judged = Run(scenario, seen.History([*history, *added]))
    for made in judged.decisions:
        due = {}
        for each in added:
            replica, until_s = judged.topology.replica(each.ranks[0]), each.at_s - judged.zero_s
            if until_s - each.for_s <= made.at_s:
                due[replica] = max(until_s, due.get(replica, -math.inf))
        assert {replica: span[1] for replica, span in judged.starved(made.at_s).items()} == due
