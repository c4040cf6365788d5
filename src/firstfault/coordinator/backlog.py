"""What a front has read, and has yet to pass on to the deciding process.

It holds one heartbeat for each host, since a later one supersedes an earlier, and one copy of each
report, however often its agent sends it. So a deciding process that falls behind hears each host
less often, and is never further behind than one pass over them. A fault's own record does not wait
for that pass.

A heartbeat that only repeats its host's last is passed on apart, encoded, and many go in one run.
"""

from collections import OrderedDict, deque
from heapq import nlargest
from typing import cast

from msgspec import Struct
from msgspec.msgpack import encode

from firstfault.coordinator.calls import FromHosts
from firstfault.evidence.batch import Batch
from firstfault.wire.messages import Heartbeat
from firstfault.wire.repeats import Repeats

MAX_BATCH_BYTES = 32 << 20  # past this, batches are dropped, and their agents send them again
OVERHEAD_BYTES = 512  # of a batch or one of its kinds, so that tiny ones are bounded too
REPEATS_PER_MESSAGE = 16  # in a run, since they cost the deciding process about as much as one
MAX_REPEAT_BYTES = 4096  # a longer one goes as a change

_Key = str | tuple[str, int, int, int]  # a heartbeat's host, or a batch's stream and span


class _Waiting(Struct, gc=False):
    host: str
    message: Heartbeat | Batch
    since_s: float  # it had not arrived before this
    is_repeat: bool = False


class Backlog:
    def __init__(self) -> None:
        self._messages: OrderedDict[_Key, _Waiting] = OrderedDict()  # in order of arrival
        self._pressing: deque[tuple[str, Batch]] = deque()
        self._numbers: dict[str, tuple[int, int, int]] = {}  # of each host's latest heartbeat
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
            self._add_heartbeat(host, message)
            return True
        key = host, message.incarnation, message.first, message.count
        if self._batch_bytes >= MAX_BATCH_BYTES or key in self._messages:
            return False
        if pressing:
            self._pressing.append((host, message))
        else:
            self._messages[key] = _Waiting(host, message, self._read_to_s)
        self._batch_bytes += _size(message)
        return True

    def _add_heartbeat(self, host: str, beat: Heartbeat) -> None:
        number = beat.incarnation, beat.calm, beat.still
        is_repeat = bool(beat.calm or beat.still) and self._numbers.get(host) == number
        if earlier := self._messages.get(host):  # it takes that one's place, so that all get a turn
            earlier.message, earlier.is_repeat = beat, is_repeat and earlier.is_repeat
        else:
            self._messages[host] = _Waiting(host, beat, self._read_to_s, is_repeat)
        self._numbers[host] = number

    def take(self, most: int) -> FromHosts:
        messages, repeats, errors = self._messages, Repeats(), []
        taken: list[tuple[str, Heartbeat | Batch]] = []
        taken += (self._pressing.popleft() for _ in range(min(most, len(self._pressing))))
        while messages and len(taken) + len(repeats.hosts) // REPEATS_PER_MESSAGE < most:
            each = messages.popitem(last=False)[1]
            if each.is_repeat and len(data := encode(each.message)) <= MAX_REPEAT_BYTES:
                repeats.hosts.append(each.host)
                repeats.beats.append(data)
                errors.append(cast(Heartbeat, each.message).errors)
            else:
                taken.append((each.host, each.message))
        if any(errors):
            repeats.loudest.extend(nlargest(2, zip(errors, repeats.hosts, strict=True)))
        if self._batch_bytes:
            self._batch_bytes -= sum(_size(each) for _, each in taken if isinstance(each, Batch))
        read_to_s = next(iter(messages.values())).since_s if messages else self._read_to_s
        return FromHosts(taken, 0.0 if self._pressing else read_to_s, repeats)


def _size(batch: Batch) -> int:
    return len(batch.payload) + OVERHEAD_BYTES * (1 + len(batch.kinds))
