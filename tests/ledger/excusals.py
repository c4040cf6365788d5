"""Random walks over production members, with no timers, aimed at catching up past an excusal.

The exhaustive search reaches three members and one or two restarts. These walks have five, and any
number of restarts and excusals, made at any moment by anyone. Each restart loses the whole disk.
With more processes than members, members are also added and retired, a restart may bring back any
earlier disk, and a life that is replaced may run on, as at a coordinator that was moved.

Before each restart, every majority that can do so acknowledges a batch of its own. After each step,
every majority that has caught up must hold them all.

Run `python -m tests.ledger.excusals WALKS` for more seeds than the test suite takes.
"""

import random
import sys
from itertools import combinations

import msgspec

from firstfault.effects import Broadcast, Send
from firstfault.ledger import messages
from firstfault.ledger.member import Member
from firstfault.ledger.memory import Listed, MemberMemory
from firstfault.wire.lives import NONCE_BITS, excused
from firstfault.wire.members import Members
from tests.ledger.cluster import Contradiction, is_acknowledged, is_minority, stepped

STEPS = 250


class Store:
    """Holds batches by number. A member copies whatever it is shown, at once."""

    def __init__(self) -> None:
        self.held: set[int] = set()

    def inventory(self) -> bytes:
        return msgspec.msgpack.encode(self.held)

    def covers(self, inventory: bytes) -> bool:
        self.held |= set(msgspec.msgpack.decode(inventory))
        return True


