"""Plans: which replicas restart, on which hosts, and when the whole job has to.

The restart set is the closure of the roots' replicas over rigid groups and over the barred hosts
that they share, and nothing else. A full restart always carries a typed reason. A plan that cannot
be made yet is a `Hold`.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile

from msgspec.structs import replace

from firstfault.attribution.verdict import Finding, Trouble, Verdict
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint
from firstfault.recovery.placement import Placement, places_of
from firstfault.recovery.records import Begin, Closing, Escalation, How, Plan, Trigger
from firstfault.recovery.sanctions import Sanctions, has_record
from firstfault.recovery.standing import cleared_by
from firstfault.recovery.state import ENDED_FIRST, JobState

# An error that has come back this often, with no progress between, is not tried again.
MAX_REPEATS = 2
MAX_HEALING_RETRIES = 3  # in a row, of a replica that fails to heal with nobody blamed
RESTARTED_ANYWAY = "its ranks were restarted for another reason"
_AFTER_A_FIX = "fix the cause, then run `firstfault resume`"
_TO_ASK_FOR_RESTARTS = (
    "if the script resumes from its own checkpoint, run `firstfault resume` to restart it once, "
    "or start the job with policy.max_full_restarts = 3"
)
# A finding of these kinds may name no host, and yet concern only the replicas of its ranks.
_OF_SOME_REPLICAS: tuple[Trouble, ...] = ("healing", "recurring", "between_steps")
_WHY: dict[Escalation, str] = {
    "closure_is_whole_job": "every replica depends on the failed ranks",
    "no_live_holder": "no surviving replica holds the state",
    "below_min_replicas": "fewer than min_replicas would train on",
    "no_root": "the job is stuck with no root to replace",
    "operator": "an operator asked",
}


@dataclass(frozen=True)
class Supply:
    """What the proposer knows beyond the ledger."""

    spares: Sequence[str] = ()  # in the pool, healthy and idle; best first
    unreachable: Collection[str] = ()
    checkpoint: Checkpoint | None = None  # the latest that is complete
    suspected: Collection[str] = ()  # hosts that may soon need a spare of their own
    away: Collection[str] = ()  # hosts that are known to be off the training network
    timed_out: Collection[int] = ()  # incidents whose trouble has outlasted the time-out
    hopeless: Collection[int] = ()  # those that the job cannot get over, whether timed out or not
    wall_ns: int = 0


@dataclass(frozen=True)
class Hold:
    reason: str
    advice: str = ""  # for an operator; a job that is about to exit has none

    def __str__(self) -> str:
        return f"{self.reason}; {self.advice}" if self.advice else self.reason


class Planner:
    """Makes the next epoch's plan. `verdicts`, by incident, are those that it must answer."""

    def __init__(self, state: JobState, supply: Supply, verdicts: Mapping[int, Verdict]) -> None:
        verdicts = {number: _without_the_busy(verdict) for number, verdict in verdicts.items()}
        self._state, self._supply, self._verdicts = state, supply, verdicts
        self._job, self._view, self._topology = state.job, state.view, state.topology
        self._roots = {host for verdict in verdicts.values() for host in verdict.hosts}
        self._findings = [f for verdict in verdicts.values() for f in verdict.findings]
        # Held verdicts that are not due. A plan that ends their processes answers them too.
        self._waiting = {i.number: i.verdict for i in state.held() if i.number not in verdicts}
        self._spared: set[str] = set()  # roots that the job cannot do without
        closings = self.closings()
        cleared = {key for each in closings for key in cleared_by(each, verdicts[each.incident])}
        self._barred = state.standings.aside_without(cleared)
        self._barred.update(host for closing in closings for host in closing.aside)
        self._barred.update(self._hosts_waiting("broken"))

    def closings(self, *, ending: bool = False) -> tuple[Closing, ...]:
        return self._close(self._verdicts, self._spared, ending)

    def _close(
        self, verdicts: Mapping[int, Verdict], spared: set[str], ending: bool = False
    ) -> tuple[Closing, ...]:
        sanctions = Sanctions(self._state, self._supply.wall_ns, self._supply.unreachable)
        return tuple(
            sanctions.close(
                number,
                verdict,
                *self._how(number, verdict, ending),
                spared=spared | self._released_since(number, verdict),
            )
            for number, verdict in verdicts.items()
        )

    def _how(self, number: int, verdict: Verdict, ending: bool) -> tuple[How, str]:
        if any(map(has_record, verdict.findings)):
            return "confirmed", "by its own record"
        if number in self._supply.timed_out:
            return "confirmed", "it outlasted the time-out"
        if ending:
            return "ended", ENDED_FIRST
        if number in self._waiting:
            return "replaced", RESTARTED_ANYWAY
        if number in self._supply.hopeless:
            return "replaced", "the job could no longer get over it"
        return "replaced", "swapping cost less than waiting"

    def _hosts_waiting(self, *troubles: Trouble) -> set[str]:
        return {
            host
            for number, verdict in self._waiting.items()
            for finding in verdict.findings
            if finding.trouble in troubles
            for host in set(finding.hosts) - self._released_since(number, verdict)
        }

    def _released_since(self, number: int, verdict: Verdict) -> set[str]:
        """An operator has vouched for these of its hosts, though not against any later verdict."""
        released, slot = self._state.released, self._slot_of(number)
        return {host for host in verdict.hosts if released.get(host, 0) > slot + 1}

    def for_failure(self) -> Plan | Hold | None:
        """None if nothing that runs depends on the roots."""
        healing = all(finding.trouble == "healing" for finding in self._findings)
        reason = "; ".join(verdict.summary for verdict in self._verdicts.values())
        for finding in self._futile():
            if not finding.hosts and not (finding.failure and finding.failure.followed_rank):
                # Without this replica, the next would be given the same batch.
                return Hold(finding.summary, _AFTER_A_FIX)
        return self._restart("stalled_healing" if healing else "failure", reason)

    def for_eviction(self, hosts: Collection[str], reason: str) -> Plan | Hold | None:
        self._roots.update(hosts)
        self._barred.update(hosts)
        return self._restart("eviction", reason)

    def for_stalled_healing(self, replica: int, hosts: Collection[str]) -> Plan | Hold | None:
        self._roots.update(hosts)
        return self._restart("stalled_healing", f"replica {replica} made no progress in healing")

    def for_dead_healing(self, replica: int, hosts: Collection[str]) -> Plan | Hold | None:
        """For each further try, its `hosts` give way to spares if there are any."""
        reason = f"a rank of replica {replica} exited while healing, with no fault to be found"
        spent = healing_retries(self._state, replica) >= MAX_HEALING_RETRIES
        self._roots.update(() if spent else hosts)
        return self._restart("stalled_healing", reason, dead={replica}, give_up=spent)

    def for_operator(self, reason: str) -> Plan | Hold:
        return self._full("operator", "operator", reason)

    def for_failed_life(self, reason: str) -> Plan | Hold:
        return self._full("failure", "no_root", reason)

    def for_refill(self) -> Plan | None:
        """Starts the parked replicas that the pool can now complete."""
        parked, places = set(self._view.parked) - self._state.stopped, self._state.places
        self._barred.update(
            host
            for host in self._supply.unreachable  # one that also serves a live replica stays
            if host in places and self._topology.replicas_at(places[host]) <= parked
        )
        placement = self._placement(parked)
        placement.fill(parked)
        replicas = sorted(parked - placement.parked)
        if not replicas or not self._state.holders_of_state():
            return None
        needed = set(places_of(self._topology, replicas))
        return Plan(
            epoch=self._view.epoch + 1,
            scope="partial",
            trigger="refill",
            reason="hosts are available for a parked replica",
            replicas=tuple(replicas),
            moves={place: host for place, host in placement.moves.items() if place in needed},
        )

    def _slot_of(self, number: int) -> int:
        incidents = self._state.incidents
        return incidents[number - 1].slot if number <= len(incidents) else self._state.slot

    def _futile(self) -> list[Finding]:
        """The findings that another try cannot help, unless an operator has asked for one since.

        That goes by when the failure happened, since its report may come after the request.
        """
        return [
            finding
            for finding in self._findings
            if self._job.elastic
            and (failure := finding.failure)
            and failure.repeats >= MAX_REPEATS
            and failure.view > self._state.resumed_in_view
        ]

    def _restart(
        self, trigger: Trigger, reason: str, dead: Collection[int] = (), give_up: bool = False
    ) -> Plan | Hold | None:
        """`dead` replicas restart whatever the roots are, or with `give_up` are stopped."""
        rootless = [finding for finding in self._findings if not finding.hosts]
        stalled = [rank for f in rootless if f.trouble != "recurring" for rank in f.ranks]
        holders = {self._view.holder(self._job, self._topology.place(rank)) for rank in stalled}
        if any(finding.trouble not in _OF_SOME_REPLICAS for finding in rootless):
            if self._state.full_restarts:  # the last one did not help, so try other hosts
                self._roots.update(holders)
            return self._full(trigger, "no_root", reason)
        moving = self._state.replicas_on(self._roots) | set(map(self._topology.replica, stalled))
        hit = moving.union(dead, self._replicas_that_failed(rootless))
        self._roots.update(holders)
        replicas = self._restart_set(hit)
        if not replicas:
            return None
        if escalation := self._escalation(replicas):
            return self._full(trigger, escalation, reason)
        placement = self._placement(replicas)
        # A host that also serves a healthy replica stays where it is.
        moving = self._topology.closure(moving) & replicas  # an error of the job's is not moved
        own = [p for p in placement.holders if self._topology.replicas_at(p) <= moving]
        whole = self._job.policy.swap == "replica" and trigger != "eviction"
        others = {self._state.places.get(host) for host in self._supply.suspected} - {None, *own}
        if whole and len(own) + len(others) <= len(placement.spares):
            placement.move(own)
        placement.fill(replicas)
        self._replace_doubtful(placement, own)
        staying = {placement.holder(place) for place in placement.holders}
        futile = [finding for finding in self._futile() if staying.issuperset(finding.hosts)]
        hopeless = self._replicas_that_failed(futile).union(dead if give_up else ())
        stopped = self._topology.closure(hopeless) & replicas
        placement.parked.update(stopped)
        return replace(self._plan(placement, replicas, trigger, reason), stopped=bool(stopped))

    def _restart_set(self, hit: set[int]) -> set[int]:
        """No replica restarts on a barred host, and one that leaves takes all its replicas down."""
        replicas: set[int] = set()
        while more := hit.difference(self._view.parked, replicas):
            replicas |= self._topology.closure(more)
            places = places_of(self._topology, replicas)
            holders = {self._view.holder(self._job, place) for place in places}
            hit = self._state.replicas_on(holders & self._barred)
        return replicas

    def _replicas_that_failed(self, findings: Iterable[Finding]) -> set[int]:
        return {self._topology.replica(each.failure.rank) for each in findings if each.failure}

    def _escalation(self, replicas: set[int]) -> Escalation | None:
        if not self._job.elastic or len(replicas) == self._job.dp:
            return "closure_is_whole_job"
        if not self._state.holders_of_state() - replicas:
            return "no_live_holder"
        training = set(self._view.members(self._job))
        if training & replicas and len(training - replicas) < self._job.min_replicas:
            return "below_min_replicas"
        return None

    def _full(self, trigger: Trigger, escalation: Escalation, reason: str) -> Plan | Hold:
        job = self._job
        progressed = self._has_progressed()
        if trigger != "operator" and (hold := self._capped(progressed, reason)):
            return hold
        replicas = set(range(job.dp))
        needed = job.min_replicas if job.elastic else job.dp
        for spared in (set(), self._worth_another_try()):
            self._barred -= spared
            placement = self._placement(replicas)
            placement.fill(replicas, at_least=job.min_replicas)
            if job.dp - len(placement.parked) >= needed:
                break
        if (running := job.dp - len(placement.parked)) < needed:
            return Hold(
                f"a full restart is needed, as {_WHY[escalation]}, but the healthy hosts make "
                f"only {running} of the {needed} replicas needed",
                "add spares or release hosts",
            )
        self._replace_doubtful(placement, list(placement.holders))
        self._spared |= spared & {placement.holder(place) for place in placement.holders}
        plan = self._plan(placement, replicas, trigger, f"{_WHY[escalation]}: {reason}", escalation)
        return replace(plan, follows_progress=progressed)

    def _capped(self, progressed: bool, reason: str) -> Hold | None:
        state, policy = self._state, self._job.policy
        if policy.max_restarts is not None and state.restarts >= policy.max_restarts:
            allowed = f"its {policy.max_restarts} restarts are used up"
            return Hold(f"{reason}, and {allowed if state.restarts else 'no restart is allowed'}")
        in_vain = not state.is_progress(self._supply.checkpoint) and not progressed
        repeats = state.full_restarts if in_vain else 0
        if repeats < policy.max_full_restarts:
            return None
        if policy.max_full_restarts:
            tried = f"{repeats} full restarts have reached no new checkpoint"
            return Hold(f"{reason}, and {tried}", _AFTER_A_FIX)
        if any(self._slot_of(number) < state.retried for number in self._verdicts):
            return None  # an operator has asked for this one
        return Hold(f"{reason}, and no restart is allowed", _TO_ASK_FOR_RESTARTS)

    def _has_progressed(self) -> bool:
        """For a script whose checkpoints are not seen: it ran, and then met some other fault."""
        state = self._state
        if self._job.elastic or self._supply.checkpoint or not state.has_trained:
            return False
        answered = state.plans[-1].incidents if state.plans else ()
        before = {host for each in answered for host in state.incidents[each - 1].verdict.hosts}
        return all(f.hosts and before.isdisjoint(f.hosts) for f in self._findings)

    def _worth_another_try(self) -> set[str]:
        """Hosts that only hung, or are back. If the job needs them, a strike is enough."""
        mild = ("stuck", "between_steps", "starting", "lost", "absent", "cut")
        named = {host for f in self._findings if f.trouble in mild for host in f.hosts}
        worse = {host for f in self._findings if f.trouble not in mild for host in f.hosts}
        worse.update(self._supply.unreachable, self._supply.away, self._state.aside)
        sanctions, limit = (
            Sanctions(self._state, self._supply.wall_ns),
            self._job.policy.max_strikes,
        )
        return {host for host in named - worse if sanctions.strikes(host) + 1 < limit}

    def _replace_doubtful(self, placement: Placement, places: list[int]) -> None:
        """Struck roots, and hosts that are in doubt, may stay, but only for want of a spare."""
        running = [p for p in places if not self._topology.replicas_at(p) <= placement.parked]
        noted, stuck = self._state.standings.noted, self._hosts_waiting("stuck", "absent", "cut")
        for doubtful in (self._roots, stuck, self._supply.unreachable, noted):
            placement.move(place for place in running if placement.holder(place) in doubtful)

    def _placement(self, replicas: Iterable[int]) -> Placement:
        places = places_of(self._topology, replicas)
        holders = {place: self._view.holder(self._job, place) for place in places}
        immovable = self._state.standings.noted.keys() | self._hosts_waiting("stuck", "absent")
        unfit = self._barred | self._roots | immovable
        spares = [host for host in self._supply.spares if host not in unfit]
        return Placement(self._topology, holders, self._barred, spares, immovable)

    def _plan(
        self,
        placement: Placement,
        replicas: set[int],
        trigger: Trigger,
        reason: str,
        escalation: Escalation | None = None,
    ) -> Plan:
        overtaken = {
            number: verdict
            for number, verdict in self._waiting.items()
            if replicas.issuperset(self._state.replicas_of(verdict))
        }
        # Of their hosts, one that keeps its place or was only busy has nothing held against it.
        staying = set(map(placement.holder, placement.holders))
        excused = (self._hosts_waiting("between_steps", "starting") | staying) - self._barred
        answered = dict(self._verdicts) | overtaken
        return Plan(
            epoch=self._view.epoch + 1,
            scope="full" if escalation else "partial",
            trigger=trigger,
            reason=reason,
            escalation=escalation,
            replicas=tuple(sorted(replicas)),
            parked=tuple(sorted(placement.parked)),
            moves=dict(sorted(placement.moves.items())),
            restore=self._supply.checkpoint if escalation else None,
            incidents=tuple(answered),
            closings=self._close(answered, self._spared | (excused - self._roots)),
        )


