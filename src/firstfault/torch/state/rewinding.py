"""What the passes change in the shared state, buffers and gradients, and how it is undone."""

import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch

from firstfault.torch import skeleton
from firstfault.torch.state import digests, memory
from firstfault.torch.state.first_changes import FirstChanges
from firstfault.torch.state.given import is_writable
from firstfault.torch.state.objects import Objects, Stateful
from firstfault.torch.transport.buckets import summed_as


class Rewindable(Objects):
    def __init__(self, shared: Sequence[Stateful], own: Sequence[Any]) -> None:
        super().__init__(shared, own)
        # Parameters whose gradients have been averaged, and that no optimizer has stepped since.
        # A loop that accumulates over several steps carries those, so they are state too.
        self.unapplied: set[torch.Tensor] = set()
        self._marked_versions: dict[torch.Tensor, int] = {}
        self._marked_digests: dict[torch.Tensor, bytes] = {}
        self._changed_early: set[torch.Tensor] = set()  # parameters, as `max_norm` changes one
        self._marked_buffers: dict[str, torch.Tensor] = {}
        self._marked_unsaved: dict[str, tuple[torch.Tensor, int]] = {}  # with their versions
        self._unsaved_digests: dict[str, bytes] = {}
        self._first = FirstChanges({}, ())
        self._has_rewound = False
        self._changing: dict[str, None] = {}  # the names of such buffers, as they were found out
        self._marked_gradients: dict[int, torch.Tensor] = {}
        self._marked_zeroed: list[int] | None = None
        self._keeps_gradients = False  # one that was applied has outlasted the next passes
        self._held = self._held_gradients()

    def unsaved_buffers(self) -> dict[str, tuple[torch.Tensor, bool]]:
        """Those in no `state_dict`, each with whether the script has been seen to change it.

        Most are constants or caches. The rest are state, as they are under DDP.
        """
        parts = self._named_buffers(saved=False).items()
        return {name: (part, name in self._changing) for name, part in parts if is_writable(part)}

    def mark(self, by_content: bool = False) -> None:
        """At the top of each attempt.

        A change through `.data` leaves a parameter's version as it was. `by_content` finds those
        too, at the cost of two passes over the weights.
        """
        self._marked_digests = self.digests_of_weights() if by_content else {}
        self._marked_versions = {each: each._version for each in self.parameters()}
        self._note_changed_buffers()
        changing = self.changing_buffers().items()
        self._marked_buffers = {name: buffer.detach().clone() for name, buffer in changing}
        unsaved = self.unsaved_buffers().items()
        self._unsaved_digests = {n: digests.of_tree(b) for n, (b, _) in unsaved if by_content}
        if by_content or not self._has_rewound:
            constants = {n: b for n, (b, changes) in unsaved if by_content and not changes}
            self._first = FirstChanges(constants, self.submodules().values() if by_content else ())
        self._has_rewound = False
        self._held = self._held_gradients()
        carried, self._marked_zeroed = self._carried()
        self._marked_gradients = {index: each.clone() for index, each in carried.items()}
        for each in self.parameters():
            if each.grad is not None:
                each.grad.firstfault_was_applied = each not in self.unapplied

    def note_early_changes(self) -> None:
        """In `reduce()`."""
        self.attributes.forget()
        marked = self._marked_versions.items()
        self._changed_early.update(each for each, version in marked if each._version != version)
        self._note_changed_buffers()
        gradients = (each.grad for each in self.parameters())
        self._keeps_gradients |= any(getattr(g, "firstfault_was_applied", False) for g in gradients)
        if before := self._marked_digests:
            now = self.digests_of_weights().items()
            self._changed_early.update(each for each, digest in now if digest != before.get(each))

    def _note_changed_buffers(self) -> None:
        """Of those in no `state_dict`, since the last look or load."""
        unsaved = {name: buffer for name, (buffer, _) in self.unsaved_buffers().items()}
        for name, buffer in unsaved.items():
            was, version = self._marked_unsaved.get(name, (buffer, buffer._version))
            is_changed = (
                skeleton.identity(was) != skeleton.identity(buffer) or was._version != version
            )
            if digest := self._unsaved_digests.pop(name, None):
                is_changed |= digest != digests.of_tree(buffer)
            if is_changed and was.shape == buffer.shape:
                self._changing[name] = None
        self._marked_unsaved = {name: (each, each._version) for name, each in unsaved.items()}

    @property
    def passes_change_weights(self) -> bool:
        """Which no rewind undoes."""
        return bool(self._changed_early)

    @property
    def needs_a_probe(self) -> bool:
        return self._first.need_a_probe(self._changing)

    def begin_a_probe(self) -> None:
        holders, changing = self._holders_of_buffers(saved=False), self._changing_unsaved().items()
        self._first.undo({name: (holders[name][0], each) for name, each in changing})

    def rewind(self) -> None:
        """The first change to a buffer in no `state_dict` is left to `FirstChanges`."""
        self._rewind_tensors()
        holders = self._holders_of_buffers(saved=False).items()
        self._first.rewind(holder for name, holder in holders if name in self._changing)

    def _rewind_tensors(self) -> None:
        self.settle()
        self._has_rewound = True
        for name, buffer in self.changing_buffers().items():
            if (
                marked := self._marked_buffers.get(name)
            ) is not None and buffer.shape == marked.shape:
                buffer.detach().copy_(self._first.to_go_back_to(name, buffer, marked))
        self._carry(self._marked_gradients, self._marked_zeroed)

    @contextmanager
    def as_marked(self) -> Iterator[None]:
        """Rewinds for a moment, and keeps what the passes have done."""
        gradients = [(each, each.grad) for each in self.parameters()]
        buffers = [(each, each.detach().clone()) for each in self.changing_buffers().values()]
        unapplied = self.unapplied
        for parameter, _ in gradients:
            parameter.grad = None
        self._rewind_tensors()
        try:
            yield
        finally:
            for buffer, now in buffers:
                buffer.detach().copy_(now)
            for parameter, gradient in gradients:
                parameter.grad = gradient
            self.unapplied = unapplied

    def changing_buffers(self) -> dict[str, torch.Tensor]:
        return self._named_buffers(saved=True) | self._changing_unsaved()

    def _changing_unsaved(self) -> dict[str, torch.Tensor]:
        unsaved = self.unsaved_buffers() if self._changing else {}
        return {name: unsaved[name][0] for name in self._changing if name in unsaved}

    def _load_unsaved(self, theirs: dict[str, torch.Tensor]) -> list[str]:
        """Returns the names that fit. A cache grows with what its own replica has read."""
        ours, holders = self._named_buffers(saved=False), self._holders_of_buffers(saved=False)
        self._marked_unsaved, self._unsaved_digests, self._first = {}, {}, FirstChanges({}, ())
        fitting = [
            path for path in theirs if path in ours and ours[path].shape == theirs[path].shape
        ]
        for path in fitting:
            (module, name), own, value = holders[path], ours[path], theirs[path]
            if is_writable(own):
                own.detach().copy_(value)
            elif own is module._buffers[name] and not own.equal(value := value.to(own, copy=True)):
                module._buffers[name] = value
        return fitting

    def _carried(self) -> tuple[dict[int, torch.Tensor], list[int] | None]:
        """With the places of the zeros. An optimizer steps on those, and not on None."""
        keeps, carried, zeroed = self._keeps_gradients, {}, []
        for index, each in enumerate(self.parameters() if self.unapplied or keeps else ()):
            if each.grad is None or not (keeps or each in self.unapplied):
                continue
            if each in self.unapplied or each.grad.is_sparse or skeleton.local(each.grad).any():
                carried[index] = each.grad
            else:
                zeroed.append(index)
        return carried, zeroed if keeps else None

    def _carry(self, gradients: dict[int, torch.Tensor], zeroed: list[int] | None) -> None:
        parameters, zeros = self.parameters(), set(zeroed or ())
        for index, parameter in enumerate(parameters):
            held, wanted = parameter.grad, gradients.get(index)
            if index in zeros and not self._is_the_scripts(parameter):
                parameter.grad = torch.zeros_like(parameter, dtype=summed_as(parameter))
            elif not self._is_the_scripts(parameter) or (wanted is not None and wanted.is_sparse):
                parameter.grad = wanted
            elif wanted is None:
                held.zero_()
            else:
                held.copy_(wanted)
        self.unapplied = {parameters[index] for index in gradients}

    def keep_room_for_gradients(self) -> None:
        ours = [each for each in self.parameters() if not self._is_the_scripts(each)]
        memory.keep_room_for_gradients(ours)

    def _is_the_scripts(self, parameter: torch.Tensor) -> bool:
        """Whether it may reach that gradient by another name, or a buffer that it is a view of."""
        if parameter.grad is None or parameter.grad._base is not None:
            return parameter.grad is not None
        return self._held.get(parameter) == id(parameter.grad)

    def _held_gradients(self) -> dict[torch.Tensor, int]:
        """Between steps: those that something else than their parameters refers to."""
        found = [each for each in self.parameters() if type(each.grad) is torch.Tensor]
        if not found:
            return {}
        (plain := torch.zeros(1)).grad = torch.zeros(1)
        held = (p for p in found if sys.getrefcount(p.grad) > sys.getrefcount(plain.grad))
        return {each: id(each.grad) for each in held if not each.grad.is_sparse}
