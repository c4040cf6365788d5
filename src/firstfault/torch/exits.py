"""Tells a script that leaves its loop on purpose from one that is failing.

A failing rank must die at once, and must save nothing. But Python shows the error that is in flight
neither to a generator that it closes nor, if it is a `SystemExit`, to an exit handler. So a way of
leaving counts as a success only where that is certain.
"""

import dis
import inspect
import signal
import sys
import traceback
from types import FrameType
from typing import Any, NoReturn

# With these, `break` and `return` drop a loop's iterator. They cannot raise.
_DROPS_AN_ITERATOR = ("POP_TOP", "POP_ITER")


class Exits:
    def __init__(self) -> None:
        self._script = sys._getframe()
        while self._script.f_back:
            self._script = self._script.f_back
        self._plain_exit = sys.exit
        self.is_exiting_well = self._is_signalled = False

    def open_loop(self) -> None:
        """Nothing else shows the status of a `sys.exit` between two steps."""
        if sys.exit != self._exit:
            self._plain_exit, sys.exit = sys.exit, self._exit

    def close_loop(self) -> None:
        if sys.exit == self._exit:
            sys.exit = self._plain_exit

    def note(self, error: BaseException) -> bool:
        """Whether it is a good exit. A signal handler's is not, as it may cut any line short."""
        is_good = isinstance(error, SystemExit) and error.code in (None, 0)
        self.is_exiting_well = is_good and not self._is_signalled
        return self.is_exiting_well

    def is_leaving_on_purpose(self) -> bool:
        """For a generator that is being closed."""
        frame = sys._getframe(1)
        # Past the caller, and any generators that wrap it, such as a progress bar's.
        while frame.f_code.co_flags & inspect.CO_GENERATOR and frame.f_back:
            frame = frame.f_back
        return self.is_exiting_well or _instruction(frame) in _DROPS_AN_ITERATOR

    def has_ended_well(self) -> bool:
        """For an exit handler."""
        return self.is_exiting_well or _instruction(self._script).startswith("RETURN_")

    def _exit(self, status: Any = None, /) -> NoReturn:
        self._is_signalled = _is_in_a_signal_handler()
        self.note(SystemExit(status))
        self._plain_exit(status)


def uncaught() -> BaseException | None:
    return getattr(sys, "last_value", None)


def _is_in_a_signal_handler() -> bool:
    handlers = {getattr(signal.getsignal(each), "__code__", None) for each in signal.Signals}
    return any(frame.f_code in handlers for frame, _ in traceback.walk_stack(sys._getframe()))


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]
