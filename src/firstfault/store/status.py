"""What a store says of itself, to its coordinator and to operators."""

from msgspec import Struct


class StoreStatus(Struct, frozen=True, kw_only=True):
    """The urgent lane, or one gateway. Counts are since the process started."""

    folder: str
    size_bytes: int = 0
    limit_bytes: int = 0
    trouble: str = ""  # why nothing is being stored, if so
    damage: str = ""  # what its files have lost since the start, which only a start repairs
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
