"""Two nodes. Node 1's rank has exited 0, and rank 0 is still writing the final model. Node 1's idle
command then gets SIGHUP (its terminal is closed), or with --term SIGTERM.

Rank 0 must finish its file, as under torchrun (--torchrun). --control: no signal.
"""

import signal
import sys
import time

from kit import CONTROL, free_ports, last_line, main, need, status_of

LAUNCHER = ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run"]
SCRIPT = """
import os, time
rank = os.environ["RANK"]
open("trained-" + rank, "w").close()
if rank == "0":
    with open("model", "w", buffering=1) as file:
        for part in range(100):
            file.write("part\\n")
            time.sleep(0.1)
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    flags = ["--nnodes", 2, "--master-port", free_ports(1)]
    nodes = [
        bench.start(f"{n}.log", *LAUNCHER, *flags, "--node-rank", n, "train.py") for n in (0, 1)
    ]
    need("the end of training", lambda: bench.has("trained-0", "trained-1"))
    time.sleep(3)
    if not CONTROL:
        nodes[1].send_signal(signal.SIGTERM if "--term" in sys.argv else signal.SIGHUP)
    statuses = [status_of(node, 25) for node in nodes]
    parts = bench.read("model").count("part")
    return (
        parts != 100,
        f"the model has {parts} of 100 parts; exits {statuses}; node 0 said: {last_line(bench.read('0.log'))}",
    )


main(show)
