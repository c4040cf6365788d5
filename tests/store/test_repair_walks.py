"""Random walks over gateways that lose their disks while coordinators are added and retired.

Each gateway hears late of lives and lists, as it does from its deciding process. No store offers
its batches unasked, so only a repair or a settling copies any.
"""

from itertools import combinations
from math import inf

import pytest

from firstfault.store.repair import Repair
from firstfault.wire.members import Members
from tests.ledger.cluster import Contradiction, is_minority, stepped
from tests.store.batches import batch
from tests.store.test_core import Group
from tests.store.test_repair import Gateways

NAMES = ("c0", "c1", "c2", "c3", "c4")


class Walk(Gateways):
    def __init__(self, seed):
        super().__init__({name: [] for name in NAMES}, seed, trouble=0.05)
        self.acknowledged, self.changes, self.knows = [], 0, {}
        for name in NAMES:
            self.grant(name)

    def walk(self):
        for _ in range(150):
            name, draw = self.draw.choice(NAMES), self.draw.random()
            if draw < 0.1:
                self.lose_disk(name)
            elif draw < 0.5:
                self.change(name)
            else:
                self.grant(name)
            self.acknowledge()
            for each in self.draw.sample(NAMES, 3):
                self.do(each, self.repairs[each].tick())
            self.run(0.3)
            self.check()
        return self

    def grant(self, name):
        store, is_member = self.stores[name], name in self.members.names
        store.lives, self.knows[name] = self.lives, self.members
        store.set_peers(self.members.peers_of(name) if is_member else (), self.members.number)
        store.gaps._offer_at_s = inf
        self.repairs[name].on_grant(self.members, self.lives, is_member, ())

    def repaired(self):
        return [name for name in self.members.names if name not in self.repairs[name].unrepaired()]

    def lose_disk(self, name):
        if is_minority({*NAMES} - {*self.repaired()} | {name}, [self.members.names]):
            self.disks[name].clear()
            self.pending = [each for each in self.pending if each[0] != name]
            self.lives = self.lives | {name: self.lives[name] + 1}
            self.stores[name] = Group(self.disks).stores[name]
            self.repairs[name] = Repair(name, self.members, self.stores[name])
            self.grant(name)

    def change(self, name):
        names = stepped(self.members, name)
        is_settled = any(each.settled() == self.members.number for each in self.repairs.values())
        if (
            is_settled
            and len(names) >= 3
            and is_minority({*names} - {*self.repaired(), name}, [names])
        ):
            self.changes += 1
            self.members = Members(names, self.changes)

    def acknowledge(self):
        """At a bare majority that has heard the latest, as an agent would count it."""
        current = [
            name
            for name in self.members.names
            if (self.knows[name], self.stores[name].lives) == (self.members, self.lives)
        ]
        if len(current) >= self.members.majority:
            self.acknowledged.append(new := batch(len(self.acknowledged) + 1))
            for name in self.draw.sample(current, self.members.majority):
                self.disks[name].append(new)
                self.stores[name].held.add(new)

    def check(self):
        for some in combinations(self.repaired(), self.members.majority):
            held = {each.first for name in some for each in self.disks[name]}
            if len(held) < len(self.acknowledged):
                raise Contradiction(f"{some} lack a batch")


def test_no_walk_loses_an_acknowledged_batch():
    assert sum(Walk(seed).walk().changes for seed in range(20)) > 40


def test_the_walks_catch_a_change_before_the_gateways_have_settled(monkeypatch):
    monkeypatch.setattr(Repair, "settled", lambda repair: repair._members.number)
    with pytest.raises(Contradiction):
        for seed in range(200):
            Walk(seed).walk()
