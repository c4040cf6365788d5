"""The script's handle on the job.

A rank publishes `finished` only once every rank has left the loop at the same step, and the last
checkpoint is complete. A process that exits in any other state has failed, whatever its status.
"""

import atexit
import math
import os
import sys
from collections.abc import Callable, Iterable, Iterator, Sized
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from types import FrameType
from typing import Any, BinaryIO, Literal, TypeVar

import torch
from msgspec.structs import replace

from firstfault import watch
from firstfault.config import CONFIG_VARIABLE
from firstfault.config.cluster import load_config
from firstfault.job.spec import Job
from firstfault.rank.watch.publisher import publisher
from firstfault.torch import exits, files, guards
from firstfault.torch.averaging import Place
from firstfault.torch.calls import Call
from firstfault.torch.checkpoints import Checkpoints
from firstfault.torch.commit import CommitPoint
from firstfault.torch.departures import Departure, Retrace
from firstfault.torch.interlude import Interlude
from firstfault.torch.loop import Loop
from firstfault.torch.phases import Choice, Phases
from firstfault.torch.refusal import RefusalError, refusal_behind
from firstfault.torch.rounds import marks_at
from firstfault.torch.runtime import Runtime
from firstfault.torch.sampler import Sampler
from firstfault.torch.start import Start
from firstfault.torch.state import State, Stateful
from firstfault.torch.step import Step
from firstfault.torch.world import World

MAX_STEPS = 1 << 62
START_UP_S = 300.0  # for building the model

T = TypeVar("T")


def join(
    checkpoints: str | os.PathLike[str],
    checkpoint_steps: int = 100,
    keep_checkpoints: int | None = 5,
    # "nccl" keeps gradients on the GPU, which real jobs need for speed. It is off because it has
    # not run on a GPU. Turn it on once `pytest tests/gpu` passes on your hardware. See
    # journal/the-group-across-replicas.md.
    reduce_over: Literal["gloo", "nccl"] = "gloo",
) -> "Training":
    """Takes the place of `init_process_group`. Every host must be able to reach `checkpoints`."""
    runtime = Runtime(publisher(), load_config(Path(os.environ[CONFIG_VARIABLE])), checkpoint_steps)
    pause = Interlude(runtime, START_UP_S)
    try:
        _check(runtime.job, checkpoint_steps, keep_checkpoints, reduce_over)
        folder = Checkpoints(Path(checkpoints).absolute(), keep_checkpoints, runtime)
        runtime.position.publish(checkpoint_folder=folder.path_hash)
        runtime.on_view = lambda view: folder.show(view) if runtime.driver.trained else None
        runtime.start()
        watch.send_sections_to(runtime.tracker.long_section)
        return Training(runtime, World(runtime, reduce_over), folder, checkpoint_steps, pause)
    except RefusalError as refusal:
        runtime.position.publish(refusal=str(refusal))
        raise


def _check(job: Job, checkpoint_steps: int, keep_checkpoints: int | None, backend: str) -> None:
    if checkpoint_steps < 1:
        raise RefusalError(f"checkpoint_steps must be at least 1, not {checkpoint_steps}")
    if keep_checkpoints is not None and keep_checkpoints < 1:
        raise RefusalError(f"keep_checkpoints must be at least 1, or None, not {keep_checkpoints}")
    if backend not in ("nccl", "gloo"):
        raise RefusalError(f"reduce_over must be 'gloo' or 'nccl', not {backend!r}")
    if not job.elastic:
        raise RefusalError("firstfault.torch needs an elastic job: use `firstfault run --elastic`")
    if job.cp > 1 or job.ep > 1 or job.shard > 1 or job.groups:
        raise RefusalError(
            "firstfault.torch needs replicas that share nothing; give a replica's size as tp times "
            "pp, and let the script divide it as it likes"
        )


def _caller() -> FrameType | None:
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals is globals():
        frame = frame.f_back
    return frame


