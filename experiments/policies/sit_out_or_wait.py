"""What sitting out costs the survivors beyond waiting, for freezes of each length.

    python -m experiments.policies.sit_out_or_wait --faults 40

Each freeze is run twice, the second time under `observe_only`. See journal/when-to-drop.md.
"""

import argparse
import statistics
from concurrent.futures import ProcessPoolExecutor

from firstfault.config.loading import validate
from firstfault.sim.outcome import conclude
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

FREEZES_S = (1.0, 1.5, 2.0, 3.0, 4.0, 8.0, 15.0)


def lost_s(replicas: int, at_s: float, for_s: float, waits: bool) -> float:
    tables = {
        "duration_s": 90.0,
        "job": {"tp": 1, "pp": 3, "dp": replicas, "ranks_per_host": 1},
        "timing": {"step_s": 10.0, "collective_timeout_s": 600.0},
        "policy": {"observe_only": waits},
        "fault": [{"kind": "host_freeze", "target": ["h4"], "at_s": at_s, "for_s": for_s}],
    }
    scenario = validate(tables, Scenario)
    return conclude(scenario, run(scenario)).cost.lost_s


def both_s(case: tuple[int, float, float]) -> tuple[float, float]:
    return lost_s(*case, waits=False), lost_s(*case, waits=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--faults", type=int, default=20, help="for each length")
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    starts_s = [30 + 10 * (n + 0.5) / options.faults for n in range(options.faults)]
    print("| Freeze | Sitting out | Waiting | Share that cost more | By at most |")
    with ProcessPoolExecutor(options.workers) as pool:
        for length_s in FREEZES_S:
            runs = list(pool.map(both_s, [(options.replicas, at_s, length_s) for at_s in starts_s]))
            out_s, waited_s = map(statistics.fmean, zip(*runs, strict=True))
            more_s = [out - waited for out, waited in runs]
            share = sum(each > 0.01 for each in more_s) / len(runs)
            cells = f"{out_s:.2f} s | {waited_s:.2f} s | {share:.0%} | {max(more_s):.2f} s"
            print(f"| {length_s:g} s | {cells} |", flush=True)
