"""Compares recovery policies on the same days, in virtual time.

    python -m experiments.policies.compare sit-out|swap|restart [DAYS]

A day is a run on 32 hosts (16 replicas of 2 stages, 2 s steps, 15 s to resync) with six faults at
random moments. Each policy gets the same seeds. The score is the share of the ideal replica-steps
that survive to the end, so work that a full restart rolls back does not count.
"""

import random
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from typing import Any, NamedTuple

from firstfault.config.loading import validate
from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play

HOSTS, DP, STEP_S, FAULTS = 32, 16, 2.0, 6
SILENT = ("gpu_hang", "host_crash", "host_freeze", "nic_down")
PASSING = ("gpu_hang", "host_freeze", "nic_down")

Tables = dict[str, Any]


class Day(NamedTuple):
    share: float
    lost_s: list[float]  # the longest gap between steps after each fault, less one step
    plans: int
    moved: int
    violations: list[str]


def draw(seed: int, weather: str, timeout_s: float, job: Tables, policy: Tables) -> Scenario:
    rng, slot_s = random.Random(seed), 60 + min(timeout_s, 600) * 1.2
    faults = []
    for turn, replica in enumerate(rng.sample(range(DP), FAULTS)):
        kinds = {"bad": SILENT, "harmless": PASSING, "fatal": ("gpu_fatal",)}[weather]
        fault = {"id": f"f{turn}", "kind": rng.choice(kinds), "target": [f"h{2 * replica}"]}
        fault["at_s"] = round(turn * slot_s + rng.uniform(4, 24), 3)
        if weather == "harmless":
            fault["for_s"] = round(rng.uniform(0.02, 0.9) * min(timeout_s, 50), 3)
        faults.append(fault)
    shape = {"tp": 1, "pp": 2, "dp": DP, "ranks_per_host": 1, "spares": 2 * FAULTS}
    timing = {"step_s": STEP_S, "collective_timeout_s": timeout_s, "resync_s": 15.0}
    tables = {"job": shape | job, "timing": timing, "policy": policy, "fault": faults}
    return validate(tables | {"seed": seed, "duration_s": FAULTS * slot_s}, Scenario)


def live(scenario: Scenario) -> Day:
    run = Run(scenario, play(scenario).observer.history)
    kept = {step.step: step for step in run.steps}
    ideal = DP * (scenario.duration_s / STEP_S + 1)
    starts = [fault.at_s for fault in sorted(run.faults.values(), key=lambda each: each.at_s)]
    firsts: dict[int, float] = {}
    for step in run.steps:
        firsts.setdefault(step.step, step.at_s)
    gaps = [(b, b - a - STEP_S) for a, b in pairwise(sorted(firsts.values()))]
    lost_s = [
        max(gap_s for at_s, gap_s in gaps if start_s <= at_s < end_s)
        for start_s, end_s in pairwise([*starts, scenario.duration_s])
    ]
    return Day(
        share=sum(len(step.members) for step in kept.values()) / ideal,
        lost_s=lost_s,
        plans=len(run.plans),
        moved=sum(len(plan.moves) for _, plan in run.plans),
        violations=violations(run),
    )


def main(question: str, days: int) -> None:
    rows = {
        "sit-out": [
            (weather, timeout_s, {}, {"sit_out": sit_out})
            for timeout_s in (5.0, 30.0, 600.0)
            for weather in ("bad", "harmless")
            for sit_out in (False, True)
        ],
        "swap": [("fatal", 6.0, {}, {"swap": swap}) for swap in ("replica", "root")],
        "restart": [
            (weather, 6.0, job, {})
            for weather in ("fatal", "bad")
            for job in ({}, {"min_replicas": DP})
        ],
    }[question]
    first = random.SystemRandom().randrange(1 << 30)
    print(f"seeds {first} to {first + days - 1}")
    with ProcessPoolExecutor() as pool:
        for row in rows:
            done = list(pool.map(live, [draw(first + day, *row) for day in range(days)]))
            lost_s = [each for day in done for each in day.lost_s]
            print(
                f"{row}: trained {statistics.mean(day.share for day in done):.1%}, "
                f"lost: median {statistics.median(lost_s):.2f} s, worst {max(lost_s):.2f} s, "
                f"{sum(day.plans for day in done)} plans, {sum(day.moved for day in done)} moves, "
                f"violations {[text for day in done for text in day.violations][:3]}",
                flush=True,
            )


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 10)
