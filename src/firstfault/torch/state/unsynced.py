"""Averages the gradients that a DistributedDataParallel within a replica has forgotten.

With `find_unused_parameters`, it averages only those that it has seen used since it last did so. A
sum under `no_sync` may span several steps, but that record is in no checkpoint, and an attempt that
does not count wipes it. Nothing can set it. So a gradient that an earlier step has left, and that
still differs between ranks after the pass that should have averaged it, is averaged here.
"""

from collections.abc import Collection
from functools import cache
from typing import Any
from weakref import WeakKeyDictionary

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from firstfault.torch import skeleton
from firstfault.torch.checks import checksums

# Oldest first, each with whether its latest training pass was to average.
_wrappers: WeakKeyDictionary[DistributedDataParallel, bool] = WeakKeyDictionary()
_synced: WeakKeyDictionary[DistributedDataParallel, bool] = WeakKeyDictionary()  # any, likewise


@cache
def watch() -> None:
    """From now on. A script may track a model, and not the wrapper around it."""
    torch.nn.modules.module.register_module_module_registration_hook(_note_wrapper)


def _note_wrapper(parent: torch.nn.Module, *_: object) -> None:
    if isinstance(parent, DistributedDataParallel):
        _wrappers[parent] = False
        parent.register_forward_pre_hook(_note_pass)


def _note_pass(wrapper: DistributedDataParallel, _: object) -> None:
    if torch.is_grad_enabled():
        _wrappers[wrapper] = wrapper.require_backward_grad_sync and wrapper.find_unused_parameters
        _synced[wrapper] = wrapper.require_backward_grad_sync


def groups_of(parameters: Collection[torch.Tensor]) -> list[Any]:
    """Over which wrappers average any of those."""
    ours = set(parameters)
    return [each.process_group for each in _wrappers if not ours.isdisjoint(each.parameters())]


def is_averaging() -> bool:
    """Whether any wrapper does, in the backward pass of its latest forward pass."""
    return any(_synced.values())


def holding_back() -> set[object]:
    """Those whose latest pass was under `no_sync`."""
    return {each for each, has_synced in _synced.items() if not has_synced}


@torch.no_grad()  # type: ignore[untyped-decorator]
def average(carried: Collection[torch.Tensor]) -> None:
    """After the passes, in every rank. `carried` had gradients at the attempt's top."""
    for wrapper in [each for each, has_synced in _wrappers.items() if has_synced]:
        _wrappers[wrapper], group = False, wrapper.process_group
        ours = [each for each in wrapper._module_parameters if each.requires_grad]
        is_carried = _highest([float(each in carried) for each in ours], wrapper)
        if not (ours := [each for each, is_so in zip(ours, is_carried, strict=True) if is_so]):
            continue
        found = _highest([[mark := _mark(each.grad), -mark] for each in ours], wrapper)
        for each, (most, least) in zip(ours, found, strict=True):
            if most != -least:
                each.grad = torch.zeros_like(each) if each.grad is None else each.grad
                dist.all_reduce(skeleton.local(each.grad).div_(group.size()), group=group)


def _mark(gradient: torch.Tensor | None) -> float:
    """Equal in ranks whose gradients are equal."""
    if gradient is None or gradient.is_sparse:
        return 0.0
    return float(checksums.of_all([skeleton.local(gradient)]) % (1 << 52) + 1)


def _highest(values: list[Any], wrapper: DistributedDataParallel) -> list[Any]:
    tensor = torch.tensor(values, dtype=torch.float64, device=wrapper.device)
    dist.all_reduce(tensor, dist.ReduceOp.MAX, wrapper.process_group)
    return list(tensor.tolist())
