"""Puts the open evidence before the rules, and asks the hosts for what the rules still lack.

Each look builds a bundle afresh, so a verdict depends on nothing that its bundle does not hold.
"""

from functools import partial
from itertools import filterfalse
from math import inf

from msgspec.structs import replace

from firstfault.attribution import earlier
from firstfault.attribution.bundle import Bundle, Silence
from firstfault.attribution.case import Case
from firstfault.attribution.rules import examine
from firstfault.attribution.stall_clock import Patience, StallClocks
from firstfault.coordinator.decider.dates import Dates
from firstfault.coordinator.decider.departures import Departures
from firstfault.coordinator.decider.inquiry import (
    FEW_HOSTS,
    PRIME_SUSPECTS,
    REPORT_EVERY_S,
    Inquiry,
)
from firstfault.coordinator.decider.leavers import Leavers
from firstfault.coordinator.decider.open_evidence import OpenEvidence
from firstfault.coordinator.decider.pull import Pull
from firstfault.coordinator.decider.silences import Silences
from firstfault.effects import Now, Send
from firstfault.evidence.events import Event
from firstfault.job.view import View
from firstfault.observe.roster import Roster
from firstfault.records import Plan
from firstfault.recovery import returns
from firstfault.recovery.holds import hears_a_trainer
from firstfault.recovery.incidents import Incidents
from firstfault.recovery.placement import places_of
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies, being_checked
from firstfault.recovery.witnesses import witnesses
from firstfault.wire.messages import Heartbeat

GATHER_S = 0.02  # after telling evidence, for faults of the same instant and the first symptoms
MANY_HOSTS = 32  # when more than these are late at once, the cause is more likely our own backlog

_UNPROVED = ("suspect", "absent")  # a record of such a host sharpens the verdict that put it out


