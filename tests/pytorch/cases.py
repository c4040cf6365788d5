"""Loops that once trained wrongly, lost files or were refused: cases.py CASE FOLDER [ARGUMENT...].

Each rank ends by saying what it saw. Where it has seen every step, `off_by` is how far its state is
from that of plain PyTorch on the same batches.
"""

import json
import os
import random
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from waits import await_checkpoint, await_own_end, await_return, view

import firstfault.torch

case, folder, arguments = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]
torch.set_num_threads(1)
job = firstfault.torch.join(folder / "checkpoints", 20 if case == "saves_slowly" else 100)
history = []


def say(**facts):
    ended = {"rank": job.rank, "step": job.step, "digest": job.digest(), **facts}
    print("ended:", json.dumps(ended), flush=True)


def die_at(step, replica=0):
    if (job.replica, job.generation, job.step) == (replica, 0, step):
        os.kill(os.getpid(), signal.SIGKILL)


def await_return_at(step):
    if (job.generation, job.step) == (0, step):
        await_return()


def note(step):
    """Slows the job while a replica is away, so that as a rule it returns to one that trains."""
    if step.committed:
        history.append(list(step.batches.values()))
        time.sleep(0.5 * (len(step.members) < job.replicas))


def data(batch, *shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(batch))


def small_model(norm=nn.Identity):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), norm(8), nn.Linear(8, 1))
    return model, torch.optim.AdamW(model.parameters(), 1e-2)


def small_loss(model, batch, size=8):
    x = data(batch, size, 8)
    return (model(x) - x.sum(1, keepdim=True)).square().mean()


def gap(ones, others):
    return max((one - other).abs().max().item() for one, other in zip(ones, others, strict=True))


def exact_state():
    """A fused optimizer on channels_last, an average that relies on its keys' order, a seed that
    each process draws, and a scheduler that a hook steps and whose state never changes."""

    class Average:
        def __init__(self, model):
            self.shadow = {name: p.detach().clone() for name, p in model.named_parameters()}

        def state_dict(self):
            return self.shadow

        def load_state_dict(self, state):
            self.shadow = state

    class Schedule(firstfault.torch.Counts):
        def step(self, count):
            self.optimizer.param_groups[0]["lr"] = 0.01 / count

        def state_dict(self):
            return {}

        def load_state_dict(self, state):
            pass

    def build():
        torch.manual_seed(0)
        model = nn.Sequential(*(nn.Conv2d(3, 3, 3, padding=1) for _ in range(11)))
        model = model.to(torch.float64, memory_format=torch.channels_last)
        optimizer = torch.optim.AdamW(model.parameters(), fused=True)
        average, schedule = Average(model), Schedule(optimizer=optimizer)

        @optimizer.register_step_post_hook
        def after_update(*_):
            schedule.step(int(optimizer.state[model[0].bias]["step"]))
            for mean, p in zip(average.shadow.values(), model.parameters(), strict=True):
                mean.lerp_(p.detach(), 0.1)

        return model, optimizer, average, schedule

    def loss_of(model, batch):
        x = data(run.seed + batch, 2, 3, 4, 4).to(torch.float64, memory_format=torch.channels_last)
        return (model(x) - x).square().mean()

    model, optimizer, average, schedule = build()
    run = firstfault.torch.Counts(seed=random.SystemRandom().randrange(2**31))
    job.track(model, optimizer, average, schedule, run)
    for step in job.steps(20):
        with step:
            loss_of(model, step.batch).backward()
        note(step)
    alone, its_optimizer, its_average, _ = build()
    for batches in history:
        its_optimizer.zero_grad()
        (sum(loss_of(alone, batch) for batch in batches) / len(batches)).backward()
        its_optimizer.step()
    say(off_by=gap(average.shadow.values(), its_average.shadow.values()), seed=run.seed)


def clips_early():
    model, optimizer = small_model()
    job.track(model, optimizer)
    for step in job.steps(20):
        with step:
            small_loss(model, step.batch).backward()
            nn.utils.clip_grad_norm_(model.parameters(), 0.1)


