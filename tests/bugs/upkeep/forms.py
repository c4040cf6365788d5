"""Elastic scripts in the forms that the changelog says to mend: forms.py FORM old|mended LOG

Each committed step appends the samples that it trained on to LOG-REPLICA. With STOP_AT=N, replica 0
runs `firstfault stop` so that the job stops after about N steps, as an operator does for an upgrade.
"""

import glob
import json
import os
import subprocess
import sys
import time

import torch
from torch.utils.data import DistributedSampler, RandomSampler
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

import firstfault.torch

form, mended, log = sys.argv[1], sys.argv[2] == "mended", sys.argv[3]
PER_EPOCH, EPOCHS = 8, 4
TOTAL = PER_EPOCH * EPOCHS
job = firstfault.torch.join(log + "-ck", checkpoint_steps=100)
torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
everything = list(range(2 * PER_EPOCH * job.replicas))
shard = everything[job.replica :: job.replicas]


def train(batch):
    model(batch.float()[:, None] / 32).square().mean().backward()


def note(step, batch, **more):
    if not step.committed:
        return
    with open(f"{log}-{job.replica}", "a") as file:
        print(json.dumps({"step": job.step, "samples": batch.tolist(), **more}), file=file)
    if job.step + 1 == int(os.environ.get("STOP_AT", -1)):
        if job.replica == 0:
            (config,) = glob.glob(f"{log}-run-old/**/firstfault.toml", recursive=True)
            env = {k: v for k, v in os.environ.items() if not k.startswith("FIRSTFAULT_")}
            with job.long_section(60):
                subprocess.run(["firstfault", "stop", "-y", "--wait", "0", "-c", config], env=env)
                time.sleep(1)
            open(log + "-stopped", "w").close()
        with job.long_section(60):
            while not os.path.exists(log + "-stopped"):
                time.sleep(0.05)


def endless(loader):
    while True:
        yield from loader


if form in ("ahead", "zip", "plain", "generator", "random", "shuffle"):
    options = {
        "generator": {"shuffle": True, "generator": torch.Generator().manual_seed(job.replica)},
        "random": {"sampler": RandomSampler(shard)},
        "shuffle": {"shuffle": True},
    }.get(form, {})
    loader = StatefulDataLoader(shard * (EPOCHS + 1) if form == "zip" else shard, 2, **options)
    batches = job.stream(loader) if mended else None
    job.track(model, optimizer, own=[batches if mended else loader])
    batches = batches or endless(loader)
    if form == "ahead" and not mended:
        upcoming = next(batches)
        for step in job.steps(TOTAL):
            with step:
                batch, upcoming = upcoming, next(batches)
                train(batch)
            note(step, batch)
    elif form == "zip" and not mended:
        for batch, step in zip(loader, job.steps(TOTAL), strict=False):
            with step:
                train(batch)
            note(step, batch)
    else:
        for step in job.steps(TOTAL):
            with step:
                train(batch := next(batches))
            note(step, batch)
elif form in ("after", "overlap"):  # fetches the next batch after the block, or after backward
    loader = StatefulDataLoader(shard, 2)
    batches = job.stream(loader) if mended else None
    job.track(model, optimizer, own=[batches if mended else loader])
    batches = batches or endless(loader)
    batch = None if mended else next(batches)
    for step in job.steps(TOTAL):
        with step:
            batch = next(batches) if mended else batch
            train(used := batch)
            batch = next(batches) if form == "overlap" and not mended else batch
        note(step, used)
        batch = next(batches) if form == "after" and not mended else batch
elif form.startswith("set_epoch"):

    class Shards(torch.utils.data.IterableDataset):
        """Shuffled by `set_epoch`, as a Hugging Face stream is."""

        epoch = 0

        def set_epoch(self, epoch):
            self.epoch = epoch

        def __iter__(self):
            order = torch.randperm(len(shard), generator=torch.Generator().manual_seed(self.epoch))
            return iter([shard[i] for i in order])

    class Shuffler(torch.utils.data.Sampler):
        epoch, set_epoch, __iter__ = 0, Shards.set_epoch, Shards.__iter__

    if form == "set_epoch_dataset":
        loader = StatefulDataLoader(sampler := Shards(), 2)
    elif form == "set_epoch_own_sampler":
        loader = StatefulDataLoader(everything, 2, sampler=(sampler := Shuffler()))
    else:
        kind = StatefulDistributedSampler if form == "set_epoch_stateful" else DistributedSampler
        sampler = kind(everything, job.replicas, job.replica)
        workers = 2 * (form == "set_epoch_workers")
        loader = StatefulDataLoader(everything, 2, sampler=sampler, num_workers=workers)
    batches = job.stream(loader, on_pass=sampler.set_epoch) if mended else None
    job.track(model, optimizer, own=[batches if mended else loader])
    epochs = job.phases(range(EPOCHS)) if mended or form != "set_epoch" else range(EPOCHS)
    for epoch in epochs:
        if not mended:
            sampler.set_epoch(epoch)
            batches = iter(loader)
        for step in job.steps((epoch + 1) * PER_EPOCH):
            with step:
                train(batch := next(batches))
            note(step, batch, epoch=epoch)
