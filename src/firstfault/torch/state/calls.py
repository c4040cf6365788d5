"""Overhears what a script does to tensors in place, for a part of one step.

A `TorchFunctionMode` would have to end in the `with` block in which it began.
"""

import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial, wraps
from types import EllipsisType
from typing import Any
from unittest.mock import patch

import torch

from firstfault.torch import skeleton
from firstfault.torch.state import heap

# Is given this rank's part of the tensor, the other arguments, and a way to repeat the call.
Listener = Callable[[torch.Tensor, tuple[Any, ...], Callable[[], object]], None]


def overhear(names: Iterable[str], listener: Listener) -> ExitStack:
    """Until what it returns is closed. Each name is a method, or one of `torch._foreach_*`."""
    patches = ExitStack()
    for name in names:
        owner = torch if name.startswith("_foreach_") else torch.Tensor
        heard = _heard(getattr(owner, name), owner is torch, listener)
        patches.enter_context(patch.object(owner, name, heard))
    return patches


def _heard(plain: Callable[..., Any], takes_a_list: bool, listener: Listener) -> Callable[..., Any]:
    within = threading.local()  # a mode, such as a default device, makes the call once more

    @wraps(plain)
    def call(target: Any, *rest: Any, **options: Any) -> Any:
        def again(tensor: torch.Tensor) -> object:
            return plain([tensor] if takes_a_list else tensor, *rest, **options)

        if torch.compiler.is_compiling() or getattr(within, "a_call", False):
            return plain(target, *rest, **options)
        within.a_call = True
        try:
            for each in target if takes_a_list else [target]:
                if _has_memory(part := skeleton.local(each)):
                    listener(part, (*rest, *options.values()), partial(again, each))
            return plain(target, *rest, **options)
        finally:
            within.a_call = False

    return call


def _has_memory(tensor: torch.Tensor) -> bool:
    return skeleton.is_dense(tensor) and bool(torch._C._has_storage(tensor))


class Cleared:
    """What the script zeroes or scales until `end`. To zero a newer tensor is only to make it."""

    def __init__(self) -> None:
        self._calls: weakref.WeakKeyDictionary[Any, list[Any]] = weakref.WeakKeyDictionary()
        for each in heap.instances_of(torch.Tensor):
            if type(each) is torch.Tensor and _has_memory(each):
                self._calls[each.untyped_storage()] = []
        self.tops = 0  # of attempts, since it began
        patches = overhear(("zero_", "fill_", "_foreach_zero_"), lambda part, *_: self._note(part))
        patches.enter_context(overhear(["__setitem__"], self._on_set))
        patches.enter_context(overhear(("mul_", "__imul__"), partial(self._on_factor, 1)))
        patches.enter_context(overhear(("div_", "__itruediv__"), partial(self._on_factor, -1)))
        self.end = patches.close

    def _note(self, tensor: torch.Tensor, factor: float = 0) -> None:
        part = tensor.dtype, tensor.shape, tensor.stride(), tensor.storage_offset()
        self._calls.get(tensor.untyped_storage(), []).append((part, self.tops, factor))

    def _on_set(self, tensor: torch.Tensor, rest: tuple[Any, ...], _: object) -> None:
        match rest:
            case (slice() | EllipsisType() as index, int() | float()):
                self._note(tensor[index])

    def _on_factor(self, power: int, tensor: torch.Tensor, rest: Any, _: object) -> None:
        match rest:
            case (int() | float() as number,):
                self._note(tensor, number and number**power)

    def rest_of(self, value: torch.Tensor, buffer: torch.Tensor, at_top: bool) -> torch.Tensor:
        """What the calls before the latest top, or since, would leave of `value` in `buffer`."""
        if not (calls := self._calls.get(storage := buffer.untyped_storage())):
            return value
        whole = buffer.new_zeros(storage.nbytes() // buffer.element_size())
        own = whole.as_strided(buffer.shape, buffer.stride(), buffer.storage_offset()).copy_(value)
        for (dtype, *place), tops, factor in calls:
            if dtype == buffer.dtype and at_top != (tops == self.tops):
                part = whole.as_strided(*place)
                part.mul_(factor) if factor else part.zero_()
        return own
