"""Draws a training loop, and what befalls it, from a seed. Nothing here needs PyTorch."""

import random
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

BLOCKS = (
    "linear", "batch norm", "layer norm", "convolution", "channels last", "tied", "sparse",
    "recurrent", "attention", "spectral norm", "weight norm", "counter", "branch", "unused",
    "transposed", "scalars", "complex", "recomputed", "dropout", "frozen", "extra state",
    "ballast",
)  # fmt: skip
OPTIMIZERS = (
    "SGD", "momentum", "Adam", "amsgrad", "AdamW", "foreach", "fused", "tensor rate", "RMSprop",
    "Adagrad", "Adadelta", "NAdam", "RAdam", "Adamax", "ASGD", "Rprop", "Adafactor",
)  # fmt: skip
SCHEDULES = ("", "step", "cosine", "one cycle", "lambda", "warm-up", "restarts")
MANUAL_SCHEDULES = ("plateau", "by hand", "own class", "by epoch")
ORDERS = "sampler", "buffer", "in place", "own generator", "counter", "corrupt"
UNTRACKED_SCHEDULES = "slots", "rates"
PLACES = (
    "before forward", "before reduce", "after reduce", "after block", "between epochs",
    "in a copy",  # as firstfault takes the state: to save it, compare it, or send it to a joiner
    "in a load",  # of a checkpoint, or a twin's state
    "at a rejoin",  # in the first step after one
)  # fmt: skip


class Fault(NamedTuple):
    """It happens once, at the first chance from `step` on."""

    # kill, raise, freeze and pause (a sleep) strike one rank, and `kill all` every rank. `stop` is
    # an operator's, and `power loss` kills the launcher too; the job is run again after either.
    kind: str
    step: int
    place: str
    replica: int = 0
    shard: int = 0
    replicas_after: int = 0  # of the rerun
    for_s: float = 0.0


class Recipe(Struct, frozen=True, kw_only=True, omit_defaults=True):
    seed: int = 0
    # The job
    replicas: int = 2
    split: str = ""  # a replica has one rank, or two: as a "tensor" group or a "pipeline"
    named_groups: bool = False  # they use the job's groups, and not the default world
    spares: int = 0
    replicas_per_host: int = 1
    steps: int = 40
    checkpoint_steps: int = 10
    step_s: float = 0.02  # of idling, while all replicas train
    small_parts: bool = False  # even this model then has many buckets, and state that comes late
    # The model
    blocks: tuple[tuple[str, str], ...] = (("linear", "float32"),)  # each with its dtype
    autocast: bool = False
    seeded_by_replica: bool = False
    # The update
    manual: bool = False
    optimizers: tuple[str, ...] = ("SGD",)
    decay_groups: bool = False
    schedule: str = ""
    average: str = ""  # "module" or "dict"
    average_in: str = "hook"  # or "block", or "after block"
    clip: str = ""  # "norm" or "value"
    overflow: str = ""  # some batches overflow, and a "scaler" or a "test" skips their steps
    micro_batches: int = 1
    scales_gradients: bool = False  # by hand, and not through the loss
    scales_unseen: bool = False  # that is done through `.data`, which changes no version
    update_every: int = 1  # gradients add up over this many steps
    zeroes: str = "first"  # or "last", or "in place"
    flat: str = ""  # the head's gradients are "views" of one tensor, or are in `reduce`'s "buffers"
    clears_flat_first: bool = False  # as a sum begins, and not after its update
    # Around the steps
    data: str = (
        "batch"  # or "sampler", "own loader", "own iterator", "own generator" or "own stream"
    )
    workers: int = 0  # of the loader under an "own stream"
    order: str = ""  # one of `ORDERS`, in place of that loader's DistributedSampler
    totals: str = ""  # "counted" from `job.step`
    prints_mean: bool = False  # of each epoch's losses
    reads_in_block: bool = True  # or just before it, if it is not own state that it reads
    wraps_steps: bool = False  # in a generator, as a progress bar does
    epochs: int = 1
    skips_by: str = "phases"  # or also by "step"
    one_total: bool = False  # each epoch's loop has the job's total, and is left by `break`
    stops: bool = (
        False  # by `job.stop` in one rank of each replica, in place of a `break` at a step
    )
    plain_calls: bool = False  # `begin`, `reduce` and `end`, in place of `steps`
    names_steps: bool = False  # the iterator has a name, so that a `break` does not close it
    rounds_by: str = "range"  # or "own names", "dicts" or "while"
    opens_files: bool = False  # a replica's first batch of each epoch moves own state to its start
    unfreezes: bool = False
    exports: bool = False
    score: str = ""  # an "evaluation", or the "shared" loss
    leaves_at: int = 0  # early, if not 0
    patience: int = 0  # it stops early, if not 0
    leaves_by: str = "break"  # or "break in block", "return" or "exit"
    faults: tuple[Fault, ...] = ()

    @property
    def shards(self):
        return 2 if self.split else 1

    @property
    def reduces_by_hand(self):
        return bool(self.manual or self.clip or self.overflow)

    def epoch_end(self, epoch):
        return self.steps * (epoch + 1) // self.epochs

    def epoch_of(self, number):
        return next(epoch for epoch in range(self.epochs) if number < self.epoch_end(epoch))


