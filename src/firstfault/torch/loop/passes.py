"""An attempt's passes: what they are given to read, and the offer made of what they leave."""

import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from enum import IntFlag
from typing import Any, NamedTuple

import torch
from msgspec.structs import replace

from firstfault.job.spec import Data
from firstfault.rank import copies
from firstfault.torch import skeleton
from firstfault.torch.checks import own_state
from firstfault.torch.checks.clipping import Change, Probes
from firstfault.torch.checks.guards import Guards
from firstfault.torch.checks.leftovers import Leftovers
from firstfault.torch.checks.same_data import SameData
from firstfault.torch.checks.unreduced import Unreduced
from firstfault.torch.loop.automatic import Automatic
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.course import FIRST_CHECKS
from firstfault.torch.loop.dealer import Dealer
from firstfault.torch.loop.inputs import Inputs, Repeat
from firstfault.torch.loop.outcome import OrEarlier
from firstfault.torch.loop.step import Step
from firstfault.torch.loop.work import GlobalBatches, Round, Work, check_is_unscaled
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests
from firstfault.torch.state.randomness import Randomness
from firstfault.torch.transport.averaging import Offer, Place
from firstfault.torch.transport.patches import Patcher
from firstfault.torch.transport.runtime import Runtime

Calls = tuple[Callable[..., None], Callable[..., None], Callable[..., None]]  # as a `Step` takes


class Ask(IntFlag):
    """What any rank may ask of all, with its vote on a step."""

    STOP = 1
    REFUSE = 2
    OWN_MEAN = 4  # and not the one that a checkpoint has kept
    TWICE = 8  # is how often each replica is to run its next batch
    ONCE = 16  # which overrules that, and the next
    TRIAL = 32  # of whether tied replicas reduce all their parameters
    SAVE = 64  # after this step, since the latest save has lost a writer
    HIDE = 128  # the copy of any replica that joins in the next step. ONCE overrules it


class WarmUp(NamedTuple):
    """The step and the batch that a new process warms up on."""

    number: int
    batch: int
    all_say: Callable[[bool], bool] | None = None  # of its replica's ranks, if it replays a batch


