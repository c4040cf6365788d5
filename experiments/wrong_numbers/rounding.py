"""rounding.py BATCHES [MODEL...]: how far sound kernels lie apart, beside how far a shake moves.

Each model trains on, one step for each batch. A line gives, over batches, the median and the most
of the worst tensor's distance, and of that distance over the shakes' reach.
"""

import sys
from contextlib import contextmanager

import numpy as np
import torch
from torch import nn
from torch.nn.attention import SDPBackend, sdpa_kernel

from firstfault.rank.numbers.measures import distances
from firstfault.torch.checks.sketches import measure
from firstfault.torch.state.shaking import shaken

GPU = torch.cuda.is_available()
DEVICE, WIDTH = ("cuda", 256) if GPU else ("cpu", 32)
CHANCE = torch.Generator().manual_seed(0)


class Block(nn.Sequential):
    def __init__(self):
        def layer():
            return nn.Conv2d(WIDTH, WIDTH, 3, padding=1, bias=False), nn.BatchNorm2d(WIDTH)

        super().__init__(*layer(), nn.ReLU(), *layer())

    def forward(self, x):
        return (x + super().forward(x)).relu()


class Experts(nn.Module):
    """Four of eight, summed in no fixed order."""

    def __init__(self):
        super().__init__()
        self.norm, self.gate = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 8, bias=False)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(8))

    def forward(self, x):
        weights, chosen = self.gate(hidden := self.norm(x)).softmax(-1).topk(4)
        order = chosen.flatten().argsort(stable=True)
        parts = hidden[order // 4].split(chosen.flatten().bincount(minlength=8).tolist())
        rows = torch.cat([each(part) for each, part in zip(self.experts, parts, strict=True)])
        rows = nn.functional.gelu(rows) * weights.flatten()[order, None].to(rows.dtype)
        mixed = torch.randperm(len(rows), generator=CHANCE).to(x.device)
        into = torch.zeros_like(x, dtype=rows.dtype)
        if GPU:
            return x + into.index_add_(0, order // 4, rows)
        return x + into.index_put_((order[mixed] // 4,), rows[mixed], accumulate=True)


def build(name):
    """A model, and the shape of its batch."""
    if name == "resnet":
        blocks, ends = [Block() for _ in range(8)], (nn.AdaptiveAvgPool2d(1), nn.Flatten())
        layers, shape = (nn.Conv2d(3, WIDTH, 3, padding=1), *blocks, *ends), (16, 3, 8, 8)
    elif name == "experts":
        layers, shape = (Experts(), Experts()), (4 * WIDTH, WIDTH)
    else:
        layer = nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, 0.0, batch_first=True)
        layers, shape = (nn.TransformerEncoder(layer, 3), nn.Flatten(0, 1)), (4, WIDTH, WIDTH)
    return nn.Sequential(*layers, nn.Linear(WIDTH, 10)), shape


@contextmanager
def other_kernels():
    torch.backends.mkldnn.enabled = torch.backends.cudnn.enabled = False
    with sdpa_kernel(SDPBackend.MATH):
        yield
    torch.backends.mkldnn.enabled = torch.backends.cudnn.enabled = True


def backward(model, x, autocasts=False, error=1.0):
    with torch.autocast(DEVICE, torch.bfloat16, enabled=autocasts):
        scores = model(x).float()
    labels = x.reshape(len(scores), -1)[:, :10].argmax(1)
    (error * nn.functional.cross_entropy(scores, labels)).backward()


def gradient(model, x, autocasts):
    model.zero_grad()
    backward(model, x, autocasts)
    return measure([each.grad for each in model.parameters()])


def main(batches, name, kind):
    torch.manual_seed(0)
    model, shape = build(name)
    dtype, autocasts = torch.bfloat16 if kind == "bfloat16" else torch.float32, kind == "autocast"
    optimizer = torch.optim.AdamW(model.to(DEVICE, dtype).parameters())
    limit, rows = 0.03 if GPU or kind != "float32" else 1e-4, []
    for _ in range(batches):
        x, moved = torch.randn(shape).to(DEVICE, dtype), []
        with other_kernels():
            other = gradient(model, x, autocasts)
        for number in range(8):
            with shaken(model.parameters(), number, autocasts):
                moved.append(gradient(model, x, autocasts))
        apart = distances(plain := gradient(model, x, autocasts), other)
        reach = np.max([distances(plain, each) for each in moved], axis=0)
        reach = np.maximum(reach, np.median(reach))
        rows.append((apart.max(), np.median(reach), (apart / reach * (apart > limit)).max()))
        optimizer.step()
    columns = zip(("apart", "reach", "ratio"), np.array(rows).T, strict=True)
    figures = "  ".join(f"{n} {np.median(each):.2g} to {each.max():.2g}" for n, each in columns)
    print(f"{name:12}{kind:9} past the floor {sum(row[0] > limit for row in rows):4}  {figures}")


if __name__ == "__main__":
    for name in sys.argv[2:] or ("resnet", "experts", "transformer"):
        for kind in ("float32", "autocast", "bfloat16"):
            main(int(sys.argv[1]), name, kind)
