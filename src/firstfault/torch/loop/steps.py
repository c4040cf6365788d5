"""One loop, from its first attempt to the checkpoint that ends it.

An attempt is `begin`, the script's passes, `reduce()`, the script's update, and its end. It is
*decided* when `reduce()` returns, and *applied* when it ends. What the script does after that
belongs to the same step, so a checkpoint waits for the *top* of the next. An attempt that does not
count leaves no trace: buffers, gradients, random numbers, own state and metrics are put back.

A new process first *warms up*: it runs one whole attempt by itself. Only then does it ask to be let
in. A loop ends only with every replica that has processes, as it would under DDP.
"""

import copy
from collections.abc import Sequence
from typing import NamedTuple, NoReturn

import torch

from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.rank.driver import effects
from firstfault.torch import skeleton
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checks import averages, own_state
from firstfault.torch.checks.updates import Updates
from firstfault.torch.loop import outcome
from firstfault.torch.loop.automatic import Automatic
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.course import Ending
from firstfault.torch.loop.exits import Exits
from firstfault.torch.loop.passes import Ask, Passes, WarmUp
from firstfault.torch.loop.saves import Saves
from firstfault.torch.loop.step import Step
from firstfault.torch.loop.work import GlobalBatches, unfinished
from firstfault.torch.refusal import RefusalError, refusal_behind
from firstfault.torch.transport.averaging import Average, Place
from firstfault.torch.transport.runtime import Runtime


class Style(NamedTuple):
    """How the script has asked for a loop."""

    is_manual: bool = True
    batches: GlobalBatches | None = None


