"""Stand-ins for CUDA and NCCL, with the ways of theirs that a group across replicas must bear.

A thread is the stream, and Gloo does the sums. A kernel never ends for a peer that has died or
stopped. One that is aborted looks successful, and leaves garbage. Waiting for the device means
waiting for the kernels.
"""

import queue
import tempfile
import threading
import uuid
from contextlib import nullcontext, suppress
from functools import partial
from types import SimpleNamespace

import torch
import torch.distributed as dist

from firstfault.torch.transport import nccl

_running = threading.local()  # the stream that this thread has made current
_kept = []  # Gloo would wait for a stopped peer as it is destroyed


class Stream:
    def __init__(self):
        self.work = queue.Queue()
        threading.Thread(target=self._run, daemon=True).start()

    def wait_stream(self, _):
        _running.stream = self

    def _run(self):
        while True:
            self.work.get()()
            self.work.task_done()


class Event(threading.Event):
    def __init__(self, blocking):
        super().__init__()
        self.synchronize = self.wait

    def record(self, stream):
        stream.work.put(self.set)


class Communicator:
    Options = SimpleNamespace

    def __init__(self, store, index, size, options):
        self._store, self._index, self._size = dist.PrefixStore("", store), index, size
        self._is_aborted = threading.Event()

    def eager_connect_single_device(self, device):
        """The first twin only sets an id, and the others only get it. They meet by that id."""
        if self._index == 0:
            self._store.set("0", unique := f"{tempfile.gettempdir()}/nccl-{uuid.uuid4()}")
        else:
            unique = self._store.get("0").decode()
        self._gloo = dist.ProcessGroupGloo(
            dist.FileStore(unique, self._size), self._index, self._size
        )
        _kept.append(self._gloo)

    def allreduce(self, tensors, options):
        _running.stream.work.put(partial(self._sum, *tensors))

    def broadcast(self, tensors, options):
        give = lambda copies: self._gloo.broadcast(*copies, options.rootRank)  # noqa: E731
        _running.stream.work.put(partial(self._run, give, *tensors))

    def get_error(self):
        return SimpleNamespace(value=0)

    def abort(self):
        self._is_aborted.set()

    def _sum(self, tensor):
        self._run(self._gloo.allreduce, tensor)

    def _run(self, launch, tensor):
        work = launch([total := tensor.clone()])
        while not self._is_aborted.wait(0.001):
            with suppress(RuntimeError):
                if work.is_completed() and work.wait():
                    return tensor.copy_(total)
        tensor.fill_(torch.nan if tensor.is_floating_point() else 0)


def install(put, stream):
    """`put` is `setattr`, or a test's way to undo it."""
    put(dist, "ProcessGroupNCCL", Communicator)
    put(torch.Tensor, "record_stream", lambda *_: None)
    put(torch.cuda, "set_device", lambda _: None)
    put(torch.cuda, "current_stream", lambda _: None)
    put(torch.cuda, "stream", nullcontext)
    put(torch.cuda, "Event", Event)
    put(nccl, "_stream", stream)
    put(nccl, "allow_calls_during_captures", int)
