"""A loop's checkpoints: whether its state may be saved where it stands, and who vouches for it."""

from contextlib import nullcontext
from functools import partial

from msgspec.structs import replace

from firstfault.job.view import Checkpoint
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checkpoints.slices import Division, Shared
from firstfault.torch.checkpoints.slicing import Again
from firstfault.torch.checks import vouching
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.state.snapshot import dense
from firstfault.torch.transport.runtime import Runtime


class Saves:
    def __init__(self, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints) -> None:
        self._runtime, self._driver, self._point = runtime, runtime.driver, point
        self._checkpoints, self._state = checkpoints, point.state
        self._vouched_at = -1  # the latest step for whose checkpoint twins leave their digests
        # Likewise, that they have divided, with the paths that they have found to be finite.
        self._sliced: tuple[int, Division, set[str]] | None = None
        self.is_altered = False  # the state, by lines that ran after the script had left its loop

    @property
    def is_due(self) -> bool:
        course = self._point.course
        return course.step % self._point.checkpoint_steps == 0 or course.step == course.save_at

    def vouch(self) -> None:
        """In every twin, where a checkpoint is due: by its slice, or else by its digest."""
        course, slicing = self._point.course, self._checkpoints.slicing
        if course.step == course.save_at and (
            course.step == course.whole_at or slicing.again < Again.WHOLE
        ):
            slicing.again = Again.NO
        if len(course.dealt) < 2 or self._vouched_at == course.step:
            return
        with self._point.whole_state():
            shared = None if course.ending or course.step == course.whole_at else self._shared()
            course.is_sliced = course.is_sliced if course.ending else bool(shared)
            if shared:
                slicing.write(self._driver.view, course.step, shared)
                self._sliced = course.step, shared.division, shared.finite
            else:
                self._vouched_at = course.step
                vouching.vouch(self._runtime, self._checkpoints, course, self._state)

    def at_the_end(self) -> None:
        """In every twin that has trained in the loop."""
        if self.is_due:
            self.vouch()
        with self._point.whole_state():
            if shared := self._shared():
                step = self._point.course.step
                self._checkpoints.slicing.write(self._driver.view, step, shared, is_needed=False)

    def _shared(self) -> Shared | None:
        """None if one replica is to save it all."""
        course, state = self._point.course, self._state
        if len(course.dealt) < 2 or state.passes_change_weights:
            return None
        replicas = course.seats_now(self._runtime.job) or course.dealt
        shared = Shared(dense(state.without_buffers()), state.built_finite(), replicas)
        return shared if len(shared.division.writers) > 1 else None

    def is_saved(self) -> bool:
        driver = self._driver
        is_out = not driver.latest.trains(self._runtime.replica)  # so it cannot know
        return is_out or driver.checkpoint == Checkpoint(driver.view.lineage, driver.step)

    def save(self, step: int, is_last: bool, is_in_passes: bool) -> None:
        point, state = self._point, self._state
        sliced, self._sliced = self._sliced, None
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
            course = replace(point.course, shared=dict(point.metrics), is_to_stop=point.is_to_stop)
            course.learned = state.digest_of_learned() if step == self._vouched_at else b""
            snapshot = partial(state.for_a_checkpoint, course)
            at, division, finite = sliced or (-1, None, set())
            may_slice = at == step and not (is_last or state.not_finite(known=finite))
            in_slices = partial(self._checkpoints.save_in_slices, self._driver.view, step)
            if division and may_slice and in_slices(division, snapshot()):
                return None
            if path := state.not_finite():
                return self._checkpoints.decline(step, f"{path} is not finite")
            is_left_early = course.ending == "break"
            shared = self._shared() if course.ending else None
            self._checkpoints.save(
                self._driver.view, step, snapshot, is_last, is_left_early, shared
            )
