"""What each of a rank's earlier costs would take by itself, with all other rows as they are.

    python -m experiments.policies.earlier_costs

Each line is five dead GPUs, spread over the step, in six replicas that pay what 1,024 would.
See journal/an-honest-simulator.md.
"""

from unittest import mock

from firstfault.config.loading import validate
from firstfault.sim.bench import job as bench
from firstfault.sim.bench.charges import Projection, charges
from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.lost_time import Lag
from firstfault.sim.rank.costs import TABLE
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

# Rows, each with its seconds and what each replica adds.
VARIANTS: dict[str, dict[str, tuple[float, float]]] = {
    "As shipped": {},
    "Gloo meshes at each regroup": {"form_s": (0.7, 0.0011)},
    "Every twin's report to every twin": {"reports_s": (0.002, 0.00012)},
    "Sketches and hashes in many passes": {"screen_s": (0.1, 0)},
    "Digests on the host": {"digest_s": (1.8, 0)},
    "One replica saves": {"save_s": (12.6, 0)},
    "Not built: a copy over each rank's own port": {"weights_s": (0.12, 0), "copy_s": (0.88, 0)},
}


def measure(rows: dict[str, tuple[float, float]]) -> tuple[Projection, list[str]]:
    tables = bench.with_faults(bench.sized("model"), {"gpu_fatal": 5}, "none", seed=1)
    changed = {
        name: TABLE[name]._replace(seconds=seconds, per_replica_s=each_s, shared_s=0.0)
        for name, (seconds, each_s) in rows.items()
    }
    with mock.patch.dict(TABLE, changed):
        scenario = validate(tables, Scenario)
        lag = Lag(ran := Run(scenario, run(scenario)))
        return Projection.of(ran, lag, charges(ran, lag)), violations(ran)


if __name__ == "__main__":
    print("| With | Lost time, s | Overhead | Goodput | Failed checks |")
    for label, rows in VARIANTS.items():
        hour, failed = measure(rows)
        figures = f"{hour.lost_s:.2f} | {hour.step.overhead:.2%} | {hour.goodput:.2%}"
        print(f"| {label} | {figures} | {len(failed)} |", flush=True)
