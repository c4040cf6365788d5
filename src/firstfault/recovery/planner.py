"""Plans: which replicas restart, on which hosts, and when the whole job has to.

The restart set is the closure of the roots' replicas over rigid groups and over the barred hosts
that they share, and nothing else. A full restart always carries a typed reason. A plan that cannot
be made yet is a `Hold`.
"""

from collections.abc import Collection, Iterable, Mapping, Set

from msgspec.structs import replace

from firstfault.attribution.verdict import Finding, Trouble, Verdict
from firstfault.job import hostlist
from firstfault.job.topology import Topology
from firstfault.job.view import UNSEEN
from firstfault.observe.supply import Supply
from firstfault.pool.standing import cleared_by
from firstfault.records import ASKED_FOR, Closing, Escalation, Plan, Suspect, Trigger
from firstfault.recovery.closings import Closings, without_the_busy
from firstfault.recovery.placement import Placement, places_of
from firstfault.recovery.replicas import State
from firstfault.recovery.retries import (
    AFTER_A_FIX,
    MAX_FAILED_STARTS,
    MAX_HEALING_RETRIES,
    Hold,
    RestartCap,
    futile,
)
from firstfault.recovery.sanctions import Sanctions, has_record, outvoted
from firstfault.recovery.state import JobState
from firstfault.recovery.writers import reboots

# A finding of these kinds may name no host, and yet concern only the replicas of its ranks.
_OF_SOME_REPLICAS: tuple[Trouble, ...] = (
    "healing",
    "recurring",
    "between_steps",
    "blocked",
    "split",
)
_ERRORS: tuple[Trouble, ...] = ("recurring", "raised")  # with no host, they move nothing
_NONE: frozenset[int] = frozenset()
_WHY: dict[Escalation, str] = {
    "closure_is_whole_job": "every replica depends on the failed ranks",
    "no_live_holder": "no surviving replica holds the state",
    "below_min_replicas": "fewer than min_replicas would train on",
    "no_root": "the job is stuck with no root to replace",
    "operator": "an operator asked",
}


def replicas_that_raised(state: JobState, supply: Supply, findings: Iterable[Finding]) -> set[int]:
    """Those in which processes have died with no host to blame, by now."""
    named = (state.topology.replica(rank) for finding in findings for rank in finding.ranks)
    return {*named, *supply.dead}


def leaves_survivors(state: JobState, replicas: Iterable[int]) -> bool:
    """Whether the job can train on while these restart."""
    others = state.replicas.holders - state.topology.closure(replicas)
    return state.job.elastic and state.has_trained and len(others) >= state.job.min_replicas


