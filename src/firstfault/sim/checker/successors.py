"""The promises about prepared successors, and about the moves that use them.

That no prepared process trains is the fencing check's: a ticket is no view's generation.
"""

from collections.abc import Iterator

from firstfault import records
from firstfault.job.view import is_ticket
from firstfault.sim import faults
from firstfault.sim.checker.run import Run
from firstfault.sim.history import Disturbed, Started, Starved


def prepared_only_as_ordered(run: Run) -> Iterator[str]:
    ordered = {
        (p.ticket, *move)
        for v in run.views.values()
        for p in v.prepared
        for move in p.moves.items()
    }
    for started in (each for each in run.history.of(Started) if is_ticket(each.generation)):
        if (started.generation, run.topology.place(started.ranks[0]), started.host) not in ordered:
            yield f"{started.host} prepared ranks that no record asked for"
    for view in run.views.values():
        spares = [spare for each in view.prepared for spare in each.moves.values()]
        if spares and len({*spares} - view.places(run.job).keys()) < len(spares):
            yield f"view {view.number} reserves a host twice, or one that holds a place"


def moves_drop_nothing(run: Run) -> Iterator[str]:
    """In a run with nothing but maintenance, every step has each replica that had a successor."""
    if not all(isinstance(hit.fault, faults.Maintenance) for hit in run.faults.values()):
        return
    if len(run.history.of(Disturbed)) + len(run.history.of(Starved)):
        return
    made = [each.record for each in run.decisions]
    moved = {r for each in made if isinstance(each, records.Prepare) for r in each.replicas}
    moved -= {r for each in made if isinstance(each, records.SitOut) for r in each.replicas}
    for record in made:
        if isinstance(record, records.Unprepare) and record.failed:
            yield f"a sound successor was given up: {record.reason}"
    for decision, plan in run.plans:
        moved -= {r for r in plan.replicas if not decision.before.preparation_of(r)}
        moved -= set(plan.replicas if isinstance(decision.record, records.Evict) else ())
    for step in run.steps:
        for replica in sorted(moved.difference(step.members)):
            yield f"replica {replica} missed step {step.step}, though it was moved to a successor"
