"""What the same faults cost with no standby, a shadow, and a standby that shares. In virtual time.

    python benchmarks/standby_options.py

Eight replicas of four hosts take 10 s steps. With 8 microbatches through 4 stages, a round of one
more takes 3.6 s, about as in the main job. journal/a-standby-in-the-simulator.md has the results.
"""

from firstfault.config.loading import validate
from firstfault.sim.bench.job import charges
from firstfault.sim.outcome import conclude
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

JOB = {"tp": 1, "pp": 4, "dp": 8, "spares": 16, "coordinators": 1}
TIMING = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 40.0}
FAULTS = [("gpu_fatal", "h5", 33.0), ("host_crash", "h14", 117.0), ("gpu_hang", "h27", 251.0)]
OPTIONS = {
    "step.batch, no standby": {},
    "step.batch, a shadow": {"standby": 1},
    "8 microbatches, no standby": {"microbatches": 8},
    "8 microbatches, a shadow": {"microbatches": 8, "standby": 1},
    "9 microbatches, sharing": {"microbatches": 9, "standby": 1},  # which makes each share 8
    "1 microbatch, no standby": {"microbatches": 1},
    "1 microbatch, a shadow": {"microbatches": 1, "standby": 1},
}

if __name__ == "__main__":
    faults = [{"kind": kind, "target": [host], "at_s": at_s} for kind, host, at_s in FAULTS]
    for name, option in OPTIONS.items():
        tables = {"job": JOB | option, "timing": TIMING, "fault": faults, "duration_s": 440}
        scenario = validate(tables, Scenario)
        history = run(scenario)
        outcome = conclude(scenario, history)
        if outcome.violations or not outcome.cost:
            raise SystemExit(f"{name}: {outcome.violations}")
        lost_s = [round(each.lost_s, 1) for each in charges(scenario, history).values()]
        missed = sum(outcome.step_batches[0] - each for each in outcome.step_batches)
        print(f"{name}: lost {lost_s} s and {missed} batches; goodput {outcome.cost.goodput}")
