"""Totals that a script carries from phase to phase, as by `total += 20`.

A new process skips the phases that have ended, so its variable falls short, and nothing shows by
how much a later total does. None is ever worked out here. Such a script is refused at its second
loop, with no fault. One that hides the variable shows it in a new process, which asks for another
total than the job's. That process takes each later total from a twin, or is refused if none has it.
"""

import inspect
import sys
import traceback
from argparse import Namespace
from collections.abc import Iterator, Sequence
from operator import index
from types import ModuleType, SimpleNamespace

import numpy

from firstfault.torch import skeleton
from firstfault.torch.loop.course import Course
from firstfault.torch.loop.phase import Phase
from firstfault.torch.loop.resumed_step import Counted, ResumedStep
from firstfault.torch.loop.start import Start
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state.parts import locals_of
from firstfault.torch.state.survey import is_under

MAX_DEPTH = 2  # as in `self.progress["total"]`
MAX_PARTS = 1024  # of an object that is looked into
_NUMBERS = int, float, numpy.int64, ResumedStep, Counted
_REMEDY = "write job.steps(job.step + length), or make each total part of its phase's item"

Variables = dict[tuple[str, str], object]  # by scope and name


class Totals:
    def __init__(self) -> None:
        self.ignored: Sequence[str] = ()  # the names that the script has said may start afresh
        self._first: Variables = {}  # as `phases` began
        self._holders: Variables = {}  # those of them that held the latest loop's total
        self._item: object = None
        self._counts: list[object] = []  # that are tracked, as the phase opened
        self.doubt = ""  # about the totals of all later loops

    def note_variables(self, tracked: Sequence[object]) -> None:
        found = _variables(tracked).items()
        self._first = {key: n for key, n in found if not is_under(key[1], self.ignored)}

    def note_opening(self, item: object, tracked: Sequence[object]) -> None:
        self._item, self._counts = item, _counts(tracked)

    def total_for(
        self,
        asked: int,
        has_changed_state: bool,
        phase: Phase,
        start: Start | None,
        course: Course,
        tracked: Sequence[object],
    ) -> int:
        """At a loop's entry. `has_changed_state` is of the lines that lead there."""
        is_again = bool(start and start.is_again(phase.number))
        total = start.total_for(asked) if start and is_again else index(asked)
        if start and is_again:
            start.check_total(total)
        if phase.number:
            self.check_not_carried(index(asked), tracked)
        if not (start and phase.number):
            return total
        if is_again and not start.is_rerun:
            # A tracked count that its opening lines have raised again is about to be set back.
            self.compare(total if asked > total and has_changed_state else asked, total)
        elif is_again and total != course.total:
            self.check_is_meant(total, course, tracked)
        elif not is_again and course.loop and total <= course.step:
            self.check_has_not_grown(total)
        return total

    def check_not_carried(self, total: int, tracked: Sequence[object]) -> None:
        """At the entry of each phase's loop."""
        before, now = self._holders, _variables(tracked) if self._first else {}
        self._holders = {key: total for key in self._first if _holds(now.get(key), total)}
        for key in () if self._is_in_item(total) else self._holders:
            if before.get(key, total) != total:
                raise _carried(key[1])

    def check_is_meant(self, total: int, course: Course, tracked: Sequence[object]) -> None:
        """A rerun gives the job's loop another total, which stands unless it may be carried."""
        length = course.total - (course.counted_from or 0)
        is_raised = total > course.total
        if is_raised and self._is_in_item(total):
            return
        self.check_has_not_grown(total)
        is_counted_twice = total == course.total + length and self._counts != _counts(tracked)
        if is_counted_twice or length == total <= course.step:
            raise RefusalError(_differs(total, course.total))

    def check_has_not_grown(self, total: int) -> None:
        """In a process that has left out a phase's lines."""
        for key in self._holders:
            if self._first[key] != total:
                raise _carried(key[1])

    def _is_in_item(self, total: int) -> bool:
        return any(type(n) in _NUMBERS and n == total for _, n in skeleton.leaves([self._item]))

    def compare(self, asked: int, total: int) -> None:
        """Where a new process comes to the job's loop."""
        self.doubt = _differs(asked, total) if asked != total else ""


def _holds(value: object, total: int) -> bool:
    """An equal `int` from elsewhere is another object, unless it is small."""
    return value is total if type(value) is int else value == total


def _carried(name: str) -> RefusalError:
    return RefusalError(
        f"`{name}` is set before job.phases, and has held the total of each loop. If it carries "
        f"those from phase to phase, a new process would have too few; {_REMEDY}. If no total "
        f"depends on what it held in an earlier phase, add {name!r} to job.track(..., ignore=[...])"
    )


def _differs(asked: int, total: int) -> str:
    return (
        f"a new process has asked for job.steps({asked}) where the job had asked for {total}, as "
        "if its totals came from a variable that the skipped phases add to, or that it has added "
        f"to again; {_REMEDY}"
    )


def _counts(tracked: Sequence[object]) -> list[object]:
    return [part for each in tracked for part in _parts(each).values() if type(part) is int]


def _variables(tracked: Sequence[object]) -> Variables:
    """The untracked numbers of the script's own code that is running now."""
    found: Variables = {}
    kept = {id(part) for each in tracked for part in (each, *_parts(each).values())}
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module = str(frame.f_globals.get("__name__"))
        if _is_the_scripts(module):
            scopes = {module: frame.f_globals}
            if frame.f_code.co_flags & inspect.CO_OPTIMIZED:
                scopes[f"{module}.{frame.f_code.co_qualname}"] = locals_of(frame)
            for scope, names in scopes.items():
                for name, value in list(names.items()):
                    found |= {(scope, at): n for at, n in _numbers(name, value, kept, MAX_DEPTH)}
    return found


def _numbers(name: str, value: object, kept: set[int], depth: int) -> Iterator[tuple[str, object]]:
    if type(value) in _NUMBERS:
        yield name, value
    elif depth and id(value) not in kept:
        for suffix, part in _parts(value).items():
            yield from _numbers(name + suffix, part, kept, depth - 1)


def _parts(value: object) -> dict[str, object]:
    """It runs none of the script's code. A library's object, such as a progress bar, has none."""
    if type(value) is dict and len(value) <= MAX_PARTS:
        return {f"[{key!r}]": part for key, part in value.items() if type(key) is str}
    kind = type(value)
    is_plain = issubclass(kind, Namespace | SimpleNamespace) or _is_the_scripts(kind.__module__)
    if is_plain and kind.__dictoffset__ and not issubclass(kind, type | ModuleType):
        held = object.__getattribute__(value, "__dict__")
        return {f".{key}": part for key, part in held.items()} if len(held) <= MAX_PARTS else {}
    return {}


def _is_the_scripts(module: str) -> bool:
    package = str(module).partition(".")[0]
    file = str(getattr(sys.modules.get(module), "__file__", ""))
    is_a_library = package in sys.stdlib_module_names or "-packages" in file
    return module == "__main__" or not (is_a_library or package == "firstfault")
