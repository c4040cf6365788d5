"""How far plain PyTorch ends from itself, when only the order of a step's additions changes.

    python experiments/standby/order_of_additions.py

No part of firstfault runs here. One run divides each batch's loss and adds the batches in order.
The other adds up each replica's share, adds the shares, and divides, as `step.work` does. Each gap
is the worst over all steps, relative to that tensor's own norm.
"""

import copy

import torch
from torch import nn

BATCHES, REPLICAS, STEPS, SEEDS = 7, 3, 100, 12


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(13, 37), nn.Tanh(), nn.Linear(37, 53))
        self.scale = nn.Parameter(torch.tensor(0.7))  # its gradient is a sum that nearly cancels

    def forward(self, batch: int) -> torch.Tensor:
        draw = torch.Generator().manual_seed(batch)
        x, y = torch.randn(6, 13, generator=draw), torch.randint(53, (6,), generator=draw)
        return nn.functional.cross_entropy(self.layers(x) * self.scale, y)


def gaps(seed: int) -> dict[str, float]:
    torch.manual_seed(seed)
    shared = copy.deepcopy(plain := Model())
    optimizers = [torch.optim.SGD(m.parameters(), 0.01, momentum=0.8) for m in (plain, shared)]
    worst = dict.fromkeys(["weights", "gradients", "the scalar's gradient"], 0.0)
    for step in range(STEPS):
        first = (seed * STEPS + step) * BATCHES
        batches = range(first, first + BATCHES)
        for batch in batches:
            (plain(batch) / BATCHES).backward()
        losses = (sum(map(shared, batches[at::REPLICAS])) for at in range(REPLICAS))
        shares = [torch.autograd.grad(loss, list(shared.parameters())) for loss in losses]
        for ours, theirs, *parts in zip(
            shared.parameters(), plain.parameters(), *shares, strict=True
        ):
            ours.grad = sum(parts) / BATCHES
            kind = "gradients" if ours.dim() else "the scalar's gradient"
            for name, a, b in ((kind, ours.grad, theirs.grad), ("weights", ours.data, theirs.data)):
                worst[name] = max(worst[name], float((a - b).norm() / b.norm()))
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return worst


if __name__ == "__main__":
    torch.set_default_dtype(torch.float64)
    found = [gaps(seed) for seed in range(SEEDS)]
    for name in found[0]:
        each = sorted(run[name] for run in found)
        print(f"{name}: {each[SEEDS // 2]:.1e} in a typical run, {each[-1]:.1e} in the worst")
