"""A small character model, trained with tensor, pipeline and data parallelism.

    firstfault run --elastic --local-hosts 6 --spares 2 --nproc-per-node 2 --tp 2 --pp 2 \\
        examples/train.py --checkpoints "$(mktemp -d)"

Kill or stop any rank while it runs. The other replicas train on, and at the end every stage's
twins print the same digest. The lines that firstfault adds or changes are marked `# ff`.
"""

import argparse
import codecs
import contextlib
import io
import os
import time

import torch
import torch.distributed as dist
from torch import nn

import firstfault.torch  # ff

with contextlib.redirect_stdout(io.StringIO()):
    import this

TEXT = torch.tensor(list(codecs.decode(this.s, "rot13").encode()))
CONTEXT, WIDTH, HIDDEN = 8, 64, 256
MICROBATCHES, MICROBATCH_SIZE = 2, 16


class SumForward(torch.autograd.Function):
    """Ends a tensor-parallel block: adds up the ranks' partial outputs."""

    @staticmethod
    def forward(ctx, partial, group):
        total = partial.clone()
        dist.all_reduce(total, group=group)
        return total

    @staticmethod
    def backward(ctx, gradient):
        return gradient, None


class SumBackward(torch.autograd.Function):
    """Begins one: every rank uses the input, so its gradient is the sum of theirs."""

    @staticmethod
    def forward(ctx, shared, group):
        ctx.group = group
        return shared.view_as(shared)

    @staticmethod
    def backward(ctx, gradient):
        total = gradient.clone()
        dist.all_reduce(total, group=ctx.group)
        return total, None


class Stage(nn.Module):
    """One residual block, its hidden units split over the tensor group."""

    def __init__(self, tensor_group, pipeline_group):
        super().__init__()
        self.tensor_group, self.pipeline_group = tensor_group, pipeline_group
        self.index, stages = pipeline_group.rank(), pipeline_group.size()
        self.first, self.last = self.index == 0, self.index == stages - 1
        torch.manual_seed(self.index)  # twins must start alike
        self.embed = nn.Embedding(128, WIDTH // CONTEXT) if self.first else None
        self.head = nn.Linear(WIDTH, 128) if self.last else None
        torch.manual_seed(1000 + self.index * tensor_group.size() + tensor_group.rank())
        self.up = nn.Linear(WIDTH, HIDDEN // tensor_group.size())
        self.down = nn.Linear(HIDDEN // tensor_group.size(), WIDTH, bias=False)

    def forward(self, x):
        x = self.embed(x).flatten(1) if self.first else x
        hidden = self.up(SumBackward.apply(x, self.tensor_group)).relu()
        x = x + SumForward.apply(self.down(hidden), self.tensor_group)
        return self.head(x) if self.last else x


def read_batch(number):
    """Batch `number` is the same whichever replica asks for it."""
    shape = (MICROBATCHES, MICROBATCH_SIZE, 1)
    generator = torch.Generator().manual_seed(number)
    starts = torch.randint(len(TEXT) - CONTEXT, shape, generator=generator)
    return TEXT[starts + torch.arange(CONTEXT + 1)]


def forward_backward(stage, batch):
    """All forward passes, then all backward passes. Returns the loss on the last stage."""
    pipeline, passes = stage.pipeline_group, []
    for windows in batch:
        x = windows[:, :-1]
        if not stage.first:
            x = torch.empty(MICROBATCH_SIZE, WIDTH)
            dist.recv(x, group=pipeline, group_src=stage.index - 1)
            x.requires_grad_()
        y = stage(x)
        if stage.last:
            y = nn.functional.cross_entropy(y, windows[:, -1]) / MICROBATCHES
        else:
            dist.send(y.detach(), group=pipeline, group_dst=stage.index + 1)
        passes.append((x, y))
    for x, y in passes:
        gradient = torch.ones_like(y)
        if not stage.last:
            dist.recv(gradient, group=pipeline, group_src=stage.index + 1)
        y.backward(gradient)
        if not stage.first:
            dist.send(x.grad, group=pipeline, group_dst=stage.index - 1)
    return sum(y.item() for _, y in passes) if stage.last else None


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--checkpoints", required=True, help="a folder that all hosts reach")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--pause", type=float, default=0.1, help="seconds to idle in each step")
    options = parser.parse_args()
    torch.set_num_threads(1)

    job = firstfault.torch.join(options.checkpoints, checkpoint_steps=50)  # ff
    stage = Stage(job.tensor_group, job.pipeline_group)  # ff
    optimizer = torch.optim.AdamW(stage.parameters(), lr=3e-3)
    job.track(stage, optimizer)  # ff
    print(f"rank {job.rank} is process {os.getpid()}", flush=True)
    for step in job.steps(options.steps):  # ff
        with step:  # ff
            loss = forward_backward(stage, read_batch(step.batch))  # ff
            time.sleep(options.pause)
        reports = stage.last and job.tensor_group.rank() == 0 and job.replica == step.members[0]
        if step.committed and reports and step.number % 10 == 0:
            print(f"step {step.number}: loss {loss:.3f}, replicas {step.members}", flush=True)
    shard = f"stage {job.stage} slice {job.tensor_group.rank()}"
    print(f"{shard} of replica {job.replica}, step {job.step}: {job.digest()[:16]}", flush=True)


if __name__ == "__main__":
    main()
