"""What is measured of a gradient, tensor by tensor and where it lies: its size, and a sketch.

A *sketch* is 64 sums of a tensor's elements, with fixed random signs. Every element is in some of
them, and they are linear, so two sketches are about as far apart as their tensors are.

The signs are a row's times a column's, so that one small matrix product makes the sums.
"""

from collections.abc import Mapping, Sequence

import numpy as np
import torch

from firstfault.rank.numbers.measures import SUMS, Measure
from firstfault.torch import skeleton
from firstfault.torch.checks import fused, signs
from firstfault.torch.checks.fused import Checksum
from firstfault.torch.checks.signs import PERIOD, ROW_SIGNS, STRIDE, WIDTH
from firstfault.torch.state import threads

HOST_ROWS = 512  # in one piece, which stays in a core's cache for all three passes over it
DEVICE_ROWS = PERIOD
SAMPLE, LEAST_VALUES = 256, 32  # of a tensor's elements, for how they were rounded


def measure(gradients: Sequence[torch.Tensor | None]) -> Measure:
    """A missing gradient counts as zeros. It waits for each device once."""
    return _measure(gradients, with_hashes=False)[0]


def measure_and_hash(
    gradients: Sequence[torch.Tensor | None],
) -> tuple[Measure, Mapping[int, Checksum]]:
    """With the checksums of those for which that takes no further pass."""
    return _measure(gradients, with_hashes=True)


def _measure(
    gradients: Sequence[torch.Tensor | None], with_hashes: bool
) -> tuple[Measure, Mapping[int, Checksum]]:
    parts = {place: each for place, each in enumerate(gradients) if each is not None}
    rows = np.zeros((len(gradients), 2 + SUMS), np.float32)
    at_once = fused.measure(parts, len(gradients), with_hashes)  # most, just as they are
    parts = {place: _dense(each) for place, each in _left(parts, at_once).items()}
    at_once += fused.measure(parts, len(gradients), with_hashes)
    parts = _left(parts, at_once)
    for device in {part.device for part in parts.values()}:
        own = [(place, part) for place, part in parts.items() if part.device == device]
        size_bytes = sum(part.nbytes for _, part in own if part.is_cpu)
        norms, peaks, sums = map(
            torch.stack, zip(*threads.over_memory(_of, own, size_bytes), strict=True)
        )
        places = [place for place, _ in own]
        sums *= signs.of_columns(len(gradients), device)[places]
        sketch = sums.view(len(own), ROW_SIGNS, -1, SUMS // ROW_SIGNS).sum(2).flatten(1)
        found = torch.cat([norms[:, None], peaks[:, None], sketch / ROW_SIGNS**0.5], 1)
        rows[places] = found.cpu().numpy()
    for each in at_once:
        rows[each.places] = each.rows()
    norms, peaks = rows[:, 0], rows[:, 1]
    norms = np.where(np.isinf(norms) | (norms < peaks), peaks, norms)
    return Measure(norms, peaks, rows[:, 2:]), fused.hashes_in(at_once)


def _left(parts: fused.Parts, done: Sequence[fused.Measured]) -> dict[int, torch.Tensor]:
    taken = set[int]().union(*(each.places for each in done))
    return {place: each for place, each in parts.items() if place not in taken}


def is_rough(gradients: Sequence[torch.Tensor | None]) -> bool:
    """Whether any was computed in 16 bits, as under autocast. Its last bits are then zeros."""
    for part in (_dense(each) for each in gradients if each is not None):
        sample = part.reshape(-1)[:: part.numel() // SAMPLE + 1].float().cpu()
        words = np.unique(sample.view(torch.int32).tolist())
        if len(words) >= LEAST_VALUES and 2 * np.count_nonzero(words & 0xFF) < len(words):
            return True
    return False


def _dense(gradient: torch.Tensor) -> torch.Tensor:
    part = skeleton.local(gradient).detach()
    if part.is_sparse:
        return _folded(part.coalesce())
    return torch.view_as_real(part.resolve_conj()) if part.is_complex() else part


def _folded(sparse: torch.Tensor) -> torch.Tensor:
    """Its rows, added into a few by their indices, since the whole may not fit in memory."""
    values, few = sparse.values(), min(len(sparse), HOST_ROWS)
    values = values.to(torch.promote_types(values.dtype, torch.float32))
    into = values.new_zeros(few, *values.shape[1:])
    return _dense(into.index_add_(0, sparse.indices().sum(0) % max(few, 1), values))


def _of(placed: tuple[int, torch.Tensor]) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
    """Its norm, its largest magnitude, and the signed sums of its columns."""
    place, part = placed
    flat, row_signs = part.reshape(-1), signs.of_rows(part.device)
    sums = torch.zeros(ROW_SIGNS, WIDTH, dtype=torch.float32, device=part.device)
    length, norms, ends = WIDTH * (HOST_ROWS if part.is_cpu else DEVICE_ROWS), [], []
    for start in range(0, len(flat), length):
        piece = flat[start : start + length].float()
        norms.append(torch.linalg.vector_norm(piece))
        ends += torch.aminmax(piece)
        rows, rest = divmod(len(piece), WIDTH)
        first = (place * STRIDE + start // WIDTH) % PERIOD
        own = row_signs[:, first : first + rows + 1]
        if rows:
            sums.addmm_(own[:, :rows], piece[: rows * WIDTH].view(rows, WIDTH))
        if rest:
            sums[:, :rest].addcmul_(own[:, rows:], piece[rows * WIDTH :])
    if not norms:
        return sums[0, 0], sums[0, 0], sums
    norm = norms[0] if len(norms) == 1 else torch.linalg.vector_norm(torch.stack(norms))
    return norm, torch.stack(ends).abs().max(), sums
