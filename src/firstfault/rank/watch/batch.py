"""Operations that end together: those of one coalesced NCCL call, or of one CUDA graph.

Nothing shows which of them holds the rest up. To publish the first as the one that the rank
waits in could be false, and a rank that seems stuck in a send that its peer has received is
blamed for it. So a batch that spans several channels is led by an operation in a channel of the
rank's own, whose members are all its peers. The rank then waits on each of them, and the wait is
followed on from there.
"""

from functools import lru_cache

from firstfault.job.channels import group_channel, members
from firstfault.rank.watch.tracker import Part, Parts

MAX_LISTED_PEERS = 256  # about 1.5 kB of channel name; a batch with more waits on the whole job


class Batch:
    def __init__(self, name: str) -> None:
        self.timeout_s = 0.0
        self._name = name
        self._parts: dict[str, Part] = {}

    def __bool__(self) -> bool:
        return bool(self._parts)

    def add(self, part: Part, timeout_s: float) -> None:
        if first := self._parts.get(part.channel):
            part = first._replace(length=first.length + part.length)
        self._parts[part.channel] = part
        self.timeout_s = max(self.timeout_s, timeout_s)

    def parts(self, rank: int, ranks: int) -> Parts:
        """As `rank`, in a job of so many ranks, publishes them."""
        parts = list(self._parts.values())
        if len(parts) > 1:
            parts.insert(0, Part(_peers_channel(tuple(self._parts), rank, ranks), self._name))
        return tuple(parts)


@lru_cache(maxsize=1024)
def _peers_channel(channels: tuple[str, ...], rank: int, ranks: int) -> str:
    peers = sorted({member for channel in channels for member in members(channel)})
    listed = peers if len(peers) <= MAX_LISTED_PEERS else range(ranks)
    return group_channel(f"peers-of-{rank}", listed)
