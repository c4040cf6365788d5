"""What a front has read, and has yet to pass on to the deciding process.

It holds one heartbeat for each host, since a later one supersedes an earlier. So a deciding process
that falls behind hears each host less often, and is never further behind than one pass over them.
A fault's own record does not wait for that pass, nor does word that a host has stopped answering.
"""

from collections import deque
from itertools import count, islice

from msgspec import Raw

from firstfault.evidence.batch import Batch
from firstfault.wire.messages import Heartbeat

MAX_BATCH_BYTES = 32 << 20  # past this, batches are dropped, and their agents send them again
OVERHEAD_BYTES = 512  # of a batch or one of its kinds, so that tiny ones are bounded too
MAX_PRESSING_HEARTBEATS = 64

Waiting = tuple[str, Raw | Batch]


class Backlog:
    def __init__(self) -> None:
        self._messages: dict[str | int, Waiting] = {}  # in order of arrival
        self._pressing: deque[Waiting] = deque()
        self._unanswered: dict[str, tuple[str, ...]] = {}  # as each host last said
        self._numbers = count()
        self._batch_bytes = 0

    def __len__(self) -> int:
        return len(self._messages) + len(self._pressing)

    def add(self, host: str, batch: Batch, *, pressing: bool = False) -> bool:
        """Returns whether it was kept."""
        if self._batch_bytes >= MAX_BATCH_BYTES:
            return False
        if pressing:
            self._pressing.append((host, batch))
        else:
            self._messages[next(self._numbers)] = host, batch
        self._batch_bytes += _size(batch)
        return True

    def add_heartbeat(self, host: str, beat: Heartbeat, body: bytes) -> bool:
        """It is passed on as the bytes that it came in. Returns whether it goes first."""
        before = self._unanswered.pop(host, ()) if self._unanswered else ()
        if beat.unanswered:
            self._unanswered[host] = beat.unanswered
            if beat.unanswered != before and len(self._pressing) < MAX_PRESSING_HEARTBEATS:
                self._messages.pop(host, None)
                self._pressing.append((host, Raw(body)))
                return True
        self._messages[host] = host, Raw(body)  # in the earlier one's place, so all get a turn
        return False

    def take(self, most: int) -> list[Waiting]:
        taken: list[Waiting] = []
        taken += (self._pressing.popleft() for _ in range(min(most, len(self._pressing))))
        taken += map(self._messages.pop, list(islice(self._messages, most - len(taken))))
        if self._batch_bytes:
            self._batch_bytes -= sum(_size(each) for _, each in taken if isinstance(each, Batch))
        return taken


def _size(batch: Batch) -> int:
    return len(batch.payload) + OVERHEAD_BYTES * (1 + len(batch.kinds))
