"""Which hosts are asked to probe another. They are spread over the job, and every coordinator and
every part of one picks the same, so a probe that began for a sit-out counts toward a verdict.

In a large job, neighbours share their witnesses. A witness tells of all its targets in each report
and heartbeat, so a dark pod of 1,024 hosts takes a hundred witnesses, and not three thousand.
"""

from collections.abc import Iterator
from zlib import crc32

from firstfault.observe.recorded import Recorded

MAX_TRIES = 64  # hosts looked at for each witness
MAX_BLOCK_HOSTS = 32  # a witness has room for four such blocks
MIN_BLOCKS = 96


class Panels:
    def __init__(self, state: Recorded) -> None:
        self._state = state
        self._slot = -1  # as of which it has listed the hosts
        self._hosts: list[str] = []
        self._index: dict[str, int] = {}

    def block(self, target: str) -> str:
        """The first of the hosts that have the same candidates as this one."""
        self._list()
        size = min(max(1, len(self._hosts) // MIN_BLOCKS), MAX_BLOCK_HOSTS)
        at = self._index.get(target)
        return target if at is None else self._hosts[at - at % size]

    def candidates(self, target: str, count: int) -> Iterator[str]:
        """For so many witnesses, the best first. They may repeat, and include the target."""
        start, hosts = crc32(self.block(target).encode()), self._hosts
        stride = max(1, len(hosts) // count)
        offsets = (leg * stride + n for n in range(MAX_TRIES) for leg in range(count))
        return (hosts[(start + offset) % len(hosts)] for offset in offsets)

    def _list(self) -> None:
        if self._slot != self._state.slot:
            self._slot, hosts = self._state.slot, list(self._state.known)
            if hosts != self._hosts:
                self._hosts, self._index = hosts, {host: at for at, host in enumerate(hosts)}
