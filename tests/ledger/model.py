"""An exhaustive search over production ledger members, in small worlds.

The network is the set of all messages ever sent, and any of them can be delivered at any time, so
loss, repetition and reordering are all covered. A state is skipped if the same members were
already seen with more messages in flight, since that one can do all that this one can.

Run `python -m tests.ledger.model` for the worlds that take too long for the test suite, with
any words of their titles.
"""

import copy
import sys
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import combinations

import msgspec

from firstfault.effects import Broadcast
from firstfault.ledger import messages
from firstfault.ledger.chosen import Trimming, Volume
from firstfault.ledger.member import Member
from firstfault.ledger.memory import Learned, Listed, MemberMemory, encode
from firstfault.ledger.messages import Envelope, Write
from firstfault.wire.lives import EXCUSAL, NONCE_BITS
from firstfault.wire.members import Members
from tests.ledger.cluster import (
    RECOVER,
    change_to,
    end_of,
    is_acknowledged,
    is_recover,
    members_in,
    values_in,
)

AGENT = "agent"
FIRST_LIFE = 1 << NONCE_BITS | 50


@dataclass(frozen=True)
class World:
    """What may happen, each at any moment or never."""

    size: int
    proposals: dict[str, int]  # member -> how many times it may start an attempt
    restarts: dict[str, tuple[str, ...]] = field(
        default_factory=dict
    )  # intact, old, empty or headless
    slow_disks: tuple[str, ...] = ()  # these sync as a step of its own; the rest, at once
    reach: dict[str, tuple[str, ...]] = field(default_factory=dict)  # whom a proposer can reach
    slots: int = 1
    own_vote_lags: bool = False  # messages to itself take the network, as they never really do
    excuses: dict[str, str] = field(default_factory=dict)  # member -> whom it may excuse, once
    away: str = ""  # never hears of its excusal, and goes on voting and acknowledging
    batch: bool = False  # an agent offers one batch of evidence to everyone
    mute: tuple[str, ...] = ()  # whose acknowledgements never reach that agent
    first: int = 0  # how many are members at the start, if not all
    lists: tuple[tuple[str, ...], ...] = ()  # later lists of members, which c0 brings in, in order
    by_vote: bool = False  # as its proposals. Otherwise it needs no vote, which only allows more
    down: str = ""  # excused and covered for from the start. It takes no step, and is sent nothing
    in_turn: bool = False  # a member restarts only once it knows a later list
    misses: dict[str, tuple[str, ...]] = field(default_factory=dict)  # and each may call the roll
    dead: str = ""  # like `down`, but not excused. The pings in which it missed the rest are queued
    past: tuple[bytes, ...] = ()  # decided at the start
    volume: int = 0  # so many values fill one
    trims_slowly: tuple[str, ...] = ()  # these restart in a trim, before or after its volume
    began: dict[str, str] = field(default_factory=dict)  # its life: mid-trim, or headless
    recovers: tuple[str, ...] = ()  # whose proposals each open an incarnation


@dataclass
class Node:
    member: Member
    disk: tuple[bytes, ...] = ()
    proposed: int = 0
    restarted: int = 0
    excused: bool = False
    volumes: dict[int, Volume] = field(default_factory=dict)


class OneBatch:
    """A store that holds the world's one batch, or does not."""

    def __init__(self, held: bool = False) -> None:
        self.held = held

    def inventory(self) -> bytes:
        return b"held" * self.held

    def covers(self, inventory: bytes) -> bool:
        return self.held or not inventory


@dataclass
class Result:
    states: int
    decided: set[tuple[bytes, ...]]  # every history that some run reached
    trace: list[str] | None  # the steps to a contradiction, if there is one
    lists: int = 1  # of members, that some run reached


def freeze(value: object) -> object:
    if isinstance(value, dict):
        return tuple(sorted((key, freeze(item)) for key, item in value.items()))
    if isinstance(value, set):
        return frozenset(value)
    if isinstance(value, list | tuple):
        return tuple(map(freeze, value))
    if isinstance(value, msgspec.Struct):
        return type(value).__name__, freeze(msgspec.structs.astuple(value))
    return freeze(vars(value)) if hasattr(value, "__dict__") else value


def bits(mask: int) -> Iterator[int]:
    while mask:
        low = mask & -mask
        yield low.bit_length() - 1
        mask ^= low


