"""What a step that is decided leaves in the job's course, and shows to the script."""

from collections import OrderedDict
from collections.abc import Iterator
from typing import Any, TypeVar

from firstfault.rank.driver import effects
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.step import Step
from firstfault.torch.transport.averaging import Average
from firstfault.torch.transport.ties import Ties

K = TypeVar("K")
V = TypeVar("V")


class OrEarlier(dict[K, V]):
    """A line that counts on a key can read it: a metric in a warm-up, or a witness's batch."""

    def __init__(self, present: dict[K, V], earlier: dict[K, V]) -> None:
        super().__init__(present)
        self._earlier = earlier

    def __missing__(self, key: K) -> V:
        return self._earlier[key]

    def __reduce__(self) -> tuple[type, tuple[()], None, None, Iterator[tuple[K, V]]]:
        """The script may keep it in its state, which must be plain."""
        return OrderedDict, (), None, None, iter(self.items())


def show(
    point: CommitPoint, decided: effects.Decided, average: Average, step: Step, ties: Ties
) -> None:
    course, report = point.course, average.report
    course.since, course.generation, left_out = report.since, report.generation, report.left_out
    dealer = point.dealer
    used: dict[int, Any]
    used = course.use(decided.members, decided.joined, left_out, dealer.total if dealer else 0)
    if dealer:
        used = {replica: dealer.batches_of(replica) for replica in used}
        course.deals_homes = dealer.deals_homes

    shared = ties.mean(average.metrics())

    def leave_out() -> None:
        step.batches = ties.batches({r: each for r, each in used.items() if report.counts(r)})
        if ties.replica not in step.batches:  # as a witness is not
            step.left_out = ties.replica
            step.batches = OrEarlier(step.batches, {ties.replica: () if dealer else step.batch})
        step.shared = shared

    if point.withheld:
        step.batches, step.shared = ties.batches(used), ties.mean(point.withheld.plain.metrics())
        point.withheld.show(average, leave_out)
    else:
        leave_out()
        average.put_back()
    course.note_own({replica: sent for replica, sent in report.own.items() if replica in used})
    course.shared_in = course.shared_in | dict.fromkeys(step.shared, step.number)
    course.shared_last = course.shared_last | step.shared
