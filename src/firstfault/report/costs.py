"""What each disturbance has cost the job. It is a fold over the ledger, so every reader agrees.

Each entry is stamped with a `Pace`: the latest step that its proposer had seen, when that step was
applied, and how long a step usually takes. Two stamps in a row bound a period, and the time lost in
it is its length less the usual time of the steps that it gained. A rollback repeats step numbers,
so redone work counts. A script with no steps loses the period up to when it moved again, and
whatever it redoes unseen. Steps vary, so each figure has a margin. Until a step has been timed, all
of a period may have been lost, so its figure is a range.

A *charge* opens with a verdict, a sit-out, a plan or a start with too few hosts, and is settled
by the first step after its replicas train again. The charges that are open in a period share its
loss equally. A replica that is parked costs the others no time once they have stepped without it,
so then its charge only counts the steps that it misses. A slow host is also charged for the steps
by which it was named, and for those that it slows while it keeps its place. A job that is ended as
it stands still, with no verdict, is charged for that. If its hosts were not heard at the end, it
may have trained, so that part of a loss is marked.

Standbys cover for as many absent replicas, so no step is dropped, but the one in flight lacks a
batch. Under a global batch an absence makes steps longer, and is not also charged as missed steps.

A stamp also tells of the delays that its proposer saw since the last. The script's own pauses are
no loss. Where no charge pays for the period, stalls and a slow host get charges with no incident.
Nothing is decided on these figures. See journal/what-an-incident-cost.md.
"""

import math
from collections import deque
from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle
from firstfault.attribution.slow import slowdown
from firstfault.evidence.laggards import Slowness
from firstfault.records import Entry, Pace
from firstfault.recovery.state import JobState

FIRST_STAMPED_FORMAT = 3  # of records
MAX_STALLS_KEPT = 20  # a slow host is named by so many steps at most


class Charge(Struct):
    cause: str  # a verdict's kind of trouble, a plan's trigger, "sit_out", "regroup" or "parked"
    wall_ns: int
    replicas: set[int]  # that are out on its account
    incident: int | None = None
    lost_s: float = 0.0
    unheard_s: float = 0.0  # of `lost_s`, in which the job may have trained unheard
    steps: int = 0  # that the job gained, or went back, while this charge paid
    margin_s: float = 0.0  # by which `lost_s` may be off, since those steps' own times varied
    usual_s: float = 0.0  # the step without its slow host, which has made the usual one too long
    dropped: int = 0  # replica-steps
    dropped_s: float = 0.0  # the same, as time of the whole job
    measured: bool = True  # False if a release that made no stamps wrote any of its entries
    counts_redone: bool = True  # False for a script with no steps
    shared: bool = False  # with a charge that overlapped it
    settled: bool = False
    unsettled_ns: int = 0  # only a step that is applied after this can settle it
    from_ns: int = 0  # the last step before it; 0 if its proposer had seen none
    paid_ns: int = 0  # up to when it has cost the others time
    counted_ns: int = 0  # up to when it has cost anything
    slow_host: str = ""  # for as long as it keeps its place
    delay_s: float = 0.0  # by which that host made each step longer

    @property
    def began_ns(self) -> int:
        return min(self.from_ns or self.wall_ns, self.wall_ns)


