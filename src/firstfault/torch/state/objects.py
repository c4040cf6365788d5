"""Loads one tracked object, and mends what its `load_state_dict` would get wrong."""

from collections.abc import Iterator
from typing import Any

import torch
from torch.nn.utils import prune
from torch.optim import Optimizer

from firstfault.torch import skeleton
from firstfault.torch.state import snapshot
from firstfault.torch.state.setup import parameters_of

MAX_WRAPPERS = 3  # around an optimizer


def load_object(each: Any, state: Any) -> None:
    if isinstance(each, torch.nn.Module):
        _prune_alike(each, state)
        _reshape_buffers(each, state)
    groups = [(holder, holder.param_groups) for holder in holders_of_groups(each)]
    wanted = snapshot.elements(state)
    each.load_state_dict(state)
    for holder, held in groups:
        _keep_groups(holder, held)
    if isinstance(each, Optimizer):
        _undo_casts(each, state)
    if groups and snapshot.elements(each.state_dict()) < wanted:
        name = type(each).__name__
        raise ValueError(f"{name}.load_state_dict drops tensors that its state_dict gave")


def _prune_alike(root: torch.nn.Module, saved: Any) -> None:
    """A new process has missed the lines that began a parameter's pruning, or made it final."""
    for prefix, module in root.named_modules():
        start = f"{prefix}." if prefix else ""
        for name in list(module._parameters.keys()):
            plain = name.removesuffix("_orig")
            if start + name in saved:
                continue
            if f"{start}{name}_orig" in saved and f"{start}{name}_mask" in saved:
                prune.identity(module, name)
            elif start + plain in saved and hasattr(module, f"{plain}_mask"):
                prune.remove(module, plain)


def _reshape_buffers(root: torch.nn.Module, saved: Any) -> None:
    """A buffer may have grown since it was built, as a memory bank does, or have been None."""
    for prefix, module in root.named_modules():
        for name, buffer in module._buffers.items():
            value = saved.get(f"{prefix}.{name}" if prefix else name)
            if skeleton.is_dense(value) and (buffer is None or buffer.shape != value.shape):
                module._buffers[name] = torch.empty_like(value)


def take_strides(root: torch.nn.Module, theirs: Any) -> None:
    """`load_state_dict` keeps a tensor's own, and digests and rounding depend on them."""
    for name, own in (*root.named_parameters(), *root.named_buffers()):
        value = theirs.get(name)
        is_plain = type(own) in (torch.nn.Parameter, torch.Tensor) and skeleton.is_dense(own)
        fits = is_plain and skeleton.is_dense(value) and own.shape == value.shape
        if fits and snapshot.order_of(own) != snapshot.order_of(value):
            own.data = torch.empty_like(value, dtype=own.dtype, device=own.device)


def holders_of_groups(each: object, depth: int = MAX_WRAPPERS) -> Iterator[Any]:
    """An optimizer, and those that it wraps and may share its groups with."""
    parts = getattr(each, "__dict__", {})
    if type(parts.get("param_groups")) is list:
        yield each
    for part in list(parts.values()) if depth else ():
        if hasattr(type(part), "zero_grad") and not isinstance(part, torch.nn.Module):
            yield from holders_of_groups(part, depth - 1)


def _keep_groups(optimizer: Optimizer, held: list[dict[str, Any]]) -> None:
    """`load_state_dict` makes new ones, and the script may set its rates through the old."""
    if held and len(held) == len(optimizer.param_groups):
        for old, loaded in zip(held, list(map(dict, optimizer.param_groups)), strict=True):
            old.clear()
            old.update(loaded)
        optimizer.param_groups = held


def _undo_casts(optimizer: Optimizer, saved: Any) -> None:
    """`load_state_dict` casts all state to its parameter's dtype, which rounds a finer one."""
    if not (isinstance(saved, dict) and {"state", "param_groups"} <= saved.keys()):
        return
    indices = (index for group in saved["param_groups"] for index in group["params"])
    for parameter, index in zip(parameters_of(optimizer), indices, strict=False):
        for name, value in saved["state"].get(index, {}).items():
            if name in (loaded := optimizer.state[parameter]):
                loaded[name] = _as_saved(loaded[name], value)


def _as_saved(loaded: Any, saved: Any) -> Any:
    if isinstance(loaded, torch.Tensor) and isinstance(saved, torch.Tensor):
        return loaded if loaded.dtype == saved.dtype else saved.to(loaded.device)
    if type(loaded) is type(saved) is dict:
        return {key: _as_saved(each, saved.get(key)) for key, each in loaded.items()}
    if type(loaded) is type(saved) in (list, tuple) and len(loaded) == len(saved):
        return type(loaded)(map(_as_saved, loaded, saved))
    return loaded
