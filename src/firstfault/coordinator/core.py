"""One coordinator, pure: the ledger, the evidence store and the decider, wired together.

- A host speaks only for itself, and only coordinators speak the peer protocol.
- Until the ledger has caught up, which includes copying its sources' urgent evidence, nothing is
  acknowledged and the decider is inactive.
- The decider sees urgent batches on arrival, not once they are synced: a verdict carries its own
  evidence into the ledger.
- Every chosen value reaches the decider once, in slot order.
"""

import math
from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from firstfault.coordinator.decider.core import Decider
from firstfault.coordinator.decider.live import Live
from firstfault.coordinator.witness import Witness
from firstfault.effects import Broadcast, Now, Send
from firstfault.evidence.batch import BadBatch, Batch
from firstfault.evidence.events import Lane
from firstfault.job.spec import Job
from firstfault.ledger.core import Ledger
from firstfault.ledger.member import Member
from firstfault.ledger.messages import Envelope, Ping, Report, Write
from firstfault.ledger.status import Quorum
from firstfault.recovery import records
from firstfault.store.core import EvidenceStore, Load, Store
from firstfault.store.holdings import Holdings, Inventory
from firstfault.store.messages import Fetch, Fill, Have
from firstfault.wire.lives import Lives
from firstfault.wire.messages import Heartbeat, Unheard

FromHost = Heartbeat | Batch
FromPeer = Envelope | Have | Fetch | Fill | Unheard
Effect = Send | Broadcast | Write | Store | Load

LOST_RECORDS_RISK = (
    "The lost records stay lost, and later plans may contradict them. Restart the job afterwards."
)


class Forbidden(ValueError):
    """The sender may not say this."""


class _UrgentEvidence:
    """The urgent store, as the ledger sees it while catching up."""

    def __init__(self, store: EvidenceStore) -> None:
        self._store = store

    def inventory(self) -> bytes:
        return msgspec.msgpack.encode(self._store.inventory())

    def covers(self, inventory: bytes) -> bool:
        return self._store.covers(_decode_inventory(inventory))


def _decode_inventory(inventory: bytes) -> Inventory:
    return msgspec.msgpack.decode(inventory, type=Inventory)


