"""A process that comes to a loop's end with no step of that loop behind it.

It runs the lines after the loop, as any resume does, and most scripts are content with that. But
those lines may read what only a step sets, as an epoch's mean loss does, and then they raise. That
is no fault of a host, and would happen again. So the process makes way for one that trains a step:

- A replacement starts again once the job is in its next loop, or ends with the script. From then
  on, twins wait for a replica that is away before a loop's last steps, and not only after them.
- A restarted job starts again from the checkpoint before that loop's end.
- A rerun starts again, and leaves that phase out, if its last lines changed only plain values.
"""

import os
import sys
import time
from collections.abc import Callable
from types import TracebackType

from firstfault.rank.driver.core import RESEND_S
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checks import vouching
from firstfault.torch.checks.differences import PARTED
from firstfault.torch.loop.course import Course
from firstfault.torch.loop.interlude import start_up_s
from firstfault.torch.refusal import RefusalError, refusal_behind
from firstfault.torch.state.gradients import LACKS_A_SUM, TRACK_THEM
from firstfault.torch.transport.runtime import LOOK_S, Runtime

LAST_STEPS = 2  # a replica that is admitted during one step joins the next

# Marks in the checkpoint folder.
SCRIPT_HAS_ENDED = "ended"
SKIPS_A_PHASE = "skips-a-phase"
_NEEDS_A_STEP = "needs-a-step"

_OF_AN_EMPTY_LOOP = ArithmeticError, NameError, LookupError, ValueError, TypeError, AttributeError


class Latecomers:
    def __init__(self, runtime: Runtime, checkpoints: Checkpoints, checkpoint_steps: int) -> None:
        self._checkpoint_steps = checkpoint_steps
        self._runtime, self._checkpoints = runtime, checkpoints
        self._missed: Course | None = None  # at the end of such a loop, until the next one
        self._plain_hook: Callable[..., object] | None = None
        self._has_waited_in = 0  # a loop
        self.may_skip = False

    def watch(self, missed: Course | None) -> None:
        self._missed = missed
        if missed and not self._plain_hook:
            self._plain_hook, sys.excepthook = sys.excepthook, self._on_error

    def await_before_end(self, course: Course) -> None:
        """At the top of an attempt."""
        runtime = self._runtime
        is_due = course.total - course.step == LAST_STEPS and self._has_waited_in != course.loop
        if is_due and runtime.driver.latest.healing and self._checkpoints.is_marked(_NEEDS_A_STEP):
            self._has_waited_in, limit_s = course.loop, start_up_s(runtime)
            give_up_s = time.monotonic() + limit_s
            with runtime.tracker.long_section(2 * limit_s):
                while self._is_a_twin_healing() and time.monotonic() < give_up_s:
                    time.sleep(LOOK_S)

    def await_the_rest(self, loop: int, why: str) -> None:
        """Returns if their scripts end with no further loop."""
        runtime, regroup = self._runtime, self._runtime.driver.view.regroup
        while not self._checkpoints.is_marked(SCRIPT_HAS_ENDED):
            if runtime.await_later_loop(loop, RESEND_S) or runtime.driver.latest.regroup != regroup:
                runtime.restart(why)

    def restart_before(self, loaded: Course, why: str) -> None:
        """Returns only if the job has no checkpoint before the one that it has loaded."""
        is_first = loaded.loop == 1 and loaded.step <= self._checkpoint_steps
        if self._checkpoints.pass_over_origin(is_first):
            self._runtime.restart(why)

    def make_way_for_a_sum(self, course: Course, was_away: bool) -> None:
        """Only a process that has trained a step of the loop knows where its buffers are."""
        why = f"{LACKS_A_SUM} at the end of a loop"
        if was_away and not self._runtime.driver.restores:
            return self.await_the_rest(course.loop, why)
        self.restart_before(course, why)
        raise RefusalError(f"{why}; {TRACK_THEM}")

    def check_is_vouched_for(self, loaded: Course) -> None:
        if vouching.is_disputed(self._checkpoints, loaded):
            why = f"the checkpoint of step {loaded.step} differs from what its writer's twins held"
            self._checkpoints.mark(PARTED)  # or twins that part there again would go back for ever
            self.restart_before(loaded, why)
            raise RefusalError(
                f"{why}; remove its folder to resume from the one before it, or only its "
                "next-digest files to load it as it is, and run the job again"
            )

    def _is_a_twin_healing(self) -> bool:
        view = self._runtime.driver.latest
        return bool(view.healing) and view.trains(self._runtime.replica) and not view.stopping

    def _on_error(self, kind: type, error: BaseException, trace: TracebackType | None) -> None:
        may_be_of_it = isinstance(error, _OF_AN_EMPTY_LOOP) or "non-empty" in str(error)
        if self._missed and may_be_of_it and not refusal_behind(error):
            self._make_way(self._missed, kind.__name__)
        (self._plain_hook or sys.__excepthook__)(kind, error, trace)

    def _make_way(self, missed: Course, error: str) -> None:
        runtime, checkpoints = self._runtime, self._checkpoints
        why = f"the lines after a loop raised {error}, and it had trained no step of that loop"
        if runtime.replica not in missed.dealt:
            runtime.passed = float("inf"), 0
            checkpoints.mark(_NEEDS_A_STEP)
            self.await_the_rest(missed.loop, why)
            runtime.say(f"this rank has left the script's end to its twins, since {why}")
            sys.stdout.flush()
            os._exit(0)  # Python has settled on status 1
        self.restart_before(missed, why)
        if self.may_skip:
            checkpoints.mark(SKIPS_A_PHASE)
            if checkpoints.is_marked(SKIPS_A_PHASE):
                runtime.restart(why)
        runtime.say(
            f"{why}: the checkpoint is of its end. Let those lines do without the loop's "
            "variables, as by `if losses:`, or keep those in a tracked firstfault.torch.Counts"
        )