class Search:
    """Numbers each member state and message, so that the production code runs once for each pair."""

    def __init__(self, world: World, member: type[Member]) -> None:
        self.world, self.member = world, member
        self.names = tuple(f"c{i}" for i in range(world.size))
        self.first = self.names[: world.first or None]
        self.nodes: list[Node] = []
        self._values: list[tuple[bytes, ...]] = []  # that each node holds
        self.messages: list[tuple[str, Envelope]] = []
        self.inbox = dict.fromkeys((*self.names, AGENT), 0)  # as bit masks of message numbers
        self._acknowledged: dict[int, bool] = {}
        self._numbers: dict[object, int] = {}
        self._local: dict[int, list[tuple[str, int, int]]] = {}
        self._delivered: dict[tuple[int, int], tuple[str, int, int]] = {}
        self._moves: dict[tuple[int, int], tuple[int, list[tuple[str, int, int]]]] = {}

    def run(self) -> Result:
        start = (tuple(self._settled(name) for name in self.names), ())
        queued = self._last_words(start[0])
        seen: dict[object, list[int]] = {start: [queued]}
        queue, states, decided = deque([(start, queued, None)]), 0, set()
        while queue:
            state, network, trail = queue.popleft()
            if network not in seen[state]:
                continue
            states += 1
            nodes, history = state
            decided.add(history)
            network, moves = self._saturate(nodes, network)
            if self._has_lost_the_batch(nodes, network):
                return Result(states, decided, _unwind(("the batch is lost", trail)))
            if self.world.misses and (why := self._needless_wait(nodes, moves)):
                return Result(states, decided, _unwind((why, trail)))
            for index, steps in enumerate(moves):
                for label, node, sent in steps:
                    chosen = self._values[node]
                    if chosen[: len(history)] != history[: len(chosen)]:
                        return Result(states, decided, _unwind((label, trail)))
                    after = ((*nodes[:index], node, *nodes[index + 1 :]), max(history, chosen))
                    grown, known = network | sent, seen.get(after, ())
                    if not any(grown | other == other for other in known):
                        seen[after] = [other for other in known if grown | other != grown] + [grown]
                        queue.append((after, grown, (label, trail)))
        numbers = {node.member.members.number for node in self.nodes}
        return Result(states, decided, None, len(numbers))

    def _last_words(self, nodes: tuple[int, ...]) -> int:
        if not (dead := self.world.dead):
            return 0
        member = self.nodes[nodes[self.names.index(dead)]].member
        ping = member._seal(messages.PeerPing(True, misses=member.peers))
        return sum(self._post(dead, peer, ping) for peer in member.peers)

    def _needless_wait(self, nodes: tuple[int, ...], moves: list) -> str:
        members = [self.nodes[node].member for node in nodes]
        if self.world.dead and any(member.excusal for member in members):
            return "one is excused on the word of a member that had died before it was missed"
        for (one, its_moves), (other, others) in combinations(zip(members, moves, strict=True), 2):
            is_heeded = one.is_current(other.name, other.life) or other.is_current(
                one.name, one.life
            )
            tells = (f"from {one.name}", f"from {other.name}")
            if not is_heeded and not any(step[0].endswith(tells) for step in its_moves + others):
                return f"{one.name} and {other.name} ignore each other, unless a third is up"
        return ""

    def _has_lost_the_batch(self, nodes: tuple[int, ...], network: int) -> bool:
        """Once it is acknowledged, no majority that has caught up may lack it."""
        acks = network & self.inbox[AGENT]
        if acks not in self._acknowledged:
            sent = (self.messages[ack] for ack in bits(acks))
            replies = [(name, envelope.lives, envelope.members) for name, envelope in sent]
            self._acknowledged[acks] = is_acknowledged(replies, [Members(self.first)])
        members = [self.nodes[node].member for node in nodes]
        latest = max((member.members for member in members), key=lambda each: each.number)
        latest = latest if latest.number else Members(self.first)
        voters = [each for each in members if each.caught_up and each.name in latest.names]
        lacking = sum(not member._evidence.held for member in voters)
        return self._acknowledged[acks] and lacking >= latest.majority

    def _saturate(self, nodes: tuple[int, ...], network: int) -> tuple[int, list]:
        """Sends all that members can send without changing, then lists the steps that change one."""
        while True:
            before, moves = network, []
            for name, node in zip(self.names, nodes, strict=True):
                sent, steps = self._moves_of(node, network & self.inbox[name])
                network |= sent
                moves.append(steps)
            if network == before:
                return network, moves

    def _moves_of(self, node: int, inbox: int) -> tuple[int, list[tuple[str, int, int]]]:
        if (node, inbox) not in self._moves:
            idle, steps = 0, {}
            for step in [*self._local_steps(node), *(self._deliver(node, m) for m in bits(inbox))]:
                if step[1] == node:
                    idle |= step[2]
                else:
                    steps.setdefault(step[1:], step)
            self._moves[node, inbox] = idle, list(steps.values())
        return self._moves[node, inbox]

    def _deliver(self, number: int, message: int) -> tuple[str, int, int]:
        if (number, message) not in self._delivered:
            node, (sender, envelope) = copy.deepcopy(self.nodes[number]), self.messages[message]
            node.member.receive(sender, envelope)
            self._delivered[number, message] = self._finish(
                node, f"gets {envelope.body} from {sender}"
            )
        return self._delivered[number, message]

    def _local_steps(self, number: int) -> list[tuple[str, int, int]]:
        if number not in self._local:
            self._local[number] = [
                self._finish(*step) for step in self._choices(self.nodes[number])
            ]
        return self._local[number]

    def _choices(self, before: Node) -> Iterator[tuple[Node, str]]:
        world, name = self.world, before.member.name
        if name in (world.down, world.dead):
            return
        undecided = len(before.member.memory.chosen) < world.slots
        if before.member.wants_reports and not world.misses:
            node = copy.deepcopy(before)
            node.member.send(node.member.peers, messages.WantReport())
            if world.proposals:
                node.member.send(node.member.peers, messages.WantValues())
            yield node, "says hello"
        if name in world.excuses and not before.excused:
            node = copy.deepcopy(before)
            node.excused = True
            node.member.excuse(world.excuses[name])
            yield node, f"excuses {world.excuses[name]}"
        if len(missed := before.member.misses) == 1 and before.member.caught_up:
            node = copy.deepcopy(before)
            node.excused = True
            if before.excused and not before.member.absence:
                node.member.send(node.member.peers, messages.PeerPing(True))
                yield node, "pings"
            else:
                node.member.call_roll(missed[0])
                yield node, f"calls the roll for {missed[0]}"
        if world.batch and not before.member._evidence.held:
            node = copy.deepcopy(before)
            node.member._evidence.held = True
            node.member.check_caught_up()
            yield node, "stores the batch"
        elif world.batch and before.member.caught_up and name not in world.mute:
            node = copy.deepcopy(before)
            node.member.send((AGENT,), messages.WantValues())  # any body: only its lives are read
            yield node, "acknowledges the batch"
        may_propose = undecided and before.proposed < world.proposals.get(name, 0)
        if before.member.caught_up and may_propose:
            node = copy.deepcopy(before)
            node.proposed += 1
            changes = world.by_vote and self._next_list(before.member)
            value = RECOVER * (name in world.recovers) + f"{name}.{node.proposed}".encode()
            node.member.propose(change_to(changes) if changes else value)
            yield node, "proposes"
        if not world.by_vote and (names := self._next_list(before.member)):
            node = copy.deepcopy(before)
            node.member._note(Listed(Members(names, before.member.members.number + 1)))
            yield node, f"makes {names} the members"
        if len(world.lists) > 1 and before.member.caught_up and name != "c0":
            node = copy.deepcopy(before)
            ping = messages.PeerPing(True, settled=name in before.member.settled)
            node.member.send(("c0",), ping)
            yield node, "pings"
        if world.slots > 1 + len(world.past):
            node = copy.deepcopy(before)
            node.member.send(node.member.peers, messages.WantValues())
            yield node, "asks for values"
        if before.member.write_ahead.writing and not self._is_mid_trim(before):
            node = copy.deepcopy(before)
            self._sync(node)
            yield node, "syncs"
        if (write := before.member.write_ahead.writing) and write.volumes:
            node = copy.deepcopy(before)
            node.volumes |= {each.start.slot: each for each in write.volumes}
            yield node, "writes a volume"
        if world.in_turn and not before.member.members.number:
            return
        for damage in world.restarts.get(name, ())[before.restarted :][:1]:
            log, volumes = before.disk, {} if damage == "empty" else before.volumes
            cuts = range(len(log) + 1)
            disks = {"intact": [log], "empty": [()], "old": [log[:at] for at in cuts]}
            for disk in (disks | {"headless": [log[at:] for at in cuts]})[damage]:
                # With an empty disk, its first guess at a life can fall either side of the last.
                for guess in (-1, 1) if not disk else (1,):
                    life = FIRST_LIFE + guess * (before.restarted + 1)
                    store = OneBatch(damage == "intact" and before.member._evidence.held)
                    member = self.member(name, self._memory(name, disk, volumes), store, life)
                    node = Node(member, disk, before.proposed, before.restarted + 1, before.excused)
                    node.volumes = dict(volumes)
                    yield node, f"restarts with {len(disk)} of {len(log)} records"

    def _is_mid_trim(self, node: Node) -> bool:
        write = node.member.write_ahead.writing
        is_slow = node.member.name in self.world.trims_slowly and not node.restarted
        return bool(is_slow and write and write.volumes)

    def _next_list(self, member: Member) -> tuple[str, ...]:
        if member.name != "c0" or not member.caught_up or not member.may_change_members:
            return ()
        lists = (self.first, *self.world.lists, ())
        return lists[lists.index(member.members.names) + 1]

    def _memory(self, name: str, disk: tuple[bytes, ...] = (), volumes=None) -> MemberMemory:
        names, volumes = self.first if name in self.first else self.names, volumes or {}
        if not self.world.volume:
            return MemberMemory(names, disk, members_in)
        trimming = Trimming(end_of(volumes), self.world.volume)
        return MemberMemory(
            names, disk, members_in, trimming, is_recover, partial(values_in, volumes)
        )

    def _sync(self, node: Node) -> None:
        write = node.member.write_ahead.writing
        node.volumes |= {each.start.slot: each for each in write.volumes}
        node.disk = (*(() if write.volumes else node.disk), *write.records)
        node.member.synced()
        node.member.archive()

    def _finish(self, node: Node, label: str) -> tuple[str, int, int]:
        member, world, sent = node.member, self.world, 0
        member.archive()
        while (
            effects := member.write_ahead.take() if world.own_vote_lags else member.take_effects()
        ):
            for effect in effects:
                if isinstance(effect, messages.Recall):
                    first = max(at for at in node.volumes if at <= effect.slot)
                    volume = node.volumes[first].since(effect.slot)
                    member.send((effect.peer,), messages.Values(volume.start, volume.values))
                elif not isinstance(effect, Write):
                    for to in effect.to if isinstance(effect, Broadcast) else [effect.to]:
                        sent |= self._post(member.name, to, effect.message)
                elif member.name not in world.slow_disks and not self._is_mid_trim(node):
                    self._sync(node)
        # A disk matters only to a later restart, and the order of its records only to an old one.
        ahead = world.restarts.get(member.name, ())[node.restarted :]
        intact = "intact" in ahead and self._memory(member.name, node.disk, node.volumes)
        disk = node.disk if {"old", "headless"}.intersection(ahead) else intact
        key = freeze((member, disk, node.volumes, node.proposed, node.restarted, node.excused))
        if key not in self._numbers:
            self._numbers[key] = len(self.nodes)
            self.nodes.append(node)
            chosen = member.memory.chosen
            self._values.append((*values_in(node.volumes, 0, chosen.first), *chosen))
        return f"{member.name} {label}", self._numbers[key], sent

    def _post(self, sender: str, to: str, envelope: Envelope) -> int:
        leads = isinstance(envelope.body, messages.Prepare | messages.Accept | messages.Chosen)
        if leads and to not in self.world.reach.get(sender, self.names):
            return 0
        tells = EXCUSAL in envelope.lives or isinstance(envelope.body, messages.WantReport)
        if (tells and to == self.world.away) or to in (self.world.down, self.world.dead):
            return 0
        key = (sender, to, freeze(envelope))
        if key not in self._numbers:
            self._numbers[key] = len(self.messages)
            self.inbox[to] |= 1 << len(self.messages)
            self.messages.append((sender, envelope))
        return 1 << self._numbers[key]

    def _past(self, name: str) -> tuple[tuple[bytes, ...], dict[int, Volume]]:
        """A disk whose log was not replaced after its last volume, or has since lost its head."""
        memory, volumes = self._memory(name), {}
        for slot, value in enumerate(self.world.past):
            log = (*memory.facts_since(memory.chosen.first), Learned(slot, value))
            memory.apply(log[-1])
            for volume in memory.chosen.full_volumes():
                volumes[volume.start.slot] = volume
                memory.chosen.trim(volume.end.slot)
        return tuple(map(encode, log if self.world.began[name] == "mid-trim" else ())), volumes

    def _settled(self, name: str) -> int:
        """A member of a new cluster that has heard from all the others."""
        disk, volumes = self._past(name) if name in self.world.began else ((), {})
        member = self.member(name, self._memory(name, disk, volumes), OneBatch(), FIRST_LIFE)
        node = Node(member, disk, volumes=volumes)
        lives = dict.fromkeys(self.first, FIRST_LIFE)
        report = Envelope(Members(self.first), lives, 0, b"", messages.StateReport(False, (), b""))
        for peer in node.member.peers:
            node.member.receive(peer, report)
        if self.world.down and name != self.world.down:
            node.member.excuse(self.world.down)
            node.member.covers = node.member.excusal
        node.member.misses = self.world.misses.get(name, ())
        if name == "c0" and self.world.lists:
            node.member.settled.update(self.first)
        node.member.take_effects()
        self._sync(node)
        for slot, value in enumerate(self.world.past):
            while node.member.take_effects():
                self._sync(node)
            node.member._note(Learned(slot, value))
        return self._finish(node, "")[1]


