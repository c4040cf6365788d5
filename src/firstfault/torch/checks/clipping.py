"""Notices a gradient that is clipped before it is averaged.

Under DDP the lines after a backward pass see the average. Here they see one replica's gradient
until `reduce()`. That makes no difference to a change that is linear and alike on all twins, such
as a division by the number of microbatches, but it does to clipping. So a few elements of a few
gradients are noted as the backward pass leaves them, and read again at `reduce()`:

- Clipping by norm scales them all, by a factor that is not the same on all twins.
- Clipping by value sets all that it changes to one magnitude, the largest that is left. It may
  change very few, so the largest elements are noted too, once the script has touched a gradient.
- Clipping by unit only shrinks elements, and one element by factors that differ between twins.

Clipping that does not bite changes nothing, so training is right until it is noticed.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import compress

import torch
from msgspec import Struct

from firstfault.torch import skeleton

PARAMETERS = 16
ELEMENTS = 64
# Any change to a very small tensor can pass for scaling, such as a sum over a replica's ranks.
FEWEST_TO_SHOW_SCALING = 4
ROUNDINGS = 4  # that may separate a scaled element from its exact value
CLEARLY = 2  # times the error of a factor
FEWEST_TO_SHOW_SHRINKING = 8  # a linear change that mixes so many elements enlarges some
SHRUNK_APART = 0.05
FIT_ERROR = ELEMENTS * torch.finfo(torch.double).eps  # of the sums that find a factor
_BITS = [1 << place for place in range(ELEMENTS)]


class Change(Struct, frozen=True, array_like=True):
    """What one rank did to its gradients, if it looks like clipping or like nothing."""

    factors: dict[int, tuple[float, float]] = {}  # by parameter, each with its relative error
    clamped: bool = False
    nonzero: dict[int, int] = {}  # by parameter, a bit for each element that its factor rests on
    # By parameter and place, the share that is left of an element, if they have shrunk unevenly.
    shrunk: dict[tuple[int, int], float] = {}


class Probes:
    def __init__(self, trusts_small_tensors: bool) -> None:
        self._trusts_small_tensors = trusts_small_tensors
        self._indices: dict[torch.Tensor, int] = {}
        self._places: dict[torch.Tensor, torch.Tensor] = {}
        self._noted: dict[torch.Tensor, torch.Tensor] = {}
        self._peaks: dict[torch.Tensor, tuple[torch.Tensor, torch.Tensor]] = {}  # places, values
        self._versions: dict[torch.Tensor, int] = {}
        self._is_touched = False
        self._attempts = 0

    def choose(self, parameters: Sequence[torch.Tensor]) -> None:
        """Before each attempt."""
        training = [index for index, each in enumerate(parameters) if each.requires_grad]
        chosen = training[:: len(training) // PARAMETERS + 1]
        self._indices, self._noted = {parameters[index]: index for index in chosen}, {}
        self._peaks, self._attempts = {}, self._attempts + 1

    def note(self, parameter: torch.Tensor) -> None:
        if parameter in self._indices and (sample := self._sample(parameter)) is not None:
            self._noted[parameter], self._versions[parameter] = sample, parameter.grad._version
            # No version shows a change through `.data`, so ever rarer attempts look all the same.
            if self._is_touched or self._attempts.bit_count() == 1:
                self._peaks[parameter] = _peaks_of(skeleton.local(parameter.grad).detach())

    def note_the_rest(self) -> None:
        for parameter in self._indices.keys() - self._noted.keys():
            self.note(parameter)

    def change(self) -> Change:
        factors: dict[int, tuple[float, float]] | None = {}
        changed, nonzero = [], {}
        now = {each: after for each in self._noted if (after := self._sample(each)) is not None}
        values = _on_host([*map(self._noted.__getitem__, now), *now.values()])
        for parameter, pair in zip(now, zip(values, values[len(now) :], strict=False), strict=True):
            (before, after), epsilon = pair, torch.finfo(self._noted[parameter].dtype).eps
            self._is_touched |= parameter.grad._version != self._versions[parameter]
            if (listed := before.tolist()) == after.tolist():
                factor = (1.0, ROUNDINGS * epsilon / _spread(listed)) if any(listed) else None
            elif before.isfinite().all() and after.isfinite().all():
                changed.append(pair)
                if (factor := _factor(*pair, epsilon)) is None:
                    factors = None
            else:
                continue
            shows = self._trusts_small_tensors or len(listed) >= FEWEST_TO_SHOW_SCALING
            if factors is not None and factor is not None and shows:
                factors[self._indices[parameter]] = factor
                nonzero[self._indices[parameter]] = sum(compress(_BITS, listed))
        peaks = {key: pair for each in self._peaks for key, pair in self._changed(each).items()}
        pairs = (
            [tuple(torch.tensor([*peaks.values()], dtype=torch.double, device="cpu").T)]
            if peaks
            else []
        )
        is_clamped = any(each and _is_clamped(each) for each in (changed, pairs))
        return Change(factors or {}, is_clamped, nonzero, _shrunk(peaks))

    def _changed(self, parameter: torch.Tensor) -> dict[tuple[int, int], tuple[float, float]]:
        """Its fixed and its largest elements, before and after, unless those were only scaled."""
        if (fixed := self._sample(parameter)) is None:
            return {}
        places, values = self._peaks[parameter]
        before = torch.cat([self._noted[parameter], values]).cpu().double()
        after = (
            torch.cat([fixed, skeleton.local(parameter.grad).detach().take(places)]).cpu().double()
        )
        if before.equal(after) or not (before.isfinite().all() and after.isfinite().all()):
            return {}
        if _factor(before, after, torch.finfo(fixed.dtype).eps):
            return {}
        index, places = self._indices[parameter], torch.cat([self._places[parameter], places])
        each = zip(places.tolist(), before.tolist(), after.tolist(), strict=True)
        return {(index, place): (was, now) for place, was, now in each}

    def _sample(self, parameter: torch.Tensor) -> torch.Tensor | None:
        gradient = None if parameter.grad is None else skeleton.local(parameter.grad)
        if gradient is None or not (
            skeleton.is_dense(gradient) and gradient.is_floating_point() and gradient.numel()
        ):
            return None
        if parameter not in self._places:
            count = gradient.numel()
            places = torch.arange(min(count, ELEMENTS), device=gradient.device)
            self._places[parameter] = places * count // len(places)
        return gradient.detach().take(self._places[parameter])


def shows_clipping(changes: Sequence[Change]) -> bool:
    if len(changes) < 2:
        return False
    if any(_are_shrunk_apart(changes[0], each) for each in changes[1:]):
        return True
    first = changes[0].factors
    return any(change.clamped for change in changes) or any(
        abs(factor - first[index][0])
        > CLEARLY * max(error, first[index][1]) * max(abs(factor), abs(first[index][0]))
        for change in changes
        for index, (factor, error) in change.factors.items()
        if index in first and factor and first[index][0]  # a loop may zero a bad gradient
        if change.nonzero[index] & changes[0].nonzero[index]  # or it may scale some rows alone
    )


def _are_shrunk_apart(one: Change, other: Change) -> bool:
    pairs = ((one.shrunk[at], other.shrunk[at]) for at in one.shrunk.keys() & other.shrunk.keys())
    return any(abs(a - b) > SHRUNK_APART * max(a, b) for a, b in pairs)


def _shrunk(pairs: dict[tuple[int, int], tuple[float, float]]) -> dict[tuple[int, int], float]:
    """A loop may zero a bad element, and the least ones lose most of their bits."""
    if any(abs(now) > abs(was) or now * was < 0 for was, now in pairs.values()):
        return {}
    least = torch.finfo(torch.half).tiny
    shares = {key: now / was for key, (was, now) in pairs.items() if abs(now) > least}
    return shares if sum(each < 1 for each in shares.values()) >= FEWEST_TO_SHOW_SHRINKING else {}


def _on_host(samples: Sequence[torch.Tensor]) -> Sequence[torch.Tensor]:
    """In double precision. It waits once for a device, and not once for each."""
    if not samples:
        return []
    together = torch.cat([each.to(samples[0].device, torch.double) for each in samples])
    pieces: Sequence[torch.Tensor] = together.cpu().split([each.numel() for each in samples])
    return pieces


def _peaks_of(gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """The places and values of its largest elements, but for a few at its end."""
    flat = gradient.reshape(-1)
    width = min(len(flat), ELEMENTS)
    rows = flat[: len(flat) // width * width].view(-1, width)
    tops = torch.maximum(rows.amax(1), -rows.amin(1)).topk(min(len(rows), 4)).indices
    places = (tops[:, None] * width + torch.arange(width, device=flat.device)).flatten()
    return places, flat[places]


def _factor(
    before: torch.Tensor, after: torch.Tensor, epsilon: float
) -> tuple[float, float] | None:
    """With its relative error."""
    factor = (before @ after / (before @ before)).item()
    rest, size = (after - factor * before).norm().item(), after.norm().item()
    if not rest <= ROUNDINGS * epsilon * size:
        return None
    error = ROUNDINGS * max(epsilon, rest / size if size else 0.0) / _spread(before.tolist())
    return factor, error + FIT_ERROR


def _spread(values: Sequence[float]) -> float:
    """By how much a fit shrinks the error of rounding, which differs from value to value."""
    sizes = Counter(map(abs, values))
    peak = max(sizes) or math.nan
    weights = [count * (size / peak) ** 2 for size, count in sizes.items()]
    return sum(weights) / math.hypot(*weights)


def _is_clamped(changed: list[tuple[torch.Tensor, torch.Tensor]]) -> bool:
    before, after = (torch.cat(side).abs() for side in zip(*changed, strict=True))
    cut, limit = before != after, after.max()
    is_plain = len(before[cut].unique()) > 1  # one magnitude that shrinks may just have been scaled
    return bool(limit and is_plain and (after[cut] == limit).all() and (before[cut] > limit).all())
