"""Promise R4, docs/run.md Signals: a signal to a node that has finished ends no other, and `run` exits 0 if every rank did.

Node 0's rank has exited 0, and its idle command gets SIGHUP. Node 1's rank then finishes too. Node 1 must exit 0, as under
torchrun (--torchrun). --control: no signal.
"""

import signal
import sys
import time

from kit import CONTROL, free_ports, last_line, main, need, status_of

LAUNCHER = ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run"]
SCRIPT = """
import os, time
open("trained-" + os.environ["RANK"], "w").close()
if os.environ["RANK"] == "1":
    time.sleep(10)
    open("model", "w").close()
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
        nodes[0].send_signal(signal.SIGHUP)
    statuses = [status_of(node, 50) for node in nodes]
    need("rank 1's end", lambda: bench.has("model"), 1)
    return statuses[1] != 0, f"exits {statuses}; node 1 said: {last_line(bench.read('1.log'))}"


main(show)
