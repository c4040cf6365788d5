"""Megatron-Core knows only GPUs. Without one, importing this makes the CPU answer to "cuda"."""

from contextlib import nullcontext
from importlib import import_module
from unittest.mock import Mock

import torch


def on_host(make):
    def made(*arguments, **options):
        return make(*arguments, **options | {"device": "cpu"})

    return made


def type_name(tensor, *arguments, plain=torch.Tensor.type):
    return plain(tensor, *arguments) if arguments else plain(tensor).replace(".", ".cuda.")


def moved(tensor, as_numpy=False, **_):
    return tensor.numpy() if as_numpy and tensor is not None else tensor


if not torch.cuda.is_available():
    torch.compile = lambda function, **_: function  # its fused kernels would need a compiler
    for name in ("tensor", "zeros", "ones", "empty", "arange"):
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
    )
    from megatron.core.tensor_parallel import random
    from megatron.core.transformer.moe import token_dispatcher

    random._get_cuda_rng_state = lambda **_: torch.get_rng_state()
    random._set_cuda_rng_state = lambda state, **_: torch.set_rng_state(state)
    token_dispatcher.maybe_move_tensor_to_cpu = moved

# Without Transformer Engine, 0.16's router reads a name that was never set.
vars(import_module("megatron.core.transformer.moe.moe_utils")).setdefault("te_general_gemm")
