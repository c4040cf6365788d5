"""What a member keeps on disk: a fold over facts.

Facts only ever raise what is known, so the fold gives the same result when a failed write is
repeated, and a lower but still true one when a damaged log has holes.
"""

import hashlib
from collections.abc import Iterable

import msgspec
from msgspec import Struct

from firstfault.ledger.messages import NO_BALLOT, Ballot, Vote
from firstfault.wire.lives import Lives

FORMAT = 1
DIGEST_BYTES = 12


class _Fact(Struct, frozen=True, array_like=True, gc=False, tag=True):
    pass


class Met(_Fact, frozen=True):
    lives: Lives


class Voted(_Fact, frozen=True):
    slot: int
    vote: Vote  # a promise leaves out the value that is on disk already


class Confirmed(_Fact, frozen=True):
    """The value accepted in this ballot was chosen. This saves writing it twice."""

    slot: int
    ballot: Ballot


class Learned(_Fact, frozen=True):
    slot: int
    value: bytes


Fact = Met | Voted | Confirmed | Learned

_decoder: msgspec.msgpack.Decoder[Fact] = msgspec.msgpack.Decoder(Fact)


def encode(fact: Fact) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(fact)


def decode(record: bytes) -> Fact:
    if record[0] != FORMAT:
        raise ValueError(f"the ledger's log has format {record[0]}; this release reads {FORMAT}")
    return _decoder.decode(memoryview(record)[1:])


class Memory:
    def __init__(self, members: Iterable[str], log: Iterable[bytes] = ()) -> None:
        self.lives: Lives = {}
        self.chosen: list[bytes] = []
        self.votes: dict[int, Vote] = {}  # only for slots from len(chosen) on
        self._beyond_gap: dict[int, bytes] = {}
        # Starting from the member list keeps differently configured members out of one quorum.
        self.digests = [_chain(b"", msgspec.msgpack.encode(sorted(members)))]
        for record in log:
            self.apply(decode(record))

    def vote(self, slot: int) -> Vote:
        return self.votes.get(slot, _NO_VOTE)

    @property
    def frontier(self) -> int:
        """The slot after the last in which a value is chosen or accepted here."""
        accepted = [slot + 1 for slot, vote in self.votes.items() if vote.value is not None]
        return max(accepted, default=len(self.chosen))

    def contradicts(self, count: int, digest: bytes) -> bool:
        """Whether another history differs from this. Only the longer of the two can tell."""
        return count < len(self.digests) and self.digests[count] != digest

    def apply(self, fact: Fact) -> bool:
        """Returns whether the fact was news."""
        if isinstance(fact, Met):
            later = {m: life for m, life in fact.lives.items() if life > self.lives.get(m, 0)}
            if later:
                self.lives = dict(sorted((self.lives | later).items()))
            return bool(later)
        if fact.slot < len(self.chosen):
            return False
        old = self.vote(fact.slot)
        if isinstance(fact, Voted):
            latest = fact.vote if fact.vote.accepted > old.accepted else old
            new = Vote(max(old.promised, fact.vote.promised), latest.accepted, latest.value)
            self.votes[fact.slot] = new
            return new.promised != old.promised or latest is not old
        if isinstance(fact, Learned):
            return self._choose(fact.slot, fact.value)
        if old.value is None or old.accepted != fact.ballot:
            return False
        return self._choose(fact.slot, old.value)

    def _choose(self, slot: int, value: bytes) -> bool:
        if slot in self._beyond_gap:
            return False
        self._beyond_gap[slot] = value
        while (count := len(self.chosen)) in self._beyond_gap:
            self.chosen.append(self._beyond_gap.pop(count))
            self.digests.append(_chain(self.digests[-1], self.chosen[-1]))
            self.votes.pop(count, None)
        return True


_NO_VOTE = Vote(NO_BALLOT, NO_BALLOT, None)


def _chain(digest: bytes, value: bytes) -> bytes:
    state = hashlib.sha256(digest)
    state.update(value)
    return state.digest()[:DIGEST_BYTES]
