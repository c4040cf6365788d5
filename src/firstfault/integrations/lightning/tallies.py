"""The states of a module's torchmetrics, made into what DDP's ranks would have between them.

A state that is a sum has a *base*, which all replicas hold alike. What each has added since is
summed with the next step's gradients. Until then, and for any other state, `compute` meets the
twins for their parts, as under DDP. An evaluation that each replica does whole needs neither.
"""

import copy
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, wraps
from itertools import chain
from typing import Any
from weakref import WeakValueDictionary

import torch
from lightning.fabric.utilities.apply_func import move_data_to_device
from torchmetrics import Metric
from torchmetrics.utilities.data import dim_zero_sum

from firstfault.integrations import world

Gather = Callable[[str, Any], list[Any]]  # given a metric's name and this replica's part

_TALLIES: "WeakValueDictionary[int, _Tally]" = WeakValueDictionary()  # by their metrics' ids


class _Tally:
    def __init__(self, name: str, metric: Any, gather: Gather) -> None:
        self._name, self.metric, self._gather = name, metric, gather
        self.sums = [each for each in metric._defaults if _is_a_sum(metric, each)]
        self.rest = [each for each in metric._defaults if each not in self.sums]
        self.base = self.now()
        self.gains = self.now()  # in this attempt
        self.shared = metric._update_count  # of its updates, those that need no twin's part
        self.was_reset = False  # in this step
        self.apart: list[torch.Tensor] | None = None  # its own part, during a whole evaluation
        self.was_own = False  # as that began
        _TALLIES[id(metric)] = self

    def now(self) -> list[torch.Tensor]:
        return [getattr(self.metric, name).detach().clone() for name in self.sums]

    def put(self, totals: list[torch.Tensor]) -> None:
        for name, total in zip(self.sums, totals, strict=True):
            setattr(self.metric, name, total.to(self.metric.device, copy=True))
            self.metric._computed = None

    def own(self) -> list[torch.Tensor]:
        if self.apart is not None:
            return self.apart
        return [now - base.to(now.device) for now, base in zip(self.now(), self.base, strict=True)]

    @property
    def has_its_own(self) -> bool:
        return self.was_own if self.apart is not None else self.metric._update_count != self.shared

    def note_reset(self) -> None:
        self.base, self.shared, self.was_reset, self.was_own = self.now(), 0, True, False
        if self.apart is not None:
            self.apart = list(map(torch.zeros_like, self.base))

    def sync(self) -> None:
        """torchmetrics puts the states back afterwards."""
        metric, own = self.metric, self.own()
        part = [own, [getattr(metric, name) for name in self.rest]]
        parts = self._gather(self._name, move_data_to_device(part, torch.device("cpu")))
        sums, rests = zip(*move_data_to_device(parts, metric.device), strict=True)
        for name, mine, theirs in zip(self.sums, own, zip(*sums, strict=True), strict=True):
            setattr(metric, name, getattr(metric, name) - mine + sum(theirs))
        for name, theirs in zip(self.rest, zip(*rests, strict=True), strict=True):
            is_a_list, reduce = isinstance(theirs[0], list), metric._reductions[name]
            found: Any = list(chain(*theirs)) if is_a_list else torch.stack(theirs)
            setattr(metric, name, reduce(found) if reduce and len(found) else found)


