"""Megatron-Core knows only GPUs. Without one, importing this makes the CPU answer to "cuda"."""

import sys
import typing
from collections import defaultdict
from contextlib import nullcontext
from unittest.mock import Mock

import torch
import typing_extensions

vars(typing).setdefault("override", typing_extensions.override)  # all that 0.19 needs of 3.12


def on_host(make):
    def made(*arguments, **options):
        return make(*arguments, **options | {"device": "cpu"})

    return made


def type_name(tensor, *arguments, plain=torch.Tensor.type):
    return plain(tensor, *arguments) if arguments else plain(tensor).replace(".", ".cuda.")


def for_megatron_lm(answer, plain):
    """PyTorch and firstfault must go on seeing no GPU."""

    def ask():
        caller = sys._getframe(1).f_globals["__name__"]
        return answer if caller == "megatron.training.initialize" else plain()

    return ask


if not torch.cuda.is_available():
    torch.compile = lambda function, **_: function  # its fused kernels would need a compiler
    for name in ("tensor", "zeros", "ones", "empty", "arange", "rand"):
        setattr(torch, name, on_host(getattr(torch, name)))
    torch.Tensor.type, torch.Tensor.cuda = type_name, lambda tensor, *_, **__: tensor
    vars(torch.cuda).update(
        current_device=lambda: "cpu",
        is_current_stream_capturing=bool,
        synchronize=lambda *_: None,
        manual_seed=torch.default_generator.manual_seed,
        get_rng_state=torch.get_rng_state,
        FloatTensor=torch.FloatTensor,
        Stream=Mock(),
        current_stream=Mock(),
        stream=nullcontext,
        is_available=for_megatron_lm(True, torch.cuda.is_available),
        device_count=for_megatron_lm(1, torch.cuda.device_count),
        set_device=int,
        set_rng_state=torch.set_rng_state,
        memory_stats=lambda *_, **__: defaultdict(int),
        get_device_properties=lambda *_: Mock(major=9, minor=0),
    )
    sys.modules["megatron.core.transformer.moe.ops.paged_stash"] = Mock()  # it needs Triton
    from megatron.core.tensor_parallel import random

    random._get_cuda_rng_state = lambda **_: torch.get_rng_state()
    random._set_cuda_rng_state = lambda state, **_: torch.set_rng_state(state)

    from megatron.core.transformer.moe import moe_utils

    vars(moe_utils).setdefault("te_general_gemm", None)  # which 0.16 forgets

    # In place of a fused Adam, Megatron uses PyTorch's. Its load then lacks each parameter's step,
    # and cannot describe an optimizer that has not stepped.
    from megatron.core.optimizer import DistributedOptimizer

    def set_states(
        self, parameter, tensors, plain=DistributedOptimizer._set_main_param_and_optimizer_states
    ):
        group, order = self.model_param_group_index_map[parameter]
        state = self.optimizer.state[self.optimizer.param_groups[group]["params"][order]]
        state["step"] = state["step"].clone()
        plain(self, parameter, tensors | {"step": state["step"]})

    def state_dict(self, plain=DistributedOptimizer.state_dict):
        groups = () if self.optimizer.state else self.optimizer.param_groups
        for each in (each for group in groups for each in group["params"]):
            moments = {name: torch.zeros_like(each) for name in ("exp_avg", "exp_avg_sq")}
            self.optimizer.state[each] = {"step": torch.zeros(()), **moments}
        return plain(self)

    DistributedOptimizer._set_main_param_and_optimizer_states = set_states
    DistributedOptimizer.state_dict = state_dict
