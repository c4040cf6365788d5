"""A matrix product with a known answer, which a rank computes before each of its gradients counts.

Twins cannot tell a wrong gradient from an odd batch until they repeat it, nor a broken host from a
replica that differs by design. This needs no twin, and no script can change its answer. It finds
only the errors that show in such a product.
"""

import numpy as np
import torch

# The entries are -1, 0 and 1, so with so few terms every sum is exact, even in bfloat16.
TERMS = 128
GPU_SIDE, CPU_SIDE = 2048, 64  # the first has a tile for each processor of a large GPU
GPU_TYPES, CPU_TYPES = [torch.bfloat16, torch.float16, torch.float32], [torch.float32]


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
