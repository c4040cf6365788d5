"""A stand-in for a CUDA stream that runs behind the CPU: a thread, which does Gloo's operations.

Importing it joins the job. Its operations are watched as NCCL's are.
"""

import queue
import threading
from types import SimpleNamespace

import torch
import torch.distributed as dist

from firstfault.rank.watch import cuda, groups
from firstfault.rank.watch.cpu import plain_wait
from firstfault.rank.watch.observer import observer

stream, x, posted = queue.Queue(), torch.ones(4), []
synchronize = stream.join


class Event:
    def record(self, _):
        self._fired = threading.Event()
        stream.put(self._fired.set)

    def query(self):
        return self._fired.is_set()


def _run():
    while True:
        stream.get()()
        stream.task_done()


def _launch(name, peer, run):
    observer().launch(world, groups.known(world), name, peer, -1, 0, run, ())


def all_reduce():
    _launch("allreduce", -1, lambda: stream.put(lambda: plain_wait(gloo.allreduce([x]))))


def pass_round():
    """As `batch_isend_irecv` in a ring."""
    up, down = ((world.rank() + step) % world.size() for step in (1, -1))

    def exchange():
        for work in (gloo.send([x], up, 0), gloo.recv([x.clone()], down, 0)):
            plain_wait(work)

    observer().start_coalescing(world)
    _launch("send", up, int)
    _launch("recv", down, int)
    observer().end_coalescing(world, lambda: stream.put(exchange))


torch._C._CudaEventBase, torch._C._cuda_isCurrentStreamCapturing = Event, bool
torch._C._cuda_getCurrentStream = cuda._stream = torch.cuda.set_device = id
cuda.allow_calls_during_captures = int
dist.init_process_group("gloo")
world = dist.group.WORLD
gloo = world._get_backend(x.device)
groups.known(world).nccl = SimpleNamespace(get_error=lambda: SimpleNamespace(value=cuda.SUCCESS))
threading.Thread(target=_run, daemon=True).start()
