"""Lets a rank outlive a scheduler's SIGTERM, if the job is then asked to stop and save.

It is a handler and not SIG_IGN, which children would inherit: a script could then never end one.
"""

import os
import signal
import threading
import time
from collections.abc import Callable

GRACE_VARIABLE = "FIRSTFAULT_SIGTERM_GRACE_S"


def defer_sigterm(is_stopping: Callable[[], bool]) -> None:
    """Only if the launcher has set the variable, and the script has no handler of its own."""
    grace_s = float(os.environ.get(GRACE_VARIABLE) or 0)
    is_default = signal.getsignal(signal.SIGTERM) is signal.SIG_DFL
    if not (grace_s > 0 and is_default and threading.current_thread() is threading.main_thread()):
        return
    is_over = threading.Event()

    def end_later() -> None:
        time.sleep(grace_s)
        if not is_stopping():
            is_over.set()
            os.kill(os.getpid(), signal.SIGTERM)

    def on_signal(*_: object) -> None:
        if is_over.is_set():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)
        threading.Thread(target=end_later, name="sigterm", daemon=True).start()

    def in_a_child() -> None:
        if signal.getsignal(signal.SIGTERM) is on_signal:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)

    signal.signal(signal.SIGTERM, on_signal)
    os.register_at_fork(after_in_child=in_a_child)
