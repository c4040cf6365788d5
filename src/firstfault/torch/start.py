"""How a process finds its place in the job. It runs the script from the top, wherever the job is.

A process of a new lineage loads a checkpoint. One that replaces another asks a twin how far the
job has come, and copies the state only in its first `reduce()`. Either way, the state is set last
in the call of `steps` that the job is in, so the lines before that cannot change it a second time.

Within one job the script is taken to be the same, so only the job's latest call will do. A *rerun*
is a later job, whose script may have other totals, more loops or fewer.
"""

from contextlib import suppress
from typing import BinaryIO

import torch
from msgspec.structs import replace

from firstfault.rank.disk import Stream
from firstfault.rank.driver import effects
from firstfault.torch import skeleton
from firstfault.torch.calls import Call, Search
from firstfault.torch.checkpoints import CHECKPOINT_S, Checkpoints
from firstfault.torch.commit import CommitPoint
from firstfault.torch.course import Course, Ending
from firstfault.torch.groups import Needs
from firstfault.torch.phases import Choice, Phases
from firstfault.torch.refusal import RefusalError
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import read_course
from firstfault.torch.world import World

ANSWER_S = 10.0  # a replacement that waits for its job's next loop shows a move this often


class Start:
    def __init__(
        self, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints, world: World
    ) -> None:
        self._runtime, self._driver = runtime, runtime.driver
        self._point, self._checkpoints, self._world = point, checkpoints, world
        self._loaded: bytes | None = None  # a digest of the state as the checkpoint gave it
        self._loaded_weights: list[bytes] | None = None
        self._has_checkpoint = self._was_asked = self._is_rerun = False
        self._search: Search | None = None
        self._is_at_latest = self._has_met_latest = self._has_passed_untrained = False
        self.knows_replicas = False  # the script has asked how many there are
        # Each rank has gone by the view at its own start, and the replica may have sat out between.
        self._driver.restores = world.all_say("restores", self._driver.restores)
        if self._driver.restores:
            view = self._driver.view
            with runtime.tracker.long_section(CHECKPOINT_S):
                self._step = checkpoints.first_step(view)
                checkpoints.read(view, self._read_course)
            self._is_rerun = checkpoints.is_rerun
            course = point.course
            course.dealt, course.lead, course.differed = tuple(range(runtime.job.dp)), 0, {}
            self._agree_on_phases("phases")
        else:
            self._take_course(runtime.ask_a_twin(), "course")

    @property
    def step(self) -> int:
        """One short for a replacement, which must not skip a loop that waits for it at its end."""
        course, self._was_asked = self._point.course, True
        is_awaited = not (self._driver.restores or course.ended)
        return max(course.step - 1, 0) if is_awaited else course.step

    @property
    def may_be_past_latest(self) -> bool:
        """Whether the script may have gone by itself past the loop that its checkpoint ended."""
        return self._was_asked and self._driver.restores and self._point.course.ended

    @property
    def repeats_lines(self) -> bool:
        """Whether the job is known to have run all that comes before this process's first loop."""
        return self._has_checkpoint and not (self._is_rerun or self._point.course.ended)

    def load_early(self) -> None:
        """At `track`. The script may yet add to its objects, so a misfit counts only later."""
        self._await_a_loop()
        self._loaded = self._loaded_weights = None
        self.pass_by()
        self._read(self._read_if_it_fits)

    def pass_by(self) -> None:
        """The script goes on from a loop that has ended, so own state is as that loop left it."""
        with suppress(ValueError):
            self._restore_own()

    def choose_phase(self, phases: Phases) -> Choice:
        """For the item that `phases` would begin next."""
        course, call = self._point.course, len(phases.counts)
        if call <= len(course.phases) and phases.counts[-1] >= course.phases[call - 1]:
            is_left = call < len(course.phases) or course.phase % 2 == 0
            if is_left or not (self._is_rerun or course.ended):
                return "end"
        if 2 * phases.begun + 1 >= course.phase:
            return "run"
        is_needed = self._needs_phase_before and phases.begun + 1 == course.calls[-2].phase
        return "run" if is_needed else "skip"

    def place(self, call: Call) -> Call | None:
        """The call to enter, or None if the job has it behind it."""
        course = self._point.course
        if not course.calls:
            return call
        search = self._search = self._search or Search(course.calls)
        search.note(call)
        is_latest = search.is_at_latest(
            not self._is_rerun, course.ended and course.step < course.total
        )
        self._is_at_latest = is_latest and not self._has_met_latest
        self._has_met_latest |= self._is_at_latest
        if self._is_at_latest and not self._is_rerun:
            return replace(call, total=course.total)  # even if it was worked out from `job.step`
        # A script may go by `job.step` past a loop that was just about to `break`.
        has_skipped = self._was_asked and self._driver.restores and search.is_in_another_round()
        is_earlier = not self._has_met_latest and (
            not (self._is_rerun or course.ended or has_skipped)
            or search.is_before_latest()
            or course.total != call.total in course.left_early
        )
        if call.total < course.step or call.total == course.step != course.total:
            return None
        self._has_passed_untrained |= is_earlier
        return None if is_earlier else call

    def ending(self) -> Ending | None:
        """How this same job left the loop just placed. A rerun goes on as if it had not."""
        course = self._point.course
        if self._is_rerun or not (self._is_at_latest and course.ended):
            return None
        is_called_off = course.ending == "stop" and not self._driver.latest.stopping
        return None if is_called_off else course.ending

    def check_nothing_is_left(self) -> None:
        """For a script that has ended, and has entered no loop."""
        course = self._point.course
        is_lost = self._has_passed_untrained or (self._search is not None and not self._is_rerun)
        has_skipped = not (self._search and self._search.has_followed_latest_line())
        is_done = (self.may_be_past_latest and has_skipped) or (
            self._is_rerun and course.step >= course.total
        )
        if is_lost and not (self._has_met_latest or is_done):
            raise RefusalError(
                f"the script ended without coming to the loop that the job is in, which is a call "
                f"of steps({course.total}) that has reached step {course.step}; let a new process "
                "come to that call too, as by looping over job.phases"
            )

    def begin(self, call: Call, phases: Phases) -> None:
        """Returns once the script may run its first attempt."""
        point, driver = self._point, self._driver
        self._check_replicas()
        if is_next := self._has_skipped_by_itself():
            point.state.setup.restore_the_rest()
        else:
            point.metrics = {}  # what it has shared so far is of loops that it passed
            if self._has_checkpoint and self._loaded != self._digest():
                self._read(point.state.read)
        # At an unknown line it may be the same loop, edited, whose set-up has just run again.
        is_next_round = is_next and self._search is not None and self._search.knows_line()
        movers = point.state.own.moved() if is_next_round else frozenset()
        self._begin_own(movers)
        size = sum(skeleton.local(each).nbytes for each in point.state.parameters())
        gpus = sorted(point.state.devices(), key=str) if self._world.reduces_over_nccl else []
        self._runtime.needs = Needs(size, gpus[0] if gpus else None)
        if driver.restores:
            shared = self._checkpoints.shared_after_origin()
            point.metrics = (point.course.shared if shared is None else shared) | point.metrics
            self._record(call, phases)
            point.course.note_moved(movers, is_early=False)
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

    def _record(self, call: Call, phases: Phases) -> None:
        """The job's calls become those that its replacements will make."""
        course, search = self._point.course, self._search
        if search and self._is_rerun and not search.knows_line():
            course.calls = tuple(search.calls[:-1])
        elif self._is_at_latest:
            course.calls = course.calls[:-1]
        course.enter(call, phases, is_again=self._is_at_latest)
        course.left_early, course.shared, course.replicas = [], {}, self._runtime.job.dp

    def _await_a_loop(self) -> None:
        """Which loop comes next may depend on state that a replacement does not have yet."""
        runtime, course = self._runtime, self._point.course
        if self._driver.restores or not course.ended:
            return
        told = None
        while told is None:
            with runtime.tracker.long_section(2 * ANSWER_S):
                told = runtime.await_later_loop(course.loop, ANSWER_S)
        self._take_course(told, f"course after {course.loop}")
        self._await_a_loop()

    def _take_course(self, told: Course, name: str) -> None:
        """A replica's ranks must skip the same phases, and warm up at the same step."""
        own, told.own = told.own, {}
        agreed = Course.decode(self._world.agree(name, told.encode()))
        # Own state, and so what is known of it, differs from rank to rank.
        course = self._point.course = replace(agreed, own=own, own_loop=told.own_loop)
        if told.loop == agreed.loop:
            course.calls, course.own_movers = told.calls, told.own_movers
            course.own_moved, course.own_moved_early = told.own_moved, told.own_moved_early
        self._agree_on_phases(f"phases of {name}")

    def _agree_on_phases(self, name: str) -> None:
        """Lines at the end of the phase before may be what moves a loader on to the job's loop."""
        course = self._point.course
        needs = course.own_moved_early and course.own_lags(self._runtime.replica)
        self._needs_phase_before = (
            not self._world.all_say(name, not needs) and len(course.calls) > 1
        )

    def _check_replicas(self) -> None:
        course, now = self._point.course, self._runtime.job.dp
        before = course.replicas or max(course.own, default=-1) + 1
        has_a_place = any(not isinstance(o, torch.Generator) for o in self._point.state.own.objects)
        if course.own and before != now and has_a_place and self.knows_replicas:
            raise RefusalError(
                f"the checkpoint holds the places of {before} replicas in their own= data, and "
                f"this job has {now}, so data that is divided by job.replicas would be repeated "
                f"and skipped; run with {before} replicas, or read data by step.batch"
            )

    def _begin_own(self, movers: frozenset[int]) -> None:
        """Where the lines before this loop move own state on, what they did here stands."""
        course, own, replica = self._point.course, self._point.state.own, self._runtime.replica
        before, after = course.own.get(replica, (b"", b""))
        try:
            own.check_fits(after)
        except ValueError as error:
            raise RefusalError(f"the job's state does not fit this script: {error}") from None
        if course.own_lags(replica):
            movers |= course.own_movers
        own.restore(after if movers or self._driver.restores else before, but=movers)
        own.begin(was_moved=bool(movers))
        if movers and not self._driver.restores:
            own.restore(before, but=movers)

    def _restore_own(self) -> None:
        """A joiner warms up on its replica's last batch, which leaves even a generator in place."""
        course, own = self._point.course, self._point.state.own
        before, after = course.own.get(self._runtime.replica, (b"", b""))
        lags = course.own_lags(self._runtime.replica)
        own.restore(after if self._driver.restores or lags else before)
        if lags:
            own.take_up(course.own_movers)
        if after:
            own.leave()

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

    def _has_skipped_by_itself(self) -> bool:
        """Whether the script went by `job.step` past the loop that its checkpoint ended.

        The lines that lead into this loop then ran for the first time, and what they did stands.
        Lines that set the weights are taken to have run before.
        """
        is_next = self._was_asked and not self._is_at_latest
        return (
            is_next and self._loaded_weights is not None and self._loaded_weights == self._weights()
        )

    def _weights(self) -> list[bytes]:
        with self._point.whole_state():
            return list(self._point.state.digests_of_weights().values())

    def _digest(self) -> bytes:
        with self._point.whole_state():
            return self._point.state.digest()