elif form in ("loops", "loops_top", "loops_break", "two_in_phase", "second_phases"):
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
    sampler = job.sampler(everything, 2)
    job.track(model, optimizer, scheduler)

    def loop(epoch):
        if form == "loops_top" and epoch:
            scheduler.step()
        for step in job.steps((epoch + 1) * PER_EPOCH, manual=True):
            with step:
                train(batch := torch.tensor(sampler[step.batch]))
                step.reduce()
                optimizer.step()
                optimizer.zero_grad()
            note(step, batch, epoch=epoch, lr=optimizer.param_groups[0]["lr"])
            if form == "loops_break" and step.committed and epoch == 1 and job.step >= 10:
                break
        if form != "loops_top":
            scheduler.step()

    if mended:
        for epoch in job.phases(range(EPOCHS)):
            loop(epoch)
    elif form == "two_in_phase":
        for pair in job.phases(range(EPOCHS // 2)):
            loop(2 * pair)
            loop(2 * pair + 1)
    elif form == "second_phases":
        for epoch in job.phases(range(2)):
            loop(epoch)
        for epoch in job.phases(range(2, EPOCHS)):
            loop(epoch)
    else:
        for epoch in range(EPOCHS):
            loop(epoch)
elif form in ("from_epoch", "from_epoch_phases"):  # the usual way to resume a loop over epochs
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
    sampler = job.sampler(everything, 2)
    job.track(model, optimizer, scheduler)
    epochs = range(scheduler.last_epoch, EPOCHS)
    for epoch in job.phases(epochs) if mended or form == "from_epoch_phases" else epochs:
        for step in job.steps((epoch + 1) * PER_EPOCH, manual=True):
            with step:
                train(batch := torch.tensor(sampler[step.batch]))
                step.reduce()
                optimizer.step()
                optimizer.zero_grad()
            note(step, batch, epoch=epoch, lr=optimizer.param_groups[0]["lr"])
        scheduler.step()
elif form == "counter":  # its place in the data moves after the block
    place = firstfault.torch.Counts(at=0)
    job.track(model, optimizer, own=[place])
    for step in job.steps(TOTAL):
        with step:
            train(batch := torch.tensor([place.at, place.at + 1]) * job.replicas + job.replica)
            place.at += 2 * mended
        if step.committed and not mended:
            place.at += 2
        note(step, batch)
elif form in (
    "export",
    "export_phases",
):  # needs no mending. It exports the weights that it begins with
    sampler = job.sampler(everything, 2)
    job.track(model, optimizer)
    for epoch in job.phases(range(EPOCHS)) if form == "export_phases" else [EPOCHS - 1]:
        name = f"{log}-before-{epoch}"
        job.write(name, lambda file: file.write(f"{job.step} {model.weight.item():.5f}".encode()))
        for step in job.steps((epoch + 1) * PER_EPOCH):
            with step:
                train(batch := torch.tensor(sampler[step.batch]))
            note(step, batch, export=open(name).read() if job.step % PER_EPOCH != 1 else "")
elif form == "kept":  # needs no mending: kept gradients, a frozen bias, a metric and a generator
    sampler, generator = job.sampler(everything, 2), torch.Generator().manual_seed(job.replica)
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    job.track(model, optimizer, own=[generator])
    for step in job.steps(TOTAL, manual=True):
        with step:
            train(
                batch := torch.tensor(sampler[step.batch])
                + torch.randint(9, (2,), generator=generator)
            )
            step.reduce()
            if step.number % 4 == 3:
                optimizer.step()
                optimizer.zero_grad()
            if step.number == 11:
                model.bias.requires_grad_(False)
        if step.committed:
            job.share(seen=float(job.step))
        weights = [round(each.item(), 5) for each in model.parameters()]
        note(step, batch, weights=weights, shared=dict(step.shared))
elif form == "hand_written":  # needs no mending: an untracked schedule, whose counter is restored

    class Schedule:
        def __init__(self, optimizer):
            self.optimizer, self.count = optimizer, 0

        def step(self):
            self.count += 1
            self.optimizer.param_groups[0]["lr"] = 0.01 / self.count

    schedule, sampler = Schedule(optimizer), job.sampler(everything, 2)
    job.track(model, optimizer)
    for step in job.steps(TOTAL, manual=True):
        with step:
            train(batch := torch.tensor(sampler[step.batch]))
            step.reduce()
            optimizer.step()
            schedule.step()
            optimizer.zero_grad()
        note(step, batch, lr=optimizer.param_groups[0]["lr"])
else:
    sys.exit(f"no form {form}")
