"""What an agent says of a move: how far a successor has got, and when its original steps."""

from collections.abc import Iterable

from firstfault.agent.core.process import Process
from firstfault.job.spec import Timing
from firstfault.job.view import Readiness, View
from firstfault.rank.progress import Progress
from firstfault.wire.messages import QUICK_STEP_S, Duty

MAX_ERROR_CHARS = 500


def readiness(process: Process, at: Progress, timing: Timing, now_s: float) -> Readiness:
    """A prepared process is in no snapshot, so this is all that is heard of its troubles."""
    if process.ended or process.missing or at.restart or at.refusal:
        return "failed"
    works = at.suspended or (at.prepared == "loading" and not at.pending)
    limit_s = at.allowed_s + timing.overdue_after_s(timing.step_s)
    if works and now_s - at.moved_at_s > limit_s:
        return "failed"
    return "loading" if works else at.prepared


def last_error(process: Process) -> str:
    said = process.words.said().error if process.ended else None
    return (process.progress.restart or (said.line if said else ""))[:MAX_ERROR_CHARS]


def boundaries(duties: Iterable[Duty], view: View) -> list[tuple[int, bool]]:
    """A change in these is news, since a switch is made just as a step begins."""
    moving = (duty for duty in duties if view.preparation_of(duty.replica))
    return [(duty.step, duty.between_steps) for duty in moving if duty.took_s >= QUICK_STEP_S]
