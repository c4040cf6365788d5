"""A rank's part in `firstfault run --rehearse`: it cuts each loop short, and brings on the faults.

The job's own checks do the judging: the witness after a kill, and the resume after a restart. The
faults come in the first, second, fourth, eighth... round, so that a script with many phases is also
tried in late ones, and starts only a few times.
"""

import time
import traceback
from collections.abc import Callable
from pathlib import Path

from firstfault.rank.rehearsal import (
    CHECKPOINT_STEPS,
    KILL_AT,
    RESTART_AT,
    ROUND_STEPS,
    Event,
    Scratch,
)
from firstfault.rank.run_folder import read_view
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.loop import exits
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.interlude import start_up_s
from firstfault.torch.loop.step import Step
from firstfault.torch.loop.steps import Loop
from firstfault.torch.refusal import RefusalError
from firstfault.torch.transport.runtime import LOOK_S, Runtime
from firstfault.wire.messages import WHOLE_JOB


class Rehearsal:
    def __init__(
        self, scratch: Scratch, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints
    ) -> None:
        self._scratch, self._runtime = scratch, runtime
        self._point, self._checkpoints = point, checkpoints
        self._last: Step | None = None
        self._is_resuming = False  # it has a step from before the restart to repeat

    def at_attempt(self, loop: Loop, step: Step) -> None:
        """Before the script is given it."""
        self._take_stock()
        self._last = step
        if step.is_warm_up:
            return
        self._is_resuming |= self._point.numbers.resume is not None
        rounds, at = divmod(step.number, ROUND_STEPS)
        if (rounds + 1).bit_count() == 1:
            self._bring_on_faults(step.number, at)
        self._await_replacement()
        if at == ROUND_STEPS - 1:
            loop.stop()

    def at_exit(self) -> None:
        """An error ends a rehearsal as a refusal would, where a job would try other hosts."""
        self._take_stock()
        if (error := exits.uncaught()) and not isinstance(error, RefusalError):
            words = "".join(traceback.format_exception_only(error)).strip()
            self._runtime.position.publish(refusal=words)

    def _take_stock(self) -> None:
        runtime, last = self._runtime, self._last
        if self._point.course.differed:
            self._scratch.note(Event.DIFFERED)
        if not (last and last.committed):
            return
        if why := self._point.numbers.unverified:
            self._scratch.note(Event.UNVERIFIED, why)
        if self._is_resuming:
            self._scratch.note(Event.RESUMED)
        is_a_shadow = runtime.driver.has_no_seat and not self._point.numbers.is_new
        if not runtime.driver.restores and (runtime.replica in last.members or is_a_shadow):
            self._scratch.note(Event.REJOINED)

    def _bring_on_faults(self, number: int, at: int) -> None:
        runtime, replica = self._runtime, self._runtime.replica
        if at == KILL_AT and replica == runtime.job.seats - 1:
            fault = f"replica {replica} was killed at step {number}"
            why = "this is a rehearsal"
        elif at >= RESTART_AT and replica in runtime.driver.latest.may_write(runtime.job):
            # Later than its step only if the writer changed just then.
            fault = f"the whole job was restarted at step {number}"
            why = f"this is a rehearsal, and {WHOLE_JOB}"
        else:
            return
        due = number - at + min(at, RESTART_AT)
        if runtime.shard == 0 and self._scratch.is_first(f"fault-{due}"):
            if at >= RESTART_AT:
                self._await_checkpoint(number - at + CHECKPOINT_STEPS)
            self._scratch.note(Event.FAULT, fault)
            runtime.restart(why)

    def _await_checkpoint(self, step: int) -> None:
        self._checkpoints.wait()
        folder = Path(self._runtime.client.assignment.run_dir)
        self._await(
            lambda: (saved := read_view(folder).recorded) is not None and saved.step >= step,
            f"the checkpoint of step {step} was not saved",
        )

    def _await_replacement(self) -> None:
        """Or the round would be over before it came. Only a top without it has state to lend."""
        runtime, everyone = self._runtime, self._runtime.job.dp
        if len(self._point.course.dealt) < everyone:
            self._await(
                lambda: len(runtime.driver.latest.members(runtime.job)) == everyone,
                "a replica did not come back",
            )

    def _await(self, is_so: Callable[[], bool], or_else: str) -> None:
        limit_s = 2 * start_up_s(self._runtime)  # to start, and to warm up
        give_up_s = time.monotonic() + limit_s
        with self._runtime.tracker.long_section(2 * limit_s):
            while not is_so():
                if time.monotonic() > give_up_s:
                    raise RefusalError(f"{or_else} within {limit_s:g} s")
                time.sleep(LOOK_S)
