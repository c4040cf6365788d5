"""Loads values into the tensors and containers that are there, which the script may hold too."""

from typing import Any

import numpy
import torch


def load(held: Any, loaded: Any) -> Any:
    """Returns `held` with the contents of `loaded`, or else `loaded` where the two do not fit."""
    return _load(held, loaded, {})


def can_be_held(value: object) -> bool:
    return isinstance(value, torch.Tensor | numpy.ndarray | dict | list | set | tuple)


def is_writable(tensor: torch.Tensor) -> bool:
    """An expanded one is not."""
    repeats = any(n > 1 and not step for n, step in zip(tensor.shape, tensor.stride(), strict=True))
    return not (repeats or tensor.is_inference())


def _load(held: Any, loaded: Any, filled: dict[int, tuple[Any, Any]]) -> Any:
    if held is loaded or type(held) is not type(loaded) or not can_be_held(held):
        return loaded
    if id(held) in filled:  # it is in two places, which may hold different values by now
        _, first = filled[id(held)]
        return held if first is loaded or _are_equal_arrays(held, loaded) else loaded
    filled[id(held)] = held, loaded
    if isinstance(held, torch.Tensor | numpy.ndarray):
        return _fill(held, loaded)
    if isinstance(held, dict):
        items: Any = {key: _load(held.get(key), value, filled) for key, value in loaded.items()}
    elif isinstance(held, set):
        items = loaded
    else:
        pairs = zip(held, loaded, strict=False)
        items = [*(_load(old, new, filled) for old, new in pairs), *loaded[len(held) :]]
    if isinstance(held, tuple):
        return tuple(items) if type(held) is tuple else loaded
    held.clear()
    held.extend(items) if isinstance(held, list) else held.update(items)
    return held


def _fill(held: Any, loaded: Any) -> Any:
    if not _fits(held, loaded):
        return loaded
    if isinstance(held, torch.Tensor):
        held.detach().copy_(loaded.detach())
    else:
        held[...] = loaded
    return held


def _fits(held: Any, loaded: Any) -> bool:
    if (held.shape, held.dtype) != (loaded.shape, loaded.dtype):
        return False
    if isinstance(held, numpy.ndarray):
        return bool(held.flags.writeable)
    is_plain = held.layout == loaded.layout == torch.strided and is_writable(held)
    # A parameter in another place of an optimizer's groups is another parameter.
    return is_plain and held.stride() == loaded.stride() and type(held) is not torch.nn.Parameter


def _are_equal_arrays(held: Any, loaded: Any) -> bool:
    if not (isinstance(held, torch.Tensor | numpy.ndarray) and _fits(held, loaded)):
        return False
    return bool((held == (loaded.to(held.device) if torch.is_tensor(held) else loaded)).all())
