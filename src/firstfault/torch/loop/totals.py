"""The total that a new process's loop is to have, where its script works out another.

A script that adds up its totals, as by `total += 20`, falls short by those of the phases that it
has skipped. A later total may be added up too, or be a plain one. The first is certain if both
come from a variable that is only ever added to. Otherwise it is taken for whichever the script is
seen to name: the total, the steps left to it, or what it adds. Failing that, only a twin can tell.

A rerun must tell `job.steps(job.step + 20)` from a script that asks for more steps on purpose.
Both give a higher total than the checkpoint holds. Only the first adds its loop's old length to
`job.step`, so that is what a rerun's `job.step` looks out for, on the way to the job's loop. What
is added to a copy cannot be seen, so a total that fits both readings is then refused.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sized
from contextlib import suppress
from itertools import islice
from numbers import Real
from operator import index
from types import CodeType, FrameType
from typing import Any

from firstfault.torch.loop import callers
from firstfault.torch.loop.course import Course
from firstfault.torch.refusal import RefusalError

MAX_LIMITS = MAX_PARTS = 64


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

    def __gt__(self, other: Any) -> Any:
        """As `min` asks, of whichever side this is on."""
        self.of.compared.append((index(self), other))
        return index(self) > other

    def __lt__(self, other: Any) -> Any:
        self.of.compared.append((index(self), other))
        return index(self) < other

    def __sub__(self, other: Any) -> Any:
        return self + -other

    def __reduce__(self) -> tuple[type, tuple[int]]:
        return int, (index(self),)


class ResumedStep(int):
    """An `int` that notes what is added to it."""

    def __init__(self, _: int) -> None:
        self._remaining: list[float] = []  # as in `total - job.step`, which may be added back
        self.compared: deque[tuple[int, object]] = deque(maxlen=MAX_LIMITS)  # sums, with limits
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
        limits = (limit for asked, limit in self.compared if asked == step + length >= total)
        if any(isinstance(each, Real) and each == total for each in limits):
            return True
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
        self._asked = self._added = 0  # the latest total that was added up, and its last part
        self._unexplained: tuple[int, int] | None = None  # the script's total, and the job's
        self._constants: tuple[object, ...] = ()
        self._sum: tuple[CodeType, object] | None = None  # the latest caller, and its running total
        self._adder: CodeType | None = None  # the caller whose running total was not the job's
        self._sum_at_first: object = None  # that running total, before the first phase
        self._wrong_sum = ""  # why what this process adds to it is not what the job had added
        self.doubt = ""  # about the latest total

    @property
    def are_inferred(self) -> bool:
        return bool(self._skipped or self._unexplained)

    def note_caller(self, frame: FrameType) -> None:
        self._constants = frame.f_code.co_consts
        self._sum = frame.f_code, callers.running_total(frame)

    def note_phases(self, frame: FrameType) -> None:
        self._sum_at_first = callers.running_total(frame)

    def between_loops(self, step: int) -> int:
        """For `job.step`."""
        return ResumedStep(step) if self._skipped else step

    def first(self, course: Course, total: int, step: int, is_rerun: bool) -> int:
        """Of the loop that the job is in. `step` is what `job.step` has given."""
        taken = self._first(course, total, step, is_rerun)
        if not (self._sum and self._sum[1] == total):
            return taken
        start = index(total) - (course.total - (course.earlier_total or 0))
        if is_rerun and course.earlier_total and start == 0 and taken < course.total:
            raise RefusalError(_falls_short(total, course.total))
        if total != taken:
            has_added = self._sum_at_first not in (None, total)  # or it adds after each loop
            if has_added and not (is_rerun or start in (0, step, self._sum_at_first)):
                self._wrong_sum = _falls_short(total, taken)
            self._adder, self._skipped, self._unexplained = self._sum[0], taken - index(total), None
        return taken

    def _first(self, course: Course, total: int, step: int, is_rerun: bool) -> int:
        has_skipped = bool(course.earlier_total) and total < course.total
        is_added_up = has_skipped and total == course.total - (course.earlier_total or 0)
        if is_added_up and is_rerun and total <= course.step:
            raise RefusalError(_falls_short(total, course.total))
        if is_added_up and not is_rerun:
            self._skipped, self._asked, self._added = course.total - total, total, total
        elif is_added_up or (has_skipped and not is_rerun):
            self._unexplained = total, course.total
        if not is_rerun:
            return course.total
        if total > course.total and isinstance(step, ResumedStep):
            length = course.total - (course.counted_from or 0)
            return course.total if step.has_counted(length, total) else index(total)
        return index(total)

    def later(self, course: Course, total: int, item: object = None) -> int:
        is_counted, total, self.doubt = isinstance(total, Counted), index(total), ""
        if self._unexplained and total <= course.step:
            raise RefusalError(_falls_short(*self._unexplained))
        if is_counted or not self._skipped:
            return total
        added = total - self._asked
        if total > course.step and self._sum != (self._adder, total):
            constants = {each for each in self._constants if type(each) is int}
            given, plain = set(_numbers_in(item)), {total, total - course.step}
            sources = given & {total, added}, given | {self._added}, constants
            named = next(filter(None, (each & {*plain, added} for each in sources)), set())
            if named and total not in named:  # the steps that are left prove less
                named |= {added} & constants
            if named and named <= plain:
                return total
            if named != {added}:
                self.doubt = _falls_short(self._asked, self._asked + self._skipped)
        elif self._sum == (self._adder, total):
            self.doubt = self._wrong_sum
        self._asked, self._added = total, added
        return total + self._skipped


def _numbers_in(item: object, depth: int = 3) -> Iterator[int]:
    """Such as a phase's steps, or the length of its loader."""
    if isinstance(item, int):
        yield item
    elif isinstance(item, Sized) and not isinstance(item, str):
        with suppress(TypeError, NotImplementedError):  # a loader of an endless data set
            yield len(item)
    parts = item if isinstance(item, tuple | list | dict) else getattr(item, "__dict__", ())
    for part in islice(parts.values() if isinstance(parts, Mapping) else parts, MAX_PARTS):
        yield from _numbers_in(part, depth - 1) if depth > 1 else ()


def _falls_short(total: int, wanted: int) -> str:
    return (
        f"a new process has asked for job.steps({total}) where the job had asked for {wanted}, as "
        "if its totals came from a variable that the skipped phases add to; work each total out "
        "from its phase's item, as in job.steps(20 * epoch)"
    )