class CoordinatorCore:
    def __init__(
        self,
        name: str,
        coordinators: tuple[str, ...],
        job: Job | None,
        now: Now,
        *,
        nonce: int,
        log: Sequence[bytes] = (),
        urgent: Iterable[Batch] = (),
        bulk: Iterable[Batch] | None = None,
        member: type[Member] = Member,
    ) -> None:
        """`log`, `urgent` and `bulk` are what the disk holds; `bulk` is None if gateways own it."""
        self.name = name
        self.peers = tuple(peer for peer in coordinators if peer != name)
        urgent = list(urgent)
        self.store = EvidenceStore("urgent", self.peers, Holdings.of(urgent))
        self.bulk = None if bulk is None else EvidenceStore("bulk", self.peers, Holdings.of(bulk))
        self._stores = [self.store] if self.bulk is None else [self.store, self.bulk]
        evidence = _UrgentEvidence(self.store)
        self.ledger = Ledger(name, coordinators, log, evidence, now, nonce, member)
        self.entries = self.ledger.chosen
        self.lives: Lives = {}
        self.caught_up = False
        self.decider = Decider(name, coordinators, job, now)
        self._witness = Witness()
        self._recovery: records.Entry | None = None  # an operator's `recover`, until recorded
        self._applied = 0
        self._apply_chosen(now)
        self._show_decider(urgent, now)

    @property
    def wake_at(self) -> float:
        wake_at = min(self.ledger.wake_at, self.decider.wake_at, self.store.wake_at)
        if self.bulk is not None:
            wake_at = min(wake_at, self.bulk.wake_at)
        return min(wake_at, self._witness.wake_at)

    def on_host(self, host: str, message: FromHost, now: Now) -> list[Effect]:
        """`host` is who the connection proved to be. Raises Forbidden or BadBatch."""
        if isinstance(message, Heartbeat):
            if self._witness.listening and message.slot > self._witness.slot:
                self._witness.hear(host, message.slot)
                self._activate(now)
            return [*self.decider.on_heartbeat(host, message, now)]
        if not isinstance(message, Batch):
            raise Forbidden(f"{host} is a host, and may not send {type(message).__name__}")
        if message.host != host:
            raise Forbidden(f"{host} may not send events for {message.host}")
        return self.post(host, message, now)

    def post(self, sender: str, batch: Batch, now: Now) -> list[Effect]:
        """Takes a batch from someone who may speak for its host. Raises Forbidden or BadBatch."""
        store = self._store_of(batch.lane)
        is_news = store is self.store and not store.knows(batch)
        seen = self.decider.on_batch(batch, now) if is_news else []
        return [*store.on_batch(sender, batch), *seen]

    def on_peer(self, peer: str, message: FromPeer, now: Now) -> list[Effect]:
        if peer not in self.peers:
            raise Forbidden(f"{peer} is not one of {self.name}'s fellow coordinators")
        if isinstance(message, Envelope):
            return self._on_ledger_message(peer, message, now)
        if isinstance(message, Unheard):
            return [*self.decider.on_unheard(peer, message, now)]
        if not isinstance(message, Have | Fetch | Fill):
            raise Forbidden(f"{peer} is a coordinator, and may not send {type(message).__name__}")
        store = self._store_of(message.lane)
        filled = message.batches if isinstance(message, Fill) and store is self.store else ()
        news = [batch for batch in filled if not store.knows(batch)]
        return [*store.on_message(peer, message, now), *self._show_decider(news, now)]

    def on_written(self, now: Now, error: str = "") -> list[Effect]:
        return self._follow(self.ledger.on_written(now, error), now)

    def on_stored(self, stored: Store, ok: bool, now: Now) -> list[Effect]:
        effects: list[Effect] = [*self._store_of(stored.lane).on_stored(ok)]
        if self.ledger.member.wants_reports:
            effects += self._follow(self.ledger.tick(now), now)
        return effects

    def on_loaded(
        self, load: Load, batches: Sequence[Batch], older: int | None, now: Now
    ) -> list[Effect]:
        return [*self._store_of(load.lane).on_loaded(load, batches, older)]

    def tick(self, now: Now) -> list[Effect]:
        effects: list[Effect] = []
        for store in self._stores:
            if now.mono_s >= store.wake_at:
                effects += store.tick(now)
        if now.mono_s >= self.decider.wake_at:
            effects += self.decider.tick(now)
        due = now.mono_s >= self.ledger.wake_at
        return effects + self._follow(self.ledger.tick(now) if due else [], now)

    def request(
        self, request: records.Request, request_id: str, actor: str, now: Now
    ) -> list[Effect]:
        """Raises Refused. Follow it with `decider.outcome(request_id)`."""
        self.decider.request(request, request_id, actor, now)
        return self._follow([], now)

    def read(self, now: Now) -> tuple[int, list[Effect]]:
        """Once the ticket `is_fresh`, `entries` holds all that any client had seen by this call."""
        ticket, effects = self.ledger.read(now)
        return ticket, self._follow(effects, now)

    def is_fresh(self, ticket: int) -> bool:
        return self.ledger.member.is_fresh(ticket) and not self._witness.missing(len(self.entries))

    def end_read(self, ticket: int) -> None:
        self.ledger.end_read(ticket)

    def recover(self, actor: str, now: Now) -> list[Effect]:
        """Goes on without absent coordinators or lost records. Raises CannotRecover."""
        quorum = self.quorum(now)
        effects = [] if quorum.risk == LOST_RECORDS_RISK else self.ledger.recover(now)
        self._recovery = records.Entry(
            record=records.Note("recover", f"An operator ran `recover`. {quorum.waiting_for}"),
            by=self.name,
            wall_ns=now.wall_ns,
            actor=actor,
            request_id=f"recover-{self.name}-{self.ledger.member.life:x}-{quorum.slot}",
        )
        return self._follow(effects, now)

    def quorum(self, now: Now) -> Quorum:
        quorum = self.ledger.quorum(now)
        if not (quorum.has_quorum and self.caught_up and self._witness.missing(quorum.slot)):
            return quorum
        return replace(
            quorum,
            has_quorum=False,
            proposer="",
            needs_recover=True,
            risk=LOST_RECORDS_RISK,
            waiting_for=(
                f"Verdicts and plans wait: {self._witness.host} has seen {self._witness.slot}"
                f" records, and the coordinators hold {quorum.slot}. Restore a coordinator's data"
                " directory, or run `firstfault recover`."
            ),
        )

    def live(self, now: Now) -> Live:
        live = self.decider.live(now)
        return replace(live, waiting_for=self.quorum(now).waiting_for or live.waiting_for)

    def _on_ledger_message(self, peer: str, envelope: Envelope, now: Now) -> list[Effect]:
        effects = self._follow(self.ledger.on_message(peer, envelope, now), now)
        source = self.ledger.member.source(peer)
        # Each ping renews the chase, which gives up if its peer is cut off for long.
        if isinstance(envelope.body, Report | Ping) and source and source.inventory is not None:
            effects += self.store.chase(peer, _decode_inventory(source.inventory), now)
        return effects

    def _follow(self, from_ledger: Sequence[Effect], now: Now) -> list[Effect]:
        """Passes on whatever the ledger has just learned, and proposes if there is cause to."""
        effects = [*from_ledger]
        member = self.ledger.member
        if self.lives is not member.memory.lives:
            self.lives = member.memory.lives
            for store in self._stores:
                store.lives = self.lives
        if self.caught_up != member.caught_up:
            self.caught_up = member.caught_up
            for store in self._stores:
                effects += store.set_serving(self.caught_up)
        effects += self._apply_chosen(now)
        was_active = self.decider.active
        self._activate(now)
        if self.decider.active and not was_active:
            effects += self.decider.tick(now)
        if self.ledger.may_propose(now) and (value := self._proposal(now)) is not None:
            effects += self.ledger.propose(value, now)
        return effects

    def _apply_chosen(self, now: Now) -> list[Effect]:
        effects: list[Effect] = []
        while self._applied < len(self.entries):
            self._applied += 1
            effects += self.decider.on_chosen(self.entries[self._applied - 1], now)
        return effects

    def _activate(self, now: Now) -> None:
        member = self.ledger.member
        if member.caught_up:
            self.decider.active = self._witness.allows(
                len(self.entries), member.rebuilt, now.mono_s
            )
        else:
            self.decider.active, self._witness.wake_at = False, math.inf

    def _proposal(self, now: Now) -> bytes | None:
        if entry := self._recovery:
            # The note also fills each lost slot, since agents ignore orders from a shorter ledger.
            recorded = entry.request_id in self.decider.state.requests
            if not recorded or self._witness.missing(len(self.entries)):
                return records.encode(entry)
            self._recovery = None
        return self.decider.proposal(now, self.ledger.turn(now)) if self.decider.active else None

    def _show_decider(self, batches: Iterable[Batch], now: Now) -> list[Effect]:
        effects: list[Effect] = []
        for batch in batches:
            with suppress(BadBatch):  # stored by a peer or an earlier life; no use as evidence
                effects += self.decider.on_batch(batch, now)
        return effects

    def _store_of(self, lane: Lane) -> EvidenceStore:
        if lane == "urgent":
            return self.store
        if self.bulk is None:
            raise Forbidden("bulk evidence goes to a gateway, not to the urgent port")
        return self.bulk
