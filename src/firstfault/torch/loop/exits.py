"""Tells a script that leaves its loop on purpose from one that is failing.

A failing rank must die at once, and must save nothing. But Python shows the error that is in flight
neither to a generator that it closes nor, if it is a `SystemExit`, to an exit handler. So a way of
leaving counts as a success only where that is certain.

A `break` closes no generator if the iterator has a name. So outside the block of each step, the
frame with the `for` is watched, unless a debugger is tracing. All of this decides only whether and
when a checkpoint is saved, and never what is trained.
"""

import dis
import inspect
import signal
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any, NoReturn

# With these, `break` and `return` drop a loop's iterator. They cannot raise.
_DROPS_AN_ITERATOR = ("POP_TOP", "POP_ITER")


class Exits:
    def __init__(self) -> None:
        self._script = sys._getframe()
        while self._script.f_back:
            self._script = self._script.f_back
        # Nothing else shows the status of a `sys.exit` between two steps.
        self._plain_exit, sys.exit = sys.exit, self._exit
        self.is_exiting_well = self._is_signalled = False
        self._for: FrameType | None = None  # the frame that asked for the latest attempt
        self._body = range(0)  # the offsets of that statement's body
        self._on_break: Callable[[], object] = int

    def follow_for(self, on_break: Callable[[], object]) -> None:
        """For a generator that is about to yield an attempt."""
        *_, frame = _up_to_consumer(sys._getframe(1))
        self._for, self._on_break = None, on_break
        if _instruction(frame) == "FOR_ITER":
            self._for, self._body = frame, _body(frame.f_code, frame.f_lasti)
            self.look()

    def forget_for(self) -> None:
        self.look_away()
        self._for = None

    def look(self) -> None:
        if self._for and sys.gettrace() in (None, getattr):
            self._for.f_trace = self._trace
            sys.settrace(getattr)  # it answers None for each new frame, and runs no Python code

    def look_away(self) -> None:
        if sys.gettrace() is getattr:
            sys.settrace(None)
            if self._for:
                self._for.f_trace = None

    def note(self, error: BaseException) -> bool:
        """Whether it is a good exit. A signal handler's is not, as it may cut any line short."""
        is_good = isinstance(error, SystemExit) and error.code in (None, 0)
        is_signalled = self._is_signalled or _has_a_handler(traceback.walk_tb(error.__traceback__))
        self.is_exiting_well = is_good and not is_signalled
        return self.is_exiting_well

    def is_leaving_on_purpose(self) -> bool:
        """For a generator that is being closed."""
        frames = _up_to_consumer(sys._getframe(1))
        return self.is_exiting_well or any(_instruction(f) in _DROPS_AN_ITERATOR for f in frames)

    def has_ended_well(self) -> bool:
        """For an exit handler."""
        return self.is_exiting_well or _instruction(self._script).startswith("RETURN_")

    def _trace(self, frame: FrameType, event: str, argument: Any) -> None:
        if event == "exception":
            if _instruction(frame) != "FOR_ITER" or argument[0] is not StopIteration:
                self.look_away()
                self.note(argument[1].with_traceback(argument[2]))
        elif frame.f_lasti < self._body.start and _is_back_at_for(frame, self._body):
            self.look_away()
        elif event == "return" or frame.f_lasti not in self._body:
            self.look_away()
            if not frame.f_code.co_flags & inspect.CO_COROUTINE:
                self._on_break()

    def _exit(self, status: Any = None, /) -> NoReturn:
        self._is_signalled = is_in_a_handler()
        self.note(SystemExit(status))
        self._plain_exit(status)


def uncaught() -> BaseException | None:
    return getattr(sys, "last_value", None)


def is_in_a_handler() -> bool:
    return _has_a_handler(traceback.walk_stack(sys._getframe()))


def _has_a_handler(frames: Iterable[tuple[FrameType, int]]) -> bool:
    handlers = {getattr(signal.getsignal(each), "__code__", None) for each in signal.Signals}
    return any(frame.f_code in handlers for frame, _ in frames)


def _up_to_consumer(frame: FrameType) -> Iterator[FrameType]:
    """This generator, all that wrap it, such as a progress bar, and the frame that reads those."""
    yield frame
    while frame.f_back and (
        frame.f_code.co_flags & inspect.CO_GENERATOR or frame.f_code.co_name == "__next__"
    ):
        yield (frame := frame.f_back)


@lru_cache
def _body(code: CodeType, offset: int) -> range:
    end = next(each.argval for each in dis.get_instructions(code) if each.offset == offset)
    return range(offset + 2, end)


def _is_back_at_for(frame: FrameType, body: range) -> bool:
    between = frame.f_code.co_code[frame.f_lasti : body.start - 2 : 2]
    return all(each == dis.EXTENDED_ARG for each in between)


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]