class Investigation:
    def __init__(
        self,
        state: JobState,
        roster: Roster,
        open_evidence: OpenEvidence,
        incidents: Incidents,
        supplies: Supplies,
    ) -> None:
        self._state, self._roster = state, roster
        self._open_evidence, self._incidents = open_evidence, incidents
        self._inquiry = Inquiry(state, open_evidence)
        self._pull = Pull(state, open_evidence)
        self.dates, self.departures = Dates(), Departures(state, roster)
        self._silences = Silences(state, roster, open_evidence, self.dates)
        self._leavers = Leavers(state, roster, self.dates)
        self.unrecorded_leavers = self._leavers.unrecorded
        self._supplies = supplies
        self._patience, self._clocks = Patience(), StallClocks()
        self._stalled: tuple[object, tuple[str, ...]] = None, ()  # with what it was worked out from
        self._troubled: list[tuple[str, ...]] = []
        self.case: Case | None = None  # None while all is quiet, and from a record to the next look
        self.suspected: set[str] = set()  # the hosts at which waiting ended, at the last look
        self._suspected_at_s = -inf  # the latest look at which there were any
        self._explained_at_s = -inf  # and at which the root of a held verdict was still shown

    def look(self, unheard_s: dict[str, float], now: Now) -> list[Send]:
        """Examines the evidence, and returns the questions that it raises."""
        now_s = now.mono_s
        gone = self._leavers.describe(unheard_s, now)
        probed = [host for host in unheard_s if host in self._leavers]
        unheard_s = {host: for_s for host, for_s in unheard_s.items() if host in self._state.places}
        case = self.case = self._examine(unheard_s, gone, now)
        self.suspected = {host for lead in case.leads for host in lead.hosts} if case else set()
        self._suspected_at_s = now_s if self.suspected else self._suspected_at_s
        self._explained_at_s = now_s if case and earlier.still_holds(case) else self._explained_at_s
        self._troubled = [hosts for hosts, _ in case.open_ends()] if case else []
        self._clocks.look(case, partial(self._roster.all_moved_at_s, now_s=now_s), now_s)
        if case and being_checked(self._state, self._roster, now_s):
            self._clocks.answer(())  # the job is starting, and a check has a time-out of its own
        if len(unheard_s) > max(MANY_HOSTS, len(self._state.known) / 2):
            # All may be behind one backlog, so a host that answers probes is asked for no report.
            unheard_s = {h: x.for_s for h, x in case.facts.silences.items()} if case else {}
            probed += [host for host, for_s in unheard_s.items() if not for_s]
            unseen = [h for h, for_s in unheard_s.items() if for_s > 2 * self._roster.patience_s]
        else:
            unseen = self._unseen(unheard_s, now_s)
        returning = returns.candidates(self._state, self._roster, now_s)
        vouchers = witnesses(self._state, self._roster, now_s)[0] if returning else []
        behind_s = self._roster.behind_s(now_s) if self._roster.is_behind(now_s) else 0.0
        pulled = self._pull.hosts(case, bool(behind_s), now_s)
        doubted = {host for hosts in self._troubled for host in hosts}
        handshakes = self._supplies.look(doubted, now_s)
        asks = self._inquiry.ask(case, unseen, probed, returning, vouchers, pulled, behind_s, now_s)
        return asks + handshakes + ([] if behind_s else self._inquiry.ask_anew(now_s))

    def hear(self, host: str, beat: Heartbeat, previous: Heartbeat | None) -> bool:
        """Returns whether it newly says that waiting may end on its host."""
        self._silences.forget(host)
        if beat.untold == (previous.untold if previous else ""):
            return False
        self._pull.hear(host, beat.untold)
        return beat.untold == "ends"

    def hear_alike(self, hosts: list[str], like: Heartbeat) -> None:
        self._pull.hear_alike(hosts, like.untold)

    def on_first_fault(self, host: str) -> list[Send]:
        return self._inquiry.ask_neighbours(host)

    def on_plan(self, plan: Plan, before: View, now_s: float) -> None:
        self._clocks.answer(plan.replicas)
        self._leavers.on_plan(plan, before, self._silences.served, now_s)

    def forget_case(self) -> None:
        """It was of an earlier state."""
        self.case = None

    def follows(self, host: str) -> bool:
        """Whether it has left the job, and may yet get a verdict."""
        return host in self._leavers

    def stalled(self) -> tuple[str, ...]:
        """The hosts that run ranks, and have reported a stall or flagged one."""
        state, reported = self._state, list(self._open_evidence.stalled)
        if self._stalled[0] != (key := (state.slot, self._pull.changes, reported)):
            parked = set(state.view.parked) if state.running else set()
            places = places_of(state.topology, parked) if parked else ()
            holders = (state.view.holder(state.job, place) for place in places)
            idle = {host for host in holders if state.replicas_on([host]) <= parked}
            hosts = dict.fromkeys([*reported, *self._pull.untold] if state.running else ())
            placed = filter(state.places.__contains__, hosts)
            self._stalled = key, tuple(filterfalse(idle.__contains__, placed))
        return self._stalled[1]

    def of_a_failure(self, reason: str) -> Case:
        """The present evidence, with the fact that the job has failed whatever that shows."""
        state = self._state
        nothing = Bundle(job=state.job, views=tuple(state.views), events=())
        return examine(replace(self.case.facts.bundle if self.case else nothing, failure=reason))

    def next_look_s(self) -> float:
        """How long until the evidence may say something else, though nothing new arrives."""
        case, timing = self.case, self._roster.timing
        waits = [timing.heartbeat_s, max(self._clocks.until_next_s(), GATHER_S)]
        if case and case.facts.faults and 0 < len(case.needs.reports) <= FEW_HOSTS:
            waits.append(REPORT_EVERY_S)
        silences = [silence.for_s for silence in case.facts.silences.values()] if case else []
        for deadline_s in (timing.settle_s, timing.stall_limit_s + timing.heartbeat_s):
            waits += [max(deadline_s - s, GATHER_S) for s in silences if s < deadline_s]
        return min(waits)

    def is_prime_suspect(self, host: str) -> bool:
        return len(self.suspected) <= PRIME_SUSPECTS and host in self.suspected

    def may_yet_rule(self, now_s: float) -> bool:
        """Whether a verdict may be on its way: a host is suspected, unheard or late to report.

        A suspect that wakes is heard a moment before it has looked at its ranks.
        """
        unheard = not self._state.places.keys().isdisjoint(self._roster.overdue_s(now_s))
        suspects = self.suspected or now_s - self._suspected_at_s < self._roster.timing.settle_s
        return bool(suspects or self._open_evidence.lagging_since_s or unheard)

    def _unseen(self, unheard_s: dict[str, float], now_s: float) -> list[str]:
        """Hosts whose reports are overdue."""
        # A relay makes more reports. When many hosts are late, the cause is more likely a
        # backlog, which those would feed. So then a majority must have missed them, and for longer.
        lagging, patience_s = self._open_evidence.lagging_since_s, self._roster.patience_s
        if len(unheard_s) > MANY_HOSTS:
            unheard_s = self._roster.agreed_unheard_s(unheard_s, now_s)
            patience_s *= 2
        elif self._open_evidence.stalled and len(lagging) <= MANY_HOSTS:
            unheard_s = {host: now_s - at_s for host, at_s in lagging.items()} | unheard_s
        places = self._state.places
        return [
            host for host, late_s in unheard_s.items() if late_s > patience_s and host in places
        ]

    def _examine(
        self, unheard_s: dict[str, float], gone: tuple[Silence, ...], now: Now
    ) -> Case | None:
        now_s = now.mono_s
        state, roster, open_evidence = self._state, self._roster, self._open_evidence
        # With many reports on their way, the backlog may hold the one that explains the stall.
        behind = len(open_evidence.lagging_since_s.keys() - unheard_s.keys()) > MANY_HOSTS
        is_deaf = not any(roster.is_heard(host, now_s) for host in state.known)
        stuck = open_evidence.stalled and not (behind or is_deaf or roster.is_moving(now_s))
        stuck = stuck and self._has_word_of_a_trainer(now_s)
        # A check has a time-out of its own, and new ranks would only wait for it again.
        stuck = stuck and not being_checked(state, roster, now_s)
        stalled_s = self._patience.age_s(
            (state.view.regroup, roster.motion.moving_at_s, self._explained_at_s)
            if stuck
            else None,
            (len(unheard_s), now_s if open_evidence.lagging_since_s else 0.0),
            now_s,
        )
        shared = self._incidents.shared(self.case)
        if not state.running or (open_evidence.quiet and not (unheard_s or gone)):
            open_evidence.ended_s([], now_s)
            return None
        events = open_evidence.events(now_s)
        reasons = state.standings.reasons
        asides = (r.aside for event in events if event.fault for r in reasons.get(event.host, ()))
        unproved = (why.incident for why in asides if why and why.standing in _UNPROVED)
        behind_s = now_s - roster.read_s(now_s)  # the job may have gone on since
        precedents = self._incidents.precedents(events)
        bundle = Bundle(
            job=state.job,
            views=tuple(state.views),
            events=tuple(events),
            silences=self._silences.describe(unheard_s, self._troubled, now),
            stalled_s=max(0.0, min(stalled_s, now_s - roster.listening_since_s) - behind_s),
            loudest=roster.loudest(),
            moving=roster.is_moving(now_s),
            ended_s=open_evidence.ended_s(events, now_s),
            ruled=self._incidents.ruled(),
            precedents=tuple(self.departures.dated(each, now) for each in precedents),
            answered=open_evidence.answered(events),
            crowds=open_evidence.crowds(),
            has_finishes=state.replicas.has_finishes,
            proving=self._clocks.proving(roster.timing, now_s),
            leavers=gone,
            communicates=state.has_ever_trained,
            shared=shared,
            unasked=self._pull.untold_ends,
            overdue_s=self._clocks.overdue_s(roster.timing, now_s - behind_s),
            refines=next(unproved, None) or self._overtook(events),
        )
        return examine(bundle)

    def _has_word_of_a_trainer(self, now_s: float) -> bool:
        """A replica that is out of the view stands still whatever the job does."""
        state = self._state
        reported = state.replicas_on(self._open_evidence.stalled)
        return any(map(state.view.trains, reported)) or hears_a_trainer(state, self._roster, now_s)

    def _overtook(self, events: list[Event]) -> int | None:
        """The latest verdict that came while a fatal record was on its way, and blamed no other."""
        records = [event for event in events if event.is_fatal_record]
        if not (records and self._state.incidents):
            return None
        last = self._state.incidents[-1]
        for incident in (last, *reversed(self._state.unsettled.values())):
            sooner = {each.host for each in records if each.slot <= incident.slot}
            hosts = incident.verdict.hosts
            if sooner.intersection(hosts) or (sooner and not hosts and incident is last):
                return incident.number
        return None
