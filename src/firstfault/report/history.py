"""A reader's copy of the ledger: the job's state, and each entry in words.

Bundles are not kept, and are read again when asked for. Whatever there is one of for each entry
or incident is packed once it is old. A read that goes through every incident uses their briefs.
"""

import math
from collections import Counter
from collections.abc import Iterable
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Claim, Finding, common_claim, faulty_hosts
from firstfault.evidence.events import Event
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.records import Aside, Entry
from firstfault.recovery import refusals
from firstfault.recovery.packed import PackedList, PageStore
from firstfault.recovery.sanctions import may_be_cleared
from firstfault.recovery.state import JobState
from firstfault.report import alarms, diagnoses, entries, spans
from firstfault.report.costs import Charge, Costs
from firstfault.report.models import DiagnosisRow, HistoryRow, Swap

ROWS_IN_A_PAGE = 1024
ROWS_OF_A_HOST = 20
FIRST_ALARMED_FORMAT = 5  # of records
BRIEFS_IN_A_PAGE = 256  # and likewise of other small items that are read all together


class Course(Struct):
    """What the entries around an incident show, beyond the job's state."""

    topology: Topology
    view: View  # in which it arose
    began_ns: int  # its trouble
    clocks: spans.Clocks
    sat_out_wall_ns: int | None = None  # when the others went on without its replica, if earlier
    sat_out_because: str = ""
    planned_wall_ns: int | None = None
    admitted_wall_ns: int | None = None
    restarted: tuple[str, ...] = ()  # hosts that held its plan's replicas before the plan
    swaps: tuple[Swap, ...] = ()
    follow_up: records.FollowUp | None = None  # without its bundle
    charge: int | None = None  # its index among the charges
    over_ns: int | None = None  # when the job moved again by itself
    followed_up_ns: int = 0
    has_ended: bool = False  # the job did, before it had recovered
    roots: tuple[str, ...] = ()
    stopped_ranks: bool = True  # if not, only its plan can make other hosts log errors
    tested: dict[str, DiagnosisRow] = {}  # by host, the last diagnosis that it led to
    broken: tuple[str, ...] = ()  # its hosts that its verdict, or anything since, shows to be
    superseded_by: int | None = None  # the incident that restarted its replicas before they trained
    supersedes: tuple[int, ...] = ()
    unwatched_s: float = 0.0  # for which the job stood before its verdict's proposer had started

    @property
    def arose_in(self) -> int:
        """The epoch that its storm is stamped with."""
        return self.view.epoch

    def spans(self, event: Event) -> bool:
        """Whether it was logged in this incident's epoch, while the trouble lasted for its host."""
        from_ns, to_ns = self.lasted_ns(event.host)
        return event.epoch == self.arose_in and from_ns <= self.clocks.at_ns(event) <= to_ns

    def lasted_ns(self, host: str) -> tuple[float, float]:
        """From when until when the trouble lasted for that host."""
        to_ns = math.inf if self.over_ns is None else self.over_ns + spans.SKEW_NS
        if self.stopped_ranks or host in self.roots:
            return self.began_ns, to_ns
        swapped_ns = self.planned_wall_ns - spans.SKEW_NS if self.planned_wall_ns else math.inf
        return max(self.began_ns, swapped_ns), to_ns

    def replicas_on(self, hosts: Iterable[str]) -> set[int]:
        places = self.view.places(self.topology.job)
        held = (places[host] for host in hosts if host in places)
        return {replica for place in held for replica in self.topology.replicas_at(place)}


class Brief(Struct, frozen=True, gc=False):
    """As much of an incident as totals need."""

    number: int
    wall_ns: int
    outcome: str
    hosts: tuple[str, ...]
    closed: str
    is_cleared: bool
    latest_ns: int  # of its verdict, or of its recovery


class Run(Struct):
    """One job, from its first step to its end."""

    begun: int
    from_ns: int
    to_ns: int | None = None


class Quarantine(Struct, frozen=True):
    slot: int
    wall_ns: int
    host: str
    aside: Aside
    due_ns: int = 0  # when it could no longer turn out to be the job's error
    claim: Claim = "origin"


class Concluded(Struct, frozen=True):
    """A diagnosis that has ended."""

    wall_ns: int
    job: str
    number: int
    hosts: dict[str, DiagnosisRow]


class Raised(Struct, frozen=True):
    slot: int
    wall_ns: int
    job: str
    alarm: alarms.Alarm
    was_sendable: bool  # by the release that recorded it


