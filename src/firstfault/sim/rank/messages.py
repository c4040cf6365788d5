"""Messages between simulated ranks."""

import msgspec
from msgspec import Struct

from firstfault.job.view import View
from firstfault.rank.agreement import Ballot, Claim
from firstfault.rank.fence import Sender

Value = int | Ballot | frozenset[Claim]


class _Message(Struct, frozen=True, array_like=True, gc=False, tag=True):
    sender: Sender


class Part(_Message, frozen=True):
    """A contribution to an operation, or its result on the way down a tree."""

    view: int
    channel: str
    seq: int
    value: Value


class News(_Message, frozen=True):
    """Carries a view to ranks that cannot hear a coordinator."""

    view: View


class Reset(_Message, frozen=True):
    """Stands for the sender's connections closing."""

    view: int


class Follow(_Message, frozen=True):
    """Asks a donor for everything after `step`."""

    host: str
    step: int  # below 0 for a whole copy
    patient: bool  # answer only when there is something new


class Updates(_Message, frozen=True):
    """A donor's answer: apply `gradients` to `state`, or else to the state at `since`."""

    since: int  # as asked
    state: int | None
    gradients: tuple[int, ...]
    step: int
    tag: int
    digest: int  # of the result
    word: View | None  # the view that waits for the follower at this step


class Check(_Message, frozen=True):
    """Tries a path both ways, before its sender asks to train again."""

    host: str


class Checked(_Message, frozen=True):
    pass


Message = Part | News | Reset | Follow | Updates | Check | Checked

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Message).decode