def healing_retries(state: JobState, replica: int) -> int:
    """How many of its latest restarts, in a row, were only because it had not healed."""
    own = (plan for plan in reversed(state.plans) if replica in plan.replicas)
    return len(list(takewhile(lambda plan: plan.trigger == "stalled_healing", own)))


def _without_the_busy(verdict: Verdict) -> Verdict:
    """A root that is between steps is not killed for another's trouble. It is named again alone."""
    others = tuple(each for each in verdict.findings if each.trouble != "between_steps")
    if len(others) in (0, len(verdict.findings)):
        return verdict
    hosts = tuple(host for finding in others for host in finding.hosts)
    return replace(verdict, hosts=hosts, findings=others)


def begin(
    job: Job, restore: Checkpoint | None, barred: Collection[str], spares: Sequence[str]
) -> Begin | Hold:
    """A job's first placement, without the hosts that are set aside or run other code."""
    fit = [host for host in spares if host not in barred]
    placement = Placement(Topology(job), dict(enumerate(job.hosts)), barred, fit)
    placement.fill(range(job.dp), at_least=job.min_replicas)
    if job.dp - len(placement.parked) < (job.min_replicas if job.elastic else job.dp):
        unfit = [host for host in job.hosts if host in barred]
        return Hold(
            f"{len(unfit)} of the job's hosts ({unfit[0]} among them) are set aside or run "
            "other code, and too few spares are ready"
        )
    return Begin(job, restore, placement.moves, tuple(sorted(placement.parked)))
