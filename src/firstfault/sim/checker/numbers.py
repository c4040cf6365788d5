"""Which hosts have computed wrongly, and which steps hold what they computed."""

from firstfault.rank.numbers.review import PATROL_STEPS
from firstfault.sim import faults
from firstfault.sim.checker.run import Injected, Run, Step
from firstfault.sim.history import Applied

_QUIET = "quiet", "gradient"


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
    final = final_steps(run)
    quiet = {each for hit in run.faults.values() for each in _quietly_wrong(run, hit, final)}
    return len(quiet | (differing & {(step.lineage, step.step) for step in final}))


def _quietly_wrong(run: Run, hit: Injected, steps: list[Step]) -> list[tuple[int, int]]:
    fault, found = hit.fault, []
    if not isinstance(fault, faults.WrongNumbers) or (fault.size, fault.where) != _QUIET:
        return []
    for step in (each for each in steps if hit.at_s < each.at_s < hit.until_s):
        places = run.views[step.view].places(run.job) if step.view in run.views else {}
        ranks = (run.topology.ranks_at(places[host]) for host in hit.targets if host in places)
        replicas = {
            run.topology.replica(r) for own in ranks for r in own[fault.gpu : fault.gpu + 1]
        }
        is_mended = (
            (step.step - 1) % PATROL_STEPS == 0 and len(step.members) > 2 and run.job.elastic
        )
        is_covered = not set(step.batches) <= set(step.members)  # by any shadow, for all it knows
        if not (is_mended or replicas.isdisjoint(step.members if is_covered else step.batches)):
            found.append((step.lineage, step.step))
    return found[:1] if fault.once else found
