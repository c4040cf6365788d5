"""What `firstfault run --rehearse` makes of the job that it has run."""

from collections.abc import Sequence

from firstfault.cli.run.session import FAILED
from firstfault.rank.rehearsal import RESTART_AT, Event, Scratch


def opening(overlays: Sequence[str]) -> str:
    others = "other files cannot be written"
    if overlays:
        others = f"other writes are thrown away in {', '.join(overlays)}, and fail elsewhere"
    return (
        "this is a rehearsal: checkpoints and the files of job.write go to a scratch folder, and "
        f"job.leads is false; {others} (see --overlay and --writable)"
    )


def conclusion(scratch: Scratch, status: int) -> tuple[int, str]:
    """The command's exit status and last line, given the job's status."""
    fault = scratch.noted(Event.FAULT)
    if status > FAILED:
        return status, "the rehearsal was interrupted"
    if status:
        when = f"after {fault}" if fault else "before any fault"
        return status, f"the rehearsal has failed {when}; the lines above say why"
    if scratch.noted(Event.DIFFERED) is not None:
        return FAILED, (
            "the rehearsal has failed: a new process updated its state otherwise than its twins; "
            "track what the update depends on, such as a counter that sets the learning rate"
        )
    unsure = "the rehearsal cannot tell whether the script loses state"
    if why := scratch.noted(Event.UNVERIFIED):
        return FAILED, f"{unsure}, since {why}"
    if None in (scratch.noted(Event.REJOINED), scratch.noted(Event.RESUMED)):
        return FAILED, (
            f"{unsure}, since its loops are too short to compare a step after each fault; let one "
            f"run for over {RESTART_AT} steps"
        )
    return 0, (
        "the rehearsal has passed: after a replica was killed, and after a full restart, new "
        "processes computed the same gradients as the old ones"
    )
