"""Finds an average of the weights that the script keeps by hand, and does not track.

It changes no gradient and no update, so no witness could show its loss. It is known by how it
moves: in one step, a tensor goes a part of the way to a parameter, or has that added to it.
"""

from collections import Counter
from itertools import islice
from math import inf
from typing import NamedTuple

import torch

from firstfault.torch import skeleton
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import snapshot
from firstfault.torch.state.live import instances
from firstfault.torch.state.tracked import State

FIRST_STEPS = 3
SAMPLE = 256  # elements of a tensor
MOST_TENSORS = 64  # of the parameter's shape
ROUNDINGS = 4  # that one update of an average may make


def is_due(step: int, first_step: int, loop: int, checkpoint_steps: int) -> bool:
    """A look walks the whole heap, so it comes at ever fewer checkpoints and starts of loops."""
    around = (divmod(each, checkpoint_steps) for each in (step - 1, step, step + 1))
    is_near = any(number.bit_count() == 1 and not rest for number, rest in around)
    return is_near or (loop.bit_count() == 1 and step <= first_step + FIRST_STEPS)


class _Pasts(NamedTuple):
    """Samples, in rows: those that a loose tensor may have had a step ago, and the tracked ones."""

    before: torch.Tensor
    tracked: torch.Tensor
    apart: torch.Tensor  # each of the first from the nearest of the second
    eps: float


class Averages:
    def __init__(self, state: State) -> None:
        self._state, self._step = state, -1
        self._parameter: torch.Tensor | None = None
        self._weights = torch.empty(0)  # these are samples, from the last look
        self._loose: list[torch.Tensor] = []
        self._tracked: list[torch.Tensor] = []  # and from the looks in a row before it

    def look(self, step: int) -> RefusalError | None:
        """At the top of a step."""
        (state := self._state).reshard()
        trained = [p for p in state.parameters() if p.requires_grad and _can_sample(p)]
        if not trained:
            return None
        parameter = max(reversed(trained), key=lambda each: min(each.numel(), SAMPLE))
        if step != self._step + 1 or parameter is not self._parameter:
            self._loose, self._tracked = [], []
        part = skeleton.local(parameter)
        held = [each for each in snapshot.dense(state.tree()).values() if each.shape == part.shape]
        del self._tracked[: -2 * len(held)]
        self._tracked += map(_sample, filter(_can_sample, held))
        loose = [(each, _sample(each)) for each in _others_like(parameter, held)]
        weights = self._weights, _sample(part)
        then, present = Counter(map(_key, self._loose)), Counter(_key(now) for _, now in loose)
        come = [(each, now) for each, now in loose if present[_key(now)] > then[_key(now)]]
        gone = [each for each in self._loose if then[_key(each)] > present[_key(each)]]
        pasts = {dtype: self._pasts(gone, dtype) for dtype in {t.dtype for t, _ in come if gone}}
        found = [
            (t, now) for t, now in come if gone and _has_averaged(pasts[t.dtype], now, weights)
        ]
        self._step, self._parameter, self._weights = step, parameter, weights[1]
        self._loose = [now for _, now in loose]
        tracked = [now for each, now in found if self._is_in_the_state(each)]
        if all(any(now.equal(t.to(each.dtype).double()) for t in tracked) for each, now in found):
            return None
        return RefusalError(
            "the script keeps an average of the weights that it does not track, so a restart "
            "would lose it; give track() the model that holds it, or keep its tensors in a "
            "firstfault.torch.Counts"
        )

    def _pasts(self, gone: list[torch.Tensor], dtype: torch.dtype) -> _Pasts:
        before, tracked = torch.stack(gone), torch.stack(self._tracked or [gone[0] + inf])
        tracked = tracked.to(dtype).double()
        return _Pasts(before, tracked, _nearest(before, tracked), torch.finfo(dtype).eps)

    def _is_in_the_state(self, tensor: torch.Tensor) -> bool:
        """A `state_dict` may give it in any form."""
        before = self._state.digest()
        _negate(tensor)
        try:
            return self._state.digest() != before or bool(self._state.own.moved())
        finally:
            _negate(tensor)


def _has_averaged(pasts: _Pasts, now: torch.Tensor, weights: tuple[torch.Tensor, ...]) -> bool:
    before, moves = pasts.before, now - pasts.before
    lengths = moves.norm(dim=1)
    slack = (lengths / 10).clamp(max=ROUNDINGS * pasts.eps * float(now.norm()))
    is_towards = torch.zeros_like(lengths, dtype=torch.bool)
    for weight in weights:
        ways = weight - before
        shares = (moves * ways).sum(1) / ways.square().sum(1)
        is_part = (moves - shares[:, None] * ways).norm(dim=1) < slack
        is_towards |= is_part & (shares > 0) & (shares < 0.99)
        is_towards |= (moves - weight).norm(dim=1) < slack
    # What was a copy a step ago, or is one now, has no past of its own.
    is_no_copy = pasts.apart.minimum(_nearest(now[None], pasts.tracked)) > lengths / 100
    # Any number between two others is an average of them, and equal elements are one number.
    return bool((is_towards & is_no_copy & before.any(1)).any() and now.ne(now[0]).any())


def _nearest(rows: torch.Tensor, others: torch.Tensor) -> torch.Tensor:
    return torch.cdist(rows, others, compute_mode="donot_use_mm_for_euclid_dist").amin(1)


def _key(sample: torch.Tensor) -> bytes:
    return bytes(snapshot.readable(sample))


def _negate(tensor: torch.Tensor) -> None:
    with torch.inference_mode():  # in which the script may have made it
        tensor.data.neg_()


def _others_like(parameter: torch.Tensor, held: list[torch.Tensor]) -> list[torch.Tensor]:
    kinds, shape = {torch.Tensor, torch.nn.Parameter, type(parameter)}, parameter.shape
    found = [each for each in instances(*kinds) if not each.is_nested]
    parts = [skeleton.local(each) for each in found if each.shape == shape and _can_sample(each)]
    shape, known = skeleton.local(parameter).shape, set(map(skeleton.identity, held))
    others = {skeleton.identity(each): each for each in reversed(parts) if each.shape == shape}
    return list(islice((each for key, each in others.items() if key not in known), MOST_TENSORS))


def _can_sample(tensor: torch.Tensor) -> bool:
    part = skeleton.local(tensor)
    if not (skeleton.is_dense(part) and part.is_floating_point() and torch._C._has_storage(part)):
        return False
    is_whole = part.untyped_storage().nbytes() >= part.nbytes
    return bool(is_whole and part.numel() > 1)


def _sample(tensor: torch.Tensor) -> torch.Tensor:
    flat = tensor.detach().reshape(-1)
    return flat[:: max(len(flat) // SAMPLE, 1)].contiguous().to("cpu", torch.float64, copy=True)
