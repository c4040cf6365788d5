"""What a script holds, and what each of its objects holds in turn.

The script's own objects show all their attributes. A library's show their public ones if they can
be state, as a module or a data set can. Loggers, progress bars and pipeline schedules show none.
"""

import ctypes
import dis
import gc
import inspect
import random
import sys
import sysconfig
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from copy import copy
from enum import Enum
from functools import cache, partial
from itertools import islice
from pathlib import Path, PurePath
from types import (
    CellType,
    CodeType,
    FrameType,
    FunctionType,
    GeneratorType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy
import torch
from torch.utils.data import DataLoader, Dataset, Sampler

from firstfault.torch.state import draws

MAX_ITEMS = 256  # of one container, evenly spaced

_OURS = f"{PurePath(__file__).parents[2]}/"
_OVER_A_TUPLE: Any = type(iter(()))
_STATE = Dataset, Sampler, DataLoader, SimpleNamespace
_REGISTERED = "_modules", "_parameters", "_buffers"
_OF_ANY_MODULE = vars(torch.nn.Module()).keys() - {*_REGISTERED}
OPTIMIZERS_HOOKS = "_optimizer_step_pre_hooks", "_optimizer_step_post_hooks"
_HOOKS: tuple[str, ...] = (
    "_forward_hooks",
    "_forward_pre_hooks",
    "_backward_hooks",
    "_backward_pre_hooks",
)
_HOOKS += OPTIMIZERS_HOOKS
_HOOKS_OF_A_TENSOR = "_backward_hooks", "_post_accumulate_grad_hooks"
_home = ""  # the folder of the script's package, if that is installed like a library


# An iterator is a generator, or a native one.
Kind = Enum("Kind", "SCALAR TENSOR ARRAY RANDOM MODULE CONTAINER CODE ITERATOR OBJECT")

_BASES: dict[Kind, Any] = {
    Kind.SCALAR: (int, float, complex, str, bytes, type(None), range, PurePath, numpy.generic),
    Kind.TENSOR: torch.Tensor,
    Kind.ARRAY: numpy.ndarray,
    Kind.OBJECT: random.SystemRandom,  # which has no state
    Kind.RANDOM: draws.GENERATORS,
    Kind.MODULE: torch.nn.Module,
    Kind.CONTAINER: (list, tuple, deque, set, frozenset, dict),
    Kind.CODE: (type, FunctionType, MethodType, partial),
}


def kind_of(value: object) -> Kind:
    kind: Any = type(value)
    return _kind_of(kind)


@cache
def _kind_of(kind: type) -> Kind:
    is_native = hasattr(kind, "__next__") and kind.__module__ in ("builtins", "itertools")
    found = (each for each, bases in _BASES.items() if issubclass(kind, bases))
    return next(found, Kind.ITERATOR if is_native else Kind.OBJECT)


# The script.


def find_the_script() -> dict[str, dict[str, Any]]:
    """Its other modules' variables. Whoever has called firstfault is the script."""
    global _home
    frame = sys._getframe()
    while frame.f_back and frame.f_code.co_filename.startswith(_OURS):
        frame = frame.f_back
    package = sys.modules.get(str(frame.f_globals.get("__package__")).partition(".")[0])
    _home = next((f"{each}/" for each in getattr(package, "__path__", ())), "")
    modules = ((name, m) for name, m in list(sys.modules.items()) if type(m) is ModuleType)
    return {
        name: vars(each)
        for name, each in modules
        if not name.startswith("__") and is_the_scripts(vars(each).get("__file__"))
    }


def frames() -> list[FrameType]:
    """The script's that lead here, outermost first. None may be kept, or its loop never closes."""
    found, frame = [], sys._getframe().f_back
    while frame:
        found += [frame] * is_the_scripts(frame.f_code.co_filename)
        frame = frame.f_back
    return found[::-1]


def variables() -> dict[str, object]:
    found: dict[str, object] = {}
    for frame in frames():
        own, at = locals_of(frame), frame.f_code.co_name
        found |= {f"{at}:{k}" if k in found else k: v for k, v in own.items()} if found else own
    return found


def locals_of(frame: FrameType) -> dict[str, object]:
    """Before Python 3.13 a frame keeps its copy of them, and with it an old step's activations."""
    found = dict(held := frame.f_locals)
    if type(held) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        # Or a tracer would fill the copy again, or would write the empty one back.
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)
        if sys.getrefcount(held) <= 3:  # or `locals()` has given it to the script
            held.clear()
    return found


