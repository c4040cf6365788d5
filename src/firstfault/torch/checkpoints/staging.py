"""Host memory that a writer keeps from one checkpoint to the next, for its copy of the state.

New memory costs several times as much as the copy, and a GPU reaches only pinned memory at its
link's rate. It is kept in blocks, since PyTorch rounds each pinned allocation up to a power of two.
"""

from collections.abc import Sequence

import torch

from firstfault.torch.state import memory, snapshot, threads
from firstfault.torch.state.snapshot import Snapshot

BLOCK_BYTES = 16 * snapshot.PIECE_BYTES


class Staging:
    def __init__(self, ranks_per_host: int) -> None:
        self._ranks_per_host = ranks_per_host
        self._blocks: list[torch.Tensor] = []

    def copy(self, state: Snapshot) -> Snapshot | None:
        copies = self.copy_of(state.tensors)
        return None if copies is None else Snapshot(state.manifest, copies)

    def copy_of(self, tensors: Sequence[torch.Tensor]) -> list[torch.Tensor] | None:
        """Their bytes, which last until the next call. None if the host has no room for them."""
        pieces = list(snapshot.pieces(tensors))
        size = sum(map(len, pieces))
        width = min(size, BLOCK_BYTES)
        if self._blocks and len(self._blocks[0]) < width:
            self.release()
        places, block, at = [], 0, 0
        for piece in pieces:
            block, at = (block + 1, 0) if at + len(piece) > width else (block, at)
            places.append((block, slice(at, at := at + len(piece))))
        lacking = max(block + 1 - len(self._blocks), 0)
        if not memory.has_room(lacking * width, self._ranks_per_host):
            return None
        is_pinned = any(piece.is_cuda for piece in pieces)
        for _ in range(lacking):
            new = torch.empty(width, dtype=torch.uint8, device="cpu", pin_memory=is_pinned)
            self._blocks.append(new)
        copies = [self._blocks[block][part] for block, part in places]
        pairs = list(zip(copies, pieces, strict=True))
        threads.over_memory(lambda pair: pair[0].copy_(pair[1]), pairs, size)
        return copies

    def release(self) -> None:
        self._blocks = []
