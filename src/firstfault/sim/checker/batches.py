"""While a job has the replicas that a step needs, only the step in flight is short or long.

That each batch is trained exactly once is shown by the states: see `state`.
"""

from collections.abc import Iterator

from firstfault.sim.checker.run import Run, Step
from firstfault.sim.history import Extra


def only_the_step_in_flight_suffers(run: Run) -> Iterator[str]:
    before = {(step.lineage, step.step + 1): step for step in run.steps}
    longer = {(extra.lineage, extra.step) for extra in run.history.of(Extra)}
    for step in run.steps:
        last = before.get(key := (step.lineage, step.step))
        job = run.sized(last or step)
        seats, had = job.seats, last.members if last else tuple(range(job.dp))
        lost = len(set(had).difference(step.members))
        if run.global_batches:
            if (
                key in longer
                and min(len(had), seats) >= run.job.seats
                and not (lost or _regrouped(run, last, step))
            ):
                yield f"step {step.step} gave a replica more to do, though none was lost in it"
        elif len(set(step.batches)) < len(step.batches) or len(step.batches) > seats:
            yield f"step {step.step} trained a batch twice, or more than {seats}"
        elif len(step.batches) < (due := min(len(had), seats) - lost):
            yield f"step {step.step} trained {len(step.batches)} batches, where {due} were due"


def _regrouped(run: Run, last: Step | None, step: Step) -> bool:
    """A replica may have sat out, and come back within the step."""
    view = run.views.get(step.view)
    return view is None or view.regroup > (last.view if last else 0)
