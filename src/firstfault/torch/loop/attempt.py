"""What one attempt runs on, and what it gathers until `reduce()`."""

from collections.abc import Sequence
from typing import Any

import torch

from firstfault.torch.loop.apart import Rooms
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.dealer import Dealer
from firstfault.torch.loop.inputs import Inputs, Repeat
from firstfault.torch.loop.work import Round, Spare, Work, seed_for
from firstfault.torch.state import data_ranks, digests
from firstfault.torch.state.randomness import Randomness
from firstfault.torch.transport.runtime import Runtime


class Attempt:
    def __init__(self, runtime: Runtime, point: CommitPoint) -> None:
        self._replica, self._position, self._job = runtime.replica, runtime.position, runtime.job
        self._point, self._state, self._devices = point, point.state, point.state.devices()
        self.batch = 0  # the replica's own
        self.randomness = Randomness.now(self._devices)  # at its top
        self._seed = torch.initial_seed()  # likewise
        self.repeat: Repeat | None = None  # that it is
        self.work: Work | None = None  # in a loop with global batches
        self.metrics: dict[str, float] = {}  # shared within it

    @property
    def has_seeded(self) -> bool:
        return bool(torch.initial_seed() != self._seed)

    @property
    def has_drawn(self) -> bool:
        now = Randomness.now(self._devices)
        return digests.of_tree(tuple(now)) != digests.of_tree(tuple(self.randomness))

    def take_its_part(self) -> None:
        if dealer := self._point.dealer:
            dealer.at_top(self._point.course)
            self.batch = next(iter(dealer.batches), -1)
        else:
            self.batch = self._point.course.deal([self._replica], self._job)[self._replica]

    @property
    def is_a_shadow(self) -> bool:
        """Unless it comes to cover for its principal."""
        seated = self._point.course.seats_now(self._job)
        return bool(seated) and self._replica not in seated

    def dealt(self) -> dict[int, Any]:
        course, dealer = self._point.course, self._point.dealer
        members = course.seats_now(self._job) or (*course.dealt, self._replica)
        if dealer:
            return {each: dealer.batches_of(each) for each in members}
        return course.deal(members, self._job)

    def inputs(self, is_at_top: bool) -> Inputs:
        """The replica's own."""
        own, dealer = self._state.own, self._point.dealer
        items = [each.ahead() if is_at_top else each.taken() for each in own.streams]
        share = dealer.batches if dealer else ()
        return Inputs(self.batch, self.randomness, own.at_top(), items, share)

    def control_inputs(self, first: int) -> Inputs:
        """Every replica works out the same: that one's batch, with random numbers for it."""
        course, dealer = self._point.course, self._point.dealer
        share = dealer.batches_of(first) if dealer else ()
        batch = next(iter(share), -1) if dealer else course.deal([first], self._job)[first]
        seed_for("control", course.step, self._devices)
        randomness = Randomness.now(self._devices)
        self.randomness.restore(self._devices)
        own = self._state.own.at_top() and course.own_of(first)[1]
        return Inputs(batch, randomness, own, [], share)

    def set_inputs(self, seed: int, is_checked: bool) -> int:
        """Its own, or those that it repeats. Returns the number of their batch."""
        batch, share = self.batch, self._point.dealer.batches if self._point.dealer else ()
        if self.repeat:
            batch, randomness, own, items, share = Inputs.unpack(self.repeat.inputs)
            randomness.restore(self._devices)
            self._state.own.borrow(own, items)
        self.work_on(share, seed, is_checked)
        return batch

    def work_on(self, batches: Sequence[int], seed: int, is_checked: bool) -> None:
        point = self._point
        if point.dealer:
            rounds = point.dealer.rounds(batches) or [Round(())]
            own = self._own_seed(seed, point.dealer)
            is_own = point.holds_state and not self.repeat
            spare = Spare(point.dealer.keep_room, point.dealer.fill if is_own else tuple)
            self.work = Work(rounds, own, self._state, self._position, self._rooms, spare)
            self.work.is_checked = is_checked or point.course.is_check_due(point.checkpoint_steps)

    def _own_seed(self, seed: int, dealer: Dealer) -> int | str:
        if dealer.seed_places is None:
            state, operations = self._state, self._position.operations()
            dealer.seed_places = data_ranks.seed_places(state.modules, state.parameters())
            self._position.count_afresh(operations)  # a joiner's twins have done that long ago
        return f"{seed} {dealer.seed_places}" if any(dealer.seed_places) else seed

    def begin_passes(self) -> None:
        if self.work is not None and (dealer := self._point.dealer):
            self._position.begin_passes(dealer.load_of(len(self.work.ahead)))
        else:
            self._position.begin_passes()

    def go_on(self, work: Work, rounds: Sequence[Round]) -> None:
        """After an offer, with the gradients that it had."""
        work.rounds += rounds
        self._position.count_afresh()
        self.begin_passes()

    def _rooms(self) -> Rooms:
        """Split rounds come in every step, and so do not go through host memory."""
        rooms, dealer = self._point.averager.lend(self._state.settle), self._point.dealer
        if dealer and dealer.splits_rounds:
            return {each: room for each, room in rooms.items() if room.device == each.device}
        return rooms

    def before_backward(self, parameter: torch.Tensor) -> None:
        if self.work is not None:
            self.work.before_backward(parameter)

    def after_backward(self, parameter: torch.Tensor) -> None:
        if self.work is not None:
            self.work.after_backward(parameter)

    def after_hooks(self, parameter: torch.Tensor) -> None:
        if self.work is not None:
            self.work.after_hooks(parameter)
