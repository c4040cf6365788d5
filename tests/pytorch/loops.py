"""Small loops as users write them: loops.py FOLDER STEPS [TRAIT...].

Each rank ends by saying where it started and ended, and how far its weights are from those of
one process that trains alone on the same batches.
"""

import json
import os
import signal
import sys
import time
from contextlib import nullcontext
from pathlib import Path

import torch
import torch.distributed as dist

import firstfault.torch

folder, total, traits = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
device = "cuda" if "cuda" in traits else "cpu"
LEAVES_AT = 7
torch.set_num_threads(1)
# So that even this model goes in several parts.
firstfault.torch.transport.buckets.BUCKET_BYTES = firstfault.torch.state.snapshot.PIECE_BYTES = (
    10_000
)


def build():
    torch.manual_seed(0)
    layers = torch.nn.Linear(64, 64), torch.nn.Tanh(), torch.nn.Linear(64, 64)
    model = torch.nn.Sequential(*layers).to(device)
    return model, torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)


def lag():
    """The GPU runs about 20 ms behind the CPU, as in a real model."""
    if device == "cuda":
        torch.cuda._sleep(40_000_000)


def backward(model, batch):
    x = torch.randn(8, 64, generator=torch.Generator().manual_seed(batch)).to(device)
    loss = (model(x) - x).square().mean()
    lag()
    loss.backward()


def exchange(number):
    x = torch.zeros(4, device=device)
    lag()
    x += number + job.stage
    if job.stage == 0:
        dist.send(x, group=job.pipeline_group, group_dst=1)
    else:
        dist.recv(x, group=job.pipeline_group, group_src=0)
    assert x.tolist() == [number] * 4
    lag()
    x += 1
    dist.all_reduce(x, group=job.pipeline_group)
    assert x.tolist() == [2 * number + 2] * 4


class Notes:
    """An average of the weights, and a count: the same on all twins, unless it is a cursor."""

    def __init__(self):
        self.mean, self.count = torch.randn(()) + job.replica, 0

    def update(self, *_):
        lag()
        self.mean = (self.mean.to(device) + model[0].bias.detach().mean()) / 2
        self.count += 1

    def state_dict(self):
        return vars(self)

    def load_state_dict(self, state):
        vars(self).update(state)


if "own stream" in traits:
    torch.cuda.set_stream(torch.cuda.Stream())
backward(build()[0], 0)  # so that the first step takes no longer than the rest
job = firstfault.torch.join(
    folder, checkpoint_steps=5, reduce_over="nccl" if "nccl" in traits else "gloo"
)
(model, optimizer), notes = build(), Notes()
optimizer.register_step_post_hook(notes.update)
forward = model
if "ddp" in traits:
    dist.init_process_group("gloo")
    forward = torch.nn.parallel.DistributedDataParallel(model)
if "own world" in traits:
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
job.track(model, optimizer, notes)
side = torch.cuda.Stream() if "inner stream" in traits else None
history, numbers = [], []


def train(total):
    for step in job.steps(total):
        numbers.append(step.number)
        with step, torch.cuda.stream(side) if side else nullcontext():
            first_life = job.generation == 0
            if job.pipeline_group.size() > 1:
                exchange(step.number)
            if "kill" in traits and (job.replica, step.number, first_life) == (1, 3, True):
                os.kill(os.getpid(), signal.SIGKILL)
            if "cursor" in traits:
                notes.count += job.replica
            backward(forward, step.batch)
            if "nan" in traits and (step.number, step.batch % 2) == (3, 1):
                model[0].bias.grad[0] = float("nan")
            if "skips" in traits:
                if step.number < 4:
                    model[0].bias.grad[job.replica] = float("inf")
                step.reduce()
                if not model[0].bias.grad.isfinite().all():
                    optimizer.zero_grad()
            if step.number == LEAVES_AT and "exit" in traits:
                sys.exit(0)
            if (job.rank, step.number, first_life) == (1, 3, True) and "one exits" in traits:
                sys.exit(0)
            time.sleep(0.1 * (len(step.batches) == 1))  # leaves a replacement time to start
        if not step.committed:
            continue
        skipped = model[0].bias.grad is None
        history.append([] if skipped else list(step.batches.values()))
        if job.step == LEAVES_AT and "raise" in traits:
            raise KeyError("loss")
        if job.step == LEAVES_AT and "break" in traits:
            break
        if (job.rank, job.step, first_life) == (1, 3, True) and "one breaks" in traits:
            break
        if "until whole" in traits and job.step > 5 and len(step.batches) > 1:
            break
        next_view = job._runtime.driver.view
        if "at a join" in traits and job.replica == 0 and 1 in next_view.admitted:
            break
        if job.step == 1 and job.rank == 0 and "no room" in traits:
            (folder / "lineage-0/step-5").touch()


def off_by():
    alone, its_optimizer = build()
    for batches in filter(None, history):
        its_optimizer.zero_grad()
        for batch in batches:
            backward(alone, batch)
        for parameter in alone.parameters():
            parameter.grad /= len(batches)
        its_optimizer.step()
    pairs = zip(alone.parameters(), model.parameters(), strict=True)
    return max((one - other).abs().max().item() for one, other in pairs)


for each in job.phases([3, total]) if "phases" in traits else [total]:
    train(each)
if "no room" in traits and job.rank == 1:
    time.sleep(2)  # as if to export the model
facts = {
    "rank": job.rank,
    "first": min(numbers, default=None),
    "last": job.step,
    "digest": job.digest(),
    "saved": (folder / f"lineage-0/step-{job.step}/shard-0").exists(),
    "off_by": off_by() if len(history) == job.step else None,
}
print("ended:", json.dumps(facts), flush=True)
