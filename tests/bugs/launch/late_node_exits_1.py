"""A job of two nodes finishes. Node 1's command is paused for five seconds around that moment.

Every rank exits 0, so both commands must. --control: nothing is paused.
--torchrun: the same under torchrun.
"""

import signal
import sys
import time

from kit import CONTROL, free_ports, last_line, main, need, status_of

LAUNCHER = ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run"]
SCRIPT = """
import os, time
rank = os.environ["RANK"]
while rank == "0" and not os.path.exists("go"):  # it saves the model, say
    time.sleep(0.05)
open("done-" + rank, "w").close()
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    flags = ["--nnodes", 2, "--master-port", free_ports(1)]
    nodes = [
        bench.start(f"{n}.log", *LAUNCHER, *flags, "--node-rank", n, "train.py") for n in (0, 1)
    ]
    need("rank 1 done", lambda: bench.has("done-1"))
    time.sleep(3)
    if not CONTROL:
        nodes[1].send_signal(signal.SIGSTOP)
    time.sleep(1)
    bench.write("go", "")
    need("rank 0 done", lambda: bench.has("done-0"))
    time.sleep(4)
    nodes[1].send_signal(signal.SIGCONT)
    statuses = [status_of(node, 60) for node in nodes]
    return statuses != [0, 0], (
        f"both ranks exited 0; the commands exited {statuses}; "
        f"node 1 said: {last_line(bench.read('1.log'))}"
    )


main(show)
