"""Each of two nodes runs five jobs in a row, as a sweep in a shell loop would.

--control: each node waits 10 s between its commands.  --torchrun: the same under torchrun.
"""

import sys

from common import CONTROL, PORT, main, need

SCRIPT = """
import sys, torch, torch.distributed as dist
dist.init_process_group("gloo")
met = [None, None]
dist.all_gather_object(met, sys.argv[1])
open(f"done-{sys.argv[1]}-{dist.get_rank()}", "w").write("+".join(met))
dist.barrier()
dist.destroy_process_group()
"""
LAUNCH = "torchrun" if "--torchrun" in sys.argv else "firstfault run"


def show(bench):
    bench.write("train.py", SCRIPT)
    nodes = []
    for node in (0, 1):
        loop = (
            f"for job in A B C D E; do {LAUNCH} --nnodes 2 --node-rank {node} --master-port {PORT} "
            f"--rdzv-conf timeout=40 train.py $job; echo $job=$? >>status{node}; "
            f"sleep {10 if CONTROL else 0}; done"
        )
        nodes.append(bench.start(f"node{node}.log", "sh", "-c", loop))
    need("job A", lambda: bench.read("done-A-0") and bench.read("done-A-1"))

    def wrong():
        """Commands that have exited, other than with 0 after their own rank met its own peer."""
        exits = (
            (node, *each.split("="))
            for node in (0, 1)
            for each in bench.read(f"status{node}").split()
        )
        return [
            f"node {node}'s command for job {job} exited {status}, and its rank met {met or 'nobody (it never ran)'}"
            for node, job, status in exits
            if (met := bench.read(f"done-{job}-{node}")) != f"{job}+{job}" or status != "0"
        ]

    need("the jobs end", lambda: wrong() or all(each.poll() is not None for each in nodes), 300)
    return wrong(), "; ".join(wrong()) or "all five jobs ran on both nodes"


main(show)
