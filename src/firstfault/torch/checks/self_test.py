"""A matrix product with a known answer, which a rank computes before each of its gradients counts.

Twins cannot tell a wrong gradient from an odd batch until they repeat it, nor a broken host from a
replica that differs by design. This needs no twin, and no script can change its answer. It finds
only the errors that show in such a product.
"""

from collections.abc import Sequence

import numpy as np
import torch

from firstfault.torch.checks import checksums, fused, signs, sketches
from firstfault.torch.transport.buckets import summed_as

# The entries are -1, 0 and 1, so with so few terms every sum is exact, even in bfloat16.
TERMS = 128
GPU_SIDE, CPU_SIDE = 2048, 64  # the first has a tile for each processor of a large GPU
GPU_TYPES, CPU_TYPES = [torch.bfloat16, torch.float16, torch.float32], [torch.float32]
LEAST_CPU_BYTES = 4 << 20  # with fewer, a kernel saves a step less than 2 ms
BYTES_LIKE_A_TENSOR = 64 << 10  # plain operators take at least as long over the smallest


class SelfTest:
    def __init__(self, device: torch.device) -> None:
        is_cpu = device.type == "cpu"
        side, self._types = (CPU_SIDE, CPU_TYPES) if is_cpu else (GPU_SIDE, GPU_TYPES)
        left, right = np.random.default_rng(0).integers(-1, 2, (2, side, TERMS))
        # One wrong entry changes the sum of its row. Integers on the host give the true sums.
        known = left, right.T, left @ right.sum(axis=0)
        self._left, self._right, self._sums = (
            torch.from_numpy(each.astype(np.float32)).to(device) for each in known
        )

    def run(self, step: int) -> None:
        """Raises if the device is wrong. The types take turns."""
        kind = self._types[step % len(self._types)]
        # A script's own modes may change products on purpose, as to play a coarser type.
        with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch():
            product = torch.ops.aten.mm(self._left.to(kind), self._right.to(kind))
            is_right = product.sum(dim=1, dtype=torch.float32).equal(self._sums)
        if not is_right:
            raise RuntimeError(
                f"self-test: {product.device} got a matrix product in {kind} wrong, so its "
                f"gradient for step {step} is not applied"
            )


def worth_kernels(parameters: Sequence[torch.Tensor]) -> set[tuple[torch.device, torch.dtype]]:
    """The devices and types of these weights, their gradients, and an optimizer's state."""
    sizes = (max(each.nbytes, BYTES_LIKE_A_TENSOR) for each in parameters if each.is_cpu)
    is_large = sum(sizes) >= LEAST_CPU_BYTES
    some = (each for each in parameters if each.is_cuda or (each.is_cpu and is_large))
    kinds = {(p.device, dtype) for p in some for dtype in (p.dtype, summed_as(p), torch.float32)}
    return kinds and kinds | {(torch.device("cpu"), torch.float32)}


def prove_kernels(device: torch.device, dtype: torch.dtype) -> str:
    """Builds the fused checks, and turns them on if they give what plain operators do.

    Returns why not, if they could have been used. Plain operators then go on with the same results.
    """
    types = fused.CPU_TYPES if device.type == "cpu" else fused.GPU_TYPES
    if dtype not in types or (device, dtype) in fused.PROVED:
        return ""
    length = 2 * fused.ROWS * signs.WIDTH + 3  # whole blocks, and a part of one
    drawn = torch.from_numpy(np.random.default_rng(0).integers(-3, 4, length + 1)).to(device, dtype)
    parts = {0: drawn[:-1], 1: drawn[1:]}  # the second is not aligned
    halves = {place: torch.empty_like(part) for place, part in parts.items()}
    try:
        kinds = {(drawn.device, dtype)}
        hashed = [fused.hashes(parts, kinds), fused.copy(parts, halves, 0.5, kinds)]
        (alone,), (both,) = (fused.measure(parts, 2, each, kinds) for each in (False, True))
    except Exception as error:  # there may be no C compiler, or no Triton for this GPU
        return f"they cannot be built: {error!r}"
    hashes = checksums.finish([*map(checksums.on_device, parts.values())])
    rows = np.column_stack(sketches.measure([*parts.values()]))
    if not (
        all(checksums.finish([*each.values()]) == hashes for each in (*hashed, both.hashes))
        and all(np.allclose(each.rows(), rows, rtol=1e-4) for each in (alone, both))
        and all(halves[place].equal(part / 2) for place, part in parts.items())
    ):
        return "they gave other numbers than plain operators"
    fused.PROVED.add((device, dtype))
    return ""
