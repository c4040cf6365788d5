"""Channel names. A channel is a sequence of operations whose counts its members can compare.

A name lists its own members, so the rules need no registry of a job's groups:

    tp@8:16:1    a collective group, as start:stop:stride
    ep@1,5,11    a collective group with irregular members
    pp@3>11      sends from rank 3 and the matching receives at rank 11

Members that are not in the view do not count, so a data-parallel group keeps its name.
"""

from collections.abc import Sequence
from functools import lru_cache


def group_channel(label: str, ranks: Sequence[int]) -> str:
    """`ranks` must be in ascending order."""
    stride = ranks[1] - ranks[0] if len(ranks) > 1 else 1
    regular = range(ranks[0], ranks[-1] + 1, stride)
    if isinstance(ranks, range) or list(regular) == list(ranks):
        return f"{label}@{regular.start}:{regular.stop}:{stride}"
    return f"{label}@{','.join(map(str, ranks))}"


def pair_channel(label: str, sender: int, receiver: int) -> str:
    return f"{label}@{sender}>{receiver}"


@lru_cache(maxsize=1 << 14)
def label(channel: str) -> str:
    return channel.rpartition("@")[0]


def is_within(channel: str, ranks: int) -> bool:
    """Whether the name is well formed, and lists only ranks of a job of this size."""
    try:
        listed = members(channel)
    except ValueError:
        return False
    extremes = (listed[0], listed[-1]) if listed and isinstance(listed, range) else listed
    return bool(extremes) and min(extremes) >= 0 and max(extremes) < ranks


@lru_cache(maxsize=1 << 17)
def members(channel: str) -> Sequence[int]:
    """Raises ValueError for a malformed name."""
    listed = channel.rpartition("@")[2]
    if ":" in listed:
        start, stop, stride = map(int, listed.split(":"))
        return range(start, stop, stride)
    return tuple(map(int, listed.replace(">", ",").split(",")))
