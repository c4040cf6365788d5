"""What real ranks say to each other outside Gloo. Every message passes the receiver's fence."""

from msgspec import Struct

from firstfault.job.view import View
from firstfault.rank.agreement import Ballot, Claim
from firstfault.rank.fence import Sender

Value = bytes | Ballot | frozenset[Claim]


class _Message(Struct, frozen=True, array_like=True, tag=True):
    sender: Sender


class Part(_Message, frozen=True):
    """A part of a vote or a regroup, or a key that Gloo needs to connect a group."""

    view: int
    channel: str
    key: str
    value: Value


class News(_Message, frozen=True):
    view: View


class Follow(_Message, frozen=True):
    """Asks a donor to make up a transfer of everything after `step`, and send its first piece."""

    ticket: int
    step: int  # below 0 for a whole copy
    patient: bool  # answer only when there is something new


class Accepted(_Message, frozen=True):
    """The donor is making up the transfer, which can take as long as copying the state."""

    ticket: int


class More(_Message, frozen=True):
    ticket: int
    offset: int


class Piece(_Message, frozen=True):
    ticket: int
    offset: int
    total: int
    data: bytes


class Check(_Message, frozen=True):
    """Tries a path that was blocked, before its sender asks to train again."""


class Checked(_Message, frozen=True):
    pass


class Transfer(Struct, frozen=True):
    """What the pieces add up to."""

    step: int
    tag: int
    word: View | None  # the view that waits for the follower at this step
    state: bytes | None  # a whole copy, or else:
    updates: list[bytes]
    digest: str  # of the state that results


Message = Part | News | Follow | Accepted | More | Piece | Check | Checked
