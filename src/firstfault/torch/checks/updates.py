"""The witness of a restarted job's update, which no gradient shows.

Beside a checkpoint, its writer keeps each replica's random state at the next step, a sample of that
step's mean gradient, and what the script made of that mean. A restarted job takes up those random
states, so as a rule it gets the same mean. It must then move the weights alike, set the same rates,
and come to the same untracked numbers where those can steer training. A rerun may be of another
script, so what it finds is only reported.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec
import numpy as np
import torch
from msgspec import Struct

from firstfault.torch import skeleton
from firstfault.torch.checks.seal import listed
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state.tracked import State

ELEMENTS = 256  # of each tensor
ALIKE = 1e-4  # two means may be so far apart, for their updates to be compared
# Adam may turn a rounding error into a whole step for each element that is near zero.
LEAST_APART, ROOT_FACTOR = 1e-3, 10


class Update(Struct, kw_only=True):
    loop: int
    step: int
    randomness: dict[int, bytes]  # of each replica whose batch counted
    shared: dict[str, float]
    members: int = 0  # how many batches counted, if that was recorded
    mean: bytes = b""
    change: bytes = b""  # of the weights
    settings: dict[str, float] = {}  # of the optimizers' groups, at the next top
    numbers: dict[str, list[float]] = {}  # likewise, as `Seal.steering`
    replica: int = -1  # whose they are

    @classmethod
    def decode(cls, data: bytes | None) -> "Update | None":
        try:
            return msgspec.msgpack.decode(data or b"", type=cls)
        except msgspec.DecodeError:
            return None


class Updates:
    def __init__(
        self, keep: Callable[[int, bytes], None], say: Callable[[str], None], speaks: bool
    ) -> None:
        self._keep, self._say, self._speaks = keep, say, speaks
        self.expected: Update | None = None
        self.may_differ = False  # so that a difference is only reported
        self.replica = 0
        self.numbers: Callable[[Collection[str] | None], dict[str, list[float]]] = lambda _: {}
        self._now: Update | None = None
        self._is_to_keep = False
        self._weights = np.empty(0)

    def reduced(
        self, state: State, averaged: Sequence[torch.Tensor], update: Update, is_saved: bool
    ) -> None:
        """The script's tensors hold the mean."""
        self._now, self._is_to_keep = None, is_saved
        if is_saved or self.expected:
            means = (each.grad for each in averaged if each.grad is not None)
            dense = [each.coalesce().values() if each.is_sparse else each for each in means]
            update.mean = sample(dense, with_norms=True).tobytes()
            self._now, update.members = update, len(update.randomness)
            self._weights = sample(state.parameters())

    def applied(self, state: State) -> None:
        """At the block's end, before the step counts."""
        if (now := self._now) is None:
            return
        state.reshard()
        if (weights := sample(state.parameters())).shape == self._weights.shape:
            now.change = (weights - self._weights).tobytes()
        if (then := self.expected) is None:
            return
        is_same_step = (then.loop, then.step, then.shared) == (now.loop, now.step, now.shared)
        is_same_step &= then.members in (0, now.members)
        if not (is_same_step and now.mean and _apart(then.mean, now.mean) <= ALIKE):
            self._conclude(f"the update of step {now.step} is unchecked, since its mean is another")
        elif _changes_apart(then, now) > self._limit(then, now):
            self._differs(f"step {now.step} moves the weights otherwise")

    def at_top(self, state: State) -> None:
        """Of the next step, or at the loop's end."""
        now, self._now = self._now, None
        if now is None or not now.change:
            return
        now.settings = dict(_settings(state.optimizers))
        if then := self.expected:
            limit = self._limit(then, now)
            both = ((k, v, then.settings.get(k, v)) for k, v in now.settings.items())
            if others := [k for k, own, was in both if abs(own - was) > limit * abs(was)]:
                self._differs(f"step {now.step} sets {others[0]} otherwise")
            elif lost := self._lost(then, limit):
                remedy = ", or name it in ignore= if it may start afresh"
                self._differs(f"step {now.step} leaves {listed(lost)} otherwise", remedy)
            else:
                self._conclude(f"step {now.step} gives the same update as in the run that saved it")
        if self._is_to_keep:
            now.numbers, now.replica = self.numbers(None), self.replica
            self._keep(now.step, msgspec.msgpack.encode(now))

    def _lost(self, then: Update, limit: float) -> list[str]:
        """A whole step has run, so any that the script works out anew are as they were."""
        own = self.numbers(then.numbers) if then.replica == self.replica else {}
        pairs = ((name, np.array(now), np.array(then.numbers[name])) for name, now in own.items())
        return [
            name
            for name, now, was in pairs
            if now.shape != was.shape or not np.allclose(now, was, limit, 0, equal_nan=True)
        ]

    def _limit(self, then: Update, now: Update) -> float:
        return max(LEAST_APART, ROOT_FACTOR * math.sqrt(_apart(then.mean, now.mean)))

    def _conclude(self, line: str) -> None:
        self.expected = None
        if self._speaks:
            self._say(line)

    def _differs(self, how: str, remedy: str = "") -> None:
        self.expected, differs = None, f"{how} than in the run that saved the checkpoint"
        if self.may_differ:
            return self._say(f"{differs}; that is expected only if the script has changed")
        raise RefusalError(
            f"after the restart, {differs}, so the script holds state that it does not track, such "
            "as a counter or a clipping limit; give that to job.track, or work it out from "
            f"step.number{remedy}. Run the job again to go on from that checkpoint"
        )


