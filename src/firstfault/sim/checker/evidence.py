"""The first promise: an acknowledged event can be read back. A quiet run proves nothing."""

import math
from collections.abc import Iterator

from firstfault.sim import faults
from firstfault.sim.checker.run import Run, count
from firstfault.sim.history import Finished, Noticed

# A host that is down prints nothing, and what it had not sent is gone.
MIN_SHARE_OF_STORM = 0.5


def acknowledged_events_survive(run: Run) -> Iterator[str]:
    if run.lost:
        batch = min(run.lost, key=lambda batch: (batch.host, batch.lane, batch.first))
        yield (
            f"{count(run.lost):,} acknowledged events could not be read back, among them "
            f"{batch.lane} event {batch.first} of {batch.host}"
        )


def enough_traffic(run: Run) -> Iterator[str]:
    if not run.history.of(Finished):
        yield "the run did not reach its end"
    if not run.steps:
        yield "no step was committed"
    # A storm starts at the first symptom, so a fault that the job rides out has none.
    noticed_s = max((seen.at_s - run.zero_s for seen in run.history.of(Noticed)), default=-math.inf)
    stormed = any(hit.fault.storm and hit.at_s <= noticed_s for hit in run.faults.values())
    stated = run.scenario.storm.events if stormed else 0
    if run.printed < stated * MIN_SHARE_OF_STORM:
        yield f"hosts printed {run.printed:,} lines of a storm of {stated:,}"
    acknowledged = run.acknowledged_events
    if acknowledged < run.printed * MIN_SHARE_OF_STORM and not _ingest_stayed_cut(run):
        yield f"{acknowledged:,} events were acknowledged of {run.printed:,} lines printed"


def _ingest_stayed_cut(run: Run) -> bool:
    cuts = (
        faults.CoordCrash | faults.CoordStall | faults.CoordPartition | faults.MgmtPartition
        | faults.SwitchDown | faults.HostFreeze | faults.ReporterCrash
    )  # fmt: skip
    lasting = (hit for hit in run.faults.values() if hit.until_s == math.inf)
    cut = {name for hit in lasting if isinstance(hit.fault, cuts) for name in hit.targets}
    groups = run.scenario.coordinators, run.scenario.hosts
    return any(2 * len(cut.intersection(group)) >= len(group) for group in groups)
