"""The script clears its output folder as it starts, and `--log-dir` lies inside that folder.

The job must finish, as under torchrun (--torchrun). --control: the logs lie elsewhere.
--cleaner: there is no --log-dir, and another program empties the temporary folder.
"""

import shutil
import sys

from kit import CONTROL, last_line, main, need, status_of

LAUNCHER = ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run"]
CLEANER = "--cleaner" in sys.argv
SCRIPT = """
import os, shutil, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
if dist.get_rank() == 0:
    shutil.rmtree("out", ignore_errors=True)
    os.makedirs("out")
for step in range(150):
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
    with open(f"step-{dist.get_rank()}", "w") as file:
        file.write(str(step + 1))
dist.destroy_process_group()
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    logs = [] if CLEANER else ["--log-dir", "logs" if CONTROL else "out/logs"]
    run = bench.start(
        "run.log", *LAUNCHER, "--standalone", "--nproc-per-node", 2, *logs, "train.py"
    )
    need("a first step", lambda: bench.has("step-0") or run.poll() is not None)
    if CLEANER and not CONTROL:
        for path in (bench.dir / "tmp").iterdir():
            shutil.rmtree(path, ignore_errors=True)
    status, steps = status_of(run, 100), bench.read("step-0")
    return status != 0 or steps != "150", (
        f"rank 0 made {steps or 0} of 150 steps; the command exited {status}: "
        f"{last_line(bench.read('run.log'))[:200]}"
    )


main(show)
