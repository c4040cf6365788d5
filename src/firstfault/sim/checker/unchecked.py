"""What a run could not be held to, and why. "ok" says nothing about these."""

from collections.abc import Iterator

from firstfault.job.hostlist import compress
from firstfault.sim.checker import liveness, stops
from firstfault.sim.checker.run import Run


def unchecked(run: Run) -> Iterator[str]:
    yield from liveness.gaps(run)
    if not run.virtual:
        yield "status, and the votes in quorum: only virtual time records them"
    if run.disturbed:
        yield f"blame, for {compress(sorted(run.disturbed))}: their machines really failed"
    if starved := sorted({replica for _, replica in stops.starved_sit_outs(run)}):
        yield f"dropped, planned, for replicas {starved}: they were short of CPU as they sat out"
