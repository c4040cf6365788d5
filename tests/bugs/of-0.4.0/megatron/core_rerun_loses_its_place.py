"""Megatron-Core's `train`, run again with another micro_batch_size and the same global batch, jumps in its data.

Ten steps of 16 samples, and then ten more. With half the size it goes back to sample 80.
With --larger it has twice the size, and skips to sample 320. --control keeps the size.
"""

import json
import os
import subprocess
import sys

from lab import CONTROL, HERE, end, scratch

folder = scratch()
for micro, steps in (2, 10), (2 if CONTROL else 4 if "--larger" in sys.argv else 1, 20):
    command = [
        "firstfault",
        "run",
        "--elastic",
        "--local-hosts=2",
        HERE / "core_job.py",
        str(micro),
        str(steps),
    ]
    run = subprocess.run(
        command,
        cwd=folder,
        env=os.environ | {"XDG_CONFIG_HOME": str(folder)},
        capture_output=True,
        text=True,
        timeout=250,
    )
    print(
        *(each for each in (run.stdout + run.stderr).splitlines() if "firstfault" in each), sep="\n"
    )
    if (
        steps == 20
        and run.returncode == 1
        and "micro_batch_size" in run.stderr.partition("has failed")[2]
    ):
        end(0, "the rerun is refused by name")
    if run.returncode:
        end(2, f"set-up: the job ended with {run.returncode}: {run.stderr[-300:]!r}")
read, counts = {}, {}
for path in folder.glob("trained-*"):
    for step, samples, scheduled, seen in map(json.loads, path.read_text().splitlines()):
        read.setdefault(step, set()).update(seen)
        counts[step] = samples, scheduled
wrong = [step for step in range(1, 21) if read[step] != set(range(16 * step - 16, 16 * step))]
end(
    int(bool(wrong)),
    f"step 11 trained samples {min(read[11])} to {max(read[11])}, where 160 to 175 are due; {len(wrong)} steps are wrong; "
    f"at the end result.samples is {counts[20][0]} and the scheduler has {counts[20][1]}",
)
