"""Refuses a standby to a script whose data belongs to replicas, since seats change hands.

A script may read `job.replica` for a log or a seed, so that alone refuses nothing. The evidence is
a place in the data that only one replica has, twins that differ on one batch, or a standby's error.
"""

import sys
from collections.abc import Callable
from types import TracebackType

from firstfault.rank.numbers.summary import DIFFER
from firstfault.torch.refusal import RefusalError, refusal_behind
from firstfault.torch.state.own import Own, is_a_source

_BY_BATCH = (
    "a standby must be able to train any replica's batch, so read data by the batch's number, as "
    "in `job.sampler(dataset, batch_size)[step.batch]`, or run with no standby"
)
_OF_A_MISSING_PART = LookupError, ValueError, ZeroDivisionError, StopIteration, AssertionError


def check_own(own: Own) -> None:
    for each in (*own.streams, *own.bare):
        name = f"{type(each).__name__} in own="
        if is_a_source(each):
            raise RefusalError(f"{name} holds one replica's place in its own data; {_BY_BATCH}")
        raise RefusalError(
            f"{name} cannot be set back after a standby's passes, which do not count; keep its "
            "numbers in a firstfault.torch.Counts, or run with no standby"
        )


def check_unverified(why: str, asks_for_batch: bool) -> None:
    """Of a loop in which twins have never matched."""
    if why.startswith(DIFFER):
        raise RefusalError(
            f"{why}. Unless a host is broken, the script divides its data by replica, as by "
            f"job.replica, or computes otherwise when job.stands_by; {_BY_BATCH}"
        )
    if why and not asks_for_batch:
        raise RefusalError(f"the loop never reads step.batch, and {why}; {_BY_BATCH}")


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
                f"script that reads job.replica and so may divide its data by that; {_BY_BATCH}"
            )

    sys.excepthook = on_error
