"""One lane of the evidence store, as a pure core.

- A batch is known by its stream and its first seq, so a resend is stored once.
- A batch is acknowledged only once it is synced, and only while the coordinator is caught up.
  An ack carries the lives that are known when it is sent, not when its batch arrived.
- One write is in flight at a time. All that arrives meanwhile shares the next sync.
- When the disk is slow, full or failing, new batches are dropped unacknowledged, and their agents
  send them again. Nothing that was acknowledged is ever shed.
- A lane at its retention limit still takes a little of each host's records of faults, so that no
  amount of other evidence keeps one out. It also has a reserve for hosts that did not fill it.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from math import inf

from firstfault.effects import Now, Send
from firstfault.evidence.batch import BadBatch, Batch, check_header, unseal
from firstfault.evidence.events import Lane
from firstfault.store.census import Census
from firstfault.store.gaps import GapFiller
from firstfault.store.holdings import Holdings, Inventory
from firstfault.store.messages import (
    Confirm,
    Enquiry,
    FetchPage,
    Fill,
    Have,
    Listing,
    LoadPage,
    Reading,
    Store,
    StoreMessage,
    WantListing,
)
from firstfault.wire.messages import Ack

__all__ = ["Effect", "EvidenceStore", "LoadPage", "Store"]

MAX_QUEUED_BYTES = 32 << 20
MAX_OWED_ACKS = 1 << 18
BATCH_OVERHEAD_BYTES = 400  # what a queued batch takes in memory, beyond its payload and kinds
KIND_OVERHEAD_BYTES = 100
FAULT_ALLOWANCE_BYTES = 64 << 10  # while the lane is full: for each host and each kind

Effect = Send | Store | LoadPage
_Key = tuple[str, int, int]  # host, incarnation, first
_Owed = dict[tuple[str, int], list[int]]  # (sender, incarnation) -> firsts


class EvidenceStore:
    def __init__(self, lane: Lane, peers: tuple[str, ...], held: Holdings) -> None:
        self.lane = lane
        self.held = held  # synced
        self._lives: dict[str, int] = {}
        self.members = 0  # the number of the list of coordinators that its acks count under
        self._listed = 0  # that list's digest
        self.serving = self._has_given_up = False
        self.full = False  # agents' new batches are refused; what peers hold is still fetched
        self.has_reserve_for: Callable[[str], bool] = lambda host: False  # though it is full
        self.hear_clock: Callable[[str, Reading], None] = lambda peer, reading: None
        self.on_forget: Callable[[Holdings], None] = lambda expired: None
        self.stored_events = 0  # since this start
        self.deferred_batches = 0  # dropped unacknowledged
        self.gaps = GapFiller(lane, peers, held)
        self.is_repaired: Callable[[], bool] = lambda: True  # once it serves, in the urgent lane
        self._peers, self._census, self._stored_batches = peers, Census(self.gaps), 0
        self._queued: list[Batch] = []
        self._queued_bytes = 0
        self._writing: tuple[Batch, ...] = ()
        self._senders: dict[_Key, str] = {}  # of queued and writing batches; "" if from a peer
        self._fetched = 0  # how many of the queued are from peers
        self._owed: _Owed = {}
        self._owed_count = 0
        self._now_s = 0.0
        self._past_limit_bytes = Counter[tuple[str, str]]()  # by host and kind of fault

    @property
    def wake_at(self) -> float:
        return self.gaps.wake_at

    @property
    def lives(self) -> dict[str, int]:
        return self._lives

    @lives.setter
    def lives(self, lives: dict[str, int]) -> None:
        for peer in (name for name, life in self._lives.items() if lives.get(name) != life):
            self.gaps.on_new_life(peer)
            self._census.on_new_life(peer)
        self._lives = lives

    def set_serving(self, serving: bool) -> list[Effect]:
        self.serving = serving and not self._has_given_up
        return self._pay()

    def give_up(self) -> None:
        """Its disk has lost some of `held`, so this process acknowledges and confirms no more."""
        self.serving, self._has_given_up = False, True

    def set_peers(self, peers: tuple[str, ...], members: int, listed: int = 0) -> None:
        self._peers, self.members, self._listed = peers, members, listed
        self.gaps.set_peers(peers)

    def knows(self, batch: Batch) -> bool:
        """Whether it is synced, or on its way to the disk."""
        key = (batch.host, batch.incarnation, batch.first)
        return key in self._senders or self.held.covers(batch)

    def on_batch(self, sender: str, batch: Batch) -> list[Effect]:
        """Raises BadBatch for a header that cannot be right."""
        check_header(batch, self.lane)
        if self.held.covers(batch):
            self._owe(sender, batch)
            return self._pay()
        key = (batch.host, batch.incarnation, batch.first)
        if key in self._senders:
            self._senders[key] = sender
        elif self._has_room_for(batch) and self._queued_bytes < MAX_QUEUED_BYTES:
            self._enqueue(key, sender, batch)
        else:
            self.deferred_batches += 1
        return [] if self._writing else self._write()

    def on_enquiry(self, sender: str, enquiry: Enquiry) -> list[Effect]:
        """No answer comes before it has caught up, nor while the batch is written."""
        header = enquiry.header
        is_held = self.held.covers(header)
        self.gaps.on_repeated(header)
        if not self.serving or (self.knows(header) and not is_held):
            return []
        firsts = (header.first,) if is_held else ()
        return [Send(sender, self._ack(header.incarnation, firsts))]

    def on_confirm(self, sender: str, ask: Confirm, now: Now) -> list[Effect]:
        return [*self._census.begin(sender, ask, self._peers, now.mono_s), *self._confirm()]

    def _confirm(self) -> list[Send]:
        return self._census.review() if self.serving and self.is_repaired() else []

    def _listing(self, ask: WantListing) -> Listing:
        count = self._stored_batches
        grown = len(self.held) if ask.since is None else max(0, count - ask.since)
        inventory = self.held.latest(grown) if self.serving and self.is_repaired() else None
        return Listing(self.lane, ask.ticket, ask.since, count, inventory, self.lives)

    def on_stored(self, ok: bool) -> list[Effect]:
        written, self._writing = self._writing, ()
        for batch in written:
            sender = self._senders.pop((batch.host, batch.incarnation, batch.first))
            if ok:
                self.held.add(batch)
                self.stored_events += batch.count
                self._stored_batches += 1
                if self.full and (kind := _fault_kind(batch)):
                    self._past_limit_bytes[batch.host, kind] += _size_bytes(batch)
                if sender:
                    self._owe(sender, batch)
        effects = self._pay()
        if not ok:
            self.deferred_batches += len(written)
            self.gaps.on_lost(self._now_s)
        else:
            self.gaps.on_changed()
            effects += self._confirm()
            if not self._fetched:
                effects += self.gaps.on_settled(self._now_s)
        return self._write() + effects

    def heeds(self, peer: str, message: StoreMessage) -> bool:
        """Only a life that the ledger knows is believed. Any other may have any disk."""
        if isinstance(message, FetchPage | WantListing):
            return True
        return message.lives.get(peer) == self.lives.get(peer)

    def on_message(self, peer: str, message: StoreMessage, now: Now) -> list[Effect]:
        self._now_s = now.mono_s
        if isinstance(message, Have | FetchPage | Fill) and message.clock:
            self.hear_clock(peer, message.clock)
        match message:
            case _ if not self.heeds(peer, message):
                return []
            case Have():
                self.gaps.on_have(peer, message, now)
                return []
            case FetchPage():
                return [LoadPage(self.lane, peer, message)]
            case WantListing():
                return [Send(peer, self._listing(message))]
            case Listing():
                self._census.on_listing(peer, message, now)
                return [*self._confirm()]
            case Fill():
                return self._on_fill(peer, message)

    def on_loaded(
        self, load: LoadPage, batches: Iterable[Batch], older: int | None
    ) -> list[Effect]:
        fetch = load.fetch
        found = tuple(filter(Holdings(fetch.wanted).covers, batches) if fetch.wanted else batches)
        clock = self.gaps.read_clock()
        fill = Fill(self.lane, fetch.began_s, fetch.page, older, found, self.lives, clock)
        return [Send(load.peer, fill)]

    def tick(self, now: Now) -> list[Effect]:
        self._now_s = now.mono_s
        return [*self.gaps.tick(now, self.lives)]

    def inventory(self) -> Inventory:
        return self.held.inventory()

    def chase(self, peer: str, inventory: Inventory, now: Now) -> list[Effect]:
        """Fetches at once whatever of a peer's inventory is missing here."""
        self._now_s = now.mono_s
        return [*self.gaps.chase(peer, inventory, now)]

    def covers(self, inventory: Inventory) -> bool:
        """Whether all of it is synced here, but for what retention has dropped at either end."""
        return self.gaps.covers(inventory)

    def forget(self, expired: Holdings, keep_s: float = inf) -> None:
        self.held.discard(expired)
        self.on_forget(expired)
        self.gaps.on_expired(expired, keep_s, self._now_s)
        if expired.posts:  # a peer may have listed a later post while this one stood for it
            self._census.start_over()

    def _on_fill(self, peer: str, fill: Fill) -> list[Effect]:
        if self._fetched and self._queued_bytes >= MAX_QUEUED_BYTES:
            return []  # as if it were lost on the way
        self.gaps.on_fill(peer, fill)
        unsynced = list(filter(self.gaps.wants, fill.batches))
        for batch in unsynced:
            if (key := (batch.host, batch.incarnation, batch.first)) not in self._senders:
                self._enqueue(key, "", batch)
        if self._queued:
            self._fetched += len(unsynced)
        if not self._writing and not self._queued:
            return [*self.gaps.on_settled(self._now_s)]
        return [] if self._writing else self._write()

    def _enqueue(self, key: _Key, sender: str, batch: Batch) -> None:
        self._senders[key] = sender
        self._queued.append(batch)
        self._queued_bytes += _size_bytes(batch)

    def _has_room_for(self, batch: Batch) -> bool:
        if not self.full:
            self._past_limit_bytes.clear()
            return True
        if self.has_reserve_for(batch.host):
            return True
        kind = _fault_kind(batch)
        return bool(kind) and self._past_limit_bytes[batch.host, kind] < FAULT_ALLOWANCE_BYTES

    def _write(self) -> list[Effect]:
        if not self._queued:
            return []
        self._writing, self._queued = tuple(self._queued), []
        self._queued_bytes = self._fetched = 0
        return [Store(self.lane, self._writing)]

    def _owe(self, sender: str, batch: Batch) -> None:
        if self._owed_count < MAX_OWED_ACKS:
            self._owed.setdefault((sender, batch.incarnation), []).append(batch.first)
            self._owed_count += 1

    def _ack(self, incarnation: int, firsts: tuple[int, ...]) -> Ack:
        return Ack(incarnation, self.lane, firsts, self.lives, self.members, self._listed)

    def _pay(self) -> list[Effect]:
        if not self.serving:
            return []
        owed, self._owed, self._owed_count = self._owed, {}, 0
        return [
            Send(sender, self._ack(incarnation, tuple(firsts)))
            for (sender, incarnation), firsts in owed.items()
        ]


def _size_bytes(batch: Batch) -> int:
    return len(batch.payload) + BATCH_OVERHEAD_BYTES + KIND_OVERHEAD_BYTES * len(batch.kinds)


def _fault_kind(batch: Batch) -> str:
    """Fatal records are counted apart, so that no number of crashes keeps one out."""
    try:
        events = unseal(batch) if batch.lane == "urgent" else []
    except BadBatch:
        return ""
    if any(event.is_fatal_record for event in events):
        return "record"
    return "other" if any(event.fault for event in events) else ""