def default_sampler():
    """Dropout hides that all replicas compute the same gradient."""
    model, optimizer = small_model(lambda _: nn.Dropout())
    torch.manual_seed(job.rank)
    order = torch.utils.data.DistributedSampler(range(100))
    batches = job.stream(torch.utils.data.DataLoader(range(100), sampler=order))
    job.track(model, optimizer, own=[batches])
    for step in job.steps(1):
        with step:
            small_loss(model, int(next(batches))).backward()


def samples_within_a_replica():
    model, optimizer = small_model()
    batches = iter(torch.utils.data.DistributedSampler(range(99), dist.get_world_size(), rank=0))
    job.track(model, optimizer)
    for step in job.steps(20):
        with step:
            small_loss(model, next(batches)).backward()


def zips_a_loader():
    model, optimizer = small_model()
    job.track(model, optimizer)
    loader = torch.utils.data.DataLoader(range(job.replica, 99, job.replicas))
    for step, batch in zip(job.steps(20), loader, strict=False):
        with step:
            small_loss(model, int(batch)).backward()


def reads_loaders_soundly():
    """For an evaluation that goes on from step to step, and then anew in each step."""
    model, optimizer = small_model()
    job.track(model, optimizer)
    loader = torch.utils.data.DataLoader(range(5))
    phases = job.phases(["on from step to step", "anew"])
    next(phases)
    for step, held_out in zip(job.steps(4), loader, strict=False):
        with step:
            small_loss(model, step.batch).backward()
            job.share(validation=small_loss(model, int(held_out)))
    next(phases)
    for step in job.steps(8):
        with step:
            for part in loader:
                small_loss(model, int(part) + 5 * job.replica).backward()
    say()


def shrinks_through_data():
    """Its passes change a large weight before they use it, in a way that no version shows."""

    def build():
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(8, 64), nn.Linear(64, 1))
        return model, torch.optim.SGD(model.parameters(), 1e-2)

    model, optimizer = build()
    log = firstfault.torch.Counts(batches=[])
    job.track(model, optimizer, log)
    for step in job.steps(40):
        with step:
            die_at(3, replica=1)
            await_return_at(25)
            model[0].weight.data.mul_(0.99)
            small_loss(model, step.batch).backward()
        note(step)
        if step.committed:
            log.batches.append(history[-1])
    alone, optimizer = build()
    for batches in log.batches:
        alone[0].weight.data.mul_(0.99)
        (sum(small_loss(alone, batch) for batch in batches) / len(batches)).backward()
        optimizer.step()
        optimizer.zero_grad()
    say(off_by=gap(model.parameters(), alone.parameters()), last_members=len(log.batches[-1]))


OWN_SCORES = []  # that this process worked out


def own_score(model):
    OWN_SCORES.append(small_loss(model.eval(), 10**6).item())
    return OWN_SCORES[-1]


def stops_early():
    """The count is not tracked, so the replica that restarts loses it. The score depends on batch
    statistics, so it must be the same on all twins."""
    model, optimizer = small_model(nn.BatchNorm1d)
    job.track(model, optimizer)
    scores = []
    for step in job.steps(1000):
        with step:
            await_return_at(40)
            small_loss(model, step.batch).backward()
        note(step)
        die_at(4)
        if step.committed:
            scores.append(own_score(model))
            model.train()
            if len(scores) >= 60:
                break
    say(score=OWN_SCORES[-1] if OWN_SCORES else None, scores=len(OWN_SCORES))


def exports_each_epoch():
    """It cuts its rate between two loops."""
    model, optimizer = small_model()
    job.track(model, optimizer)
    for epoch in job.phases(range(1, int(arguments[0]) + 1)):
        for step in job.steps(epoch * 5):
            with step:
                small_loss(model, step.batch).backward()
            die_at(12)
        if job.leads:
            torch.save({"step": job.step, "digest": job.digest()}, folder / f"epoch-{epoch}.pt")
        optimizer.param_groups[0]["lr"] /= 2
    say(rate=optimizer.param_groups[0]["lr"])


