"""Under train.sbatch with restarts=0, the node that runs the batch script reboots. It is back
within SlurmdTimeout (300 s by default).

The unchanged script must not be run again from its top, and h0 must get a verdict.
--control: the node that reboots is h1. This needs root and Debian's slurm-wlm.
"""

import time

from kit import CONTROL, main, need, until
from slurm import Slurm

SCRIPT = """
import os, time, torch, torch.distributed as dist
with open("starts", "a") as file:
    file.write(os.environ["RANK"])
dist.init_process_group("gloo")
for step in range(10**6):
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
    if dist.get_rank() == 0:
        with open("checkpoint.new", "w") as file:
            file.write(str(step))
        os.replace("checkpoint.new", "checkpoint")
"""


def show(bench):
    slurm, node = Slurm(bench, conf=""), "h1" if CONTROL else "h0"
    bench.write("train.py", SCRIPT)
    job = slurm.submit("python train.py")
    need("step 200", lambda: int(bench.read("checkpoint") or 0) >= 200, 90)
    slurm.power_off(node)
    before = int(bench.read("checkpoint"))
    time.sleep(15)
    slurm.power_on(node, "-b")  # it reports a reboot
    until(lambda: slurm.is_over(job) or int(bench.read("checkpoint")) < before, 90)
    starts, named = (
        bench.read("starts").count("0"),
        [row["hosts"] for row in bench.ask("incidents")],
    )
    return starts > 1 or [node] not in named, (
        f"{node} rebooted; verdicts name {named}; rank 0 was started {starts} times; its checkpoint "
        f"went from step {before} to {bench.read('checkpoint')}; the job is {slurm.state(job)}"
    )


main(show)
