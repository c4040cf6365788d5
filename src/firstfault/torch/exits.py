"""Tells a script that leaves its loop, or exits, on purpose from one that is failing.

A failing rank must die at once, and must not close the job. But Python shows an error that is in
flight neither to a generator that it closes nor, for `sys.exit`, to an exit handler.
"""

import atexit
import dis
import inspect
import os
import sys
from collections.abc import Callable
from typing import Any, NoReturn

# With these, `break` and `return` drop a loop's iterator. They cannot raise.
_DROPS_AN_ITERATOR = ("POP_TOP", "POP_ITER")


def loop_was_left_on_purpose() -> bool:
    """For a generator that is being closed. False if that is not certain, as for `sys.exit(0)`."""
    frame = sys._getframe(1)
    # Past the caller, and any generators that wrap it, such as a progress bar's.
    while frame.f_code.co_flags & inspect.CO_GENERATOR and frame.f_back:
        frame = frame.f_back
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] in _DROPS_AN_ITERATOR


def at_exit(handler: Callable[[bool, BaseException | None], None]) -> None:
    """Calls `handler` when this process exits, with whether it succeeded and any uncaught error."""
    pid, plain_exit = os.getpid(), sys.exit
    last_status: Any = None

    def noting_exit(status: Any = None, /) -> NoReturn:
        nonlocal last_status
        last_status = status
        plain_exit(status)

    def run() -> None:
        if os.getpid() == pid:  # and not a child that it forked
            uncaught = getattr(sys, "last_value", None)
            handler(uncaught is None and last_status in (None, 0), uncaught)

    sys.exit = noting_exit
    atexit.register(run)
