"""The tensors that move between a step's passes, whatever the batch: a teacher, or an average.

A replica may run the same pass of several ranks, or run it again. Each time it begins on the values
that a rank would have had there, so they move as often as under DDP.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import torch

from firstfault.torch import skeleton
from firstfault.torch.checks import checksums

FIRST_STEPS = 4  # a teacher that begins as its student does not move until that has

Values = dict[str, torch.Tensor]


class Moving:
    def __init__(self) -> None:
        self.names: set[str] = set()  # of those that have been seen to move
        self._before: dict[int, Values] = {}  # each pass of this step, and after its last
        self._steps, self._is_to_hash = 0, False

    def begin_step(self, module: torch.nn.Module) -> None:
        self._module, self._before = module, {}
        self._steps += 1
        self._is_to_hash = self._steps <= FIRST_STEPS or self._steps.bit_count() == 1

    def note(self, index: int) -> None:
        self._before[index] = self._now()

    def go_to(self, index: int) -> None:
        self._put(self._before.get(index, {}))

    @contextmanager
    def in_pass(self, index: int) -> Iterator[None]:
        self.go_to(index)
        with self.watching_weights():
            yield
        if index + 1 not in self._before:
            self.note(index + 1)

    @contextmanager
    def kept(self) -> Iterator[None]:
        now = self._now()
        yield
        self._put(now)

    def watching_weights(self) -> "_Watch":
        """A change through `.data` shows only in the content, so some passes are hashed too."""
        by_content, self._is_to_hash = self._is_to_hash, False
        return _Watch(self.names, self._weights(), by_content)

    def watching_buffers(self) -> "_Watch":
        """Around a hook. The job itself sees to those that the passes change."""
        return _Watch(self.names, dict(self._module.named_buffers()), by_content=False)

    def _weights(self) -> Values:
        return dict(self._module.named_parameters())

    def _held(self) -> Values:
        found = self._weights() | dict(self._module.named_buffers()) if self.names else {}
        return {name: each for name, each in found.items() if name in self.names}

    def _now(self) -> Values:
        return {name: each.detach().clone() for name, each in self._held().items()}

    def _put(self, values: Values) -> None:
        for name, each in self._held().items() if values else ():
            if name in values and each.shape == values[name].shape:
                each.detach().copy_(values[name])


class _Watch:
    def __init__(self, names: set[str], tensors: Values, by_content: bool) -> None:
        self._names, self._by_content = names, by_content
        self._tensors = {
            n: t for n, t in tensors.items() if n not in names and skeleton.is_dense(t)
        }

    def __enter__(self) -> None:
        self._before = self._stamps()

    def __exit__(self, *_: object) -> None:
        self._names.update(name for name, _ in self._stamps().items() - self._before.items())

    def _stamps(self) -> dict[str, object]:
        hashed = [each.detach() for each in self._tensors.values() if self._by_content]
        hashes = dict(zip(self._tensors, checksums.finish(checksums.begin(hashed)), strict=False))
        found = self._tensors.items()
        return {n: (each.data_ptr(), each._version, hashes.get(n)) for n, each in found}
