"""What is measured of a gradient, tensor by tensor and where it lies: its size, and a sketch.

A *sketch* is 64 sums of a tensor's elements, with fixed random signs. Every element is in some of
them, and they are linear, so two sketches are about as far apart as their tensors are.

The signs are a row's times a column's, so that one small matrix product makes the sums. A tensor's
whole *blocks* of rows are read where they lie. What is left of it, which is all of a small one, is
padded and stacked with the others of that length, so that few operations measure many tensors.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache, lru_cache, partial
from math import inf
from typing import NamedTuple

import numpy as np
import torch

from firstfault.rank.numbers.measures import SUMS, Array, Measure
from firstfault.torch import skeleton
from firstfault.torch.state import threads

ROW_SIGNS = 4  # with one, an error that is the same in every row would often cancel
WIDTH = 31 * SUMS // ROW_SIGNS  # no layer's, so that rows here are not the tensor's own
BLOCK_ROWS = 256
BLOCK = BLOCK_ROWS * WIDTH
# In one piece. The host's stays in cache for all passes over it, and a device may copy its own.
HOST_BLOCKS, DEVICE_BLOCKS = 8, 256
SIGNED_BLOCKS = 512  # after which the rows' signs come round again


class _Piece(NamedTuple):
    places: list[int]  # of the tensors that it is from
    parts: list[torch.Tensor]  # which give each of those as many rows
    first_block: int  # whose signs it has


def measure(gradients: Sequence[torch.Tensor | None]) -> Measure:
    """A missing gradient counts as zeros. It waits for each device once."""
    places, rows = _rows(gradients, with_sizes=True)
    norms, peaks = np.zeros((2, len(gradients)), np.float32)
    sketch = np.zeros((len(gradients), SUMS), np.float32)
    with np.errstate(all="ignore"):
        np.add.at(sketch, places, rows[:, :SUMS])
        np.hypot.at(norms, places, rows[:, SUMS])
        np.maximum.at(peaks, places, np.abs(rows[:, SUMS + 1 :]).max(axis=1))
    return Measure(np.where(np.isinf(norms), peaks, norms), peaks, sketch)


def sketch_of_all(gradients: Sequence[torch.Tensor | None]) -> Array:
    """The sum of their sketches, for one pass over them."""
    with np.errstate(all="ignore"):
        return np.asarray(_rows(gradients, with_sizes=False)[1].sum(axis=0, dtype=float))


def _rows(gradients: Sequence[torch.Tensor | None], with_sizes: bool) -> tuple[list[int], Array]:
    """For each tensor of each piece: its place, and its sketch with perhaps its norm and ends."""
    by_device = defaultdict[torch.device, dict[int, torch.Tensor]](dict)
    for place, each in enumerate(gradients):
        if each is not None and (part := _dense(each)).numel():
            by_device[part.device][place] = part.reshape(-1)
    places, rows = [], [np.zeros((0, SUMS + 3 * with_sizes), np.float32)]
    for device, flats in by_device.items():
        pieces = list(_pieces(flats))
        own = [place for piece in pieces for place in piece.places]
        columns = _column_signs(len(gradients), device)[own]  # before the device is busy
        size_bytes = sum(flat.nbytes for flat in flats.values() if flat.is_cpu)
        found = threads.over_memory(partial(_of, with_sizes), pieces, size_bytes)
        sums, *sizes = map(torch.cat, zip(*found, strict=True))
        folded = sums.mul_(columns).view(len(own), ROW_SIGNS, -1, SUMS // ROW_SIGNS).sum(2)
        rows.append(torch.column_stack([folded.flatten(1) / ROW_SIGNS**0.5, *sizes]).cpu().numpy())
        places += own
    return places, np.concatenate(rows)


def _dense(gradient: torch.Tensor) -> torch.Tensor:
    part = skeleton.local(gradient).detach()
    if part.is_sparse:
        return _folded(part.coalesce())
    return torch.view_as_real(part.resolve_conj()) if part.is_complex() else part


def _folded(sparse: torch.Tensor) -> torch.Tensor:
    """Its rows, added into a few by their indices, since the whole may not fit in memory."""
    values, few = sparse.values(), min(len(sparse), BLOCK_ROWS)
    into = values.new_zeros(few, *values.shape[1:])
    return _dense(into.index_add_(0, sparse.indices().sum(0) % max(few, 1), values))


def _pieces(flats: dict[int, torch.Tensor]) -> Iterator[_Piece]:
    rests: dict[tuple[torch.dtype, int], _Piece] = {}
    for place, flat in flats.items():
        most, size = BLOCK * (HOST_BLOCKS if flat.is_cpu else DEVICE_BLOCKS), flat.numel()
        whole = size - size % BLOCK
        for start in range(0, whole, most):
            part = flat[start : min(start + most, whole)]
            yield _Piece([place], [part], start // BLOCK % SIGNED_BLOCKS)
        if length := size - whole + (lacking := -size % WIDTH):
            piece = rests.setdefault(key := (flat.dtype, length), _Piece([], [], SIGNED_BLOCKS))
            piece.places.append(place)
            piece.parts.append(flat[whole:] if whole else flat)
            piece.parts.append(_zeros(lacking, flat.dtype, flat.device))
            if (len(piece.places) + 1) * length > most:
                yield rests.pop(key)
    yield from rests.values()


def _of(with_sizes: bool, piece: _Piece) -> tuple[torch.Tensor, ...]:
    """For each tensor, the signed sums of its columns. Then its norm, and its two ends."""
    places, parts, first = piece
    values = parts[0] if len(parts) == 1 else torch.cat(parts)
    is_narrow = _sums_into_floats(values.dtype, values.device)
    values = (values if is_narrow else values.float()).view(len(places), -1)
    blocks = values.view(-1, rows := min(values.shape[1] // WIDTH, BLOCK_ROWS), WIDTH)
    signs = _row_signs(values.dtype, values.device)[first : first + blocks.shape[0], :, :rows]
    signs = signs.expand(blocks.shape[0], -1, -1)
    with torch.autocast(values.device.type, enabled=False):
        sums = torch.bmm(signs, blocks, torch.float32) if is_narrow else torch.bmm(signs, blocks)
    sums = sums.sum(0, keepdim=True) if blocks.shape[0] > len(places) else sums
    if not with_sizes:
        return (sums,)
    norms = torch.linalg.vector_norm(values, dim=1, dtype=torch.float32)
    if values.is_cpu:  # where this is twenty times as quick as the one pass below
        return sums, norms, values.amin(1).float(), values.amax(1).float()
    peaks = torch.linalg.vector_norm(values, inf, dim=1, dtype=torch.float32)
    return sums, norms, peaks, peaks


@cache
def _sums_into_floats(dtype: torch.dtype, device: torch.device) -> bool:
    """Whether a product of 16-bit numbers can give 32 bits, which spares a wider copy."""
    ones = torch.ones(1, 8, 8, dtype=dtype, device=device)
    try:
        with torch.autocast(device.type, enabled=False):
            return dtype.itemsize == 2 and bool(torch.bmm(ones, ones, torch.float32).eq(8).all())
    except RuntimeError:
        return False


@cache
def _zeros(length: int, dtype: torch.dtype, device: torch.device) -> torch.Tensor:
    return torch.zeros(length, dtype=dtype, device="cpu").to(device)  # whole for every stream


@cache
def _row_signs(dtype: torch.dtype, device: torch.device) -> torch.Tensor:
    """The last block's are for what is left of a tensor."""
    return _signs(0, (SIGNED_BLOCKS + 1, ROW_SIGNS, BLOCK_ROWS)).to(dtype).to(device)


@lru_cache(maxsize=8)
def _column_signs(tensors: int, device: torch.device) -> torch.Tensor:
    return _signs(1, (tensors, ROW_SIGNS, WIDTH)).to(device)


def _signs(seed: int, shape: tuple[int, ...]) -> torch.Tensor:
    """NumPy promises never to change what a `RandomState` gives."""
    return torch.from_numpy(
        2 * np.random.RandomState(seed).randint(2, size=shape, dtype=np.int8) - 1
    )