def takes_turns():
    """As a GAN does, it picks its optimizer before `reduce()`. Its data comes from a generator."""

    class Stream(firstfault.torch.Counts):
        def __iter__(self):
            for at in range(self.at, 10**6):
                self.at = at + 1
                yield job.replica * 1000 + at

    def build():
        model, _ = small_model()
        return model, [torch.optim.Adam(model[layer].parameters(), 1e-2) for layer in (0, 2)]

    def update(model, optimizer):
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        model.zero_grad()

    (model, optimizers), stream, counts = build(), Stream(at=0), firstfault.torch.Counts(log=[])
    job.track(model, *optimizers, counts, own=[stream])
    batches = iter(stream)
    for epoch in job.phases([1, 2, 3]):
        for step in job.steps(epoch * 20, manual=True):
            with step:
                await_return_at(34)
                optimizer, batch = optimizers[step.number % 2], next(batches)
                small_loss(model, batch).backward()
                job.share(**{f"batch of {job.replica}": batch})
                step.reduce()
                update(model, optimizer)
                counts.log.append(sorted(map(int, step.shared.values())))
            note(step)
            die_at(22, replica=1)
        job.write(folder / f"epoch-{epoch}", lambda file: file.write(b"%d" % job.step))
    alone, its_optimizers = build()
    for number, logged in enumerate(counts.log):
        (sum(small_loss(alone, batch) for batch in logged) / len(logged)).backward()
        update(alone, its_optimizers[number % 2])
    say(off_by=gap(model.parameters(), alone.parameters()), log=counts.log)


def saves_slowly():
    """The write lasts five steps, and its writer dies as it ends. Then the last twin dies too."""

    def link_late_and_die(existing, path):
        is_shard = "step-20/shard" in str(path)
        while is_shard and job.step < 25:
            time.sleep(0.01)
        link(existing, path)
        if is_shard:
            os.kill(os.getpid(), signal.SIGKILL)

    model, optimizer = small_model()
    job.track(model, optimizer)
    began = job.step, job.digest()
    if job.step > 20:
        time.sleep(3600)  # so that this replacement cannot spare the job its restart
    link, os.link = os.link, link_late_and_die
    for step in job.steps(39):
        with step:
            if (job.replica, job.generation, job.step) == (0, 0, 25):
                await_own_end()
            if (job.generation, job.step) == (0, 32):
                await_checkpoint(20)
            small_loss(model, step.batch).backward()
            time.sleep(0.1)
        note(step)
        if (job.step, job.generation) == (20, 0):
            (folder / "at 20").write_text(job.digest())
        die_at(33, replica=1)
    say(began=began)


def loses_its_donor():
    """The joiner has the weights, and runs the step. The optimizer's state never comes."""

    def send_the_first_wave(line, pieces):
        if job.generation == 0 and vars(line).get("has_sent"):
            time.sleep(0.1)
            os.kill(os.getpid(), signal.SIGKILL)
        line.has_sent = True
        send(line, pieces)

    firstfault.torch.state.tracked.SMALL_BYTES, line = 16, firstfault.torch.transport.copying.Line
    send, line.send_pieces = line.send_pieces, send_the_first_wave
    (model, optimizer), counts = small_model(), firstfault.torch.Counts(log=[])
    job.track(model, optimizer, counts)
    for step in job.steps(60):
        with step:
            await_return_at(40)
            small_loss(model, step.batch).backward()
        note(step)
        if step.committed:
            counts.log.append(list(step.batches.values()))
        die_at(3, replica=1)
    alone, its_optimizer = small_model()
    for batches in counts.log:
        its_optimizer.zero_grad()
        (sum(small_loss(alone, batch) for batch in batches) / len(batches)).backward()
        its_optimizer.step()
    say(off_by=gap(model.parameters(), alone.parameters()))


def evaluates_alone():
    model, optimizer = small_model()
    job.track(model, optimizer)
    for step in job.steps(40):
        with step:
            small_loss(model, step.batch).backward()
            time.sleep(0.05)
        note(step)
        if step.committed and (job.step, job.replica) == (36, 0):
            time.sleep(8)
            while not view().healing:
                time.sleep(0.05)
            (folder / "evaluated").touch()
    if job.replica == 0:
        torch.save(model.state_dict(), folder / "final.pt")
    say(generation=job.generation)


def flips_a_bit():
    model, optimizer = small_model()
    job.track(model, optimizer)
    for step in job.steps(8):
        with step:
            small_loss(model, step.batch).backward()
        if step.committed and (job.step, job.replica) == (1, 1):
            model[0].bias.data[0] += 1
    say()