def _unwind(trail: tuple | None) -> list[str]:
    steps = []
    while trail:
        label, trail = trail
        steps.append(label)
    return steps[::-1]


def check(world: World, member: type[Member] = Member) -> Result:
    return Search(world, member).run()


RIVALS = {"c0": 1, "c2": 1}
THROUGH_C1 = {"c0": ("c0", "c1"), "c2": ("c1", "c2")}

SMALL = {
    "two rivals": World(3, RIVALS),
    "a proposer loses its disk": World(3, {"c0": 2}, {"c0": ("empty",)}),
    "the shared voter loses its disk": World(3, RIVALS, {"c1": ("empty",)}, reach=THROUGH_C1),
    "the shared voter's disk is old, and own votes lag": World(
        3, RIVALS, {"c1": ("old",)}, reach=THROUGH_C1, own_vote_lags=True
    ),
    "a lone member loses power": World(1, {"c0": 3}, {"c0": ("intact",) * 2}, ("c0",), slots=2),
}
LARGE = {
    "three rivals": World(3, {"c0": 1, "c1": 1, "c2": 1}),
    "two rivals, every sync a step": World(3, RIVALS, slow_disks=("c0", "c1", "c2")),
    "any voter's disk is old": World(3, RIVALS, {"c1": ("old",)}),
    "two slots": World(3, {"c0": 2, "c2": 2}, reach=THROUGH_C1, slots=2),
    "five members, one lost disk": World(
        5,
        {"c0": 1, "c4": 1},
        {"c2": ("empty",)},
        reach={"c0": ("c0", "c1", "c2"), "c4": ("c2", "c3", "c4")},
    ),
    "a voter's disk is lost, and its sources' writes lag": World(
        3, RIVALS, {"c1": ("empty",)}, ("c0", "c2"), THROUGH_C1
    ),
    "a batch, a lost disk, and its source loses power with writes unsynced": World(
        3, {}, {"c0": ("intact",), "c1": ("empty",)}, ("c0",), batch=True
    ),
    "a majority loses power, and one its disk": World(
        3, {"c0": 2}, {"c0": ("empty",), "c1": ("intact",)}, ("c1",), THROUGH_C1
    ),
}
# In each, c0 may catch up from c1 alone, while c2 has been excused.
_LOST = World(3, {}, {"c0": ("empty",)}, excuses={"c1": "c2"}, away="c2", batch=True)
EXCUSING = {
    "a batch, an excusal and a lost disk": _LOST,
    "a value, an excusal and a lost disk": replace(
        _LOST,
        batch=False,
        proposals={"c1": 1, "c2": 1},
        reach={"c1": ("c0", "c1"), "c2": ("c0", "c2")},
    ),
    "a batch, and an old disk at the one that excuses": replace(
        _LOST, restarts={"c0": ("old",)}, excuses={"c0": "c2"}
    ),
    "a batch, and the excused comes back": replace(_LOST, away=""),
    "a batch, and the cover's writes lag": replace(_LOST, slow_disks=("c1",)),
}
# c0 and c1 have each missed the other. Nobody catches up in these.
_WOKEN = World(3, {}, misses={"c0": ("c1",), "c1": ("c0",)}, dead="c2")
MISSING = {
    "two wake from a pause, and the third has died": _WOKEN,
    "two miss each other, and the third agrees with both": replace(
        _WOKEN, misses=_WOKEN.misses | {"c2": ("c0", "c1")}, dead=""
    ),
}