class Costs:
    def __init__(self, state: JobState) -> None:
        self._state = state
        self.charges: list[Charge] = []
        self.by_incident: dict[int, Charge] = {}
        self.open: list[Charge] = []
        self._pace: Pace | None = None  # the latest stamp
        self._paying: list[Charge] = []  # those of `open` that may still cost the others time
        self._usual: Pace | None = None  # the latest stamp that knew the usual step
        self.told_to = (0, 0)  # the lineage and step up to which delays have been charged
        self.stalls: deque[Charge] = deque(maxlen=MAX_STALLS_KEPT)  # the latest with no verdict
        self._copying: set[int] = set()  # replicas that were last admitted at a boundary
        self.clocks_s: dict[str, float] = {}  # of the entry with which the disturbance began
        self._restarted_ns = 0  # the first full plan since the latest stamp
        self._stepped_without: set[int] = set()  # absent replicas that have missed a step

    @property
    def disturbed(self) -> bool:
        return bool(self._paying)

    @property
    def learned_step_s(self) -> float:
        return self._usual.step_s if self._usual else 0.0

    def apply(self, entry: Entry) -> None:
        """Call it just after the job's state has applied the same entry."""
        was_disturbed, pace = self.disturbed, entry.pace
        self._charge(entry)
        is_charged = was_disturbed or self.disturbed or (pace and (pace.stood_s or pace.slow_s))
        if isinstance(entry.record, records.Begin):
            self.told_to = (0, 0)
        elif is_charged and (told := pace or self._pace):
            self.told_to = max(self.told_to, (told.lineage, told.step))

    def _charge(self, entry: Entry) -> None:
        record, state, pace = entry.record, self._state, entry.pace
        if not self._paying:
            self.clocks_s = entry.clocks_s
        rejoined = set(record.replicas) if isinstance(record, records.Healed) else set()
        if pace:
            self._count(pace, self.open, rejoined - self._copying)
            if self._pace and self._is_later(pace):
                self._stepped_without.update(*(charge.replicas for charge in self.open))
            self._charge_delays(pace)
        self._note_copying(record, rejoined)
        if isinstance(record, records.Begin | records.End):
            if isinstance(record, records.End) and record.reason != "finished":
                self._charge_last_stall(entry)
            self._end_job(pace, entry.wall_ns)
            if isinstance(record, records.Begin) and state.running and state.view.parked:
                charge = self._open("parked", entry.wall_ns, state.view.parked)
                charge.measured = entry.format >= FIRST_STAMPED_FORMAT
            return
        if isinstance(record, records.Note) and record.stood_s:
            from_ns = entry.wall_ns - int(record.stood_s * 1e9)
            outage = Charge("outage", entry.wall_ns, set(), lost_s=record.stood_s, from_ns=from_ns)
            self.charges.append(replace(outage, settled=True))
        for charge in self._charges_of(entry):
            charge.unsettled_ns = entry.wall_ns
            # A proposer that has just restarted has no stamp. The next one covers the gap.
            charge.measured &= pace is not None or entry.format >= FIRST_STAMPED_FORMAT
            charge.counts_redone &= pace is None or pace.step > 0 or state.job.elastic
            if pace and not charge.paid_ns:
                charge.from_ns = charge.from_ns or pace.at_ns
        self._stepped_without &= state.replicas.unproven
        for charge in self.open:
            charge.replicas &= state.replicas.unproven
            if not state.runs_ranks(charge.slow_host):
                charge.slow_host = ""
        if pace and (self._is_later(pace) or self._begins_afresh(pace)):
            self._pace = pace
        if self._pace and self._pace.lineage == state.view.lineage:
            self._restarted_ns = 0
        elif (plan := records.plan_of(record)) and plan.scope == "full":
            self._restarted_ns = self._restarted_ns or entry.wall_ns
        self._usual = pace if pace and pace.step_s else self._usual
        for charge in self.open:
            charge.settled = not (charge.replicas or charge.slow_host or self._pays(charge, pace))
        self.open = [charge for charge in self.open if not charge.settled]
        self._paying = [charge for charge in self.open if self._pays(charge, pace)]
        for charge in self.open:
            if not self._pays(charge, pace):
                charge.unsettled_ns = 0  # whatever a clock says later

    def forget_settled(self) -> None:
        """For one that only needs to know what is still open."""
        self.charges = list(self.open)
        self.by_incident = {each.incident: each for each in self.open if each.incident}

    def is_due(self, pace: Pace | None) -> bool:
        """Whether an entry with this stamp would end a charge's share in the time that is lost."""
        return pace is not None and not all(self._pays(each, pace) for each in self._paying)

    def so_far(self, pace: Pace | None, now_ns: int) -> list[Charge]:
        """Copies of the open charges, brought up to a coordinator's own sight of the job."""
        copies = [replace(charge) for charge in self.open]
        if pace:
            self._count(pace, copies, set())
        self._share_overdue(pace, copies, now_ns)
        return copies

    def delays(self, pace: Pace, charges: list[Charge]) -> list[Charge]:
        """The new charges for a stamp's delays. `charges` are the open ones, or their copies."""
        if self._paying:
            return []
        found = []
        if pace.stood_s:
            stall = Charge("stood", pace.at_ns, set(), lost_s=pace.stood_s, settled=True)
            stall.from_ns, stall.unheard_s = _before(pace, pace.stood_s), pace.stood_unheard_s
            found.append(stall)
        slowed = next((each for each in charges if each.slow_host), None)
        if slowed and slowed.incident:  # its verdict's charge counts these steps
            return found
        if slowed and slowed.slow_host != pace.slow_host:
            slowed.slow_host, slowed = "", None
        if pace.slow_s and not slowed:
            slowed = Charge("slowed", pace.at_ns, set(), slow_host=pace.slow_host)
            slowed.from_ns = _before(pace, pace.slow_s)
            found.append(slowed)
        if slowed:
            slowed.lost_s, slowed.paid_ns = slowed.lost_s + pace.slow_s, pace.at_ns
        return found

    def _charge_delays(self, pace: Pace) -> None:
        for charge in self.delays(pace, self.open):
            self.charges.append(charge)
            (self.stalls if charge.settled else self.open).append(charge)

    def _is_later(self, pace: Pace) -> bool:
        """Coordinators see the same step at slightly different times, and one may lag another."""
        last = self._pace
        if last is None or not pace.step:
            return last is None or pace.at_ns > last.at_ns
        return (pace.lineage, pace.step) > (last.lineage, last.step)

    def _begins_afresh(self, pace: Pace) -> bool:
        """A clock may have been set since the last stamp, so a disturbance starts from its own."""
        last = self._pace
        is_same = last is not None and (pace.lineage, pace.step) == (last.lineage, last.step)
        return is_same and not self._paying

    def _count(self, pace: Pace, charges: list[Charge], rejoined: set[int]) -> None:
        last, job = self._pace, self._state.sized
        if last is None or not self._is_later(pace):
            return
        gained, step_s = pace.step - last.step, self._usual_s(pace)
        stood_s = max(0.0, (pace.at_ns - last.at_ns) / 1e9 - pace.ran_s - pace.paused_s)
        lost_s, view = stood_s - gained * step_s, self._state.view
        if self._restarted_ns and pace.lineage == view.lineage and pace.step:
            # Steps that nobody timed may have been quicker, but none was taken during the restart.
            trained_s = (pace.step - (view.restore.step if view.restore else 0)) * step_s
            down_s = (pace.at_ns - self._restarted_ns) / 1e9 - pace.paused_s
            lost_s = max(lost_s, down_s - trained_s)
        guessed_s = 0.0
        if gained > 0 and not (self._usual or pace).step_s:  # so the steps' share is only a guess
            lost_s, guessed_s = stood_s, stood_s - max(0.0, lost_s)
        for charge in (payers := self._share(lost_s, charges, pace.at_ns)):
            charge.unheard_s += guessed_s / len(payers)
            charge.steps += abs(gained)
            charge.margin_s = _margin_s(self._usual or pace, charge.steps)
        cover = job.standby
        for charge, own in zip(charges, self.open, strict=True):
            charge.counts_redone &= pace.step > 0
            charge.counted_ns = pace.at_ns
            is_still_slow = pace.step_s - charge.usual_s > charge.delay_s / 4
            if charge.slow_host and is_still_slow and not self._paying:
                over_s = stood_s - gained * charge.usual_s
                charge.lost_s += max(0.0, min(over_s, gained * charge.delay_s))
                charge.paid_ns = pace.at_ns
            if pace.lineage == last.lineage:
                covered = set(sorted(charge.replicas)[:cover])
                cover, short = cover - len(covered), charge.replicas - covered
                # A replica that has rejoined with no copy took part in the latest step.
                missed = max(0, gained * len(short) - len(short & rejoined))
                charge.dropped += missed
                took_s = stood_s / max(1, gained)
                if not pace.keeps_batch:
                    missed += len(covered.difference(self._stepped_without, last.standing_by))
                    charge.dropped_s += missed * min(step_s, took_s) / job.seats
                elif not any(own is each for each in self._paying):
                    charge.dropped_s += missed * took_s / job.seats

    def _note_copying(self, record: records.Record, rejoined: set[int]) -> None:
        """Such a replica is healed during its first step, and any other only after it."""
        self._copying -= rejoined
        if isinstance(record, records.Admit) and not record.at_once:
            self._copying.update(record.replicas)

    def _usual_s(self, pace: Pace | None) -> float:
        known = self._usual or pace
        learned_s = (known and known.step_s) or self._state.job.timing.step_s
        return min((each.usual_s for each in self._paying if each.usual_s), default=learned_s)

    def _share_overdue(self, pace: Pace | None, charges: list[Charge], now_ns: int) -> None:
        """The time since the latest step that is known. Up to `pace`, all has been counted."""
        if latest := pace if pace and self._is_later(pace) else self._pace:
            overdue_s = self._overdue_s(latest, now_ns)
            unheard_s = min(overdue_s, pace.unheard_s) if pace else overdue_s
            for charge in (payers := self._share(overdue_s, charges, now_ns)):
                charge.unheard_s += unheard_s / len(payers)

    def _overdue_s(self, pace: Pace, now_ns: int) -> float:
        expected_s = self._usual_s(pace) if pace.step else 0.0
        overdue_s = (now_ns - pace.at_ns) / 1e9 - expected_s
        # With no stamp of its own, nothing says for how long the job trained on after this one.
        began_ns = min((each.began_ns for each in self._paying), default=pace.at_ns)
        return max(0.0, min(overdue_s, (now_ns - began_ns) / 1e9))

    def _share(self, lost_s: float, charges: list[Charge], until_ns: int) -> list[Charge]:
        """`charges` are the open ones, or their copies. Returns those that paid."""
        paying = set(map(id, self._paying))
        payers = [each for each, own in zip(charges, self.open, strict=True) if id(own) in paying]
        for charge in payers:
            charge.lost_s += lost_s / len(payers)
            charge.shared |= len(payers) > 1
            charge.paid_ns = until_ns
        return payers

    def _pays(self, charge: Charge, pace: Pace | None) -> bool:
        state = self._state
        if charge.incident and state.incidents[charge.incident - 1].status == "held":
            return True
        # With no stamps, as in the ledger of an earlier release, there is no step to wait for.
        stepped = pace.at_ns > charge.unsettled_ns if pace else not charge.measured
        return not (stepped and charge.replicas.issubset(state.view.parked))

    def _charges_of(self, entry: Entry) -> list[Charge]:
        """The charges that an entry opens or prolongs."""
        record, state = entry.record, self._state
        plan, found = records.plan_of(record), []
        if isinstance(record, records.Ruling):
            found += self._charge_verdict(record, entry.wall_ns)
        elif isinstance(record, records.SitOut):  # a `Withdraw` is charged with its plan
            found += [self._open("sit_out", entry.wall_ns, [each]) for each in record.replicas]
        elif isinstance(record, records.Regroup):
            found.append(self._open("regroup", entry.wall_ns, []))
        closed = (self.by_incident.get(each.incident) for each in records.closings_of(record))
        found += [charge for charge in closed if charge and not charge.settled]
        if plan:
            self._take_over_replicas(plan)
            found += [charge for charge in self.open if charge.replicas & set(plan.replicas)]
            unclaimed = set(plan.replicas).difference(*(charge.replicas for charge in self.open))
            if unclaimed and state.running:
                found = found or [self._open(plan.trigger, entry.wall_ns, [])]
                found[0].replicas |= set() if plan.size else unclaimed  # which no step has lost
        return found

    def _take_over_replicas(self, plan: records.Plan) -> None:
        """A replica that fails again before it has trained is out on the later account."""
        own = next((each for each in self.open if each.incident in plan.incidents), None)
        for each in self.open:
            if own and each.incident and each.incident not in plan.incidents:
                own.replicas |= each.replicas.intersection(plan.replicas)
                each.replicas -= set(plan.replicas)

    def _charge_verdict(self, ruling: records.Ruling, wall_ns: int) -> list[Charge]:
        """It takes over the charges of its replicas that sat out before it."""
        state, verdict = self._state, ruling.verdict
        replicas = state.replicas_on(verdict.hosts).union(
            ruling.plan.replicas if ruling.plan else ()
        )
        if verdict.hosts and not replicas:  # the host held no place
            return []
        first = verdict.findings[0]
        # With no agent heard there, a hang and a loss of power look alike.
        cause = "unseen" if first.rule == "unseen_root" else first.trouble
        charge = self._open(cause or "failure", wall_ns, [])
        charge.incident = len(state.incidents)
        self.by_incident[charge.incident] = charge
        seen = bundle.decode(ruling.bundle).laggard if charge.cause == "slow" else None
        if isinstance(seen, Slowness) and seen.delay_s and (slow := slowdown(seen)):
            charge.lost_s, charge.usual_s = slow.samples * seen.delay_s, self._step_without_s(seen)
            charge.from_ns = wall_ns - int(slow.samples * (charge.usual_s + seen.delay_s) * 1e9)
            self._take_over_slow_steps(charge, verdict.hosts[0])
            charge.slow_host, charge.delay_s = verdict.hosts[0], seen.delay_s
        for earlier in [e for e in self.open if e.cause == "sit_out" and e.replicas & replicas]:
            charge.replicas |= earlier.replicas
            charge.wall_ns = min(charge.wall_ns, earlier.wall_ns)
            charge.from_ns = min(charge.began_ns, earlier.began_ns)
            charge.paid_ns = max(charge.paid_ns, earlier.paid_ns)
            charge.lost_s, earlier.lost_s = charge.lost_s + earlier.lost_s, 0.0
            charge.steps, earlier.steps = max(charge.steps, earlier.steps), 0
            charge.margin_s = max(charge.margin_s, earlier.margin_s)
            charge.dropped, earlier.dropped = charge.dropped + earlier.dropped, 0
            charge.dropped_s, earlier.dropped_s = charge.dropped_s + earlier.dropped_s, 0.0
            earlier.cause, earlier.settled = "", True
        self.open = [each for each in self.open if not each.settled]
        return [charge]

    def _take_over_slow_steps(self, charge: Charge, host: str) -> None:
        """Those that were charged before its verdict, as stalls or as its own, count only once."""
        since_ns = 2 * charge.from_ns - charge.wall_ns  # it may have been slow before its window
        earlier = [each for each in self.stalls if each.cause and each.from_ns > since_ns]
        earlier += [each for each in self.open if (each.cause, each.slow_host) == ("slowed", host)]
        charge.lost_s = max(charge.lost_s, sum(each.lost_s for each in earlier))
        for each in earlier:
            charge.from_ns = min(charge.from_ns, each.from_ns)
            each.cause, each.lost_s, each.settled = "", 0.0, True
        for each in self.open:  # the job keeps the pace of its slowest host
            each.slow_host = ""

    def _step_without_s(self, seen: Slowness) -> float:
        """The job's step without its slow host. Each measure of that can only fall short.

        `step_s` trails a slowdown that has just begun, and the usual step holds only a share of it.
        """
        least_s = max(seen.step_s, seen.samples[-1].own_s) - seen.delay_s
        slowed = sum(each.own_s - each.twins_s > seen.delay_s / 2 for each in seen.samples)
        if (usual := self._usual) and slowed < min(len(seen.samples), usual.samples):
            return max(least_s, usual.step_s - seen.delay_s * slowed / usual.samples)
        return least_s

    def _charge_last_stall(self, end: Entry) -> None:
        """With no stamp, its proposer has heard no rank since it started, and cannot time that."""
        pace = end.pace
        if self._paying or self._pace is None or (pace and not pace.stands):
            return
        charge = self._open("last_stall", end.wall_ns, [])
        if pace:
            charge.from_ns, charge.paid_ns = pace.at_ns, end.wall_ns
            charge.lost_s = max(
                0.0, (end.wall_ns - pace.at_ns) / 1e9 - pace.step_s * bool(pace.step)
            )
            charge.unheard_s = min(charge.lost_s, pace.unheard_s)
        charge.measured = pace is not None

    def _open(self, cause: str, wall_ns: int, replicas: Iterable[int]) -> Charge:
        charge = Charge(cause, wall_ns, set(replicas))
        self.charges.append(charge)
        self.open.append(charge)
        return charge

    def _end_job(self, pace: Pace | None, wall_ns: int) -> None:
        self._share_overdue(pace, self.open, wall_ns)
        for charge in self.open:
            charge.settled = True
        self.open, self._paying, self._pace, self._usual = [], [], None, None


def _before(pace: Pace, by_s: float) -> int:
    return pace.at_ns - int(by_s * 1e9)


def _margin_s(usual: Pace, steps: int) -> float:
    """Nineteen figures in twenty are within it, if steps vary at random.

    Each of the steps varies by itself, and the error in their usual time adds up over all of them.
    """
    if usual.samples < 2:
        return 0.0
    freedom = usual.samples - 1
    students_t = 1.96 + 2.4 / freedom + 3 / freedom**2  # within 1% from 4 degrees of freedom
    return students_t * usual.spread_s * math.sqrt(steps + steps**2 / usual.samples)
