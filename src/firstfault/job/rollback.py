"""An operator's rollback, what one can go back to, and how batches are numbered after it.

The job counts its batches 0, 1, 2, and so on. Their *numbers*, which the script gets, are the same
but for the ranges that rollbacks have skipped.
"""

from collections.abc import Iterable

from msgspec import Struct

MAX_KEPT = 100  # the latest, since heartbeats carry them
MAX_GAPS = 100

Gaps = tuple[tuple[int, int], ...]  # the first and the last number of each range


class Rollback(Struct, frozen=True):
    step: int  # of the checkpoint, among those that the job's state has come through
    skips: Gaps = ()
    epoch: int = 0  # of its plan


class Kept(Struct, frozen=True, array_like=True):
    """What the rank that prunes has last seen in the folder."""

    lineage: int
    steps: tuple[int, ...]  # the latest first
    can_skip: bool  # the script reads its data by the batches' numbers


def later(one: Kept | None, other: Kept | None) -> Kept | None:
    """A rank that no longer prunes still tells what it saw last."""
    if one and other:
        return max(one, other, key=lambda each: (each.lineage, each.steps[:1], -len(each.steps)))
    return one or other


def number_of(count: int, gaps: Gaps) -> int:
    for first, last in gaps:
        count += (last - first + 1) * (count >= first)
    return count


def count_of(number: int, gaps: Gaps) -> int:
    return number - sum(last - first + 1 for first, last in gaps if last < number)


def merged(ranges: Iterable[tuple[int, int]]) -> Gaps:
    """In order, with no overlap, and none empty."""
    gaps: list[tuple[int, int]] = []
    for first, last in sorted(each for each in ranges if each[0] <= each[1]):
        if gaps and first <= gaps[-1][1] + 1:
            gaps[-1] = gaps[-1][0], max(last, gaps[-1][1])
        else:
            gaps.append((first, last))
    return tuple(gaps)
