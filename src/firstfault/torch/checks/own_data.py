"""Whether any replica can train any batch of a loop. `Course.own_data` says why not.

Standbys, resizes and reruns with other replicas all hand batches to other replicas, and so need
that. Each loop earns it anew: by a global batch, or once twins have given one gradient for a batch,
whatever their own `Counts` hold.
"""

import sys
from collections.abc import Callable
from types import TracebackType
from typing import NamedTuple

from firstfault.job.spec import Job
from firstfault.rank.numbers.summary import DIFFER
from firstfault.torch.checks import division
from firstfault.torch.checks.numbers import Numbers
from firstfault.torch.loop.course import Course
from firstfault.torch.refusal import RefusalError, refusal_behind
from firstfault.torch.state.own import Own, is_a_source

BY_COUNTS = "the gradient depends on a Counts in own=, as on one replica's place in its own data"
IN_ANOTHER_RANK = "another rank of the replica has found that replicas have their own data"

_BY_BATCH = "read data by the batch's number, as in `job.sampler(dataset, batch_size)[step.batch]`"
_FOR_A_STANDBY = (
    f"a standby must be able to train any replica's batch, so {_BY_BATCH}, or run with no standby"
)
_OF_A_MISSING_PART = LookupError, ValueError, ZeroDivisionError, StopIteration, AssertionError


class Script(NamedTuple):
    has_a_global_batch: bool
    may_read_by_batch: bool
    has_lost_its_twins: bool  # to a resize


def judge(before: str | None, numbers: Numbers, own: Own, script: Script) -> str | None:
    """As a step is decided, until twins have matched."""
    why = numbers.unverified
    if why.startswith(DIFFER):
        return (
            f"{why}. Unless a host is broken, the script divides its data by replica, as by "
            "job.replica, or computes otherwise when job.stands_by"
        )
    if script.has_a_global_batch:
        return ""
    if held := _held_in(own):
        return held
    if numbers.goes_by_counts:
        return BY_COUNTS
    if numbers.is_verified:
        return ""
    if before is not None or not (why or script.has_lost_its_twins):
        return before
    if script.may_read_by_batch and not why and numbers.has_matched_here and not own.has_counts:
        return ""
    why = why or "the job has no twins to compare"
    if not script.may_read_by_batch:
        return f"the loop never reads step.batch, and {why}"
    if division.knows_its_part() or own.has_counts:
        what = "has a Counts in own=" if own.has_counts else "reads job.replica or its rank"
        return f"the script {what}, and nothing shows that this chooses no data, since {why}"
    return ""


def _held_in(own: Own) -> str:
    for each in (*own.streams, *own.bare):
        name = f"{type(each).__name__} in own="
        if is_a_source(each):
            return f"{name} holds one replica's place in its own data"
        return (
            f"{name} cannot be set back after passes that do not count, as numbers in a "
            "firstfault.torch.Counts can"
        )
    return ""


def check_for_a_standby(own: Own) -> None:
    """Before any pass."""
    if held := _held_in(own):
        raise RefusalError(f"{held}; {_FOR_A_STANDBY}")


def check(course: Course, own: Own, job: Job, size: int) -> None:
    """Before an update."""
    if why := course.own_data:
        if job.standby:
            raise RefusalError(f"{why}; {_FOR_A_STANDBY}")
        if size not in (0, job.seats):
            raise RefusalError(
                f"the job has been resized from {job.seats} replicas to {size}, so this loop might "
                f"skip or repeat samples: {why}; run the job again, which goes on from here with "
                f"{job.seats}, or {_BY_BATCH}"
            )
        check_rerun(course, own, job)


def check_rerun(course: Course, own: Own, job: Job) -> None:
    """`Start` asks streams and loaders themselves whether they are divided as before."""
    is_other = course.replicas_before not in (0, job.seats)
    if course.own_data and is_other and course.asks_for_size and not _held_in(own):
        raise divided_otherwise(course.replicas_before, job.seats)


def divided_otherwise(before: int, now: int) -> RefusalError:
    return RefusalError(
        f"the checkpoint holds the places of {before} replicas in their own data, and this job "
        f"has {now}, so data that is divided by their number would be repeated and skipped; run "
        f"with {before} replicas, or read data by step.batch"
    )


def watch_errors(replica: int, is_in_doubt: Callable[[], bool]) -> None:
    """In a replica whose number is `job.replicas` or more, which may find no data of its own."""
    plain = sys.excepthook

    def on_error(kind: type, error: BaseException, trace: TracebackType | None) -> None:
        lacks_a_file = isinstance(error, FileNotFoundError) and str(replica) in str(error.filename)
        may_be_of_it = lacks_a_file or isinstance(error, _OF_A_MISSING_PART)
        plain(kind, error, trace)
        if may_be_of_it and is_in_doubt() and not refusal_behind(error):
            error.__context__ = RefusalError(
                f"replica {replica}, a standby, raised {error!r} before its first step, in a "
                f"script that reads job.replica and may divide its data by that; {_FOR_A_STANDBY}"
            )

    sys.excepthook = on_error
