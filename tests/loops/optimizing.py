"""The optimizers, schedules and averages of a generated loop."""

import math
from functools import partial

import torch
from torch import optim
from torch.optim import lr_scheduler, swa_utils

RATE = 0.02
_OPTIMIZERS = {
    "SGD": optim.SGD,
    "momentum": partial(optim.SGD, momentum=0.9, nesterov=True),
    "amsgrad": partial(optim.Adam, amsgrad=True),
    "foreach": partial(optim.AdamW, foreach=True),
    "fused": partial(optim.AdamW, fused=True),
    "tensor rate": lambda groups, lr: optim.Adam(groups, lr=torch.tensor(lr), foreach=False),
    "RMSprop": partial(optim.RMSprop, momentum=0.5, centered=True),
}


def optimizers(recipe, model):
    """Dense parameters are dealt out among the recipe's. Odd ones get one that can take them."""
    named = dict(model.named_parameters())
    sparse = [p for m in model.modules() if getattr(m, "sparse", False) for p in m.parameters()]
    odd = [p for p in named.values() if p.is_complex() or not p.numel()]
    dense = [p for p in named.values() if not any(p is other for other in (*sparse, *odd))]
    made = []
    for index, name in enumerate(recipe.optimizers):
        share = dense[index :: len(recipe.optimizers)]
        groups = [{"params": share}]
        if recipe.decay_groups and name != "Rprop":
            decayed = {"params": share[::2], "weight_decay": 0.01}
            groups = [decayed, {"params": share[1::2], "weight_decay": 0.0}]
        made.append((_OPTIMIZERS.get(name) or getattr(optim, name))(groups, lr=RATE))
    if sparse:
        made.append((optim.SparseAdam if recipe.seed % 2 else optim.SGD)(sparse, lr=RATE))
    if odd:
        made.append(optim.Adam(odd, lr=RATE))
    return made


class OwnSchedule:
    """As timm's are: no LRScheduler, and told the step."""

    def __init__(self, optimizer):
        self.optimizer, self.calls = optimizer, 0

    def step(self, number):
        self.calls += 1
        set_rate(self.optimizer, RATE / math.sqrt(self.calls + number))

    def state_dict(self):
        return {"calls": self.calls}

    def load_state_dict(self, state):
        self.calls = state["calls"]


class WithSlots:
    __slots__ = "calls", "optimizer"
    __init__, step = OwnSchedule.__init__, OwnSchedule.step


class WithRates:
    def __init__(self, optimizer):
        self.param_groups, self.rates = optimizer.param_groups, [RATE]

    def step(self, _):
        self.rates[0] *= 0.95
        set_rate(self, self.rates[0])


def set_rate(optimizer, rate):
    for group in optimizer.param_groups:
        group["lr"] = torch.tensor(rate) if torch.is_tensor(group["lr"]) else rate


def schedule(recipe, optimizer):
    match recipe.schedule:
        case "step":
            return lr_scheduler.StepLR(optimizer, 7, 0.7)
        case "by epoch":
            return lr_scheduler.ExponentialLR(optimizer, 0.5)
        case "cosine":
            return lr_scheduler.CosineAnnealingLR(optimizer, recipe.steps)
        case "one cycle":
            cycles = "betas" in optimizer.defaults
            return lr_scheduler.OneCycleLR(optimizer, RATE, recipe.steps + 1, cycle_momentum=cycles)
        case "lambda":
            return lr_scheduler.LambdaLR(optimizer, lambda number: 1 / (1 + number / 9))
        case "warm-up":
            warm = lr_scheduler.LinearLR(optimizer, 0.1, total_iters=9)
            decay = lr_scheduler.MultiStepLR(optimizer, [5, 15], 0.5)
            return lr_scheduler.SequentialLR(optimizer, [warm, decay], [9])
        case "restarts":
            return lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 5, 2)
        case "plateau":
            return lr_scheduler.ReduceLROnPlateau(optimizer, patience=1, threshold=0.05)
        case "own class":
            return OwnSchedule(optimizer)
        case "slots":
            return WithSlots(optimizer)
        case "rates":
            return WithRates(optimizer)
    return None


class DictAverage:
    """It relies on the order of its keys, and keeps the very dict that it is given."""

    def __init__(self, model):
        self.shadow = {name: p.detach().clone() for name, p in model.named_parameters()}

    def update_parameters(self, model):
        for average, parameter in zip(self.shadow.values(), model.parameters(), strict=True):
            average.lerp_(parameter.detach(), 0.1)

    def state_dict(self):
        return self.shadow

    def load_state_dict(self, state):
        self.shadow = state


def average(recipe, model):
    if recipe.average == "module":
        return swa_utils.AveragedModel(model, avg_fn=swa_utils.get_ema_avg_fn(0.9))
    return DictAverage(model) if recipe.average else None