class Walk:
    def __init__(self, size: int, seed: int, member: type[Member] = Member, more: int = 0) -> None:
        self.names = tuple(f"c{i}" for i in range(size + more))
        self.lists = [Members(self.names[:size])]
        self.changes = bool(more)
        self.disks: dict[str, list[bytes]] = {name: [] for name in self.names}
        self.replaced: dict[str, Member] = {}  # earlier lives that still run
        self.random, self.kind = random.Random(seed), member
        self.members: dict[str, Member] = {}
        self.late: list[tuple[str, str, messages.Envelope]] = []
        self.acknowledged: set[int] = set()
        self.shortcuts = 0  # times that a member caught up from fewer than a majority of peers
        self.lateness = self.random.choice([0, 0, 0.1])
        self.rashness = self.random.choice([0.2, 1])  # how often a member excuses another
        self.damaged: set[str] = set()  # lost a disk, and have not caught up since
        self.absence = self.random.choice([0, 0.7, 0.95])  # how surely the excused stays away
        for name in self.names:
            self.restart(name)
        for _ in range(4):
            for name in self.names:
                self.ask(name, self.members[name].peers)

    def run(self) -> "Walk":
        random = self.random
        for _ in range(STEPS * (1 + self.changes)):
            name = random.choice(self.names)
            member, draw = self.members[name], random.random()
            self.damaged = {each for each in self.damaged if not self.is_repaired(each)}
            if self.changes and random.random() < 0.3:
                self.change(name)
            elif not member.peers or not member.is_member:
                self.ask(self.lists[-1].names[0], [name])
            elif draw < 0.2 and is_minority(self.damaged | {name}, (m.names for m in self.lists)):
                self.offer_to_every_majority()
                self.restart(name)
            elif draw < 0.3 and member.caught_up and random.random() < self.rashness:
                member.excuse(random.choice(member.peers))
                self.flush(name)
            elif draw < 0.35 and self.late:
                self.deliver(*self.late.pop(random.randrange(len(self.late))))
            else:
                wanting = [each for each in self.names if self.members[each].wants_reports]
                away = excused(member.memory.lives, member.members)
                away = away if random.random() < self.absence else ""
                name = random.choice([each for each in wanting if each != away] or self.names)
                present = [peer for peer in self.members[name].peers if peer != away]
                self.ask(name, random.sample(present, random.randint(1, len(present))))
            self.check()
        return self

    def is_repaired(self, name: str) -> bool:
        member = self.members[name]
        return member.caught_up or (not member.is_member and member.members == self.lists[-1])

    def change(self, name: str) -> None:
        """No vote is taken, which only allows more. Or else the member tells some how it stands."""
        member, latest = self.members[name], self.lists[-1]
        names = stepped(latest, self.random.choice(self.names))
        may = member.caught_up and member.members == latest and member.may_change_members
        if may and len(names) >= 3 and is_minority(self.damaged, [names]):
            self.offer_to_every_majority()
            self.lists.append(Members(names, len(self.lists)))
            member._note(Listed(self.lists[-1]))
        elif member.is_member:
            some = self.random.sample(member.peers, self.random.randint(1, len(member.peers)))
            member.send(tuple(some), messages.PeerPing(True, settled=name in member.settled))
        self.flush(name)

    def offer_to_every_majority(self) -> None:
        """Each gets a batch of its own, so that no loss is hidden by a further holder."""
        voters = [
            each for each in (*self.members.values(), *self.replaced.values()) if each.caught_up
        ]
        for size in {member.members.majority for member in voters}:
            for members in combinations(voters, size):
                if is_acknowledged([(m.name, m.memory.lives, m.members) for m in members]):
                    for member in members:
                        member._evidence.held.add(len(self.acknowledged))
                    self.acknowledged.add(len(self.acknowledged))

    def check(self) -> None:
        """Every majority that could vote now holds every acknowledged batch."""
        voters = [self.members[name] for name in self.lists[-1].names]
        voters = [member for member in voters if member.caught_up]
        for some in combinations(voters, self.lists[-1].majority):
            if lost := self.acknowledged.difference(*(member._evidence.held for member in some)):
                raise Contradiction(f"{[member.name for member in some]} lack batch {min(lost)}")

    def restart(self, name: str) -> None:
        self.damaged.add(name)
        life = self.random.randrange(1, 4) << NONCE_BITS | self.random.getrandbits(NONCE_BITS)
        disk, in_file = self.disks[name], self.lists[0].names
        del disk[self.random.randint(0, len(disk)) if self.changes else 0 :]
        if self.changes and name in self.members and self.random.random() < 0.3:
            self.replaced[name] = self.members[name]
        if self.changes and len(self.lists) > 1:
            in_file = self.random.choice(self.lists).names
        memory = MemberMemory(in_file if name in in_file else self.names, disk)
        self.members[name] = self.kind(name, memory, Store(), life)
        self.flush(name)

    def ask(self, name: str, peers: list[str]) -> None:
        member = self.members[name]
        was_behind = not member.caught_up
        heard = {peer for peer in member.peers if member.source(peer)}.union(peers)
        sound = sum(self.members[peer].caught_up for peer in heard)
        member.send(tuple(peers), messages.WantReport())
        self.flush(name)
        if was_behind and member.caught_up and not member.rebuilt:
            self.shortcuts += sound < member.members.majority

    def deliver(self, sender: str, to: str, envelope: messages.Envelope) -> None:
        member = self.members[to]
        is_heeded = member.receive(sender, envelope)
        if not is_heeded and member.is_member and isinstance(envelope.body, messages.WantReport):
            # As the ledger's core answers a life that is too low.
            member.send((sender,), messages.PeerPing(member.caught_up))
        self.flush(to)

    def flush(self, name: str) -> None:
        member, sent = self.members[name], []
        while effects := member.take_effects():
            sent += [effect for effect in effects if isinstance(effect, Send | Broadcast)]
            if member.write_ahead.writing:
                self.disks[name] += member.write_ahead.writing.records
                member.write_ahead.synced()
        for effect in sent:
            for to in effect.to if isinstance(effect, Broadcast) else [effect.to]:
                if self.random.random() < self.lateness:
                    self.late.append((name, to, effect.message))
                else:
                    self.deliver(name, to, effect.message)


if __name__ == "__main__":
    for size, more in ((3, 0), (4, 0), (5, 0), (7, 0), (3, 2), (5, 1)):
        shortcuts = changes = 0
        for seed in range(int(sys.argv[1])):
            walk = Walk(size, seed, more=more).run()
            shortcuts, changes = shortcuts + walk.shortcuts, changes + len(walk.lists) - 1
        print(
            f"{size}+{more}: {shortcuts} used a cover, {changes} changes, nothing lost", flush=True
        )
