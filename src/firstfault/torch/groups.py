"""Process groups for `torch.distributed` calls, which stay valid from one view to the next.

Each call publishes the rank's position, and raises `Interrupted` if the view ends first. Results
are copied into the caller's tensors when it waits, so an abandoned call can change nothing.

Gloo sees only host memory. Both copies are made by the caller's thread, and so on its current CUDA
stream: a call is ordered with the caller's kernels as it would be under NCCL.
"""

from collections.abc import Callable, Sequence
from typing import Any, NoReturn

import torch
import torch.distributed as dist

from firstfault.job.channels import group_channel, pair_channel
from firstfault.torch.lanes import Call, Lane, Lanes
from firstfault.torch.runtime import Runtime

Tensors = list[torch.Tensor]


class Work(dist.Work):  # type: ignore[misc]
    def __init__(self, runtime: Runtime, call: Call, outputs: Tensors, results: Tensors) -> None:
        super().__init__()
        self._runtime, self._call = runtime, call
        self._copies = list(zip(outputs, results, strict=True))

    def is_completed(self) -> bool:
        """Even then, the outputs are written only by `wait`."""
        return self._call.ended

    def wait(self, timeout: object = None) -> bool:
        self._runtime.wait_for(lambda: self._call.ended or None)
        if (error := self._call.error) is not None:
            if _is_about_a_peer(error):
                self._runtime.fail(error)
            raise error
        with torch.no_grad():
            while self._copies:
                output, result = self._copies.pop()
                output.copy_(result)
        return True


class Group(dist.ProcessGroup):  # type: ignore[misc]
    """A fixed set of ranks in one replica."""

    def __init__(self, runtime: Runtime, lanes: Lanes, label: str, ranks: Sequence[int]) -> None:
        super().__init__(ranks.index(runtime.sender.rank), len(ranks))
        self._runtime, self._lanes, self._ranks = runtime, lanes, ranks
        self._channel = group_channel(label, ranks)
        # torch.distributed translates `src=` and `dst=` here, and has no public way to add a group.
        dist.distributed_c10d._world.pg_group_ranks[self] = {r: i for i, r in enumerate(ranks)}

    def getBackendName(self) -> str:
        return "firstfault"

    def lane(self) -> Lane:
        return self._lanes.get(self._channel, self._ranks)

    def pair_lane(self, source: int, destination: int) -> Lane:
        pair = self._ranks[source], self._ranks[destination]
        return self._lanes.get(pair_channel("pp", *pair), pair)

    def allreduce(self, tensors: Tensors, opts: Any) -> Work:
        own = _private(tensors)
        return self._run("all_reduce", lambda gloo: gloo.allreduce(own, opts), tensors, own)

    def broadcast(self, tensors: Tensors, opts: Any) -> Work:
        own = _private(tensors)
        return self._run("broadcast", lambda gloo: gloo.broadcast(own, opts), tensors, own)

    def allgather(self, outputs: list[Tensors], inputs: Tensors, opts: Any = None) -> Work:
        (wanted,) = outputs
        own, given = _private(wanted), _private(inputs)
        return self._run("all_gather", lambda gloo: gloo.allgather([own], given), wanted, own)

    def barrier(self, opts: Any = None) -> Work:
        return self._run("barrier", lambda gloo: gloo.barrier(), [], [])

    def send(self, tensors: Tensors, destination: int, tag: int) -> Work:
        _refuse_tag(tag)
        own, lane = _private(tensors), self.pair_lane(self.rank(), destination)
        return Work(self._runtime, lane.submit("send", lambda gloo: gloo.send(own, 1, tag)), [], [])

    def recv(self, tensors: Tensors, source: int, tag: int) -> Work:
        _refuse_tag(tag)
        own, lane = _private(tensors), self.pair_lane(source, self.rank())
        call = lane.submit("recv", lambda gloo: gloo.recv(own, 0, tag))
        return Work(self._runtime, call, tensors, own)

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise NotImplementedError(
            "these groups have all_reduce, all_gather, broadcast, barrier, and send and recv "
            "with a named peer"
        )

    reduce = gather = scatter = alltoall = reduce_scatter = recv_anysource = _refuse
    all_gather_single = reduce_scatter_single = all_to_all_single = _refuse

    def _run(self, name: str, start: Callable[[Any], Any], outputs: Tensors, own: Tensors) -> Work:
        return Work(self._runtime, self.lane().submit(name, start), outputs, own)


def _refuse_tag(tag: int) -> None:
    """A lane runs one call at a time, so tags used out of order would wait for ever."""
    if tag:
        raise ValueError("these groups take no tags: sends and receives match in order, as in NCCL")


def _private(tensors: Tensors) -> Tensors:
    layout = torch.contiguous_format
    return [tensor.detach().to("cpu", copy=True, memory_format=layout) for tensor in tensors]


def _is_about_a_peer(error: Exception) -> bool:
    """Gloo's connection errors name their source file. Any other error is this rank's own."""
    return "gloo/transport/" in str(error)