def sample(tensors: Sequence[torch.Tensor | None], with_norms: bool = False) -> np.ndarray:
    """Some elements of each, at places that depend only on its size."""
    parts = [np.empty(0)]
    for each in map(skeleton.local, tensors):
        if skeleton.is_dense(each) and each.is_floating_point() and (count := each.numel()):
            taken = min(count, ELEMENTS)
            places = torch.arange(taken, device=each.device) * count // taken
            whole = each.detach() if each.element_size() > 1 else each.detach().float()
            found = [whole.take(places), *([whole.norm()[None]] if with_norms else [])]
            parts.append(torch.cat(found).cpu().double().numpy())
    return np.concatenate(parts)


def distance(one: np.ndarray, other: np.ndarray) -> float:
    """Relative, and NaN if either is not finite."""
    if one.shape != other.shape:
        return math.inf
    if not (np.isfinite(one).all() and np.isfinite(other).all()):
        return math.nan
    size = max(np.linalg.norm(one), np.linalg.norm(other))
    return float(np.linalg.norm(one - other) / size) if size else 0.0


def _apart(one: bytes, other: bytes) -> float:
    return distance(np.frombuffer(one), np.frombuffer(other))


def _changes_apart(then: Update, now: Update) -> float:
    """Less the elements that are furthest apart, for each of the mean that is mostly rounding.

    Such is the gradient of a bias before BatchNorm. It adds nothing to the means' distance.
    """
    was, has, one, other = map(np.frombuffer, (then.mean, now.mean, then.change, now.change))
    rounded = np.count_nonzero(abs(was - has) > LEAST_APART * abs(was))
    if one.shape != other.shape or not rounded:
        return distance(one, other)
    excused = rounded * -(-len(one) // len(was))  # a weight may have a master copy
    kept = np.argsort(abs(one - other))[: max(len(one) - excused, 0)]
    return distance(one[kept], other[kept])


def _settings(optimizers: Sequence[torch.optim.Optimizer]) -> Mapping[str, float]:
    return {
        f"{name!r} in group {index} of optimizer {place}": float(value)
        for place, optimizer in enumerate(optimizers)
        for index, group in enumerate(getattr(optimizer, "param_groups", ()))
        for name, value in group.items()
        if isinstance(value, int | float) or (skeleton.is_dense(value) and value.numel() == 1)
    }
