"""Plain attributes of the tracked modules that have changed since the script came to its loops.

No `state_dict` holds them. Most are caches that each forward pass renews, as the `weight` that
`torch.nn.utils.prune` keeps. But a process may come to a loop's end with no pass on the job's
weights, and the lines after the loop may read them. So a checkpoint holds its first writer's, and
so does a twin's copy at a loop's end. They are never compared, since twins' may differ.

An attribute may instead mark work that a module does once, and that a new process has yet to do.
So once any module has changed a flag, its hooks or anything that cannot be copied, only floats and
tensors are taken, each in place of one like it. So it is too where replicas may differ by design.
"""

import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from typing import Any, NamedTuple

import numpy
import torch
from torch.nn import Module

from firstfault.torch import skeleton
from firstfault.torch.state import digests, given

MAX_LEAVES = 10_000  # in one attribute. More are a vocabulary or a data set
MAX_HASHED_BYTES = 1 << 20  # a larger tensor is known by its version, which `.data` does not change
_PYTORCHS = frozenset(vars(Module()))
_SCALARS = bool, int, float, complex, str, bytes, type(None), torch.dtype
_CONTAINERS = list, tuple, dict, torch.Size
_REST = ""  # in place of a name, for what PyTorch itself keeps in a module

Saved = tuple[Any, ...]  # a `_Change`, as plain data


class _Change(NamedTuple):
    path: str  # of its module
    name: str
    value: Any
    is_held: bool  # it is still the object that it first was, which may have other names
    must_fit: bool = False  # it replaces only a float, or a tensor of its shape


class _Seen:
    """Enough of a value to tell whether it has changed. It keeps no tensor alive."""

    def __init__(self, value: Any) -> None:
        self.marks = [(path, _mark(leaf)) for path, leaf in _leaves(value)]
        self.shape = value.shape if _is_array(value) else None
        self.get = weakref.ref(value) if _is_array(value) else lambda: None
        self.address = id(value) if type(value) in (list, dict) else None

    def is_(self, value: Any) -> bool:
        return id(value) == self.address or (value is not None and self.get() is value)


class Attributes:
    def __init__(
        self, modules: Callable[[], dict[str, Module]], own_has_moved: Callable[[], object]
    ) -> None:
        self._modules, self._own_has_moved = modules, own_has_moved
        self._first = weakref.WeakKeyDictionary[Module, dict[str, _Seen]]()
        self._loaded: list[_Change] = []
        self._ever_loaded: dict[tuple[str, str], bool] = {}  # with `is_held`

    def note_first(self) -> None:
        """Wherever the script comes to a loop, or to its phases."""
        for module in self._modules().values():
            if module not in self._first:
                self._first[module] = {name: _Seen(each) for name, each in _values(module).items()}

    def changes(self, state: Iterable[torch.Tensor], are_twins_alike: bool) -> list[Saved]:
        """A view of that state is left out, since it must stay one."""
        memory, changed = {_storage(each) for each in state} - {0}, list(self._changed())
        plain = [each for each in changed if each.name != _REST and _can_copy(each.value, memory)]
        if are_twins_alike and len(plain) == len(changed):
            return list(map(tuple, plain))
        kept = (each for each in plain if _kind(each.value) is not None)
        return [tuple(each._replace(must_fit=True)) for each in kept]

    def _changed(self) -> Iterator[_Change]:
        for path, module in self._modules().items():
            first = self._first.get(module, {})
            for name, value in _values(module).items() if first else ():
                was, was_held = first.get(name), self._ever_loaded.get((path, name))
                if was is None or was_held is not None or was.marks != _Seen(value).marks:
                    is_held = was is not None and was.is_(value) and was_held is not False
                    yield _Change(path, name, value, is_held)

    def load(self, saved: Iterable[Saved]) -> None:
        """They wait for `restore`."""
        self._loaded = [_Change(*each) for each in saved]
        self._ever_loaded |= {(each.path, each.name): each.is_held for each in self._loaded}

    def forget(self) -> None:
        """The script has gone on from what was loaded."""
        self._loaded = []

    def restore(self, overwrites: bool = True) -> None:
        """Unless it `overwrites`, what the script has set on its way here stands."""
        modules = self._modules() if self._loaded and not self._own_has_moved() else {}
        for each in (each for each in self._loaded if each.path in modules):
            module, name = modules[each.path], each.name
            values, was = vars(module), self._first.get(module, {}).get(name)
            if name in module._parameters or name in module._buffers:
                continue
            if each.must_fit and _kind(values.get(name)) != _kind(each.value):
                continue
            if overwrites or name not in values or (was and was.marks == _Seen(values[name]).marks):
                self._set(values, each)

    def _set(self, values: dict[str, Any], change: _Change) -> None:
        """One that an object in `own=` reads is this replica's."""
        name, before, value = change.name, values.get(change.name), _copied(change.value)
        is_held = change.is_held and _can_copy(before, ())
        kept = _copied(before) if is_held else before
        values[name] = given.filled(before, value) if is_held else value
        if self._own_has_moved():
            values[name] = given.filled(before, kept) if is_held else before


