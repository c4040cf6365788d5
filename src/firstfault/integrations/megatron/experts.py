"""What the routers of a mixture of experts count over a whole step, and so over all replicas."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from megatron.core.distributed.finalize_model_grads import _update_router_expert_bias
from megatron.core.transformer.moe import moe_utils
from megatron.core.utils import get_model_config

_LOSSES = "load_balancing_loss", "seq_load_balancing_loss", "z_loss"  # which Megatron logs


class Experts:
    def __init__(self, chunks: Sequence[Any]) -> None:
        self._chunks, self._config = chunks, get_model_config(chunks[0])
        modules = (each for chunk in chunks for each in chunk.modules())
        self._routers = [each for each in modules if getattr(each, "enable_expert_bias", False)]
        self._tokens = [torch.zeros_like(each.local_tokens_per_expert) for each in self._routers]
        self.sums = list(self._tokens)
        if self._config.num_moe_experts:
            layers = self._config.num_layers + (self._config.mtp_num_layers or 0)
            self._losses = torch.zeros(len(_LOSSES), layers, device=torch.cuda.current_device())
            self.sums.append(self._losses)

    def clear(self) -> None:
        """An evaluation adds to what is logged, and so has an attempt that was dropped."""
        for _, logged in self._logged():
            logged.zero_()

    @contextmanager
    def counting(self) -> Iterator[None]:
        """Around Megatron's last work on the gradients, which would also move each bias."""
        for tokens, router in zip(self._tokens, self._routers, strict=True):
            tokens += router.local_tokens_per_expert
            router.local_tokens_per_expert.zero_()
        for total, logged in self._logged():
            total += logged
            logged.zero_()
        has_bias = self._config.moe_router_enable_expert_bias
        self._config.moe_router_enable_expert_bias = False
        try:
            yield
        finally:
            self._config.moe_router_enable_expert_bias = has_bias

    def finish(self) -> None:
        """Once the step is decided."""
        for total, logged in self._logged():
            logged.copy_(total)
        for tokens, router in zip(self._tokens, self._routers, strict=True):
            router.local_tokens_per_expert.copy_(tokens)
        if self._routers:
            _update_router_expert_bias(self._chunks, self._config)
        for router in self._routers:
            router.local_tokens_per_expert.zero_()

    def _logged(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        found = moe_utils.get_moe_layer_wise_logging_tracker() if self.sums else {}
        names = (each for each in enumerate(_LOSSES) if each[1] in found)
        return [(self._losses[place], found[name]["values"]) for place, name in names]
