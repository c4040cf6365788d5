"""What a rank does with its twins, on the training thread. Any call may raise `Aborted`."""

import struct
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager

import msgspec
import torch

from firstfault.torch.state import snapshot
from firstfault.torch.transport.groups import Group

_LENGTH = struct.Struct("<Q")
FIRST_WIDTH = 256


class Twins:
    def __init__(self, group: Group, waiting: Callable[[], AbstractContextManager[None]]) -> None:
        self.group, self._waiting = group, waiting
        self._width = FIRST_WIDTH

    def wait_for(self, number: int) -> None:
        """And for all calls before it, since the end of each is a move."""
        while (ended := self.group.ended) < number:
            with self._waiting():
                self.group.wait_for(ended + 1)
        self.group.wait_for(number)

    def exchange(self, data: bytes) -> list[bytes]:
        """Every twin's bytes, in the group's order.

        All send as much as the longest of the last exchange needed, so one operation is usual.
        """
        group = self.group
        if len(group.ranks) == 1:
            return [data]
        while True:
            padded = bytearray((_LENGTH.pack(len(data)) + data)[: self._width].ljust(self._width))
            whole = torch.empty(len(group.ranks), self._width, dtype=torch.uint8, device="cpu")
            part = torch.frombuffer(padded, dtype=torch.uint8)
            self.wait_for(group.gather(whole, part))
            rows = list(whole.numpy())
            ends = [_LENGTH.size + _LENGTH.unpack_from(row)[0] for row in rows]
            fitted, self._width = max(ends) <= self._width, max(ends) * 9 // 8 + FIRST_WIDTH
            if fitted:
                return [bytes(row[_LENGTH.size : end]) for row, end in zip(rows, ends, strict=True)]

    def swap(self, parts: Mapping[int, bytes]) -> list[bytes]:
        """Sends each part to the twin at that place alone, and returns what each twin has sent."""
        group, places = self.group, range(len(self.group.ranks))
        if len(places) == 1:
            return [parts.get(0, b"")]
        told = self.exchange(msgspec.msgpack.encode({to: len(each) for to, each in parts.items()}))
        lengths = [msgspec.msgpack.decode(each).get(group.index, 0) for each in told]
        ordered = [parts.get(place, b"") for place in places]
        sent = torch.frombuffer(bytearray(b"".join([*ordered, b"."])), dtype=torch.uint8)[:-1]
        received = torch.empty(sum(lengths), dtype=torch.uint8, device="cpu")
        self.wait_for(group.swap((received, lengths), (sent, list(map(len, ordered)))))
        return [each.numpy().tobytes() for each in received.split(lengths)]

    def broadcast(self, data: bytes, root: int) -> bytes:
        length = torch.tensor([len(data)], device="cpu")
        self.overwrite([length], root)
        padded = bytearray(data if self.group.index == root else int(length)) + b"."
        self.overwrite([torch.frombuffer(padded, dtype=torch.uint8)], root)
        return bytes(padded[:-1])

    def overwrite(self, tensors: Sequence[torch.Tensor], root: int) -> None:
        """With the root's. They go through copies, so an aborted call writes to none of them."""
        group = self.group
        for piece in snapshot.pieces(tensors):
            copy = piece.to("cpu", copy=True)
            self.wait_for(group.broadcast(copy, root))
            if group.index != root:
                piece.copy_(copy)