THREE = ("c0", "c1", "c2")
CHANGING = {
    "a batch, and three become one": World(3, {}, batch=True, lists=(THREE[:2], THREE[:1])),
    "a batch, and one becomes three": World(3, {}, batch=True, first=1, lists=(THREE[:2], THREE)),
    "two rivals, and one becomes two": World(
        2, {"c0": 2, "c1": 1}, slots=2, first=1, lists=(THREE[:2],), by_vote=True
    ),
    "a rival, and three become two": World(
        3, {"c0": 2, "c2": 2}, reach=THROUGH_C1, slots=2, lists=(THREE[:2],), by_vote=True
    ),
    "a value, and three become one": World(
        3, RIVALS, reach=THROUGH_C1, lists=(THREE[:2], THREE[:1])
    ),
    "a batch, a third member and a lost disk": World(
        3, {}, {"c1": ("empty",)}, batch=True, first=2, lists=(THREE,)
    ),
    "a batch, an excused member that is retired, and then a lost disk": World(
        4, {}, {"c1": ("empty",)}, batch=True, mute=("c2",), lists=(THREE,), down="c3", in_turn=True
    ),
    "a batch, three become two without the excused, and a restart": World(
        3, {}, {"c1": ("intact",)}, excuses={"c0": "c2"}, away="c2", batch=True, lists=(THREE[:2],)
    ),
    "a batch, a retired member and an old disk": World(
        4, {}, {"c1": ("old",)}, batch=True, mute=("c0",), lists=(THREE,)
    ),
}
# A `recover` lies in a volume, or comes to. Rivals must then agree on the least ballot that counts.
_TRIMMED = World(3, RIVALS, reach=THROUGH_C1, past=(RECOVER,), slots=2, volume=1)
TRIMMING = {
    "after a recover, two began in the middle of a trim": replace(
        _TRIMMED, began={"c0": "mid-trim", "c1": "mid-trim"}
    ),
    "after two recovers, one began in a trim and one with a damaged log": replace(
        _TRIMMED, began={"c0": "mid-trim", "c1": "headless"}, past=(RECOVER, RECOVER), slots=3
    ),
    "after a recover, one had a damaged log, and a voter loses power as it trims": replace(
        _TRIMMED, began={"c0": "headless"}, restarts={"c1": ("intact",)}, trims_slowly=("c1",)
    ),
    "after a recover, the shared voter's log loses its head": replace(
        _TRIMMED, restarts={"c1": ("headless",)}
    ),
    "a recover races with a rival, and each value is trimmed": replace(
        _TRIMMED, proposals={"c0": 2, "c2": 1}, past=(), recovers=("c0",)
    ),
}
# It ran for 25 minutes and found nothing, without finishing. It runs only if it is asked for.
UNFINISHED = {
    "unfinished: a batch, an excusal that races with a retirement, and a lost disk": World(
        4,
        {},
        {"c1": ("empty",)},
        excuses={"c0": "c3"},
        away="c3",
        batch=True,
        mute=("c3",),
        lists=(THREE,),
    ),
}

if __name__ == "__main__":
    worlds = (
        UNFINISHED
        if "unfinished" in sys.argv
        else SMALL | LARGE | EXCUSING | MISSING | CHANGING | TRIMMING
    )
    for title, world in worlds.items():
        if not all(word in title for word in sys.argv[1:]):
            continue
        began_s, result = time.monotonic(), check(world)
        print(
            f"{title}: {result.states:,} states in {time.monotonic() - began_s:.0f} s", flush=True
        )
        if result.trace:
            sys.exit("\n".join(["A contradiction:", *result.trace]))
