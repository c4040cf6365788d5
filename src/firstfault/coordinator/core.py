"""One coordinator, pure: the ledger, the evidence store and the decider, wired together.

- A host speaks only for itself, and only coordinators speak the peer protocol.
- Until the ledger has caught up, which includes copying its sources' urgent evidence, nothing is
  acknowledged and the decider is inactive.
- The decider sees urgent batches on arrival, not once they are synced: a verdict carries its own
  evidence into the ledger.
- A store that another process keeps is only told of the ledger (see `keeping`).
- A request is not refused while a value that records it may still be chosen.
- Every chosen value reaches the decider once, in slot order, unless a snapshot stands for it.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.core import Decider, Refused
from firstfault.coordinator.keeping import (
    Covered,
    Errand,
    KeeperLink,
    Standing,
    ToKeeper,
    UrgentEvidence,
)
from firstfault.coordinator.membership import Membership, members_in
from firstfault.coordinator.orphans import Orphans, opens_incarnation
from firstfault.coordinator.replay import LedgerReplay
from firstfault.coordinator.rollback_check import RollbackCheck
from firstfault.coordinator.sifting import is_posted_before, sift
from firstfault.effects import Broadcast, Now, Send
from firstfault.evidence.batch import BadBatch, Batch, check_header
from firstfault.evidence.events import Lane
from firstfault.job.ledgers import renewed
from firstfault.job.spec import Job
from firstfault.ledger.chosen import Archived, Trimming, Volume
from firstfault.ledger.core import CannotRecover, Ledger
from firstfault.ledger.member import Member
from firstfault.ledger.messages import Envelope, PeerPing, Recall, StateReport, Write
from firstfault.ledger.snapshot import StateSnapshot
from firstfault.ledger.status import HOSTS_ARE_AHEAD, Quorum
from firstfault.report.live import Live
from firstfault.store.core import EvidenceStore, LoadPage, Store
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Fill, StoreMessage
from firstfault.wire.arrivals import UNKNOWN, Arrival
from firstfault.wire.lives import Lives
from firstfault.wire.members import Location, Members
from firstfault.wire.messages import Heartbeat, Orders, Unheard
from firstfault.wire.repeats import Repeats
from firstfault.wire.trust import Holders, describe_change, describe_conflict

FromHost = Heartbeat | Batch
FromPeer = Envelope | StoreMessage | Unheard
Effect = Send | Broadcast | Write | Recall | Store | LoadPage | ToKeeper

LOST_RECORDS_RISK = (
    "The lost records stay lost, with any eviction among them. A running job is"
    " ended, and `firstfault start` then resumes it from the latest checkpoint in its folder."
)
LOST_EVENTS_RISK = (
    "If a disk among the coordinators that are up is a snapshot or a former disk, log lines that"
    " only the absent ones still hold are lost. With intact disks nothing is lost."
)
GIVE_UP_WITHIN_S = 60.0  # of an operator's word. Records that are found lost later need another


class Forbidden(ValueError):
    """The sender may not say this."""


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
        locations: Mapping[str, Location] | None = None,
        release: str = "",
        trimming: Trimming | None = None,
        archived: Archived = lambda first, end: iter(()),
        snapshot: StateSnapshot | None = None,
        has_keeper: bool = False,
    ) -> None:
        """`log`, `urgent` and `bulk` are what the disk holds; `bulk` is None if gateways own it.

        If it `has_keeper`, that owns `urgent`, and has the hosts' batches from their fronts.
        With `trimming`, the ledger's earlier values are in volumes, which `archived` reads.
        """
        self.name = name
        self.members = Members(coordinators)
        self.peers = self.members.peers_of(name)
        self._ever_peers = set(self.peers)
        held, backlog = sift(urgent)
        self.store = None if has_keeper else EvidenceStore("urgent", self.peers, held)
        self.keeper = KeeperLink(held if has_keeper else Holdings())
        self.bulk = None if bulk is None else EvidenceStore("bulk", self.peers, Holdings.of(bulk))
        self._stores = [each for each in (self.store, self.bulk) if each]
        self._evidence = UrgentEvidence(self.store) if self.store else None
        self.ledger = Ledger(
            name, coordinators, log, self._evidence or self.keeper, now, nonce, member,
            locations=locations, members_in=members_in, trimming=trimming, release=release,
            opens_incarnation=opens_incarnation, archived=archived,
        )  # fmt: skip
        self.membership = Membership(self.ledger, (locations or {}).get(name))
        self.entries = self.ledger.chosen
        self.orphans = Orphans(name)
        self.lives: Lives = {}
        self.caught_up = False
        self.decider = Decider(name, coordinators, job, now)
        self.repair_lacks: dict[str, tuple[str, ...]] = {}  # each gateway's `StoreStatus.lacks`
        self.credentials: list[Holders] = []  # of every machine that it hears; its shell sets them
        self._rollback = RollbackCheck(file_has_job=job is not None)
        self.ledger.seen_by_hosts = lambda: self._rollback.furthest(self.decider.state.ledger)
        self._check: tuple[int, int] | None = None  # a read's ticket, and the slot that it tests
        self._recovery: records.Entry | None = None  # an operator's `recover`, until recorded
        self._refusals: dict[str, Refused] = {}  # by request id; they wait for the open slot
        self._may_give_up_until_s = -math.inf  # while that may leave lost records behind
        self.replay = LedgerReplay(self.entries, self.decider)
        self.replay.resume(snapshot, archived, now)
        self._follow_members()
        self.replay.advance(now)
        self._show_decider(backlog, now)

    @property
    def wake_at(self) -> float:
        wake_at = min(self.ledger.wake_at, self.decider.wake_at, self._rollback.wake_at)
        for store in self._stores:
            wake_at = min(wake_at, store.wake_at)
        return wake_at

    def on_host(
        self, host: str, message: FromHost, now: Now, arrival: Arrival = UNKNOWN
    ) -> list[Effect]:
        """`host` is who the connection proved to be. Raises Forbidden or BadBatch."""
        if isinstance(message, Heartbeat):
            return self._on_heartbeat(host, message, now)
        if not isinstance(message, Batch):
            raise Forbidden(f"{host} is a host, and may not send {type(message).__name__}")
        if message.host != host:
            raise Forbidden(f"{host} may not send events for {message.host}")
        return self.post(host, message, now, arrival)

    def on_repeats(self, run: Repeats, now: Now) -> tuple[list[tuple[str, bytes]], list[Effect]]:
        """Those that it returns are for `on_host`, once they have been decoded."""
        rest, orders = self.decider.on_repeats(run, now)
        return rest, [*orders] if orders and self.ledger.is_in_touch(now.mono_s) else []

    def _on_heartbeat(self, host: str, beat: Heartbeat, now: Now) -> list[Effect]:
        state = self.decider.state
        is_anothers = beat.ledger not in (0, state.ledger)
        if beat.slot > len(self.entries) or is_anothers or state.contradicts(beat):
            self._rollback.hear(host, beat)
            if not self._rollback.objects:
                self._activate(now)
        effects = self.decider.on_heartbeat(host, beat, now)
        # One that is cut off may hold a history that the rest have given up.
        if not effects or not self.ledger.is_in_touch(now.mono_s):
            return [each for each in effects if not isinstance(each.message, Orders)]
        # These orders take a host from its ledger, which only a quorum has the standing to do.
        return [] if is_anothers and not self.ledger.has_quorum(now.mono_s) else [*effects]

    def post(self, sender: str, batch: Batch, now: Now, arrival: Arrival = UNKNOWN) -> list[Effect]:
        """Takes a batch from someone who may speak for its host. Raises Forbidden or BadBatch."""
        if self._is_kept_apart(batch.lane):
            check_header(batch, "urgent")
            is_news = bool(self.keeper.unseen([batch]))
            seen = self.decider.on_batch(batch, now, arrival) if is_news else []
            is_from_front = sender == batch.host  # which has given it to the keeper
            return [*seen] if is_from_front else [self.to_keeper(sender, batch), *seen]
        store = self._store_of(batch.lane)
        is_news = store is self.store and not store.knows(batch)
        seen = self.decider.on_batch(batch, now, arrival) if is_news else []
        return [*store.on_batch(sender, batch), *seen]

    def on_peer(self, peer: str, message: FromPeer, now: Now) -> list[Effect]:
        if peer not in self._ever_peers:
            raise Forbidden(f"{peer} is not one of {self.name}'s fellow coordinators")
        if isinstance(message, Envelope):
            return self._on_ledger_message(peer, message, now)
        if peer not in self.peers:  # it may have been retired a moment ago
            return []
        if isinstance(message, Unheard):
            return [*self.decider.on_unheard(peer, message, now)]
        if not isinstance(message, StoreMessage):
            raise Forbidden(f"{peer} is a coordinator, and may not send {type(message).__name__}")
        if self._is_kept_apart(message.lane):
            effects: list[Effect] = [self.to_keeper(peer, message)]
            if isinstance(message, Fill) and message.lives.get(peer) == self.lives.get(peer):
                effects += self.on_kept(message.batches, now)
            return effects
        store = self._store_of(message.lane)
        if not store.heeds(peer, message):
            return []
        filled = message.batches if isinstance(message, Fill) and store is self.store else ()
        news = [batch for batch in filled if not store.knows(batch)]
        return [*store.on_message(peer, message, now), *self._show_decider(news, now)]

    def to_keeper(self, party: str = "", errand: Errand = None) -> ToKeeper:
        standing = Standing(self.caught_up, self.lives, self.members, self.peers)
        return self.keeper.errand(standing, party, errand)

    def on_kept(self, batches: Sequence[Batch], now: Now) -> list[Effect]:
        """Urgent batches that are stored here or at a peer, and that the decider may have seen."""
        return self._show_decider(self.keeper.unseen(batches), now)

    def on_covered(self, answer: Covered, now: Now) -> list[Effect]:
        self.keeper.on_covered(answer)
        return self._follow(self.ledger.tick(now), now)

    def on_written(self, now: Now, error: str = "") -> list[Effect]:
        return self._follow(self.ledger.on_written(now, error), now)

    def on_recalled(self, peer: str, volume: Volume, now: Now) -> list[Effect]:
        return self._follow(self.ledger.on_recalled(peer, volume, now), now)

    def on_stored(self, stored: Store, ok: bool, now: Now) -> list[Effect]:
        effects: list[Effect] = [*self._store_of(stored.lane).on_stored(ok)]
        if self.ledger.member.wants_reports:
            effects += self._follow(self.ledger.tick(now), now)
        return effects

    def on_loaded(
        self, load: LoadPage, batches: Sequence[Batch], older: int | None, now: Now
    ) -> list[Effect]:
        return [*self._store_of(load.lane).on_loaded(load, batches, older)]

    def look(self, now: Now) -> list[Effect]:
        """The part of `tick` that looks for replicas to drop, for a shell that times it."""
        asks = self.decider.look(now) if now.mono_s >= self.decider.wake_at else []
        return [*asks, *self._follow([], now)]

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
        """Raises Refused. Follow it with `outcome`."""
        self._refusals.pop(request_id, None)
        try:
            if isinstance(request, records.Coordinators):
                entry = records.Entry(
                    record=request, by=self.name, wall_ns=0, actor=actor, request_id=request_id
                )
                self.membership.request(entry, self.decider.state.known, now)
            else:
                self.decider.request(request, request_id, actor, now)
        except Refused as refusal:
            self.cancel(request_id)  # an earlier try may be waiting
            if self._withdraw(request_id):
                raise
            self._refusals[request_id] = refusal
        return self._follow([], now)

    def outcome(self, request_id: str) -> int | Refused | None:
        """The slot that records a request, why it was refused, or None while it waits."""
        outcome = self.decider.outcome(request_id)
        held = self.membership.refusals.pop(request_id, self._refusals.pop(request_id, None))
        if isinstance(outcome, int):
            return outcome
        if (refusal := outcome or held) and not self._withdraw(request_id):
            self._refusals[request_id] = refusal
            return None
        return refusal

    def cancel(self, request_id: str) -> None:
        self.membership.cancel(request_id)
        self.decider.cancel(request_id)
        self._refusals.pop(request_id, None)
        self._withdraw(request_id)

    def _withdraw(self, request_id: str) -> bool:
        return self.ledger.withdraw(lambda value: records.decode(value).request_id == request_id)

    def read(self, now: Now) -> tuple[int, list[Effect]]:
        """Once the ticket `is_fresh`, `entries` holds all that any client had seen by this call."""
        ticket, effects = self.ledger.read(now)
        return ticket, self._follow(effects, now)

    def is_fresh(self, ticket: int) -> bool:
        return self.ledger.member.is_fresh(ticket) and not self._rollback.objects

    def end_read(self, ticket: int) -> None:
        self.ledger.end_read(ticket)

    def recover(
        self, actor: str, request_id: str, now: Now, absent_lost: bool = False
    ) -> list[Effect]:
        """Goes on without absent coordinators or lost records. Raises CannotRecover."""
        if request_id in self.decider.state.requests:
            return []
        quorum = self.quorum(now)
        effects: list[Effect] = []
        may_give_up = absent_lost or all(each.state != "unreachable" for each in quorum.members)
        if quorum.risk == LOST_RECORDS_RISK:
            if not may_give_up:
                raise CannotRecover(HOSTS_ARE_AHEAD)
        elif quorum.has_quorum and quorum.needs_recover:  # only the gateways wait
            if (known_loss := self.ledger.known_loss(quorum.members)) and not absent_lost:
                raise CannotRecover(known_loss)
            effects += self.ledger.waive_absent(now)
        else:
            effects += self.ledger.recover(now, absent_lost)
        note = f"An operator ran `recover`. {quorum.waiting_for or quorum.warning}"
        self._may_give_up_until_s = now.mono_s + GIVE_UP_WITHIN_S if may_give_up else -math.inf
        self._recovery = records.Entry(
            record=records.Note("recover", note),
            by=self.name,
            wall_ns=now.wall_ns,
            actor=actor,
            request_id=request_id,
            opens_incarnation=True,
        )
        return self._follow(effects, now)

    def quorum(self, now: Now) -> Quorum:
        mixed, rollback = describe_conflict(self.credentials), self._rollback
        changing = "" if mixed else describe_change(self.credentials)
        quorum = self.ledger.quorum(now)
        quorum = replace(quorum, mixed_credentials=mixed, changing_credentials=changing)
        if not (quorum.has_quorum and self.caught_up):
            return quorum
        if not rollback.lost:
            return self._with_stuck_repair(quorum)
        lost = (
            f"{rollback.finding}. Restore a coordinator's latest data directory, or run"
            " `firstfault recover`."
        )
        quorum = replace(quorum, needs_recover=True, risk=LOST_RECORDS_RISK)
        if not rollback.objects:
            return replace(quorum, warning=f"A host ignores its orders: {lost}")
        return replace(
            quorum, has_quorum=False, proposer="", waiting_for=f"Verdicts and plans wait: {lost}"
        )

    def _with_stuck_repair(self, quorum: Quorum) -> Quorum:
        """The ledger can catch up through a cover that the gateways had yet to earn."""
        absent = [each.name for each in quorum.members if each.state == "unreachable"]
        if not any(lacks and set(lacks) <= set(absent) for lacks in self.repair_lacks.values()):
            return quorum
        known_loss = self.ledger.known_loss(quorum.members)
        otherwise = "" if known_loss else ", or run `firstfault recover`"
        warning = (
            f"{self.name} votes, but cannot be sure that it holds every acknowledged log line:"
            f" bring back {', '.join(absent)}{otherwise}."
        )
        risk = known_loss or LOST_EVENTS_RISK
        return replace(quorum, needs_recover=True, warning=warning, risk=risk)

    def live(self, now: Now) -> Live:
        live = self.decider.live(now)
        return replace(live, waiting_for=self.quorum(now).waiting_for or live.waiting_for)

    def _on_ledger_message(self, peer: str, envelope: Envelope, now: Now) -> list[Effect]:
        effects = self._follow(self.ledger.on_message(peer, envelope, now), now)
        if self._evidence is None:
            again = self._seek([peer], again=True) if isinstance(envelope.body, PeerPing) else []
            return [*map(self._by_way_of_keeper, effects), *again]
        source, renews = self.ledger.member.source(peer), StateReport | PeerPing
        if isinstance(envelope.body, renews) and source and source.inventory is not None:
            effects += self._evidence.chase(peer, source.inventory, now)
        return effects

    def _by_way_of_keeper(self, effect: Effect) -> Effect:
        match effect:
            case Broadcast((peer,), Envelope(body=StateReport()) as report):
                return self.to_keeper(peer, report)
        return effect

    def _seek(self, peers: Iterable[str], *, again: bool) -> list[Effect]:
        effects: list[Effect] = []
        for peer in peers:
            source = self.ledger.member.source(peer)
            inventory = source.inventory if source else None
            if inventory is not None and (seek := self.keeper.seek(inventory, again=again)):
                effects.append(self.to_keeper(peer, seek))
        return effects

    def _follow(self, from_ledger: Sequence[Effect], now: Now) -> list[Effect]:
        """Passes on whatever the ledger has just learned, and proposes if there is cause to."""
        effects = [*from_ledger]
        member = self.ledger.member
        self._follow_members()
        if self.lives is not member.memory.lives:
            self.lives = member.memory.lives
            self.keeper.on_new_lives()
            for store in self._stores:
                store.lives = self.lives
        if self.caught_up != member.caught_up:
            self.caught_up = member.caught_up
            for store in self._stores:
                effects += store.set_serving(self.caught_up)
        if self.store is None and member.wants_reports:
            effects += self._seek(self.peers, again=False)
        effects += self.replay.advance(now)
        was_active = self.decider.active
        self._activate(now)
        if self._rollback.ahead or self._check:
            effects += self._check_for_lost_records(now)
        if self.decider.active and not was_active:
            effects += self.decider.tick(now)
        if self.ledger.may_propose(now) and (value := self._proposal(now)) is not None:
            effects += self.ledger.propose(value, now)
        return effects

    def _follow_members(self) -> None:
        member = self.ledger.member
        if self.members is not member.members:
            self.members, self.peers = member.members, member.peers if member.is_member else ()
            self._ever_peers.update(member.peers)  # its shell lets all of those connect
            self.decider.set_coordinators(self.members.names)
            for store in self._stores:
                store.set_peers(self.peers, self.members.number, self.members.digest)

    def _activate(self, now: Now) -> None:
        member, state = self.ledger.member, self.decider.state
        if member.caught_up:
            self._rollback.compare(state, now.mono_s)
            self.decider.active = self._rollback.allows(member.rebuilt, now.mono_s)
        else:
            self.decider.active, self._rollback.wake_at = False, math.inf

    def _check_for_lost_records(self, now: Now) -> Sequence[Effect]:
        """An agent is ahead. A read tells whether the other coordinators are too."""
        if self._check:
            ticket, slot = self._check
            if self.ledger.member.is_fresh(ticket):
                self.ledger.end_read(ticket)
                self._check = None
                self._rollback.confirm(slot)
        elif (slot := self._rollback.to_confirm(now.mono_s)) and self.ledger.may_propose(now):
            ticket, effects = self.ledger.read(now)
            self._check = ticket, slot
            return effects
        return ()

    def _proposal(self, now: Now) -> bytes | None:
        state = self.decider.state
        if self._recovery and self._recovery.request_id in state.requests:
            self._recovery = None
        may_give_up = now.mono_s < self._may_give_up_until_s
        if (entry := self._recovery) and may_give_up and (lost := self._rollback.lost):
            end = records.End("failed", failure="the coordinators lost some of its records")
            record = end if state.running or not state.begun else entry.record
            # On empty disks this entry's time names the ledger, which agents must know for theirs.
            wall_ns = renewed(self._rollback.latest_ledger, now.wall_ns)
            return records.encode(replace(entry, record=record, wall_ns=wall_ns, lost=lost))
        if not self.decider.active or self._rollback.objects:
            return None
        if self._recovery:
            return records.encode(self._recovery)
        value = self.decider.proposal(now, self.ledger.turn(now))
        self.orphans.add(self.ledger.member.memory.orphans)
        value = value or self.membership.proposal(state.requests, now)
        return value or self.orphans.proposal(state.requests, now.wall_ns)

    def _show_decider(self, batches: Iterable[Batch], now: Now) -> list[Effect]:
        effects: list[Effect] = []
        state = self.decider.state
        for batch in batches:
            with suppress(BadBatch):  # stored by a peer or an earlier life; no use as evidence
                if not (state.renewals and is_posted_before(batch, state.ledger)):
                    effects += self.decider.on_batch(batch, now)
        return effects

    def _store_of(self, lane: Lane) -> EvidenceStore:
        if store := self.store if lane == "urgent" else self.bulk:
            return store
        raise Forbidden("bulk evidence goes to a gateway, not to the urgent port")

    def _is_kept_apart(self, lane: Lane) -> bool:
        return lane == "urgent" and self.store is None
