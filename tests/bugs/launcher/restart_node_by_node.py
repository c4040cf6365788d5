"""A two-node job is interrupted and started again by hand: first in node 0's terminal, then in node 1's.

Node 1's old rank is in a long step, so its old command still runs when node 0's new one starts.
--control: both are interrupted before either starts again.  --torchrun: the same under torchrun.
"""

import sys
import time

from common import CONTROL, PORT, ended, main, need

SCRIPT = """
import sys, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
met = [None, None]
dist.all_gather_object(met, sys.argv[1])
open(f"met-{sys.argv[1]}-{dist.get_rank()}", "w").write("+".join(met))
time.sleep(40 if met == ["old", "old"] else 2)  # a long step, or an evaluation
dist.barrier()
dist.destroy_process_group()
"""
LAUNCH = ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run"]


def show(bench):
    def node(n, name):
        flags = ["--nnodes=2", f"--node-rank={n}", f"--master-port={PORT}"]
        return bench.start(f"{name}{n}.log", *LAUNCH, *flags, "train.py", name)

    def interrupt(command):
        command.terminate()
        need("it exits", lambda: command.poll() is not None)

    bench.write("train.py", SCRIPT)
    old = [node(0, "old"), node(1, "old")]
    need("the old job trains", lambda: bench.read("met-old-0") and bench.read("met-old-1"))
    time.sleep(3)
    for command in old if CONTROL else old[:1]:
        interrupt(command)
    new = [node(0, "new")]
    time.sleep(10)
    interrupt(old[1])
    new.append(node(1, "new"))
    statuses = [ended(new[0], 90), ended(new[1], 10)]
    met, said = bench.read("met-new-0"), bench.read("new0.log").splitlines()[1:]
    return (met, statuses) != (
        "new+new",
        [0, 0],
    ), f"the new job's rank 0 met {met!r}; exit statuses {statuses}; node 0 said {said}"


main(show)
