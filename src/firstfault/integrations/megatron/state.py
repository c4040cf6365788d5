"""What a restart must bring back, and where the gradients are.

A DistributedOptimizer's `state_dict` has neither its moments nor its main weights. The PyTorch
optimizer in it has both, so that is tracked in its place.
"""

from collections.abc import Sequence
from typing import Any

import torch
from megatron.core.optimizer import ChainedOptimizer, DistributedOptimizer

from firstfault.torch.state.tracked import Stateful


def unchained(optimizer: Any) -> list[Any]:
    if type(optimizer) is ChainedOptimizer:
        return [each for part in optimizer.chained_optimizers for each in unchained(part)]
    return [] if getattr(optimizer, "is_stub_optimizer", False) else [optimizer]


def to_track(optimizers: Sequence[Any], scheduler: Any) -> list[Stateful]:
    for each in optimizers:
        _detach_shards(each)
    return [*(each.optimizer for each in optimizers), *([Schedule(scheduler)] if scheduler else [])]


def gradients(chunks: Sequence[Any], optimizers: Sequence[Any]) -> list[torch.Tensor]:
    """Views of the parts of `main_grad` that this rank's update reads, one for each parameter."""
    if not any(isinstance(each, DistributedOptimizer) for each in optimizers):
        return [each.main_grad for chunk in chunks for each in chunk.params_with_grad]
    buffers = (
        own for each in optimizers for by_type in each.gbuf_ranges for own in by_type.values()
    )
    return [
        parameter.main_grad.view(-1)[ranges["param"].start : ranges["param"].end]
        for buckets in buffers
        for bucket in buckets
        for parameter, ranges in bucket["param_map"].items()
    ]


def _detach_shards(optimizer: Any) -> None:
    """Its parts of 32-bit parameters are views that autograd knows of, and so are no leaves."""
    inner = optimizer.optimizer
    for shards, group in zip(
        getattr(optimizer, "shard_fp32_groups", ()), inner.param_groups, strict=False
    ):
        leaves = {view: view.detach() for view in shards}
        for view, leaf in leaves.items():
            vars(leaf).update(vars(view))
            if view in inner.state:
                inner.state[leaf] = inner.state.pop(view)
        shards[:] = leaves.values()
        group["params"] = [leaves.get(each, each) for each in group["params"]]


class Schedule:
    def __init__(self, scheduler: Any) -> None:
        self._scheduler, self.state_dict = scheduler, scheduler.state_dict

    def load_state_dict(self, state: Any) -> None:
        self._scheduler.num_steps = 0  # Megatron's load adds to it
        self._scheduler.load_state_dict(state)