def is_the_scripts(file: object) -> bool:
    if type(file) is not str or file.startswith(_OURS):
        return False
    is_run = file == getattr(sys.modules["__main__"], "__file__", None)
    return is_run or not file.startswith(_libraries()) or bool(_home and file.startswith(_home))


@cache
def _libraries() -> tuple[str, ...]:
    """Python's own folder, and each that packages are installed in, as one on PYTHONPATH may be."""
    installed = (each for each in sys.path if each and any(Path(each).glob("*.dist-info")))
    return "<frozen", *(f"{Path(each)}/" for each in (sysconfig.get_path("stdlib"), *installed))


def named_by(function: FunctionType) -> dict[str, object]:
    """The variables that a function reads or sets outside itself."""
    names = function.__globals__
    stored = {name: names.get(name) for name in _globals_in(function.__code__, "STORE_GLOBAL")}
    return stored | {name: value() for name, value in read_by(function).items()}


def hooks_of(holders: Iterable[object]) -> list[object]:
    """The script's, on those modules, optimizers and parameters. No variable need lead to them."""
    found: list[Any] = []
    for each in holders:
        is_tensor = isinstance(each, torch.Tensor)
        for name in _HOOKS_OF_A_TENSOR if is_tensor else _HOOKS:
            if table := getattr(each, name, None) if is_tensor else vars(each).get(name):
                found += table.values()
    return list({id(each): each for each in found if _is_the_scripts_hook(each)}.values())


def _is_the_scripts_hook(hook: Any) -> bool:
    function = hook.func if type(hook) is partial else hook
    function = function.__func__ if type(function) is MethodType else function
    if type(function) is FunctionType:
        return is_the_scripts(function.__code__.co_filename)
    kind: Any = type(function)
    return is_its_class(kind)


def read_by(function: FunctionType) -> dict[str, Callable[[], object]]:
    """The variables that a function reads from outside itself, each with a way to its value."""
    code, names = function.__code__, function.__globals__
    found: dict[str, Callable[[], object]] = {
        name: partial(names.get, name) for name in _globals_in(code)
    }
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        found[name] = partial(lambda each: next(iter(gc.get_referents(each)), None), cell)
    return found


@cache
def _globals_in(code: CodeType, how: str = "LOAD_GLOBAL") -> list[str]:
    codes = (each for each in code.co_consts if type(each) is CodeType)
    inner = (name for each in codes for name in _globals_in(each, how))
    return [*(s.argval for s in dis.get_instructions(code) if s.opname == how), *inner]


# Its objects.


