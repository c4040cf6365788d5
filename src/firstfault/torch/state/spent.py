"""Gradients that an automatic block has applied: later lines may read them, and nothing more."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

import torch
from torch.autograd.graph import get_gradient_edge
from torch.optim import optimizer as optimizers

from firstfault.torch.state import digests
from firstfault.torch.state.setup import parameters_of


class Spent:
    def __init__(self) -> None:
        # Their ids, by parameter. A weak reference would bar `Module.to` from swapping them.
        self._gradients: dict[torch.Tensor, int] = {}
        self._watched: set[torch.Tensor] = set()
        self._hooks: dict[torch.Tensor, Any] = {}
        self._as_left = b""  # their digest at the loop's end
        self._step_hook: object = None

    def __bool__(self) -> bool:
        return bool(self._gradients)

    def note(self, parameters: Sequence[torch.Tensor]) -> None:
        self._gradients = {p: id(p.grad) for p in parameters if p.grad is not None}
        self.watch(parameters)

    def seal(self) -> None:
        """At a loop's end. An optimizer's step clears them, unless the script has changed them."""
        self._as_left = self._digest()
        if not self._step_hook:
            self._step_hook = optimizers.register_optimizer_step_pre_hook(self._before_step)

    def watch(self, leaves: Iterable[torch.Tensor]) -> None:
        """A backward pass that reaches any of these clears them all."""
        for each in leaves:
            if each.requires_grad and each.is_leaf and each not in self._watched:
                self._watched.add(each)
                each.register_hook(partial(self._on_gradient, each))

    def take(self) -> list[torch.Tensor]:
        """The parameters that still have them, which are then the caller's to clear."""
        known, self._gradients, self._as_left = self._gradients, {}, b""
        return [parameter for parameter, spent in known.items() if id(parameter.grad) == spent]

    def clear(self, *_: object) -> None:
        for parameter in self.take():
            parameter.grad = None

    def _digest(self) -> bytes:
        return digests.of_tree([parameter.grad for parameter in self._gradients])

    def _before_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        if self._as_left and any(each in self._gradients for each in parameters_of(optimizer)):
            as_left, self._as_left = self._as_left, b""
            if as_left == self._digest():
                self.clear()

    def _on_gradient(self, parameter: torch.Tensor, _: torch.Tensor) -> None:
        """`torch.autograd.grad` comes here too, but does not run the node that adds to `.grad`."""
        if self._gradients:
            if parameter in self._hooks:
                self._hooks[parameter].remove()
            with torch.enable_grad():
                node = get_gradient_edge(parameter).node
            self._hooks[parameter] = node.register_prehook(self.clear)
