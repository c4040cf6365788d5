"""The plan for hosts that hold the job up and train on: only a swap, and only if that pays."""

import dataclasses
from collections.abc import Callable, Collection

from firstfault.attribution import bundle as bundles
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import Verdict
from firstfault.evidence.laggards import Laggard
from firstfault.observe.supply import Supply
from firstfault.records import Plan, Ruling
from firstfault.recovery.planner import Planner
from firstfault.recovery.state import JobState

# The trouble is taken to last for this long, and for as long again as it has been named.
HORIZON_S = 600.0
REJOIN_STEPS = 2  # that a restarted replica misses, beyond its resync


def ruling(
    state: JobState, seen: Laggard, plan_for: Callable[[int, Verdict], Plan | None]
) -> Ruling | None:
    """None if these figures prove nothing. `plan_for` is given the new incident's number."""
    bundle = bundles.Bundle(job=state.job, views=(state.view,), events=(), laggard=seen)
    if (verdict := attribute(bundle)) is None:
        return None
    plan = plan_for(len(state.incidents) + 1, verdict)
    if state.job.policy.observe_only:
        return Ruling(verdict, bundles.encode(bundle), would_plan=plan)
    return Ruling(verdict, bundles.encode(bundle), plan)


def swap(
    state: JobState,
    supply: Supply,
    number: int,
    verdict: Verdict,
    *,
    going: Collection[str],
    lost_share: float,
    step_s: float,
) -> Plan | None:
    """The job loses `lost_share` of its time, and is no quicker until all `going` have gone."""
    if state.paused or len(supply.spares) < len(going):
        return None
    plan = Planner(
        state, dataclasses.replace(supply, suspected=going), {number: verdict}
    ).for_failure()
    if not isinstance(plan, Plan) or plan.scope == "full" or plan.parked:
        return None
    places = {state.places[host] for host in verdict.hosts if host in state.places}
    if not places <= plan.moves.keys():
        return None
    # Both costs are in seconds of one replica's training.
    away_s = state.job.timing.resync_s + REJOIN_STEPS * step_s
    swap_s = len(going) / len(places) * len(plan.replicas) * away_s
    earlier = state.incidents[number - 1 : number]
    named_s = (supply.wall_ns - earlier[0].wall_ns) / 1e9 if earlier else 0.0
    keeping_s = len(state.view.members(state.job)) * (HORIZON_S + max(named_s, 0.0)) * lost_share
    return plan if swap_s < keeping_s else None
