"""Tells a script's own operations from those of the thread that `async_save` starts.

That thread may wait for a slow peer while the script trains on, or hangs. Its wait is then no wait
of the rank's, and is *aside*. Any other thread may be one that the script depends on, in ways that
cannot be seen, so its waits are the rank's.
"""

import itertools
import os
import sys
import threading
import traceback

_OF_A_LOADER = os.path.join("torch", "utils", "data", "")
_OF_A_CHECKPOINT = os.path.join("torch", "distributed", "checkpoint", "")
_OF_A_POOL = os.path.join("concurrent", "futures", "thread.py")


class Threads:
    def __init__(self) -> None:
        self._main = threading.main_thread().ident

    def is_aside(self) -> bool:
        """Called as this thread issues an operation. A pool must have called PyTorch directly."""
        if threading.get_ident() == self._main:
            return False
        files = [frame.f_code.co_filename for frame, _ in traceback.walk_stack(sys._getframe())]
        pairs = itertools.pairwise(files)
        return any(_OF_A_CHECKPOINT in own and by.endswith(_OF_A_POOL) for own, by in pairs)

    def is_started_in_python(self) -> bool:
        """Of this thread. PyTorch's own, which run the backward pass, keep the script's order."""
        own = threading.get_ident()
        return own != self._main and any(
            each.ident == own and not each.name.startswith("Dummy-")
            for each in threading.enumerate()
        )

    def main_awaits_a_thread(self) -> bool:
        """As in a future's `result`. A data loader's threads do not communicate."""
        top = sys._current_frames().get(self._main or 0)
        if top is None or top.f_code.co_filename != threading.Thread.run.__code__.co_filename:
            return top is None
        callers = (frame for frame, _ in traceback.walk_stack(top))
        return not any(_OF_A_LOADER in frame.f_code.co_filename for frame in callers)
