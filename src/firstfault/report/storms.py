"""Counts a storm's errors, and which of them were logged while an incident's trouble lasted.

A batch's header counts its events by kind. So where all of its times fall inside the trouble, or
all on one side of it, only those times are read. journal/counting-a-storm.md has the cost.
"""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from firstfault.evidence.batch import Batch, wall_times_ns
from firstfault.evidence.events import ERROR_ROLES
from firstfault.report.history import Course
from firstfault.store.reader import EvidenceReader, Query, events_of


class Errors(NamedTuple):
    """Some of one batch's."""

    batch: Batch
    during: bool
    kinds: Mapping[str, int]  # by "role/kind"


def errors(reader: EvidenceReader, course: Course) -> Iterator[Errors]:
    """Those of its epoch, in the order stored. It reads the disk."""
    for batch in reader.covered(Query(roles=ERROR_ROLES, epoch=course.arose_in)):
        if (during := _is_all_during(batch, course)) is not None:
            kinds = {k: n for k, n in batch.kinds.items() if k.partition("/")[0] in ERROR_ROLES}
            yield Errors(batch, during, kinds)
            continue
        split = {True: Counter[str](), False: Counter[str]()}
        for event in events_of(batch):
            if event.role in ERROR_ROLES:
                split[course.spans(event)][f"{event.role}/{event.kind}"] += 1
        yield from (Errors(batch, during, kinds) for during, kinds in split.items() if kinds)


def _is_all_during(batch: Batch, course: Course) -> bool | None:
    """None if its events may differ in that. A posted fault, which is urgent, has another clock."""
    times_ns = wall_times_ns(batch) if batch.lane == "bulk" else []
    if not times_ns:
        return None
    least_ns, most_ns = course.clocks.ahead_between_ns(batch.host)
    first_ns, last_ns = min(times_ns) - most_ns, max(times_ns) - least_ns
    from_ns, to_ns = course.lasted_ns(batch.host)
    if from_ns <= first_ns and last_ns <= to_ns:
        return True
    return False if last_ns < from_ns or to_ns < first_ns else None
