"""A tensor-parallel style loop on Gloo: 200 reduce-scatters of 4 MiB, by functional collectives.

DTensor and torch.compile issue theirs this way. Memory must stay flat, as under torchrun (--torchrun).
--control: all-reduces in their place.
"""

import sys

from common import CONTROL, SetUpFailed, ended, main

SCRIPT = f"""
import resource, torch, torch.distributed as dist
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, init_device_mesh
mesh = init_device_mesh("cpu", (2,))
def steps(count):
    for _ in range(count):
        partial = DTensor.from_local(torch.ones(1 << 20), mesh, [Partial()])
        partial.redistribute(mesh, [{"Replicate()" if CONTROL else "Shard(0)"}]).to_local().sum().item()
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
before = steps(20)
open(f"grew{{dist.get_rank()}}", "w").write(str(steps(200) - before))
dist.barrier()
dist.destroy_process_group()
"""
LAUNCH = (
    ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run", "--kernel-log=/dev/null"]
)


def show(bench):
    bench.write("train.py", SCRIPT)
    status = ended(bench.start("log", *LAUNCH, "--nproc-per-node=2", "train.py"), 180)
    if not bench.read("grew0"):
        raise SetUpFailed(f"status {status}: {bench.read('log')[-500:]}")
    grew = int(bench.read("grew0"))
    return grew > 300, f"rank 0 grew by {grew} MiB in 200 steps; exit status {status}"


main(show)
