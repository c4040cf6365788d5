"""The modules' buffers by name: one inventory for rewinds, twins, checkpoints and digests.

Any buffer may be None for a time, change its shape, or be bound to another tensor. One that is in
no `state_dict` is taken for a constant until it is seen to change, and is state from then on.

The first change of a constant, or of a buffer that was None, may have filled a table once and for
all. So a rewind *leaves* it. If the next attempt changes it again, that attempt is *tainted*: it
must not count, and its rewind undoes both.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import torch
from torch.nn import Module

from firstfault.torch import skeleton
from firstfault.torch.state import digests
from firstfault.torch.state.given import is_writable
from firstfault.torch.state.walks import Walk

Values = Mapping[str, torch.Tensor | None]

# Each module's buffers' shapes when it was first tracked. A script may call `track` again.
_BUILT: WeakKeyDictionary[Module, dict[str, list[int] | None]] = WeakKeyDictionary()


class _Slot(NamedTuple):
    modules: tuple[Module, ...]  # from the tracked one down to the buffer's own
    name: str

    @property
    def is_saved(self) -> bool:
        return self.name not in self.modules[-1]._non_persistent_buffers_set

    @property
    def held(self) -> Any:
        return self.modules[-1]._buffers[self.name]

    @property
    def part(self) -> Any:
        return skeleton.local(self.held)

    @property
    def shape(self) -> list[int] | None:
        return None if self.held is None else list(self.held.shape)

    def first_shape(self) -> list[int] | None:
        return _BUILT.setdefault(self.modules[-1], {}).setdefault(self.name, self.shape)

    def hold(self, tensor: torch.Tensor | None) -> None:
        self.modules[-1]._buffers[self.name] = tensor

    def write(self, value: torch.Tensor | None) -> None:
        """In place if it fits, since the script may reach the buffer by another name."""
        own = self.part
        if value is None or own is None:
            device = next((each.device for each in self.modules[0].parameters()), None)
            self.hold(value if value is None else value.to(device, copy=True))
        elif own.shape == value.shape and is_writable(own):
            own.detach().copy_(value)
        elif own is self.held and not own.equal(value := value.to(own, copy=True)):
            self.hold(value)

    def marks(self) -> list[dict[str, Any]]:
        """Such as `is_filled` or `length`, by which the passes may know what it holds."""
        attributes = (vars(each).items() for each in self.modules)
        return [{k: v for k, v in each if k != "training" and _is_a_mark(v)} for each in attributes]


class _Copy(NamedTuple):
    held: Any
    value: Any
    stamp: object
    marks: list[dict[str, Any]]

    def put_back(self, slot: _Slot, with_marks: bool) -> None:
        if slot.held is not self.held:
            slot.hold(self.held)
            vars(slot.modules[-1]).update({} if slot.is_saved else self.marks[-1])
        if self.value is not None and slot.part.shape != self.value.shape:  # resized in place
            self.held.data = self.value.to(self.held, copy=True)
        slot.write(self.value)
        for module, marks in zip(slot.modules, self.marks if with_marks else (), strict=False):
            vars(module).update(marks)


class Buffers:
    def __init__(self, walk: Walk) -> None:
        self._walk = walk
        self.changing: dict[str, None] = {}  # those in no `state_dict` that are state
        self.growing: set[str] = set()  # those whose shapes the passes change again and again
        self._constants: dict[str, _Copy] = {}  # in host memory, since they were first seen
        self._at_top: dict[str, _Copy] = {}
        self._doubtful: set[str] = set()  # of those: constants, and None
        self._left: dict[str, _Copy] = {}  # from before a change that a rewind has left
        self._tainted: set[str] = set()
        self._has_rewound = False
        self.as_built()

    def as_built(self) -> dict[str, list[int]]:
        """The shapes of those in a `state_dict` that training has not resized."""
        slots = ((n, s) for n, s in self._slots().items() if s.first_shape() == s.shape)
        return {name: shape for name, each in slots if each.is_saved and (shape := each.shape)}

    def check_built_alike(self, theirs: Mapping[str, list[int]]) -> None:
        """An empty one may be waiting for a load to fill it."""
        for name, slot in self._slots().items():
            ours, then = slot.first_shape(), theirs.get(name)
            if ours and all(ours) and then and then not in (ours, slot.shape):
                raise ValueError(
                    f"the buffer {slot.name} has the shape {then} there, and not {ours}"
                )

    @property
    def are_tainted(self) -> bool:
        return bool(self._tainted)

    def saved(self) -> list[torch.Tensor]:
        """This rank's part of each one that is in a `state_dict`."""
        held = dict.fromkeys(each.held for each in self._slots().values() if each.is_saved)
        return [skeleton.local(each) for each in held if each is not None]

    def unsaved(self) -> dict[str, torch.Tensor]:
        slots = self._slots().items()
        return {n: each.part for n, each in slots if not (each.is_saved or each.held is None)}

    def state(self) -> dict[str, torch.Tensor | None]:
        slots = self._slots().items()
        return {name: each.part for name, each in slots if each.is_saved or name in self.changing}

    def unsaved_state(self) -> dict[str, torch.Tensor]:
        return {name: each for name, each in self.unsaved().items() if name in self.changing}

    def mark(self, by_content: bool) -> None:
        self.note_changes(by_content)
        slots = self._slots()
        constants = {n: s for n, s in slots.items() if not (s.is_saved or n in self.changing)}
        self._constants |= _copies({n: s for n, s in constants.items() if n not in self._constants})
        for name, slot in constants.items():  # the script may have set any since the copy was made
            self._constants[name] = self._constants[name]._replace(marks=slot.marks())
        state = {name: each for name, each in slots.items() if name not in constants}
        self._at_top = self._constants | _copies(state, device=None)
        self._doubtful = {n for n, each in slots.items() if n in constants or each.held is None}
        self._left = self._left if self._has_rewound else {}
        self._tainted, self._has_rewound = set(), False

    def note_changes(self, by_content: bool) -> None:
        """Of constants. A change through `.data` shows only in their content."""
        for name, slot in self._slots().items() if self._constants else ():
            if (was := self._constants.get(name)) and (
                was.stamp != _stamp(slot.part) or (by_content and _differ(was.value, slot.part))
            ):
                del self._constants[name]
                if not (was.value is None or slot.held is None or _is_a_cache(slot, was)):
                    self.changing[name] = None

    def note_passes(self, by_content: bool) -> None:
        self.note_changes(by_content)
        for name, slot in self._slots().items() if self._left else ():
            top = self._at_top.get(name) if name in self._left else None
            if top and _differ(top.value, slot.part) and not _is_a_cache(slot, top):
                first = self._at_top[name] = self._left.pop(name)
                self._tainted.add(name)
                self.growing.update([name] * (_form(first.value) != _form(slot.part)))

    def rewind(self) -> None:
        self.note_passes(by_content=False)
        self._has_rewound = True
        self._left = self._put_back() | self._left

    @contextmanager
    def as_marked(self) -> Iterator[None]:
        slots = {n: each for n, each in self._slots().items() if n not in self._constants}
        now = _copies(slots, device=None)
        self._put_back()
        try:
            yield
        finally:
            for name, slot in slots.items():
                now[name].put_back(slot, with_marks=True)

    def _put_back(self) -> dict[str, _Copy]:
        """Returns those that it leaves."""
        left = {}
        for name, slot in self._slots().items():
            if (was := self._at_top.get(name)) is None or name in self._constants:
                continue
            before, now = _form(was.value), _form(slot.part)
            is_known = name in self._tainted or name in self.growing
            is_plain = before == now or (slot.is_saved and before[1:] == now[1:])
            if is_known or (is_plain and name not in self._doubtful):
                was.put_back(slot, with_marks=name in self._tainted or before != now)
            elif was.stamp != _stamp(slot.part) or name in self.changing:
                left[name] = was
        return left

    def load(self, values: Values, changing: Iterable[str] = (), grow: Iterable[str] = ()) -> None:
        """A cache grows with what its own replica has read, so it keeps its size."""
        slots = self._slots()
        self._at_top = {n: each for n, each in self._at_top.items() if n not in self._constants}
        self._constants, self._left = {}, {}
        self.changing |= dict.fromkeys(n for n in changing if n in slots and not slots[n].is_saved)
        self.growing.update(grow)
        for name in values.keys() & slots.keys():
            slot, value, own = slots[name], values[name], slots[name].part
            is_absent = own is None or value is None
            may_grow = name in self.changing and (is_absent or value.numel() >= own.numel())  # type: ignore[union-attr]
            fits = _form(own)[:1] == _form(value)[:1]
            if fits or may_grow or slot.is_saved or name in self.growing:
                slot.write(value)

    def digests(self) -> dict[str, tuple[tuple[int, ...], bytes]]:
        """Of those in no `state_dict`, with their shapes."""
        return {n: (tuple(each.shape), digests.of_tree(each)) for n, each in self.unsaved().items()}

    def note_twins(self, theirs: Sequence[Mapping[str, tuple[tuple[int, ...], bytes]]]) -> None:
        """A constant that replicas have built differently is state, as no process can build it."""
        for name in theirs[0]:
            found = {each[name] for each in theirs if name in each}
            if len(found) > 1 == len({shape for shape, _ in found}):
                self.changing[name] = None
                self._constants.pop(name, None)

    def _slots(self) -> dict[str, _Slot]:
        slots = {}
        for prefix, path in self._walk.with_buffers():
            for name in sorted(path[-1]._buffers.keys()):  # TorchScript's is no dict
                if (slot := _Slot(path, name)).held is None or skeleton.is_dense(slot.part):
                    slots[f"{prefix}.{name}"] = slot
        return slots


