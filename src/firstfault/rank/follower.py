"""Catching up with a twin while the twin trains on.

1. Sitting out must not hide a fault. So a rank first stays still until each peer that it was
   blocked on has answered, or been replaced.
2. It takes a whole copy if it has no state, then asks again and again for the updates since its
   step. A transfer that does not lead to the donor's digest leaves it with no state.
3. It is ready once two transfers in a row have arrived, since the first may be long out of date.
4. Any holder can answer, so a donor that leaves the view or stays silent is simply changed. One
   that has begun to answer is given as long as the job would give any rank.
5. The last transfer carries the donor's word that the job waits for the follower. That is how a
   replica learns the step at which it was admitted.
6. It passes each view to its donor. Members pass views only to each other, so if none of them
   can hear a coordinator, they would otherwise wait for ever for a replica that has left.
"""

import itertools
from collections.abc import Iterable

from msgspec.structs import replace

from firstfault.evidence.positions import Op
from firstfault.job.channels import pair_channel
from firstfault.job.view import View
from firstfault.rank.agreement import NOTHING
from firstfault.rank.fence import outdated
from firstfault.rank.messages import (
    Accepted,
    Answer,
    Check,
    Checked,
    Follow,
    More,
    News,
    Outgoing,
    Piece,
)
from firstfault.rank.protocol import StepProtocol
from firstfault.rank.routes import Address, Routes, address, donor_for
from firstfault.rank.transfer import Transfer


