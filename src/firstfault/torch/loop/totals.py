"""The total that a new process's loop is to have, where its script works out another.

A script that adds up its totals, as by `total += 20`, falls short by those of the phases that it
has skipped. That is added to each later total that the job has already reached.

A rerun must tell `job.steps(job.step + 20)` from a script that asks for more steps on purpose.
Both give a higher total than the checkpoint holds. Only the first adds its loop's old length to
`job.step`, so that is what a rerun's `job.step` looks out for, on the way to the job's loop. What
is added to a copy cannot be seen, so a total that fits both readings is then refused.
"""

import math
from collections.abc import Callable
from numbers import Real
from operator import index
from typing import Any

from firstfault.torch.loop.course import Course
from firstfault.torch.refusal import RefusalError


def _copying(plain: Callable[..., Any]) -> Any:
    def method(step: "ResumedStep", *others: Any) -> Any:
        step.is_copied = True
        return plain(step, *others)

    return method


class Counted(int):
    """A sum with a `ResumedStep`, which an equal number from elsewhere is not."""

    of: "ResumedStep"

    def __add__(self, other: Any) -> Any:
        self.of.is_copied = True
        return index(self) + other

    def __sub__(self, other: Any) -> Any:
        return self + -other

    def __reduce__(self) -> tuple[type, tuple[int]]:
        return int, (index(self),)


class ResumedStep(int):
    """An `int` that notes what is added to it."""

    def __init__(self, _: int) -> None:
        self._remaining: list[float] = []  # as in `total - job.step`, which may be added back
        self.is_copied = False

    __int__, __float__ = _copying(int.__int__), _copying(int.__float__)
    __sub__, __mul__, __rmul__ = _copying(int.__sub__), _copying(int.__mul__), _copying(int.__mul__)
    __round__ = _copying(int.__round__)
    __reduce__ = _copying(lambda step: (int, (index(step),)))

    def __add__(self, other: Any) -> Any:
        if not isinstance(total := index(self) + other, Real) or total % 1:
            return total
        (counted := Counted(math.floor(total))).of = self
        return counted

    __radd__ = __add__

    def __rsub__(self, other: Any) -> Any:
        if isinstance(other, int | float):
            self._remaining.append(other - index(self))
        return other - index(self)

    def has_counted(self, length: int, total: int) -> bool:
        """Whether `total` is so many steps from here, or a limit that cuts those short."""
        step = index(self)
        if length in self._remaining:
            return False
        if isinstance(total, Counted):
            return total == step + length
        if self.is_copied and total == step + length:
            raise RefusalError(
                f"this rerun resumes a loop of {length} steps at step {step}, and asks for "
                f"{total}, which may have been counted anew from a copy of job.step. To finish "
                f"the loop, write job.steps(job.step + {length}); to train to step {total}, write "
                f"job.steps(job.step + ({total} - job.step))"
            )
        return False


class Totals:
    def __init__(self) -> None:
        self._skipped = 0
        self._unexplained: tuple[int, int] | None = None  # the script's total, and the job's

    def first(self, course: Course, total: int, step: int, is_rerun: bool) -> int:
        """Of the loop that the job is in. `step` is what `job.step` has given."""
        has_skipped = bool(course.earlier_total) and total < course.total
        is_added_up = has_skipped and total == course.total - (course.earlier_total or 0)
        if is_added_up and is_rerun and total <= course.step:
            raise _falls_short(total, course.total)
        if is_added_up and not is_rerun:
            self._skipped = course.total - total
        elif is_added_up or (has_skipped and not is_rerun):
            self._unexplained = total, course.total
        if not is_rerun:
            return course.total
        if total > course.total and isinstance(step, ResumedStep):
            length = course.total - (course.counted_from or 0)
            return course.total if step.has_counted(length, total) else index(total)
        return index(total)

    def later(self, course: Course, total: int) -> int:
        if self._unexplained and total <= course.step:
            raise _falls_short(*self._unexplained)
        return index(total) + self._skipped * (total <= course.step)


def _falls_short(total: int, wanted: int) -> RefusalError:
    return RefusalError(
        f"a new process has asked for job.steps({total}) where the job had asked for {wanted}, as "
        "if its totals came from a variable that the skipped phases add to; work each total out "
        "from its phase's item, as in job.steps(20 * epoch)"
    )
