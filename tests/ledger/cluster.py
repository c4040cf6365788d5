"""Ledger cores on a simulated network and disks, in virtual time, repeatable from a seed."""

import heapq
import itertools
import math
import random
from collections.abc import Callable

import msgspec

from firstfault.agent.core.outbox import Outbox
from firstfault.effects import Broadcast, Now, Send
from firstfault.ledger.core import Ledger
from firstfault.ledger.member import Member
from firstfault.ledger.messages import Envelope, Write
from firstfault.wire.messages import Ack
from tests.store.batches import batch

_BATCH = batch(lane="urgent")
_decoder = msgspec.msgpack.Decoder(Envelope)


class Contradiction(AssertionError):
    pass


class NoEvidence:
    def inventory(self) -> bytes:
        return b""

    def covers(self, inventory: bytes) -> bool:
        return True


def is_acknowledged(replies: list[tuple[str, dict[str, int]]], names: tuple[str, ...]) -> bool:
    """Whether an agent's real outbox would call a batch acknowledged, given some of these acks."""
    for some in itertools.combinations(replies, len(names) // 2 + 1):
        effects: list = []
        outbox = Outbox(names, 1.0, 1 << 20, effects)
        outbox.submit(_BATCH, 0.0)
        for sender, lives in some:
            outbox.on_ack(sender, Ack(_BATCH.incarnation, "urgent", (_BATCH.first,), lives), 0.0)
        if not outbox.busy:
            return True
    return False


class Cluster:
    def __init__(self, size: int, seed: int = 0, member: type[Member] = Member) -> None:
        self.names = tuple(f"c{i}" for i in range(size))
        self.random = random.Random(seed)
        self.now_s = 0.0
        self.nodes: dict[str, Ledger] = {}  # those that are up
        self.disks: dict[str, list[bytes]] = {name: [] for name in self.names}
        self.decided: list[bytes] = []  # the first value that anyone saw in each slot
        self.wanted: dict[str, list[bytes]] = {name: [] for name in self.names}
        self.delay_s: Callable[[str, str, object], float] = lambda sender, to, body: 0.001
        self.sync_s: Callable[[str], float] = lambda name: 0.002
        self.cut: set[tuple[str, str]] = set()  # (sender, receiver)
        self.full: set[str] = set()  # whose writes fail
        self.sent: list[tuple[str, str, Envelope]] = []
        self.sent_bytes = 0
        self._member = member
        self._flushes = 0
        self._checked: dict[str, int] = {}
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        for name in self.names:
            self.start(name)

    @property
    def now(self) -> Now:
        return Now(self.now_s, 0)  # no wall clock, so lives get no help from it

    def start(self, name: str, members: tuple[str, ...] = ()) -> None:
        nonce = self.random.getrandbits(30)
        self.nodes[name] = Ledger(
            name,
            members or self.names,
            self.disks[name],
            NoEvidence(),
            self.now,
            nonce,
            self._member,
        )
        self._checked[name] = 0
        self.carry_out(name, self.nodes[name].tick(self.now))

    def crash(self, *names: str) -> None:
        """A power loss: writes that were not synced are gone."""
        for name in names:
            del self.nodes[name]
            self.wanted[name] = []

    def drop_in_flight(self) -> None:
        self._flushes += 1

    def want(self, name: str, value: bytes) -> None:
        """The member proposes this, slot after slot, until it is chosen."""
        self.wanted[name].append(value)
        self.carry_out(name, [])

    def read(self, name: str) -> int:
        ticket, effects = self.nodes[name].read(self.now)
        self.carry_out(name, effects)
        return ticket

    def run(self, for_s: float, until: Callable[[], object] = lambda: False) -> bool:
        end_s = self.now_s + for_s
        while not until():
            wake_at, name = min(
                ((n.wake_at, name) for name, n in self.nodes.items()), default=(math.inf, "")
            )
            event_at = self._events[0][0] if self._events else math.inf
            self.now_s = max(self.now_s, min(wake_at, event_at, end_s))
            if min(wake_at, event_at) > end_s:
                return False
            if event_at <= wake_at:
                heapq.heappop(self._events)[2]()
            else:
                self.carry_out(name, self.nodes[name].tick(self.now))
        return True

    def commit(self, name: str, value: bytes, within_s: float = 5.0) -> bool:
        self.want(name, value)
        return self.run(within_s, lambda: value in self.nodes[name].chosen)

    def carry_out(self, name: str, effects: list) -> None:
        node = self.nodes[name]
        self._check(name, node)
        self.wanted[name] = wanted = [v for v in self.wanted[name] if v not in node.chosen]
        if wanted and node.may_propose(self.now):
            effects = effects + node.propose(wanted[0], self.now)
        for effect in effects:
            match effect:
                case Write():
                    self._after(self.sync_s(name), lambda w=effect: self._sync(name, node, w))
                case Send():
                    self._send(name, effect.to, effect.message)
                case Broadcast():
                    for to in effect.to:
                        self._send(name, to, effect.message)

    def _check(self, name: str, node: Ledger) -> None:
        for slot in range(self._checked[name], len(node.chosen)):
            if slot == len(self.decided):
                self.decided.append(node.chosen[slot])
            elif self.decided[slot] != node.chosen[slot]:
                raise Contradiction(
                    f"slot {slot}: {self.decided[slot]!r}, then {node.chosen[slot]!r}"
                )
        self._checked[name] = len(node.chosen)

    def _after(self, delay_s: float, event: Callable[[], None]) -> None:
        if delay_s < math.inf:
            heapq.heappush(self._events, (self.now_s + delay_s, next(self._order), event))

    def _send(self, sender: str, to: str, envelope: Envelope) -> None:
        data = msgspec.msgpack.encode(envelope)
        self.sent.append((sender, to, envelope))
        self.sent_bytes += len(data)
        if (sender, to) not in self.cut:
            flushes = self._flushes
            self._after(
                self.delay_s(sender, to, envelope.body),
                lambda: flushes == self._flushes and self._deliver(sender, to, data),
            )

    def _deliver(self, sender: str, to: str, data: bytes) -> None:
        if (node := self.nodes.get(to)) and sender in node.member.peers:
            self.carry_out(to, node.on_message(sender, _decoder.decode(data), self.now))

    def _sync(self, name: str, node: Ledger, write: Write) -> None:
        if self.nodes.get(name) is node:
            if name not in self.full:
                self.disks[name].extend(write.records)
            error = "No space left on device" if name in self.full else ""
            self.carry_out(name, node.on_written(self.now, error))


def settled(size: int, seed: int = 0, member: type[Member] = Member) -> Cluster:
    cluster = Cluster(size, seed, member)
    cluster.run(0.1)
    return cluster