class Follower:
    """While the rank is healing, call `poll` and `tell` at each answer, view and `wake_at`."""

    def __init__(self, protocol: StepProtocol, host: str) -> None:
        self._protocol, self._topology, self._host = protocol, protocol.topology, host
        self._timing = protocol.topology.job.timing
        self._prompt_s = self._timing.settle_s / 4  # for an answer that needs no work
        # An answer to an earlier process in this seat must not match.
        self._tickets = itertools.count(protocol.sender.process // 2)
        self._unchecked: dict[int, int] = {}  # rank -> its generation when it kept this one waiting
        self._turn = 0  # which twin to ask
        self._in_a_row = 0
        self._patient = False
        self._asked: Follow | None = None
        self._data = bytearray()
        self._piece: Piece | None = None
        self._heard = self._begun = False  # from the donor: since the last poll, and at all
        self._give_up_s = 0.0
        self._told: tuple[Address | None, int] = None, NOTHING  # a twin, and of which view
        self.donor: Address | None = None
        self.wake_at = 0.0
        self.moves = 0  # rises with all that shows the rank not to be hung
        self.received: bytearray | None = None  # a whole transfer: absorb it, then call `took`

    @property
    def ready(self) -> bool:
        """Whether it asks to be admitted."""
        return self._in_a_row > 1 and not self._protocol.view.trains(self._protocol.replica)

    def pending(self) -> tuple[Op, ...]:
        rank = self._protocol.sender.rank
        return tuple(Op(pair_channel("check", peer, rank), 1, "recv") for peer in self._unchecked)

    def left(self, view: View, blocked_on: Iterable[int]) -> None:
        """A new view has interrupted the rank, which was acting in `view`."""
        protocol, replica = self._protocol, self._topology.replica
        self._unchecked = {
            peer: view.generation(replica(peer))
            for peer in (blocked_on if protocol.phase == "healing" else ())
            if peer != protocol.sender.rank and view.trains(replica(peer))
        }

    def begin(self) -> None:
        self._asked, self.received, self._in_a_row, self._patient = None, None, 0, False
        self.wake_at = 0.0

    def choose_donor(self) -> Address | None:
        """Keeps the one that it has while that one trains."""
        view, rank = self._protocol.view, self._protocol.sender.rank
        if not self.donor or not view.trains(self._topology.replica(self.donor[1])):
            self.donor = donor_for(self._topology, view, rank, self._turn)
        return self.donor

    def receive(self, answer: Answer) -> None:
        if isinstance(answer, Checked):
            self._unchecked.pop(answer.sender.rank, None)
        elif self._asked and answer.ticket == self._asked.ticket:
            if isinstance(answer, Accepted):
                self._heard = True
            elif answer.offset == len(self._data):
                self._heard, self._piece = True, answer

    def tell(self) -> list[Outgoing]:
        """The latest view, for the twin that it asks or is about to ask, once."""
        protocol, view = self._protocol, self._protocol.latest
        twin = self.donor or donor_for(self._topology, view, protocol.sender.rank, self._turn)
        if twin is None or self._told == (twin, view.number):
            return []
        self._told = twin, view.number
        return [((twin,), News(protocol.sender, view))]

    def poll(self, now_s: float) -> list[Outgoing]:
        view, replica = self._protocol.latest, self._topology.replica
        self._unchecked = {
            peer: generation
            for peer, generation in self._unchecked.items()
            if not outdated(view, replica(peer), generation)
        }
        if self._unchecked:
            return self._check(now_s)
        if self._asked is None:
            return self._ask(now_s)
        if self._heard:
            self._heard, self._begun = False, True
            self._give_up_s = now_s + self._timing.stall_limit_s
        if self._piece:
            return self._take(self._piece, now_s)
        donor = self.donor
        if now_s >= self._give_up_s or self.choose_donor() != donor:
            if not self._patient:  # a patient request goes unanswered whenever the job is stalled
                self.donor, self._turn, self._in_a_row = None, self._turn + 1, 0
            self._patient = False
            return self._ask(now_s)
        if now_s < self.wake_at:
            return []
        self._move(now_s)
        # The donor says again that it is at work, for as long as it is.
        return self._to_donor(self._asked) if self._begun and not self._data else []

    def took(self, transfer: Transfer | None) -> list[Outgoing]:
        """Takes what absorbing `received` gave."""
        was_ready, self.received = self.ready, None
        self._in_a_row += transfer is not None
        self._patient = transfer is not None and self._in_a_row > 1
        if transfer is not None:
            self._protocol.caught_up(transfer.step, transfer.tag, transfer.word)
        return [self._connect_ahead()] if self.ready and not was_ready else []

    def _check(self, now_s: float) -> list[Outgoing]:
        if now_s < self.wake_at:
            return []
        self.wake_at, view = now_s + self._prompt_s, self._protocol.latest
        peers = tuple(address(self._topology, view, peer) for peer in self._unchecked)
        return [(peers, Check(self._protocol.sender, self._host))]

    def _ask(self, now_s: float) -> list[Outgoing]:
        protocol, patient = self._protocol, self._patient
        ticket = next(self._tickets)
        self._asked = Follow(protocol.sender, self._host, ticket, protocol.step, patient)
        self._data, self._piece, self._heard, self._begun = bytearray(), None, False, False
        self._give_up_s = now_s + self._prompt_s + patient * self._timing.step_s
        self._move(now_s)
        self.choose_donor()
        return self._to_donor(self._asked)

    def _take(self, piece: Piece, now_s: float) -> list[Outgoing]:
        self._piece = None
        self._data += piece.data
        self._move(now_s)
        if len(self._data) < piece.total:
            sender = self._protocol.sender
            return self._to_donor(More(sender, self._host, piece.ticket, len(self._data)))
        self.received, self._data, self._asked = self._data, bytearray(), None
        self._protocol.caught_up(NOTHING, NOTHING, None)  # until the transfer proves sound
        return []

    def _move(self, now_s: float) -> None:
        """A rank that its donors keep waiting must not look hung."""
        self.moves += 1
        self.wake_at = (
            min(self._give_up_s, now_s + self._prompt_s) if self._begun else self._give_up_s
        )

    def _to_donor(self, question: Follow | More) -> list[Outgoing]:
        return [((self.donor,), question)] if self.donor else []

    def _connect_ahead(self) -> Outgoing:
        """Opens the connections that it will train over, so that the job need not wait for them."""
        protocol, view = self._protocol, self._protocol.latest
        others = tuple(replica for replica in view.healing if replica != protocol.replica)
        routes = Routes(self._topology, replace(view, healing=others), protocol.sender.rank)
        return routes.peers(), Check(protocol.sender, self._host)
