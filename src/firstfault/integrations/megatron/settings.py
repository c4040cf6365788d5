"""Refuses the settings that need every data-parallel rank in one group, or that hide state."""

from collections.abc import Sequence
from typing import Any

from megatron.core.distributed import DistributedDataParallel
from megatron.core.optimizer import (
    DistributedOptimizer,
    Float16OptimizerWithFloat16Params,
    FP32Optimizer,
)
from megatron.core.utils import get_model_config

from firstfault.integrations import check_hooks, check_settings, check_version

_OPTIMIZERS = DistributedOptimizer, Float16OptimizerWithFloat16Params, FP32Optimizer
_OF_MODEL = "fp16", "fp8", "fp4", "qk_clip", "hybrid_context_parallel"
_OF_WRAPPER = ("fp8_param_gather",)
_OF_OPTIMIZER = (
    "optimizer_cpu_offload", "overlap_param_gather_with_optimizer_step",
    "use_precision_aware_optimizer",
)  # fmt: skip
_HOOKS = (
    "bucket_groups enable_forward_pre_hook expert_parallel_bucket_groups params_with_grad "
    "remove_forward_pre_hook_handles start_param_sync zero_grad_buffer"
)
_OVER_THE_STEP = "global_aux_loss", "quantile_balancing"  # ways to balance experts


def check(chunks: Sequence[Any], optimizers: Sequence[Any]) -> None:
    check_version("megatron-core", "0.15", "1")
    strays = [each for each in chunks if not isinstance(each, DistributedDataParallel)]
    kinds = [f"a {type(each).__name__} outside its DistributedDataParallel" for each in strays]
    kinds += [type(each).__name__ for each in optimizers if type(each) not in _OPTIMIZERS]
    check_settings("Megatron", dict.fromkeys(kinds, True))
    model, wrapper = get_model_config(chunks[0]), chunks[0].ddp_config
    configs = [(model, _OF_MODEL), (wrapper, _OF_WRAPPER)]
    configs += [(each.config, _OF_OPTIMIZER) for each in optimizers]
    flags = {name: getattr(config, name, None) for config, names in configs for name in names}
    balancing = model.moe_router_load_balancing_type  # one name, or a list
    flags |= {name: name in balancing for name in _OVER_THE_STEP}
    others = {
        "cuda_graph_impl": getattr(model, "cuda_graph_impl", "none") != "none",
        "num_distributed_optimizer_instances, whose place the replicas take": (
            wrapper.num_distributed_optimizer_instances > 1
        ),
    }
    check_settings("Megatron", flags | others)
    check_hooks("megatron-core", chunks[0], _HOOKS)
