"""Two hosts redistribute a DTensor in each step (a reduce-scatter on Gloo), and then both evaluate
for 30 s with nobody waiting. With --collective-timeout 5 such a pause is still left running.

--control: the redistribution is an all-reduce.
"""

import re

from common import CONTROL, ended, main, need

SCRIPT = f"""
import time, torch, torch.distributed as dist
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, init_device_mesh
mesh = init_device_mesh("cpu", (2,))
for step in range(40):
    partial = DTensor.from_local(torch.ones(6), mesh, [Partial()])
    partial.redistribute(mesh, [{"Replicate()" if CONTROL else "Shard(0)"}]).to_local().sum().item()
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
open("trained", "w").write("yes")
time.sleep(30)
dist.barrier()
dist.destroy_process_group()
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    run = bench.start(
        "log", "firstfault", "run", "--local-hosts=2", "--collective-timeout=5", "train.py"
    )
    need("it has trained", lambda: bench.read("trained"))
    status = ended(run, 90)
    print(bench.read("log"))
    return (
        status != 0,
        f"exit status {status}; {re.findall('(?:Verdict|giving up): .*', bench.read('log'))}",
    )


main(show)
