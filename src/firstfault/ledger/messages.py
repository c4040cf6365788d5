"""What ledger members say to each other, and what they ask of their disks."""

from typing import NamedTuple

from msgspec import Struct

from firstfault.ledger.chosen import SlotMark, Volume
from firstfault.wire.lives import Lives
from firstfault.wire.members import Members
from firstfault.wire.trust import Trust


class Ballot(NamedTuple):
    """The life is part of it, so a proposer that forgets its rounds still never reuses one."""

    round: int
    proposer: str
    life: int


NO_BALLOT = Ballot(0, "", 0)


class Vote(Struct, frozen=True, array_like=True, gc=False):
    """An acceptor's state in one slot."""

    promised: Ballot = NO_BALLOT
    accepted: Ballot = NO_BALLOT
    value: bytes | None = None


class _Body(Struct, frozen=True, array_like=True, gc=False, tag=True):
    pass


class Prepare(_Body, frozen=True):
    slot: int
    ballot: Ballot


class Promise(_Body, frozen=True):
    slot: int
    vote: Vote  # `vote.promised` is the ballot that it answers


class Accept(_Body, frozen=True):
    slot: int
    ballot: Ballot
    value: bytes


class Accepted(_Body, frozen=True):
    slot: int
    ballot: Ballot


class Refusal(_Body, frozen=True):
    """A higher ballot was promised. For a decided slot, the envelope's count says so instead."""

    slot: int
    promised: Ballot


class Chosen(_Body, frozen=True):
    """Carries no value: those who accepted it have it, and the rest fetch it."""

    slot: int
    ballot: Ballot


class WantValues(_Body, frozen=True, tag="Want"):
    """Asks for the values that follow the envelope's count."""


class Values(_Body, frozen=True):
    start: SlotMark
    values: tuple[bytes, ...]


class WantReport(_Body, frozen=True, tag="Hello"):
    """A member has started, and cannot trust its disk; or it is to cover for an excused one."""


class StateReport(_Body, frozen=True, tag="Report"):
    """Answers `WantReport` with all that the new life may have forgotten."""

    caught_up: bool
    votes: tuple[tuple[int, Vote], ...]  # by slot, for those not yet decided
    inventory: bytes  # of the urgent evidence, which the ledger does not look into
    covers: int = 0  # the excusal that the sender covers, if any


class ReadQuery(_Body, frozen=True, tag="Query"):
    ticket: int


class ReadAnswer(_Body, frozen=True, tag="Answer"):
    ticket: int
    frontier: int  # the sender has accepted nothing in this slot or beyond


class RollCall(_Body, frozen=True):
    """Asks whom a member misses now, since a ping that says so may have lain in a queue."""

    ticket: int


class Missing(_Body, frozen=True):
    ticket: int
    names: tuple[str, ...]


class Notice(_Body, frozen=True):
    """Answers one who has another list of members, and no other history that its sender can see."""


class PeerPing(_Body, frozen=True, tag="Ping"):
    caught_up: bool
    proposing: bool = False  # in the slot that the envelope's count names
    trouble: str = ""  # why it cannot vote although it is up
    waivers: tuple[Lives, ...] = ()  # an operator let each set catch up from each other alone
    covers: int = 0
    misses: tuple[str, ...] = ()  # the members that it has not heard for long enough to excuse
    settled: bool = False  # it holds all that was vouched for under earlier lists
    release: str = ""
    strangers: Lives = {}  # that it has found to have another history, which they may not see
    store_trouble: str = ""  # why it stores no evidence in some lane
    in_file: tuple[str, ...] = ()  # the members, as its file had them at its start
    hears_hosts: bool = False
    is_whole: bool | None = False  # see `Member.is_whole`
    frontier: int = 0  # as in `ReadAnswer`, but only while it has no quorum
    served: Lives = {}  # the latest life in which each is known to have caught up, its own included
    incarnation: int = 0  # its ledger's, but only while it has a quorum
    trust: Trust | None = None
    write_s: float = 0.0  # how long its writes have lately taken, if they were slow
    sent_s: float = 0.0  # by its own steady clock
    echoes: dict[str, float] = {}  # the `sent_s` of the latest ping that it has read from each
    openings: tuple[SlotMark, ...] = ()  # of each incarnation in its history
    restarts: bool = False  # it has met damage, and starts again once the rest can do without it


Body = (
    Prepare | Promise | Accept | Accepted | Refusal | Chosen
    | WantValues | Values | WantReport | StateReport | ReadQuery | ReadAnswer
    | RollCall | Missing | Notice | PeerPing
)  # fmt: skip


class Envelope(Struct, frozen=True, array_like=True, gc=False, tag="ledger"):
    members: Members
    lives: Lives
    count: int  # how many slots the sender knows to be decided, from slot 0 with no gap
    digest: bytes  # of those values
    body: Body
    origin: bytes = b""  # the digest of the first value, if the sender knows it


class Write(Struct, frozen=True, gc=False):
    """An effect: append these to the ledger's log, sync it, and report back. One at a time."""

    records: tuple[bytes, ...]
    volumes: tuple[Volume, ...] = ()  # store these first; the records then replace the whole log


class Recall(Struct, frozen=True, gc=False):
    """An effect: read the volume that has this slot, from there on, and call `on_recalled`."""

    peer: str
    slot: int
