"""Which replicas train a step's batches, in a job that runs more replicas than a step needs.

Of `dp + k` replicas, at most `dp` are *seated*. The job's state lists them, in order.

1. If a step is shorter when all replicas share it, they do, and seats mean nothing.
2. Otherwise the seated replicas divide it. Each other one is a *shadow*: it computes the same as a
   seated one, its *principal*, which changes with each step. Its gradient does not count.
3. A shadow whose principal is lost within the step *covers* for it, and then does count. Under a
   global batch, any other drops its gradient if it is dealt a part of the lost share.
4. Seats change only at a decided step. Whoever has one keeps it, so a joiner returns as a shadow.
5. A replica that is *leaving*, for a planned move, has a seat only if no other can take it. Seats
   matter meanwhile, so the step in which its processes are ended loses nothing.
"""

from bisect import bisect_left
from collections.abc import Collection, Mapping, Sequence
from functools import lru_cache

from firstfault.job.spec import Job
from firstfault.rank import shares
from firstfault.rank.shares import Share

Seated = tuple[int, ...]


def first(job: Job) -> Seated:
    """As a lineage begins."""
    return tuple(range(job.seats))


def after(
    job: Job,
    seated: Seated,
    members: Collection[int],
    unproven: Collection[int] = (),
    leaving: Collection[int] = (),
) -> Seated:
    """Once `members` have decided a step. The `unproven`, such as joiners, are seated last."""
    kept = set(seated).intersection(members).difference(leaving)
    if len(kept) >= job.seats:  # it is more only after a resize
        return seated if len(seated) == job.seats else tuple(sorted(kept)[: job.seats])
    waiting = sorted(set(members) - kept, key=lambda r: (r in leaving, r in unproven, r))
    return tuple(sorted([*kept, *waiting[: job.seats - len(kept)]]))


def matter(job: Job, global_batches: int, deals_homes: bool = False) -> bool:
    """Whether a step has shadows. `global_batches` is 0 if each replica takes one batch."""
    # A shadow saves the passes of the checks. journal/a-standby-shares-or-shadows.md compares both.
    is_shorter = -(-global_batches // job.dp) < -(-global_batches // job.seats)
    return job.standby > 0 and (deals_homes or not is_shorter or global_batches < job.dp)


def is_seated(seated: Seated, replica: int) -> bool:
    return seated[(at := bisect_left(seated, replica)) : at + 1] == (replica,)


def first_writer(seated: Seated, working: Sequence[int]) -> int | None:
    """Of checkpoints: the first of them that has a seat, or else the first."""
    with_seats = (each for each in working if not seated or is_seated(seated, each))
    return next(with_seats, working[0] if working else None)


def principal(job: Job, seated: Seated, replica: int, step: int) -> int:
    """Whose work a replica does in this step. A seated one does its own."""
    if is_seated(seated, replica):
        return replica
    among_the_rest = replica - bisect_left(seated, replica)
    return seated[(step * job.standby + among_the_rest) % len(seated)]


def counted(job: Job, seated: Seated, present: Collection[int], step: int) -> dict[int, int]:
    """The replicas whose gradients count in a sum over those `present`, each with its principal."""
    doers = {each: each for each in set(seated).intersection(present)}
    for shadow in sorted(set(present).difference(seated)):
        doers.setdefault(principal(job, seated, shadow, step), shadow)
    return {doer: of for of, doer in doers.items()}


def shadows(job: Job, seated: Seated, present: Collection[int], step: int) -> dict[int, int]:
    """The rest of them, likewise."""
    rest = set(present).difference(counted(job, seated, present, step))
    return {each: principal(job, seated, each, step) for each in rest}


@lru_cache(maxsize=1)
def opening(
    seated: Seated, homes: int, total: int, deals_homes: bool = False
) -> Mapping[int, Share]:
    """As `shares.opening`, where seats matter. There are as many `homes` as seats."""
    by_place = shares.opening(tuple(range(len(seated))), homes, total, deals_homes)
    return {replica: by_place[place] for place, replica in enumerate(seated)}
