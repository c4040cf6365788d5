"""Which hosts have computed wrongly, and which steps hold what they computed."""

from firstfault.sim import faults
from firstfault.sim.checker.run import Run, Step
from firstfault.sim.history import Applied, Spoiled


def miscalculating(run: Run, by_s: float) -> set[str]:
    hits = (hit for hit in run.faults.values() if isinstance(hit.fault, faults.WrongNumbers))
    return {host for hit in hits if hit.at_s <= by_s for host in hit.targets}


def final_steps(run: Run) -> list[Step]:
    """Those that no rollback has discarded, in order."""
    final: list[Step] = []
    for step in sorted(run.steps, key=lambda each: (each.lineage, each.step), reverse=True):
        final += [step] * (not final or step.step < final[-1].step)
    return final[::-1]


def wrong_steps(run: Run) -> int:
    """In the final state: those with a quiet error, and all from a gross one on."""
    differing = {
        (applied.lineage, applied.step)
        for applied in run.history.of(Applied)
        if (right := run.recomputed.get((applied.lineage, applied.step)))
        for rank, state in zip(applied.ranks, applied.states, strict=True)
        if state != right[run.topology.shard(rank)]
    }
    spoiled = {(each.lineage, each.step) for each in run.history.of(Spoiled)}
    return len((spoiled | differing) & {(step.lineage, step.step) for step in final_steps(run)})
