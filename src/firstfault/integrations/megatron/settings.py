"""Refuses the settings that need every data-parallel rank in one group, or that hide state."""

from collections.abc import Sequence
from typing import Any

from megatron.core import parallel_state
from megatron.core.distributed import DistributedDataParallel
from megatron.core.optimizer import (
    DistributedOptimizer,
    Float16OptimizerWithFloat16Params,
    FP32Optimizer,
)
from megatron.core.utils import get_model_config

from firstfault.integrations import check_settings
from firstfault.torch import RefusalError, Training

_OPTIMIZERS = DistributedOptimizer, Float16OptimizerWithFloat16Params, FP32Optimizer
_OF_MODEL = "fp8", "fp4", "qk_clip", "hybrid_context_parallel"
_OF_WRAPPER = "overlap_param_gather", "fp8_param_gather"
_OF_OPTIMIZER = "optimizer_cpu_offload", "use_precision_aware_optimizer"


def check(job: Training, chunks: Sequence[Any], optimizers: Sequence[Any]) -> None:
    strays = [each for each in chunks if not isinstance(each, DistributedDataParallel)]
    kinds = [f"a {type(each).__name__} outside its DistributedDataParallel" for each in strays]
    kinds += [type(each).__name__ for each in optimizers if type(each) not in _OPTIMIZERS]
    check_settings("Megatron", dict.fromkeys(kinds, True))
    model, wrapper = get_model_config(chunks[0]), chunks[0].ddp_config
    configs = [(model, _OF_MODEL), (wrapper, _OF_WRAPPER)]
    configs += [(each.config, _OF_OPTIMIZER) for each in optimizers]
    flags = {name: getattr(config, name) for config, names in configs for name in names}
    others = {
        "cuda_graph_impl": model.cuda_graph_impl != "none",
        "global_aux_loss": "global_aux_loss" in model.moe_router_load_balancing_type,
        "num_distributed_optimizer_instances (give each one's size as --shard)": (
            wrapper.num_distributed_optimizer_instances > 1
        ),
    }
    check_settings("Megatron", flags | others)
    _check_shape(job)


def _check_shape(job: Training) -> None:
    """Otherwise two of its data-parallel ranks would be dealt one batch, or one rank two."""
    theirs, ours = parallel_state.get_data_parallel_group(), job.tied_group
    if (theirs.size(), theirs.rank()) != (ours.size(), ours.rank()):
        raise RefusalError(
            f"Megatron makes this data-parallel rank {theirs.rank()} of {theirs.size()} in its "
            f"world, and the job replica {ours.rank()} of {ours.size()}; give --tp as Megatron's "
            "tensor times context size, and --pp as its pipeline size, and keep its default order"
        )
