"""A two-node job trains. The same user starts another, with two ranks a node, and forgets to
change --master-port.

The second should fail, and the first train on.
--control: the second job has another port.  --torchrun: the same under torchrun.
"""

import sys
import time

from common import CONTROL, PORT, ended, main, need

SCRIPT = """
import os, sys, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
stop = torch.zeros(1)
while not stop:
    stop += os.path.exists("enough")
    dist.all_reduce(stop)
    open(f"trains-{sys.argv[1]}", "w").write("yes")
    time.sleep(0.1)
open(f"done-{sys.argv[1]}-{dist.get_rank()}", "w").write("yes")
dist.destroy_process_group()
"""
LAUNCH = ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run"]


def job(bench, name, port, ranks):
    flags = ["--nnodes=2", f"--master-port={port}", f"--nproc-per-node={ranks}"]
    return [
        bench.start(f"{name}{n}.log", *LAUNCH, *flags, f"--node-rank={n}", "train.py", name)
        for n in (0, 1)
    ]


def show(bench):
    bench.write("train.py", SCRIPT)
    first = job(bench, "first", PORT, 1)
    need("the first job trains", lambda: bench.read("trains-first"))
    time.sleep(3)
    second = job(bench, "second", PORT + (100 if CONTROL else 0), 2)
    time.sleep(25)
    bench.write("enough", "")
    statuses = [ended(each, 45) for each in first]
    said = [line for line in bench.read("first0.log").splitlines() if "Verdict" in line]
    return (
        statuses != [0, 0] or said,
        f"the first job exited {statuses}, the second {[ended(e, 5) for e in second]}; {said}",
    )


main(show)
