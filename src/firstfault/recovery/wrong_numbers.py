"""What to record about a replica that has lost comparisons with its twins.

Its ranks say so in every heartbeat, so a coordinator that was away loses nothing. Twins go on
testing it meanwhile. So its plan may wait until the job can do without it, and is never a full one.

A host that was outvoted at every try may yet pass its diagnosis, and the script may be the cause.
So it is on probation, like any origin. If the replica fails on other hosts too, it is cleared.
"""

from collections.abc import Iterator

from firstfault import records
from firstfault.attribution import bundle as bundles
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import Verdict
from firstfault.effects import Now
from firstfault.evidence.comparisons import Lost
from firstfault.incident import Incident
from firstfault.observe.comparisons import lost_comparisons
from firstfault.observe.roster import Roster
from firstfault.records import Plan, Record
from firstfault.recovery.laggards import LOST_ITS_PLACE
from firstfault.recovery.planner import Planner
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies


class WrongNumbers:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies

    def next_record(self, now: Now) -> Record | None:
        state = self._state
        if not state.running or state.view.stopping:
            return None
        return next(filter(None, self._due(now)), None)

    def _due(self, now: Now) -> Iterator[Record | None]:
        state, named = self._state, set[int]()
        for incident in state.laggards():
            verdict, number = incident.verdict, incident.number
            if verdict.findings[0].trouble != "wrong":
                continue
            if incident.closing or incident.plan:
                yield self._settle(incident)
                continue
            named |= state.replicas_on(verdict.hosts)
            if state.places.keys().isdisjoint(verdict.hosts):
                yield records.Close((records.Closing(number, "replaced", LOST_ITS_PLACE),))
            elif not state.job.policy.observe_only and (plan := self._plan(number, verdict, now)):
                yield records.Replan(plan)
        for lost in lost_comparisons(state, self._roster):
            if lost.replica not in named and lost.replica not in state.view.parked:
                yield self._rule(lost, now)

    def _settle(self, incident: Incident) -> Record | None:
        """For a host that was named alone, and has passed its diagnosis since."""
        state, verdict, number = self._state, incident.verdict, incident.number
        host, rank = verdict.hosts[0], verdict.ranks[0]
        has_passed = any(each.incident == number for each in state.standings.of(host, "origin"))
        if not (has_passed and incident.is_unconfirmed and verdict.outcome == "attributed"):
            return None
        replica = state.topology.replica(rank)
        later = (each for each in state.unsettled.values() if each.number > number)
        recurring = (f for each in later for f in each.verdict.findings if f.trouble == "recurring")
        if any(replica in map(state.topology.replica, each.ranks) for each in recurring):
            return records.Release((host,), automatic=True, incident=number)
        return None

    def _rule(self, lost: Lost, now: Now) -> Record | None:
        state = self._state
        bundle = bundles.Bundle(job=state.job, views=(state.view,), events=(), lost=lost)
        if (verdict := attribute(bundle)) is None:
            return None
        plan = self._plan(len(state.incidents) + 1, verdict, now)
        if state.job.policy.observe_only:
            return records.Ruling(verdict, bundles.encode(bundle), would_plan=plan)
        return records.Ruling(verdict, bundles.encode(bundle), plan)

    def _plan(self, number: int, verdict: Verdict, now: Now) -> Plan | None:
        if self._state.paused:
            return None
        plan = Planner(self._state, self._supplies.at(now), {number: verdict}).for_failure()
        return plan if isinstance(plan, Plan) and plan.scope == "partial" else None