def _copies(slots: Mapping[str, _Slot], device: str | None = "cpu") -> dict[str, _Copy]:
    copies = {}
    for name, slot in slots.items():
        value = part = slot.part
        if part is not None and is_writable(part):
            value = part.detach().to(device or part.device, copy=True)
        copies[name] = _Copy(slot.held, value, _stamp(part), slot.marks())
    return copies


def _is_a_mark(value: Any) -> bool:
    if isinstance(value, tuple):
        return all(isinstance(each, int) for each in value)
    if type(value) is torch.Tensor:
        return not (value.dim() or value.is_floating_point())
    return value is None or isinstance(value, int)


def _form(part: torch.Tensor | None) -> tuple[object, ...]:
    return () if part is None else (part.shape, part.dtype)


def _stamp(part: torch.Tensor | None) -> object:
    return None if part is None else (skeleton.identity(part), is_writable(part) and part._version)


def _differ(one: torch.Tensor | None, other: torch.Tensor | None) -> bool:
    if one is None or other is None:
        return one is not other
    return len(set(digests.of_tensors([one.contiguous(), other.contiguous()]))) > 1


def _is_a_cache(slot: _Slot, was: _Copy) -> bool:
    """Its module keeps its size beside it, where no twin or checkpoint would be told of that."""
    return not slot.is_saved and _form(was.value) != _form(slot.part) and slot.marks() != was.marks
