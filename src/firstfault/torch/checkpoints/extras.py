"""What a checkpoint holds beside the objects' `state_dict`s, in the form that an export has it.

It goes by the parameters' names where it can, since the next job may divide them otherwise.
"""

from collections.abc import Collection
from typing import Any

import torch

from firstfault.torch.checkpoints import names
from firstfault.torch.checkpoints.by_name import Named
from firstfault.torch.state.tracked import State

_GROUPS = "groups", "first groups", "opening"  # the parts of a setup that go by places


def of(state: State) -> dict[str, Any]:
    """DCP keeps each tuple whole."""
    called, setup = names.of_all_parameters(state), state.setup.changes()
    carried, zeroed = state.gradients.carried()
    state.inventory.note_changes(by_content=True)
    flat = state.gradients.flat_to_save()
    return {
        "requires_grad": {called[at]: flag for at, flag in setup["requires_grad"].items()},
        "groups": (called, {part: setup[part] for part in _GROUPS}),
        "schedulers": (setup["counts"], setup["bases"]),
        "gradients": {called[at]: each for at, each in carried.items()},
        "zeroed": dict.fromkeys((called[at] for at in zeroed or ()), True),
        "buffers": state.inventory.unsaved_state(),
        "held": state.given.held(),
    } | ({"flat": (flat, state.gradients.is_mid_sum)} if any(e is not None for e in flat) else {})


class Extras:
    """Those of the objects that are `loaded` under their own names."""

    def __init__(self, saved: Named, state: State, loaded: Collection[str]) -> None:
        self._saved, self._state = saved, state
        self._called = names.of_all_parameters(state)
        self._places = {n: at for at, n in enumerate(self._called) if n.split(".")[0] in loaded}
        ours = zip(names.of_objects(state.objects), state.objects, strict=True)
        left = [each for name, each in ours if name not in loaded]
        self._has_optimizers = not any(isinstance(each, torch.optim.Optimizer) for each in left)
        self._has_models = not any(isinstance(each, torch.nn.Module) for each in left)

    def setup(self) -> dict[str, Any]:
        """As `Setup.changes`."""
        setup = {"requires_grad": self._by_place("requires_grad"), "groups": []}
        if not self._has_optimizers:
            return setup
        counts, bases = self._whole("schedulers")
        called, groups = ([], {}) if _key("groups") in self._saved.apart else self._whole("groups")
        fits = called == self._called[: len(called)] or self._called == called[: len(self._called)]
        return setup | {"counts": counts, "bases": bases} | (groups if fits else {})

    def load_the_rest(self) -> bool:
        """After the objects' state. Returns whether it has held anything that no digest covers."""
        state = self._state
        carried, zeroed = self._by_place("gradients", are_tensors=True), self._by_place("zeroed")
        if carried or zeroed:
            state.gradients.load(carried, list(zeroed) or None)
        if has_flat := self._has_optimizers and _key("flat") in self._saved.keys:
            state.gradients.load_flat(*self._whole("flat"))
        keys = self._saved.under(_key("buffers")) if self._has_models else ()
        held = state.inventory.state() | state.inventory.unsaved()
        ours = {_key("buffers", name): name for name in held}
        buffers = {ours[k]: v for k, v in self._fetch(dict.fromkeys(ours.keys() & keys)).items()}
        state.inventory.load(buffers, buffers, buffers)
        if _key("held") not in self._saved.apart:
            state.given.put_back(self._whole("held"))
        return bool(carried or zeroed or has_flat or buffers)

    def _whole(self, part: str) -> Any:
        return self._fetch({_key(part): None})[_key(part)]

    def _by_place(self, part: str, are_tensors: bool = False) -> dict[int, Any]:
        saved, parameters = self._saved, self._state.parameters()
        places = {_key(part, name): at for name, at in self._places.items()}
        wanted: dict[str, torch.Tensor | None] = dict.fromkeys(places.keys() & saved.keys)
        for key in wanted.keys() & saved.tensors.keys() if are_tensors else ():
            dtype = saved.tensors[key].properties.dtype
            wanted[key] = torch.empty_like(parameters[places[key]].detach(), dtype=dtype)
        return {places[key]: each for key, each in self._fetch(wanted).items()}

    def _fetch(self, wanted: dict[str, torch.Tensor | None]) -> dict[str, Any]:
        for key in wanted:
            self._saved.check_not_apart(key)
        return self._saved.fetch(wanted)


def _key(*path: str) -> str:
    return names.key_of([names.OURS, *path])