class History:
    def __init__(self) -> None:
        self.state = JobState()
        self.costs = Costs(self.state)
        self.runs: list[Run] = []
        self.rows: PackedList[HistoryRow] = PackedList(ROWS_IN_A_PAGE)
        self.rows_of: dict[str, tuple[int, ...]] = {}  # by host, the latest that concern it
        self.plans: dict[int, records.Plan] = {}  # that operators asked for, by slot
        self.scopes: Counter[str] = Counter()  # of all plans
        self.courses: PackedList[Course] = PackedList()  # one for each of state.incidents
        self.briefs: PackedList[Brief] = PackedList(BRIEFS_IN_A_PAGE)  # likewise
        self.outcomes: Counter[str] = Counter()  # of all verdicts
        self.closed: Counter[str] = Counter()  # likewise, by how each last closed
        self.charges: PackedList[Charge] = PackedList(BRIEFS_IN_A_PAGE)
        self.to_follow_up: set[int] = set()  # the incidents that have had none
        self.quarantines: PackedList[Quarantine] = PackedList(BRIEFS_IN_A_PAGE)
        self._in_doubt: dict[str, Quarantine] = {}  # those that have yet to join them
        self.raised: PackedList[Raised] = PackedList(BRIEFS_IN_A_PAGE)
        self.concluded: PackedList[Concluded] = PackedList(BRIEFS_IN_A_PAGE)
        self.claims: Counter[str] = Counter()  # of all verdicts that name a host
        self.conclusions: Counter[str] = Counter()  # one for each host of each diagnosis
        self._stood_since: dict[tuple[str, int], int] = {}  # for each alarm's parts, the slot
        self.hook_outcomes: Counter[str] = Counter()
        self.orphans: list[str] = []  # in words, since an operator last acted
        self.hosts: dict[str, None] = {}  # of this job and every earlier one
        self._readings: spans.Readings = {}  # of the clocks that were set in this epoch
        self._sat_out_wall_ns: dict[int, int] = {}  # by replica

    def keep_pages_in(self, store: PageStore) -> None:
        for value in (*vars(self).values(), *vars(self.state.casebook).values()):
            if isinstance(value, PackedList):
                value.keep_pages_in(store)

    def apply(self, value: bytes) -> None:
        entry, state = records.decode(value), self.state
        record, slot, aside = entry.record, state.slot, dict(state.aside)
        if isinstance(record, records.Ruling):
            clocks = spans.Clocks.of(record, self._readings)
            dated = spans.began_ns(record, clocks, entry.wall_ns), clocks
            course = Course(state.topology, state.view, *dated, *self._sat_out(record))
            course.roots, course.broken = record.verdict.hosts, faulty_hosts(record.verdict)
            self.claims.update(filter(None, [common_claim(record.verdict.findings)]))
            course.stopped_ranks = any(map(self._stops_ranks, record.verdict.findings))
            course.unwatched_s = self._unwatched_s(entry, record) if course.stopped_ranks else 0.0
            self.courses.append(course)
            self.to_follow_up.add(len(self.courses))
        if plan := records.plan_of(record):
            self.plans.update({slot: plan} if entry.request_id else {})
            self.scopes[plan.scope] += 1
            self._note_plan(plan, entry.wall_ns)
        unsettled = list(state.unsettled)
        state.apply(entry)
        self._brief(record, unsettled)
        self._charge(entry)
        self._note_run(entry)
        self._note_ends(entry, unsettled)
        self._note_proofs(record, entry.wall_ns)
        self._note_clocks(record)
        if isinstance(record, records.Admit):
            self._note_admission(entry.wall_ns)
        elif isinstance(record, records.SitOut | records.Withdraw):
            self._sat_out_wall_ns.update(dict.fromkeys(record.replicas, entry.wall_ns))
        elif isinstance(record, records.FollowUp):
            course = self.courses[record.incident - 1]
            course.follow_up, course.followed_up_ns = replace(record, bundle=b""), entry.wall_ns
            self.to_follow_up.discard(record.incident)
        elif isinstance(record, records.Note) and record.topic == "hook":
            self.hook_outcomes[record.text.partition(" ")[0]] += 1
        elif isinstance(record, records.Begin | records.AddSpares):
            self.hosts.update(state.known)
        elif isinstance(record, records.Evict | records.QueueDiagnosis):
            self.hosts.update(dict.fromkeys(record.hosts))
        elif isinstance(record, records.SetAside):
            self.hosts.update(dict.fromkeys([*record.aside, *record.noted, *record.observed]))
        if isinstance(record, records.Note) and record.kept:
            self.orphans.append(entries.describe(entry, len(state.incidents)))
        elif entry.actor:
            self.orphans = []
        self._note_quarantines(aside, slot, entry.wall_ns)
        self._note_alarms(slot, entry)
        routine = isinstance(record, records.Checkpointed | records.Finished) or (
            isinstance(record, records.Note) and record.topic in ("pace", refusals.TOPIC)
        )
        kind = type(record).__name__.lower()
        text = entries.describe(entry, len(state.incidents))
        for host in entries.hosts_of(record, state):
            self.rows_of[host] = (*self.rows_of.get(host, ())[1 - ROWS_OF_A_HOST :], len(self.rows))
        self.rows.append(
            HistoryRow(slot, entry.wall_ns, kind, text, entry.by, entry.actor, routine)
        )
        told = (self.quarantines, self.raised, self.concluded)
        for packed in (self.rows, self.courses, self.briefs, *told):
            packed.pack()
        # A slow host's verdict may yet take over one of the latest stalls.
        self.charges.pack(lambda charge: not charge.settled or charge in self.costs.stalls)

    def _note_clocks(self, record: records.Record) -> None:
        """A storm bears the epoch that caused it, and may go on into the next."""
        if records.plan_of(record) or isinstance(record, records.Begin):
            self._readings = {}
        elif isinstance(record, records.ClockSet):
            self._readings |= spans.extended(self._readings, record.readings)
            for at in reversed(range(len(self.courses))):
                if self.courses.peek(at).arose_in < self.state.view.epoch - 1:
                    break
                self.courses[at].clocks = self.courses[at].clocks.then(record.readings)

    def _note_proofs(self, record: records.Record, wall_ns: int) -> None:
        """What it shows of hosts that earlier incidents named only as origins."""
        state = self.state
        broken: Iterable[str] = ()
        if isinstance(record, records.Diagnosed):
            rows = (
                (host, diagnoses.latest(state.hosts.diagnoses, host)) for host in record.conclusions
            )
            ended = {host: row for host, row in rows if row}
            self.concluded.append(Concluded(wall_ns, state.job.name, record.number, ended))
            for host, row in ended.items():
                self.conclusions[row.outcome] += 1
                if row.incident:
                    self.courses[row.incident - 1].tested[host] = row
        if isinstance(record, records.Diagnosed | records.SetAside):
            broken = record.aside
        elif isinstance(record, records.Ruling):
            broken = faulty_hosts(record.verdict)
        for host in broken:
            against = (each for each in state.standings.reasons.get(host, ()) if each.aside)
            for course in (self.courses[each.incident - 1] for each in against if each.incident):
                if host in course.roots and host not in course.broken:
                    course.broken += (host,)

    def is_still_news(self, raised: Raised) -> bool:
        """A job has failed for good. Any other alarm would be untrue once it is over."""
        if raised.alarm.kind == "failed" and raised.was_sendable:
            return True
        since = (self._stood_since.get(part, inf) for part in raised.alarm.parts)
        return min(since) <= raised.slot

    def _note_alarms(self, slot: int, entry: Entry) -> None:
        before, self._stood_since = self._stood_since, {}
        for alarm in alarms.recorded(self.state):
            self._stood_since |= {part: before.get(part, slot) for part in alarm.parts}
            if not before.keys() >= set(alarm.parts):
                job, is_sendable = self.state.job.name, entry.format >= FIRST_ALARMED_FORMAT
                self.raised.append(Raised(slot, entry.wall_ns, job, alarm, is_sendable))

    def _note_quarantines(self, before: dict[str, Aside], slot: int, wall_ns: int) -> None:
        """A drain cannot be undone, so none is due while its host may yet be cleared."""
        for host, now in self.state.aside.items():
            if now.standing == "quarantined" and _standing(before.get(host)) != "quarantined":
                self._in_doubt[host] = Quarantine(slot, wall_ns, host, now)
        for host, quarantine in list(self._in_doubt.items()):
            if _standing(self.state.aside.get(host)) != "quarantined":
                del self._in_doubt[host]
            elif not may_be_cleared(self.state, host):
                del self._in_doubt[host]
                claim: Claim = "fault" if is_broken(self.state, host) else "origin"
                self.quarantines.append(replace(quarantine, due_ns=wall_ns, claim=claim))

    def _charge(self, entry: Entry) -> None:
        """The costs keep only the charges that are open, and this keeps them all."""
        costs, known = self.costs, len(self.costs.charges)
        costs.apply(entry)
        for charge in costs.charges[known:]:
            if charge.incident:
                self.courses[charge.incident - 1].charge = len(self.charges)
            self.charges.append(charge)
        costs.forget_settled()

    def _brief(self, record: records.Record, unsettled: list[int]) -> None:
        """Of each incident that the record may have changed."""
        incidents = self.state.incidents
        closed = (n for each in records.closings_of(record) for n in (each.incident, *each.clears))
        for number in (*range(len(self.briefs) + 1, len(incidents) + 1), *unsettled, *closed):
            each = incidents[number - 1]
            brief = Brief(
                number, each.wall_ns, each.verdict.outcome, each.verdict.hosts,
                each.closing.how if each.closing else "", bool(each.cleared_by),
                each.recovered_wall_ns or each.wall_ns,
            )  # fmt: skip
            if number > len(self.briefs):
                self.briefs.append(brief)
                self.outcomes[brief.outcome] += 1
            else:
                self.closed[self.briefs[number - 1].closed] -= 1
                self.briefs[number - 1] = brief
            self.closed[brief.closed] += 1

    def _stops_ranks(self, finding: Finding) -> bool:
        """An idle host's fault does not, nor does a slow host. Their epoch may go on for days."""
        running = self.state.replicas_on(finding.hosts).difference(self.state.view.parked)
        trains_on = finding.trouble in ("slow", "flaky", "wrong")
        return bool(running or not finding.hosts) and not trains_on

    def _unwatched_s(self, entry: Entry, ruling: records.Ruling) -> float:
        """A coordinator that has timed no step has only just started, and so have its clocks."""
        pace, step_s = entry.pace, self.costs.learned_step_s or self.state.job.timing.step_s
        if not (pace and pace.step) or pace.samples:
            return 0.0
        return max(0.0, (entry.wall_ns - pace.at_ns) / 1e9 - step_s - sum(ruling.spent_s.values()))

    def _sat_out(self, ruling: records.Ruling) -> tuple[int | None, str]:
        state = self.state
        replicas = state.replicas_on(ruling.verdict.hosts)
        if replicas and replicas.issubset(state.replicas.sitting):
            last = max(sorted(replicas), key=self._sat_out_wall_ns.__getitem__)
            return self._sat_out_wall_ns[last], state.replicas.sitting[last].reason
        return None, ""

    def _note_plan(self, plan: records.Plan, wall_ns: int) -> None:
        state = self.state
        places = [place for replica in plan.replicas for place in state.topology.places_of(replica)]
        holders = tuple(state.view.holder(state.job, place) for place in places)
        moves = sorted(plan.moves.items())
        swaps = tuple(Swap(at, state.view.holder(state.job, at), came) for at, came in moves)
        for number in plan.incidents:
            course = self.courses[number - 1]
            course.planned_wall_ns = course.planned_wall_ns or wall_ns  # of its first roots
            course.restarted, course.swaps = course.restarted + holders, course.swaps + swaps
        self._note_superseded(plan)
        refilled = (each for each in state.unsettled.values() if each.status == "parked")
        for incident in refilled if plan.trigger == "refill" else ():
            course = self.courses[incident.number - 1]
            course.swaps = tuple(
                swap if swap.came else replace(swap, came=plan.moves.get(swap.place, ""))
                for swap in course.swaps
            )

    def _note_superseded(self, plan: records.Plan) -> None:
        unproven = self.state.replicas.unproven
        for earlier in self.state.unsettled.values() if plan.incidents else ():
            course, later = self.courses[earlier.number - 1], plan.incidents[-1]
            waiting = unproven.intersection(earlier.plan.replicas if earlier.plan else ())
            is_own = earlier.number in plan.incidents or course.superseded_by
            if waiting and waiting.issubset(plan.replicas) and not is_own:
                course.superseded_by = later
                self.courses[later - 1].supersedes += (earlier.number,)

    def _note_run(self, entry: Entry) -> None:
        state, last = self.state, self.runs[-1] if self.runs else None
        if last and last.to_ns is None and not (state.running and state.begun == last.begun):
            last.to_ns = entry.wall_ns
        if isinstance(entry.record, records.Healed) and not (last and last.begun == state.begun):
            self.runs.append(Run(state.begun, entry.wall_ns))

    def _note_ends(self, entry: Entry, unsettled: list[int]) -> None:
        for closing in records.closings_of(entry.record):
            if closing.how == "resumed":
                self.courses[closing.incident - 1].over_ns = entry.wall_ns
        for number in unsettled if isinstance(entry.record, records.End | records.Begin) else ():
            self.courses[number - 1].has_ended = True

    def _note_admission(self, wall_ns: int) -> None:
        for incident in self.state.unsettled.values():
            plan, course = incident.plan, self.courses[incident.number - 1]
            if (
                plan
                and incident.status == "healing"
                and not course.superseded_by
                and all(map(self.state.view.trains, plan.replicas))
            ):
                course.admitted_wall_ns = wall_ns


def is_broken(state: JobState, host: str) -> bool:
    """Whether it has been shown to be, since its last release."""
    return state.standings.has(host, "record") or state.standings.has(host, "diagnosis")


def _standing(aside: Aside | None) -> str:
    return aside.standing if aside else ""