def forgets_a_schedule():
    """Its count is not tracked, so the replica that restarts sets other rates than its twin."""
    model, optimizer = small_model()
    job.track(model, optimizer)
    updates = 0
    for step in job.steps(1000):
        with step:
            await_return_at(40)
            updates += 1
            small_loss(model, step.batch).backward()
            step.reduce()
            optimizer.param_groups[0]["lr"] = 0.01 / updates
        note(step)
        die_at(6)


def swallows_an_error():
    """It comes after the step is decided, and before the update."""
    model, optimizer = small_model()
    job.track(model, optimizer)
    for step in job.steps(10, manual=True):
        with suppress(MemoryError), step:
            small_loss(model, step.batch).backward()
            step.reduce()
            if (job.replica, job.generation, step.number) == (1, 0, 5):
                raise MemoryError
            optimizer.step()
            optimizer.zero_grad()
    say()


def hangs_in_a_pipeline():
    from torch.distributed.pipelining import PipelineStage, Schedule1F1B

    torch.manual_seed(0)
    model, place = nn.Linear(8, 8), dist.get_rank()
    stage = PipelineStage(model, place, 2, torch.device("cpu"))
    schedule = Schedule1F1B(stage, 2, loss_fn=nn.functional.mse_loss)
    job.track(model, torch.optim.AdamW(model.parameters()))
    for step in job.steps(15):
        with step:
            if (job.rank, job.generation, step.number) == (3, 0, 10):
                time.sleep(3600)
            x = data(step.batch, 4, 8)
            schedule.step(target=x) if place else schedule.step(x)
    say()


def shards():
    """FSDP2, tensor parallelism or DDP in each replica, with a scaler, accumulation and clipping."""
    from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
    from torch.distributed.fsdp import fully_shard
    from torch.distributed.tensor import parallel

    def build():
        torch.manual_seed(0)
        return nn.Sequential(nn.Linear(8, 6), nn.Tanh(), nn.Linear(6, 1, bias=False))

    def update(model, optimizer, scaler):
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()

    def tools(model):
        return torch.optim.AdamW(model.parameters(), 1e-2), torch.amp.GradScaler("cpu", **scaling)

    model, mesh = build(), dist.device_mesh.init_device_mesh("cpu", (2,))
    scaling = {"growth_interval": 3}
    if arguments == ["ddp"]:
        model = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
        model.register_comm_hook(None, default_hooks.allreduce_hook)
    elif arguments == ["fsdp"]:
        fully_shard(model[0], mesh=mesh)
        fully_shard(model, mesh=mesh)
    else:
        plan = {"0": parallel.ColwiseParallel(), "2": parallel.RowwiseParallel()}
        parallel.parallelize_module(model, mesh, plan)
    (optimizer, scaler), counts = tools(model), firstfault.torch.Counts(log=[])
    job.track(model, optimizer, scaler, counts)
    for step in job.steps(40, manual=True):
        with step:
            for half in (0, 1):
                own = 2 * half + dist.get_rank() * (arguments != ["tensor"])
                scaler.scale(small_loss(model, 4 * step.batch + own) / 2).backward()
            step.reduce()
            update(model, optimizer, scaler)
            counts.log.append(list(step.batches.values()))
        note(step)
        if dist.get_rank() == 1:
            die_at(3, replica=1)
    its_optimizer, its_scaler = tools(alone := build())
    for logged in counts.log:
        batches = [
            4 * b + own for b in logged for own in range(0, 4, 1 + (arguments == ["tensor"]))
        ]
        its_scaler.scale(sum(small_loss(alone, b) for b in batches) / len(batches)).backward()
        update(alone, its_optimizer, its_scaler)
    whole = (p if arguments == ["ddp"] else p.full_tensor() for p in model.parameters())
    say(off_by=gap(whole, alone.parameters()), members=len(counts.log[-1]))


def names_job_wide_ranks():
    """As loops did before a replica was the default world."""
    model, optimizer = small_model()
    job.track(model, optimizer)
    for step in job.steps(3):
        with step:
            x = torch.tensor([float(job.rank)])
            if job.stage == 0:
                dist.send(x, job.rank + 1, group=job.pipeline_group)
            else:
                dist.recv(x, job.rank - 1, group=job.pipeline_group)
            small_loss(model, step.batch).backward()
    say(got=x.item(), world=[dist.get_rank(), dist.get_world_size()])


globals()[case]()
