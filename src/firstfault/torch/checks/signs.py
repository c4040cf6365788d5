"""The fixed random signs of a sketch. Checkpoints hold sketches, so none of this may change."""

from functools import cache, lru_cache

import numpy as np
import torch

from firstfault.rank.numbers.measures import SUMS

ROW_SIGNS = 4  # with one, an error that is the same in every row would often cancel
WIDTH = 31 * SUMS // ROW_SIGNS  # no layer's, so that rows here are not the tensor's own
PERIOD = 1 << 15  # of the rows' signs
STRIDE = 7919  # from where one tensor's begin to where the next one's do


@cache
def of_rows(device: torch.device) -> torch.Tensor:
    """They come round again, so that a row's do not depend on the size of its piece."""
    return _signs(0, (ROW_SIGNS, PERIOD)).repeat(1, 2).to(device)


@lru_cache(maxsize=8)
def of_columns(tensors: int, device: torch.device) -> torch.Tensor:
    return _signs(1, (tensors, ROW_SIGNS, WIDTH)).to(device)


def _signs(seed: int, shape: tuple[int, ...]) -> torch.Tensor:
    """NumPy promises never to change what a `RandomState` gives."""
    bits = np.random.RandomState(seed).randint(2, size=shape, dtype=np.int8)
    return torch.from_numpy(2 * bits.astype(np.float32) - 1)
