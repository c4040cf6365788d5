"""A module's submodules, walked again only when one has come or gone.

A step asks for the parameters or buffers about twenty times, and the script may change them at any
line. Checking that every module has the same children takes a small part of the time of a walk.
"""

from collections.abc import Iterable
from itertools import chain
from operator import attrgetter, methodcaller
from typing import Any

import torch
from torch.nn import Module

_WALKS = "parameters", "named_parameters", "named_modules"


class Submodules:
    def __init__(self, root: Module) -> None:
        self._root = root
        self._walk()

    def named(self) -> dict[str, Module]:
        if not self._is_plain or list(map(id, self._held("_modules"))) != self._children:
            self._walk()
        return self._named

    def parameters(self) -> list[torch.Tensor]:
        """In PyTorch's order. One that is shared may come twice."""
        self.named()
        found = self._held("_parameters") if self._is_plain else self._root.parameters()
        return [each for each in found if each is not None]

    def _walk(self) -> None:
        self._named: dict[str, Module] = dict(self._root.named_modules())
        self._is_plain = all(
            isinstance(each._parameters, dict)
            and getattr(getattr(each, walk), "__func__", None) is getattr(Module, walk)
            for each in (self._root, *self._named.values())
            for walk in _WALKS
        )
        self._children = list(map(id, self._held("_modules"))) if self._is_plain else []

    def _held(self, kind: str) -> Iterable[Any]:
        tables = map(attrgetter(kind), self._named.values())
        return chain.from_iterable(map(methodcaller("values"), tables))
