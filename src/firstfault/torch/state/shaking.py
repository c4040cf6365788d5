"""Moves the weights' last bits for one repeat, to show how far rounding alone can move a gradient.

Other kernels, or sums in another order, change the last bits of activations. That can flip a ReLU
or send a token to another expert, so no constant says how far sound results lie apart.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import torch

# Of each weight. It is well above what kernels differ by, so that it flips whatever they flip.
ON_HOST = 2.0**-18
ON_DEVICE = 2.0**-10  # where products of float32 may be rounded as TensorFloat-32
IN_16_BITS = 2.0**-7


@contextmanager
def shaken(weights: Iterable[torch.Tensor], number: int, is_rough: bool) -> Iterator[None]:
    """An odd number moves each weight the other way than the number before it does.

    `is_rough` says that the passes compute in 16 bits, whatever the weights are kept in.
    """
    parts = [each.data for each in weights if each.is_floating_point() and each.element_size() > 1]
    copies = [each.to("cpu", copy=True) for each in parts]
    try:
        for place, each in enumerate(parts):
            share = ON_HOST if each.is_cpu else ON_DEVICE
            share = IN_16_BITS if is_rough or each.element_size() < 4 else share
            chance = torch.Generator(each.device).manual_seed(number // 2 * len(parts) + place)
            signs = torch.empty_like(each).bernoulli_(generator=chance).sub_(0.5)
            each.addcmul_(each, signs, value=2 * share * (-1) ** number)
        yield
    finally:
        for each, copy in zip(parts, copies, strict=True):
            each.copy_(copy)
