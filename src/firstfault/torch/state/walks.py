"""The modules and parameters under some roots, listed as PyTorch would list them at this moment.

A script may add, remove or replace one at any line, and by ways that no hook hears of. So a walk is
never taken on trust: each use first checks that every module holds what it held. That runs no
Python for each module, and is many times faster than a walk (journal/one-walk.md).
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import chain, compress
from operator import attrgetter, is_, methodcaller
from typing import Any, NamedTuple

import torch
from torch.nn import Module

_OF_A_ROOT = "modules", "parameters", "named_parameters", "_named_members"


class Found(NamedTuple):
    name: str  # its root's place, and its name under that
    path: tuple[Module, ...]  # from the root down to itself


class Walk:
    def __init__(self, roots: Sequence[Module]) -> None:
        self._roots = roots
        self._found: list[Found] = []
        self._modules: list[Module] = []
        self._children: tuple[list[object], list[Any]] | None = None  # None forces a walk

    def with_buffers(self) -> list[Found]:
        held = map(attrgetter("_buffers"), self.modules())
        return list(compress(self._found, held))

    def modules(self) -> Sequence[Module]:
        names, children = _children(self._modules)
        then = self._children
        if then is None or names != then[0] or not are_same(children, then[1]):
            self._walk()
        return self._modules

    def parameters(self) -> list[torch.Tensor | None]:
        """A shared one may come more than once, and an absent one as None."""
        modules = self.modules()
        if self._children and all(_is_plain(r, name) for r in self._roots for name in _OF_A_ROOT):
            return _values(map(attrgetter("_parameters"), modules))
        return [each for root in self._roots for each in root.parameters()]

    def of_kind(self, kind: type) -> list[Any]:
        modules = self.modules()
        kinds = {each for each in set(map(type, modules)) if issubclass(each, kind)}
        return [each for each in modules if type(each) in kinds] if kinds else []

    def _walk(self) -> None:
        found = []
        for place, root in enumerate(self._roots):
            paths: dict[str, tuple[Module, ...]] = {}
            for prefix, module in root.named_modules():
                paths[prefix] = (*paths.get(prefix.rpartition(".")[0], ()), module)
                found.append(Found(f"{place}.{prefix}", paths[prefix]))
        modules = [each.path[-1] for each in found]
        is_plain = all(_is_plain(each, "named_modules") for each in (*self._roots, *modules))
        self._found, self._modules = found, modules
        self._children = _children(modules) if is_plain else None


class Derived:
    """A list that is worked out from another, and again only when that holds other objects."""

    def __init__(self, derive: Callable[[list[Any]], list[Any]]) -> None:
        self._derive = derive
        self._known: tuple[list[Any], list[Any]] = [], []

    def of(self, source: list[Any]) -> list[Any]:
        if not are_same(source, self._known[0]):
            self._known = source, self._derive(source)
        return list(self._known[1])


def are_same(one: Sequence[object], other: Sequence[object]) -> bool:
    return len(one) == len(other) and all(map(is_, one, other))


def _children(modules: Sequence[Module]) -> tuple[list[object], list[Any]]:
    """How many each has, with their names, and the children themselves."""
    held = list(map(attrgetter("_modules"), modules))
    names = chain.from_iterable(map(methodcaller("keys"), filter(None, held)))
    return [*map(len, held), *names], _values(held)


def _values(held: Iterable[Any]) -> list[Any]:
    """TorchScript's are no dicts."""
    return list(chain.from_iterable(map(methodcaller("values"), filter(None, held))))


def _is_plain(module: Module, method: str) -> bool:
    """A module that lists its parts in a way of its own is asked each time."""
    return getattr(getattr(module, method), "__func__", None) is getattr(Module, method)
