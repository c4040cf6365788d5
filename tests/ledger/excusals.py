"""Random walks over production members, with no timers, aimed at catching up past an excusal.

The exhaustive search reaches three members and one or two restarts. These walks have five, and any
number of restarts and excusals, made at any moment by anyone. Each restart loses the whole disk.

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
from firstfault.ledger.memory import Memory
from firstfault.wire.lives import NONCE_BITS, excused
from tests.ledger.cluster import Contradiction, is_acknowledged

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
    def __init__(self, size: int, seed: int, member: type[Member] = Member) -> None:
        self.names = tuple(f"c{i}" for i in range(size))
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
        random, majority = self.random, len(self.names) // 2 + 1
        for _ in range(STEPS):
            name = random.choice(self.names)
            member, draw = self.members[name], random.random()
            self.damaged = {each for each in self.damaged if not self.members[each].caught_up}
            if draw < 0.2 and len(self.damaged | {name}) < majority:
                self.offer_to_every_majority()
                self.restart(name)
            elif draw < 0.3 and member.caught_up and random.random() < self.rashness:
                member.excuse(random.choice(member.peers))
                self.flush(name)
            elif draw < 0.35 and self.late:
                self.deliver(*self.late.pop(random.randrange(len(self.late))))
            else:
                wanting = [each for each in self.names if self.members[each].wants_reports]
                away = excused(member.memory.lives) if random.random() < self.absence else ""
                name = random.choice([each for each in wanting if each != away] or self.names)
                present = [peer for peer in self.members[name].peers if peer != away]
                self.ask(name, random.sample(present, random.randint(1, len(present))))
            self.check()
        return self

    def offer_to_every_majority(self) -> None:
        """Each gets a batch of its own, so that no loss is hidden by a further holder."""
        for some in combinations(self.names, len(self.names) // 2 + 1):
            members = [self.members[name] for name in some]
            replies = [(member.name, member.memory.lives) for member in members]
            if all(m.caught_up for m in members) and is_acknowledged(replies, self.names):
                for member in members:
                    member._evidence.held.add(len(self.acknowledged))
                self.acknowledged.add(len(self.acknowledged))

    def check(self) -> None:
        """Every majority that could vote now holds every acknowledged batch."""
        voters = [member for member in self.members.values() if member.caught_up]
        for some in combinations(voters, len(self.names) // 2 + 1):
            if lost := self.acknowledged.difference(*(member._evidence.held for member in some)):
                raise Contradiction(f"{[member.name for member in some]} lack batch {min(lost)}")

    def restart(self, name: str) -> None:
        self.damaged.add(name)
        life = self.random.randrange(1, 4) << NONCE_BITS | self.random.getrandbits(NONCE_BITS)
        self.members[name] = self.kind(name, self.names, Memory(self.names), Store(), life)
        self.flush(name)

    def ask(self, name: str, peers: list[str]) -> None:
        member = self.members[name]
        was_behind = not member.caught_up
        heard = {peer for peer in member.peers if member.source(peer)}.union(peers)
        sound = sum(self.members[peer].caught_up for peer in heard)
        member.send(tuple(peers), messages.Hello())
        self.flush(name)
        if was_behind and member.caught_up and not member.rebuilt:
            self.shortcuts += sound < member.majority

    def deliver(self, sender: str, to: str, envelope: messages.Envelope) -> None:
        member = self.members[to]
        if not member.receive(sender, envelope) and isinstance(envelope.body, messages.Hello):
            # As the ledger's core answers a life that is too low.
            member.send((sender,), messages.Ping(member.caught_up))
        self.flush(to)

    def flush(self, name: str) -> None:
        member, sent = self.members[name], []
        while effects := member.take_effects():
            sent += [effect for effect in effects if isinstance(effect, Send | Broadcast)]
            if member.write_ahead.writing:
                member.write_ahead.synced()
        for effect in sent:
            for to in effect.to if isinstance(effect, Broadcast) else [effect.to]:
                if self.random.random() < self.lateness:
                    self.late.append((name, to, effect.message))
                else:
                    self.deliver(name, to, effect.message)


if __name__ == "__main__":
    for size in (3, 4, 5, 7):
        shortcuts = sum(Walk(size, seed).run().shortcuts for seed in range(int(sys.argv[1])))
        print(f"{size} members: {sys.argv[1]} walks, {shortcuts} used a cover, nothing lost")
