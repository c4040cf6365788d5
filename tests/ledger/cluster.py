"""Ledger cores on a simulated network and disks, in virtual time, repeatable from a seed."""

import heapq
import itertools
import math
import random
from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from firstfault.agent.core.outbox import Outbox
from firstfault.effects import Broadcast, Now, Send
from firstfault.ledger.chosen import SlotMark, Trimming, Volume
from firstfault.ledger.core import Ledger
from firstfault.ledger.member import Member
from firstfault.ledger.messages import Envelope, Recall, Write
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack
from tests.store.batches import batch

RECOVER = b"recover"  # a value that starts with this opens an incarnation
_BATCH = batch(lane="urgent")
_decoder = msgspec.msgpack.Decoder(Envelope)


class Contradiction(AssertionError):
    pass


class NoEvidence:
    def inventory(self) -> bytes:
        return b""

    def covers(self, inventory: bytes) -> bool:
        return True


def is_acknowledged(replies: list[tuple[str, dict[str, int], Members]], lists=()) -> bool:
    """Whether an agent's real outbox would call a batch acknowledged, given some of these acks.

    The agent may hold any list that an ack was made under, or any of `lists`.
    """
    known = {members.number: members for members in (*lists, *(each[2] for each in replies))}
    for members in known.values():
        for some in itertools.combinations(replies, members.majority):
            outbox = Outbox(members.names, 1.0, 1 << 20, [])
            outbox.set_members(members)
            outbox.submit(_BATCH, 0.0)
            for sender, lives, under in some:
                ack = Ack(_BATCH.incarnation, "urgent", (_BATCH.first,), lives, under.number)
                outbox.on_ack(sender, ack, 0.0)
            if not outbox.busy:
                return True
    return False


def change_to(names) -> bytes:
    """A value that makes these the members."""
    return b"=" + ",".join(names).encode()


def members_in(value: bytes) -> Members | None:
    return Members(tuple(value[1:].decode().split(","))) if value.startswith(b"=") else None


def is_recover(value: bytes) -> bool:
    return value.startswith(RECOVER)


def end_of(volumes: dict[int, Volume]) -> SlotMark:
    end = SlotMark()
    while (volume := volumes.get(end.slot)) and volume.start == end:
        end = volume.end
    return end


def values_in(volumes: dict[int, Volume], first: int, end: int) -> Iterator[bytes]:
    found: list[bytes] = []
    while len(found) < end:
        found += volumes[len(found)].values
    return iter(found[first:end])


def is_minority(damaged: set[str], lists) -> bool:
    return all(2 * len(damaged.intersection(names)) < len(names) for names in lists)


def stepped(members: Members, name: str) -> tuple[str, ...]:
    """The list with this one retired, or added."""
    return members.peers_of(name) if name in members.names else (*members.names, name)


