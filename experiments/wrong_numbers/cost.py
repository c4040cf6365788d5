"""The time that a step's checks take: cost.py [DEVICE] [MEGABYTES]. The best of seven runs."""

import sys
import timeit

import torch

from firstfault.torch.checks import checksums
from firstfault.torch.checks.sketches import measure

device, megabytes = [*sys.argv[1:], "cpu"][0], int([*sys.argv[2:], 100][0])
side = 1024 if megabytes < 1000 else 4096
tensors = [torch.randn(side, side, device=device) for _ in range(megabytes * 10**6 // 4 // side**2)]
tensors += [torch.randn(side, device=device) for _ in range(2 * len(tensors))]
for name, check in ("one gradient's measure", measure), ("the weights' hash", checksums.of_all):
    best_s = min(timeit.repeat(lambda check=check: check(tensors), number=1, repeat=7))
    print(f"{name}: {best_s * 1e3:.1f} ms for {sum(each.nbytes for each in tensors) / 1e6:.0f} MB")
