"""What firstfault needs to know of FSDP2's private parts."""

from collections.abc import Iterator
from typing import Any

import torch


def _groups_of(module: Any) -> Iterator[Any]:
    state = module._get_fsdp_state()
    groups = getattr(state, "_fsdp_param_groups", None)  # older releases have only one
    return filter(None, [state._fsdp_param_group] if groups is None else groups)


def meshes(module: Any) -> list[Any]:
    """Over which it shards and replicates. They lack any dimension of tensor parallelism."""
    return [group.mesh_info.mesh for group in _groups_of(module)]


def gathered(module: Any) -> list[torch.Tensor]:
    """What a backward pass reaches in place of FSDP2's parameters, once a forward pass has run."""
    parts = (each for group in _groups_of(module) for each in group.fsdp_params)
    return [each._unsharded_param for each in parts if hasattr(each, "_unsharded_param")]


def holds_unsynced_gradients(module: Any) -> bool:
    for group in _groups_of(module):
        for each in group.fsdp_params:
            whole = getattr(getattr(each, "_unsharded_param", None), "grad", None)
            is_held = whole is not None or each.unsharded_accumulated_grad is not None
            if (is_held and not group.reduce_grads) or group._partial_reduce_output is not None:
                return True
    return False