class Loop:
    def __init__(
        self,
        runtime: Runtime,
        point: CommitPoint,
        checkpoints: Checkpoints,
        exits: Exits,
        place: Place,
        style: Style,
        warm_up: WarmUp | None = None,
    ) -> None:
        self._runtime, self._driver, self._point = runtime, runtime.driver, point
        self._checkpoints, self._state, self._exits = checkpoints, point.state, exits
        self.place, self._warm_up = place, warm_up
        self._automatic = None if style.is_manual else Automatic(self._state)
        self.passes = Passes(runtime, point, place, self._automatic, style.batches)
        self.guards = self.passes.guards
        self.saves = Saves(runtime, point, checkpoints, self.passes)
        self._updates = Updates(runtime, point, checkpoints)
        self._averages = averages.Averages(self._state)
        self._has_failed = False  # its block raised
        self._is_torn = False  # from an offer until its answer has been acted on in full
        self._first_step = point.course.step
        self.is_over = False  # the job has left this loop, or has decided to
        self.ending: Ending | None = None  # how, if this process has taken part in that
        self.objection: RefusalError | None = None  # for which all are to leave it, and save
        self.refusal: RefusalError | None = None  # it stands, even if the script has caught it

    # Beginning an attempt.

    def begin(self) -> Step | None:
        point, state, last = self._point, self._state, self.passes.step
        if last and not last.ended:
            raise RefusalError("put the body of the training loop inside `with step:`")
        self._finish_attempt()
        if last:
            self.guards.loaders.after_attempt(last.batch_was_asked_for)
        if last and last.committed:
            self._look_for_untracked_state()
        if moved := state.own.moved() if last and last.committed else []:
            self.objection = self.objection or own_state.moved_outside(moved, False)
            state.own.keep()
        if not point.holds_state and not (self._warm_up and (not last or self._replays_again())):
            self._come_in()
        if self.is_over or point.course.step >= point.course.total:
            return None
        if point.holds_state:
            self._come_to_top(is_after_a_step=bool(last and last.committed))
        return self.passes.begin(self._warm_up, (self._exits.look_away, self._reduce, self._end))

    def _look_for_untracked_state(self) -> None:
        point, step = self._point, self._point.course.step
        self._updates.look()
        is_due = averages.is_due(step, self._first_step, point.course.loop, point.checkpoint_steps)
        if is_due and point.course.lead == self._runtime.replica:
            with point.whole_state():
                self.objection = self.objection or self._averages.look(step)

    def _replays_again(self) -> bool:
        all_say = self._warm_up.all_say if self._warm_up and self.passes.attempts == 1 else None
        if all_say is None or all_say(not self._state.own.is_ahead):
            return False
        self._state.own.replay_again()
        return True

    def _come_in(self) -> None:
        """A new process waits for the job's state as it is now."""
        if self._warm_up and self._state.own.is_ahead:
            self._start_cold("its warm-up did not leave its own= objects where its last batch did")
        self._state.keep_room_for_gradients()
        while not (self._point.holds_state or self.is_over):
            self._runtime.position.end_passes()
            self._runtime.position.move(between_steps=False)
            self._follow(self._point.offer(None))

    def _come_to_top(self, is_after_a_step: bool) -> None:
        point, own = self._point, self._state.own
        if self.passes.is_own_in_doubt and own.is_ahead:
            self._runtime.restart(
                f"its {type(own.bare[0]).__name__} in own= has moved in an attempt that did not "
                "count, and cannot be set back; job.stream(loader) would spare it that"
            )
        self.passes.is_own_in_doubt = False
        number = point.course.step
        self._state.reshard()
        if is_after_a_step and (
            number % point.checkpoint_steps == 0 or number == point.course.save_at
        ):
            self._checkpoints.note_waiting(self._driver.view, number, point.metrics)
            self.saves.share(is_last=False)
        for order in self._runtime.take_orders(effects.Save):
            self.saves.save(order.step, is_last=False)

    # Reducing.

    def _reduce(
        self, step: Step, buffers: Sequence[torch.Tensor] = (), sums: Sequence[torch.Tensor] = ()
    ) -> None:
        point, state = self._point, self._state
        if step.ended and not self._automatic:
            raise RefusalError("call step.reduce() inside `with step:`")
        ran_backward = self.passes.end()
        own, parameters = state.own.close(), [*state.parameters(), *state.carriers(buffers)]
        state.sums = [skeleton.local(each).detach() for each in dict.fromkeys(sums)]
        if step.is_warm_up:
            return self.passes.end_warm_up(step)
        if repeat := self.passes.repeat:
            self.passes.end_repeat(repeat, parameters)
            if not repeat.is_witness:
                step.dropped = True
                return state.rewind()
        else:
            self.objection = self.objection or self.passes.in_hand.end(step.number)
            self.passes.leftovers.end(parameters)
            self.passes.unreduced.end()
        offer = self.passes.offer(step, parameters, b"" if repeat else own)
        asks = (Ask(0) if repeat else self.passes.asks) | Ask.STOP * point.is_to_stop
        asks |= Ask.OWN_MEAN * (not self._updates.can_apply) | self.passes.asks_of_the_next
        asks |= Ask.SAVE * self.saves.is_to_be_redone
        self._is_torn = True
        answer = point.offer(offer, asks := asks | Ask.REFUSE * bool(self.objection))
        work = self.passes.work
        while isinstance(answer, effects.More) and point.dealer and work is not None:
            if (gained := point.dealer.take_dealt()) is None:
                break
            if gained:
                self._is_torn = False
                return self.passes.go_on(work, point.dealer.rounds(gained))
            answer = point.offer(offer, asks)
        if not isinstance(answer, effects.Decided):
            step.dropped, self._is_torn = True, False
            self.passes.put_back_inputs()
            return self._follow(answer)
        self._take(answer, point.take_average(), step)
        if work is not None:
            work.add_carried()
        state.unapplied = set() if self._automatic else set(state.parameters())
        if self._automatic:
            self._automatic.note_schedules()
            self._automatic.note_reduced(ran_backward)

    def _take(self, decided: effects.Decided, average: Average, step: Step) -> None:
        """The step counts, and so does all that the twins sent with their gradients."""
        point = self._point
        view, is_saved = self._driver.view, self._checkpoints.has_begun(step.number)
        if pack := point.numbers.decided(is_saved):
            self._checkpoints.note_next(view, step.number, pack)
        self._state.are_twins_alike = not point.numbers.unverified
        all_can = not decided.flags & Ask.OWN_MEAN
        average = self._updates.in_place_of(average, decided.members, all_can)
        if self._runtime.replica not in average.report.left_out:
            self._state.own.count()
        elif not self.passes.repeat:
            self.passes.put_back_inputs()
        outcome.show(point, decided, average, step, ties := self._runtime.ties)
        self.guards.close_passes(counts=True)
        self._state.settle()
        self._updates.reduced(average, decided.members)
        ties.add_up(self._state.sums)
        ties.check_are_used(self._state.parameters)
        self.passes.unreduced.decided(decided.flags & (Ask.TRIAL | Ask.ONCE) == Ask.TRIAL)
        step.reduced = True
        means = {name: step.shared[name] for name in average.report.waited}
        self._checkpoints.note_shared(view, step.number, means)
        point.has_trained, point.metrics, point.is_to_stop = True, {}, False
        if decided.flags & (Ask.TWICE | Ask.ONCE) == Ask.TWICE:
            point.course.run_twice += (step.number + 1,)
        hides = decided.flags & (Ask.HIDE | Ask.ONCE) == Ask.HIDE
        point.course.hides_copies = hides and not point.numbers.unverified
        if decided.flags & Ask.SAVE:
            point.course.save_at = step.number + 1
            point.course.check_until = max(point.course.check_until, step.number + 2)
        if decided.flags & Ask.REFUSE:
            self.ending = "refused"
        elif decided.flags & Ask.STOP:
            self.ending = "asked"
        point.is_stopped = decided.stop
        self.is_over = decided.stop or self.ending is not None

    def _follow(self, answer: effects.Effect) -> None:
        """The step is to be run again, or the job has left a loop."""
        point = self._point
        if isinstance(answer, effects.Again):
            self._runtime.position.count_afresh()
            if point.dealer:
                point.dealer.begin_again()
        if isinstance(answer, effects.Redo):
            point.numbers.redo(answer)
        if point.has_fetched:
            self._take_copy()
        else:
            self._state.rewind()
        # A new process may hear only now of loops that ended before it began. Its copy shows that.
        has_ended = point.course.ending is not None or (
            isinstance(answer, effects.Overtaken) and point.has_trained
        )
        self.is_over = point.holds_state and has_ended
        point.is_stopped = self.is_over and self._driver.latest.stopping
        is_skipping = not (point.has_trained or point.course.ending)
        while self._driver.is_overtaken and (is_skipping or not point.holds_state):
            point.leave()
        if self._automatic:
            self._automatic.note_schedules()

    def _take_copy(self) -> None:
        course = self._point.course
        if course.loop != self.place.loop:
            self._runtime.restart("the job has gone on to another loop while it was away")
        self._state.own.follow(course.own_of(self._runtime.replica)[1])
        self.passes.is_own_in_doubt = True

    def _start_cold(self, why: str) -> NoReturn:
        """The next process is to do without a warm-up."""
        self._checkpoints.mark(self._point.course.cold_mark(self._runtime.replica))
        self._runtime.restart(why)

    # Ending an attempt.

    def _end(self, step: Step, error: BaseException | None) -> None:
        """An exit with status 0 keeps a step that has been decided."""
        self._has_failed = error is not None
        self.passes.unreduced.unhook()
        self.refusal = self.refusal or refusal_behind(error)
        if error is not None and not (self._exits.note(error) and step.reduced):
            return
        try:
            if self._automatic and self.passes.work is None and self.passes.is_in_passes:
                self._reduce(step)
            if step.reduced and not step.is_warm_up:
                self._apply(step)
            elif step.reduced and self._automatic:
                self._automatic.warm_up()
        except RefusalError as refusal:
            self.refusal = refusal
            raise
        if error is None:
            self._exits.look()

    def _apply(self, step: Step) -> None:
        runtime, course = self._runtime, self._point.course
        if self._automatic:
            self._automatic.update(step.number)
        if self._point.withheld:
            self._point.withheld.end()
        self._updates.look()
        course.step += 1
        step.committed, self._is_torn = True, False
        self._point.show()
        runtime.position.applied()
        runtime.tell(self._driver.applied, course.step == course.save_at)
        if runtime.client.assignment.local_rank == 0:
            batches = course.batches * runtime.ties.size
            runtime.client.log([f"{METRIC_PREFIX}step={course.step} batches={batches}"])
        with self._checkpoints.on_storage():
            self._checkpoints.applied(self._driver.view)

    def _finish_attempt(self, is_leaving: bool = False) -> None:
        if self._is_torn:
            raise RuntimeError(
                "an error came between step.reduce() and the end of its block, so this replica may "
                "hold half an update, and can neither train on nor save"
            )
        step, self.passes.step = self.passes.step, None
        if step is None or step.reduced or step.dropped:
            return
        if not (is_leaving or self._has_failed or step.is_warm_up):
            if self._point.dealer:
                raise unfinished()
            raise RefusalError("with manual=True, call step.reduce() in every `with step:` block")
        self._state.rewind()
        self._state.own.shut()
        if is_leaving or self.passes.repeat or step.is_warm_up:  # or it has skipped a bad batch
            self.passes.put_back_inputs()

    # Leaving the loop.

    def leave(self) -> bool:
        """Returns whether all have left. If not, this rank is alone, and the rest train on."""
        runtime, point = self._runtime, self._point
        self._state.reshard()
        last = self.passes.step
        if self.ending == "break" and last and last.dropped and not self.is_over:
            runtime.say(
                f"the script left its loop after an attempt at step {last.number} that did "
                "not count; put the lines after the block under `if step.committed:`"
            )
        self._finish_attempt(is_leaving=True)
        self.guards.close_passes(counts=False)
        self._state.attributes.restore()
        if self._automatic and point.holds_state:
            self._automatic.check_schedules()
            self._automatic.check_has_trained()
        runtime.position.end_passes()
        self._checkpoints.wait()
        if was_in_step := point.holds_state:
            self._checkpoints.note_waiting(self._driver.view, point.course.step, point.metrics)
            self.saves.share(is_last=True)
        runtime.position.move(state="running", between_steps=False)
        before = copy.copy(point.course)
        self._state.mark()
        point.pass_moment()
        point.course.ending = point.course.ending or self._how_it_ends()
        have_left = point.leave(is_first=True)
        while have_left and not point.holds_state:  # that was the end of a loop that it skipped
            have_left = point.leave(is_first=True)
        if not (have_left or was_in_step):
            self._start_cold("its script left the loop in its warm-up, and the job has not")
        if not have_left:
            runtime.say(f"this rank left the loop at step {before.step}, but others train on")
            point.course = before
            return False
        if point.has_fetched:
            self._take_copy()
            self._state.attributes.restore()
        self._state.attributes.forget()
        point.is_in_a_loop = False
        point.show()
        if point.course.ending == "break":
            self._checkpoints.expect_break(self._driver.view, point.course.step)
        point.leave(save=True)
        runtime.mesh.flush()  # others wait for its word, and the script's next line may be an exit
        if self._automatic:
            self._automatic.note_schedules()
        return True

    def _how_it_ends(self) -> Ending:
        course = self._point.course
        if self.ending:
            return self.ending
        if course.step >= course.total:
            return "total"
        return "stop" if self._point.is_stopped else "break"

    def check_after(self) -> None:
        """Where the script comes to its next loop."""
        if self._automatic:
            self._automatic.check_not_stepped_since()
