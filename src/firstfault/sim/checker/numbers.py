"""Which hosts have computed wrongly, and which steps hold what they computed."""

from collections.abc import Iterator
from dataclasses import replace

from firstfault.job.view import View
from firstfault.sim import faults
from firstfault.sim.checker.run import Injected, Run, Step
from firstfault.sim.history import Applied, Exited, Spoiled


def miscalculating(run: Run, by_s: float) -> set[str]:
    hits = (hit for hit in run.faults.values() if isinstance(hit.fault, faults.WrongNumbers))
    return {host for hit in hits if hit.at_s <= by_s for host in hit.targets}


def wrecks(run: Run) -> Iterator[Injected]:
    """A rank ends on weights that no twin can heal. Each is given as a fault from then on."""
    for hit in run.faults.values():
        if isinstance(hit.fault, faults.WrongNumbers) and hit.fault.where == "weights":
            for ended in run.history.of(Exited):
                at_s = ended.at_s - run.zero_s
                view = next((made.before for made in run.decisions if made.at_s > at_s), run.view)
                is_own = ended.generation == view.generation(run.topology.replica(ended.ranks[0]))
                if ended.host in hit.targets and is_own and at_s >= hit.at_s:
                    yield replace(hit, targets=(ended.host,), at_s=at_s)


def may_leave_out(run: Run, view: View, replicas: set[int], at_s: float) -> bool:
    """A quiet error that no third replica can place leaves a loop unverified, and NaNs untested.

    A step may then lack the replicas of hosts that compute wrongly, and one for each bad batch.
    """
    fired = [hit.fault for hit in run.faults.values() if hit.at_s <= at_s]
    sizes = {f.size for f in fired if isinstance(f, faults.WrongNumbers | faults.BadBatch)}
    if not sizes >= {"quiet", "nan"}:
        return False
    wrong = miscalculating(run, at_s)
    places = (place for host, place in view.places(run.job).items() if host in wrong)
    sound = replicas.difference(*map(run.topology.replicas_at, places))
    return len(sound) <= sum(isinstance(each, faults.BadBatch) for each in fired)


def final_steps(run: Run) -> list[Step]:
    """Those that no rollback has discarded, the latest first."""
    final: list[Step] = []
    for step in sorted(run.steps, key=lambda each: (each.lineage, each.step), reverse=True):
        final += [step] * (not final or step.step < final[-1].step)
    return final


def wrong_steps(run: Run) -> int:
    """In the final state: those with a quiet error, and all from a gross one on."""
    wrong = {(each.lineage, each.step) for each in run.history.of(Spoiled)}
    wrong.update(
        (applied.lineage, applied.step)
        for applied in run.history.of(Applied)
        if (right := run.recomputed.get((applied.lineage, applied.step)))
        for rank, state in zip(applied.ranks, applied.states, strict=True)
        if state != right[run.topology.shard(rank)]
    )
    return sum((step.lineage, step.step) in wrong for step in final_steps(run))
