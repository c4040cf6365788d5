"""What ledger members say to each other, and what they ask of their disks."""

from typing import NamedTuple

from msgspec import Struct

from firstfault.wire.lives import Lives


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


class Want(_Body, frozen=True):
    """Asks for the values that follow the envelope's count."""


class Values(_Body, frozen=True):
    first: int
    values: tuple[bytes, ...]


class Hello(_Body, frozen=True):
    """A member has started, and cannot trust its disk; or it is to cover for an excused one."""


class Report(_Body, frozen=True):
    """Answers a hello with all that the new life may have forgotten."""

    caught_up: bool
    votes: tuple[tuple[int, Vote], ...]  # by slot, for those not yet decided
    inventory: bytes  # of the urgent evidence, which the ledger does not look into
    covers: int = 0  # the excusal that the sender covers, if any


class Query(_Body, frozen=True):
    ticket: int


class Answer(_Body, frozen=True):
    ticket: int
    frontier: int  # the sender has accepted nothing in this slot or beyond


class Ping(_Body, frozen=True):
    caught_up: bool
    proposing: bool = False  # in the slot that the envelope's count names
    trouble: str = ""  # why it cannot vote although it is up
    waiver: Lives | None = None  # an operator let these lives catch up from each other alone
    covers: int = 0
    misses: tuple[str, ...] = ()  # the members that it has not heard for long enough to excuse


Body = (
    Prepare | Promise | Accept | Accepted | Refusal | Chosen
    | Want | Values | Hello | Report | Query | Answer | Ping
)  # fmt: skip


class Envelope(Struct, frozen=True, array_like=True, gc=False, tag="ledger"):
    lives: Lives
    count: int  # how many slots the sender knows to be decided, from slot 0 with no gap
    digest: bytes  # of the member list and those values
    body: Body


class Write(Struct, frozen=True, gc=False):
    """An effect: append these to the ledger's log, sync it, and report back. One at a time."""

    records: tuple[bytes, ...]