class Steps:
    """What `Training.steps` returns. Only a `for` holds its generator, so a `break` closes that."""

    def __init__(self, run: Callable[[], Iterator[Step]]) -> None:
        self._run = run
        self._started: Iterator[Step] | None = None

    def __iter__(self) -> Iterator[Step]:
        return self if self._started else Steps(self._run)

    def __next__(self) -> Step:
        self._started = self._started or self._run()
        try:
            return next(self._started)
        except StopIteration:
            self._started = None  # the job may be in a later `for` over this same iterator
            raise


class Training:
    """This rank's part in the job."""

    def __init__(
        self,
        runtime: Runtime,
        world: World,
        checkpoints: Checkpoints,
        checkpoint_steps: int,
        pause: Interlude,
    ) -> None:
        self._runtime, self._checkpoints, self._pause = runtime, checkpoints, pause
        self.rank, self.replica = runtime.sender.rank, runtime.replica
        self.stage = runtime.topology.stage(self.rank)
        self.generation = runtime.sender.generation  # 0 unless this process replaced another
        self.tensor_group, self.pipeline_group = world.tensor_group, world.pipeline_group
        self._point = CommitPoint(runtime, world, checkpoint_steps)
        self._start: Start | None = Start(runtime, self._point, checkpoints, world)
        self._is_tracking = False
        self._loop: Loop | None = None  # that the script is in, or that it left in no certain way
        self._left: Loop | None = None  # the last one, until the next begins
        self._alone: Loop | None = None  # one that it has left, and its twins have not
        self._call: Call | None = None  # the latest, as it was made
        self._tracked: list[object] = []
        self._total = self._number = self._phase = 0  # of the latest loop
        self._phases = Phases()
        self._own_moved_early = self._has_skipped = False
        self._exits, self._replay = exits.Exits(), files.Replay(runtime.say)
        self._exports = files.Exports(checkpoints)
        self._refusal: RefusalError | None = None  # it stands, even if the script has caught it
        self._is_cut_short = False  # by an operator's stop, so that only a rerun may export
        self._unsaved = ""  # why the last loop ended with no checkpoint
        atexit.register(self._exit, os.getpid())

    @property
    def replicas(self) -> int:
        if self._start:
            self._start.knows_replicas = True
        return self._runtime.job.dp

    @property
    def step(self) -> int:
        """Steps applied."""
        return self._start.step(sys._getframe(1)) if self._start else self._point.course.step

    @property
    def batches(self) -> int:
        """Batches used, over all replicas."""
        return self._point.course.batches

    @property
    def leads(self) -> bool:
        """Whether this is the one replica that is to log or export now."""
        return self._is_in_step and self._lead == self.replica

    def track(self, *shared: Stateful, own: Iterable[Any] = ()) -> None:
        """Names all that training changes: what is the same on all twins, and what is not."""
        with self._refusing():
            if not self._start:
                raise RefusalError("call track() before steps(), with all that will ever train")
            own = [own] if hasattr(own, "state_dict") else list(own)
            guards.check_kinds(shared, own)
            guards.check_none_dropped(self._tracked, [*shared, *own])
            self._point.state = State(shared, own)
            if not self._point.state.parameters():
                raise RefusalError("track() was given no parameters; give it the model")
            self._is_tracking, self._refusal, self._tracked = True, None, [*shared, *own]
            self._start.load_early()

    def steps(self, total: int, manual: bool = False) -> Steps:
        """Attempts, until `total` steps are applied or an operator stops the job."""
        total = math.ceil(min(total, MAX_STEPS))
        call = Call.at(sys._getframe(1), total, self._phases.begun, self._tracked)
        return Steps(partial(self._steps, call, manual))

    def phases(self, phases: Iterable[T]) -> Iterator[T]:
        """Leaves out those that had ended when this process began, or that the job never began."""
        if self._is_tracking:
            self._point.state.setup.note_first()
        try:
            yield from self._phases.through(phases, self._choose_phase, self._pass_edge)
        finally:
            self._pass_edge()

    def sampler(
        self,
        data: Sized | int,
        batch_size: int,
        shuffle: bool = True,
        seed: int = 0,
        drop_last: bool = False,
    ) -> Sampler:
        return Sampler(
            data if isinstance(data, int) else len(data), batch_size, shuffle, seed, drop_last
        )

    def share(self, **metrics: Any) -> None:
        """The next `reduce()` gives each one's mean over the twins that shared it."""
        values = {
            name: float(value.detach() if isinstance(value, torch.Tensor) else value)
            for name, value in metrics.items()
        }
        (self._loop.share if self._loop else self._point.metrics.update)(values)

    def write(self, path: str | os.PathLike[str], write: Callable[[BinaryIO], object]) -> bool:
        """Writes a file in the replica that leads, unless a later one has been written."""
        # Between loops, twins wait for a write as they do for a checkpoint.
        if self._is_tracking:
            self._point.state.settle()  # a device that hangs is no slow storage
        with nullcontext() if self._loop else self._checkpoints.on_storage():
            return self._write(path, write)

    def _write(self, path: str | os.PathLike[str], write: Callable[[BinaryIO], object]) -> bool:
        course, place = self._point.course, Path(path).absolute()
        if self._start and self._start.repeats_export(place, _caller()):
            return False
        if self.leads:
            return self._exports.write(place, course.step, write)
        if self._is_cut_short and course.lead == self.replica:
            self._runtime.say(f"{path} is not written, since the job was stopped before that line")
        elif self._is_in_step and self._is_deputy:
            self._exports.stand_in(self._lead, place, course.step, write)
        return False

    def digest(self) -> str:
        """A hash of the shared state, equal for twins at the same step."""
        self._check_is_tracking()
        with self._point.whole_state():
            return self._point.state.digest().hex()

    def long_section(self, seconds: float) -> AbstractContextManager[None]:
        """Declares that this rank may stand still for so long without being stalled."""
        return watch.long_section(seconds)

    def _pass_edge(self) -> None:
        if not self._is_tracking or sys.is_finalizing():
            return
        if self._start:
            self._start.pass_edge(self._phases)
        elif not self._loop:
            self._point.state.tallies.note_edge(self._phases.edge)

    def _choose_phase(self) -> Choice:
        start = self._start
        if self._point.is_stopped:
            self._is_cut_short = not self._unsaved
            return "end"
        if start is None:
            self._own_moved_early |= not self._loop and bool(self._point.state.own.moved())
            return "run"
        if (choice := start.choose_phase(self._phases)) == "run":
            # The first lines of the job's own phase may write what its loop reads.
            if self._has_skipped and self._phases.edges + 1 >= self._point.course.phase:
                self._replay.end()
                self._has_skipped = not start.may_be_past_latest
        else:
            if self._is_tracking:
                start.pass_by()
                self._point.state.tallies.undo()
            if self._point.course.phase % 2 or not start.may_be_past_latest:
                self._has_skipped = True
                self._replay.begin()
        return choice

    def _steps(self, call: Call, manual: bool) -> Iterator[Step]:
        course = self._point.course
        way = course.calls[-1].left_by if course.calls else None
        with self._refusing():
            loop = self._enter(call, manual)
        if loop and loop.is_over:
            loop.departure = way
        try:
            while loop and (step := self._next_step(loop)):
                self._exits.follow_for(partial(self._leave_on_purpose, loop))
                yield step
                self._exits.forget_for()
                if loop is not self._loop:  # the script has come back to it after a `break`
                    with self._refusing():
                        loop = self._enter(call, manual)
        except GeneratorExit:
            # Otherwise the script's exit, or its next call of `steps`, shows what it meant.
            if loop and loop is self._loop:
                if self._exits.is_leaving_on_purpose():
                    self._leave_on_purpose(loop)
                elif self._exits.is_cut_short():
                    self._point.state.tallies.record()
                self._exits.forget_for()
            raise
        self._leave()
        course = self._point.course
        if loop and course.ended and course.ending == "exit":
            raise SystemExit(0)  # as the script did in this loop, before this process came to it
        if loop and course.ended and course.ending == "break":
            yield from self._depart(course.calls[-1].left_by, is_latest=True)
        elif self._start:
            yield from self._depart(self._start.departure(), is_latest=False)

    def _depart(self, way: Departure | None, is_latest: bool) -> Iterator[Step]:
        """Takes the script out of a loop that has ended, by the lines that the job took."""
        if way is None or not (retrace := Retrace(exits.consumer(), way)).is_for_this_loop():
            return
        if retrace.begin():
            try:
                yield Step.spent(way.step, self.replica, way.shared)
            finally:
                retrace.end()
        elif is_latest and way.is_nested:
            self._refusal = RefusalError(
                "the job has left this loop by a line that a process which missed it cannot run; "
                "put that `return` or `break` on its own line, in no inner `for`, and return "
                "only plain or tracked values"
            )
            raise self._refusal

    def _leave_on_purpose(self, loop: Loop) -> None:
        if loop is self._loop:
            loop.ending = "exit" if self._exits.is_exiting_well else "break"
            loop.departure = self._exits.departure() if loop.ending == "break" else None
            with suppress(RefusalError):  # nothing could catch it here, so it waits for the exit
                self._leave()

    def _enter(self, made: Call, manual: bool) -> Loop | None:
        point, start = self._point, self._start
        self._check_is_tracking()
        if self._refusal:
            raise self._refusal
        point.state.setup.note_first()
        point.state.setup.note_flags(point.state.parameters())
        # One call may be iterated in several phases, or rounds.
        rounds = marks_at(_caller(), self._tracked)
        call = replace(made, phase=self._phases.begun, rounds=rounds)
        is_alike = (call.total, call.phase) == (self._total, self._phase)
        before, alone, self._call, self._alone = self._call, self._alone, made, None
        if alone and made == before and call.phase == self._phase:
            self._open(alone).ending = alone.departure = None
            is_alike = True
        if self._loop and is_alike:
            return self._go_on_in(self._loop, call)
        self._leave()
        self._alone = None
        placed = None if point.is_stopped else start.place(call) if start else call
        if placed is None:
            if start:
                start.pass_call()
            self._replay.begin()
            return None
        self._replay.end()
        point.state.setup.find_schedulers()
        ending = start.ending() if start else None
        if start:
            start.begin(placed, self._phases)
            self._start, self._number = None, point.course.loop
        else:
            self._go_on_to(placed)
        self._pause.end()
        self._phase = call.phase
        place = Place(self._number, call.phase, line=call.line, rounds=call.rounds)
        loop = Loop(
            self._runtime, point, self._checkpoints, self._exports, self._exits, place, manual
        )
        self._total, point.save = placed.total, loop.save
        loop.ending, loop.is_over = ending, ending is not None
        point.is_stopped = ending == "stop"
        return self._open(loop)

    def _open(self, loop: Loop) -> Loop:
        self._loop = loop
        loop.guards.begin()
        self._exits.open_loop()
        return loop

    def _go_on_in(self, loop: Loop, call: Call) -> Loop:
        """A `for` has ended in this replica, and need not have in its twins, as under `zip`."""
        point, course = self._point, self._point.course
        call = replace(call, total=self._total, lead_in=point.state.tallies.lead_in())
        # A new process that passed the rounds of one loader would lose its place in that loader.
        if point.holds_state and not point.state.own.has_one_loader:
            course.calls = (*course.calls, course.made_now(call))
            loop.place = replace(loop.place, line=call.line, rounds=call.rounds)
            point.show()
        return loop

    def _go_on_to(self, call: Call) -> None:
        point, course, own = self._point, self._point.course, self._point.state.own
        left, self._left = self._left, None
        if left:
            left.check_after()
        self._number += 1
        call = replace(call, lead_in=point.state.tallies.lead_in())
        movers = own.moved()
        own.begin()
        if point.holds_state and course.loop < self._number:
            course.enter(call, self._phases)
            course.note_moved(movers, self._own_moved_early)
            point.show()
        self._own_moved_early = False

    def _next_step(self, loop: Loop) -> Step | None:
        self._exits.is_exiting_well = False
        with self._refusing():
            if refusal := self._refusal or loop.refusal:
                raise refusal
            step = loop.next_step(self._total)
        if self._point.holds_state:
            self._replay.end()
        else:
            self._replay.begin(is_warming_up=True)
        return step

    def _leave(self) -> None:
        loop, self._loop = self._loop, None
        if loop is None:
            return
        self._exits.close_loop()
        with self._refusing():
            try:
                if loop.refusal:
                    raise loop.refusal
                if not loop.leave():
                    self._alone = loop
                    return
            finally:
                loop.guards.end()
        self._replay.end()
        self._point.state.tallies.record()
        self._unsaved, self._left = "", loop
        if not loop.is_saved():
            why = self._checkpoints.trouble or f"step {self.step} was not saved by every writer"
            self._unsaved = f"the job has no final checkpoint; mend its folder and rerun it ({why})"
        elif self._point.is_stopped:
            self._is_cut_short = self.step < self._total
        self._pause = Interlude.after(self._number, self._runtime, is_saved=not self._unsaved)

    @property
    def _is_in_step(self) -> bool:
        """Whether the script runs this line with the state that the job has there."""
        restores = self._start is not None and self._runtime.driver.restores
        holds_state = self._point.holds_state or restores
        is_behind = self._replay.is_on or (self._has_skipped and self._start is not None)
        return holds_state and not (is_behind or self._is_cut_short)

    @property
    def _lead(self) -> int:
        """Between loops no step can name another, so it is whichever now writes checkpoints."""
        course, writer = self._point.course, self._runtime.driver.writer
        return writer if course.ended and not self._start and writer is not None else course.lead

    @property
    def _is_deputy(self) -> bool:
        runtime, lead = self._runtime, self._lead
        present = {self.replica, *runtime.driver.view.members(runtime.job)} - {lead}
        places = runtime.topology.places_of(lead)
        near = {each for place in places for each in runtime.topology.replicas_at(place)}
        return self._point.course.deputy(present, near) == self.replica

    def _check_is_tracking(self) -> None:
        if not self._is_tracking:
            raise self._refusal or RefusalError("call track(model, optimizer) first")

    @contextmanager
    def _refusing(self) -> Iterator[None]:
        try:
            yield
        except RefusalError as refusal:
            self._refusal = refusal
            raise

    def _exit(self, pid: int) -> None:
        if os.getpid() != pid:  # a child that the script forked
            return
        try:
            self._exits.forget_for()
            with suppress(RefusalError), self._refusing():
                if not (self._refusal or exits.uncaught()):
                    self._finish()
            in_loop = self._loop.refusal if self._loop else None
            if refusal := self._refusal or in_loop or refusal_behind(exits.uncaught()):
                self._runtime.position.publish(refusal=str(refusal))
            self._exports.settle(self._runtime.driver.latest.trains)
        finally:
            self._pause.stop_watching()
            self._checkpoints.close()
            self._runtime.stop()

    def _finish(self) -> None:
        """The script has ended with no error in sight. Its exit status may yet fail the job."""
        runtime, point = self._runtime, self._point
        if self._loop and not self._exits.has_ended_well():
            return runtime.say("the script exited in its loop, and not with status 0 for certain")
        if self._loop and self._exits.is_exiting_well:
            self._loop.ending = "exit"
        self._leave()
        if self._start and self._exits.has_ended_well():
            self._start.check_nothing_is_left()
        if self._unsaved:
            # Only now, once all are here, since it ends them all: one may be saving the model.
            point.leave()
            raise RefusalError(self._unsaved)
        if self._start and runtime.driver.restores:  # there was nothing left to train
            runtime.position.move(state="finished")
        elif point.course.ended:
            self._checkpoints.finish(runtime.driver.view)
