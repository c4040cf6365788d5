"""What is known of each process group: its channels, and the time-out that the script gave it."""

from datetime import timedelta
from typing import Any
from weakref import WeakKeyDictionary

import torch.distributed as dist
from torch.distributed.constants import default_pg_nccl_timeout, default_pg_timeout

from firstfault.job.channels import group_channel, pair_channel
from firstfault.rank.watch.publisher import publisher
from firstfault.rank.watch.tracker import Part

PAIRED = ("send", "recv", "recv_any_source")


class Group:
    """It holds no reference to its process group, which must be free to shut down."""

    def __init__(self) -> None:
        self.timeout_s = 0.0
        self._parts: dict[tuple[str, int], Part] = {}

    def part(self, group: Any, name: str, peer: int, rank: int) -> Part:
        if (part := self._parts.get((name, peer))) is None:
            part = self._parts[name, peer] = Part(_channel(group, name, peer, rank), name)
        return part

    def timeout_of(self, given_ms: int) -> float:
        """An operation may have its own, which PyTorch then uses. It is -1 if not."""
        return given_ms / 1000 if given_ms > 0 else self.timeout_s


_groups: WeakKeyDictionary[Any, Group] = WeakKeyDictionary()


def known(group: Any) -> Group:
    if (found := _groups.get(group)) is None:
        found = _groups[group] = Group()
    return found


def all_known() -> list[Any]:
    return list(_groups)


def passed_s(timeout: timedelta | None) -> float:
    """Where the script passed none, PyTorch hands on one of its two constants, the very object."""
    if timeout is None or timeout is default_pg_timeout or timeout is default_pg_nccl_timeout:
        return 0.0
    return timeout.total_seconds()


def note_timeout(group: Any, timeout: timedelta | None) -> None:
    if isinstance(group, dist.ProcessGroup):  # a rank outside the group gets a placeholder
        known(group).timeout_s = passed_s(timeout)


def _channel(group: Any, name: str, peer: int, rank: int) -> str:
    try:
        ranks = [publisher().world[each] for each in dist.get_process_group_ranks(group)]
    except (LookupError, ValueError):  # a group made behind torch.distributed's back
        return group_channel("private", [rank])
    own, label = ranks[group.rank()], f"pg{group.group_name}"
    if name == "send":
        return pair_channel(label, own, ranks[peer])
    if name == "recv":
        return pair_channel(label, ranks[peer], own)
    # A receive from anyone waits on the whole group, in a sequence of the receiver's own.
    return group_channel(f"{label}-to-{own}" if name in PAIRED else label, sorted(ranks))
