"""What a script sets up as it trains, and no `state_dict` holds: which parameters are frozen, and
which are in each of an optimizer's groups. A new process has missed the lines that changed those.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch.optim import Optimizer


class Setup:
    """It names each parameter by its place among all that are tracked."""

    def __init__(
        self, parameters: Callable[[], list[torch.Tensor]], optimizers: Sequence[Optimizer]
    ) -> None:
        self._parameters, self._optimizers = parameters, optimizers
        self._first: dict[int, bool] | None = None

    def note_first(self) -> None:
        """Where the script first comes to a loop or a phase."""
        if self._first is None:
            self._first = self.whole()["requires_grad"]

    def whole(self) -> dict[str, Any]:
        places = {parameter: place for place, parameter in enumerate(self._parameters())}
        return {
            "requires_grad": {place: each.requires_grad for each, place in places.items()},
            "groups": [
                [[places[each] for each in group["params"]] for group in _groups(optimizer)]
                for optimizer in self._optimizers
            ],
        }

    def changes(self) -> dict[str, Any]:
        """For a checkpoint, from which another script may go on with other parameters frozen."""
        whole, first = self.whole(), self._first or {}
        return whole | {"requires_grad": dict(whole["requires_grad"].items() - first.items())}

    def restore(self, saved: dict[str, Any], may_shrink: bool) -> None:
        """What does not fit is left for `load_state_dict` to refuse."""
        parameters = self._parameters()
        for place, flag in saved["requires_grad"].items():
            if place < len(parameters):
                parameters[place].requires_grad_(flag)
        for optimizer, wanted in zip(self._optimizers, saved["groups"], strict=False):
            groups = _groups(optimizer)
            if may_shrink:
                del groups[len(wanted) :]
            for places in wanted[len(groups) :]:
                if all(place < len(parameters) for place in places):
                    groups.append(optimizer.defaults | {"params": [parameters[i] for i in places]})


def parameters_of(optimizer: Optimizer) -> Iterator[torch.Tensor]:
    return (each for group in _groups(optimizer) for each in group["params"])


def _groups(optimizer: Optimizer) -> list[dict[str, Any]]:
    return getattr(optimizer, "param_groups", [])
