"""Finds a parameter that tied replicas each hold a copy of, and that the script does not reduce.

Such copies begin equal and then *drift* apart. So do experts and shards, but their gradients come
from every replica's batch. A *trial* tells which: one more attempt, in which every second replica
goes backward from minus its loss. A gradient that is only of its own replica's batch then has just
that replica's sign. An expert may by chance get no other's tokens, so it takes several trials.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import wraps
from typing import Any

import numpy as np
import torch

from firstfault.evidence.comparisons import APART_TIMES
from firstfault.rank.numbers.comparing import EXACT_NOISE, ROUGH_NOISE
from firstfault.rank.numbers.measures import Measure
from firstfault.torch import skeleton
from firstfault.torch.checks import checksums
from firstfault.torch.checks.sketches import measure
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.inputs import Inputs, Repeat
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state.randomness import Randomness
from firstfault.torch.transport.runtime import Runtime

TRIALS_TO_SHOW = 5
MOST_TRIALS = 2 * TRIALS_TO_SHOW  # for one parameter, since one that goes unused shows nothing
OWN, MIXED, UNUSED = range(3)  # what a trial shows of one replica's gradient


class Unreduced:
    """Of one loop. Tied replicas keep it alike."""

    def __init__(self, runtime: Runtime, point: CommitPoint) -> None:
        self._runtime, self._point, self._ties = runtime, point, runtime.ties
        self._sign = -1 if self._ties.replica % self._ties.size % 2 else 1
        self._copies: set[int] | None = None  # the places of parameters that have been equal
        self._drifted: set[int] = set()
        self._trials: Counter[int] = Counter()  # so far, of each that is in doubt
        self._shown: Counter[int] = Counter()
        self._due = -1  # the step of the next trial
        self._mirrored: Measure | None = None
        self._found: dict[int, int] = {}  # by this step's trial
        self._trained: set[int] = set()  # those that have had a gradient to offer
        self._plain: tuple[Any, Any] | None = None

    @property
    def wants_a_trial(self) -> bool:
        return any(self._found.get(place) != MIXED for place in self._trials)

    def repeat(self, batch: int, randomness: Randomness) -> Repeat | None:
        """Begins the trial, if it is due. A stream that is lent nothing gives its own items."""
        point = self._point
        if point.course.step != self._due or self._mirrored:
            return None
        if self._sign < 0:
            self._plain = torch.autograd.backward, torch.autograd.grad
            torch.autograd.backward, torch.autograd.grad = map(_from_minus_the_loss, self._plain)
        own, share = point.state.own, point.dealer.batches if point.dealer else ()
        inputs = Inputs(batch, randomness, own.at_top(), [[] for _ in own.streams], share)
        return Repeat(inputs.pack(), False, self._note)

    def unhook(self) -> None:
        if self._plain:
            (torch.autograd.backward, torch.autograd.grad), self._plain = self._plain, None

    def end(self) -> None:
        """In `reduce()`, on the replica's own batch."""
        if self._ties.size == 1:
            return
        gradients = [each.grad for each in self._point.state.parameters()]
        self._trained.update(place for place, each in enumerate(gradients) if each is not None)
        if not (mirrored := self._mirrored):
            return
        plain = measure(gradients)
        parts = [skeleton.local(each) for each in gradients if each is not None]
        is_exact = all(each.is_cpu and each.element_size() >= 4 for each in parts)
        limits = APART_TIMES * (EXACT_NOISE if is_exact else ROUGH_NOISE) * plain.norms
        with np.errstate(all="ignore"):
            apart = np.linalg.norm(
                mirrored.sketch.astype(float) - self._sign * plain.sketch, axis=1
            )
        shown = np.where(apart > limits, MIXED, np.where(plain.norms > 0, OWN, UNUSED))
        self._found = dict(enumerate(np.where(np.isfinite(apart), shown, UNUSED).tolist()))

    def decided(self, has_a_trial_next: bool) -> None:
        """Every rank of the world calls it."""
        point, course = self._point, self._point.course
        if self._trials and course.step == self._due:
            self._conclude()
        if self._ties.size > 1 and course.is_check_usual(point.checkpoint_steps):
            self._look_for_drift()
        self._due, self._mirrored, self._found = course.step + has_a_trial_next, None, {}

    def _note(self, *_: object) -> None:
        self.unhook()
        self._mirrored = measure([each.grad for each in self._point.state.parameters()])

    def _look_for_drift(self) -> None:
        parts = dict(enumerate(map(skeleton.local, self._point.state.parameters())))
        dense = {place: each.detach() for place, each in parts.items() if skeleton.is_dense(each)}
        with self._point.whole_state():
            own = dict(
                zip(dense, checksums.finish(checksums.begin([*dense.values()])), strict=True)
            )
        hashes, trained = zip(*self._ties.gather((own, sorted(self._trained))), strict=True)
        held = set(own).intersection(*hashes)
        equal = {place for place in held if len({each[place] for each in hashes}) == 1}
        if self._copies is None and self._point.since:  # the others have looked into those
            self._drifted = held - equal
        self._copies = equal | (self._copies or set())
        new = (held - equal - self._drifted) & set().union(*trained)
        self._drifted |= new
        self._trials.update(dict.fromkeys(new, 0))

    def _conclude(self) -> None:
        places = sorted(self._trials)
        rows = self._ties.gather([self._found.get(place, UNUSED) for place in places])
        unreduced = []
        for place, found in zip(places, zip(*rows, strict=True), strict=True):
            self._trials[place] += 1
            self._shown[place] += OWN in found[::2] and OWN in found[1::2] and MIXED not in found
            if is_shown := self._shown[place] == TRIALS_TO_SHOW:
                unreduced.append(place)
            if is_shown or MIXED in found or self._trials[place] == MOST_TRIALS:
                del self._trials[place]
        if copies := [place for place in unreduced if place in (self._copies or ())]:
            raise RefusalError(
                f"the tied replicas' copies of {self._name(copies)} began equal, but each is "
                "trained on its own replica's batches alone. reduce() averages only between "
                "worlds, so write `dist.all_reduce(parameter.grad.div_(job.tied_group.size()), "
                "group=job.tied_group)` before it, and begin again from equal copies"
            )
        if unreduced and self._ties.replica == 0:
            self._runtime.say(
                f"each tied replica has a {self._name(unreduced)} of its own, which it trains on "
                "its own batches alone; if they are meant to be one, build them alike, and reduce "
                "their gradients over job.tied_group"
            )

    def _name(self, places: Sequence[int]) -> str:
        state = self._point.state
        first = state.parameters()[places[0]]
        named = (each for module in state.modules for each in module.named_parameters())
        name = next((name for name, each in named if each is first), f"parameter {places[0]}")
        return name + f" (and {len(places) - 1} more)" * (len(places) > 1)


def _from_minus_the_loss(plain: Callable[..., Any]) -> Callable[..., Any]:
    """A pass from given gradients only carries another on, and one with a graph is of the model."""

    @wraps(plain)
    def mirrored(*given: Any, **options: Any) -> Any:
        named = dict(zip(plain.__code__.co_varnames, given, strict=False)) | options
        is_from_a_loss = named.get("grad_tensors", named.get("grad_outputs")) is None
        if given and is_from_a_loss and not named.get("create_graph"):
            with torch.enable_grad():
                losses = [given[0]] if isinstance(given[0], torch.Tensor) else given[0]
                given = [-each if torch.is_tensor(each) else each for each in losses], *given[1:]
        return plain(*given, **options)

    return mirrored
