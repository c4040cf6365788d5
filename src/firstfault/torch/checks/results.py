"""All that an attempt's passes give, so that a twin's result can stand in for a wrong one."""

from collections.abc import Sequence

import torch

from firstfault.torch import skeleton
from firstfault.torch.state import snapshot
from firstfault.torch.state.tracked import State
from firstfault.torch.transport.averaging import Offer


def pack(parameters: Sequence[torch.Tensor], state: State, metrics: dict[str, float]) -> bytes:
    gradients = [None if p.grad is None else _on_host(p.grad) for p in parameters]
    buffers = {name: _on_host(each) for name, each in _buffers(state).items()}
    return snapshot.pack((gradients, buffers, metrics))


@torch.no_grad()  # type: ignore[untyped-decorator]
def take(data: bytes, offer: Offer, state: State) -> dict[str, float]:
    """Returns the metrics to offer with them."""
    gradients, buffers, metrics = snapshot.unpack(data)
    for parameter, theirs in zip(offer.parameters, gradients, strict=True):
        if theirs is None or theirs.is_sparse:
            parameter.grad = None if theirs is None else theirs.to(parameter.device)
            continue
        if parameter.grad is None or parameter.grad.is_sparse:
            parameter.grad = torch.empty_like(parameter, dtype=theirs.dtype)
        skeleton.local(parameter.grad).copy_(theirs)
    for name, own in _buffers(state).items():
        if name in buffers and buffers[name].shape == own.shape:
            own.copy_(buffers[name])
    state.settle()
    return offer.metrics | dict(metrics)


def _buffers(state: State) -> dict[str, torch.Tensor]:
    changing = {name: each for name, (each, changes) in state.unsaved_buffers().items() if changes}
    return {str(place): each for place, each in enumerate(state.buffers())} | changing


def _on_host(tensor: torch.Tensor) -> torch.Tensor:
    return skeleton.local(tensor).detach().cpu()
