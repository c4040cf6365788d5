"""Tells a script's own operations from those of a thread that works beside it.

A thread that saves a checkpoint may wait for a slow peer while the script trains on, or hangs.
Its wait is then no wait of the rank's. A script may also do all its training in a thread, so one
is *aside* only if the main thread communicates more than it does, or has since it began to.
"""

import os
import sys
import threading
import traceback

_OF_A_LOADER = os.path.join("torch", "utils", "data", "")


class Threads:
    def __init__(self) -> None:
        self._main = threading.main_thread().ident
        self._by_main = 0
        self._own = threading.local()

    def is_aside(self) -> bool:
        """Called as this thread issues an operation. PyTorch's own threads work for the script."""
        if (thread := threading.get_ident()) == self._main:
            self._by_main += 1
            return False
        own = vars(self._own)
        if not own:
            named = (each.name for each in threading.enumerate() if each.ident == thread)
            is_foreign = next(named, "Dummy-").startswith("Dummy-")
            own.update(is_foreign=is_foreign, main_had=self._by_main, count=0)
        own["count"] += 1
        is_led = self._by_main > own["main_had"] or self._by_main >= own["count"]
        return bool(is_led and not own["is_foreign"])

    def main_awaits_a_thread(self) -> bool:
        """As in a future's `result`. A data loader's threads do not communicate."""
        top = sys._current_frames().get(self._main or 0)
        if top is None or top.f_code.co_filename != threading.Thread.run.__code__.co_filename:
            return top is None
        callers = (frame for frame, _ in traceback.walk_stack(top))
        return not any(_OF_A_LOADER in frame.f_code.co_filename for frame in callers)
