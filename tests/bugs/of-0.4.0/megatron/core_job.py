"""Megatron-Core's `train`, as in the manual: core_job.py MICRO_BATCH_SIZE STEPS. It notes each sample that it trains."""

import json
import os
import sys

sys.path[:0] = [
    os.path.join(os.environ["REPO"], "tests", name) for name in ("integrations", "pytorch")
]

import torch
import with_megatron as gpt

import firstfault.torch
from firstfault.integrations.megatron import train

MICRO, STEPS = map(int, sys.argv[1:3])
seen = set()


def read(number):
    samples = range(number * MICRO, (number + 1) * MICRO)
    seen.update(samples)
    return (torch.tensor(samples)[:, None] * 7 + torch.arange(gpt.LENGTH + 1)) % gpt.WORDS


def forward_step(data, model):
    tokens = next(data)

    def loss_of(losses):
        total, count = losses.sum(), torch.tensor(losses.numel()).int()
        return total, count, {"loss": torch.stack([total.detach(), count])}

    places = torch.arange(gpt.LENGTH).expand(MICRO, -1)
    return model(tokens[:, :-1], places, None, labels=tokens[:, 1:]), loss_of


job = firstfault.torch.join(checkpoints="checkpoints")
_, model, optimizer, scheduler = gpt.build()
sizes = {"global_batch_size": 16, "micro_batch_size": MICRO, "seq_length": gpt.LENGTH}
for result in train(job, model, optimizer, scheduler, forward_step, read, steps=STEPS, **sizes):
    with open(f"trained-{job.replica}", "a") as file:
        print(
            json.dumps([result.step, result.samples, scheduler.num_steps, sorted(seen)]), file=file
        )
    seen.clear()
