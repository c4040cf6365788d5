"""An elastic job has two nodes. Node 1's command gets Ctrl-C.

Nothing may be blamed, and node 0's command must end. --pp: the two nodes are one replica.
--control: node 0's command gets it.
"""

import re
import signal
import sys

from elastic import script
from kit import CONTROL, free_ports, main, need, status_of


def show(bench):
    bench.write("train.py", script(200))
    run = [
        "firstfault",
        "run",
        "--elastic",
        "--nnodes",
        2,
        "--master-port",
        free_ports(1),
        *["--pp", 2] * ("--pp" in sys.argv),
    ]
    nodes = [bench.start(f"{n}.log", *run, "--node-rank", n, "train.py") for n in (0, 1)]
    need("training", lambda: len(bench.read("steps-0")) > 20, 120)
    nodes[0 if CONTROL else 1].send_signal(signal.SIGINT)
    statuses = [status_of(node, 100) for node in nodes]
    said = re.findall(r"\[firstfault\] ((?:Verdict|Plan|giving up): .{0,160})", bench.read("0.log"))
    return None in statuses or any(
        "Verdict" in each for each in said
    ), f"exits {statuses}; {len(bench.read('steps-0'))} steps; node 0 said {said}"


main(show)
