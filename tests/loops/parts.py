"""One rank's share of a generated loop, in plain PyTorch.

The same parts run under firstfault, under real DDP, and in the replay. Where the two ranks of a
replica communicate, a method yields a `Sum` or a `Pass` and is sent the result, so that the replay
can run both in one thread.
"""

import math
import random
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from itertools import count
from types import SimpleNamespace
from typing import NamedTuple

import torch
import xxhash
from torchdata.stateful_dataloader import StatefulDataLoader

from tests.loops import optimizing
from tests.loops.layers import WIDTH, WORDS, Model
from tests.loops.recipe import UNTRACKED_SCHEDULES

ROWS = 6  # of a micro-batch
DATASET_ROWS = 60
OVERFLOWS_EVERY = 13  # batches
SCORES_EVERY = 4  # steps


class Sum(NamedTuple):
    tensor: torch.Tensor


class Pass(NamedTuple):
    tensor: torch.Tensor  # the receiver's is only a buffer
    source: int


class Loader:
    """A replica's own stream of seeds."""

    def __init__(self, replica):
        self.replica, self.order, self.epoch = replica, [], 0

    def draw(self):
        if not self.order:
            self.epoch += 1
            generator = torch.Generator().manual_seed(100 * self.replica + self.epoch)
            self.order = torch.randperm(7, generator=generator).tolist()
        return 10_000 * self.replica + 10 * self.epoch + self.order.pop()

    def state_dict(self):
        return {"order": list(self.order), "epoch": self.epoch}

    def load_state_dict(self, state):
        self.order, self.epoch = list(state["order"]), state["epoch"]


class Stream(SimpleNamespace):
    """The same, read through a generator that keeps its place in a local variable."""

    batches = None

    def __iter__(self):
        for at in range(self.at, 10_000):
            self.at = at + 1
            yield 10_000 * self.replica + at

    def draw(self):
        self.batches = self.batches or iter(self)
        return next(self.batches)

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


def shuffled_loader(replica, workers=0):
    seeds = range(10_000 * replica, 10_000 * replica + 7)
    sampler = torch.utils.data.DistributedSampler(seeds, num_replicas=1, rank=0)
    return StatefulDataLoader(seeds, sampler=sampler, num_workers=workers)


def _passes(loader):
    for epoch in count():
        loader.sampler.set_epoch(epoch)
        yield from loader


class Ordered(torch.utils.data.IterableDataset):
    """It seeds whatever it draws from, so a plain loop reads what a stream must."""

    def __init__(self, order, replica):
        self.order, self.seeds = order, list(range(10_000 * replica, 10_000 * replica + 11))
        self.rng, self.passes, self.epoch = random.Random(replica), 0, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        self.passes += 1
        random.seed(self.passes if self.order == "counter" else self.epoch)
        seeds = self.seeds if self.order == "in place" else list(self.seeds)
        if self.order == "buffer":
            return (seeds.pop(random.randrange(min(4, len(seeds)))) for _ in self.seeds)
        (self.rng if self.order == "own generator" else random).shuffle(seeds)
        return iter(seeds)

    def loader(self):
        if self.order in ("sampler", "corrupt"):
            return StatefulDataLoader(range(10**6), sampler=self, collate_fn=self._decoded)
        return StatefulDataLoader(self)

    def plain_passes(self):
        for self.epoch in count():
            yield from [seed for seed in self if self.order != "corrupt" or seed % 10 != 3]

    def _decoded(self, seeds):
        if self.order == "corrupt" and seeds[0] % 10 == 3:
            raise EOFError
        return seeds[0]


def own_source(recipe, replica, job=None):
    if recipe.order:
        data = Ordered(recipe.order, replica)
        return job.stream(data.loader(), data.set_epoch) if job else data.plain_passes()
    if recipe.data == "own stream" and job:
        loader = shuffled_loader(replica, recipe.workers)
        return job.stream(loader, on_pass=loader.sampler.set_epoch)
    if recipe.data == "own stream":
        return _passes(shuffled_loader(replica))
    if recipe.data == "own iterator":
        return Stream(replica=replica, at=0)
    if recipe.data == "own generator":
        return torch.Generator().manual_seed(replica)
    return Loader(replica) if recipe.data == "own loader" else None


def open_file(source, replica, epoch):
    if isinstance(source, Stream):
        source.at, source.batches = 1000 * epoch, None
    elif isinstance(source, Loader):
        source.order, source.epoch = [], 100 * epoch
    elif source is not None:
        source.manual_seed(100 * epoch + replica)


