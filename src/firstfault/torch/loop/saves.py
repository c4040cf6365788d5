"""A loop's checkpoints: whether its state may be saved where it stands, and who vouches for it."""

from contextlib import nullcontext
from functools import partial

from msgspec.structs import replace

from firstfault.job.view import Checkpoint
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checks import vouching
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.transport.runtime import Runtime


class Saves:
    def __init__(self, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints) -> None:
        self._runtime, self._driver, self._point = runtime, runtime.driver, point
        self._checkpoints, self._state = checkpoints, point.state
        self._vouched_at = -1  # the latest step for whose checkpoint twins leave their digests
        self.is_altered = False  # the state, by lines that ran after the script had left its loop

    @property
    def is_due(self) -> bool:
        course = self._point.course
        return course.step % self._point.checkpoint_steps == 0 or course.step == course.save_at

    def vouch(self) -> None:
        course = self._point.course
        if len(course.dealt) > 1 and self._vouched_at != course.step:
            self._vouched_at = course.step
            with self._point.whole_state():
                vouching.vouch(self._runtime, self._checkpoints, course, self._state)

    def is_saved(self) -> bool:
        driver = self._driver
        is_out = not driver.latest.trains(self._runtime.replica)  # so it cannot know
        return is_out or driver.checkpoint == Checkpoint(driver.view.lineage, driver.step)

    def save(self, step: int, is_last: bool, is_in_passes: bool) -> None:
        point, state = self._point, self._state
        # Before a full restart, a replica is asked to save while it waits in the step after.
        is_spoiled = is_in_passes and not state.has_kept_weights
        if is_spoiled or not (point.holds_state and point.course.step == step):
            return self._runtime.tell(self._driver.saved, step, False)
        if self.is_altered:
            return self._checkpoints.decline(
                step,
                "the script changed its weights before it showed that it had left its loop; leave "
                "by job.stop(), or by a `break` from `for step in job.steps(...):` itself",
            )
        with point.whole_state(), state.as_marked() if is_in_passes else nullcontext():
            state.check_plain()
            if path := state.not_finite():
                return self._checkpoints.decline(step, f"{path} is not finite")
            course = replace(point.course, shared=dict(point.metrics), is_to_stop=point.is_to_stop)
            course.learned = state.digest_of_learned() if step == self._vouched_at else b""
            snapshot = partial(state.for_a_checkpoint, course)
            is_left_early = course.ending == "break"
            self._checkpoints.save(self._driver.view, step, snapshot, is_last, is_left_early)
