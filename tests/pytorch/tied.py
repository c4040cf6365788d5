"""Tied pairs, in float64: tied.py fsdp|moe [plain] [fixed] [wrong] [waits] [CUE]...

With `plain` it runs under torchrun, as HSDP or with experts in two groups. With `fixed` every step
has the same batches whoever is away. The loss is a mean over ragged rows, and the experts' biases
follow their loads, so both need sums over every replica.
"""

import os
import time

import torch
import torch.distributed as dist
from cues import cue, dawdle, has
from torch import nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.nn.functional import all_to_all_single
from waits import await_own_end

import firstfault.torch

STEPS, TIED, WIDTH = 40, 2, 8
RANK, RANKS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
torch.set_default_dtype(torch.float64)


class Mixture(nn.Module):
    """Each replica of a pair holds one expert."""

    def __init__(self, group):
        super().__init__()
        self.group, self.router = group, nn.Linear(WIDTH, TIED)
        self.expert = [nn.Linear(WIDTH, WIDTH) for _ in range(TIED)][group.rank()]
        self.register_buffer("bias", torch.zeros(TIED))

    def forward(self, x):
        scores = self.router(x).sigmoid()
        chosen, order = (scores + self.bias).argmax(1).sort(stable=True)
        sent = chosen.bincount(minlength=TIED)
        loads.add_(sent)
        dist.all_to_all_single(got := torch.empty_like(sent), sent, group=self.group)
        here = self.swap(x[order].requires_grad_(), sent, got)
        back = self.swap(self.expert(here).tanh(), got, sent) * scores[order, chosen, None]
        return back[order.argsort()]

    def swap(self, rows, sent, got):
        into = torch.empty(int(got.sum()), WIDTH)
        return all_to_all_single(into, rows, got.tolist(), sent.tolist(), self.group)


def backward(batch, error=1.0):
    x = torch.randn(3 + batch % 7, WIDTH, generator=torch.Generator().manual_seed(batch))
    rows.add_(len(x))
    loss = (model(x) - x.roll(1, 1)).square().sum() * error
    if has("fsdp"):
        return loss.backward()
    gradients = torch.autograd.grad(loss / TIED, list(model.parameters()))
    for (name, each), gradient in zip(model.named_parameters(), gradients, strict=True):
        gradient = gradient.contiguous()
        if "router" in name:
            dist.all_reduce(gradient, group=model.group)
        each.grad = gradient if each.grad is None else each.grad + gradient


def update(batches):
    for each in model.parameters():
        each.grad *= batches / rows.item()
    optimizer.step()
    optimizer.zero_grad()
    if has("moe"):
        model.bias += 0.01 * (loads.double().mean() - loads).sign()


def plainly():
    for number in range(STEPS):
        rows.zero_(), loads.zero_()
        backward(number * RANKS + RANK)
        for each in model.parameters() if has("moe") else ():
            dist.all_reduce(each.grad.mul_(TIED / RANKS), group=mesh.get_group(0))
        dist.all_reduce(rows), dist.all_reduce(loads)
        update(RANKS)
        yield number, rows.item()


def elastically():
    job.track(model, optimizer)
    for step in job.steps(STEPS, manual=True, global_batches=RANKS if has("fixed") else None):
        with step:
            rows.zero_(), loads.zero_()
            job.share(replica=job.replica)
            error = 1e4 if has("wrong") and job.host == "node3" and step.number >= 5 else 1.0
            if error != 1 and step.number == 12:
                await_own_end()
            if has("waits") and (job.replica, step.number) == (1, 3):
                with job.long_section(60):
                    time.sleep(6)
            if has("fixed"):
                for batches in step.rounds(sums=[rows, loads]):
                    for batch in batches:
                        cue("pass", step.number)
                        backward(batch, error)
            else:
                cue("pass", step.number)
                backward(step.batch, error)
                step.reduce(sums=[rows, loads])
            update(RANKS if has("fixed") else len(step.members))
        if step.committed:
            is_witness = job.replica not in step.members
            print("step", step.number, RANK, dict(step.batches), step.shared, is_witness, sep="|")
            yield step.number, rows.item()
            dawdle(1)
    print(f"replica {job.replica} of {job.replicas} ends after {job.batches} batches")


if has("plain"):
    dist.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (RANKS // TIED, TIED), mesh_dim_names=("replicate", "shard"))
else:
    job = firstfault.torch.join("checkpoints", checkpoint_steps=5)
    mesh = DeviceMesh.from_group(job.tied_group, "cpu")
torch.manual_seed(0)
rows, loads = torch.tensor(0), torch.zeros(TIED, dtype=torch.int64)
if has("fsdp"):
    model = nn.Sequential(nn.Linear(WIDTH, 15), nn.Tanh(), nn.Linear(15, WIDTH))
    for part in (model[0], model[2], model):
        fully_shard(part, mesh=mesh)
else:
    model = Mixture(mesh.get_group(1) if has("plain") else job.tied_group)
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
log = dict(plainly() if has("plain") else elastically())
state = {name: getattr(each, "_local_tensor", each) for name, each in model.state_dict().items()}
torch.save((state, log), f"end-{RANK}")