def draw_from(source):
    if isinstance(source, Loader | Stream):
        return source.draw()
    while isinstance(source, Iterator):
        with suppress(EOFError):
            return int(next(source))
    return int(torch.randint(10**6, (), generator=source))


def overflows(recipe, batch):
    return bool(recipe.overflow) and batch % OVERFLOWS_EVERY == OVERFLOWS_EVERY - 1


def _rows(seed):
    generator = torch.Generator().manual_seed(seed)
    x = torch.randn(ROWS, WIDTH, generator=generator)
    return x, torch.randint(WORDS, (ROWS,), generator=generator), x.roll(1, 1).sin()


class Parts:
    def __init__(self, recipe, shard, replica, counts=SimpleNamespace):
        self.recipe, self.shard = recipe, shard
        torch.manual_seed(recipe.seed + 7 * shard + 100 * replica * recipe.seeded_by_replica)
        self.model = self.forward = Model(recipe.blocks)
        self.optimizers = optimizing.optimizers(recipe, self.model)
        self.schedule = optimizing.schedule(recipe, self.optimizers[0])
        self.average = optimizing.average(recipe, self.model)
        scales = recipe.overflow == "scaler"
        self.scaler = torch.amp.GradScaler("cpu", 64.0, growth_interval=5) if scales else None
        self.counts = counts(best=math.inf, worse=0, scores=0) if recipe.score else None
        self.no_sync = nullcontext
        self.updates = True  # at this step
        if self.average and recipe.average_in == "hook":
            self.optimizers[-1].register_step_post_hook(lambda *_: self._update_average())

    def tracked(self):
        schedule = None if self.recipe.schedule in UNTRACKED_SCHEDULES else self.schedule
        others = schedule, self.average, self.scaler, self.counts
        return [self.model, *self.optimizers, *(each for each in others if each is not None)]

    # In the order of a loop

    def begin_epoch(self, epoch):
        if self.recipe.unfreezes:
            self.model.stem.requires_grad_(epoch % 2 == 1)

    def begin_step(self):
        if self.recipe.manual and self.recipe.zeroes != "last":
            self.zero_grad()

    def backward(self, batch, seed):
        """Returns the loss. `seed` stands for the data."""
        recipe, total = self.recipe, 0.0
        for micro in range(recipe.micro_batches):
            with nullcontext() if micro == recipe.micro_batches - 1 else self.no_sync():
                weight = 1.0 if recipe.scales_gradients else 1 / recipe.micro_batches
                if overflows(recipe, batch):
                    weight = math.inf
                total += yield from self._pass(10 * seed + micro, weight)
        for gradient in self.gradients().values() if recipe.scales_gradients else ():
            is_unseen = recipe.scales_unseen and not gradient.is_sparse
            (gradient.data if is_unseen else gradient).div_(recipe.micro_batches)
        return total / recipe.micro_batches

    def after_reduce(self, number):
        """The rest of the block. An automatic loop's ends before the optimizers."""
        recipe, gradients = self.recipe, list(self.gradients().values())
        self.updates = (number + 1) % recipe.update_every == 0
        if recipe.overflow == "test":
            bad = torch.tensor(float(not all(g.to_dense().isfinite().all() for g in gradients)))
            if (yield from self._sum(bad)):
                self.zero_grad(really=True)
                gradients = []
        for optimizer in self._active() if self.scaler else ():
            self.scaler.unscale_(optimizer)
        if self.updates:
            yield from self._clip([g for g in gradients if not g.is_sparse])
        if recipe.manual and self.updates:
            self.update(number)
            if self.average and recipe.average_in == "block":
                self._update_average()
            if recipe.zeroes == "last":
                self.zero_grad()

    def update(self, number):
        if self.recipe.schedule == "by hand":
            optimizing.set_rate(self.optimizers[0], optimizing.RATE / (1 + number % 5))
        if self.scaler:
            for optimizer in self._active():
                self.scaler.step(optimizer)
            self.scaler.update()
        else:
            for optimizer in self.optimizers:
                optimizer.step()
        if self.recipe.schedule in ("own class", *UNTRACKED_SCHEDULES):
            self.schedule.step(number)
        elif self.schedule and self.recipe.schedule not in ("plateau", "by epoch"):
            self.schedule.step()

    def after_block(self, number, shared_loss, agree=float):
        """`agree` is for DDP, under which only rank 0 has the buffers that count."""
        recipe, counts = self.recipe, self.counts
        if self.average and recipe.average_in == "after block":
            self._update_average()
        if recipe.score and (number + 1) % SCORES_EVERY == 0:
            score = (
                shared_loss if recipe.score == "shared" else agree((yield from self._evaluate()))
            )
            counts.scores += 1
            counts.worse = 0 if score < 0.98 * counts.best else counts.worse + 1
            counts.best = min(counts.best, score)
            if recipe.schedule == "plateau":
                self.schedule.step(score)

    def is_done(self, steps):
        """Whether the loop leaves early, with so many steps applied."""
        recipe = self.recipe
        has_stalled = recipe.patience and self.counts.worse >= recipe.patience
        return bool(has_stalled or 0 < recipe.leaves_at <= steps)

    def end_epoch(self):
        if self.recipe.schedule == "by epoch":
            self.schedule.step()

    # What can be compared

    def gradients(self):
        return {name: p.grad for name, p in self.model.named_parameters() if p.grad is not None}

    def fingerprint(self):
        """A short description of each value that is tracked, by its path."""
        counts = self.counts and (self.counts.best, self.counts.worse, self.counts.scores)
        states = [each.state_dict() for each in self.tracked() if each is not self.counts]
        return dict(_described([*states, counts], ""))

    # The parts of those

    def zero_grad(self, really=False):
        self.model.zero_grad(set_to_none=really or self.recipe.zeroes != "in place")

    def _active(self):
        """A scaler refuses an optimizer that has no gradient."""
        return [
            optimizer
            for optimizer in self.optimizers
            if any(p.grad is not None for group in optimizer.param_groups for p in group["params"])
        ]

    def _update_average(self):
        self.average.update_parameters(self.model)

    def _sum(self, tensor):
        return (yield Sum(tensor)) if self.recipe.split else tensor

    def _output(self, x, words, seed):
        torch.manual_seed(seed)  # for dropout
        with torch.autocast("cpu", enabled=self.recipe.autocast):
            return self.forward(x, words)

    def _pass(self, seed, weight):
        (x, words, target), split = _rows(seed), self.recipe.split
        if split == "pipeline" and self.shard == 0:
            y = self._output(x, words, seed)
            yield Pass(y.detach(), 0)
            y.backward((yield Pass(torch.empty_like(y), 1)))
            return float((yield Pass(torch.empty(()), 1)))
        if split == "pipeline":
            x = (yield Pass(torch.empty_like(x), 0)).requires_grad_()
        y = self._output(x, words, seed)
        if split == "tensor":
            y = y + ((yield Sum(y.detach().clone())) - y.detach())
        loss = (y - target).square().mean()
        (self.scaler.scale(loss * weight) if self.scaler else loss * weight).backward()
        if split == "pipeline":
            yield Pass(x.grad, 1)
            yield Pass(loss.detach(), 1)
        return loss.item()

    def _clip(self, gradients):
        if self.recipe.clip == "value":
            for gradient in gradients:
                (torch.view_as_real(gradient) if gradient.is_complex() else gradient).clamp_(
                    -0.05, 0.05
                )
        elif self.recipe.clip and not self.recipe.split:
            dense = [p for p in self.model.parameters() if any(p.grad is g for g in gradients)]
            torch.nn.utils.clip_grad_norm_(dense, 0.3)
        elif self.recipe.clip:
            squares = sum((g.abs().float().square().sum() for g in gradients), torch.zeros(()))
            factor = (0.3 / ((yield Sum(squares)).sqrt() + 1e-6)).clamp(max=1.0)
            for gradient in gradients:
                gradient.mul_(factor)

    def _evaluate(self):
        x, words, target = _rows(999_999_999)
        self.model.eval()
        with torch.no_grad():
            loss = (self.model(x, words) - target).square().mean()
        self.model.train()
        return float((yield from self._sum(loss)))


def _described(tree, path):
    if isinstance(tree, dict):
        for key, value in tree.items():
            yield from _described(value, f"{path}/{key!r}")
    elif isinstance(tree, list | tuple):
        yield path, f"a {type(tree).__name__} of {len(tree)}"
        for index, value in enumerate(tree):
            yield from _described(value, f"{path}/{index}")
    elif torch.is_tensor(tree):
        flat = tree.detach().to_dense().resolve_conj().flatten().clone()
        digest = xxhash.xxh64_hexdigest(flat.view(torch.uint8).numpy().tobytes())
        yield path, f"{tree.dtype}{list(tree.shape)} {flat[:1].tolist()} {digest}"
    else:
        yield path, repr(tree)
