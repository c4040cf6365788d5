"""What a member keeps on disk: a fold over facts.

Facts only ever raise what is known, so the fold gives the same result when a failed write is
repeated, and a lower but still true one when a damaged log has holes.

The value that records an operator's `recover` opens an *incarnation*. Every ballot in a later slot
is above that incarnation's floor, so a vote that an absent member had cast there is void.

Two members that disagreed on a floor could decide two values. So whatever follows from the values
is never taken from the log alone: a start learns again any volume that the log does not sum up.
"""

from collections.abc import Callable, Iterable, Iterator

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from firstfault.ledger.chosen import Archived, ChosenValues, SlotMark, Trimming
from firstfault.ledger.digests import are_one
from firstfault.ledger.messages import NO_BALLOT, Ballot, Vote
from firstfault.wire.lives import EXCUSAL, Lives
from firstfault.wire.members import Members

FORMAT = 5  # since which a value may be thinned, and an earlier release would misread its digest
OLDEST_FORMAT = 1
ROUND_BITS = 24  # of a round, below those that name its incarnation


class _Fact(Struct, frozen=True, array_like=True, gc=False, tag=True):
    pass


class Met(_Fact, frozen=True):
    lives: Lives


class Listed(_Fact, frozen=True):
    """A list of members was chosen. That can be known before the value which holds it is."""

    members: Members
    origin: bytes = b""  # of the history that it was chosen in


class Served(_Fact, frozen=True):
    """Under this name it caught up with these members, as the cluster's file then listed them."""

    name: str  # "" for an earlier release's disk, whose `names` are all that it ever met
    names: tuple[str, ...]


class Whole(_Fact, frozen=True):
    """It has caught up on this disk, so the disk is no longer new."""

    is_whole: bool = True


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


class Opened(_Fact, frozen=True):
    """Format 3 wrote this in place of `Summary`. The values say the same, so it is ignored."""

    incarnation: int


class Summary(_Fact, frozen=True):
    """All that follows from the values up to `end`. It is one record, so no part can be lost."""

    end: SlotMark
    listed: Listed
    openings: tuple[SlotMark, ...]


class Orphan(_Fact, frozen=True):
    """A value that this member held in a slot which got another, at or after a `recover`."""

    slot: int
    value: bytes
    is_decided: bool = False  # otherwise it was only accepted here, and may have been decided


Fact = Met | Listed | Served | Whole | Voted | Confirmed | Learned | Opened | Summary | Orphan
MembersIn = Callable[[bytes], Members | None]  # the new list that a value holds, if any

_decoder: msgspec.msgpack.Decoder[Fact] = msgspec.msgpack.Decoder(Fact)


def encode(fact: Fact) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(fact)


def decode(record: bytes) -> Fact:
    if not OLDEST_FORMAT <= record[0] <= FORMAT:
        raise ValueError(
            f"the ledger's log has format {record[0]}; this release reads up to {FORMAT}"
        )
    return _decoder.decode(memoryview(record)[1:])