class Tallies:
    def __init__(self, module: torch.nn.Module, gather: Gather) -> None:
        _install()
        metrics = ((n, each) for n, each in module.named_modules() if isinstance(each, Metric))
        self._all = [_Tally(name, each, gather) for name, each in metrics if each._defaults]
        self.gains = [gain for each in self._all for gain in each.gains]
        self._at_top, self._is_open = self._sums(), False  # a step that is not yet decided

    # As state.

    def totals(self) -> list[torch.Tensor]:
        """What a process has by itself is lost with it."""
        found = (base for _, base in self._at_top) if self._is_open else (e.base for e in self._all)
        return [each.clone() for base in found for each in base]

    def load(self, totals: list[torch.Tensor]) -> None:
        left = iter(totals)
        for each in self._all:
            each.base = [next(left, own) for own in each.base]
            each.put(each.base)
        self._at_top = self._sums()

    # In a step.

    def begin_step(self) -> None:
        self._at_top, self._is_open = self._sums(), True
        for each in self._all:
            each.was_reset = False
            for gain, now in zip(each.gains, each.now(), strict=True):
                gain.resize_(now.shape)

    def undo(self) -> None:
        self._put(self._at_top)

    def note_gains(self) -> None:
        self._grow()
        for each in self._all:
            for gain, own in zip(each.gains, each.own(), strict=True):
                gain.copy_(own)

    def decided(self) -> None:
        self._is_open = False
        for each, (_, base) in zip(self._all, self._at_top, strict=True):
            if each.was_reset:
                base = [each.metric._defaults[name] for name in each.sums]
            each.base = [
                gain + was.to(gain.device) for gain, was in zip(each.gains, base, strict=True)
            ]
            each.put(each.base)
            if not each.rest:
                each.shared = each.metric._update_count

    @contextmanager
    def idling(self) -> Iterator[None]:
        """For a pass whose batch is another replica's."""
        sums, rest = self._sums(), self.the_rest()
        yield
        self._grow()
        self._put(sums)
        for metric, name, value in rest:
            setattr(metric, name, value)

    def the_rest(self) -> list[tuple[Any, str, Any]]:
        """For `setattr`. These are to count only the passes that Lightning runs itself."""
        found = ((e.metric, name, getattr(e.metric, name)) for e in self._all for name in e.rest)
        return [(m, n, v.clone() if torch.is_tensor(v) else copy.copy(v)) for m, n, v in found]

    def _grow(self) -> None:
        """A sum may begin as a scalar, and take its shape from its first batch."""
        for each in self._all:
            for gain, name in zip(each.gains, each.sums, strict=True):
                gain.resize_(torch.broadcast_shapes(gain.shape, getattr(each.metric, name).shape))

    def _sums(self) -> list[tuple[list[torch.Tensor], list[torch.Tensor]]]:
        return [(each.now(), each.base) for each in self._all]

    def _put(self, sums: list[tuple[list[torch.Tensor], list[torch.Tensor]]]) -> None:
        for each, (now, base) in zip(self._all, sums, strict=True):
            each.put(now)
            each.base = base

    # In an evaluation that each replica does whole.

    def begin_evaluation(self) -> None:
        for each in self._all:
            each.was_own, each.apart = each.has_its_own, each.own()

    def end_evaluation(self) -> None:
        for each in (each for each in self._all if each.apart is not None):
            each.base = list(map(torch.sub, each.now(), each.own()))
            each.shared, each.apart = -1 if each.was_own else each.metric._update_count, None


@cache
def _install() -> None:
    """On the class, since a module may be copied or pickled with its metrics."""
    plain_reset, plain_sync = Metric.reset, Metric._sync_dist

    @wraps(plain_reset)
    def reset(metric: Any) -> None:
        plain_reset(metric)
        if (tally := _TALLIES.get(id(metric))) and not _is_within_forward():
            tally.note_reset()

    def sync(metric: Any, *arguments: Any, **options: Any) -> None:
        tally = _TALLIES.get(id(metric))
        if tally and tally.has_its_own and world.job().dp > 1 and not _is_within_forward():
            tally.sync()
        else:
            plain_sync(metric, *arguments, **options)

    Metric.reset, Metric._sync_dist = reset, sync


def _is_within_forward() -> bool:
    """Which resets a metric for a moment, to give one batch's value."""
    frame: Any = sys._getframe(1)
    while frame and not frame.f_code.co_name.endswith("_state_update"):
        frame = frame.f_back
    return frame is not None


def _is_a_sum(metric: Any, name: str) -> bool:
    return metric._reductions[name] is dim_zero_sum and torch.is_tensor(getattr(metric, name))
