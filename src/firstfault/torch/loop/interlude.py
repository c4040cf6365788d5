"""The time between a script's loops, and after its last.

Nothing tells the two apart, and a script may evaluate for hours after its last loop. So a rank that
has left a loop counts as finished, and may stand still. That ends as soon as a twin has begun
another loop, since the job then waits for this rank, as it does between two steps.
"""

import threading
from contextlib import ExitStack

from firstfault.rank.driver.core import RESEND_S
from firstfault.torch.transport.runtime import Runtime

START_UP_S = 300.0  # at least, for building the model
WARM_UP_FACTOR = 1.5  # times what the job's own first attempt took, as to compile the model
AFTERWARDS_S = 86_400.0


def start_up_s(runtime: Runtime) -> float:
    return max(START_UP_S, 2 * runtime.job.timing.resync_s)


class Interlude:
    def __init__(self, runtime: Runtime, seconds: float) -> None:
        self._runtime, self._lock, self._section = runtime, threading.Lock(), ExitStack()
        self._section.enter_context(runtime.tracker.long_section(seconds))
        self._is_over = False

    @classmethod
    def starting(cls, runtime: Runtime) -> "Interlude":
        """From `join` to the first loop."""
        return cls(runtime, start_up_s(runtime))

    @classmethod
    def warming_up(cls, runtime: Runtime, first_passes_s: float) -> "Interlude":
        return cls(runtime, max(start_up_s(runtime), WARM_UP_FACTOR * first_passes_s))

    @classmethod
    def after(cls, loop: int, runtime: Runtime, is_saved: bool) -> "Interlude":
        interlude = cls(runtime, AFTERWARDS_S)
        runtime.position.move(state="finished" if is_saved else "running", between_steps=True)
        if runtime.job.dp > 1:
            watch = interlude._end_when_awaited
            threading.Thread(target=watch, args=[loop], name="interlude", daemon=True).start()
        return interlude

    def end(self) -> None:
        with self._lock:
            self._is_over = True
            self._section.close()

    def stop_watching(self) -> None:
        with self._lock:
            self._is_over = True

    def _end_when_awaited(self, loop: int) -> None:
        while not (self._is_over or self._runtime.await_later_loop(loop, RESEND_S)):
            pass
        with self._lock:
            if not self._is_over:
                self._runtime.position.move(state="running")
                self._section.close()
