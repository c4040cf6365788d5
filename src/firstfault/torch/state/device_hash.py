"""A 64-bit hash of each tensor, made on its device in one pass, with no kernel of our own.

1. Each row of 4,096 bytes is multiplied by a fixed random matrix, exactly, into eight integers. Two
   rows that differ give the same eight with a chance of 2^-64.
2. What is left is 1/128 of the bytes. Each word of it is keyed by its position and mixed before the
   words are summed, since a sum of the bare words would miss any two rows that change places.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from itertools import accumulate

import numpy as np
import torch

from firstfault.torch.state import snapshot

ROW_BYTES, COLUMNS = 4096, 8
LEAST_ROWS = 32  # a device multiplies no fewer
PIECE_BYTES = 1 << 30  # in one product, and in all the tensors that are mixed together
ALIGNED_BYTES = 16
# SplitMix64's increment, and its finalizer's shifts and multipliers, as signed numbers.
_INCREMENT = 0x9E3779B97F4A7C15 - (1 << 64)
_ROUNDS = (30, 0xBF58476D1CE4E5B9 - (1 << 64)), (27, 0x94D049BB133111EB - (1 << 64)), (31, 1)
_BLOCK_BYTES = LEAST_ROWS * ROW_BYTES


def of_each(tensors: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """Waits for no device."""
    found: dict[int, torch.Tensor] = {}
    for device in {each.device for each in tensors}:
        places = [place for place, each in enumerate(tensors) if each.device == device]
        some, size_bytes = [], 0
        for place in places:
            some.append(place)
            size_bytes += tensors[place].nbytes
            if size_bytes >= PIECE_BYTES or place == places[-1]:
                found.update(zip(some, _of_some([tensors[at] for at in some]), strict=True))
                some, size_bytes = [], 0
    return [found[place] for place in range(len(tensors))]


def read(hashes: Sequence[torch.Tensor]) -> list[bytes]:
    """Waits once for all of them."""
    values = torch.stack([each.to(hashes[0].device) for each in hashes]).tolist() if hashes else ()
    return [value.to_bytes(8, signed=True) for value in values]


def _of_some(tensors: Sequence[torch.Tensor]) -> Sequence[torch.Tensor]:
    device, flats = tensors[0].device, [snapshot.bytes_of(t).view(torch.int8) for t in tensors]
    multiply, zeros = _multiplier(device), flats[0].new_zeros(_BLOCK_BYTES)
    wholes = [flat.numel() - flat.numel() % _BLOCK_BYTES for flat in flats]
    # What is left of each is padded by at least a byte, and all of that is multiplied at once.
    rests = [flat[whole:] for flat, whole in zip(flats, wholes, strict=True)]
    counts = [rest.numel() // ROW_BYTES + 1 for rest in rests]
    padded = [part for r in rests for part in (r, zeros[: ROW_BYTES - r.numel() % ROW_BYTES])]
    spare = -sum(counts) % LEAST_ROWS
    lasts = multiply(torch.cat([*padded, zeros[: spare * ROW_BYTES]])).split([*counts, spare])
    rows = []
    for flat, whole, last in zip(flats, wholes, lasts, strict=False):
        rows += [*map(multiply, flat[:whole].split(PIECE_BYTES) if whole else ()), last]
    lengths = [(flat.numel() // ROW_BYTES + 1) * COLUMNS // 2 for flat in flats]
    keys = torch.arange(1, max(lengths) + 1, device=device).mul_(_INCREMENT)
    mixed = torch.cat([keys[:length] for length in lengths])
    mixed ^= torch.cat(rows).view(-1).view(torch.int64)
    for shift, multiplier in _ROUNDS:
        mixed ^= (mixed >> shift).bitwise_and_((1 << 64 - shift) - 1)  # or the sign would fill
        mixed *= multiplier
    running = mixed.cumsum(0)
    totals = torch.stack([running[end - 1] for end in accumulate(lengths)])
    return tuple(totals.diff(prepend=totals.new_zeros(1)).unbind())


@cache
def _multiplier(device: torch.device) -> Callable[[torch.Tensor], torch.Tensor]:
    """A device that has no exact product of bytes gets the same numbers more slowly."""
    drawn = np.random.RandomState(0).randint(-128, 128, (LEAST_ROWS, ROW_BYTES), np.int8)
    trial = torch.from_numpy(drawn).to(device)
    matrix = trial[:COLUMNS].T

    def of_bytes(piece: torch.Tensor) -> torch.Tensor:
        piece = piece.clone() if piece.data_ptr() % ALIGNED_BYTES else piece
        return torch._int_mm(piece.view(-1, ROW_BYTES), matrix)

    def of_floats(piece: torch.Tensor) -> torch.Tensor:
        parts = piece.view(-1, ROW_BYTES).split(ROW_BYTES)
        return torch.cat([(part.double() @ matrix.double()).int() for part in parts])

    with suppress(RuntimeError):
        if of_bytes(trial).equal(of_floats(trial)):
            return of_bytes
    return of_floats
