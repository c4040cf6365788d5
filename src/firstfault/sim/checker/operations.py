"""The promises about resizes, rollouts and rollbacks: each does what was asked, and no more."""

from collections.abc import Iterator

from firstfault import records
from firstfault.sim import faults
from firstfault.sim.checker.run import Decision, Run


def asked_for(run: Run, made: Decision, plan: records.Plan) -> set[int]:
    """The replicas that a plan may start or end for an operator."""
    asked = [hit.fault for hit in run.faults.values() if hit.at_s <= made.at_s]
    view, size = made.before, made.before.size or made.before.span
    if any(isinstance(each, faults.Resize) and each.replicas == plan.size for each in asked):
        return set(range(*sorted((size, plan.size))))
    if plan.trigger == "rollout" and any(isinstance(each, faults.Rollout) for each in asked):
        old = (replica for replica in range(size) if replica not in view.updated)
        places = (place for replica in old for place in run.topology.places_of(replica))
        return set().union(*map(run.topology.replicas_at, places))
    return set()


def operations_have_their_effect(run: Run) -> Iterator[str]:
    for _, plan in run.plans:
        if plan.trigger in ("resize", "rollout") and plan.scope == "full":
            yield f"the {plan.trigger} restarted the whole job in epoch {plan.epoch}"
    yield from _rollouts_keep_their_pace(run)
    for each in (each for each in run.state.operations.ended if each.outcome == "done"):
        began = run.decisions[each.slot].before
        later = (made.before for made in run.decisions[(each.ended_slot or 0) + 1 :])
        view = next(later, run.view)
        running = set(range(view.span)).difference(view.parked)
        if each.size and not each.replicas & {*range(each.size)} <= running <= {*range(each.size)}:
            yield f"replicas {sorted(running)} run after the resize to {each.size}"
        is_a_rollout = isinstance(each.record, records.Rollout) and each.record.turn == "begin"
        if is_a_rollout and any(view.generation(replica) <= began.epoch for replica in running):
            yield "a replica runs its old processes after a rollout"


def _rollouts_keep_their_pace(run: Run) -> Iterator[str]:
    """One replica, with those that cannot move without it, goes first or has no successor."""
    topology, is_first = run.topology, False
    for made in run.decisions:
        if isinstance(made.record, records.Rollout) and made.record.turn in ("begin", "undo"):
            is_first = made.record.turn == "begin"
        if (plan := records.plan_of(made.record)) is None or plan.trigger != "rollout":
            continue
        one = topology.closure(plan.replicas[-1:])
        if plan.adopted:
            places = {place for replica in one for place in topology.places_of(replica)}
            one = topology.closure(set().union(*map(topology.replicas_at, places)))
        if (is_first or plan.adopted != plan.replicas) and not one.issuperset(plan.replicas):
            yield f"the rollout restarted replicas {list(plan.replicas)} at once"
        is_first = False
