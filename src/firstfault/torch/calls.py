"""Which call of `steps` this is, and how a new process finds the one that its job is in.

The job records each call that it has made. A new process runs the script from its top, with other
variables than the job had there, so it may leave out some of those calls and make others that the
job never made. It passes them all, until it comes to the job's latest.
"""

import ctypes
import dis
import inspect
import linecache
import sys
from collections import Counter
from collections.abc import Hashable, Iterator, Sequence
from itertools import takewhile
from types import FrameType

import xxhash
from msgspec import Struct

_SNAPSHOT_REFERENCES = 3  # to a frame's `f_locals`, if the script holds none


class Call(Struct, frozen=True, array_like=True):
    total: int
    phase: int = 0  # how many phases of `Training.phases` the script had begun
    line: int = 0  # a hash of the lines that led to the call; 0 if that was not recorded
    rounds: int = 0  # a hash of the counters and names of the `for` statements around it

    @classmethod
    def at(cls, frame: FrameType | None, total: int, phase: int) -> "Call":
        lines, rounds = [], []
        while frame:
            text = linecache.getline(frame.f_code.co_filename, frame.f_lineno)
            lines.append((frame.f_lineno, text))
            rounds += _counters(frame)
            frame = frame.f_back
        return cls(total, phase, _hash(lines), _hash(rounds))


class Search:
    """Compares a new process's calls with the job's. Its script may have been edited since."""

    def __init__(self, made: Sequence[Call]) -> None:
        self._latest, self._lines = made[-1], {call.line for call in made}
        self._theirs = Counter(key for call in made for key in _keys(call))
        self._ours: Counter[Hashable] = Counter()
        self._followed: set[int] = set()  # lines at which it has made one of the job's calls
        self.calls: list[Call] = []

    def note(self, call: Call) -> None:
        self.calls.append(call)
        self._ours.update(keys := _keys(call))
        if keys[0] in self._theirs or (keys[1] in self._theirs and call.line != self._latest.line):
            self._followed.add(call.line)

    def knows_line(self) -> bool:
        return self.calls[-1].line in self._lines

    def has_followed_latest_line(self) -> bool:
        return self._latest.line in self._followed

    def is_in_another_round(self) -> bool:
        """Whether it is at the latest call's line, and has made none of the job's calls there."""
        return self.calls[-1].line == self._latest.line not in self._followed

    def is_at_latest(self, is_same_script: bool, was_left_early: bool = False) -> bool:
        exact, by_line, by_total = _keys(self.calls[-1])
        if self.knows_line():
            # Counters that never match may be this replica's own, such as the numbers of its files.
            is_alike = self.is_in_another_round() and self._theirs[by_total] == 1
            keys = [exact, by_line, *[by_total] * (is_alike and not was_left_early)]
        else:
            # A branch, as on `job.leads`, may lead to the same round's loop by another line.
            is_same_round = self.calls[-1].rounds == self._latest.rounds != _hash([])
            is_trusted = is_same_script and self._followed and not is_same_round
            keys = [] if is_trusted else [by_total]
        latest = _keys(self._latest)
        return any(key in latest and self._ours[key] == self._theirs[key] for key in keys)

    def is_before_latest(self) -> bool:
        """Whether the job made this call earlier, or left the `for` around it before this round."""
        if self.knows_line():
            return self.calls[-1].line in self._followed
        by_total = _keys(self.calls[-1])[2]
        return self._ours[by_total] <= self._theirs[by_total]


def _keys(call: Call) -> tuple[Hashable, Hashable, Hashable]:
    return call, (call.phase, call.line, call.rounds), (call.phase, call.total)


def _hash(values: object) -> int:
    return xxhash.xxh32_intdigest(repr(values).encode())


def _counters(frame: FrameType) -> list[object]:
    if not (names := list(_loop_variables(frame))):
        return []
    variables = frame.f_locals
    found: list[object] = [
        value for value in map(variables.get, names) if type(value) in (int, str)
    ]
    is_snapshot = type(variables) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED
    if is_snapshot and sys.getrefcount(variables) <= _SNAPSHOT_REFERENCES:
        # Before Python 3.13 it would keep the last loop's tensors alive all through the next.
        variables.clear()
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)
    return found


def enclosing_fors(frame: FrameType) -> Iterator[list[dis.Instruction]]:
    """For each `for` statement that the frame is in, the instructions from its target on."""
    code = [each for each in dis.get_instructions(frame.f_code) if each.opname != "EXTENDED_ARG"]
    for index, each in enumerate(code):
        if each.opname == "FOR_ITER" and each.offset < frame.f_lasti < each.argval:
            yield code[index + 1 :]


def _loop_variables(frame: FrameType) -> Iterator[str]:
    for code in enclosing_fors(frame):
        for store in takewhile(_is_a_target, code):
            if store.opname.startswith("STORE_"):  # some also name the next variable used
                yield store.argval if isinstance(store.argval, str) else store.argval[0]


def _is_a_target(instruction: dis.Instruction) -> bool:
    return instruction.opname.startswith(("STORE_", "UNPACK_"))
