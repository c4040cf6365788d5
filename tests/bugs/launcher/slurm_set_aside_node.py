"""Under train.sbatch, h1 is evicted in one job. That drains nothing, so the next jobs get h1 again.

Each has a sound spare too, and so must train.  --control: h1 is left alone.
--power-loss: h1 loses power and comes back instead, which costs the next job only now and then.
"""

import sys
import time

from common import CONTROL, main, need, until
from slurm import Slurm

SCRIPT = """
import os, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
stop = torch.zeros(1)
while not stop:
    stop += os.path.exists("enough")
    dist.all_reduce(stop)
    open("trains-" + os.environ["SLURM_JOB_ID"], "w").write("yes")
    time.sleep(0.1)
dist.destroy_process_group()
"""


def show(bench):
    slurm = Slurm(bench)
    bench.write("train.py", SCRIPT)
    first = slurm.submit("python train.py", restarts=3)
    need("the first job trains", lambda: bench.read(f"trains-{first}"))
    if not CONTROL and "--power-loss" not in sys.argv:
        bench.call("firstfault", "evict", "h1", "--yes", "--wait", 0, check=True)
    elif not CONTROL:
        time.sleep(5)
        slurm.power_off("h1")
        need("h1 is set aside", lambda: bench.ask("status")["aside"], 150)
        slurm.power_on("h1")
    bench.write("enough", "")
    need("the first job ends", lambda: slurm.is_over(first), 150)
    need("all nodes are idle", lambda: set(slurm.nodes().values()) == {"idle"})
    seen, said = [], set()
    for _ in range(3):
        job = slurm.submit("python train.py", "--nodelist=h0,h1,h2", restarts=3)
        until(lambda: slurm.is_over(job), 120)
        seen.append(slurm.state(job))
        said |= {line for line in slurm.output(job).splitlines() if line.startswith("Error")}
    aside = {row["host"]: row["standing"] for row in bench.ask("status")["aside"]}
    return set(seen) != {
        "COMPLETED"
    }, f"first job {slurm.state(first)}; the next three {seen}; aside {aside}; {said}"


main(show)
