"""An operator's `rollback`: a full restart whose plan names an earlier checkpoint than the latest.

Only the folder knows which are kept, so the rank that prunes tells of them. The plan names a step
of the latest lineage that has saved, and the ranks look for it among all that led to that lineage.
From then on the ledger holds that checkpoint as the job's, so a fault cannot undo the rollback.
The folder gets a mark of it for later runs. If the job ends first, the next one's view carries it.

That rank spares what it would have listed as of the ledger's checkpoint. So whatever is in a list
that reaches as far will still be there, however late the rank hears of the plan.
"""

from msgspec.structs import replace

from firstfault.job.spec import Job
from firstfault.job.view import MAX_KEPT, Checkpoint
from firstfault.observe.roster import Roster
from firstfault.records import Plan
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState

LISTED = 10


def kept(state: JobState, roster: Roster) -> tuple[int, ...]:
    """The latest first. A rank that no longer prunes still tells what it saw last."""
    lineage, beats = state.view.lineage, roster.beats.standing
    told = (beats[host] for host in state.writers if state.running and host in beats)
    return max((beat.kept for beat in told if beat.kept and beat.epoch >= lineage), default=())


def is_still_fresh(state: JobState, job: Job, command: str) -> bool:
    """Whether this is the last job again, whose `--fresh` may never have reached its folder."""
    last, view = state.first_job, state.view
    is_same = (job.name, job.checkpoints) == (last.name, last.checkpoints)  # it may be mended
    has_begun = state.has_ever_trained or state.checkpoint is not None
    is_same &= job.elastic and command in ("", view.command)
    return view.fresh and is_same and not has_begun


def why_wait(plan: Plan, state: JobState, roster: Roster) -> str:
    """Why the list that allowed a rollback may be out of date."""
    recorded, passed = state.checkpoint, roster.passed_over
    if not (plan.is_rollback and plan.restore and recorded and plan.restore < recorded):
        return ""
    step = passed.step if passed and passed.checkpoint == recorded else recorded.step
    is_stale = max(kept(state, roster), default=step) < step
    return f"no rank has told what it keeps, since step {step} was saved" if is_stale else ""


def to(step: int, restart: Plan | Hold, state: JobState, roster: Roster) -> Plan | Hold:
    """`restart` is the plan that would load the latest checkpoint."""
    if not state.job.elastic:
        return Hold("an unchanged script loads its own checkpoints, so only it can choose one")
    if state.view.stopping:
        return Hold("the job is stopping")
    if isinstance(restart, Hold):
        return restart
    view, latest, steps = state.view, restart.restore, kept(state, roster)
    is_of_this_job = latest is not None and latest.lineage >= view.first_epoch
    is_latest = is_of_this_job and latest is not None and step == latest.step
    is_long_ago = len(steps) == MAX_KEPT and step < steps[-1]
    if not (step in steps or is_latest or is_long_ago):
        listed = ", ".join(map(str, steps[:LISTED])) + " and others" * (len(steps) > LISTED)
        return Hold(
            f"the job has no checkpoint of step {step}; it keeps those of steps {listed}"
            if steps
            else f"no rank has told of a checkpoint of step {step}; one does once the job trains"
        )
    lineage = latest.lineage if latest and is_of_this_job and step <= latest.step else view.lineage
    restore = Checkpoint(lineage, step)
    return replace(restart, restore=restore, is_rollback=True, or_later=False, ended={})
