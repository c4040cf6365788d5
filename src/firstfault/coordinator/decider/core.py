"""The pure core that turns heartbeats and urgent evidence into records, and records into orders.

Every coordinator runs one. It keeps at most one draft record, always decided from the state
after the latest chosen slot, so a proposer that loses a slot decides afresh.
"""

from collections import deque
from functools import partial
from math import inf

from msgspec.structs import replace

from firstfault.attribution.bundle import Bundle
from firstfault.attribution.case import Case
from firstfault.attribution.rules import examine
from firstfault.attribution.stall_clock import StallClock
from firstfault.coordinator.decider.bookkeeper import Bookkeeper
from firstfault.coordinator.decider.docket import Docket
from firstfault.coordinator.decider.inquiry import (
    FEW_HOSTS,
    PRIME_SUSPECTS,
    REPORT_EVERY_S,
    Inquiry,
)
from firstfault.coordinator.decider.live import Live, Suspect
from firstfault.coordinator.decider.orders import Dispatcher
from firstfault.coordinator.decider.silences import Silences
from firstfault.coordinator.decider.stopwatch import Stopwatch
from firstfault.effects import Broadcast, Now, Send
from firstfault.evidence.batch import Batch, unseal
from firstfault.job.spec import Job
from firstfault.recovery import records, returns
from firstfault.recovery.ending import Ending
from firstfault.recovery.fatal_records import FatalRecords
from firstfault.recovery.incidents import Incidents
from firstfault.recovery.laggards import Laggards
from firstfault.recovery.records import Entry, Record, Request
from firstfault.recovery.requests import Refused, resolve
from firstfault.recovery.roster import Roster
from firstfault.recovery.sit_out import SitOuts
from firstfault.recovery.state import JobState
from firstfault.recovery.upkeep import Upkeep
from firstfault.wire.messages import Heartbeat, Unheard

__all__ = ["Decider", "Refused"]

GATHER_S = 0.02  # after telling evidence, for faults of the same instant and the first symptoms
ANSWERS_S = 0.04  # after a fault's record, for its neighbours' positions, which make its chain
REST_FACTOR = 3  # after a run of the rules, they rest this many times as long as it took
TURN_S = 0.08  # each coordinator proposes this long after the one before it
DRAFT_KEEPS_S = 0.4  # the rules rest this long while a draft goes through the ledger
MANY_HOSTS = 32
MAX_REQUESTS = 1000
MAX_EARLY_BATCHES = 1 << 16  # that name a ledger, and come before this one has a first entry

Effects = list[Send | Broadcast]