class Cluster:
    def __init__(
        self, size: int, seed: int = 0, member: type[Member] = Member, more=0, volume=0
    ) -> None:
        """So many `more` are started too, and wait to be added. `volume` values fill a volume."""
        self._volume = volume
        self.names = tuple(f"c{i}" for i in range(size + more))
        self.first = self.names[:size]
        self.random = random.Random(seed)
        self.now_s = 0.0
        self.nodes: dict[str, Ledger] = {}  # those that are up
        self.disks: dict[str, list[bytes]] = {name: [] for name in self.names}
        self.volumes: dict[str, dict[int, Volume]] = {name: {} for name in self.names}
        self.decided: list[bytes] = []  # the first value that anyone saw in each slot
        self.wanted: dict[str, list[bytes]] = {name: [] for name in self.names}
        self.changes: dict[str, tuple[int, tuple[str, ...]]] = {}  # from which list, to which
        self.delay_s: Callable[[str, str, object], float] = lambda sender, to, body: 0.001
        self.sync_s: Callable[[str], float] = lambda name: 0.002
        self.cut: set[tuple[str, str]] = set()  # (sender, receiver)
        self.full: set[str] = set()  # whose writes fail
        self.sent: list[tuple[str, str, Envelope]] = []
        self.sent_bytes = 0
        self._member = member
        self._flushes = 0
        self._paused_until_s: dict[str, float] = {}
        self._checked: dict[str, int] = {}
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        for name in self.names:
            self.start(name)

    @property
    def now(self) -> Now:
        return Now(self.now_s, 0)  # no wall clock, so lives get no help from it

    def start(self, name: str, members: tuple[str, ...] = ()) -> None:
        nonce, end = self.random.getrandbits(30), end_of(self.volumes[name])
        self.nodes[name] = Ledger(
            name,
            members or (self.first if name in self.first else self.names),
            self.disks[name],
            NoEvidence(),
            self.now,
            nonce,
            self._member,
            members_in=members_in,
            trimming=Trimming(end, self._volume) if self._volume else None,
            opens_incarnation=is_recover,
            archived=partial(values_in, self.volumes[name]),
        )
        self._checked[name] = 0
        self.carry_out(name, self.nodes[name].tick(self.now))

    def crash(self, *names: str) -> None:
        """A power loss: writes that were not synced are gone."""
        for name in names:
            del self.nodes[name]
            self.wanted[name] = []
            self.changes.pop(name, None)

    def pause(self, name: str, for_s: float) -> None:
        """It then reads what has queued up for it, in order."""
        self._paused_until_s[name] = self.nodes[name].wake_at = self.now_s + for_s

    def _is_put_off(self, name: str, event: Callable[[], None]) -> bool:
        if (left_s := self._paused_until_s.get(name, 0) - self.now_s) > 1e-9:
            self._after(left_s, event)
        return left_s > 1e-9

    def drop_in_flight(self) -> None:
        self._flushes += 1

    def want(self, name: str, value: bytes) -> None:
        """The member proposes this, slot after slot, until it is chosen."""
        self.wanted[name].append(value)
        self.carry_out(name, [])

    def change(self, name: str, whom: str) -> None:
        """The member proposes to add or retire one, unless the list changes first."""
        members = self.nodes[name].member.members
        self.changes[name] = members.number, stepped(members, whom)
        self.carry_out(name, [])

    @property
    def members(self) -> Members:
        """The latest list that was decided."""
        lists = map(members_in, reversed(self.decided))
        return next(filter(None, lists), Members(self.first))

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
        return self.run(within_s, lambda: value in self.values(name))

    def carry_out(self, name: str, effects: list) -> None:
        node = self.nodes[name]
        self._check(name, node)
        self.wanted[name] = wanted = [v for v in self.wanted[name] if v not in self.values(name)]
        if wanted and node.may_propose(self.now):
            effects = effects + node.propose(wanted[0], self.now)
        elif (change := self.changes.get(name)) and node.member.members.number != change[0]:
            del self.changes[name]
        elif change and node.member.may_change_members and node.may_propose(self.now):
            effects = effects + node.propose(change_to(change[1]), self.now)
        for effect in effects:
            match effect:
                case Write():
                    self._after(self.sync_s(name), lambda w=effect: self._sync(name, node, w))
                case Recall():
                    self._after(self.sync_s(name), lambda r=effect: self._recall(name, node, r))
                case Send():
                    self._send(name, effect.to, effect.message)
                case Broadcast():
                    for to in effect.to:
                        self._send(name, to, effect.message)

    def _check(self, name: str, node: Ledger) -> None:
        if self._checked[name] == len(node.chosen):
            return
        for slot, value in list(enumerate(self.values(name)))[self._checked[name] :]:
            if slot == len(self.decided):
                self.decided.append(value)
            elif self.decided[slot] != value:
                raise Contradiction(f"slot {slot}: {self.decided[slot]!r}, then {value!r}")
        self._checked[name] = len(node.chosen)

    def values(self, name: str) -> list[bytes]:
        """All that a member that is up holds, in volumes and in memory."""
        chosen = self.nodes[name].chosen
        return [*values_in(self.volumes[name], 0, chosen.first), *chosen]

    def _recall(self, name: str, node: Ledger, recall: Recall) -> None:
        if self.nodes.get(name) is node:
            volume = self.volumes[name][max(at for at in self.volumes[name] if at <= recall.slot)]
            self.carry_out(name, node.on_recalled(recall.peer, volume.since(recall.slot), self.now))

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
        if self._is_put_off(to, lambda: self._deliver(sender, to, data)):
            return
        if node := self.nodes.get(to):
            self.carry_out(to, node.on_message(sender, _decoder.decode(data), self.now))

    def _sync(self, name: str, node: Ledger, write: Write) -> None:
        if self._is_put_off(name, lambda: self._sync(name, node, write)):
            return
        if self.nodes.get(name) is node:
            self.volumes[name] |= {each.start.slot: each for each in write.volumes}  # in any case
            if name not in self.full:
                self.disks[name] = [*([] if write.volumes else self.disks[name]), *write.records]
            error = "No space left on device" if name in self.full else ""
            self.carry_out(name, node.on_written(self.now, error))


def settled(size: int, seed: int = 0, member: type[Member] = Member, more=0, volume=0) -> Cluster:
    cluster = Cluster(size, seed, member, more, volume)
    cluster.run(0.1)
    return cluster
