"""What the processes of one coordinator say to each other."""

from typing import Literal

from msgspec import Raw, Struct

from firstfault.coordinator.decider.live import Live
from firstfault.evidence.batch import Batch
from firstfault.ledger.status import Quorum
from firstfault.recovery.records import Request
from firstfault.wire.members import Members
from firstfault.wire.messages import Heartbeat

Outcome = Literal["done", "refused", "no_quorum"]


class FromHosts(Struct, frozen=True, array_like=True, gc=False, tag=True):
    """From a front: what hosts have sent, each with the name that its connection proved."""

    messages: list[tuple[str, Heartbeat | Batch]]
    read_to_s: float  # on the machine's clock: all that arrived before this is now passed on; or 0


class FrontStatus(Struct, frozen=True, array_like=True, tag=True):
    hosts: int
    refusals: int


class Tell(Struct, frozen=True, array_like=True, gc=False):
    hosts: tuple[str, ...]
    message: Raw
    can_wait: bool


class ToHosts(Struct, frozen=True, array_like=True, gc=False, tag=True):
    """To a front: messages for hosts."""

    tells: list[Tell]


class Disconnect(Struct, frozen=True, array_like=True, tag=True):
    """To a front: end this host's connection."""

    host: str
    reason: str


class Grant(Struct, frozen=True):
    """To a gateway: whether it may acknowledge, and the lives that its acks are to carry."""

    caught_up: bool
    lives: dict[str, int]
    members: Members
    waived: tuple[str, ...] = ()  # the coordinators that an operator's `recover` did without


class StoreStatus(Struct, frozen=True, kw_only=True):
    """The urgent lane, or one gateway. Counts are since the process started."""

    folder: str
    size_bytes: int = 0
    limit_bytes: int = 0
    trouble: str = ""  # why nothing is being stored, if so
    stored_events: int = 0
    is_whole: bool | None = None  # neither new nor damaged, or repaired since; None until read
    streams: int = 0  # one for each post that is kept, and each life of an agent
    missing_events: int = 0  # known to be at a peer and not yet here, so reads here lack them
    deferred_batches: int = 0  # left for their agents to send again
    hosts: int = 0  # connected now
    refusals: int = 0  # connections ended for a bad frame or a forbidden message
    unrepaired: tuple[str, ...] = ()  # coordinators that may lack acknowledged events of this share
    covered: str | None = None  # by a gateway: the excused coordinator that a majority covers for
    settled: int | None = None  # by a gateway: the list of coordinators, once a majority has
    lives: dict[str, int] = {}  # by a gateway: those that all this is about
    lacks: tuple[str, ...] = ()  # by a gateway that is not repaired: the peers yet to be copied
    unheard: tuple[str, ...] = ()  # by a gateway: the peers whose own gateways it does not hear


class CoordinatorStatus(Struct, frozen=True):
    name: str
    live: Live
    quorum: Quorum
    stores: tuple[StoreStatus, ...]  # the urgent lane first
    members: Members = Members(())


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
