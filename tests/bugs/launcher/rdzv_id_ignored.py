"""Two jobs of two nodes share a rendezvous endpoint, each under its own --rdzv-id.

The commands start in the order A, B, A, B. torchrun keeps the jobs apart (--torchrun shows it).
A refusal of one job passes; training A's rank with B's does not.
--control: each job has an endpoint of its own.
"""

import sys
import time

from common import CONTROL, PORT, SetUpFailed, ended, main

SCRIPT = """
import sys, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
met = [None, None]
dist.all_gather_object(met, sys.argv[1])
open(f"done-{sys.argv[1]}-{dist.get_rank()}", "w").write("+".join(met))
time.sleep(15)
dist.barrier()
dist.destroy_process_group()
"""
LAUNCH = (
    ["torchrun", "--local-addr=127.0.0.1"] if "--torchrun" in sys.argv else ["firstfault", "run"]
)


def show(bench):
    bench.write("train.py", SCRIPT)
    commands = []
    for index, job in enumerate("ABAB"):
        port = PORT + (100 if CONTROL and job == "B" else 0)
        flags = ["--nnodes=2", "--rdzv-backend=c10d", f"--rdzv-endpoint=127.0.0.1:{port}",
                 f"--rdzv-id={job}", "--rdzv-conf=join_timeout=60"]  # fmt: skip
        commands.append(bench.start(f"{index}.log", *LAUNCH, *flags, "train.py", job))
        time.sleep(2)
    statuses = [ended(each, 100) for each in commands]
    met = {path.name[5:]: path.read_text() for path in sorted(bench.dir.glob("done-*"))}
    if not met:
        raise SetUpFailed(f"no job ran: {bench.read('0.log')[-500:]}")
    mixed = any(seen not in ("A+A", "B+B") for seen in met.values())
    return mixed, f"exit statuses of A, B, A, B: {statuses}; whom each job's rank met: {met}"


main(show)
