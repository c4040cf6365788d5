"""The numbers that a phase's opening lines have worked out, and that the lines after its loop read.

A new process works them out from later weights, as with a score. That is harmless in a log. So it
is refused only once those lines have changed the state or could end the phases, and no twin has
the first numbers. Like the seal, this never decides what is trained.
"""

import dis
import time
from collections.abc import Callable, Iterator
from functools import cache
from itertools import islice
from types import CodeType

from firstfault.torch import skeleton
from firstfault.torch.checks.seal import MAX_NAMES, Seal, listed
from firstfault.torch.loop.course import Course
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import liveness, parts, trails

_ENDINGS = "stop", "exit", "SystemExit"
_CLOCKS = time.time, time.monotonic, time.perf_counter, time.process_time


class Openings:
    def __init__(self, seal: Seal, digest: Callable[[], bytes], say: Callable[[str], None]) -> None:
        self._seal, self._digest, self._say = seal, digest, say
        self._before: dict[str, list[object]] = {}
        self._began: list[float] = []  # by each clock. Empty outside a phase
        self._item: list[object] = []
        self._has_joined = False
        self._may_end = False  # the lines after this loop have a way out of the phases
        self._lacked: list[str] = []
        self._at_end = b""

    def open(self, item: object) -> None:
        self._before, self._began = self._seal.numbers(afresh=True), [each() for each in _CLOCKS]
        self._item = [each for _, each in skeleton.leaves([item])]

    def enter(self, course: Course, is_joining: bool) -> None:
        """Just after the seal has."""
        self._seal.opened, self._has_joined = dict(islice(self._found(), MAX_NAMES)), is_joining
        self._may_end = any(_may_leave(each.f_code, each.f_lasti) for each in parts.frames())
        if course.opened_loop != course.loop and not is_joining:
            apart = {name: each for name, each in course.opened_with.items() if not each}
            course.opened_with, course.opened_loop = self._seal.opened | apart, course.loop

    def leave(self, course: Course) -> None:
        own, theirs = self._seal.opened, course.opened_with
        elders = (
            r for r in course.dealt if course.joined_at.get(r, -1) < (course.counted_from or 0)
        )
        if course.opened_loop != course.loop or (self._has_joined and [*elders]):
            return  # the next loop's first step compares it with such a twin
        self._lacked = [name for name in own if theirs.get(name, b"") not in (b"", own[name])]
        if self._lacked:
            self._at_end = self._digest()
            self._say(f"this process opened its phase with another {listed(self._lacked)}")

    def close(self, ends_the_phases: bool = False) -> None:
        names, self._lacked, self._began = self._lacked, [], []
        if names and (ends_the_phases or self._may_end or self._at_end != self._digest()):
            raise RefusalError(
                f"this process has worked out {listed(names)} from later weights than the job did, "
                "and the lines after the loop read that, and can change what is trained; keep "
                "each in a firstfault.torch.Counts at the end of job.track(), and run the job "
                f"again. If training does not depend on it, {self._seal.paste(names)}"
            )

    def _found(self) -> Iterator[tuple[str, bytes]]:
        given = {*map(id, self._item)}  # a rerun may have changed those
        spans = [(then, each()) for then, each in zip(self._began, _CLOCKS, strict=False)]
        for name, values in sorted(self._seal.numbers().items()) if self._began else ():
            if self._seal.is_lasting(name):  # a count of the script's starts afresh, as ever
                is_new = values != self._before.get(name)
                values = [each for each in values if is_new and not isinstance(each, int)]
            values = [v for v in values if not (id(v) in given or _is_a_time(v, spans))]
            if values and _is_read_later(name):
                yield name, trails.of_all(ascii(values))


def _is_a_time(value: object, spans: list[tuple[float, float]]) -> bool:
    seconds = value / 1e9 if type(value) is int else value
    is_near = isinstance(seconds, float) and any(a <= seconds <= b for a, b in spans)
    return is_near or (type(value) is int and int(spans[0][0]) <= value <= spans[0][1])


def _is_read_later(name: str) -> bool:
    """Any code may read an attribute, or another module's variable."""
    own = [(each.f_code, each.f_lasti) for each in parts.frames()]
    scope, _, variable = name.rpartition(":")
    if "." in variable or (scope and all(code.co_name != scope for code, _ in own)):
        return True
    return any(variable in _read_after(code, at) for code, at in own)


def _end_of_loop(code: CodeType, at: int) -> int:
    """Of the `for` or the call that is running."""
    running = (each for each in dis.get_instructions(code) if each.offset == at)
    return next((each.argval for each in running if each.opname == "FOR_ITER"), at)


@cache
def _may_leave(code: CodeType, at: int) -> bool:
    """Whether the lines after that could leave the `for` around it, as by a `break`."""
    steps, start = list(dis.get_instructions(code)), _end_of_loop(code, at)
    around = (s.argval for s in steps if s.opname == "FOR_ITER" and s.offset < at < s.argval)
    end = min(around, default=0)
    return any(
        each.opname.startswith("RETURN_")
        or (each.opcode in dis.hasjrel and each.argval >= end)
        or (each.opcode in dis.hasname and each.argval in _ENDINGS)
        for each in steps
        if start <= each.offset < end
    )


@cache
def _read_after(code: CodeType, at: int) -> set[str]:
    """After the loop, but not if it is set again first."""
    steps = [each for each in dis.get_instructions(code) if each.offset >= at]
    end = _end_of_loop(code, at)
    found = liveness.read_within(code)
    is_set: dict[str, bool] = {}  # by the first instruction that names it
    for each in steps:
        for name, sets in liveness.uses_of(each):
            if not is_set.setdefault(name, sets) and each.offset >= end:
                found.add(name)
    return found