class Passes:
    """Those of one loop. Most of its fields are of the latest attempt."""

    def __init__(
        self,
        runtime: Runtime,
        point: CommitPoint,
        place: Place,
        automatic: Automatic | None,
        batches: GlobalBatches | None,
    ) -> None:
        self._runtime, self._point, self._state = runtime, point, point.state
        self._place, self._automatic = place, automatic
        self._probes = Probes(trusts_small_tensors=runtime.topology.shards == 1)
        self.guards = Guards(self._state, self._probes, self._automatic, self._on_gradient)
        self.in_hand = own_state.InHand(self._state.own, is_on=point.holds_state)
        self.leftovers = Leftovers(point, is_calibrated=runtime.job.dp > 1)
        self.unreduced = Unreduced(runtime, point)
        self.repeats: deque[Repeat] = deque()  # to run before the replica's own next batch
        self.step: Step | None = None  # the latest attempt
        self.repeat: Repeat | None = None  # that it is
        self._batch, self._randomness = 0, Randomness.now()  # the replica's own, at its top
        self._metrics: dict[str, float] = {}  # shared within it
        self.asks = Ask(0)  # likewise
        self._first_step, self.attempts, self._began_s = point.course.step, 0, 0.0
        self.is_own_in_doubt = True  # a bare object may be ahead of the job
        self.work: Work | None = None
        self._data: Data = ""
        self._change, self._patcher = Change(), Patcher()
        self._seed = batches.seed if batches else 0
        point.dealer = Dealer(runtime, runtime.ties.for_worlds(batches.total)) if batches else None
        if batches:
            self.guards.is_in_work = lambda: self._is_in_work
            self.guards.before_gradient = self._before_gradient
        if batches and self._state.own.streams:
            raise RefusalError(
                "with global_batches, any replica must be able to read any batch, so a stream "
                "cannot give them; use job.sampler(dataset, batch_size)[batch] in step.work"
            )

    # Beginning them.

    def begin(self, warm_up: WarmUp | None, calls: Calls) -> Step:
        self._prepare_passes()
        self._began_s, self._metrics, self.asks = time.monotonic(), {}, Ask(0)
        self.step = self._deal(warm_up, calls)
        self._runtime.position.begin_passes(self._load)
        self.in_hand.begin()
        self._state.own.open()
        return self.step

    def _note_data(self, step: Step) -> None:
        """For a resize. An own generator only adds randomness to a batch that is read by number."""
        data: Data = "dealt" if self._runtime.may_grow else "capped"
        if not all(isinstance(each, torch.Generator) for each in self._state.own.objects):
            data = "own"
        elif not step.batch_was_asked_for:
            data = self._data or "unnumbered"
        if data != self._data:
            self._data = data
            self._runtime.position.publish(data=data)

    def _prepare_passes(self) -> None:
        point, state = self._point, self._state
        state.reshard()
        parameters = state.parameters()
        if self._automatic:
            self._automatic.check_schedules()
            for parameter in parameters:
                parameter.grad = None
        self.guards.watch(parameters)
        state.setup.note_flags(parameters)
        self.attempts += 1
        if self.attempts == 1 and point.course.hides_copies:  # so that its weights stand still
            point.await_copy()
        if self.repeats and self.repeats[0].is_a_probe:
            state.begin_a_probe()
        with self._looking_at_weights():
            state.mark(by_content=self.attempts == 1)
        self._randomness = Randomness.now(state.devices())
        if point.holds_state:
            if point.dealer:
                point.dealer.at_top(point.course)
                self._batch = next(iter(point.dealer.batches), -1)
            else:
                self._batch = self._dealt()[self._runtime.replica]
            point.borrow_for_a_witness()
            point.numbers.at_top(self, state, point.course.loop, point.course.step)
            point.prepare_to_serve()
            self.repeat = self.repeats.popleft() if self.repeats else None
            self.repeat = self.repeat or self.leftovers.repeat(self._batch, self._randomness)
            self.repeat = self.repeat or self.unreduced.repeat(self._batch, self._randomness)
            point.averager.expect(() if self.repeat else parameters)

    def _dealt(self) -> dict[int, Any]:
        course, dealer = self._point.course, self._point.dealer
        if dealer:
            return {
                each: dealer.batches_of(each) for each in (*course.dealt, self._runtime.replica)
            }
        return course.deal({*course.dealt, self._runtime.replica})

    def _deal(self, warm_up: WarmUp | None, calls: Calls) -> Step:
        dealer, ties = self._point.dealer, self._runtime.ties
        if warm_up and not self._point.holds_state:
            number, batch, _ = warm_up
            self.work = self._work_on([number * dealer.total] if dealer else ())
            dealt = {self._runtime.replica: (number * dealer.total,) if dealer else batch}
            step = Step(number, ties.batch(batch), ties.batches(dealt), *calls, self.work)
            step.is_warm_up = True
            return step
        batch, share = self._batch, dealer.batches if dealer else ()
        if self.repeat:
            batch, randomness, own, items, share = Inputs.unpack(self.repeat.inputs)
            randomness.restore(self._state.devices())
            self._state.own.borrow(own, items)
        self.work = self._work_on(share)
        dealt = ties.batches(self._dealt())
        step = Step(self._point.course.step, ties.batch(batch), dealt, *calls, self.work)
        step.is_a_check = bool(self.repeat and not self.repeat.is_witness)
        return step

    def _work_on(self, batches: Sequence[int]) -> Work | None:
        point, position = self._point, self._runtime.position
        if not point.dealer:
            return None
        rounds = point.dealer.rounds(batches) or [Round(())]
        work = Work(rounds, self._seed, self._state, position, point.dealer.edits)
        work.is_checked = self.attempts == 1 or point.course.is_check_due(point.checkpoint_steps)
        return work

    def go_on(self, work: Work, rounds: Sequence[Round]) -> None:
        """After an offer, with the gradients that it had."""
        work.rounds += rounds
        self._probes.choose(self._state.parameters())
        self._runtime.position.count_afresh()
        self._runtime.position.begin_passes(self._load)

    @property
    def _load(self) -> float:
        if self.work is None or (dealer := self._point.dealer) is None:
            return 1.0
        return len(self.work.ahead) * self._runtime.size / dealer.total

    # Within it.

    @property
    def unrepeatable(self) -> str:
        """Why no twin can repeat this replica's batches, nor any attempt be dropped for a check."""
        names = [type(each).__name__ for each in self._state.own.bare]
        return f"{names[0]} is in own= by itself, and not through job.stream" if names else ""

    @property
    def number(self) -> int:
        """The step, for the script. A warm-up that replays a batch must read just as that did."""
        step = self.step
        return (
            step.number if step and step.is_warm_up and self._is_open else self._point.course.step
        )

    @property
    def shared(self) -> dict[str, float]:
        """In the latest attempt."""
        return self._metrics

    def inputs(self) -> Inputs:
        """Of the attempt whose passes have ended, or at a top, of the one about to begin."""
        own = self._state.own
        items = [each.taken() if self.step else each.ahead() for each in own.streams]
        share = self._point.dealer.batches if self._point.dealer else ()
        return Inputs(self._batch, self._randomness, own.at_top(), items, share)

    def as_dealt(self, replica: int, earlier: Inputs | None) -> Inputs:
        """At a top: a twin's inputs of the step before, with the batches that it has in this."""
        own, dealt = self._state.own, self._dealt()[replica]
        inputs = earlier or Inputs(0, self._randomness, own.at_top(), [[] for _ in own.streams])
        if self._point.dealer:
            return inputs._replace(batch=next(iter(dealt), -1), share=dealt)
        return inputs._replace(batch=dealt)

    def share(self, metrics: dict[str, float]) -> None:
        """What is shared between attempts waits for one that counts."""
        if self.work is not None and self._is_in_work:
            self.work.shared |= metrics
        elif self._is_open:
            self._metrics |= metrics
        elif self._point.holds_state:  # a warm-up's lines have run on other weights
            self._point.metrics |= metrics

    @property
    def asks_of_the_next(self) -> Ask:
        if self._point.numbers.why_unrepeatable():
            return Ask.ONCE
        asks = Ask.TWICE * self.leftovers.are_possible | Ask.TRIAL * self.unreduced.wants_a_trial
        return Ask(asks | Ask.HIDE * self._is_copy_worth_hiding())

    def _is_copy_worth_hiding(self) -> bool:
        """With global batches, twins would have to run the joiner's share for one more step."""
        job = self._runtime.job
        own_bytes = sum(skeleton.local(each).nbytes for each in self._state.parameters())
        weights_s = own_bytes * job.ranks_per_host / copies.HOST_BYTES_PER_S
        is_worth = copies.is_worth_hiding(
            weights_s, self._runtime.size, time.monotonic() - self._began_s
        )
        return is_worth and not self._point.dealer

    def stop(self) -> None:
        if self._is_open:
            self.asks |= Ask.STOP
        elif self._point.holds_state:
            self._point.is_to_stop = True

    @property
    def _is_open(self) -> bool:
        return self.is_in_passes and not (self.step and self.step.ended)

    @property
    def _is_in_work(self) -> bool:
        return self._is_open and self.work is not None and self.work.batch is not None

    @property
    def is_in_passes(self) -> bool:
        return self.step is not None and not (self.step.reduced or self.step.dropped)

    def _looking_at_weights(self) -> AbstractContextManager[None]:
        """A loop's first attempt hashes them, to learn which its passes change."""
        return self._point.whole_state() if self.attempts == 1 else nullcontext()

    def _on_gradient(self, parameter: torch.Tensor) -> None:
        self._runtime.position.tick()
        if self._is_open:
            self._point.averager.after_backward(parameter)
        if self.work is not None and (dealer := self._point.dealer):
            dealer.edits.after_backward(parameter, self.work.scope)

    def _before_gradient(self, parameter: torch.Tensor, _: torch.Tensor) -> None:
        if self.work is not None and (dealer := self._point.dealer):
            dealer.edits.before_backward(parameter, self.work.scope)

    # Ending them.

    def end(self) -> bool:
        """Returns whether a backward pass has run."""
        point, state = self._point, self._state
        if self._automatic:
            self._automatic.check_schedules()
        state.reshard()
        for parameter in state.parameters():  # the script may have set a gradient by hand
            skeleton.place_gradient(parameter)
        state.settle(whole=False)  # early sums wait on twins, which is no part of computing
        self._runtime.position.end_passes()
        state.settle()
        if self.attempts == 1:
            took_s = time.monotonic() - self._began_s
            state.own.find_readers()
            own_state.check_not_cached(state.own.bare)
            point.course.first_passes_s = max(point.course.first_passes_s, took_s)
        point.await_copy()
        with self._looking_at_weights():
            state.note_early_changes()
        self._change = self._probes.change()
        if self.work is not None and point.dealer:
            point.dealer.note_buffers(self.work.has_changed_buffers)
            self._metrics |= self.work.means()
        ran_backward, self.guards.unaveraged = bool(self.guards.unaveraged), set()
        return ran_backward

    def offer(self, step: Step, parameters: list[torch.Tensor], own: bytes) -> Offer:
        point, state, runtime = self._point, self._state, self._runtime
        self._note_data(step)
        is_early = point.course.step < point.course.check_until
        if is_early:  # what a first step adds must be plain too
            state.check_plain()
        waited, is_left_out = tuple(point.metrics), bool(self.repeat)
        place = replace(self._place, waited=waited, is_left_out=is_left_out, since=point.since)
        place = replace(place, generation=runtime.sender.generation, replica=runtime.replica)
        change, dealer = Change() if self.repeat else self._change, point.dealer
        if dealer and self.work is not None:
            place = replace(place, batches=len(dealer.batches), weights=dict(self.work.counts))
            place = replace(place, gives_buffers=dealer.has_the_first)
            check_is_unscaled(change)
        return Offer(
            parameters,
            state.buffers(),
            change,
            self._patcher.pack(own, point.course.base_of(runtime.replica)),
            point.metrics | self._metrics,
            place,
            state.unsaved_buffers(),
            not self.repeat and self._is_data_in_doubt(step),
            self._batch,
            may_skip=not (step.ended or state.has_carriers) and bool(state.optimizers),
            sums=state.sums,
            divisor=dealer.total if dealer else 0,
        )

    def _is_data_in_doubt(self, step: Step) -> bool:
        """Only as a loop begins. Later, as after a join, equal batches are a coincidence."""
        if step.number >= self._first_step + FIRST_CHECKS:
            return False
        now = Randomness.now(self._state.devices())
        has_drawn = digests.of_tree(tuple(now)) != digests.of_tree(tuple(self._randomness))
        has_a_source = has_drawn or bool(self._state.own.objects)
        return SameData.is_in_doubt(step.batch_was_asked_for, has_a_source)

    def put_back_inputs(self) -> None:
        self._randomness.restore(self._state.devices())
        self._state.own.put_back()  # last, since it may hold the default generator
        self.is_own_in_doubt = True

    def end_warm_up(self, step: Step) -> None:
        point = self._point
        means, own_metrics = point.course.shared_last, point.metrics | self._metrics
        shared = {name: means.get(name, value) for name, value in own_metrics.items()}
        step.shared, step.reduced = OrEarlier(shared, means), True
        self.guards.close_passes(counts=True)
        self.put_back_inputs()

    def end_repeat(self, repeat: Repeat, parameters: list[torch.Tensor]) -> None:
        streams = self._state.own.streams
        if not (repeat.is_witness or repeat.is_earlier) and any(
            each.was_passed_over for each in streams
        ):
            raise RefusalError(
                "an attempt that was run again read nothing from its stream, so the script "
                "keeps items between steps, as a generator that packs or splits them does, and "
                "a fault would lose those; do that inside the loader that job.stream is given"
            )
        repeat.compare(parameters, all(each.took_what_was_lent for each in streams))
        self.put_back_inputs()
        if repeat.is_witness:
            _leave_out(parameters)


def _leave_out(parameters: Sequence[torch.Tensor]) -> None:
    for each in parameters:
        if each.grad is None or each.grad.is_sparse:
            each.grad = None
        else:
            each.grad.detach().zero_()  # the script may hold it
