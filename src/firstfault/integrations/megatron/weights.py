"""With `overlap_param_gather`, a rank's weights are whole only after its next forward pass.

Between steps, only its own shard of them is current. So that shard is the state which twins
compare, copy and save, and each attempt gathers the rest.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch


class Weights:
    def __init__(self, chunks: Sequence[Any], optimizers: Sequence[Any]) -> None:
        self._chunks, self._optimizers = chunks, optimizers
        self._are_sharded = bool(chunks[0].ddp_config.overlap_param_gather)

    def modules(self) -> list[torch.nn.Module]:
        """To track, beside the optimizers that hold the shards."""
        modules = [chunk.module for chunk in self._chunks]
        return [*map(_untrained, modules)] if self._are_sharded else modules

    def on_load(self) -> None:
        """A rank may load while the others of its replica do not, so this has no collective."""
        for each in self._optimizers if self._are_sharded else ():
            each._copy_main_params_to_model_params()

    def begin_attempt(self) -> None:
        """Megatron would gather again only after a backward pass, and not after a load."""
        for chunk in self._chunks if self._are_sharded else ():
            if not chunk.remove_forward_pre_hook_handles:  # as in Megatron-LM's first iteration
                chunk.start_param_sync(force_sync=True)
            for group in chunk.bucket_groups + chunk.expert_parallel_bucket_groups:
                group.param_gather_dispatched = False

    def gather(self) -> None:
        for chunk in self._chunks if self._are_sharded else ():
            chunk.start_param_sync(force_sync=True)

    def gather_for_saves(self) -> None:
        """A script may save within its loop or after a `break`, with all of a replica's ranks."""

        def whole(plain: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
            self.gather()
            return plain(*arguments, **options)

        for module in (chunk.module for chunk in self._chunks if self._are_sharded):
            module.sharded_state_dict = partial(whole, module.sharded_state_dict)

    def restore_hooks(self) -> None:
        for chunk in self._chunks if self._are_sharded else ():
            if not chunk.remove_forward_pre_hook_handles:
                chunk.enable_forward_pre_hook()


def _untrained(module: torch.nn.Module) -> torch.nn.Module:
    """Its saved buffers and its frozen parameters."""
    holder = torch.nn.Module()
    for name, each in module.state_dict(keep_vars=True).items():
        if torch.is_tensor(each) and not (each.requires_grad or name.endswith("_extra_state")):
            holder.register_buffer(name.replace(".", "/"), each)
    return holder
