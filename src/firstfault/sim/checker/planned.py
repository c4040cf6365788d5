"""The promises about an operator's planned work."""

from collections.abc import Iterator

from firstfault import records
from firstfault.sim import faults
from firstfault.sim.checker.run import Decision, Run, Step
from firstfault.sim.checker.stops import starved_sit_outs
from firstfault.sim.checker.verdicts import served
from firstfault.sim.history import Extra


def evicted(run: Run, before_slot: int) -> tuple[str, ...]:
    """The hosts that an operator has evicted before that slot, and has not released."""
    hosts: set[str] = set()
    for made in run.decisions[:before_slot]:
        if isinstance(made.record, records.Evict):
            hosts.update(made.record.hosts)
        elif isinstance(made.record, records.Release) and made.record.incident is None:
            hosts.difference_update(made.record.hosts)
    return tuple(sorted(hosts))


def resized(run: Run, made: Decision, plan: records.Plan) -> set[int]:
    """The replicas that it adds or removes, if an operator has last asked for that size."""
    earlier = (each.record for each in run.decisions[: made.slot])
    asked = [each.size for each in earlier if isinstance(each, records.Resize)]
    sizes = (run.job.at_size(size).dp for size in (made.before.size, plan.size))
    return set(range(*sorted(sizes))) if asked[-1:] == [plan.size] else set()


def a_covered_move_loses_nothing(run: Run) -> Iterator[str]:
    """Until a host has a fault, or a move lacks the spares or the standbys that it needs."""
    faulty = (hit for hit in run.faults.values() if not _is_harmless(hit.fault))
    until_s = min((hit.at_s for hit in faulty), default=run.end_s)
    for made, plan in run.plans:
        is_too_large = len(plan.replicas) > run.job.standby and _is_one_host_s(run, made, plan)
        if plan.parked or is_too_large:
            until_s = min(until_s, made.at_s)
    if not run.job.standby:
        return
    longer = {(extra.lineage, extra.step) for extra in run.history.of(Extra)}
    for step in (step for step in _unspoilt_steps(run) if step.at_s < until_s):
        if run.global_batches and (step.lineage, step.step) in longer:
            yield f"step {step.step} gave a replica more to do, though a standby was there"
        elif not run.global_batches and len(step.batches) < run.job.seats:
            yield f"step {step.step} lacks a batch, though a standby was there"


def _unspoilt_steps(run: Run) -> Iterator[Step]:
    """All but those that lack a replica which its real machine had starved or disturbed."""
    sat_out = [(made.before.number, replica) for made, replica in starved_sit_outs(run)]
    away: set[int] = set()
    for step in run.steps:
        away.update(replica for view, replica in sat_out if view < step.view)
        sat_out = [(view, replica) for view, replica in sat_out if view >= step.view]
        away |= served(run, run.views.get(step.view, run.view), tuple(run.disturbed))
        away.difference_update(step.members)
        if not away:
            yield step


def no_fault_undoes_a_rollback(run: Run) -> Iterator[str]:
    """No later restart loads what the job had saved between the rollback's step and itself."""
    back: records.Plan | None = None
    for _, plan in run.plans:
        loads_older = back and plan.restore and plan.restore.lineage < back.epoch
        if back and loads_older and not plan.is_rollback and plan.restore != back.restore:
            yield f"epoch {plan.epoch} loads {plan.restore}, which epoch {back.epoch} had given up"
        back = plan if plan.is_rollback else back


def _is_harmless(fault: faults.Fault) -> bool:
    return isinstance(fault, faults.Maintenance) or fault.hits == "coordinators"


def _is_one_host_s(run: Run, made: Decision, plan: records.Plan) -> bool:
    """Whether its replicas cannot go one at a time, since ties or evicted hosts join them."""
    named = made.record.hosts if isinstance(made.record, records.Evict) else ()
    places = made.before.places(run.job)
    shared = [
        run.topology.replicas_at(places[h])
        for h in (*evicted(run, made.slot), *named)
        if h in places
    ]
    return any(len(run.topology.closure(each)) > 1 for each in shared if each <= set(plan.replicas))
