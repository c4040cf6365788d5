"""One pass over many tensors, which hashes them and also copies or measures them.

It gives the sums of `sketches` and the hash that `checksums` makes on a device, and their plain
operators take whatever this does not. Those read a GPU's gradient 34 times to hash it, and the CPU
cannot launch them as fast as the GPU runs them (journal/fused-checks.md).
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from importlib import import_module
from itertools import repeat
from typing import NamedTuple, TypeAlias

import numpy as np
import torch
from msgspec import Struct

from firstfault.rank.numbers.measures import SUMS, Array
from firstfault.torch.checks import native, signs
from firstfault.torch.checks.native import (
    COLUMNS,
    COPY,
    HASH,
    HASHED,
    LENGTH,
    MEASURE,
    PLACE,
    START,
)

GPU_TYPES, CPU_TYPES = (torch.float32, torch.bfloat16, torch.float16), (torch.float32,)
FOUND = 2 + SUMS  # for each tensor: its norm, its peak and its sketch
ROWS, TILE = 64, 8  # of `signs.WIDTH` elements: in a GPU's block, and in one of its loads

Parts = Mapping[int, torch.Tensor]  # by their places
Kind = tuple[torch.device, torch.dtype]

# By `self_test.prove_kernels`. None is built later, which would hold up a step for seconds.
PROVED: set[Kind] = set()

_PLAIN = torch.Tensor, torch.nn.Parameter


class Pending(Struct, frozen=True, gc=False):
    """Where a device will have put a hash."""

    column: torch.Tensor
    row: int


Checksum: TypeAlias = bytes | Pending
Hashes = dict[int, Checksum]


class Measured(NamedTuple):
    places: list[int]
    found: torch.Tensor | Array
    hashes: Hashes

    def rows(self) -> Array:
        """One for each place. It waits for the device."""
        found = self.found
        return found if isinstance(found, np.ndarray) else np.asarray(found.cpu().numpy())


def hashes(parts: Parts, kinds: Container[Kind] = ()) -> Hashes:
    """Like the others here, it waits for no device, and leaves out the parts that it cannot take.

    `kinds` stand in for those that have been proved.
    """
    return hashes_in(_run(HASH, parts, kinds))


def copy(parts: Parts, targets: Parts, share: float, kinds: Container[Kind] = ()) -> Hashes:
    """Each target, which is contiguous, gets its part times `share`, if it is alike in all else."""
    return hashes_in(_run(HASH | COPY, parts, kinds, targets, share))


def measure(
    parts: Parts, places: int, with_hashes: bool, kinds: Container[Kind] = ()
) -> list[Measured]:
    return _run(MEASURE | HASH * with_hashes, parts, kinds, places=places)


def hashes_in(runs: list[Measured]) -> Hashes:
    return {at: each for run in runs for at, each in run.hashes.items()}


def _run(
    work: int,
    parts: Parts,
    kinds: Container[Kind],
    targets: Parts | None = None,
    share: float = 1.0,
    places: int = 1,
) -> list[Measured]:
    runs = []
    for (_, dtype), rows in _rows(parts, targets, kinds or PROVED).items():
        table, own = np.array(rows, np.int64).reshape(-1, COLUMNS), rows[PLACE::COLUMNS]
        if (first := parts[own[0]]).is_cpu:
            runs.append(_measured(own, *native.run(work, table, share, places)))
        else:
            runs.append(_measured(own, *_launch(work, table, share, places, first.device, dtype)))
    return runs


def _measured(
    places: list[int], found: torch.Tensor | Array, hashed: Iterable[Checksum]
) -> Measured:
    return Measured(places, found, dict(zip(places, hashed, strict=False)))


def _rows(parts: Parts, targets: Parts | None, kinds: Container[Kind]) -> dict[Kind, list[int]]:
    """Of each kind's table. It asks all that it must of a tensor while that is in the cache."""
    rows: defaultdict[Kind, list[int]] = defaultdict(list)
    for place, part in parts.items() if kinds else ():
        if type(part) not in _PLAIN or (kind := (part.device, part.dtype)) not in kinds:
            continue
        if part.layout != torch.strided or not part.is_contiguous() or part.is_neg():
            continue  # its elements are not those at its address
        target = targets[place] if targets else None
        is_alike = target is None or (
            (target.device, target.dtype) == kind and target.shape == part.shape
        )
        if is_alike and (length := part.numel()):
            address = 0 if target is None else target.data_ptr()
            rows[kind] += part.data_ptr(), address, length, place, 0, 0
    return rows


def _launch(
    work: int, rows: Array, share: float, places: int, device: torch.device, dtype: torch.dtype
) -> tuple[torch.Tensor, Iterable[Checksum]]:
    """A row's `START` is its first block, and one more row says where the last one's end."""
    kernels, count = import_module("firstfault.torch.checks.kernels"), len(rows)
    rows = np.concatenate([rows, np.zeros((1, COLUMNS), np.int64)])
    rows[1:, START] = np.cumsum(-(-rows[:-1, LENGTH] // (ROWS * signs.WIDTH)))
    blocks = int(rows[-1, START])
    # From memory that is not pinned, so that the driver takes the bytes now and allocates nothing.
    table = torch.from_numpy(rows).to(device, non_blocking=True)
    row_signs = column_signs = found = totals = signs.of_rows(device)
    if work & MEASURE:
        column_signs = signs.of_columns(places, device)
        found, totals = (row_signs.new_empty(each, FOUND) for each in (blocks, count))
    with torch.cuda.device(device):
        kernels.over_blocks[blocks,](
            table, count, share, row_signs, column_signs, found,
            kernels.type_of(str(dtype).removeprefix("torch.")),
            bool(work & HASH), bool(work & COPY), bool(work & MEASURE), ROWS, TILE,
            num_warps=dtype.itemsize,  # so that a thread has 16 bytes of every row
        )  # fmt: skip
        if work & MEASURE:
            kernels.over_tensors[count,](table, found, totals)
    return totals, map(Pending, repeat(table[:, HASHED]), range(count)) if work & HASH else ()
