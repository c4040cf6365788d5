"""What the processes of one coordinator say to each other."""

from collections.abc import Iterator
from itertools import chain, repeat
from typing import Literal

from msgspec import Raw, Struct

from firstfault.evidence.batch import Batch
from firstfault.ledger.status import Quorum
from firstfault.records import Request
from firstfault.report.live import Live
from firstfault.store.holdings import Inventory
from firstfault.store.status import StoreStatus
from firstfault.wire.arrivals import UNKNOWN, Arrival
from firstfault.wire.members import Members
from firstfault.wire.messages import Heartbeat
from firstfault.wire.repeats import Repeats
from firstfault.wire.trust import Holders

Outcome = Literal["done", "refused", "no_quorum"]


class FromHosts(Struct, frozen=True, array_like=True, gc=False, tag=True):
    """From a front: what hosts have sent, each with the name that its connection proved."""

    messages: list[tuple[str, Heartbeat | Batch]]
    read_to_s: float  # on the machine's clock: all that arrived before this is now passed on; or 0
    repeats: Repeats
    arrivals: list[Arrival] = []  # of so many reports, with which `messages` ends
    faults_to_s: float = 0.0  # as `read_to_s`, for the faults' own records alone

    def each(self) -> Iterator[tuple[str, Heartbeat | Batch, Arrival]]:
        arrivals = chain(repeat(UNKNOWN, len(self.messages) - len(self.arrivals)), self.arrivals)
        return ((*both, arrival) for both, arrival in zip(self.messages, arrivals, strict=True))


class FrontStatus(Struct, frozen=True, array_like=True, tag=True):
    hosts: int
    refusals: int
    credentials: tuple[Holders, ...] = ()  # of its hosts, and of those that it has to refuse


class Tell(Struct, frozen=True, array_like=True, gc=False):
    hosts: tuple[str, ...]
    message: Raw


class ToHosts(Struct, frozen=True, array_like=True, gc=False, tag=True):
    """To a front: messages for hosts."""

    tells: list[Tell]


class Disconnect(Struct, frozen=True, array_like=True, tag=True):
    """To a front: end this host's connection."""

    host: str
    reason: str


class ToKeep(Struct, frozen=True, array_like=True, gc=False):
    """From a front to the keeper. Each batch came from its own host."""

    batches: list[Batch]
    unseen: list[Batch]  # these the front has no room to pass on to the decider


class Acks(Struct, frozen=True, array_like=True, gc=False):
    """From the keeper to a front."""

    frames: list[tuple[str, bytes]]  # each with its host


class Kept(Struct, frozen=True, array_like=True, tag=True):
    """From the keeper to the deciding process."""

    status: StoreStatus
    expired: Inventory | None  # since the last
    unseen_from: int | None  # this segment and any later one may hold what no front passed on


class Relay(Struct, frozen=True, array_like=True, gc=False, tag=True):
    """From the keeper, for a peer or an API process."""

    to: str
    data: bytes  # a frame


class Grant(Struct, frozen=True):
    """To a gateway: whether it may acknowledge, and the lives that its acks are to carry."""

    caught_up: bool
    lives: dict[str, int]
    members: Members
    waived: tuple[str, ...] = ()  # the coordinators that an operator's `recover` did without


class CoordinatorStatus(Struct, frozen=True):
    name: str
    live: Live
    quorum: Quorum
    stores: tuple[StoreStatus, ...]  # the urgent lane first
    members: Members = Members(())
    notes: tuple[str, ...] = ()  # of the API's own process


class _Call(Struct, frozen=True, tag=True):
    pass


class Look(_Call, frozen=True):
    pass


class Entries(_Call, frozen=True):
    since: int


class Barrier(_Call, frozen=True):
    pass


class Submit(_Call, frozen=True):
    request: Request
    request_id: str
    actor: str


class Recover(_Call, frozen=True):
    actor: str
    request_id: str
    absent_lost: bool


Call = Look | Entries | Barrier | Submit | Recover


class Question(Struct, frozen=True):
    """From the API process. Each gets one Answer, after `wait_s` at the latest."""

    number: int
    call: Call
    wait_s: float


class CallResult(Struct, frozen=True):
    number: int
    outcome: Outcome
    value: Raw  # the result if done, else the reason
