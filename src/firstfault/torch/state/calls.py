"""Overhears what a script does to tensors in place, for a part of one step.

A `TorchFunctionMode` would have to end in the `with` block in which it began.
"""

import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial, wraps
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
    within = threading.local()  # a mode, such as a default device, calls once more, by any name
    for name in names:
        owner = torch if name.startswith("_foreach_") else torch.Tensor
        heard = _heard(getattr(owner, name), owner is torch, listener, within)
        patches.enter_context(patch.object(owner, name, heard))
    return patches


def _heard(
    plain: Callable[..., Any], takes_a_list: bool, listener: Listener, within: threading.local
) -> Callable[..., Any]:
    @wraps(plain)
    def call(target: Any, *rest: Any, **options: Any) -> Any:
        def again(tensor: torch.Tensor) -> object:
            return plain([tensor] if takes_a_list else tensor, *rest, **options)

        if torch.compiler.is_compiling() or getattr(within, "a_call", False):
            return plain(target, *rest, **options)
        within.a_call = True
        try:
            for each in target if takes_a_list else [target]:
                if has_memory(part := skeleton.local(each)):
                    listener(part, (*rest, *options.values()), partial(again, each))
            return plain(target, *rest, **options)
        finally:
            within.a_call = False

    return call


def has_memory(tensor: torch.Tensor) -> bool:
    return skeleton.is_dense(tensor) and bool(torch._C._has_storage(tensor))


class Cleared:
    """What the script zeroes from now until `end`. To zero a newer tensor is only to make it."""

    def __init__(self) -> None:
        self._parts: weakref.WeakKeyDictionary[Any, dict[Any, int]] = weakref.WeakKeyDictionary()
        for each in heap.instances_of(torch.Tensor):
            if type(each) is torch.Tensor and has_memory(each):
                self._parts[each.untyped_storage()] = {}
        self.tops = 0  # of attempts, since it began
        self.end = overhear(("zero_", "fill_", "_foreach_zero_"), self._note).close

    def _note(self, tensor: torch.Tensor, *_: object) -> None:
        part = tensor.dtype, tensor.shape, tensor.stride(), tensor.storage_offset()
        self._parts.get(tensor.untyped_storage(), {}).setdefault(part, self.tops)

    def rest_of(self, value: torch.Tensor, buffer: torch.Tensor, at_top: bool) -> torch.Tensor:
        """What would be left of `value` now, or at the latest top, had `buffer` held it."""
        if not (parts := self._parts.get(storage := buffer.untyped_storage())):
            return value
        is_cleared = buffer.new_zeros(storage.nbytes() // buffer.element_size(), dtype=torch.bool)
        for (dtype, *place), tops in parts.items():
            if dtype == buffer.dtype and not (at_top and tops == self.tops):
                is_cleared.as_strided(*place).fill_(True)
        own = is_cleared.as_strided(buffer.shape, buffer.stride(), buffer.storage_offset())
        return value.masked_fill(own, 0)
