"""What a source holds that may decide its order, though no `state_dict` need record it.

That is its generators, its epoch and other counts, and any sequence that it shuffles in place. Its
*settings* are the numbers, strings and heads of sequences that it holds, or that its code reads.
Each is named by its path of attributes from the source.
"""

import random
from collections.abc import Collection
from contextlib import suppress
from itertools import islice
from types import FunctionType, ModuleType
from typing import Any

import numpy
import torch
from torch.utils.data.dataloader import _BaseDataLoaderIter

from firstfault.torch import skeleton
from firstfault.torch.state import draws, parts, trails
from firstfault.torch.state.counts import Counts

MAX_PARTS = 64
MAX_IN_A_LIST = 16  # of transforms, stages or data sets. A longer one holds samples
HEAD = 32  # elements, by which a sequence's order is known
FEW = 8  # likewise, as a setting
_PLAIN = int, float, bool, str, type(None)
_EPOCHS = "epoch", "current_epoch", "cur_epoch"
_NO_PARTS = type, ModuleType, FunctionType, torch.Tensor, torch.nn.Module, _BaseDataLoaderIter


class Ordering:
    def __init__(self, source: object, on_pass: object = None) -> None:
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
        members = (each for part in self.parts.values() for each in _members_of(part))
        functions = (each for each in (on_pass, *members) if type(each) is FunctionType)
        own = (each for each in functions if parts.is_the_scripts(each.__code__.co_filename))
        self._variables = {
            f".<{name}>": get for each in own for name, get in parts.read_by(each).items()
        }

    def states(self) -> dict[str, Any]:
        return {path: draws.state_of(each) for path, each in self.generators.items()}

    def set_states(self, states: dict[str, Any]) -> None:
        for path in states.keys() & self.generators.keys():
            draws.set_state(self.generators[path], states[path])

    def settings(self) -> dict[str, Any]:
        kinds: list[tuple[str, Any]] = [(path, type(each)) for path, each in self.parts.items()]
        own = ((path, kind) for path, kind in kinds if parts.is_its_class(kind))
        members = ((path, *each) for path, kind in own for each in vars(kind).items())
        # Python adds a class's `__annotations__` when it is first asked for them.
        shared = [(f"{path}.{name}", v) for path, name, v in members if not name.startswith("__")]
        values = *shared, *self._values(), *self.variables().items()
        return {path: mark for path, v in values if (mark := _as_a_setting(v)) is not None}

    def variables(self) -> dict[str, object]:
        return {path: get() for path, get in self._variables.items()}

    def is_restored(self, path: str, tracked: Collection[object]) -> bool:
        """By the stream, by a load, or by the library that keeps it private."""
        holder, _, name = path.rpartition(".")
        kind: Any = type(part := self.parts.get(holder))
        is_private = name.startswith("_") and not parts.is_its_class(kind)
        is_tracked = kind is Counts or any(part is each for each in tracked)
        return is_private or is_tracked or bool(epochs_in({path: 0}))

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

    def named_orders(self) -> dict[tuple[str, int], bytes]:
        """Likewise, of those that only its code names."""
        return _orders_of([*self.variables().items()])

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
    functions = (each for each in _members_of(part) if type(each) is FunctionType)
    named = {name: get() for each in functions for name, get in parts.read_by(each).items()}
    own = ((name, each) for name, each in named.items() if each is not torch.default_generator)
    return [(f"<{name}>", each) for name, each in own if isinstance(each, draws.GENERATORS)]


def _as_a_setting(value: Any) -> object:
    """It is worked out twice for each item, so a sequence is known by its size and its head."""
    if (kind := type(value)) in _PLAIN:
        return ascii(value)
    if kind in (list, tuple, dict):
        head = islice(value.values() if kind is dict else value, FEW)
        return len(value), ascii([each for each in head if type(each) in _PLAIN])
    if (
        (kind is numpy.ndarray or (kind is torch.Tensor and value.is_cpu))
        and value.ndim
        and all(value.shape)
    ):
        with suppress(RuntimeError):  # it is sparse
            return len(value), ascii(value[(slice(FEW), *[0] * (value.ndim - 1))].tolist())
    return None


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
