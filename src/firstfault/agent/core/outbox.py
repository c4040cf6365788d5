"""Sealed batches on their way to a majority of coordinators.

- Every batch goes to every coordinator, and is resent to those that have not acknowledged it.
- It is acknowledged once a majority has synced it, not counting a reply from a coordinator's
  life that another reply shows to be over: that life's disk may be gone.
- Only acks under the list of coordinators that this outbox holds count. Another list starts over.
- Each lane has its own window, so a backlog of bulk never holds up an urgent batch, and slow
  coordinators slow only the sending. A batch with a fault does not wait for the window at all.
- Connections rarely lose a batch, so a missing ack most likely means overload. Only the oldest
  batch, and any fault, is resent on a timer. The rest follow once that one gets through.
"""

from collections import deque
from math import inf

from msgspec import Struct

from firstfault.agent.core.contract import Acknowledged, Effect
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack

MAX_IN_FLIGHT = 8
FAULT_RESEND_S = 0.25
MAX_BACKOFF = 4  # resends slow down to this multiple of the first wait
OVERHEAD_BYTES = 512  # what a batch costs beyond its payload, so that tiny ones are bounded too


class _Flight(Struct):
    batch: Batch
    is_fault: bool
    wait_s: float
    resend_at_s: float
    replies: dict[str, dict[str, int]]  # coordinator -> the lives that its ack knew of
    resent: bool = False

    def holders(self) -> list[str]:
        known = self.replies.values()
        return [
            name
            for name, lives in self.replies.items()
            if all(other.get(name, 0) <= lives.get(name, 0) for other in known)
        ]


class Outbox:
    """One lane. Effects are appended to the list that it is given."""

    def __init__(
        self, coordinators: tuple[str, ...], resend_s: float, max_bytes: int, out: list[Effect]
    ) -> None:
        self.members = Members(coordinators)
        self._listed = self.members.digest
        self._resend_s = resend_s
        self._max_bytes = max_bytes
        self._out = out
        self._waiting: deque[Batch] = deque()
        self._flying: dict[tuple[int, int], _Flight] = {}
        self._bytes = 0
        self.wake_at = inf
        self.crowd_s = 0.0  # for which a whole job's faults may keep the coordinators busy

    @property
    def full(self) -> bool:
        return self._bytes >= self._max_bytes

    @property
    def busy(self) -> bool:
        return bool(self._flying)

    def submit(self, batch: Batch, now_s: float, *, first: bool = False) -> None:
        if not self.members.names:
            return  # a stand-in has none
        self._bytes += len(batch.payload) + OVERHEAD_BYTES
        if first or len(self._flying) < MAX_IN_FLIGHT:
            self._launch(batch, now_s, is_fault=first)
        else:
            self._waiting.append(batch)

    def set_members(self, members: Members) -> None:
        if (members.number, members.digest) != (self.members.number, self._listed):
            self.members, self._listed = members, members.digest
            for flight in self._flying.values():
                flight.replies = {}
                self._out.append(Broadcast(members.names, flight.batch))

    def on_ack(self, coordinator: str, ack: Ack, now_s: float) -> None:
        is_under_it = ack.members == self.members.number and ack.listed in (0, self._listed)
        if not self._flying or not is_under_it or coordinator not in self.members.names:
            return
        for first in ack.firsts:
            flight = self._flying.get((ack.incarnation, first))
            if flight is None:
                continue
            earlier = flight.replies.get(coordinator, {})
            if ack.lives.get(coordinator, 0) >= earlier.get(coordinator, 0):
                # A later life may know less of the others than an earlier one did.
                later = {name: n for name, n in earlier.items() if n > ack.lives.get(name, 0)}
                flight.replies[coordinator] = ack.lives | later
            majority = self.members.majority
            if len(flight.replies) >= majority and len(flight.holders()) >= majority:
                del self._flying[ack.incarnation, first]
                self._bytes -= len(flight.batch.payload) + OVERHEAD_BYTES
                self._out.append(Acknowledged(flight.batch))
                if flight.resent:
                    self._resend_due(list(self._flying.values()), now_s)
        while self._waiting and len(self._flying) < MAX_IN_FLIGHT:
            self._launch(self._waiting.popleft(), now_s)
        self._set_alarm()

    def on_connected(self, coordinator: str) -> None:
        for flight in self._flying.values():
            if coordinator not in flight.holders():
                self._out.append(Send(coordinator, flight.batch))

    def tick(self, now_s: float) -> None:
        self._resend_due(self._timed(), now_s)
        self._set_alarm()

    def _timed(self) -> list[_Flight]:
        return [each for at, each in enumerate(self._flying.values()) if at == 0 or each.is_fault]

    def _set_alarm(self) -> None:
        self.wake_at = min([flight.resend_at_s for flight in self._timed()], default=inf)

    def _resend_due(self, flights: list[_Flight], now_s: float) -> None:
        for flight in flights:
            if flight.resend_at_s <= now_s:
                holders = flight.holders()
                missing = tuple(name for name in self.members.names if name not in holders)
                self._out.append(Broadcast(missing, flight.batch))
                flight.wait_s = min(2 * flight.wait_s, MAX_BACKOFF * self._resend_s)
                flight.resend_at_s, flight.resent = now_s + flight.wait_s, True

    def _launch(self, batch: Batch, now_s: float, *, is_fault: bool = False) -> None:
        wait_s = max(FAULT_RESEND_S, self.crowd_s) if is_fault else self._resend_s
        flight = _Flight(batch, is_fault, wait_s, now_s + wait_s, {})
        self._flying[batch.incarnation, batch.first] = flight
        self._set_alarm()
        self._out.append(Broadcast(self.members.names, batch))