class Planner:
    """Makes the next epoch's plan. `verdicts`, by incident, are those that it must answer."""

    def __init__(self, state: JobState, supply: Supply, verdicts: Mapping[int, Verdict]) -> None:
        verdicts = {number: without_the_busy(verdict) for number, verdict in verdicts.items()}
        self._state, self._supply, self._verdicts = state, supply, verdicts
        self._job, self._view, self._topology = state.job, state.view, state.topology
        self._roots = {host for verdict in verdicts.values() for host in verdict.hosts}
        self._findings = [f for verdict in verdicts.values() for f in verdict.findings]
        self._closings = Closings(state, supply, verdicts)
        self._spared: set[str] = set()  # roots that the job cannot do without
        self._evicted: set[str] = set()  # by the record that this plan is for
        self._lacks_hosts = False  # and nothing else holds the restart back
        closings = self.closings()
        cleared = {key for each in closings for key in cleared_by(each, verdicts[each.incident])}
        self._barred = state.standings.aside_without(cleared)
        self._barred.update(host for closing in closings for host in closing.aside)
        self._barred.update(self._closings.hosts_waiting("broken"), supply.unfit)
        mute = (host for f in self._findings if f.trouble == "healing" for host in f.leads)
        self._barred.update(set(mute).intersection(supply.unreachable))  # it could start no rank

    def closings(self, *, ending: bool = False) -> tuple[Closing, ...]:
        return self._closings.of(self._verdicts, self._spared, ending=ending)

    def for_failure(self) -> Plan | Hold | None:
        """None if nothing that runs depends on the roots."""
        healing = all(finding.trouble == "healing" for finding in self._findings)
        reason = "; ".join(dict.fromkeys(each.summary for each in self._verdicts.values()))
        for finding in futile(self._state, self._findings):
            if not finding.hosts and not (finding.failure and finding.failure.followed_rank):
                # Without this replica, the next would be given the same batch.
                return Hold(finding.summary, AFTER_A_FIX)
        plan = self._restart("stalled_healing" if healing else "failure", reason)
        if isinstance(plan, Hold) and self._roots and self._roots.issubset(self._supply.unstarted):
            anew = self.for_unstarted(sorted(self._roots))  # which no limit on restarts bars
            return anew if isinstance(anew, Plan) else plan
        return plan

    def suspects_needed(self) -> Suspect | None:
        """For a restart that lacks hosts: the origins that it could use if they passed their tests.

        Those end their ranks, so only where a process is gone already, and the job cannot resume.
        """
        self.for_failure()
        for closing in self.closings() if self._lacks_hosts else ():
            aside = {h: why for h, why in closing.aside.items() if why.standing == "suspect"}
            has_died = any(map(has_record, self._verdicts[closing.incident].findings))
            if has_died and (aside or self._doubted()):
                return Suspect(closing.incident, aside, tuple(self._doubted()))
        return None

    def for_eviction(self, hosts: Collection[str], reason: str) -> Plan | Hold | None:
        self._roots.update(hosts)
        self._barred.update(hosts)
        self._evicted.update(hosts)
        return self._restart("eviction", reason)

    def for_stalled_healing(self, replica: int, hosts: Collection[str]) -> Plan | Hold | None:
        self._roots.update(hosts)
        return self._restart("stalled_healing", f"replica {replica} made no progress in healing")

    def for_dead_healing(self, replica: int, hosts: Collection[str]) -> Plan | Hold | None:
        """For each further try, its `hosts` give way to spares if there are any."""
        reason = f"a rank of replica {replica} exited while healing, with no fault to be found"
        if self._has_no_retry(replica):
            return self._restart("stalled_healing", reason, given_up={replica})
        self._roots.update(hosts)
        return self._restart("stalled_healing", reason, dead={replica})

    def for_unstarted(self, hosts: Collection[str]) -> Plan | Hold:
        """No step has been trained, so starting again without these hosts loses nothing."""
        self._barred.update(hosts)
        reason = f"no rank can be started on {hostlist.brief(hosts)}"
        return self._restart_all("stalled_healing", "no_live_holder", reason)

    def for_blank_agents(self, replicas: Set[int], why: str, is_free: bool) -> Plan | Hold | None:
        """No host is at fault. If it `is_free`, no step has been trained, and no limit applies."""
        if not is_free:
            return self._restart("stalled_healing", why, dead=replicas)
        plan = self._restart_all("stalled_healing", "no_live_holder", why)
        return plan if isinstance(plan, Hold) else replace(plan, false_start=True)

    def for_operator(self, reason: str) -> Plan | Hold:
        return self._full("operator", "operator", reason)

    def for_script(self, replicas: Set[int], reason: str) -> Plan | Hold | None:
        """Their ranks have asked to start again. No host is at fault, so none moves."""
        return self._restart("script", reason, dead=replicas)

    def for_failed_life(self, reason: str) -> Plan | Hold:
        return self._full("failure", "no_root", reason)

    def for_refill(self) -> Plan | None:
        """Starts the parked replicas that the pool can now complete."""
        parked, places = self._state.replicas.that_are(State.PARKED), self._state.places
        self._barred.update(
            host
            for host in self._supply.unreachable  # one that also serves a live replica stays
            if host in places and self._state.replicas_on([host]).issubset(self._view.parked)
        )
        placement = self._placement(parked)
        placement.fill(parked)
        replicas = sorted(parked - placement.parked)
        if not replicas or not self._state.replicas.holders:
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

    def for_resize(self, size: int) -> Plan:
        """Added replicas start on spares. The highest retire, and their hosts go to the pool."""
        before, after = self._state.sized, self._job.at_size(size)
        self._job = self._job.grown(after.dp)
        self._topology = Topology(self._job)
        replicas = set(range(*sorted((before.dp, after.dp))))
        placement = self._placement(replicas)
        if after.dp > before.dp:
            placement.fill(replicas)
        else:
            placement.retire(replicas, after.dp)
        reason = f"an operator resizes the job from {before.seats} to {size} replicas"
        return replace(self._plan(placement, replicas, "resize", reason), size=size)

    def _restart(
        self, trigger: Trigger, reason: str, dead: Set[int] = _NONE, given_up: Set[int] = _NONE
    ) -> Plan | Hold | None:
        """Whatever the roots are, `dead` replicas restart, and those `given_up` are stopped."""
        rootless = [finding for finding in self._findings if not finding.hosts]
        if raised := [finding for finding in rootless if finding.trouble == "raised"]:
            failed = replicas_that_raised(self._state, self._supply, raised)
            if failed and leaves_survivors(self._state, failed):
                rootless = [finding for finding in rootless if finding.trouble != "raised"]
                dead, given_up = dead | failed, given_up | set(filter(self._has_no_retry, failed))
                if trigger == "failure" and failed <= self._state.replicas.untrained:
                    trigger = "stalled_healing"  # so that the tries are counted
        stalled = [rank for f in rootless if f.trouble not in _ERRORS for rank in f.ranks]
        holders = {self._view.holder(self._job, self._topology.place(rank)) for rank in stalled}
        if any(finding.trouble not in _OF_SOME_REPLICAS for finding in rootless):
            if self._state.full_restarts:  # the last one did not help, so try other hosts
                self._roots.update(holders)
            return self._full(trigger, "no_root", reason)
        # An error of the job's own restarts its replica, and moves nothing.
        moving = self._state.replicas_on(self._roots) | set(map(self._topology.replica, stalled))
        hit = moving.union(dead, given_up, self._replicas_that_failed(rootless))
        self._roots.update(holders)
        replicas = self._restart_set(hit)
        if not replicas:
            return None
        if escalation := self._escalation(replicas):
            return self._full(trigger, escalation, reason)
        worn_out = {
            r for r in replicas if self._state.replicas[r].failed_starts >= MAX_FAILED_STARTS
        }
        if worn_out and trigger != "eviction":
            given_up, moving = given_up | worn_out, moving - worn_out
            reason += f"; replica {min(worn_out)} has failed to start {MAX_FAILED_STARTS + 1} times"
        placement = self._swap(replicas, self._topology.closure(moving) & replicas, trigger)
        staying = placement.hosts()
        in_place = (each for each in self._findings if staying.issuperset(each.hosts))
        hopeless = self._replicas_that_failed(futile(self._state, in_place)).union(given_up)
        stopped = self._topology.closure(hopeless) & replicas
        vacant = tuple(sorted(placement.parked - stopped)) if stopped else ()
        placement.parked.update(stopped)
        plan = self._plan(placement, replicas, trigger, reason)
        return replace(plan, stopped=bool(stopped), vacant=vacant)

    def _has_no_retry(self, replica: int) -> bool:
        return self._state.replicas[replica].healing_retries >= MAX_HEALING_RETRIES

    def _swap(self, replicas: set[int], moving: set[int], trigger: Trigger) -> Placement:
        """Those that are `moving` go to spares whole, if that leaves one for each other suspect."""
        placement = self._placement(replicas)
        # A host that also serves a healthy replica stays where it is.
        own = [p for p in placement.holders if placement.served(p) <= moving]
        others = {self._state.places.get(host) for host in self._supply.suspected} - {None, *own}
        swaps_whole = self._job.policy.swap == "replica" and trigger != "eviction"
        if swaps_whole and len(own) + len(others) <= len(placement.spares):
            placement.move(own)
        placement.fill(replicas)
        self._replace_doubtful(placement, own)
        return placement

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
        if not self._job.elastic or len(replicas) == self._state.sized.dp:
            return "closure_is_whole_job"
        if not self._state.replicas.holders - replicas:
            return "no_live_holder"
        training = set(self._view.members(self._job))
        if training & replicas and len(training - replicas) < self._job.min_replicas:
            return "below_min_replicas"
        return None

    def _full(self, trigger: Trigger, escalation: Escalation, reason: str) -> Plan | Hold:
        cap = RestartCap(self._state, self._supply.restore, self._verdicts, trigger)
        hold = None if trigger in ASKED_FOR else cap.hold(self._roots, reason)
        plan = self._restart_all(trigger, escalation, reason)
        if isinstance(plan, Hold):
            self._lacks_hosts = hold is None
            return hold or plan
        if hold and not (hold.until_spares and self._roots.isdisjoint(self._holders(plan))):
            return hold
        return replace(plan, follows_progress=cap.follows_progress())

    def _holders(self, plan: Plan) -> set[str]:
        places = range(len(self._job.hosts))
        return {plan.moves.get(place, self._view.holder(self._job, place)) for place in places}

    def _restart_all(self, trigger: Trigger, escalation: Escalation, reason: str) -> Plan | Hold:
        job = self._state.sized
        replicas = set(range(job.dp))
        needed = job.min_replicas if job.elastic else job.dp
        barred = self._barred | outvoted(self._state)
        untestable = () if any(map(has_record, self._findings)) else self._doubted()
        # An agent that is not heard starts no rank, and every other rank would wait for it.
        for unheard, spared in (
            (self._supply.unreachable, set()),
            ((), set()),
            ((), self._worth_another_try()),
            ((), self._worth_another_try().union(untestable)),
        ):
            self._barred = barred.union(unheard) - spared
            placement = self._placement(replicas)
            placement.fill(replicas, at_least=job.min_replicas)
            if job.dp - len(placement.parked) >= needed:
                break
        self._barred = barred - spared
        if (running := job.dp - len(placement.parked)) < needed:
            return Hold(
                f"a full restart is needed, as {_WHY[escalation]}, but the healthy hosts make "
                f"only {running} of the {needed} replicas needed",
                "add spares or release hosts",
            )
        self._replace_doubtful(placement, list(placement.holders))
        self._spared |= spared & placement.hosts()
        return self._plan(placement, replicas, trigger, f"{_WHY[escalation]}: {reason}", escalation)

    def _doubted(self) -> list[str]:
        """Holders that still run ranks, and are out only for a fatal line that may be old."""
        state, worse = self._state, self._roots.union(self._supply.unfit)
        return [
            host
            for host in state.aside
            if state.runs_ranks(host) and host not in worse
            if all(each.kind == "doubt" for each in state.standings.reasons[host] if each.aside)
        ]

    def _worth_another_try(self) -> set[str]:
        """Hosts that only hung, or are back. If the job needs them, a strike is enough."""
        mild = ("stuck", "between_steps", "starting", "lost", "absent", "cut")
        named = {host for f in self._findings if f.trouble in mild for host in f.hosts}
        worse = {host for f in self._findings if f.trouble not in mild for host in f.hosts}
        worse.update(self._supply.unreachable, self._supply.away, self._state.aside)
        worse.update(self._supply.unfit, self._evicted, self._closings.hosts_waiting("broken"))
        sanctions = Sanctions(self._state, self._supply.wall_ns)
        limit = self._job.policy.max_strikes
        return {host for host in named - worse if sanctions.strikes(host) + 1 < limit}

    def _replace_doubtful(self, placement: Placement, places: list[int]) -> None:
        """Struck roots, and hosts that are in doubt, may stay, but only for want of a spare."""
        supply, noted = self._supply, self._state.standings.noted
        stuck = self._closings.hosts_waiting("stuck", "absent", "cut")
        for doubtful in (self._roots, stuck, supply.unreachable, supply.away, noted):
            theirs = (place for place in places if doubtful and placement.holder(place) in doubtful)
            placement.move(p for p in theirs if not placement.served(p) <= placement.parked)

    def _placement(self, replicas: Set[int]) -> Placement:
        places = places_of(self._topology, replicas)
        holders = {place: self._view.holder(self._job, place) for place in places}
        immovable = self._state.standings.noted.keys() | self._closings.hosts_waiting(
            "stuck", "absent"
        )
        immovable.update(self._supply.unready, self._supply.unreachable, self._supply.away)
        unfit = self._barred | self._roots | immovable.difference(self._supply.unreachable)
        spares = [host for host in self._supply.spares if host not in unfit]
        idle = frozenset(self._view.parked) - replicas
        running = frozenset(range(self._state.job.dp)) - idle - replicas
        return Placement(self._topology, holders, self._barred, spares, immovable, idle, running)

    def _ended_writers(self, verdicts: Mapping[int, Verdict]) -> dict[str, int]:
        lineage, known = self._view.lineage, self._supply.checkpoint
        has_told = known and known.lineage == lineage  # of what this lineage found, or a later one
        ended = {} if has_told else dict(self._view.ended)
        if self._job.elastic and reboots(self._state, verdicts):
            ended.update((h, below) for h, below in self._supply.ended.items() if below > lineage)
        return ended | dict.fromkeys(self._supply.unseen(), UNSEEN)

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
            for number, verdict in self._closings.waiting.items()
            if replicas.issuperset(self._state.replicas_of(verdict))
        }
        # Of their hosts, one that keeps its place or was only busy has nothing held against it.
        staying = placement.hosts()
        busy = self._closings.hosts_waiting("between_steps", "starting") - self._roots
        answered = dict(self._verdicts) | overtaken
        named = {host for verdict in answered.values() for host in verdict.hosts}
        leaving = set(placement.holders.values()) - staying - named - self._barred
        # With no place they hold nobody up, so they will get no verdict.
        if unheard := sorted(leaving.intersection(self._supply.unreachable)):
            reason += f"; also replaced, for not being heard: {hostlist.brief(unheard)}"
        if unplugged := sorted(leaving.intersection(self._supply.away).difference(unheard)):
            reason += f"; also replaced, for being off the network: {hostlist.brief(unplugged)}"
        ended = self._ended_writers(answered) if escalation else {}
        return Plan(
            epoch=self._view.epoch + 1,
            scope="full" if escalation else "partial",
            trigger=trigger,
            reason=reason,
            escalation=escalation,
            replicas=tuple(sorted(replicas)),
            parked=tuple(sorted(placement.parked)),
            moves=dict(sorted(placement.moves.items())),
            restore=self._supply.restore if escalation else None,
            or_later=any(ended.values()),
            ended=ended,
            finished=tuple(sorted(replicas.intersection(self._supply.finished))),
            incidents=tuple(answered),
            closings=self._closings.of(answered, self._spared | ((busy | staying) - self._barred)),
        )
