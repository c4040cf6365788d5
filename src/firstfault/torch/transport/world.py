"""Makes a replica the default `torch.distributed` world, whose operations are then watched.

A replica lives and dies whole. So its world is an ordinary one, which is never aborted or formed
again, and its first rank serves its store.
"""

import os
import socket
from collections.abc import Callable, Iterable, Sequence
from functools import wraps
from typing import Any

import psutil
import torch
import torch.distributed as dist

from firstfault.job.channels import group_channel
from firstfault.rank.watch import intercept
from firstfault.rank.watch.cpu import blocked
from firstfault.rank.watch.tracker import Part
from firstfault.torch.checks.same_data import SameData
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import unsynced
from firstfault.torch.transport import nccl
from firstfault.torch.transport.backends import TIMEOUT
from firstfault.torch.transport.groups import Needs
from firstfault.torch.transport.notes import Meet
from firstfault.torch.transport.proof import Proof
from firstfault.torch.transport.runtime import Runtime
from firstfault.wire.network import bind
from firstfault.wire.peers import Address

POLL_S = 0.002

_ONE_WORLD = (
    "join() makes each replica the default torch.distributed world, and step.reduce() averages "
    "across replicas; take out init_process_group, and any DistributedDataParallel wrapper that "
    "was to span the job"
)


class World:
    def __init__(self, runtime: Runtime, reduce_over: str) -> None:
        self._runtime, topology = runtime, runtime.topology
        self._ranks = topology.ranks_of(runtime.replica)
        if dist.is_initialized() and dist.get_world_size() != topology.shards:
            raise RefusalError(_ONE_WORLD)
        is_to_prove = reduce_over == "auto" and runtime.job.dp > 1 and nccl.is_available()
        self.reduces_over_nccl = is_to_prove or (reduce_over == "nccl" and nccl.is_available())
        self._proof = Proof(runtime.say, runtime.tracker.move) if is_to_prove else None
        if nccl.is_available():
            nccl.allow_shared_gpus(runtime.job, runtime.sender.rank, runtime.mesh.address.host)
        if self.reduces_over_nccl:
            nccl.outlive_failures()
        part = Part(group_channel("join", self._ranks), "init_process_group")
        blocked(runtime.tracker, runtime.tracker.begin((part,)), self._form)
        intercept.install()
        _refuse_a_second_world(topology.shards)
        if topology.shards > 1:
            unsynced.watch()
        if runtime.job.dp > 1:
            SameData.watch(topology.shards)

    def needs(self, gpus: Iterable[torch.device]) -> Needs:
        """Of a rank whose passes run on these."""
        first = min(gpus, key=str, default=None)
        proof = self._proof.holds if self._proof else None
        return Needs(first if self.reduces_over_nccl else None, proof, first is not None)

    def agree(self, name: str, value: bytes) -> bytes:
        """The first rank's value. Each name is for one use."""
        if self._runtime.shard == 0:
            self._store.set(f"firstfault/{name}", value)
        return bytes(self._store.get(f"firstfault/{name}"))

    def all_say(self, name: str, is_so: bool) -> bool:
        """Each name is for one use."""
        self._store.set(f"firstfault/{name}/{self._runtime.shard}", str(int(is_so)))
        keys = (f"firstfault/{name}/{shard}" for shard in range(len(self._ranks)))
        return all(int(self._store.get(key)) for key in keys)

    def _form(self) -> None:
        runtime, size = self._runtime, len(self._ranks)
        self._store = self._meet() if size > 1 else dist.HashStore()
        if interface := _interface_with(runtime.mesh.address.host):
            os.environ.setdefault("GLOO_SOCKET_IFNAME", interface)
        if not dist.is_initialized():
            backend = "cpu:gloo,cuda:nccl" if nccl.is_available() else "gloo"
            dist.init_process_group(
                backend, store=self._store, rank=runtime.shard, world_size=size, timeout=TIMEOUT
            )
        shards, width = range(size), runtime.topology.width
        self.tensor_group = self._split([shards[s : s + width] for s in shards[::width]])
        self.pipeline_group = self._split([shards[s::width] for s in range(width)])

    def _meet(self) -> dist.Store:
        runtime, first = self._runtime, self._ranks[0]
        host = runtime.mesh.locate(runtime.address(first)).host
        if runtime.shard:
            generation = runtime.sender.generation
            port = runtime.await_note(Meet, first, lambda m: m.sender.generation == generation).port
            return dist.TCPStore(host, port, timeout=TIMEOUT)
        listener = bind(Address(host, 0))  # PyTorch's own would listen on every address
        port = listener.getsockname()[1]
        runtime.mesh.send(map(runtime.address, self._ranks[1:]), Meet(runtime.sender, port))
        return dist.TCPStore(
            host, port, None, True, TIMEOUT, False, master_listen_fd=listener.detach()
        )

    def _split(self, parts: Sequence[Sequence[int]]) -> Any:
        own, _ = dist.new_subgroups_by_enumeration(list(map(list, parts)), timeout=TIMEOUT)
        tables = dist.distributed_c10d._world.pg_group_ranks
        tables[own] = _EitherRank(tables[own], self._ranks)
        return own


class _EitherRank(dict[int, int]):
    """A group's table of ranks, in which `src=` and `dst=` may also name a job-wide rank."""

    def __init__(self, by_shard: dict[int, int], ranks: Sequence[int]) -> None:
        super().__init__(by_shard)
        self._by_job_rank = {ranks[shard]: index for shard, index in by_shard.items()}

    def __contains__(self, rank: object) -> bool:
        return super().__contains__(rank) or rank in self._by_job_rank

    def __missing__(self, rank: int) -> int:
        return self._by_job_rank[rank]


def _interface_with(host: str) -> str | None:
    """Left alone, Gloo would listen wherever the host's name leads."""
    addresses = {found[4][0] for found in socket.getaddrinfo(host, None)}
    wanted = {"127.0.0.1" if str(each).startswith("127.") else each for each in addresses}
    interfaces = psutil.net_if_addrs().items()
    return next((name for name, own in interfaces if any(a.address in wanted for a in own)), None)


def _refuse_a_second_world(size: int) -> None:
    plain: Callable[..., None] = dist.init_process_group

    @wraps(plain)
    def init_process_group(*arguments: Any, world_size: int = -1, **options: Any) -> None:
        if world_size != size:  # or it asks for the very world that there is
            raise RefusalError(_ONE_WORLD)
        if not dist.is_initialized():
            plain(*arguments, world_size=size, **options)

    dist.init_process_group = init_process_group
