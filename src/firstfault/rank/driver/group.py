"""The group across replicas, from one rank's side: forming it, copying state, and reducing.

Twins introduce themselves over a tree, so forming costs each rank a few messages. Copies of the
state do not wait for that, since a joiner is late by their time. The reduction waits for both.

A rank that fails to form tries again at its next `resend`. If its card has gone out by then, so
must its twins. It shows as failed until it has formed, so a lasting cause still gets its verdict.
"""

from collections.abc import Sequence
from itertools import islice

from firstfault.evidence.positions import Op
from firstfault.job.channels import pair_channel
from firstfault.job.topology import Topology
from firstfault.rank.driver.effects import Connect, Fetch, Form, FormAgain, Post, Serve
from firstfault.rank.driver.messages import Cards, Reform
from firstfault.rank.driver.tree import Exchange, Reduction
from firstfault.rank.routes import Routes

MAX_DONORS = 4
MAX_ATTEMPTS = 32  # each may leave a thread of every twin behind, since connecting cannot be ended
_VOTE_BITS = 32  # of a group's number, below its view's


def group_number(view: int, votes: int) -> int:
    """Names the group that forms once so many votes of that view have passed."""
    return (view << _VOTE_BITS) + votes


def donors_of(topology: Topology, rank: int, working: Sequence[int]) -> tuple[int, ...]:
    """The twins that a rank copies from. Each joining replica starts at others."""
    donors = _in_turn(topology, rank, working, topology.stage(rank))
    lender = lender_of(topology, rank, working)
    return donors if lender is None or lender in donors else (*donors[:-1], lender)


def lender_of(topology: Topology, rank: int, working: Sequence[int]) -> int | None:
    """The donor whose batch it may repeat. All of a joiner's ranks have theirs in one replica."""
    return next(iter(_in_turn(topology, rank, working, 0)), None)


def _in_turn(topology: Topology, rank: int, working: Sequence[int], skip: int) -> tuple[int, ...]:
    own, twins = topology.replica(rank), topology.data_group(rank)
    alike, first = topology.alike(own), MAX_DONORS * own + skip
    in_turn = (working[(first + n) % len(working)] for n in range(len(working)))
    holders = (twins[replica] for replica in in_turn if replica in alike and replica != own)
    return tuple(islice(holders, MAX_DONORS))


class Group:
    def __init__(self, topology: Topology, routes: Routes, votes: int, exchange: Exchange) -> None:
        self._topology, self._exchange, self._route = topology, exchange, routes.form
        self._rank = exchange.sender.rank
        self._view, self._seq = routes.view.number, votes + 1
        self.number, self.members = group_number(self._view, votes), routes.members
        self._introductions: Reduction | None = None
        self._attempt, self._has_introduced = 0, False
        self.formed = self.failed = self.is_to_retry = self.was_unformed = False
        self.serving: list[int] = []  # the ranks that still wait for its share
        self.fetching: tuple[int, ...] = ()  # its donors
        self.has_loaded = False  # enough of the state for the passes
        self.reducing = False
        self.lacking: tuple[int, ...] = ()  # the twins that the shell's own operation waits for
        self._has_served = False
        exchange.effects.append(Form(self.number, self.members, topology.data_group(self._rank)))

    @property
    def is_free(self) -> bool:
        return self.formed and not (self.failed or self.serving or self.fetching)

    def introduce(self, card: bytes) -> None:
        own = Cards({self._rank: card} if card else {})
        seq = self._seq + (self._attempt << _VOTE_BITS)
        self._introductions = Reduction(self._view, self._route, seq, own)
        self._has_introduced = True

    def unformed(self) -> None:
        self.was_unformed, self.is_to_retry = True, self._attempt < MAX_ATTEMPTS

    def retry(self) -> None:
        if self.is_to_retry and self._has_introduced:
            self._exchange.note_attempt(self._view, self._seq, self._attempt + 1)
        elif self.is_to_retry:
            self._form_again()

    def _form_again(self) -> None:
        self._introductions, self._has_introduced, self.is_to_retry = None, False, False
        self._exchange.effects.append(FormAgain(self.number))

    def advance(self) -> None:
        attempt = self._exchange.attempts.get((self._view, self._seq), 0)
        if attempt > self._attempt and not self.formed:
            self._attempt = attempt
            reform = Reform(self._exchange.sender, self._view, self._seq, attempt)
            self._exchange.effects.append(Post(self._route.ends, reform))
            self._form_again()
        if self._introductions and (cards := self._introductions.advance(self._exchange)):
            self._introductions = None
            del self._exchange.done[self._route.channel]  # until the shell has connected
            self._exchange.effects.append(Connect(self.number, cards.by_rank))

    def connected(self) -> None:
        self.formed, self.was_unformed = True, False
        self._exchange.complete(self._route.channel, self._seq)

    def serve(self, step: int, stale: Sequence[int], working: Sequence[int]) -> None:
        if self._has_served:
            return
        self._has_served, twins = True, self._topology.data_group(self._rank)
        for to in (twins[replica] for replica in stale):
            donors = donors_of(self._topology, to, working)
            if self._rank in donors:
                self.serving.append(to)
                share = donors.index(self._rank)
                lends = self._rank == lender_of(self._topology, to, working)
                serve = Serve(self.number, step, to, share, len(donors), lends)
                self._exchange.effects.append(serve)

    def served(self, to: int) -> None:
        self.serving.remove(to)
        self._exchange.complete(pair_channel("copy", self._rank, to), 1)

    def fetch(self, step: int, working: Sequence[int], runs: bool) -> None:
        self.fetching = donors_of(self._topology, self._rank, working)
        lender = lender_of(self._topology, self._rank, working)
        self._exchange.effects.append(Fetch(self.number, step, self.fetching, runs, lender))

    def fetched(self) -> None:
        for donor in self.fetching:
            self._exchange.complete(pair_channel("copy", donor, self._rank), 1)
        self.fetching = ()

    def pending(self) -> tuple[Op, ...]:
        """What must end before it can reduce."""
        return (
            *(() if self.formed else (Op(self._route.channel, self._seq, "all_reduce"),)),
            *(Op(pair_channel("copy", donor, self._rank), 1, "recv") for donor in self.fetching),
            *(Op(pair_channel("copy", self._rank, to), 1, "send") for to in self.serving),
        )

    def awaits(self) -> tuple[int, ...]:
        if self._introductions:
            return self._introductions.awaits
        return self.lacking or self.fetching or tuple(self.serving)
