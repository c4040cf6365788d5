"""What is known of each process group: its backend, its channels, and the script's time-out."""

import os
from contextlib import suppress
from datetime import timedelta
from typing import Any
from weakref import WeakKeyDictionary

import torch
import torch.distributed as dist
from torch.distributed.constants import default_pg_nccl_timeout, default_pg_timeout

from firstfault.job.channels import group_channel, pair_channel
from firstfault.rank.run_folder import STORE_VARIABLE
from firstfault.rank.watch.publisher import publisher
from firstfault.rank.watch.tracker import Part, Parts

PAIRED = ("send", "recv", "recv_any_source")
TOLD_WITHIN = timedelta(seconds=10)

# The backends nccl, nccl2 and nccl-lazy. A build for the CPU has none of them.
_NCCL_NAMES = ("ProcessGroupNCCL", "ProcessGroupNCCL2", "ProcessGroupNCCLLazy")
_C10D = vars(torch._C._distributed_c10d)
NCCL: tuple[type, ...] = tuple({_C10D[name] for name in _NCCL_NAMES if name in _C10D})
GPU = torch.device("cuda")


class Group:
    """It holds no reference to its process group, which must be free to shut down."""

    def __init__(self, group: Any) -> None:
        backend = group._get_backend(GPU) if GPU in group._device_types else None
        inner = getattr(backend, "wrapped_pg", backend)  # TORCH_DISTRIBUTED_DEBUG=DETAIL wraps it
        self.nccl: Any = inner if isinstance(inner, NCCL) else None
        self.is_plain_nccl = type(backend) in NCCL and type(group) is dist.ProcessGroup
        self.timeout_s = self.aborted_at_s = 0.0
        self.queues: dict[
            tuple[str, int, int], Any
        ] = {}  # with the parts, by name, peer and device
        self.is_lazy: dict[tuple[str, int], bool] = {}  # by name and device, once one has shown it
        self._parts: dict[tuple[str, int], Parts] = {}

    def parts(self, group: Any, name: str, peer: int, rank: int) -> Parts:
        if (parts := self._parts.get((name, peer))) is None:
            parts = self._parts[name, peer] = (Part(_channel(group, name, peer, rank), name),)
        return parts

    def timeout_of(self, given_ms: int) -> float:
        """An operation may have its own, which PyTorch then uses. It is -1 if not."""
        return given_ms / 1000 if given_ms > 0 else self.timeout_s


_groups: WeakKeyDictionary[Any, Group] = WeakKeyDictionary()


def known(group: Any) -> Group:
    if (found := _groups.get(group)) is None:
        found = _groups[group] = Group(group)
    return found


def all_known() -> list[Group]:
    return list(_groups.values())


def passed_s(timeout: object) -> float:
    """Where the script passed none, PyTorch hands on one of its two constants, the very object."""
    if timeout is default_pg_timeout or timeout is default_pg_nccl_timeout:
        return 0.0
    if isinstance(timeout, timedelta):
        return timeout.total_seconds()
    return timeout if isinstance(timeout, float) else 0.0  # C++ takes seconds too


def note_timeout(group: Any, timeout: timedelta | None) -> None:
    if isinstance(group, dist.ProcessGroup):  # a rank outside the group gets a placeholder
        known(group).timeout_s = passed_s(timeout)


def learn_world() -> None:
    """A world of only some of the job's ranks numbers them anew, so they tell each other theirs."""
    own, size = publisher(), dist.get_world_size()
    own.world = range(own.ranks)
    if size == own.ranks or dist.get_backend() == "fake":
        return
    if size > own.ranks:
        own.claim()
        own.give_up()
        return
    store = dist.distributed_c10d._get_default_store()
    keys = [f"firstfault/rank/{each}" for each in range(size)]
    with suppress(RuntimeError, ValueError):  # a member is late, or is not watched
        store.set(keys[dist.get_rank()], str(own.rank))
        store.wait(keys, TOLD_WITHIN)
        if len(set(world := [int(store.get(key)) for key in keys])) == size:
            own.world = world


def _channel(group: Any, name: str, peer: int, rank: int) -> str:
    try:
        ranks = [publisher().world[each] for each in dist.get_process_group_ranks(group)]
    except (LookupError, ValueError):  # a group made behind torch.distributed's back
        if group.size() > 1 and STORE_VARIABLE in os.environ:  # its members may be any ranks
            return group_channel(f"private-to-{rank}", range(publisher().ranks))
        return group_channel("private", [rank])
    own, label = ranks[group.rank()], f"pg{group.group_name}"
    if name == "send":
        return pair_channel(label, own, ranks[peer])
    if name == "recv":
        return pair_channel(label, ranks[peer], own)
    # A receive from anyone waits on the whole group, in a sequence of the receiver's own.
    return group_channel(f"{label}-to-{own}" if name in PAIRED else label, sorted(ranks))
