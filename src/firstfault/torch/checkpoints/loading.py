"""Reads a shard that was saved in slices, as if it were one file."""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any, BinaryIO

import torch
import xxhash

from firstfault.torch.checkpoints import slices
from firstfault.torch.checkpoints.gathering import Ring
from firstfault.torch.checkpoints.slices import Index, Name
from firstfault.torch.state import snapshot

MOST_HELD_FILES = 64


class Damaged(Exception):
    """Its argument is the slice's name."""


class Sliced(snapshot.Parted):
    """It begins with the state's manifest, as a whole shard does."""

    def __init__(
        self,
        file: BinaryIO,
        index: Index,
        open_slice: Callable[[str], BinaryIO],
        files: ExitStack,
        ring: Ring,
    ) -> None:
        self._file, self._index, self._open_slice, self._ring = file, index, open_slice, ring
        # Twins may train on, and prune those, while this rank is paused.
        held = index.names if len(index.names) <= MOST_HELD_FILES else ()
        self._held = {name: files.enter_context(open_slice(name)) for name in held}
        files.callback(ring.leave)

    def readinto(self, memory: Any) -> int:
        return int(self._file.readinto(memory))  # type: ignore[attr-defined]

    def seek(self, offset: int, whence: int = 0) -> int:
        return self._file.seek(offset, whence)

    def fill(self, tensors: Sequence[torch.Tensor]) -> None:
        names, sliced = self._index.names, set(self._index.slots)
        snapshot.read_tensors(self._file, [t for at, t in enumerate(tensors) if at not in sliced])
        cut = [tensors[at] for at in self._index.slots]
        parts = (slices.parts(cut, at, len(names)).values() for at in range(len(names)))
        pieces = [list(snapshot.pieces([*each])) for each in parts]

        def take(at: int, read_into: Callable[[memoryview], object]) -> bool:
            hasher = xxhash.xxh3_128()
            for piece in pieces[at]:
                with snapshot.writable(piece) as memory:
                    read_into(memory)
                    hasher.update(memory)
            return (name := Name.parse(names[at])) is not None and hasher.hexdigest() == name.digest

        def read(at: int) -> None:
            with ExitStack() as files:
                file: Any = self._held.get(names[at]) or files.enter_context(
                    self._open_slice(names[at])
                )
                file.seek(0)
                if not take(at, file.readinto) or file.tell() != sum(map(len, pieces[at])):
                    raise Damaged(names[at])

        self._ring.fill(pieces, read, take)
