"""Real ranks with odd batches, in which one host after another may begin to compute wrongly.

    firstfault run --elastic --local-hosts 8 job.py FOLDER bytes 12500 0.01
    firstfault run --elastic --local-hosts 12 --spares 6 --tp 2 --pp 2 \\
        job.py FOLDER stages 1500 0 nan 10 0.05

The arguments are an empty folder, a model, the steps, the share of odd batches, and each error's
size as a share of the norm. An error is in a gradient, or with `stages` in a layer's output. Hold
the lines that begin with "broken" against the verdicts.
"""

import random
import sys
from pathlib import Path

import numpy as np
import torch
from measure import batch, load
from torch import nn

import firstfault.torch

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from train import Stage, forward_backward, read_batch

folder, name, steps, odd_share = (
    Path(sys.argv[1]),
    sys.argv[2],
    int(sys.argv[3]),
    float(sys.argv[4]),
)
sizes = [float(each) for each in sys.argv[5:]]
torch.set_num_threads(1)
job = firstfault.torch.join(folder / "checkpoints", checkpoint_steps=200)
ranks = job.replicas * job.tensor_group.size() * job.pipeline_group.size()
draw, share = random.Random(str(folder)), steps // (len(sizes) + 1)
onsets = {
    (1 + turn * share + draw.randrange(share // 4), draw.randrange(ranks)): size
    for turn, size in enumerate(sizes)
}
mark, noise = folder / f"broken-{job.host}", torch.Generator().manual_seed(job.rank)


def spoiled(tensor):
    if not mark.exists():
        return tensor
    error = torch.randn(tensor.shape, generator=noise)
    return tensor + error * (float(mark.read_text()) * tensor.detach().norm() / error.norm())


if name == "stages":
    model, rate = Stage(job.tensor_group, job.pipeline_group), 3e-4
    model.down.register_forward_hook(lambda _, __, output: spoiled(output))
else:
    torch.manual_seed(0)
    model, logits, tokens, rate = load(name)
    torch.manual_seed(job.rank)
    for weight in model.parameters() if sizes else ():
        weight.register_hook(spoiled)
optimizer = torch.optim.AdamW(model.parameters(), rate, betas=(0.9, 0.95))
schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1 / 40, total_iters=40)
job.track(model, optimizer, schedule)
for step in job.steps(steps, manual=True):
    with step:
        if (size := onsets.pop((step.number, job.rank), None)) and not step.is_warm_up:
            mark.write_text(str(size))
            print(f"broken: {job.host} by {size} from step {step.number}", flush=True)
        if name == "stages":
            forward_backward(model, read_batch(step.batch))
        else:
            inputs, targets = batch(tokens, np.random.default_rng(step.batch), odd_share)
            nn.functional.cross_entropy(logits(inputs).flatten(0, 1), targets).backward()
        step.reduce()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step(), schedule.step(), optimizer.zero_grad()
    if step.committed and job.rank == 0 and step.number % 500 == 0:
        print(f"step {step.number}", flush=True)
print(f"rank {job.rank} is finite: {all(each.isfinite().all() for each in model.parameters())}")
