"""What a source holds that may decide its order, though no `state_dict` need record it.

That is its generators, its epoch and other counts, and any sequence that it shuffles in place. Each
is named by its path of attributes from the source.
"""

import random
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy
import torch
from torch.utils.data.dataloader import _BaseDataLoaderIter

from firstfault.torch import skeleton
from firstfault.torch.state import draws, trails
from firstfault.torch.state.counts import Counts

MAX_PARTS = 64
MAX_IN_A_LIST = 16  # of transforms, stages or data sets. A longer one holds samples
HEAD = 32  # elements, by which a sequence's order is known
_EPOCHS = "epoch", "current_epoch", "cur_epoch"
_NO_PARTS = type, ModuleType, FunctionType, torch.Tensor, torch.nn.Module, _BaseDataLoaderIter


class Ordering:
    def __init__(self, source: object) -> None:
        self.generators: dict[str, Any] = {}
        found, seen = [("", source)], {id(source)}
        for path, part in found:
            for name, value in (*_within(part), *_named_by_its_code(part)):
                if id(value) in seen or len(seen) >= MAX_PARTS:
                    continue
                if isinstance(value, draws.GENERATORS):
                    if not isinstance(value, random.SystemRandom):
                        self.generators[f"{path}.{name}"] = value
                elif _is_a_part(value):
                    found.append((f"{path}.{name}", value))
                else:
                    continue
                seen.add(id(value))
        self.parts: dict[str, Any] = dict(found)

    def states(self) -> dict[str, Any]:
        return {path: draws.state_of(each) for path, each in self.generators.items()}

    def set_states(self, states: dict[str, Any]) -> None:
        for path in states.keys() & self.generators.keys():
            draws.set_state(self.generators[path], states[path])

    def settings(self) -> dict[str, Any]:
        return {path: v for path, v in self._values() if type(v) in (int, float, bool, str)}

    def counts(self) -> dict[str, int]:
        """With each epoch that a property shows, as a Hugging Face stream's does."""
        shown = {f"{path}.epoch": _shown_epoch(part) for path, part in self.parts.items()}
        return {path: v for path, v in (*shown.items(), *self._values()) if type(v) is int}

    def set_counts(self, counts: dict[str, int]) -> None:
        now = self.counts()
        for path, count in counts.items():
            if now.get(path, count) != count:
                holder, _, name = path.rpartition(".")
                part = self.parts[holder]
                vars(part).update({name: count}) if name in vars(part) else part.set_epoch(count)

    def orders(self) -> dict[tuple[str, int], bytes]:
        """Of each sequence, with its length."""
        inner = [(f"{at}.{name}", v) for at, p in self.parts.items() for name, v in _within(p)]
        return _orders_of(self._values() + inner)

    def named_orders(self, on_pass: object) -> dict[tuple[str, int], bytes]:
        """Likewise, of those that only its code or that function names."""
        members = (each for part in self.parts.values() for each in _members_of(part))
        return _orders_of(_named_by([on_pass, *members]))

    def reached(self, on_pass: object) -> list[object]:
        members = (each for part in self.parts.values() for each in _members_of(part))
        return [*self.parts.values(), *(each for _, each in _named_by([on_pass, *members]))]

    def _values(self) -> list[tuple[str, Any]]:
        return [("", self.parts[""])] + [
            (f"{path}.{name}", value)
            for path, part in self.parts.items()
            for name, value in list(getattr(part, "__dict__", {}).items())
        ]


def epochs_in(counts: dict[str, int]) -> dict[str, int]:
    return {path: n for path, n in counts.items() if path.rpartition(".")[2].strip("_") in _EPOCHS}


def _within(part: object) -> list[tuple[str, Any]]:
    found = []
    for name, value in list(getattr(part, "__dict__", {}).items()):
        if type(value) not in (list, tuple, dict):
            found.append((name, value))
        elif len(value) <= MAX_IN_A_LIST:
            items = list(value.values() if type(value) is dict else value)
            found += [(f"{name}[{index}]", each) for index, each in enumerate(items)]
    return found


def _members_of(part: object) -> list[object]:
    return [*vars(type(part)).values(), *getattr(part, "__dict__", {}).values()]


def _named_by_its_code(part: object) -> list[tuple[str, Any]]:
    """The generators that its methods and functions name."""
    named = _named_by(_members_of(part))
    own = ((name, each) for name, each in named if each is not torch.default_generator)
    return [(name, each) for name, each in own if isinstance(each, draws.GENERATORS)]


def _named_by(members: list[object]) -> list[tuple[str, Any]]:
    """What the functions among these have as globals, or in their closures."""
    found: dict[str, Any] = {}
    for function in (each for each in members if type(each) is FunctionType):
        code = function.__code__
        for inner in (code, *(each for each in code.co_consts if type(each) is CodeType)):
            found |= {name: function.__globals__.get(name) for name in inner.co_names}
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # it has no value yet
                found[name] = cell.cell_contents
    return [(f"<{name}>", each) for name, each in found.items()]


def _is_a_part(value: object) -> bool:
    kind = type(value)
    is_ours = str(kind.__module__).startswith("firstfault.") and kind is not Counts
    return bool(kind.__dictoffset__) and not (is_ours or issubclass(kind, _NO_PARTS))


def _shown_epoch(part: Any) -> object:
    is_shown = hasattr(type(part), "set_epoch") and hasattr(type(part), "epoch")
    return part.epoch if is_shown and hasattr(part, "__dict__") else None


def _is_a_sequence(value: Any) -> bool:
    is_an_array = type(value) is numpy.ndarray or skeleton.is_dense(value)
    return type(value) is list or (is_an_array and value.ndim > 0)


def _orders_of(values: list[tuple[str, Any]]) -> dict[tuple[str, int], bytes]:
    return {(at, len(each)): _order_of(each[:HEAD]) for at, each in values if _is_a_sequence(each)}


def _order_of(head: Any) -> bytes:
    if type(head) is list:
        head = [each if type(each) in (int, str) else id(each) for each in head]
    return trails.of_all(head)
