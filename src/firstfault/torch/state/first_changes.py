"""What a loop's first attempt does to buffers that are in no `state_dict`, and seemed constant.

It may have updated a running mean, which a dropped attempt must put back. Or it has filled a table
once and for all, which must stay. A *probe* tells which: the change is undone, and the same batch
is run again for nothing. Whatever the probe does not change again is given back.

A module's own flags, such as `is_filled`, are undone with its buffers. If another mark has changed,
such as a length or a parent's flag, the passes may rely on the table. The probe then runs on it.
"""

from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch.nn import Module

from firstfault.torch.state import digests

Marks = dict[tuple[Module, str], Any]


class FirstChanges:
    """From a loop's first top until an attempt is kept."""

    def __init__(self, constants: Mapping[str, torch.Tensor], modules: Iterable[Module]) -> None:
        self._first = {name: each.detach().to("cpu", copy=True) for name, each in constants.items()}
        self._modules = list(modules)
        self._marks = self._marks_now()
        self._empty = [
            (module, name)
            for module in self._modules
            for name in module._non_persistent_buffers_set
            if name in module._buffers and module._buffers[name] is None
        ]
        self._filled: dict[str, torch.Tensor] = {}  # while they are undone
        self._flags: Marks = {}  # likewise
        self._flipped: list[tuple[Module, str]] = []  # by every attempt
        self._is_probed = self._is_undone = False

    def need_a_probe(self, changed: Iterable[str]) -> bool:
        is_made = any(module._buffers.get(name) is not None for module, name in self._empty)
        return not self._is_probed and (is_made or not self._first.keys().isdisjoint(changed))

    def undo(self, changed: Mapping[str, tuple[Module, torch.Tensor]]) -> None:
        """For a probe."""
        was_probed, self._is_probed = self._is_probed, True
        ours = {n: each for n, each in changed.items() if self._fits(n, each[1])}
        holders, before = {module for module, _ in ours.values()}, self._marks
        marks = {key: now for key, now in self._marks_now().items() if now != before.get(key)}
        if was_probed or not all(key[0] in holders and type(marks[key]) is bool for key in marks):
            return
        self._is_undone, self._flags, self._flipped = True, marks, list(marks)
        for name, (_, buffer) in ours.items():
            self._filled[name] = buffer.detach().to("cpu", copy=True)
            buffer.detach().copy_(self._first[name])
        self._unflip()

    def to_go_back_to(self, name: str, now: torch.Tensor, at_top: torch.Tensor) -> torch.Tensor:
        """After an attempt that is dropped, and was not the first."""
        filled = self._filled.pop(name, at_top)
        if not self._fits(name, at_top):
            return at_top
        is_unchanged = len(set(digests.of_tensors([now.contiguous(), at_top.contiguous()]))) == 1
        return filled if is_unchanged else self._first[name]

    def rewind(self, changed: Iterable[tuple[Module, str]]) -> None:
        """The same for flags, and for buffers that one attempt has made and another has changed."""
        flags, self._flags = self._flags, {}
        for (module, name), value in flags.items():
            if vars(module).get(name) is not value:
                vars(module)[name] = value
                self._flipped.remove((module, name))
        self._unflip()
        for module, name in set(changed).intersection(self._empty) if self._is_undone else ():
            module._buffers[name] = None

    def _unflip(self) -> None:
        for module, name in self._flipped:
            vars(module).pop(name, None)
            if (module, name) in self._marks:
                vars(module)[name] = self._marks[module, name]

    def _fits(self, name: str, buffer: torch.Tensor) -> bool:
        return name in self._first and self._first[name].shape == buffer.shape

    def _marks_now(self) -> Marks:
        return {
            (module, name): value
            for module in self._modules
            for name, value in vars(module).items()
            if (value is None or type(value) in (bool, int, str)) and name != "training"
        }
