"""Whether a round of several batches gives what rounds of one batch would.

It does if only backward passes change the gradients that its earlier batches have left. Whatever
else does so is an *edit*. Nothing here asks what an edit is meant for: the step is run anew, and
every round from then on has one batch. So a false alarm costs only time.
"""

from collections import defaultdict
from collections.abc import Sequence

import torch
from msgspec import Struct

from firstfault.torch import skeleton
from firstfault.torch.checks import checksums
from firstfault.torch.state import unsynced

SAMPLED = 256  # elements of each gradient


class _Mark(Struct, frozen=True, gc=False):
    """A write through `.data`, or by a collective, shows only in the content."""

    identity: int
    version: int
    content: bytes | torch.Tensor

    def is_of_the_same(self, other: "_Mark") -> bool:
        return self.identity == other.identity and self.version == other.version


class Edits:
    """Of one round. Unless it `is_exact`, content is only sampled."""

    def __init__(self, is_exact: bool) -> None:
        self._is_exact, self._is_found = is_exact, False
        self._marks: dict[torch.Tensor, _Mark | None] = {}
        self._adding: set[torch.Tensor] = set()
        self._averaging: set[torch.Tensor] = set()  # by DDP, until the backward pass ends
        # By device and type: what each content was, and then what it is.
        self._pairs: defaultdict[object, list[torch.Tensor]] = defaultdict(list)
        self._differences: list[torch.Tensor] = []

    def watch(self, parameters: Sequence[torch.Tensor], carriers: Sequence[torch.Tensor]) -> None:
        """As each batch but the first begins."""
        self._look_at_all()
        flat = {_storage(each.grad) for each in carriers}
        for each in (each for each in parameters if each not in self._marks):
            # An optimizer's slice of a weight may have a slice of a buffer for its gradient.
            if each.grad is not None and (each.requires_grad or _storage(each.grad) not in flat):
                self._marks[each] = self._mark(each)

    def before_backward(self, parameter: torch.Tensor) -> None:
        if parameter in self._marks and parameter not in self._averaging:
            self._look(parameter)
            self._adding.add(parameter)

    def after_backward(self, parameter: torch.Tensor) -> None:
        """Before the script's own hooks."""
        if parameter not in self._marks:
            return
        was, now = self._marks[parameter], self._mark(parameter)
        # FSDP2 announces nothing before it adds, and then changes only the content.
        if parameter not in self._adding and was and (now is None or not was.is_of_the_same(now)):
            self._is_found = True
        self._marks[parameter] = now
        self._adding.discard(parameter)

    def after_hooks(self, parameter: torch.Tensor) -> None:
        """DDP's average is a part of the backward pass, and ends in a callback of the engine's."""
        if parameter in self._marks and unsynced.is_averaging():
            self._look(parameter)
            if not self._averaging:
                queue = torch.autograd.Variable._execution_engine.queue_callback
                queue(lambda: queue(self._end_averaging))
            self._averaging.add(parameter)

    def are_found(self) -> bool:
        """Once its last batch has ended. It waits for the device."""
        self._look_at_all()
        if self._is_found or not (found := self._differences):
            return self._is_found
        return bool(torch.stack([each.to(found[0].device) for each in found]).any())

    def _end_averaging(self) -> None:
        self._marks, self._averaging = {each: self._mark(each) for each in self._marks}, set()

    def _look_at_all(self) -> None:
        """Contents are compared all at once, and bit for bit. It waits for no device."""
        for each in self._marks:
            self._look(each)
        while self._pairs:
            some = self._pairs.popitem()[1]
            was, now = (torch.cat(each).view(torch.uint8) for each in (some[::2], some[1::2]))
            self._differences.append((was != now).any())

    def _look(self, parameter: torch.Tensor) -> None:
        was, now = self._marks[parameter], self._mark(parameter)
        self._marks[parameter] = now
        if not (was and now) or not (self._is_exact or was.is_of_the_same(now)):
            self._is_found = True
        elif isinstance(was.content, bytes) or isinstance(now.content, bytes):
            self._is_found |= was.content != now.content
        elif (kind := _kind(was.content)) != _kind(now.content):
            self._is_found = True
        else:
            self._pairs[kind[:2]] += was.content, now.content

    def _mark(self, parameter: torch.Tensor) -> _Mark | None:
        if (gradient := parameter.grad) is None:
            return None
        part = skeleton.local(gradient)
        part = part.detach() if part.requires_grad else part
        part = part._values() if part.is_sparse else part
        content = _hash(part) if self._is_exact else _sample(part)
        is_view = gradient._base is not None  # whose version rises with those of the other views
        return _Mark(id(gradient), 0 if is_view else gradient._version, content)


def _storage(gradient: torch.Tensor) -> int | None:
    return None if gradient.is_sparse else skeleton.local(gradient).untyped_storage().data_ptr()


def _hash(part: torch.Tensor) -> bytes | torch.Tensor:
    (found,) = checksums.begin([part.contiguous()])
    return found if isinstance(found, bytes) else found.column.narrow(0, found.row, 1)


def _sample(part: torch.Tensor) -> torch.Tensor:
    """One operator, since each batch takes three of each gradient."""
    stride = (length := part.numel()) // SAMPLED | 1
    return torch.as_strided_copy(part.contiguous(), [-(-length // stride)], [stride])


def _kind(content: torch.Tensor) -> tuple[torch.device, torch.dtype, int]:
    return content.device, content.dtype, content.numel()
