"""Under train.sbatch with restarts=0 the script's node reboots, and the requeued script gives up.

The job must read as failed, so that the `failed` alarm is raised. --other: h1 reboots instead.
--control: no node reboots, and a rank exits 1.
"""

import sys
import time

from kit import CONTROL, main, need
from slurm import Slurm

SCRIPT = """
import os, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
while True:
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
    assert not (dist.get_rank() and os.path.exists("fail"))
    open("steps", "a").write(".")
"""


def show(bench):
    slurm, node = Slurm(bench, conf=""), "h1" if "--other" in sys.argv else "h0"
    bench.write("train.py", SCRIPT)
    job = slurm.submit("python train.py")
    need("training", lambda: len(bench.read("steps")) > 100, 120)
    if CONTROL:
        bench.write("fail", "")
    else:
        slurm.power_off(node)
        time.sleep(15)
        slurm.power_on(node, "-b")
    need("the allocation's end", lambda: slurm.is_over(job), 120)
    ends = [row["text"][:90] for row in bench.ask("history") if row["kind"] == "end"]
    done = bench.call("firstfault", "status")
    return (
        not any("(failed)" in end for end in ends),
        f"Slurm says {slurm.state(job)}; the ledger says {ends}; status exits {done.returncode}: {done.stdout[:60]}; {bench.read(f'slurm-{job}.out')[-900:]}",
    )


main(show)
