"""The ranks' side of the promises: one history of steps, right states, and no act by the fenced.

States are recomputed from the committed steps and their members alone, with no messages, no
views and no step protocol.
"""

from collections import defaultdict
from collections.abc import Iterator

from firstfault.sim.checker.run import Run
from firstfault.sim.history import Applied, Repeated, StaleAct


def old_epochs_are_fenced(run: Run) -> Iterator[str]:
    for act in run.history.of(StaleAct):
        if act.accepted:
            yield f"{act.action} by a replaced rank of {act.host} was accepted"
    for applied in run.history.of(Applied):
        if (view := run.views.get(applied.view)) is None:
            yield f"step {applied.step} was trained in view {applied.view}, which no record made"
            continue
        if not all(map(view.trains, applied.members)):
            yield f"step {applied.step} was not trained by the members of its view, {view.number}"
        acting = zip(map(run.topology.replica, applied.ranks), applied.generations, strict=True)
        for replica, generation in sorted(set(acting)):
            if generation != view.generation(replica) or not view.trains(replica):
                yield f"generation {generation} of replica {replica} acted in view {view.number}"


def no_survivor_loses_work(run: Run) -> Iterator[str]:
    """No process runs a step's passes twice, and a member's gradient is never thrown away.

    Only a replica that did not apply the step before has no gradient for this one.
    """
    for repeated in run.history.of(Repeated):
        replica = run.topology.replica(repeated.rank)
        yield f"replica {replica} repeated the passes of step {repeated.step + 1}"
    lives: dict[tuple[int, int], set[tuple[int, int]]] = defaultdict(set)
    for applied in run.history.of(Applied):
        replicas = map(run.topology.replica, applied.ranks)
        lives[applied.lineage, applied.step].update(zip(replicas, applied.generations, strict=True))
    for step in run.steps:
        if (view := run.views.get(step.view)) is None:
            continue
        for replica in set(view.members(run.job)).difference(step.members):
            if (replica, view.generation(replica)) in lives[step.lineage, step.step - 1]:
                yield f"step {step.step} lacks the gradient of replica {replica}, which had one"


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
