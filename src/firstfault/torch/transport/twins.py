"""What a rank does with its twins, on the training thread. Any call may raise `Aborted`."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager

import torch

from firstfault.torch.state import snapshot
from firstfault.torch.transport.backends import Merge
from firstfault.torch.transport.groups import Group


class Twins:
    def __init__(self, group: Group, waiting: Callable[[], AbstractContextManager[None]]) -> None:
        self.group, self._waiting = group, waiting

    def wait_for(self, number: int) -> None:
        """And for all calls before it, since the end of each is a move."""
        while (ended := self.group.ended) < number:
            with self._waiting():
                self.group.wait_for(ended + 1)
        self.group.wait_for(number)

    def combine(self, data: bytes, merge: Merge) -> bytes:
        """All twins' bytes as one. `merge` may be given any of them, and what it has returned."""
        with self._waiting():
            return self.group.talk(lambda messages: messages.combine(data, merge))

    def exchange(self, data: bytes) -> list[bytes]:
        """Every twin's bytes, in the group's order. Its cost grows with the twins."""
        with self._waiting():
            return self.group.talk(lambda messages: messages.exchange(data))

    def swap(self, parts: Mapping[int, bytes]) -> list[bytes]:
        """Sends each part to the twin at that place alone, and returns what each twin has sent."""
        with self._waiting():
            return self.group.talk(lambda messages: messages.swap(parts))

    def broadcast(self, data: bytes, root: int) -> bytes:
        return self.combine(data if self.group.index == root else b"", b"".join)

    def overwrite(self, tensors: Sequence[torch.Tensor], root: int) -> None:
        """With the root's. They go through copies, so an aborted call writes to none of them."""
        group = self.group
        for piece in snapshot.pieces(tensors):
            copy = piece.to("cpu", copy=True)
            self.wait_for(group.broadcast(copy, root))
            if group.index != root:
                piece.copy_(copy)
