"""What a front has read, and has yet to pass on to the deciding process.

It holds one heartbeat for each host, since a later one supersedes an earlier, and one copy of each
report, however often its agent sends it. So a deciding process that falls behind hears each host
less often, and is never further behind than one pass over them. A fault's own record does not wait
for that pass.
"""

from collections import OrderedDict, deque

from firstfault.coordinator.calls import FromHosts
from firstfault.evidence.batch import Batch
from firstfault.wire.messages import Heartbeat

MAX_BATCH_BYTES = 32 << 20  # past this, batches are dropped, and their agents send them again
OVERHEAD_BYTES = 512  # of a batch or one of its kinds, so that tiny ones are bounded too

_Key = str | tuple[str, int, int, int]  # a heartbeat's host, or a batch's stream and span


class Backlog:
    def __init__(self) -> None:
        # In order of arrival, each with a time before which it had not arrived.
        self._messages: OrderedDict[_Key, tuple[str, Heartbeat | Batch, float]] = OrderedDict()
        self._pressing: deque[tuple[str, Batch]] = deque()
        self._batch_bytes = 0
        self._read_to_s = 0.0

    def __len__(self) -> int:
        return len(self._messages) + len(self._pressing)

    def has_read_to(self, at_s: float) -> None:
        """All that reached the machine before this has been added."""
        self._read_to_s = at_s

    def add(self, host: str, message: Heartbeat | Batch, *, pressing: bool = False) -> bool:
        """Returns whether it was kept."""
        if isinstance(message, Heartbeat):
            earlier = self._messages.get(host)  # this takes its place, so that all get a turn
            self._messages[host] = host, message, earlier[2] if earlier else self._read_to_s
            return True
        key = host, message.incarnation, message.first, message.count
        if self._batch_bytes >= MAX_BATCH_BYTES or key in self._messages:
            return False
        if pressing:
            self._pressing.append((host, message))
        else:
            self._messages[key] = host, message, self._read_to_s
        self._batch_bytes += _size(message)
        return True

    def take(self, most: int) -> FromHosts:
        messages = self._messages
        taken: list[tuple[str, Heartbeat | Batch]] = []
        taken += (self._pressing.popleft() for _ in range(min(most, len(self._pressing))))
        for _ in range(min(most - len(taken), len(messages))):
            taken.append(messages.popitem(last=False)[1][:2])
        if self._batch_bytes:
            self._batch_bytes -= sum(_size(each) for _, each in taken if isinstance(each, Batch))
        read_to_s = next(iter(messages.values()))[2] if messages else self._read_to_s
        return FromHosts(taken, 0.0 if self._pressing else read_to_s)


def _size(batch: Batch) -> int:
    return len(batch.payload) + OVERHEAD_BYTES * (1 + len(batch.kinds))
