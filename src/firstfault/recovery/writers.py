"""Whose checkpoints a full restart may load, if a reboot has kept them from the ledger.

Only the folder knows of those, and it cannot tell when a plan was made. So each writer signs its
checkpoint, and the plan lists the writers that had ended by then. All that they saved is from
before the plan. A host that is silent may be running still, so its checkpoints are not loaded.
"""

from collections.abc import Mapping

from firstfault.attribution.verdict import Verdict
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat


def reboots(state: JobState, due: Mapping[int, Verdict]) -> list[int]:
    """The incidents that this lineage has not got over. Some may have had a partial plan."""
    ours = (i for i in state.unsettled.values() if not i.plan or i.plan.epoch > state.view.lineage)
    verdicts = {each.number: each.verdict for each in ours} | dict(due)
    return [n for n, each in verdicts.items() if any(f.trouble == "lost" for f in each.findings)]


def ended_below(host: str, beat: Heartbeat, state: JobState) -> int | None:
    """The lowest generation that runs on the host, or may yet. None until its agent can tell."""
    if beat.ledger != state.ledger or beat.slot < state.planned:
        return None
    view = state.view
    placed = {(r, view.generation(r)) for r in state.replicas_on([host]) if r not in view.parked}
    ended = {(duty.replica, duty.generation) for duty in beat.duties if duty.has_ended}
    running = placed.union((duty.replica, duty.generation) for duty in beat.duties) - ended
    return min((generation for _, generation in running), default=view.epoch + 1)
