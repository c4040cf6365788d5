"""The ranks' side of the promises: one history of steps, right states, and no act by the fenced.

States are recomputed from the committed steps and their members alone, with no messages, no
views and no step protocol.
"""

from collections.abc import Iterator

from firstfault.job.view import View
from firstfault.sim.checker.run import Run, Step
from firstfault.sim.history import Applied, Repeated, StaleAct


def old_epochs_are_fenced(run: Run) -> Iterator[str]:
    for act in run.history.of(StaleAct):
        if act.accepted:
            yield f"{act.action} by a replaced rank of {act.host} was accepted"
    before = {(step.lineage, step.step + 1): step for step in run.steps}
    for applied in run.history.of(Applied):
        if (view := run.views.get(applied.view)) is None:
            yield f"step {applied.step} was trained in view {applied.view}, which no record made"
            continue
        members = set(view.members(run.job))
        least = members - _may_stand_by(view, before.get((applied.lineage, applied.step)))
        if not least <= set(applied.members) <= members:
            yield f"step {applied.step} was not trained by the members of its view, {view.number}"
        acting = zip(map(run.topology.replica, applied.ranks), applied.generations, strict=True)
        for replica, generation in sorted(set(acting)):
            if generation != view.generation(replica) or not view.trains(replica):
                yield f"generation {generation} of replica {replica} acted in view {view.number}"


def _may_stand_by(view: View, before: Step | None) -> set[int]:
    """In the first step after a regroup: replicas that have not trained since they were let in."""
    if view.number != view.regroup or (before and before.view == view.number):
        return set()
    return {
        replica
        for replica, admitted_in in view.returned.items()
        if not (before and replica in before.members and before.view >= admitted_in)
    }


def no_survivor_loses_work(run: Run) -> Iterator[str]:
    """No process runs a step's passes twice, unless it ran them first as a joiner.

    No gradient is left out either, since the fencing check holds a step's members to its view's.
    """
    for repeated in run.history.of(Repeated):
        replica = run.topology.replica(repeated.rank)
        yield f"replica {replica} repeated the passes of step {repeated.step + 1}"


def states_match_recomputation(run: Run) -> Iterator[str]:
    members = {(step.lineage, step.step): step.members for step in run.steps}
    expected = run.recomputed
    shard = [run.topology.shard(rank) for rank in range(run.job.ranks)]
    for applied in run.history.of(Applied):
        key, step = (applied.lineage, applied.step), f"step {applied.step}"
        if applied.members != members[key]:
            yield f"{step} was applied with two different sets of members"
        elif key not in expected:
            yield f"{step} of lineage {applied.lineage} follows no recorded step"
        else:
            for rank, state in zip(applied.ranks, applied.states, strict=True):
                if state != expected[key][shard[rank]]:
                    yield f"replica {run.topology.replica(rank)} holds a wrong state after {step}"
