"""How a process finds its place in the job. It runs the script from the top, wherever the job is.

A process of a new lineage loads a checkpoint. One that replaces another asks a twin how far the
job has come, and copies the state only in its first `reduce()`. Either way, the state is set last
in the call of `steps` that the job is in, so the lines before that cannot change it a second time.
"""

from contextlib import suppress
from typing import BinaryIO

import torch

from firstfault.rank.disk import Stream
from firstfault.rank.driver import effects
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import CHECKPOINT_S, Checkpoints
from firstfault.torch.commit import CommitPoint
from firstfault.torch.course import Course
from firstfault.torch.groups import Needs
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import read_course
from firstfault.torch.world import World


class Start:
    def __init__(
        self, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints, world: World
    ) -> None:
        self._runtime, self._driver = runtime, runtime.driver
        self._point, self._checkpoints, self._world = point, checkpoints, world
        self._loaded: bytes | None = None  # a digest of the state as the checkpoint gave it
        self._loaded_weights: list[bytes] | None = None
        self._has_checkpoint = self._has_passed_latest = self._was_asked = False
        if self._driver.restores:
            with runtime.tracker.long_section(CHECKPOINT_S):
                self._step = checkpoints.first_step(self._driver.view)
                checkpoints.read(self._driver.view, self._read_course)
            course = point.course
            course.dealt, course.lead, course.differed = tuple(range(runtime.job.dp)), 0, {}
        else:
            told = runtime.ask_a_twin()
            # A replica's ranks must skip the same phases, and warm up at the same step.
            own, told.own = told.own, {}
            point.course = Course.decode(world.agree("course", told.encode()))
            point.course.own = own

    @property
    def step(self) -> int:
        """Short of the total while the job waits for this process, which must not skip the loop."""
        course, self._was_asked = self._point.course, True
        is_awaited = not (self._driver.restores or course.ended)
        return max(min(course.step, course.total - 1), 0) if is_awaited else course.step

    def load_early(self) -> None:
        """At `track`. The script may yet add to its objects, so a misfit counts only later."""
        self._loaded = self._loaded_weights = None
        with suppress(ValueError):
            self._restore_own()
        self._read(self._read_if_it_fits)

    def is_past(self, total: int) -> bool:
        course = self._point.course
        if total == course.total and course.ended and not self._driver.restores:
            was_passed, self._has_passed_latest = self._has_passed_latest, True
            return not was_passed
        return course.is_past(total)

    def has_ended(self, total: int) -> bool:
        """Whether this same job left this loop early. A later job goes on as if it had not."""
        course, view = self._point.course, self._driver.view
        is_own = view.restore is not None and view.restore.lineage >= view.first_epoch
        return self._driver.restores and is_own and course.ended and total == course.total

    def begin(self, total: int, phase: int) -> None:
        """Returns once the script may run its first attempt."""
        point, driver = self._point, self._driver
        if self._has_skipped_by_itself(total):
            point.state.setup.restore_the_rest()
        elif self._has_checkpoint and self._loaded != self._digest():
            self._read(point.state.read)
        self._restore_own()
        point.state.own.begin()
        size = sum(skeleton.local(each).nbytes for each in point.state.parameters())
        gpus = sorted(point.state.devices(), key=str) if self._world.reduces_over_nccl else []
        self._runtime.needs = Needs(size, gpus[0] if gpus else None)
        if driver.restores:
            point.course.left_early = [each for each in point.course.left_early if each != total]
            point.course.enter(total, phase)
            point.holds_state = point.has_trained = True
            point.show()
        step = point.course.step if driver.restores else None
        begin = point.start(step, alike=self._has_checkpoint)
        if isinstance(begin, effects.Begin) and begin.warm_up:
            point.holds_state, point.metrics, self._runtime.shown = False, {}, None
            point.has_trained = False
            gpu, host = self._runtime.needs.gpu, torch.device("cpu")
            point.averager.warm_up(point.state.parameters(), lambda at: at if at == gpu else host)
            while driver.is_overtaken:  # by the ends of loops that it has skipped
                point.leave()

    def _restore_own(self) -> None:
        """A joiner warms up on its replica's last batch, which leaves even a generator in place."""
        before, after = self._point.course.own.get(self._runtime.replica, (b"", b""))
        self._point.state.own.restore(after if self._driver.restores else before)

    def _read(self, read: Stream) -> None:
        if self._has_checkpoint:
            with self._runtime.tracker.long_section(CHECKPOINT_S):
                self._checkpoints.read(self._driver.view, read)

    def _read_course(self, file: BinaryIO) -> None:
        self._point.course, self._has_checkpoint = read_course(file, self._step), True

    def _read_if_it_fits(self, file: BinaryIO) -> None:
        with suppress(RuntimeError, ValueError, KeyError, TypeError, IndexError):
            if not self._point.state.read(file, is_final=False):
                self._loaded = self._digest()
            if self._point.course.ended:
                self._loaded_weights = self._weights()

    def _has_skipped_by_itself(self, total: int) -> bool:
        """Whether the script went by `job.step` past the loop that its checkpoint ended.

        The lines that lead into this loop then ran for the first time, and what they did stands.
        Lines that set the weights are taken to have run before.
        """
        is_next = self._was_asked and total != self._point.course.total
        return (
            is_next and self._loaded_weights is not None and self._loaded_weights == self._weights()
        )

    def _weights(self) -> list[bytes]:
        with self._point.whole_state():
            return list(self._point.state.digests_of_weights().values())

    def _digest(self) -> bytes:
        with self._point.whole_state():
            return self._point.state.digest()