def _values(module: Module) -> dict[str, Any]:
    values, buffers = vars(module), module._buffers
    hooks = [len(each) for name, each in values.items() if name in _PYTORCHS and "hooks" in name]
    unsaved = (buffers[n] for n in sorted(module._non_persistent_buffers_set) if n in buffers)
    shapes = [skeleton.is_dense(each) and each.shape for each in unsaved]
    rest = repr((module.training, len(module._modules), hooks, shapes))
    return {name: each for name, each in values.items() if name not in _PYTORCHS} | {_REST: rest}


def _copied(value: Any) -> Any:
    bones, tensors = skeleton.split(value)
    return skeleton.rebuild(bones, [each.clone() for each in tensors])


def _leaves(value: Any) -> list[tuple[Any, Any]]:
    """With their keys, breadth first. One more than the most shows that there are too many."""
    found: list[tuple[Any, Any]] = [(None, value)]
    for _, each in found:
        if type(each) in _CONTAINERS:
            items = each.items() if type(each) is dict else enumerate(each)
            found.extend(islice(items, MAX_LEAVES + 1 - len(found)))
    return [(key if type(key) in _SCALARS else _Unknown, each) for key, each in found]


class _Unknown:
    """In place of a key that is no scalar."""


def _mark(leaf: Any) -> object:
    if type(leaf) in _CONTAINERS:
        return len(leaf)
    if _is_scalar(leaf):
        return type(leaf), leaf
    if not _is_array(leaf):
        return id(leaf)
    if leaf.nbytes <= MAX_HASHED_BYTES:
        return digests.of_tree([leaf])
    is_counted = isinstance(leaf, torch.Tensor) and not leaf.is_inference()
    # Python gives the same reference for as long as the object lives, and no other takes its place.
    return id(reference := weakref.ref(leaf)), reference, leaf._version if is_counted else 0


def _can_copy(value: Any, memory: Collection[int]) -> bool:
    leaves = _leaves(value)
    if (
        type(value) in (bool, str)
        or len(leaves) > MAX_LEAVES
        or any(k is _Unknown for k, _ in leaves)
    ):
        return False
    rest = (leaf for _, leaf in leaves if not (type(leaf) in _CONTAINERS or _is_scalar(leaf)))
    return all(_is_array(each) and _storage(each) not in memory for each in rest)


def _kind(value: Any) -> object:
    if _is_array(value):
        return type(value), value.shape
    return float if issubclass(type(value), float) else None


def _is_scalar(value: Any) -> bool:
    return type(value) in _SCALARS or issubclass(type(value), numpy.number)


def _is_array(value: Any) -> bool:
    """One whose bytes can be read. FSDP frees those of its views, and `vmap` hides them."""
    if type(value) is numpy.ndarray:
        return not value.dtype.hasobject
    is_dense = type(value) is torch.Tensor and skeleton.is_dense(value) and not value.is_nested
    return is_dense and bool(_storage(value) or not value.numel())


def _storage(array: Any) -> int:
    """Its address, or 0 if it has none."""
    if not isinstance(array, torch.Tensor):
        return id(array)
    with suppress(RuntimeError):
        return int(array.untyped_storage().data_ptr())
    return 0
