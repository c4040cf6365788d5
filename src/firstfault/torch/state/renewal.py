"""What a load renews through the script's own code, such as its `load_state_dict`.

That is the variables and attributes which the code names, and not all that an object can reach: a
schedule may refer to its trainer, and save none of it. The code is read and never run, since a
`state_dict` may be slow, or need the replica's other ranks.
"""

from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import partial
from types import CodeType, FunctionType, MethodType
from typing import Any

import torch

from firstfault.torch.state import parts
from firstfault.torch.state.parts import Kind, kind_of, parts_of

MAX_OBJECTS = 20_000  # in one survey. Those nearest to the script's variables come first
_OF_A_MODULE = "get_extra_state", "set_extra_state", "_load_from_state_dict"
_METHODS = "state_dict", "load_state_dict"
_WAYS_TO_CODE = "__func__", "__wrapped__", "fget", "fset"
# Code that has one of these may take every attribute, and name none.
_ALL = frozenset(["__dict__", "vars", "getattr", "setattr", "asdict", "dumps", "__getstate__"])
_ALL_LAYERS = frozenset(["modules", "named_modules", "children", "named_children", "apply"])


class Renewal:
    def __init__(
        self,
        shared: Iterable[object],
        own: Iterable[object],
        modules: Collection[torch.nn.Module],
        on_load: object,
    ) -> None:
        self.whole: list[object] = []  # the values that it renews, with all that they hold
        self.attributes: defaultdict[int, set[str]] = defaultdict(set)  # by their holders' `id`
        self.containers: dict[int, object] = {}  # whose items it has followed
        self.variables: set[str] = set()
        self._modules = set(map(id, modules))
        self._safe = torch.serialization.get_safe_globals()  # which a state may hold whole
        entered = (each for each in shared if self._is_entered(each))
        self.in_part = {id(each) for each in entered if _methods(type(each), _METHODS[:1])}
        holders = {id(each): each for each in (*shared, *own, *modules)}.values()
        methods = {kind: _methods(kind, _METHODS + _OF_A_MODULE) for kind in {*map(type, holders)}}
        for each in (each for each in holders if methods[type(each)]):
            self._follow(each, methods[type(each)])
        held = [each for _, each in parts_of(on_load)] if type(on_load) is partial else []
        function = getattr(on_load, "func", on_load)
        holder = function.__self__ if type(function) is MethodType else None
        self._follow(holder, [getattr(function, "__func__", function)], held)

    def _follow(self, holder: object, functions: list[Any], given: Iterable[object] = ()) -> None:
        words: set[str] = set()
        read: set[object] = set()
        # Each value, and whether the code has named it. New words may lead further into any.
        reached: dict[int, tuple[Any, bool]] = {id(each): (each, True) for each in (holder, *given)}
        todo = deque(functions)
        while todo:
            while todo:
                if (function := todo.popleft()) in read or not _is_the_scripts(function):
                    continue
                read.add(function)
                words.update(_words(function.__code__))
                for name, value in parts.named_by(function).items():
                    if type(value) is FunctionType:
                        todo.append(value)
                    elif isinstance(value, type) and parts.is_its_class(value):
                        self.attributes[id(value)].update(_words(function.__code__))
                    elif kind_of(value) is not Kind.CODE:
                        reached[id(value)] = value, True
                        self.variables.update([name] * (not self._is_entered(value)))
            self._enter(holder, reached, words)
            kinds = {type(each) for each, _ in reached.values() if self._is_entered(each)}
            todo += (f for kind in kinds for f in _methods(kind, words) if f not in read)
        self.whole += (
            each
            for each, _ in reached.values()
            if not (self._is_entered(each) or kind_of(each) is Kind.CONTAINER)
        )

    def _enter(self, holder: object, reached: dict[int, tuple[Any, bool]], words: set[str]) -> None:
        todo = deque(reached.values())
        while todo and len(reached) < MAX_OBJECTS:
            each, is_named = todo.popleft()
            found: list[tuple[Any, bool]] = []
            with suppress(Exception):  # any object may be a proxy, or be changing in a thread
                if kind_of(each) is Kind.CONTAINER:
                    self.containers[id(each)] = each
                    found = [(part, is_named) for _, part in parts_of(each)]
                elif self._is_entered(each):
                    takes_all = is_named and not _ALL.isdisjoint(words)
                    takes_all |= each is holder and not words.isdisjoint(_ways_up(type(each)))
                    takes_all &= id(each) not in self._modules or each is holder
                    for at, part in parts_of(each, with_private=True):
                        is_a_layer = id(part) in self._modules and not _ALL_LAYERS.isdisjoint(words)
                        if takes_all or at in words or not at or is_a_layer:
                            if at and not self._is_entered(part):
                                self.attributes[id(each)].add(at)
                            found.append((part, at in words))
            for part, is_named in found:
                if id(part) not in reached or is_named > reached[id(part)][1]:
                    reached[id(part)] = part, is_named
                    todo.append((part, is_named))

    def _is_entered(self, value: object) -> bool:
        """Whether the code renews only those of its attributes that it names."""
        kind: Any = type(value)
        is_plain = kind_of(value) is Kind.OBJECT and parts.is_its_class(kind)
        return id(value) in self._modules or (is_plain and kind not in self._safe)


def _methods(own: type, names: Collection[str]) -> list[Any]:
    """Those of the script's, in any of its classes."""
    members = (vars(kind)[name] for kind in own.__mro__ for name in names if name in vars(kind))
    found = (getattr(member, at, member) for member in members for at in _WAYS_TO_CODE)
    return [function for function in found if _is_the_scripts(function)]


def _ways_up(own: type) -> list[str]:
    """The words by which a method calls a library's, which cannot be read."""
    bases = (each for each in own.__mro__ if not parts.is_its_class(each))
    return ["super", *(each.__name__ for each in bases if hasattr(each, "state_dict"))]


def _is_the_scripts(function: object) -> bool:
    return type(function) is FunctionType and parts.is_the_scripts(function.__code__.co_filename)


def _words(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for each in code.co_consts:
        if type(each) is CodeType:
            yield from _words(each)
