"""An elastic script in which each replica has its own part of the data, as under DDP.

With "cursor", a Counts in own= holds the replica's place, and step.batch only seeds the dropout.
With "phases", a first loop has a global batch, and a second divides its data by job.replica.
"""

import json
import os
import sys
import time

import torch

import firstfault.torch

root, host, rank = sys.argv[1], os.environ["LAB_HOST"], int(os.environ["RANK"])
options = json.load(open(f"{root}/script.json"))
journal = open(f"{root}/journal/{host}-r{rank}-g0-{os.getpid()}.jsonl", "a", buffering=1)
torch.manual_seed(0)
data = torch.randn(4000, 32, 8)
job = firstfault.torch.join(f"{root}/ckpt", checkpoint_steps=20)
model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Dropout(0.1), torch.nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.002)


def train_on(sample):
    time.sleep(0.15)
    (model(data[sample]) - data[sample].sum(1, keepdim=True)).square().mean().backward()


def note(step, sample):
    if step.committed:
        counted = sample if job.replica in step.members else None
        row = {
            "ev": "step",
            "t": time.time(),
            "host": host,
            "rank": rank,
            "n": job.step,
            "sample": counted,
        }
        journal.write(json.dumps(row) + "\n")


if options["form"] == "cursor":
    place = firstfault.torch.Counts(next=job.replica)
    job.track(model, optimizer, own=[place])
    for step in job.steps(options["steps"]):
        with step:
            torch.manual_seed(step.batch)
            sample = place.next
            place.next += job.replicas
            train_on(sample)
        note(step, sample)
else:
    job.track(model, optimizer)
    for phase in job.phases(["pretrain", "tune"]):
        if phase == "pretrain":
            for step in job.steps(options["steps"] - 30, global_batches=3):
                with step:
                    for batch in step.work:
                        train_on(batch)
                note(step, None)
        else:
            for step in job.steps(options["steps"]):
                with step:
                    at = step.number - (options["steps"] - 30)
                    sample = at * job.replicas + job.replica
                    train_on(sample)
                note(step, sample)
