"""Compares when to roll back for a silent host: at its verdict, at the time-out, or in between.

    python -m experiments.policies.outages

Prints the seconds of training that each loses. See journal/when-to-plan.md.
"""

from concurrent.futures import ProcessPoolExecutor
from math import inf
from unittest import mock

from firstfault.config.loading import validate
from firstfault.recovery.holds import Holds
from firstfault.sim.checker.run import Run
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

COSTS_S = {"at the verdict": 0.0, "after the plan's cost (shipped)": None, "at the time-out": inf}
OUTAGES_S = (60.0, 120.0, 200.0, 300.0, 9000.0)
STEP_S, DURATION_S = 10.0, 1200.0


def lost_s(policy: str, outage_s: float) -> float:
    fault = {"kind": "host_freeze", "target": ["h3"], "at_s": 155.0, "for_s": outage_s}
    timing = {"step_s": STEP_S, "collective_timeout_s": 600.0, "resync_s": 120.0}
    tables = {"job": {"min_replicas": 4}, "timing": timing, "fault": [fault]}
    scenario = validate(tables | {"duration_s": DURATION_S}, Scenario)
    cost_s = COSTS_S[policy]
    with mock.patch.object(
        Holds, "_cost_s", Holds._cost_s if cost_s is None else lambda *_: cost_s
    ):
        last = Run(scenario, run(scenario)).steps[-1]
    return last.at_s - (last.step - 1) * STEP_S


if __name__ == "__main__":
    with ProcessPoolExecutor(5) as pool:
        for name in COSTS_S:
            row = pool.map(lost_s, [name] * len(OUTAGES_S), OUTAGES_S)
            print("|", " | ".join([name, *(f"{each:.0f}" for each in row)]), "|", flush=True)