def draw(seed):
    rng = random.Random(seed)

    def pick(*options):
        return rng.choice(options)

    def chance(share):
        return rng.random() < share

    manual, steps, replicas = chance(0.6), rng.randint(36, 60), pick(1, 2, 2, 2, 3, 3, 4, 5)
    split = pick("", "", "", "tensor", "pipeline") if replicas < 4 else ""
    names = rng.sample(BLOCKS, rng.randint(1, 5))
    dtypes = ("float32", "float32", "float32", "float64", "bfloat16")
    can_scale = manual and not split and "complex" not in names  # as GradScaler has it
    overflow = pick("", "", "", "", "test", *["scaler" if can_scale else "test"] * 2)
    schedule = pick(*SCHEDULES, *(MANUAL_SCHEDULES if manual else ()))
    epochs = pick(2, 3, 5) if schedule == "by epoch" else pick(1, 1, 2, 3)
    unfreezes = epochs > 1 and chance(0.4)
    patience = pick(2, 3, 4) if chance(0.2) else 0
    needs_score = patience or schedule == "plateau"
    update_every = pick(2, 3) if manual and not overflow and chance(0.15) else 1
    always_used = not unfreezes and "branch" not in names and "sparse" not in names
    average_in = pick("hook", "after block", "block" if manual else "hook")
    return Recipe(
        seed=seed,
        replicas=replicas,
        split=split,
        named_groups=bool(split) and chance(0.3),
        spares=pick(0, 0, 1, 2),
        steps=steps,
        checkpoint_steps=pick(1, 3, 5, 10, 100),
        blocks=tuple((name, pick(*dtypes)) for name in names),
        autocast=chance(0.15),
        seeded_by_replica=chance(0.4),
        manual=manual,
        optimizers=tuple(rng.sample(OPTIMIZERS, pick(1, 1, 1, 2))),
        decay_groups=chance(0.4),
        schedule=schedule,
        average=pick("", "", "module", "dict"),
        average_in=average_in,
        clip=pick("", "", "norm", "value"),
        overflow=overflow,
        micro_batches=pick(1, 1, 2, 3),
        scales_gradients=update_every == 1 and chance(0.2),
        update_every=update_every,
        zeroes="last"
        if update_every > 1
        else pick("first", "last", "in place" if always_used else "last"),
        data=pick("batch", "own iterator", "sampler", "own loader", "own generator"),
        reads_in_block=chance(0.7),
        wraps_steps=chance(0.2),
        step_s=pick(0.0, 0.0, 0.02, 0.1),
        epochs=epochs,
        skips_by="phases" if schedule == "by epoch" else pick("phases", "phases", "step"),
        unfreezes=unfreezes,
        exports=chance(0.4),
        score=pick("evaluation", "shared") if needs_score else pick("", "", "evaluation", "shared"),
        leaves_at=rng.randint(steps * 2 // 3, steps - 1) if chance(0.25) else 0,
        patience=patience,
        leaves_by=pick(
            "break",
            "return",
            "exit",
            "break in block" if manual and average_in != "after block" else "break",
        ),
        faults=_draw_faults(rng, steps, epochs, replicas, 2 if split else 1),
        small_parts=chance(0.7),
        scales_unseen=chance(0.5),
    )


def draw_at_an_end(seed):
    """That seed's loop in short epochs, with several faults about the end of one of them.

    A process that starts there has the most ways to lose its place in the script.
    """
    recipe, rng = draw(seed), random.Random(f"at an end {seed}")
    recipe = replace(
        recipe, replicas=rng.choice((2, 3) if recipe.split else (2, 3, 3, 4)), epochs=6,
        unfreezes=True, zeroes="last" if recipe.zeroes == "in place" else recipe.zeroes,
    )  # fmt: skip
    last = recipe.epoch_end(rng.randrange(1, 4)) - 1
    faults = []
    for _ in range(rng.randint(2, 4)):
        kind = rng.choice(("kill", "kill", "kill", "freeze", "pause"))
        place = rng.choice((*PLACES, "between epochs") if faults else PLACES[:-2])
        step = last + rng.choice((-1, 0, 0, 0, 1))
        where = rng.randrange(recipe.replicas), rng.randrange(recipe.shards)
        for_s = 0.0 if kind == "kill" else rng.choice((2.0, 5.0, 8.0))
        faults.append(Fault(kind, step, place, *where, for_s=for_s))
    return replace(recipe, faults=tuple(faults))


def draw_with_breaks(seed):
    """Epochs that only a `break` ends, on hosts that may have two replicas."""
    rng = random.Random(f"with breaks {seed}")
    recipe = draw_at_an_end(seed) if rng.random() < 0.5 else draw(seed)
    counts = [recipe.replicas, *(fault.replicas_after for fault in recipe.faults)]
    can_pair = not recipe.split and recipe.replicas == 4 and all(n % 2 == 0 for n in counts)
    return replace(
        recipe, epochs=max(recipe.epochs, 3), one_total=rng.random() < 0.7,
        names_steps=rng.random() < 0.5, replicas_per_host=2 if can_pair else 1,
        stops=rng.random() < 0.4, exports=True,
    )  # fmt: skip


def draw_with_rounds(seed):
    """Streams, plain calls, other items than numbers, and faults in exports and after the loops."""
    rng, recipe = random.Random(f"with rounds {seed}"), draw_with_breaks(seed)
    data = rng.choice(("own stream", "own stream", "own iterator", recipe.data))
    faults = [fault._replace(replicas_after=recipe.replicas) for fault in recipe.faults]
    for place in rng.sample(("in an export", "after the loops"), rng.randrange(3)):
        kind, where = rng.choice(("kill", "freeze", "pause")), rng.randrange(recipe.replicas)
        faults.append(Fault(kind, 0, place, where, for_s=rng.choice((2.0, 5.0, 8.0))))
    can_call = recipe.manual and not recipe.patience and recipe.leaves_by != "break in block"
    plain_calls = can_call and rng.random() < 0.6
    return replace(
        recipe, rounds_by=rng.choice(("range", "own names", "dicts")), data=data,
        opens_files=data != "own stream" and rng.random() < 0.5, workers=rng.choice((0, 0, 1)),
        faults=tuple(faults), plain_calls=plain_calls, stops=recipe.stops or plain_calls,
    )  # fmt: skip


def draw_with_whiles(seed):
    """The same, with a `while` that takes its epochs from endless phases."""
    return replace(draw_with_rounds(seed), rounds_by="while")


def draw_with_orders(seed):
    """Loaders that shuffle in their own ways, untracked schedulers, and totals that are counted."""
    rng, recipe = random.Random(f"with orders {seed}"), draw(seed)
    recipe = draw_at_an_end(seed) if rng.random() < 0.3 else recipe
    faults = tuple(fault._replace(replicas_after=recipe.replicas) for fault in recipe.faults)
    is_rerun = any(fault.kind in ("stop", "power loss") for fault in faults)
    schedules = (recipe.schedule, *UNTRACKED_SCHEDULES * recipe.manual)
    return replace(
        recipe, data="own stream", order=rng.choice(ORDERS), faults=faults, skips_by="phases",
        epochs=max(recipe.epochs, 2), schedule=rng.choice(schedules),
        totals=rng.choice(("", "counted", "counted")),
        prints_mean=not is_rerun and rng.random() < 0.5,
    )  # fmt: skip


def draw_with_flat(seed):
    """A loop of any other kind, made manual, with some gradients in a flat tensor."""
    rng = random.Random(f"with flat {seed}")
    recipe = rng.choice((draw, draw_at_an_end, draw_with_rounds, draw_with_orders))(seed)
    if not recipe.overflow and rng.random() < 0.4:
        recipe = replace(
            recipe, update_every=rng.choice((2, 3)), zeroes="last", scales_gradients=False
        )
    flat = rng.choice(("views", "buffers", "buffers"))
    return replace(recipe, manual=True, flat=flat, clears_flat_first=rng.random() < 0.5)


def _draw_faults(rng, steps, epochs, replicas, shards):
    kinds = (*["kill"] * 3, "raise", "freeze", "freeze", "pause", "kill all", "stop", "power loss")
    epoch_ends = [steps * (epoch + 1) // epochs for epoch in range(epochs)]

    def when():
        near_an_end = rng.choice(epoch_ends) + rng.choice((-2, -1, -1, 0))
        return min(steps - 1, near_an_end) if rng.random() < 0.25 else rng.randrange(steps * 2 // 3)

    faults = []
    for step in sorted(when() for _ in range(rng.choice((0, 1, 2, 2, 3, 3, 4)))):
        kind, place = rng.choice(kinds), rng.choice(PLACES[: None if faults else -2])
        if kind == "raise" and place == "in a load":  # that says that the state does not fit
            kind = "kill"
        fault = Fault(kind, step, place, rng.randrange(replicas), rng.randrange(shards))
        if faults and (place in PLACES[-2:] or rng.random() < 0.3):  # in the last one's recovery
            fault = fault._replace(step=min(faults[-1].step + rng.randrange(3), steps - 1))
            if place == "in a load":
                fault = fault._replace(step=0, replica=faults[-1].replica)
        if kind in ("freeze", "pause"):
            fault = fault._replace(for_s=rng.choice((0.5, 2.0, 5.0, 8.0)))
        if kind in ("stop", "power loss"):
            replicas = rng.choice((replicas, replicas, rng.randint(1, 3)))
            fault = fault._replace(replicas_after=replicas)
        faults.append(fault)
    return tuple(faults)