class MemberMemory:
    def __init__(
        self,
        names: Iterable[str],
        log: Iterable[bytes] = (),
        members_in: MembersIn | None = None,
        trimming: Trimming | None = None,
        opens_incarnation: Callable[[bytes], bool] | None = None,
        archived: Archived | None = None,
    ) -> None:
        """`names` are the members until the ledger has a list of its own.

        `archived` reads the volumes. Only a reader that will not vote may do without it.
        """
        self.members, self._members_in = Members(tuple(names)), members_in
        self.lives: Lives = {}
        self.origin = b""  # the digest of the first value, which tells ledgers apart, once known
        self.served: Served | None = None  # the latest
        self.is_whole = False  # if so, the disk may still be old or damaged
        self.votes: dict[int, Vote] = {}  # only for slots from len(chosen) on
        self._beyond_gap: dict[int, bytes] = {}
        self.openings: tuple[SlotMark, ...] = ()  # just after each value that opened an incarnation
        self._opens_incarnation = opens_incarnation
        self.orphans: list[Orphan] = []
        self._overruled: list[Orphan] = []  # since it last accepted a value in a later slot
        facts = [(record[0], decode(record)) for record in log]
        end = trimming.archived.slot if trimming else 0
        summed = next((f.end for _, f in reversed(facts) if isinstance(f, Summary)), SlotMark())
        self.lacks_summary = archived is not None and summed.slot < end
        if trimming and self.lacks_summary:
            trimming = replace(trimming, archived=summed)
        self.chosen = ChosenValues(trimming)
        unsummed = enumerate(archived(summed.slot, end) if archived else (), summed.slot)
        for at, (version, fact) in enumerate(facts):
            if isinstance(fact, Voted | Confirmed | Learned):
                self._learn_again(unsummed, min(fact.slot, end))
            self.is_whole |= at == 0 and version == OLDEST_FORMAT  # which did not say
            if self.apply(fact) and isinstance(fact, Met) and version == OLDEST_FORMAT:
                # That format has no list. The last one is among the names that it has met.
                self.served = Served("", tuple(name for name in self.lives if name != EXCUSAL))
        self._learn_again(unsummed, end)
        self.chosen.trim(end)

    def _learn_again(self, values: Iterator[tuple[int, bytes]], end: int) -> None:
        while len(self.chosen) < end:
            self.apply(Learned(*next(values)))
            for volume in self.chosen.full_volumes():
                if volume.end.slot <= end:
                    self.chosen.trim(volume.end.slot)

    @property
    def incarnation(self) -> int:
        """How many values the ledger held once it had the one that opened the latest."""
        return self.openings[-1].slot if self.openings else 0

    def vote(self, slot: int) -> Vote:
        vote, floor = self.votes.get(slot, _NO_VOTE), self._floor(slot)
        return vote if vote.promised >= floor else replace(vote, promised=floor)

    def is_void(self, slot: int, vote: Vote) -> bool:
        return vote.value is not None and vote.accepted < self._floor(slot)

    def _floor(self, slot: int) -> Ballot:
        return Ballot(self.incarnation << ROUND_BITS if slot >= self.incarnation else 0, "", 0)

    @property
    def frontier(self) -> int:
        """The slot after the last in which a value is chosen or accepted here."""
        accepted = [slot + 1 for slot, vote in self.votes.items() if vote.value is not None]
        return max(accepted, default=len(self.chosen))

    @property
    def has_gap(self) -> bool:
        """Whether it holds a value that follows one which it lacks."""
        return bool(self._beyond_gap)

    def contradicts(self, count: int, digest: bytes) -> bool:
        """Whether another history differs from this. Only the longer of the two can tell."""
        return self.chosen.digest(count) not in (None, digest)

    def summary(self, end: int) -> list[Fact]:
        """What a start needs in place of the values before this slot."""
        mark = SlotMark(end, self.chosen.digest(end) or b"")
        return [*self.orphans, Summary(mark, Listed(self.members, self.origin), self.openings)]

    def facts_since(self, first: int) -> list[Fact]:
        """All that it holds, but for the values before this slot."""
        values = {slot: self.chosen[slot] for slot in range(first, len(self.chosen))}
        return [
            Met(self.lives),
            *self.summary(first),
            *([Whole()] if self.is_whole else ()),
            *([self.served] if self.served else ()),
            *(Learned(*each) for each in (values | self._beyond_gap).items()),
            *(Voted(*each) for each in self.votes.items()),
        ]

    def apply(self, fact: Fact) -> bool:
        """Returns whether the fact was news."""
        if isinstance(fact, Met):
            later = {m: life for m, life in fact.lives.items() if life > self.lives.get(m, 0)}
            if later:
                self.lives = dict(sorted((self.lives | later).items()))
            return bool(later)
        if isinstance(fact, Listed):
            is_later = fact.members.number > self.members.number
            self.members = fact.members if is_later else self.members
            self.origin = self.origin or fact.origin
            return is_later
        if isinstance(fact, Served):
            before, self.served = self.served, fact
            return fact != before
        if isinstance(fact, Whole):
            was_whole, self.is_whole = self.is_whole, self.is_whole or fact.is_whole
            return was_whole != self.is_whole
        if isinstance(fact, Opened):
            return False
        if isinstance(fact, Summary):
            return any([self.apply(fact.listed), *map(self._open, fact.openings)])
        if isinstance(fact, Orphan):
            self.orphans += [fact] if (is_news := fact not in self.orphans) else []
            return is_news
        if fact.slot < len(self.chosen):
            return False
        old = self.vote(fact.slot)
        if isinstance(fact, Voted):
            is_later = fact.vote.accepted > old.accepted and not self.is_void(fact.slot, fact.vote)
            latest = fact.vote if is_later else old
            if is_later:
                self._overruled = [each for each in self._overruled if each.slot >= fact.slot]
                self._overrule(fact.slot, latest.value)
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
            self.chosen.append(value := self._beyond_gap.pop(count))
            self._overrule(count, value)
            self.votes.pop(count, None)
            self.origin = self.origin or self.chosen.digest(1) or b""
            if self._members_in and (members := self._members_in(value)):
                self.apply(Listed(replace(members, number=count + 1)))
            if self._opens_incarnation and self._opens_incarnation(value):
                is_news = self._open(SlotMark(count + 1, self.chosen.digest(count + 1) or b""))
                if is_news and count == slot:  # those may be of the history that it gave up
                    self._beyond_gap.clear()
        return True

    def _overrule(self, slot: int, value: bytes | None) -> None:
        """That is routine among rivals, and matters only if a `recover` follows."""
        accepted = self.vote(slot).value
        if self._opens_incarnation and accepted is not None and not are_one(accepted, value):
            self._overruled.append(Orphan(slot, accepted))

    def _open(self, opening: SlotMark) -> bool:
        if opening.slot <= self.incarnation:
            return False
        self.openings += (opening,)
        for slot in [slot for slot, vote in self.votes.items() if self.is_void(slot, vote)]:
            self._overrule(slot, None)
            self.votes[slot] = Vote(self.votes[slot].promised)
        chosen, overruled, self._overruled = self.chosen, self._overruled, []
        for each in overruled:
            is_held = chosen.first <= each.slot < len(chosen)
            has_won = is_held and are_one(chosen[each.slot], each.value)
            if not (has_won or (self._opens_incarnation and self._opens_incarnation(each.value))):
                self.apply(each)
        return True


_NO_VOTE = Vote(NO_BALLOT, NO_BALLOT, None)
