"""One of three twins on real NCCL: twin.py FOLDER RANK SIGNAL WHEN.

The last gets the signal while the group is `forming`, or before it is `reducing`. The others give
that group up, form one of their own, and print their sum and how long each part took.
"""

import json
import os
import signal
import sys
import time
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import torch
import torch.distributed as dist

from firstfault.torch.transport import groups, nccl

folder, rank, fault, when = sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4]
os.environ.update(NCCL_HOSTID=f"rank{rank}", NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1")
nccl.outlive_failures()
store, facts = dist.FileStore(f"{folder}/store"), {}
gradient = torch.full([1 << 20], 10.0**rank, device="cuda")  # each digit is one rank's share
gradient.clone().unique()  # a kernel that is first loaded behind a stuck operation would block
torch.cuda._sleep(1)


def strike(*_):
    store.set("struck", "")
    os.kill(os.getpid(), signal.Signals[fault])


def form(number, ranks):
    keys = {each: f"{number}/{each}" for each in ranks}
    listener = SimpleNamespace(
        introduce=lambda _, card: store.set(keys[rank], card),
        unformed=lambda _, error: print("unformed:", error, flush=True),
        formed=lambda _: store.set(f"formed/{keys[rank]}", ""),
        failed=lambda _, error: print("failed:", error, flush=True),
    )
    make = partial(groups.Needs(gpu=gradient.device).form, "127.0.0.1")
    group = groups.Group(number, ranks, rank, make, listener)
    group.connect({each: store.get(key) for each, key in keys.items()})
    return group


def begin_reducing(group):
    """The gradient comes late, on a stream of the script's own."""
    store.wait([f"formed/{group.number}/{each}" for each in group.ranks])
    with torch.cuda.stream(torch.cuda.Stream()):
        total = torch.zeros_like(gradient)
        torch.cuda._sleep(200_000_000)
        total.copy_(gradient)
        return total, group.reduce(total)


if (rank, when) == (2, "forming"):
    dist.ProcessGroupNCCL.eager_connect_single_device = strike
old = form(1, [0, 1, 2])
if when == "reducing":
    total, call = begin_reducing(old)
    old.wait_for(call)
    assert total.unique().tolist() == [111]
    if rank == 2:
        store.wait(["summed/0", "summed/1"])
        strike()
    store.set(f"summed/{rank}", "")
store.wait(["struck"])
if when == "reducing":
    total, call = begin_reducing(old)
for _ in range(20):  # the script computes on meanwhile
    assert gradient.unique().tolist() == [10**rank]
    time.sleep(0.05)
if when == "reducing":  # by now PyTorch's watchdog has seen a dead peer's error
    began_s = time.monotonic()
    with suppress(groups.Aborted):
        old.reduce(total)
    facts["launched_s"] = time.monotonic() - began_s
began_s = time.monotonic()
old.abort()
if when == "reducing":
    try:
        old.wait_for(call)
    except groups.Aborted:
        facts["refused"] = True
new = form(2, [0, 1])
store.wait([f"formed/2/{rank}"])
facts["formed_s"] = time.monotonic() - began_s
total, call = begin_reducing(new)
new.wait_for(call)
facts |= {"sum": total.unique().tolist(), "summed_s": time.monotonic() - began_s}
nccl.MOST_IN_A_COARSE_RING = 1
new.wait_for(new.reduce(coarse := gradient.bfloat16()))
facts["widened"] = coarse.float().unique().tolist()
new.wait_for(new.broadcast(gradient, 1))
facts["broadcast"] = gradient.unique().tolist()
store.set(f"ended/{rank}", "")
store.wait(["ended/0", "ended/1"])
groups.end_threads([old, new])
print("ended:", json.dumps(facts), flush=True)
