"""Seeded random runs of the whole ledger core, timers included.

Each has a safety phase, in which anything may fail but a majority of disks, then a liveness phase,
in which nothing fails and every member must commit, learn and read. In three runs of four, the
ledger is trimmed after every one, two or three values.

Run `python -m tests.ledger.chaos RUNS` for more seeds than the test suite takes.
"""

import itertools
import math
import sys

from firstfault.ledger.member import Member
from firstfault.ledger.messages import Accept, Accepted
from tests.ledger.cluster import Cluster, Contradiction, is_minority, members_in, settled, stepped

ROUNDS = 60


class Chaos:
    def __init__(self, size: int, seed: int, member: type[Member] = Member, more: int = 0) -> None:
        """With `more` processes than members, members are also added and retired."""
        self.cluster = cluster = settled(size, seed, member, more, volume=seed % 4)
        self.lists = {cluster.first}  # that were ever proposed
        self.random = cluster.random
        self.values = (b"%d" % number for number in itertools.count())
        self.damaged: set[str] = set()  # and not yet repaired
        self.reads: list[tuple[str, Member, int, int]] = []
        self.lag_s: dict[tuple[str, str], float] = {}
        self.votes: list[tuple[str, str]] = []
        self.restarts = self.struck_at = 0
        self.spite = self.random.choice([0.1, 0.5, 0.8])
        self.loss = self.random.choice([0, 0, 0.05, 0.3])
        cluster.delay_s = self.delay_s
        slow_s = {name: self.random.choice([0.0005, 0.0005, 0.02]) for name in cluster.names}
        cluster.sync_s = lambda name: self.random.expovariate(1 / slow_s[name])

    def run(self) -> Cluster:
        cluster = self.cluster
        faults = [
            self.propose,
            self.restart,
            self.slow_links,
            self.outage,
            self.fill_disk,
            self.read,
        ]
        weights = [8, 2, 2, self.random.choice([0, 1]), 0.3, 2]
        if cluster.first != cluster.names:
            faults, weights = [*faults, self.change], [*weights, 6]
        for _ in range(ROUNDS):
            if self.random.random() < 0.5:
                self.lag_s = {}
            self.random.choices(faults, weights)[0]()
            end_s = cluster.now_s + self.random.expovariate(self.random.choice([100, 10, 3]))
            while cluster.run(end_s - cluster.now_s, self.observe):
                self.strike()
        self.lag_s.clear()
        cluster.full.clear()
        cluster.delay_s = lambda sender, to, body: 0.001
        for name in cluster.names:
            if name not in cluster.nodes:
                cluster.start(name)
        cluster.changes.clear()
        if len(self.lists) > 1:
            cluster.run(10)
            while self.has_not_settled(cluster.members.names[0]):
                assert cluster.now_s < 1000, "a change that was left accepted is never finished"
        members = cluster.members
        self.reads = [read for read in self.reads if read[0] in members.names]
        for name in members.names:
            assert cluster.commit(name, next(self.values), within_s=30), f"{name} cannot commit"
            self.read(name)
        assert cluster.run(30, lambda: not self.check_reads()), "a read never ends"
        nodes = [cluster.nodes[name] for name in members.names]
        assert cluster.run(30, lambda: all(node.member.may_change_members for node in nodes))
        assert cluster.run(
            30, lambda: all(cluster.values(n) == cluster.decided for n in members.names)
        )
        return cluster

    def has_not_settled(self, name: str) -> bool:
        """A value that only a minority accepted may be finished by any later proposal."""
        cluster, before = self.cluster, self.cluster.members
        cluster.want(name, value := next(self.values))
        cluster.run(30, lambda: value in cluster.decided or cluster.members != before)
        return cluster.members != before

    def change(self) -> None:
        if not (name := self._any_up()):
            return
        whom = self.random.choice(self.cluster.names)
        names = stepped(self.cluster.nodes[name].member.members, whom)
        if len(names) >= 3 and is_minority(self.damaged, [names]):
            self.lists.add(names)
            self.cluster.change(name, whom)

    def delay_s(self, sender: str, to: str, body: object) -> float:
        """Values often reach few members and late, since a bare majority is the hard case."""
        if self.random.random() < self.loss:
            return math.inf
        uneven_s = self.random.choice([0, 0.02, 0.03, math.inf]) if isinstance(body, Accept) else 0
        return uneven_s + self.lag_s.get((sender, to), 0) + self.random.expovariate(2000)

    def observe(self) -> bool:
        """Whether a vote was cast or a slot decided, which are the moments to strike at."""
        cluster = self.cluster
        for name in sorted(self.damaged & cluster.nodes.keys()):
            member = cluster.nodes[name].member
            is_out = not member.is_member and member.members.names == cluster.members.names
            if (member.caught_up or is_out) and not member.write_ahead.writing:
                self.damaged.remove(name)
        self.check_reads()
        self.votes += [
            (sender, to) for sender, to, e in cluster.sent if isinstance(e.body, Accepted)
        ]
        cluster.sent.clear()
        return bool(self.votes) or len(cluster.decided) > self.struck_at

    def strike(self) -> None:
        """Has a voter forget its vote. At a decision, cuts the power or hides those who know."""
        cluster = self.cluster
        for voter, proposer in self.votes:
            if self.random.random() < self.spite:
                self.lag_s[proposer, voter] = 0.05
                self.restart(voter)
        decision = len(cluster.decided) > self.struck_at
        if decision and self.random.random() < self.spite / 4:
            self.power_cut()
        elif decision and self.random.random() < self.spite:
            self.lag_s = {
                (name, other): math.inf
                for name, node in cluster.nodes.items()
                if node.member.memory.frontier >= len(cluster.decided)
                for other in cluster.names
            }
            cluster.drop_in_flight()
            for name in cluster.nodes:
                if (name, name) not in self.lag_s and not cluster.wanted[name]:
                    cluster.want(name, next(self.values))
        self.votes, self.struck_at = [], len(cluster.decided)

    def check_reads(self) -> int:
        nodes = self.cluster.nodes
        for read in self.reads[:]:
            name, member, ticket, seen = read
            if member.is_fresh(ticket) and len(member.memory.chosen) < seen:
                raise Contradiction(f"a read at {name} went back from {seen} records")
            is_gone = name not in nodes or nodes[name].member is not member or not member.is_member
            if member.is_fresh(ticket) or is_gone:
                self.reads.remove(read)
        return len(self.reads)

    def propose(self) -> None:
        if name := self._any_up():
            self.cluster.want(name, next(self.values))

    def read(self, name: str = "") -> None:
        if name := name or self._any_up():
            seen, member = len(self.cluster.decided), self.cluster.nodes[name].member
            self.reads.append((name, member, self.cluster.read(name), seen))

    def restart(self, name: str = "") -> None:
        nodes = self.cluster.nodes
        down = [name for name in self.cluster.names if name not in nodes]
        name = name or self.random.choice(down or self.cluster.names)
        if name in nodes:
            self.cluster.crash(name)
        disk = self.cluster.disks[name]
        if is_minority(self.damaged | {name}, self.lists) and self.random.random() < 0.7:
            self.damaged.add(name)
            old = disk[: self.random.randrange(len(disk) + 1)]
            corrupt = [record for record in disk if self.random.random() < 0.8]
            self.cluster.disks[name] = self.random.choice([[], old, corrupt])
            if volumes := self.cluster.volumes[name]:
                kept = self.random.choice([0, 0.8, 1])
                self.cluster.volumes[name] = {
                    slot: each for slot, each in volumes.items() if self.random.random() < kept
                }
        self.restarts += 1
        self.cluster.start(name)

    def outage(self) -> None:
        if name := self._any_up():
            self.cluster.crash(name)

    def power_cut(self) -> None:
        self.cluster.crash(*self.cluster.nodes)
        for name in self.cluster.names:
            self.restart(name)

    def slow_links(self) -> None:
        share = self.random.choice([0, 0.2, 0.4])
        self.lag_s = {
            link: self.random.choice([0.02, 0.02, 0.1, 0.5, math.inf])
            for link in itertools.permutations(self.cluster.names, 2)
            if self.random.random() < share
        }

    def fill_disk(self) -> None:
        self.cluster.full = set(self.random.sample(self.cluster.names, self.random.randrange(2)))

    def _any_up(self) -> str:
        return self.random.choice(list(self.cluster.nodes) or [""])


if __name__ == "__main__":
    for size, more in ((3, 0), (5, 0), (3, 2), (5, 1)):
        decided = restarts = changes = 0
        for seed in range(int(sys.argv[1])):
            chaos = Chaos(size, seed, more=more)
            decided += len(chaos.run().decided)
            restarts += chaos.restarts
            changes += sum(map(bool, map(members_in, chaos.cluster.decided)))
        print(f"{size}+{more}: {decided} slots, {restarts} restarts, {changes} changes, no fault")
