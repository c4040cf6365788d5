"""What the survivors lose in the step of a fault, by its kind and its moment. In virtual time.

    python benchmarks/lost_time.py [--deep] [--moments 19] [--kind gpu_fatal]...

The network and the CPUs cost nothing here, so this is the protocol's own floor. Eight replicas of
four hosts and a standby take 10 s steps. With 8 microbatches through 4 stages, a round of one more
takes 3.6 s, about as in the main job. `--deep` has the main job's own pipeline instead: 32
microbatches through 16 stages, in 33 replicas. Each kind strikes at moments that are spread evenly
over a step. The later rejoin is left out. The last line is the mean of the last loop's rows.
journal/a-faults-time-line.md and journal/spare-places-in-a-pipeline.md have the results.
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import fmean

from firstfault import records
from firstfault.config.loading import validate
from firstfault.sim.checker.run import Run
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run

STEP_S = 10.0
JOB = {"tp": 1, "pp": 4, "dp": 8, "spares": 8, "coordinators": 1, "standby": 1}
TIMING = {"step_s": STEP_S, "collective_timeout_s": 600.0, "resync_s": 400.0}
LOOPS = {"step.batch": {}, "A global batch": {"microbatches": 8}}
DEEP = {"pp": 16, "dp": 33, "ranks_per_host": 16, "microbatches": 32}
KINDS = "gpu_fatal", "nic_down", "host_crash", "gpu_hang"


def strike(job: dict[str, int], kind: str, moments: int, moment: int) -> tuple[float, float]:
    """The seconds until its replica sat out, and those that the others lost."""
    at_s = (4 + (moment + 0.8) / moments) * STEP_S
    host = (job["pp"] + 1) // job.get("ranks_per_host", 1)  # of replica 1, which no shadow covers
    fault = {"kind": kind, "target": [f"h{host}"], "at_s": at_s}
    tables = {"job": job, "timing": TIMING, "fault": [fault], "duration_s": 72, "seed": moment}
    scenario = validate(tables, Scenario)
    seen = Run(scenario, run(scenario))
    drops = (each for each in seen.decisions if isinstance(each.record, records.SitOut))
    out_s = min([each.at_s for each in drops] + [each.at_s for each, _ in seen.plans])
    before, after = seen.steps[3], seen.steps[6]
    return out_s - at_s, after.at_s - before.at_s - 3 * (before.at_s - seen.steps[2].at_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deep", action="store_true")
    parser.add_argument("--moments", type=int, default=19)
    parser.add_argument("--kind", action="append", choices=KINDS)
    options = parser.parse_args()
    print("| Loop | Fault | Sits out after: mean, worst | Lost: mean, worst | By moment |")
    print("|---|---|---|---|---|")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for loop, option in ({"A deep pipeline": DEEP} if options.deep else LOOPS).items():
            means_s = []
            for kind in options.kind or KINDS:
                each_moment = partial(strike, JOB | option, kind, options.moments)
                out_s, lost_s = zip(*pool.map(each_moment, range(options.moments)), strict=True)
                means_s.append(fmean(lost_s))
                cells = [f"{fmean(each):.2f}, {max(each):.2f}" for each in (out_s, lost_s)]
                each = " ".join(f"{abs(lost):.1f}" for lost in lost_s)
                print(f"| {loop} | {kind} | {' | '.join(cells)} | {each} |", flush=True)
    print(f"{fmean(means_s):.2f} s lost")
