"""What a front has read, and has yet to pass on to the deciding process.

It holds one heartbeat for each host, since a later one supersedes an earlier. So a deciding process
that falls behind hears each host less often, and is never further behind than one pass over them.
A fault's own record does not wait for that pass.
"""

from collections import deque
from itertools import count, islice

from firstfault.evidence.batch import Batch
from firstfault.wire.messages import Heartbeat

MAX_BATCH_BYTES = 32 << 20  # past this, batches are dropped, and their agents send them again
OVERHEAD_BYTES = 512  # of a batch or one of its kinds, so that tiny ones are bounded too


class Backlog:
    def __init__(self) -> None:
        self._messages: dict[str | int, tuple[str, Heartbeat | Batch]] = {}  # in order of arrival
        self._pressing: deque[tuple[str, Batch]] = deque()
        self._numbers = count()
        self._batch_bytes = 0

    def __len__(self) -> int:
        return len(self._messages) + len(self._pressing)

    def add(self, host: str, message: Heartbeat | Batch, *, pressing: bool = False) -> bool:
        """Returns whether it was kept."""
        if isinstance(message, Heartbeat):
            self._messages[host] = host, message  # in the earlier one's place, so all get a turn
        elif self._batch_bytes < MAX_BATCH_BYTES:
            if pressing:
                self._pressing.append((host, message))
            else:
                self._messages[next(self._numbers)] = host, message
            self._batch_bytes += _size(message)
        else:
            return False
        return True

    def take(self, most: int) -> list[tuple[str, Heartbeat | Batch]]:
        taken: list[tuple[str, Heartbeat | Batch]] = []
        taken += (self._pressing.popleft() for _ in range(min(most, len(self._pressing))))
        taken += map(self._messages.pop, list(islice(self._messages, most - len(taken))))
        if self._batch_bytes:
            self._batch_bytes -= sum(_size(each) for _, each in taken if isinstance(each, Batch))
        return taken


def _size(batch: Batch) -> int:
    return len(batch.payload) + OVERHEAD_BYTES * (1 + len(batch.kinds))