class Decider:
    def __init__(self, name: str, coordinators: tuple[str, ...], job: Job | None, now: Now) -> None:
        self.name = name
        self.state = JobState()
        self.active = False
        self.wake_at = now.mono_s
        self._peers = tuple(peer for peer in coordinators if peer != name)
        self._roster = Roster(name, len(coordinators), now.mono_s)
        self._docket = Docket(self.state, self._roster)
        self._inquiry = Inquiry(self.state, self._docket)
        self._incidents = Incidents(self.state, self._roster)
        self._fatal_records = FatalRecords(self.state)
        self._ending = Ending(self.state, self._roster)
        self._sit_outs = SitOuts(self.state, self._roster)
        self._laggards = Laggards(self.state, self._roster)
        self._upkeep = Upkeep(self.state, self._roster, job)
        self._dispatcher = Dispatcher(self.state, coordinators.index(name) / len(coordinators))
        self._stopwatch = Stopwatch()
        self._bookkeeper = Bookkeeper(self.state)
        self._case: Case | None = None
        self._early: deque[Batch] = deque(maxlen=MAX_EARLY_BATCHES)
        self._suspected: set[str] = set()
        self._draft: Entry | None = None
        self._draft_since_s = inf
        self._think_at_s = now.mono_s
        self._rested_at_s = self._least_rest_s = self._gathered_at_s = now.mono_s
        self._stall = StallClock()
        self._silences = Silences(self.state, self._roster, self._docket)
        self._told_peers_at_s = -inf
        self._requests: dict[str, tuple[Request, str]] = {}
        self._refusals: dict[str, Refused] = {}

    def on_heartbeat(self, host: str, beat: Heartbeat, now: Now) -> Effects:
        state, now_s = self.state, now.mono_s
        if beat.ledger not in (0, state.ledger):  # its generations and steps are another job's
            beat = replace(beat, duties=(), checkpoint=None)
        self._silences.forget(host)
        previous = self._roster.hear(host, beat, state.view.lineage, now_s)
        if not self._roster.may_be_backlog(host, now_s):
            self._roster.motion.hear(beat, state.job, state.view, now_s)
        if previous is None or beat.reported != previous.reported or beat.reported == 0:
            self._docket.check_watermark(host, now_s)
        if previous is None or (
            beat.duties != previous.duties and _phases(beat) != _phases(previous)
        ):
            self._ending.hear(host, beat)
            self._think_by(now_s + GATHER_S)
        if beat.refusal and self._runs_this_generation(beat):
            self._ending.refusal = beat.refusal
            self._think_by(now_s)
        if beat.spare and host not in state.known:
            self._upkeep.volunteers[host] = None
        if self._sit_outs.hear(host, beat, now_s):
            self.wake_at = min(self.wake_at, self._sit_outs.wake_at)
        self._bookkeeper.hear(beat, now_s)
        if self._stopwatch.running:
            self._stopwatch.on_heartbeat(beat, now_s)
        return self._dispatcher.catch_up(host, beat, now_s) if self.active else []

    def on_batch(self, batch: Batch, now: Now) -> Effects:
        if self._docket.skips(batch):
            return []
        events = unseal(batch)
        if batch.ledger not in (0, self.state.ledger):
            if not self.state.slot:
                self._early.append(batch)
            return []
        effects: Effects = []
        if batch.telling:
            self._rested_at_s = min(self._rested_at_s, self._least_rest_s)
        for event in events:
            if event.snapshot or event.fault:
                self._stopwatch.on_event(event, now)
                self._fatal_records.add(event)
                self._dispatcher.hlc = max(self._dispatcher.hlc, event.hlc)
                first_fault = not self._docket.has_faults
                is_fault = self._docket.add(event, now.mono_s)
                if is_fault or self._is_prime_suspect(event.host):
                    self._rested_at_s = now.mono_s
                if is_fault and first_fault and self.active:
                    effects += self._inquiry.ask_neighbours(event.host)
                    self._gathered_at_s = now.mono_s + ANSWERS_S
                self._think_by(now.mono_s + GATHER_S)
        return effects

    def on_unheard(self, peer: str, unheard: Unheard, now: Now) -> Effects:
        self._roster.hear_peer(peer, unheard.silent_s, now.mono_s)
        return []

    def on_chosen(self, value: bytes, now: Now) -> Effects:
        state, roster, entry = self.state, self._roster, records.decode(value)
        before = state.view
        state.apply(entry)
        self._bookkeeper.apply(entry)
        self._laggards.apply(entry)
        self._requests.pop(entry.request_id, None)
        if state.view.lineage != before.lineage or isinstance(entry.record, records.Begin):
            roster.begin_lineage(state.job.timing)
            self._ending.begin_life()
            self._incidents.regrouped_at_step = None
        self._sit_outs.on_record(now.mono_s)
        if state.view is not before:
            self._docket.on_new_view()
        match entry.record:
            case records.Begin() | records.AddSpares():
                roster.expect(state.known, now.mono_s)
            case records.Regroup():
                self._incidents.regrouped_at_step = roster.step
            case records.Checkpointed():
                self._upkeep.checkpointed_at_s = now.mono_s
        if self.active and (plan := records.plan_of(entry.record)):
            view = state.view.number
            self._stopwatch.on_plan(plan.incidents, entry, state.slot, view, roster.step, now)
        self._draft, self._draft_since_s, self._case = None, inf, None
        self._rested_at_s = now.mono_s
        while self._early:
            self.on_batch(self._early.popleft(), now)
        self._think_by(now.mono_s + GATHER_S)  # the orders go out first
        hosts = list(roster.beats) if self.active else []
        return self._dispatcher.announce(entry.record, hosts, now.mono_s)

    def tick(self, now: Now) -> Effects:
        effects: Effects = []
        if now.mono_s >= self._sit_outs.wake_at:
            asks = self._sit_outs.look(now.mono_s)
            effects += asks if self.active else []
            if self._sit_outs.next_record():
                self._think_by(now.mono_s)
        self._think_at_s = max(self._think_at_s, self._gathered_at_s)
        effects += self._think(now) if now.mono_s >= self._think_at_s else []
        self.wake_at = min(self._think_at_s, self._sit_outs.wake_at)
        return effects

    def rest(self, worked_s: float, now: Now) -> None:
        """The shell says how long a tick took. Heartbeats that go unread look like silence."""
        self._rested_at_s = max(self._rested_at_s, now.mono_s + REST_FACTOR * worked_s)
        self._least_rest_s = max(self._least_rest_s, now.mono_s + worked_s)  # for a telling report
        self._think_at_s = max(self._think_at_s, self._rested_at_s)

    def proposal(self, now: Now, turn: int) -> bytes | None:
        if self._draft is None or not self.active:
            return None
        # An operator's request is known only here, so it waits for nobody.
        due_s = self._draft_since_s + (0.0 if self._draft.request_id else turn * TURN_S)
        if now.mono_s < due_s:
            self.wake_at = min(self.wake_at, due_s)
            return None
        pace = self._bookkeeper.pacer.pace(now)
        return records.encode(replace(self._draft, wall_ns=now.wall_ns, pace=pace))

    def request(self, request: Request, request_id: str, actor: str, now: Now) -> None:
        if request_id in self.state.requests:
            return
        if len(self._requests) + len(self._refusals) >= MAX_REQUESTS:
            raise Refused(f"{MAX_REQUESTS} requests are already waiting")
        self._resolve(request, now)
        self._requests[request_id] = request, actor
        self._think_by(now.mono_s)

    def outcome(self, request_id: str) -> int | Refused | None:
        if request_id in self.state.requests:
            return self.state.requests[request_id]
        return self._refusals.pop(request_id, None)

    def cancel(self, request_id: str) -> None:
        self._requests.pop(request_id, None)
        self._refusals.pop(request_id, None)
        if self._draft and self._draft.request_id == request_id:
            self._draft = None

    def live(self, now: Now) -> Live:
        roster, leads = self._roster, self._case.leads if self._case else []
        troubles = roster.checkpoint_troubles
        return Live(
            slot=self.state.slot,
            step=roster.step,
            waiting_for=self._incidents.waiting_for or self._upkeep.waiting_for,
            suspects=tuple(Suspect(lead.hosts, lead.because) for lead in leads if lead.hosts),
            stalled=tuple(host for host in self._docket.stalled if self._runs_ranks(host)),
            unheard_s=roster.overdue_s(now.mono_s),
            moving=roster.is_moving(now.mono_s),
            quiet_s=roster.motion.quiet_s(roster.timing, now.mono_s),
            blocked=self._incidents.blocked if self.state.held() else None,
            checkpoint_trouble=next((troubles[h] for h in troubles if h in self.state.places), ""),
            ready_spares=tuple(roster.supply(self.state, now).spares),
            slow=self._laggards.slow,
            phases=dict(roster.phases),
            refused=self._docket.refused + roster.refused,
            spent_s=self._stopwatch.spent_s,
            pace=self._bookkeeper.pacer.pace(now),
            step_times=self._bookkeeper.pacer.step_times(now),
        )

    def _runs_ranks(self, host: str) -> bool:
        state = self.state
        return state.running and not state.replicas_on([host]) <= set(state.view.parked)

    def _runs_this_generation(self, beat: Heartbeat) -> bool:
        return any(d.generation == self.state.view.generation(d.replica) for d in beat.duties)

    def _is_prime_suspect(self, host: str) -> bool:
        return len(self._suspected) <= PRIME_SUSPECTS and host in self._suspected

    def _think_by(self, at_s: float) -> None:
        at_s = max(at_s, self._rested_at_s)
        if self._draft is None or self._draft.request_id:
            self._think_at_s = min(self._think_at_s, at_s)
            self.wake_at = min(self.wake_at, at_s)

    def _think(self, now: Now) -> Effects:
        state, roster, now_s = self.state, self._roster, now.mono_s
        unheard_s = {
            host: silent_s
            for host, silent_s in roster.unheard_s(now_s).items()
            if host in state.places and state.running
        }
        case = self._case = self._examine(unheard_s, now_s)
        self._suspected = {host for lead in case.leads for host in lead.hosts} if case else set()
        unseen = self._unseen(case, unheard_s, now_s)
        returning = returns.candidates(state, roster, now_s)
        effects: Effects = [*self._inquiry.ask(case, unseen, returning, now_s)]
        if unheard_s and now_s - self._told_peers_at_s >= roster.timing.heartbeat_s / 2:
            effects.append(Broadcast(self._peers, Unheard(unheard_s)))
            self._told_peers_at_s = now_s
        self._laggards.look(now_s)
        informed = roster.has_heard_enough(state.known, now_s)
        self._draft = self._next_entry(case, now) if self.active and informed else None
        self._draft_since_s = min(self._draft_since_s, now_s) if self._draft else inf
        self._think_at_s = now_s + self._next_look_s(case)
        return effects

    def _next_look_s(self, case: Case | None) -> float:
        timing = self._roster.timing
        if self._draft:
            return min(DRAFT_KEEPS_S, 2 * timing.heartbeat_s)
        waits = [timing.heartbeat_s]
        if case and case.facts.faults and 0 < len(case.want_report) <= FEW_HOSTS:
            waits.append(REPORT_EVERY_S)
        silences = [silence.for_s for silence in case.facts.silences.values()] if case else []
        for deadline_s in (timing.settle_s, timing.stall_limit_s + timing.heartbeat_s):
            waits += [max(deadline_s - s, GATHER_S) for s in silences if s < deadline_s]
        return min(waits)

    def _unseen(self, case: Case | None, unheard_s: dict[str, float], now_s: float) -> list[str]:
        """Hosts whose reports are overdue, longest first."""
        # A relay makes more reports. When many hosts are late, the cause is more likely a
        # backlog, which those would feed. So then a majority must have missed them for a while.
        lagging, patience_s = self._docket.lagging_since_s, self._roster.patience_s
        if len(unheard_s) > MANY_HOSTS:
            silences = case.facts.silences if case else {}
            unheard_s = {host: silence.for_s for host, silence in silences.items()}
            patience_s = self._roster.timing.stall_limit_s / 2
        elif self._docket.stalled and len(lagging) <= MANY_HOSTS:
            unheard_s = {host: now_s - at_s for host, at_s in lagging.items()} | unheard_s
        late = [
            h for h, late_s in unheard_s.items() if late_s > patience_s and h in self.state.places
        ]
        return sorted(late, key=unheard_s.__getitem__, reverse=True)

    def _examine(self, unheard_s: dict[str, float], now_s: float) -> Case | None:
        state, roster, docket = self.state, self._roster, self._docket
        # With many reports on their way, the backlog may hold the one that explains the stall.
        behind = len(docket.lagging_since_s.keys() - unheard_s.keys()) > MANY_HOSTS
        stuck = docket.stalled and not behind and not roster.is_moving(now_s)
        stalled_s = self._stall.age_s(
            (state.view.regroup, roster.motion.moving_at_s) if stuck else None,
            (len(unheard_s), now_s if docket.lagging_since_s else 0.0),
            now_s,
        )
        if not state.running or (docket.quiet and not unheard_s):
            docket.ended_s([], now_s)
            return None
        events = docket.events(now_s)
        suspects = [state.aside.get(event.host) for event in events if event.fault]
        errors, loudest = max(
            ((b.errors, host) for host, b in roster.beats.items()), default=(0, "")
        )
        bundle = Bundle(
            job=state.job,
            views=tuple(state.views),
            events=tuple(events),
            silences=self._silences.describe(unheard_s, now_s),
            stalled_s=min(stalled_s, now_s - roster.listening_since_s),
            loudest=(loudest, errors) if errors else None,
            moving=roster.is_moving(now_s),
            ended_s=docket.ended_s(events, now_s),
            ruled=self._incidents.ruled(),
            precedents=self._incidents.precedents(events),
            refines=next((a.incident for a in suspects if a and a.standing == "suspect"), None),
        )
        return examine(bundle)

    def _next_entry(self, case: Case | None, now: Now) -> Entry | None:
        now_s = now.mono_s
        record: Record | None = self._fatal_records.next_record(now.wall_ns)
        if self.state.running and not record:  # what a finished job's processes do is no fault
            record = self._ending.end(now_s) or self._incidents.next_record(case, now)
            record = record or self._end_without_a_verdict(now)
            record = record or self._sit_outs.next_record()
        if case and isinstance(record, records.Ruling):
            spent_s = self._stopwatch.until_decided(case, record.verdict, now_s)
            record = replace(record, spent_s=spent_s)
        for request_id, (request, actor) in list(self._requests.items()) if not record else ():
            try:
                asked = self._with_closings(self._resolve(request, now), now)
                return Entry(
                    record=asked, by=self.name, wall_ns=0, actor=actor, request_id=request_id
                )
            except Refused as refusal:
                self._refusals[request_id] = refusal
                del self._requests[request_id]
        claimed = {host for claim in case.claims for host in claim.hosts} if case else set()
        record = record or self._fatal_records.next_note()
        record = record or self._upkeep.next_record(self._suspected | claimed, now)
        record = record or self._laggards.next_record(now) or self._bookkeeper.next_record(now)
        if record is None:
            return None
        return Entry(record=self._with_closings(record, now), by=self.name, wall_ns=0)

    def _end_without_a_verdict(self, now: Now) -> Record | None:
        if self._incidents.blocked:  # the job is held, for an operator
            return None
        unheard = not self.state.places.keys().isdisjoint(self._roster.overdue_s(now.mono_s))
        inquiring = bool(self._suspected or self._docket.lagging_since_s or unheard)
        planner = partial(self._incidents.planner, self._case, now)
        return self._ending.last_resort(planner, inquiring, now.mono_s)

    def _resolve(self, request: Request, now: Now) -> Record:
        planner = partial(self._incidents.planner, self._case, now)
        return resolve(request, self.state, self._roster, self._upkeep, planner, now.mono_s)

    def _with_closings(self, record: Record, now: Now) -> Record:
        if not isinstance(record, records.End):
            return record
        return replace(record, closings=self._incidents.last_closings(self._case, now))


def _phases(beat: Heartbeat) -> list[str]:
    return [duty.phase for duty in beat.duties]
