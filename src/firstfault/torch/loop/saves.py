"""The checkpoints of one loop, which may be asked for in the middle of an attempt.

The driver asks one replica to save. The others of the last step write their slices unasked, at the
same top or at the loop's end. A save that loses one of them is asked for again with a later vote.
"""

from contextlib import nullcontext

from msgspec.structs import replace

from firstfault.job.view import Checkpoint
from firstfault.torch.checkpoints import contents, metadata
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checkpoints.slices import Slice
from firstfault.torch.checks.numbers import ORPHANED
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.passes import Passes
from firstfault.torch.transport.runtime import Runtime

SHARED_TRIES = 2  # in a row. Then one replica writes it all, since another may never be able to


class Saves:
    def __init__(
        self, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints, passes: Passes
    ) -> None:
        self._runtime, self._driver, self._point = runtime, runtime.driver, point
        self._checkpoints, self._state, self._passes = checkpoints, point.state, passes
        self._shared_step = -1  # of the latest save that was due
        self._replicas: tuple[int, ...] = (runtime.replica,)  # that were to write it
        self._failures = 0  # in a row
        with checkpoints.on_storage():
            metadata.import_library()
        loaded, point.course.checks = point.course.checks, b""
        if loaded and not (checkpoints.is_rerun or checkpoints.is_of_other_code):
            point.numbers.restart_from(loaded)

    def is_saved(self) -> bool:
        driver = self._driver
        is_out = not driver.latest.trains(self._runtime.replica)  # so it cannot know
        return is_out or driver.checkpoint == Checkpoint(driver.view.lineage, driver.step)

    @property
    def is_to_be_redone(self) -> bool:
        """The first writer knows if it has lost another, and the next if the first is lost."""
        step, course = self._shared_step, self._point.course
        if step < 0 or self._is_complete(step):
            return False
        left = (r for r in self._replicas if r in course.dealt and course.since.get(r, 0) < step)
        if self._replicas[0] != next(left, None) == self._runtime.replica:
            self._checkpoints.look_again(self._driver.view)
            return not self._is_complete(step)
        return self._checkpoints.incomplete_step == step

    def _is_complete(self, step: int) -> bool:
        known = self._driver.checkpoint
        return known is not None and known.step >= step

    def share(self, is_last: bool) -> None:
        """Every replica calls this where a checkpoint is due, before the driver asks for it."""
        point, replica = self._point, self._runtime.replica
        if self.is_saved() or point.course.step == self._shared_step:
            return
        self._shared_step, self._replicas = point.course.step, point.course.dealt or (replica,)
        joined = (point.course.since.get(each) for each in self._driver.view.updated)
        if not is_last and self._shared_step - 1 in joined:  # no vote has seen that code's update
            self._replicas = self._replicas[:1]
        if replica in self._replicas[1:]:
            with point.whole_state():
                alike = contents.for_a_slice(self._state)
                part = Slice(alike, self._replicas, replica, point.course.loop)
                self._checkpoints.save_slice(self._driver.view, self._shared_step, part, is_last)

    def save(self, step: int, is_last: bool = True) -> None:
        runtime, point, state = self._runtime, self._point, self._state
        # A replica that sits out is asked to save while it waits in the step after.
        is_spoiled = self._passes.is_in_passes and state.passes_change_weights
        if point.numbers.is_update_on_trial:
            if not runtime.has_twins_of_other_code:
                runtime.halt_rollout(ORPHANED)
            is_spoiled |= not point.course.ending  # whose vote has compared it
        if is_spoiled or not (point.holds_state and point.course.step == step):
            return runtime.tell(self._driver.saved, step, False)

        def take() -> Slice:
            has_failed = self._checkpoints.incomplete_step is not None
            self._failures = self._failures + 1 if has_failed else 0
            is_first = (step, runtime.replica) == (self._shared_step, self._replicas[0])
            is_shared = is_first and self._failures < SHARED_TRIES
            whole = contents.whole(state, course, runtime.ties.size, runtime.code)
            replicas = self._replicas if is_shared else [runtime.replica]
            return Slice(whole, replicas, runtime.replica, course.loop)

        with point.whole_state(), state.as_marked() if self._passes.is_in_passes else nullcontext():
            course = replace(point.course, shared=dict(point.metrics), is_to_stop=point.is_to_stop)
            course.checks = point.numbers.for_a_restart()
            self._checkpoints.clean_steps = point.numbers.clean_steps
            is_left_early = course.ending == "break"
            self._checkpoints.save(self._driver.view, step, take, is_last, is_left_early)
