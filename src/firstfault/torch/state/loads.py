"""Gives each tracked object a state as a plain resume would: once, and as it was built.

A `load_state_dict` may count on that. Megatron's scheduler adds the saved count to its own. But a
process here may take several states in its life, or the same one again after its opening lines.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from firstfault.torch import skeleton
from firstfault.torch.state.counts import Counts

MAX_DEPTH = 3  # of objects within a tracked one
_ASSIGNS = torch.nn.Module, Optimizer, LRScheduler, Counts  # their loads overwrite
_NUMBERS = int, float


class _Tally:
    """An attribute that a load might add to: a number, a tensor of one, or a list of them."""

    def __init__(self, owner: dict[str, Any], name: str) -> None:
        self._owner, self._name = owner, name
        self.built = self.get()

    def get(self) -> Any:
        value: Any = self._owner.get(self._name)
        if type(value) in (list, deque) and all(type(each) in _NUMBERS for each in value):
            return list(value)
        return _number(value)

    def set(self, value: Any) -> None:
        """In place, since the script may know it by another name."""
        held = self._owner[self._name]
        if isinstance(held, torch.Tensor):
            held.fill_(value)
        elif isinstance(held, list | deque):
            held.clear()
            held.extend(value)
        else:
            self._owner[self._name] = value

    @property
    def has_moved(self) -> bool:
        now = self.get()
        is_alike = now is not None and isinstance(now, list) == isinstance(self.built, list)
        return is_alike and now != self.built


class Loads:
    """Of one process. It knows objects by `id`, and a later `track` drops none."""

    def __init__(self) -> None:
        self._tallies: dict[int, list[_Tally]] = {}
        self._groups: dict[int, list[int]] = {}  # each optimizer's parameters, at its last load
        self._kept: Collection[int] = ()

    def note_built(self, objects: Sequence[Any]) -> None:
        for each in objects:
            self._tallies.setdefault(id(each), list(_tallies(each, MAX_DEPTH)))

    @contextmanager
    def keeping(self, ids: Collection[int]) -> Iterator[None]:
        """Those objects still hold the state that is loaded meanwhile."""
        self._kept = ids
        try:
            yield
        finally:
            self._kept = ()

    def load(self, each: Any, state: Any, load: Callable[[Any, Any], None]) -> None:
        groups, self._groups[id(each)] = self._groups.get(id(each)), _grouped(each)
        if id(each) in self._kept and groups == self._groups[id(each)]:
            return
        reset = list(self._reset(each))
        try:
            load(each, state)
        finally:
            missed = _differing(_numbers(each.state_dict()), _numbers(state)) if reset else set()
            for tally, before, paths in reset:
                if paths & missed and not tally.has_moved:  # so its load ignores it
                    tally.set(before)

    def _reset(self, each: Any) -> Iterator[tuple[_Tally, Any, set[str]]]:
        """Only those that its `state_dict` shows. Yields each, its value, and where it shows."""
        for tally in self._tallies.get(id(each), ()):
            if tally.has_moved:
                before, shown = tally.get(), _numbers(each.state_dict())
                tally.set(tally.built)
                if paths := _differing(shown, _numbers(each.state_dict())):
                    yield tally, before, paths
                else:
                    tally.set(before)


def _tallies(each: object, depth: int) -> Iterator[_Tally]:
    if depth and hasattr(type(each), "load_state_dict") and not isinstance(each, _ASSIGNS):
        for name, part in (parts := getattr(each, "__dict__", {})).items():
            if (tally := _Tally(parts, name)).built is not None:
                yield tally
            for inner in part if type(part) in (list, tuple) else [part]:
                yield from _tallies(inner, depth - 1)


def _number(value: Any) -> Any:
    if type(value) is torch.Tensor and value.numel() == 1 and not value.requires_grad:
        return value.item()
    return value if type(value) in _NUMBERS else None


def _numbers(state: Any) -> dict[str, str]:
    """As text, in which a NaN equals itself."""
    found = ((path, _number(leaf)) for path, leaf in skeleton.leaves(state))
    return {path: repr(number) for path, number in found if number is not None}


def _differing(one: dict[str, str], other: dict[str, str]) -> set[str]:
    return {path for path, _ in one.items() ^ other.items()}


def _grouped(each: object) -> list[int]:
    groups = getattr(each, "param_groups", ()) if isinstance(each, Optimizer) else ()
    return [id(parameter) for group in groups for parameter in group["params"]]
