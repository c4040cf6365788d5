"""Catches what a loop has kept from plain PyTorch, and would train wrongly with.

Leaving `with step:` averages the gradients, and steps each tracked optimizer and scheduler once.
So the loop itself must step none of them, and nothing that needs a step may go without one.
What was never tracked is found among the process's live objects, before its first update.
That search is made once more if the script ever changes a learning rate itself.
"""

import gc
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
import torch.distributed as dist
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from firstfault.torch import codec
from firstfault.torch.refusal import RefusalError
from firstfault.torch.tracked import SCALER_ADVICE, Stateful, Tracked, name, parameters_of

# A loop may skip a step or two by dropping its gradients. One that drops all is not training.
STEPS_TO_SHOW_A_GRADIENT = 3
MAX_SEARCHES = 2  # each takes over 0.1 s, and some loops set their rate at every step


class Guards:
    def __init__(self, tracked: Tracked) -> None:
        self._tracked = tracked
        self._model = {p for module in tracked.modules for p in module.parameters()}
        self._hooks: list[Any] = []
        self._epochs: list[object] = []  # of the schedulers, as firstfault left them
        self._rates: list[float] = []  # likewise
        self._applying = self._has_applied = False
        self._searches = 0
        self._ran_backward = self._has_had_a_gradient = False
        self._steps_with_no_gradient = 0
        self.looping = False  # the script is inside `for step in job.steps(...)`
        self.reduced = False  # the open attempt has called `reduce()`

    def install(self) -> None:
        self._hooks = [
            register_optimizer_step_pre_hook(self._before_any_optimizer_steps),
            *(
                parameter.register_post_accumulate_grad_hook(self._after_backward)
                for parameter in self._tracked.parameters()
                if parameter.requires_grad
            ),
        ]

    def remove(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def note_schedules(self) -> None:
        self._epochs = self._scheduler_epochs()
        self._rates = self._learning_rates() if self._searches < MAX_SEARCHES else []

    def check_before_the_loop(self) -> None:
        """By now the script has made its hooks, and has set its schedulers as it wants them."""
        self.note_schedules()
        self.looping = True
        if not any(map(_has_step_hooks, self._tracked.optimizers)):
            for each in self._with_steps():
                raise _never_stepped(each)

    def check_before_the_update(self) -> None:
        may_search = self._searches < MAX_SEARCHES
        if may_search and (not self._searches or self._learning_rates() != self._rates):
            if self._stray():
                gc.collect()  # the script may have dropped it
                if refusal := self._stray():
                    raise refusal
            self._searches += 1
        self.check_schedules()

    def note_reduced(self, gradients: list[torch.Tensor]) -> None:
        self.reduced = True
        if not self._has_had_a_gradient and not all(map(_is_finite, gradients)):
            self._steps_with_no_gradient = 0  # the loop has good cause to drop this one

    def check_schedules(self) -> None:
        now = zip(self._tracked.stepped_schedulers, self._scheduler_epochs(), strict=True)
        for (scheduler, epoch), before in zip(now, self._epochs, strict=True):
            if epoch != before:
                raise RefusalError(
                    f"do not call {name(scheduler)}.step(): leaving `with step:` steps each "
                    "tracked scheduler once, so give its schedule in steps"
                )

    @contextmanager
    def applying(self) -> Iterator[None]:
        """The first update shows whether some hook steps the schedulers that firstfault cannot."""
        holds_optimizer = self._tracked.holds_optimizer
        unproven = [] if self._has_applied else list(filter(holds_optimizer, self._with_steps()))
        before = [codec.encode(each.state_dict()) for each in unproven]
        self._check_gradients_arrive()
        self._applying = True
        try:
            yield
        finally:
            self._applying = False
        self._has_applied = True
        self.note_schedules()
        for each, state in zip(unproven, before, strict=True):
            if codec.encode(each.state_dict()) == state:
                raise _never_stepped(each)

    def _with_steps(self) -> list[Stateful]:
        return [each for each in self._tracked.others if callable(getattr(each, "step", None))]

    def _scheduler_epochs(self) -> list[object]:
        return [getattr(each, "last_epoch", None) for each in self._tracked.stepped_schedulers]

    def _learning_rates(self) -> list[float]:
        groups = (group for each in self._tracked.optimizers for group in each.param_groups)
        return [float(group.get("lr") or 0.0) for group in groups]

    def _check_gradients_arrive(self) -> None:
        if self._has_had_a_gradient or not self._ran_backward:
            return
        self._has_had_a_gradient = any(p.grad is not None for p in self._tracked.parameters())
        self._steps_with_no_gradient += not self._has_had_a_gradient
        if self._steps_with_no_gradient == STEPS_TO_SHOW_A_GRADIENT:
            raise RefusalError(
                "the backward pass has run, but no step has ended with a gradient; do not call "
                "zero_grad() after it, or capture it in a CUDA graph: the optimizer steps when "
                "`with step:` is left, and each step begins with no gradients"
            )

    def _stray(self) -> RefusalError | None:
        tracked = self._tracked
        known = set(map(id, (*tracked.objects, *tracked.stepped_schedulers)))
        live = gc.get_objects()
        # Only types are asked, since asking an object would wake every lazy proxy in the process.
        kinds = set(filter(_steps_and_has_state, set(map(type, live))))
        for each in [each for each in live if type(each) in kinds and id(each) not in known]:
            if isinstance(each, torch.amp.GradScaler):
                if each.is_enabled() and each._scale is not None:  # it has scaled a loss
                    return RefusalError(SCALER_ADVICE)
            elif tracked.holds_optimizer(each) and not _is_a_trainer(each):
                return RefusalError(
                    f"{name(each)} drives a tracked optimizer, but is not tracked, so a restart "
                    "would lose its place; give it to track(), and do not call its step()"
                )
        return None

    def _before_any_optimizer_steps(self, optimizer: Optimizer, *_: Any) -> None:
        if self._applying:
            return
        if any(optimizer is tracked for tracked in self._tracked.optimizers):
            raise RefusalError(
                "do not call optimizer.step(): leaving `with step:` does, once all replicas agree"
            )
        if self.looping and not self._model.isdisjoint(parameters_of(optimizer)):
            raise RefusalError(
                f"{name(optimizer)} would change the model by this replica's gradient alone; "
                "give it to track(), and do not call its step()"
            )

    def _after_backward(self, _: torch.Tensor) -> None:
        self._ran_backward = True
        if self.reduced:
            raise RefusalError(
                "a backward pass ran after step.reduce(), so its gradient would not be averaged; "
                "call reduce() after the last one"
            )


def check_default_group(ranks_in_a_replica: int) -> None:
    """A default group within one replica is restarted with it, and so is allowed."""
    if dist.is_initialized() and (size := dist.get_world_size()) > ranks_in_a_replica:
        raise RefusalError(
            f"torch.distributed's default group has {size} ranks and a replica has "
            f"{ranks_in_a_replica}, so one replica's fault would stop them all; take out "
            "init_process_group and any DistributedDataParallel or FSDP wrapper, since leaving "
            "`with step:` averages the gradients"
        )


def check_finite(gradients: list[torch.Tensor], step: int) -> None:
    if not all(map(_is_finite, gradients)):
        raise RefusalError(
            f"the gradient of step {step} is not finite, and was not applied; to skip such a "
            "step, call step.reduce(), test the gradients, and call optimizer.zero_grad()"
        )


def _is_finite(flat: torch.Tensor) -> bool:
    """One pass, with no temporary as large as the tensor, and no sum that could overflow."""
    real = torch.view_as_real(flat) if flat.is_complex() else flat
    return bool(torch.stack(real.aminmax()).isfinite().all())


def _steps_and_has_state(kind: type) -> bool:
    methods = ("step", "state_dict", "load_state_dict")
    return all(any(method in vars(base) for base in kind.__mro__) for method in methods)


def _is_a_trainer(each: object) -> bool:
    """It holds the model too, so its `step` is the loop's own."""
    return any(isinstance(part, torch.nn.Module) for part in (each, *vars(each).values()))


def _has_step_hooks(optimizer: Optimizer) -> bool:
    return bool(optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)


def _never_stepped(each: object) -> RefusalError:
    return RefusalError(
        f"{name(each)} has a step() that firstfault would never call, as it steps only a "
        "torch.optim.Optimizer or an LRScheduler; track one of those in its place, or call it "
        "from optimizer.register_step_post_hook and not from the loop"
    )
