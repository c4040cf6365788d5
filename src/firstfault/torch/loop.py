"""Drives the step protocol on the training thread, between the script's attempts at steps.

A rank publishes `finished` only once every rank has left the loop at the same step, and the last
checkpoint is complete. A process that exits in any other state has failed, whatever its status.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from enum import IntEnum
from operator import or_

import torch

from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.job.view import Checkpoint
from firstfault.rank.agreement import Ballot
from firstfault.rank.protocol import Phase
from firstfault.rank.routes import Routes
from firstfault.torch import guards
from firstfault.torch.checkpoints import CHECKPOINT_S, Checkpoints
from firstfault.torch.departure import Departure
from firstfault.torch.lanes import Lanes
from firstfault.torch.refusal import RefusalError
from firstfault.torch.resync import Resync
from firstfault.torch.runtime import Interrupted, Runtime
from firstfault.torch.state import State, Update
from firstfault.torch.step import Step
from firstfault.torch.twins import Twins

AFTERWARDS_S = 86_400.0  # for whatever the script does after its last step


class Vote(IntEnum):
    """The votes that a step can have, in their order."""

    LEAVE = 1
    CLOSE = 2
    EXIT = 3
    COMMIT = 4


def _if_same(one: bytes, other: bytes) -> bytes:
    return one if one == other else b""


class Loop:
    def __init__(
        self,
        runtime: Runtime,
        lanes: Lanes,
        checkpoints: Checkpoints,
        checkpoint_steps: int,
        connect: Callable[[], None],
    ) -> None:
        self._runtime, self._protocol, self._lanes = runtime, runtime.protocol, lanes
        self._checkpoints, self._checkpoint_steps = checkpoints, checkpoint_steps
        self._connect = connect
        self._departure = Departure(runtime)
        self._routes = Routes(runtime.topology, self._protocol.view, runtime.sender.rank)
        self._prepared = Update([], [])
        self._closed_at: tuple[int, int] | None = None  # a view and a step
        self._has_left = False  # since the script last entered the loop
        self._unsaved = ""  # why the job last closed with no checkpoint
        self._stopped = False  # by an operator
        self._torn = False  # an error has cut the protocol short, perhaps inside an update
        self._undisturbed = self._protocol.phase == "loading"  # it has run each step just once
        self.has_begun = False
        self.refusal: RefusalError | None = None  # it stands, even if the script has caught it

    @property
    def step(self) -> int:
        return max(self._protocol.step, 0)

    def enter(self, state: State) -> None:
        with self._driving():
            if not self.has_begun:
                self._state, self._resync = state, Resync(self._runtime, state)
            self.has_begun, self._has_left = True, False
            state.guards.check_before_the_loop()

    def next_step(self, total: int) -> Step | None:
        """None once the rank has left the loop, with the others or alone."""
        if self.refusal:
            raise self.refusal
        with self._driving():
            while True:
                try:
                    return self._next_step(total)
                except Interrupted:
                    self._leave_view()

    def leave(self) -> None:
        """The script is done with the loop before its total, or never began it."""
        if not self._has_left and not self._torn:
            with suppress(RefusalError):  # nothing could catch it here, so it waits for the exit
                self.next_step(total=0)

    def exit(self) -> None:
        """The script has ended well. The job has not, if its last checkpoint is missing.

        That is said only now, and once all ranks are here, since it ends them all: the script
        may be saving its model somewhere else.
        """
        self.leave()
        if self._is_closed and not self._unsaved:
            self._checkpoints.finish(self._protocol.view)
        if self._unsaved and self._is_closed and not self.refusal:
            with suppress(Interrupted):
                self._runtime.reduce(
                    self._routes.vote, self._seq(Vote.EXIT), Ballot(), Ballot.merge
                )
            self._runtime.mesh.flush()
            self.refusal = RefusalError(self._unsaved)

    def end_threads(self) -> None:
        self._lanes.end_threads()
        if self.has_begun:
            self._resync.end_thread()

    @contextmanager
    def _driving(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._torn = True
            if isinstance(error, RefusalError):
                self.refusal = error
            raise

    def _next_step(self, total: int) -> Step | None:
        runtime, protocol = self._runtime, self._protocol
        while True:
            phase = self._phase()
            is_done = protocol.step >= total or self._departure.follows
            if phase == "loading":
                step = self._restore() if self.has_begun else 0
                with runtime.acting():
                    protocol.restored(step)
            elif phase == "regrouping":
                self._regroup()
            elif phase == "fenced":
                runtime.wait_for(lambda: None)  # its agent ends it
            elif phase == "healing" and self.has_begun:
                self._resync.heal()
            elif phase == "stepping" and not is_done:
                return self._begin()
            elif phase == "closing" and self._is_closed and not is_done and not self._stopped:
                with runtime.acting():
                    protocol.reopen()
            else:
                self._depart(phase)
                self._has_left = True
                return None

    def _conclude(self, step: Step, error: BaseException | None) -> bool:
        """Whether the step was applied. If it is interrupted, the regroup decides that.

        Waiting for it here means that twins run the script's next lines in the same state. And if
        every survivor still has its own gradient from one attempt, only the averaging is redone.
        """
        self._state.guards.reduced = False
        if error is not None and not isinstance(error, Interrupted):
            if isinstance(error, RefusalError):
                self.refusal = error
            return False
        finished = error is None
        keeps = finished and step.own_gradient and not self._runtime.unwound
        attempt = b"%d %d" % (step.number, self._routes.view.number) if keeps else b""
        batches = step.batches
        with self._driving():
            while self.step == step.number:
                try:
                    phase = self._phase()
                    if phase == "regrouping":
                        finished = self._regroup(attempt)
                    elif phase == "stepping" and finished and not self._departure.follows:
                        step.batches = {member: batches[member] for member in self._routes.members}
                        self._commit(step)
                    else:
                        self._state.rewind()
                        return False
                except Interrupted:
                    self._leave_view()
        return True

    def _phase(self) -> Phase:
        with self._runtime.acting() as protocol:
            if protocol.view is not self._routes.view:
                self._routes = Routes(protocol.topology, protocol.view, protocol.sender.rank)
            return protocol.phase

    @property
    def _twins(self) -> Twins:
        return Twins(self._runtime, self._lanes, self._routes)

    @property
    def _is_closed(self) -> bool:
        return self._closed_at == (self._routes.view.number, self.step)

    def _seq(self, vote: Vote) -> int:
        return len(Vote) * self.step + vote

    def _leave_view(self) -> None:
        self._undisturbed = False
        self._lanes.close()
        self._runtime.enter()

    def _begin(self) -> Step:
        state, members = self._state, self._routes.members
        self._runtime.advance("running", 0.0)
        self._resync.serve()
        self._twins.lane()
        self._connect()
        # At steps 0, 1, 2, 4 and so on, since a cursor that is to differ mostly does so soon.
        if self.step.bit_count() <= 1 and len(members) > 1:
            self._twins.check_alike(state.tracked.others, has_a_say=self._undisturbed)
        if self.step == 0 and len(members) > 1:
            self._twins.start_alike(state)
        state.begin()
        batches = dict(zip(members, state.next_batches(len(members)), strict=True))
        return Step(self.step, batches, self._protocol.replica, self._reduce_early, self._conclude)

    def _average_gradients(self) -> list[torch.Tensor]:
        guards.check_default_group(self._runtime.topology.shards)
        self._runtime.moved()
        self._state.guards.check_before_the_update()
        gradients = self._state.gradients()
        self._twins.average(gradients)
        return gradients

    def _reduce_early(self) -> None:
        gradients = self._average_gradients()
        self._state.set_gradients(gradients)
        self._state.guards.note_reduced(gradients)

    def _commit(self, step: Step) -> None:
        runtime, state = self._runtime, self._state
        gradients = state.gradients() if step.reduced else self._average_gradients()
        state.guards.check_schedules()
        guards.check_finite(gradients, step.number)
        update = Update(gradients, list(step.batches.values()))
        with runtime.acting() as protocol:
            self._prepared, ballot = update, protocol.prepare()
            runtime.note_begun(self._routes.vote.channel)
        result = runtime.reduce(self._routes.vote, self._seq(Vote.COMMIT), ballot, Ballot.merge)
        with state.lock:
            with runtime.acting():
                protocol.commit(result)
            self._resync.apply(self._prepared)
        self._stopped = result.stop
        self._after_step()

    def _regroup(self, attempt: bytes = b"") -> bool:
        """Whether every rank has brought its gradient from this same attempt."""
        runtime = self._runtime
        with runtime.acting() as protocol:
            claims = protocol.claims()
            runtime.advance(None if runtime.state == "loading" else "running")
        claims = runtime.reduce(self._routes.regroup, 1, claims, or_)
        attempt = runtime.reduce(self._routes.regroup, 2, attempt, _if_same)
        with self._state.lock if self.has_begun else nullcontext():
            with runtime.acting():
                applies = protocol.open(claims)
            if applies:
                self._resync.apply(self._prepared)
        if applies:
            self._after_step()
        return bool(attempt)

    def _after_step(self) -> None:
        runtime = self._runtime
        runtime.advance()
        self._resync.serve()
        if runtime.client.seat.local_rank == 0:
            runtime.client.log([f"{METRIC_PREFIX}step={self.step} batches={self._state.batches}"])
        with runtime.allowing(CHECKPOINT_S):
            self._checkpoints.applied(self._protocol.view)
        if self.step % self._checkpoint_steps == 0:
            self._save()

    def _restore(self) -> int:
        view = self._protocol.view
        with self._runtime.allowing(CHECKPOINT_S):
            step = self._checkpoints.first_step(view)
            self._checkpoints.read(view, lambda file: self._state.load(file.read()))
        return step

    def _save(self) -> None:
        view, state = self._protocol.view, self._state
        with self._runtime.allowing(CHECKPOINT_S):
            if self._checkpoints.save(view, self.step, lambda file: file.write(state.dump())):
                self._protocol.saved(self.step)

    def _depart(self, phase: Phase) -> None:
        """Closes the job, unless some rank trains on."""
        runtime = self._runtime
        if phase == "healing" or self._is_closed:
            return
        runtime.advance("running", 0.0)
        if self.has_begun:
            self._state.rewind()  # the script may have left in the middle of an attempt
            self._state.guards.check_schedules()
            self._resync.serve()
        if phase == "stepping":
            if not self._departure.all_leave(self._routes, self._seq(Vote.LEAVE)):
                self._say(f"this rank left the loop after {self.step} steps, but others train on")
                return
            with runtime.acting() as protocol:
                protocol.finish()
        self._close()

    def _close(self) -> None:
        runtime = self._runtime
        if self.has_begun:
            self._save()
        with runtime.acting() as protocol:
            ballot = protocol.last_ballot()
        result = runtime.reduce(self._routes.vote, self._seq(Vote.CLOSE), ballot, Ballot.merge)
        with runtime.acting():
            protocol.close(result)
        runtime.mesh.flush()
        self._closed_at = self._routes.view.number, self.step
        self._unsaved = ""
        if self.has_begun and protocol.checkpoint != Checkpoint(protocol.view.lineage, self.step):
            why = self._checkpoints.trouble or f"step {self.step} was not saved by every writer"
            self._unsaved = f"the job has no final checkpoint; mend its folder and rerun it ({why})"
        runtime.advance("running" if self._unsaved else "finished", AFTERWARDS_S)

    def _say(self, text: str) -> None:
        self._runtime.client.log([f"firstfault: {text}"])
