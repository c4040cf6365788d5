"""What a script sets up as it trains, and no `state_dict` holds: which parameters are frozen, and
which are in each of an optimizer's groups. A new process has missed the lines that changed those.

A hand-written scheduler that is not tracked is the same case. No check could refuse it, since a
sound loop that sets its rate from `step.number` looks just the same. So its counts come back too:
those numbers that have changed, in any object that holds a tracked optimizer and no model.
"""

import gc
from collections.abc import Callable, Iterator, Sequence
from types import FunctionType, ModuleType
from typing import Any

import torch
from torch.optim import Optimizer

_NO_SCHEDULERS = type, ModuleType, FunctionType, torch.nn.Module


class Setup:
    """It names each parameter by its place among all that are tracked."""

    def __init__(
        self, parameters: Callable[[], list[torch.Tensor]], tracked: Sequence[object]
    ) -> None:
        self._parameters, self._tracked = parameters, tracked
        self._optimizers = [each for each in tracked if isinstance(each, Optimizer)]
        self._schedulers: dict[str, tuple[object, dict[str, Any]]] = {}  # with their first numbers
        self._first: dict[int, bool] | None = None
        self._loaded_flags: dict[int, bool] = {}  # from a checkpoint, as are the counts
        self._loaded_counts: dict[str, Any] = {}

    def note_first(self) -> None:
        """Where the script first comes to a loop or a phase."""
        if self._first is None:
            self._first = self.whole()["requires_grad"]

    def find_schedulers(self) -> None:
        """Where the script comes to a loop, since it may build one for each phase."""
        known = {id(each) for each in self._tracked}
        holders = [each for each in _holders(self._optimizers) if id(each) not in known]
        before = {id(each): first for each, first in self._schedulers.values()}
        names = [self._name(each) for each in holders]
        self._schedulers = {
            name: (each, before.get(id(each), _numbers(each)))
            for name, each in zip(names, holders, strict=True)
            if names.count(name) == 1
        }

    def whole(self) -> dict[str, Any]:
        places = {parameter: place for place, parameter in enumerate(self._parameters())}
        return {
            "requires_grad": {place: each.requires_grad for each, place in places.items()},
            "groups": [
                [[places[each] for each in group["params"]] for group in _groups(optimizer)]
                for optimizer in self._optimizers
            ],
            "counts": {
                name: dict(_numbers(each).items() - first.items())
                for name, (each, first) in self._schedulers.items()
            },
        }

    def changes(self) -> dict[str, Any]:
        """For a checkpoint, from which another script may go on with other parameters frozen."""
        whole, first = self.whole(), self._first or {}
        unchanged = {each for each in first.items() if each[0] not in self._loaded_flags}
        return whole | {"requires_grad": dict(whole["requires_grad"].items() - unchanged)}

    def restore_early(self, saved: dict[str, Any]) -> None:
        """At `track`, after which the script may yet add groups, and build its schedulers."""
        self._loaded_flags, self._loaded_counts = saved["requires_grad"], saved.get("counts", {})
        self.restore({"requires_grad": self._loaded_flags, "groups": []}, may_shrink=False)

    def restore_the_rest(self) -> None:
        rest = {"requires_grad": {}, "groups": [], "counts": self._loaded_counts}
        self.restore(rest, may_shrink=False)

    def restore(self, saved: dict[str, Any], may_shrink: bool) -> None:
        """What does not fit is left for `load_state_dict` to refuse."""
        for name, counts in saved.get("counts", {}).items():
            if name in self._schedulers:
                scheduler, first = self._schedulers[name]
                vars(scheduler).update(first | counts)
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

    def _name(self, scheduler: object) -> str:
        held = set(map(id, vars(scheduler).values()))
        places = [place for place, each in enumerate(self._optimizers) if id(each) in held]
        return f"{type(scheduler).__qualname__} of {places}"


def _holders(optimizers: Sequence[Optimizer]) -> list[object]:
    """Python may keep an object's attributes in the object itself, or in a dict."""
    wanted = set(map(id, optimizers))
    direct = gc.get_referrers(*optimizers)
    found = []
    for each in (*direct, *gc.get_referrers(*(d for d in direct if type(d) is dict))):
        if not isinstance(each, _NO_SCHEDULERS) and type(each).__dictoffset__:
            held = vars(each).values()
            has_model = any(issubclass(type(value), torch.nn.Module) for value in held)
            is_ours = type(each).__module__.startswith("firstfault.")
            if not (has_model or is_ours or wanted.isdisjoint(map(id, held))):
                found.append(each)
    return list({id(each): each for each in found}.values())


def _numbers(scheduler: object) -> dict[str, Any]:
    return {name: v for name, v in vars(scheduler).items() if type(v) in (int, float, bool)}


def parameters_of(optimizer: Optimizer) -> Iterator[torch.Tensor]:
    return (each for group in _groups(optimizer) for each in group["params"])


def _groups(optimizer: Optimizer) -> list[dict[str, Any]]:
    return getattr(optimizer, "param_groups", [])