def parts_of(value: Any, with_private: bool = False) -> Iterator[tuple[str, Any]]:
    """Each with its attribute, if it has one."""
    own: Any = type(value)
    kind = kind_of(value)
    if kind is Kind.CONTAINER and not issubclass(own, set | frozenset):  # whose order varies
        items = (
            value
            if issubclass(own, list | tuple)
            else [*(dict.values(value) if issubclass(own, dict) else value)]
        )
        yield from (("", each) for each in items[:: len(items) // MAX_ITEMS + 1])
    elif own in (zip, enumerate):  # which also keep an old item's tuple, to use it again
        yield from (("", each) for each in value.__reduce__()[1] if type(each) is not int)
    elif kind is Kind.ITERATOR or own in (MethodType, partial):
        is_private = own is GeneratorType and not is_the_scripts(value.gi_code.co_filename)
        for each in gc.get_referents(value):
            if is_private and kind_of(each) is Kind.SCALAR:  # as a progress bar's count is
                continue
            yield from (
                ("", one) for one in (gc.get_referents(each) if type(each) is CellType else [each])
            )
    elif own is FunctionType and is_the_scripts(value.__code__.co_filename):
        for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            yield from ((name, each) for each in gc.get_referents(cell))
        yield from (("", each) for each in value.__defaults__ or ())
        yield from list(vars(value).items())
    elif issubclass(own, type) and is_its_class(value):
        yield from (each for each in list(vars(value).items()) if not each[0].startswith("__"))
    elif kind in (Kind.MODULE, Kind.OBJECT) and (is_its_class(own) or _may_be_state(own)):
        found: dict[str, Any] = {name: getattr(value, name, None) for name in _declared_by(own)}
        found |= vars(value) if own.__dictoffset__ else {}
        with_private |= is_its_class(own)
        for name, part in found.items():
            if kind is Kind.MODULE and name in _REGISTERED:
                yield from (("" if at.isdigit() else at, each) for at, each in list(part.items()))
            elif (with_private or name[0] != "_") and not (
                kind is Kind.MODULE and _is_pytorchs(value, name)
            ):
                yield name, part


def _is_pytorchs(module: torch.nn.Module, name: str) -> bool:
    """A module's own books, DDP's, and a weight that pruning or a norm makes for each pass."""
    return (
        name in _OF_ANY_MODULE
        or type(module) is torch.nn.parallel.DistributedDataParallel
        or not module._parameters.keys().isdisjoint((f"{name}_orig", f"{name}_g"))
    )


def place_of(value: Any) -> object:
    """A container's size, or where an iterator stands."""
    if type(value) is GeneratorType:
        return value.gi_suspended and _may_stop_midway(value.gi_code)
    if type(value) is _OVER_A_TUPLE and all(
        hasattr(each, "__next__") for each in islice(copy(value), MAX_ITEMS)
    ):
        return 0  # as a chain's sources, which are no items
    return getattr(value, "__len__", getattr(value, "__length_hint__", int))()


@cache
def _may_stop_midway(code: CodeType) -> bool:
    """With one `yield` in one loop, a generator's variables are all that it holds."""
    steps = list(dis.get_instructions(code))
    loops = {each.argval for each in steps if "BACKWARD" in each.opname}
    yields = sum(each.opname == "YIELD_VALUE" for each in steps)
    return is_the_scripts(code.co_filename) and max(len(loops), yields) > 1


@cache
def is_its_class(kind: type) -> bool:
    module = sys.modules.get(kind.__module__)
    return kind.__module__ == "__main__" or is_the_scripts(getattr(module, "__file__", None))


@cache
def _may_be_state(kind: type) -> bool:
    is_a_record = hasattr(kind, "__dataclass_fields__") or kind.__name__ == "Namespace"
    is_ours = str(kind.__module__).startswith("firstfault.") and not issubclass(kind, _STATE)
    return (is_a_record or hasattr(kind, "state_dict") or issubclass(kind, _STATE)) and not is_ours


@cache
def _declared_by(kind: type) -> list[str]:
    """Its slots, and the attributes that may be missing: those that are None, or are asked for."""
    own = (base for base in kind.__mro__ if is_its_class(base))
    members = {name: each for base in own for name, each in vars(base).items() if name[:2] != "__"}
    names = [
        name for name, each in members.items() if each is None or type(each) is MemberDescriptorType
    ]
    codes: list[CodeType] = [
        each.__code__ for each in members.values() if type(each) is FunctionType
    ]
    askers = (each for each in codes if not {"hasattr", "getattr"}.isdisjoint(each.co_names))
    asked = (word for code in askers for word in code.co_consts if word in code.co_names)
    return names + [word for word in asked if word not in members]
