"""Finds the hand-written schedulers that a script does not track, and their numbers.

One is an object that holds a tracked optimizer, or its groups. If it also holds a model, it may
be a trainer, with numbers that are its replica's own. So only those count that it sets rates from.
"""

import copy
import dis
import gc
import math
from collections import deque
from collections.abc import Sequence
from functools import cache
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any

import numpy
import torch
from torch.optim import Optimizer
from torch.utils.data import DataLoader

NO_SCHEDULERS = type, ModuleType, FunctionType, torch.nn.Module
MAX_NUMBERS = 1024  # in one attribute, as a rate for each group
_HEAP_TYPE = 1 << 9  # a class that is written in Python has this flag


def find(optimizers: Sequence[Optimizer]) -> list[object]:
    """Python may keep an object's attributes in the object itself, or in a dict."""
    level = [part for each in optimizers for part in _handles(each)]
    found = []
    for _ in range(3):  # an attribute, a list of optimizers, and the dict that holds that
        holders = gc.get_referrers(*level) if level else []
        found += [each for each in holders if _is_one(each, optimizers)]
        level = [each for each in holders if type(each) in (dict, list, tuple)]
    holders.clear()  # or it would keep a scheduler alive that the script drops
    return list({id(each): each for each in found}.values())


def places(scheduler: object, optimizers: Sequence[Optimizer]) -> list[int]:
    """Of the optimizers that it holds."""
    values = list(_attributes(scheduler).values())
    lists = (each for each in values if type(each) in (list, tuple) and len(each) <= MAX_NUMBERS)
    held = {*map(id, values), *(id(part) for each in lists for part in each)}
    return [i for i, each in enumerate(optimizers) if not held.isdisjoint(map(id, _handles(each)))]


def numbers(scheduler: object) -> dict[str, Any]:
    found = list(_attributes(scheduler).items())
    if any(issubclass(type(value), torch.nn.Module) for _, value in found):
        names = _names_behind_rates(type(scheduler))
        found = [(name, value) for name, value in found if name in names and _is_a_number(value)]
    kind: Any = type(scheduler)
    if _sets_rates(kind):  # a logger's are its replica's own
        found = [(name, _unwrapped(value)) for name, value in found]
    return {name: v.copy() if type(v) in (list, dict) else v for name, v in found if _is_plain(v)}


def set_numbers(scheduler: object, values: dict[str, Any]) -> None:
    """The script may read its lists and dicts by other names."""
    for name, value in values.items():
        held: Any = getattr(scheduler, name, None)
        if type(held) is list and type(value) is list:
            held[:] = value
        elif type(held) is dict and type(value) is dict:
            held.clear()
            held.update(value)
        elif type(held) is deque and type(value) is list:
            held.clear()
            held.extend(value)
        elif _is_an_array(held) and tuple(held.shape) == numpy.shape(value):
            held[...] = held.new_tensor(value) if type(held) is torch.Tensor else value
        else:
            object.__setattr__(scheduler, name, copy.copy(value))


def _unwrapped(value: Any) -> Any:
    if _is_an_array(value):
        return value.tolist()
    return list(value) if type(value) is deque else value


def _is_an_array(value: Any) -> bool:
    is_one = type(value) is numpy.ndarray or (
        type(value) is torch.Tensor and not value.requires_grad
    )
    return is_one and value.ndim <= 1 and math.prod(value.shape) <= MAX_NUMBERS


@cache
def _sets_rates(kind: Any) -> bool:
    codes = (
        f.__code__ for base in kind.__mro__ for f in vars(base).values() if type(f) is FunctionType
    )
    return any(
        not {"update", "fill_", "copy_"}.isdisjoint(code.co_names)
        or any(each.opname == "STORE_SUBSCR" for each in dis.get_instructions(code))
        for code in codes
        if "param_groups" in code.co_names
    )


def _names_behind_rates(kind: type) -> set[str]:
    """Those in its methods that name an optimizer's groups and run no pass, and their helpers."""
    members = (each for base in reversed(kind.__mro__) for each in vars(base).items())
    methods = {name: set(f.__code__.co_names) for name, f in members if type(f) is FunctionType}
    methods = {name: used for name, used in methods.items() if "backward" not in used}
    setters = {name for name, used in methods.items() if "param_groups" in used}
    names = {n for name, used in methods.items() if name in setters or used & setters for n in used}
    return names.union(*(methods[name] for name in names & methods.keys()))


def _is_one(each: object, optimizers: Sequence[Optimizer]) -> bool:
    kind = type(each)
    if not kind.__flags__ & _HEAP_TYPE or issubclass(kind, NO_SCHEDULERS) or _is_ours(kind):
        return False
    if any(each is optimizer for optimizer in optimizers):
        return False
    kinds = set(map(type, _attributes(each).values()))
    if any(issubclass(held, torch.nn.Module) for held in kinds):
        has_the_job = any(_is_ours(held) or issubclass(held, DataLoader) for held in kinds)
        if has_the_job or not _names_behind_rates(kind):
            return False
    return bool(places(each, optimizers))


def _is_ours(kind: type) -> bool:
    return str(kind.__module__).startswith("firstfault.")


def _handles(optimizer: Optimizer) -> list[object]:
    groups = getattr(optimizer, "param_groups", None)
    return [optimizer, groups, *groups] if groups else [optimizer]


def _attributes(each: object) -> dict[str, Any]:
    kinds = (kind for kind in type(each).__mro__ if "__slots__" in vars(kind))
    slots = (n for kind in kinds for n, v in vars(kind).items() if type(v) is MemberDescriptorType)
    held = {name: getattr(each, name) for name in slots if hasattr(each, name)}
    return held | (dict(vars(each)) if type(each).__dictoffset__ else {})


def _is_plain(value: Any) -> bool:
    if type(value) not in (list, tuple, dict):
        return _is_a_number(value)
    if type(value) is dict and not set(map(type, value)) <= {int, str}:
        return False
    parts = value.values() if type(value) is dict else value
    return len(value) <= MAX_NUMBERS and all(map(_is_a_number, parts))


def _is_a_number(value: object) -> bool:
    return type(value) in (int, float, bool) or issubclass(type(value), numpy.number)
