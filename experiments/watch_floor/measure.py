"""The parts of watching an NCCL operation that need no GPU to time, in microseconds of CPU.

python experiments/watch_floor/measure.py

The backend and the CUDA calls do nothing here. See journal/watching-nccl.md.
"""

import statistics
import time
from functools import partial
from types import SimpleNamespace

import torch
import torch.distributed as dist
from torch.testing._internal.distributed.fake_pg import FakeStore

from firstfault.rank.progress import Progress
from firstfault.rank.watch import cuda, groups, observer, shortcut
from firstfault.rank.watch.tracker import Tracker

CALLS, ROUNDS = 30_000, 15

dist.init_process_group("fake", store=FakeStore(), rank=0, world_size=2)
group, tensors, options = dist.group.WORLD, [torch.ones(4)], dist.AllreduceOptions()


def show(label, call):
    rounds_us = []
    for _ in range(ROUNDS):
        began_s = time.process_time()
        for _ in range(CALLS):
            call(tensors, options)
        rounds_us.append((time.process_time() - began_s) / CALLS * 1e6)
    print(f"{label}: median {statistics.median(rounds_us):.1f}, least {min(rounds_us):.1f}")


def our_python():
    tracker = Tracker(id, time.monotonic, Progress(0, 0, 0, "running", (), {}, 0))
    publisher = SimpleNamespace(claim=int, tracker=tracker, rank=0, ranks=2, world=range(2))
    observer.publisher = groups.publisher = lambda: publisher
    event = SimpleNamespace(record=id, query=lambda: True)
    torch._C._CudaEventBase, torch._C._cuda_isCurrentStreamCapturing = lambda: event, bool
    torch._C._cuda_getCurrentStream = cuda._stream = torch.cuda.set_device = abs
    cuda.allow_calls_during_captures = int
    shortcut._ordinary_keys = partial(shortcut._ordinary_keys, "CPU")
    facts, no_error = groups.known(group), SimpleNamespace(value=cuda.SUCCESS)
    facts.nccl = SimpleNamespace(allreduce=lambda *_: None, get_error=lambda: no_error)
    facts.is_plain_nccl = True
    return partial(shortcut.around("allreduce", None), group)


show("the backend alone", group._get_backend(tensors[0].device).allreduce)
show("through the dispatcher", group.allreduce)
show("the shortcut, with its sweeps", our_python())
operator, key = torch.ops.c10d.allreduce_.default, torch._C.DispatchKey.BackendSelect
library = torch.library.Library("c10d", "IMPL")
pass_on = lambda keys, *given: operator.redispatch(keys.remove(key), *given)  # noqa: E731
library.impl("allreduce_", pass_on, "BackendSelect", with_keyset=True)
show("through the dispatcher and a kernel that only passes it on", group.allreduce)
