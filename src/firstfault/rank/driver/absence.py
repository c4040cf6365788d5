"""What a rank that is out of the view checks before it asks to come back.

1. Sitting out must not hide a fault. So each twin that it was blocked on must answer, or have been
   replaced. A twin that trains must answer too, which also tells a new process where the job is.
   If it was admitted in vain, so must its donors, or it would be admitted in vain at every step.
2. It passes each view to that twin. Members pass views only to each other, so if none of them can
   hear a coordinator, they would otherwise wait for ever for a replica that has left.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from firstfault.evidence.positions import Op
from firstfault.job.channels import pair_channel
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver.effects import Post
from firstfault.rank.driver.group import donors_of
from firstfault.rank.driver.messages import Check, Checked, News
from firstfault.rank.driver.tree import Exchange
from firstfault.rank.fence import outdated
from firstfault.rank.routes import Address, Routes, address, members_of, twin_for


class Absence:
    def __init__(self, topology: Topology, exchange: Exchange, host: str, view: View) -> None:
        self._topology, self._exchange, self._view = topology, exchange, view
        self._rank, self._check = exchange.sender.rank, Check(exchange.sender, host)
        self._blocked_on: dict[int, int] = {}  # rank -> its generation at the time
        self._turn = 0  # which twin to ask
        self._connected_ahead = False
        self.heard: Checked | None = None  # from a twin that trains
        self.settled = False  # with the rest of its replica

    @property
    def is_checked(self) -> bool:
        return self.heard is not None and not self._blocked_on

    def was_blocked_on(self, peers: Iterable[int], view: View) -> None:
        replica = self._topology.replica
        own = replica(self._rank)
        self._blocked_on = {p: view.generation(replica(p)) for p in peers if replica(p) != own}

    def learn(self, view: View) -> None:
        self._view, replica = view, self._topology.replica
        self._blocked_on = {
            peer: generation
            for peer, generation in self._blocked_on.items()
            if not outdated(view, replica(peer), generation)
        }
        if twin := self._twin():
            self._exchange.effects.append(Post(twin, News(self._exchange.sender, view)))

    def ask(self) -> None:
        peers = tuple(address(self._topology, self._view, peer) for peer in self._blocked_on)
        if self.heard is None:
            peers += self._twin()
            self._turn += 1
        if peers:
            self._exchange.effects.append(Post(peers, self._check))

    def hear(self, answer: Checked) -> None:
        self._blocked_on.pop(answer.sender.rank, None)
        if self.heard is None and self._view.trains(self._topology.replica(answer.sender.rank)):
            self.heard = answer

    def connect_ahead(self) -> None:
        """Opens the connections that it will copy and vote over, so that nobody waits for them."""
        if not self._connected_ahead:
            self._connected_ahead, own = True, self._topology.replica(self._rank)
            view = replace(self._view, healing=tuple(r for r in self._view.healing if r != own))
            peers = Routes(self._topology, view, self._rank).neighbours()
            donors = donors_of(self._topology, self._rank, members_of(self._topology, self._view))
            peers = tuple(sorted({*peers, *(address(self._topology, view, r) for r in donors)}))
            self._exchange.effects.append(Post(peers, self._check))

    def pending(self) -> tuple[Op, ...]:
        """While no twin has answered, it waits on the first that it asked, among others."""
        twin = None if self.heard else twin_for(self._topology, self._view, self._rank, 0)
        peers = [*self._blocked_on] or (twin[1:] if twin else ())
        return tuple(Op(pair_channel("check", p, self._rank), 1, "recv") for p in peers)

    def _twin(self) -> tuple[Address, ...]:
        twin = twin_for(self._topology, self._view, self._rank, self._turn)
        return (twin,) if twin else ()
