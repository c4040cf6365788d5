"""Messages between simulated ranks: those of their drivers, and two that stand for NCCL's own."""

import msgspec

from firstfault.rank.driver import messages
from firstfault.rank.driver.messages import Signed


class Chunk(Signed, frozen=True):
    """A tensor on its way in a collective, a send or a copy of the state."""

    group: int  # the number of a group across replicas, or what `own_groups` gives
    channel: str
    seq: int
    value: int
    said: dict[int, bytes] | None = None  # by each replica in that sum, for the checks on numbers


class Reset(Signed, frozen=True):
    """Stands for the connections of a group closing. Those of its own groups end a process."""

    group: int


def own_groups(generation: int) -> int:
    """Numbers the groups that last as long as a process does, below any group across replicas."""
    return -1 - generation


Message = messages.Message | Chunk | Reset

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Message).decode
