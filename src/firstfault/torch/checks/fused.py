"""One pass over many tensors, which hashes them and also copies or measures them.

It gives the sums of `sketches` and the hash that `checksums` makes on a device, and their plain
operators take whatever this does not. Those read a GPU's gradient 34 times to hash it, and the CPU
cannot launch them as fast as the GPU runs them (journal/fused-checks.md).
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from importlib import import_module
from typing import NamedTuple

import numpy as np
import torch

from firstfault.rank.numbers.measures import SUMS, Array
from firstfault.torch.checks import native, signs
from firstfault.torch.checks.native import COPY, HASH, MEASURE

GPU_TYPES, CPU_TYPES = (torch.float32, torch.bfloat16, torch.float16), (torch.float32,)
FOUND = 2 + SUMS  # for each tensor: its norm, its peak and its sketch
ROWS, TILE = 64, 8  # of `signs.WIDTH` elements: in a GPU's block, and in one of its loads

Parts = Mapping[int, torch.Tensor]  # by their places
Hashes = dict[int, bytes | torch.Tensor]

# By `self_test.prove_kernels`. None is built later, which would hold up a step for seconds.
PROVED: set[tuple[torch.device, torch.dtype]] = set()


class Measured(NamedTuple):
    places: list[int]
    found: torch.Tensor | Array
    hashes: Hashes

    def rows(self) -> Array:
        """One for each place. It waits for the device."""
        found = self.found
        return found if isinstance(found, np.ndarray) else np.asarray(found.cpu().numpy())


def takes(part: torch.Tensor) -> bool:
    """Whether there are kernels for it, and its elements are those at its address."""
    return (
        (part.device, part.dtype) in PROVED
        and type(part) in (torch.Tensor, torch.nn.Parameter)
        and part.layout == torch.strided
        and part.is_contiguous()
        and part.numel() > 0
        and not part.is_neg()
    )


def hashes(parts: Parts) -> Hashes:
    """Like the others here, it waits for no device."""
    return {at: each for some in _alike(parts) for at, each in _run(HASH, some).hashes.items()}


def copy(parts: Parts, targets: Parts, share: float) -> Hashes:
    """Each target gets its part times `share`. Both are contiguous, and alike in all else."""
    done = (_run(HASH | COPY, some, targets, share) for some in _alike(parts))
    return {at: each for found in done for at, each in found.hashes.items()}


def measure(parts: Parts, places: int, with_hashes: bool) -> list[Measured]:
    return [_run(MEASURE | HASH * with_hashes, some, places=places) for some in _alike(parts)]


def _alike(parts: Parts) -> Iterator[Parts]:
    groups: defaultdict[object, dict[int, torch.Tensor]] = defaultdict(dict)
    for place, part in parts.items():
        groups[part.device, part.dtype][place] = part
    return iter(groups.values())


def _run(
    work: int, parts: Parts, targets: Parts | None = None, share: float = 1.0, places: int = 1
) -> Measured:
    run = native.run if next(iter(parts.values())).is_cpu else _launch
    found, hashed = run(work, parts, targets, share, places)
    return Measured(
        list(parts), found, dict(zip(parts, hashed, strict=True)) if work & HASH else {}
    )


def _launch(
    work: int, parts: Parts, targets: Parts | None, share: float, places: int
) -> tuple[torch.Tensor, list[torch.Tensor]]:
    kernels = import_module("firstfault.torch.checks.kernels")
    rows: list[int] = []
    blocks = 0
    for place, part in parts.items():
        target, length = targets[place].data_ptr() if targets else 0, part.numel()
        rows += part.data_ptr(), target, length, place, blocks, 0
        blocks += -(-length // (ROWS * signs.WIDTH))
    rows += 0, 0, 0, 0, blocks, 0
    device = part.device
    # From memory that is not pinned, so that the driver takes the bytes now and allocates nothing.
    table = torch.from_numpy(np.array(rows, np.int64)).to(device, non_blocking=True)
    row_signs = column_signs = found = totals = signs.of_rows(device)
    if work & MEASURE:
        column_signs = signs.of_columns(places, device)
        found, totals = (row_signs.new_empty(count, FOUND) for count in (blocks, len(parts)))
    with torch.cuda.device(device):
        kernels.over_blocks[blocks,](
            table, len(parts), share, row_signs, column_signs, found,
            kernels.type_of(str(part.dtype).removeprefix("torch.")),
            bool(work & HASH), bool(work & COPY), bool(work & MEASURE), ROWS, TILE,
            num_warps=part.element_size(),  # so that a thread has 16 bytes of every row
        )  # fmt: skip
        if work & MEASURE:
            kernels.over_tensors[len(parts),](table, found, totals)
    return totals, list(table[5:-6:6].unbind()) if work & HASH else []
