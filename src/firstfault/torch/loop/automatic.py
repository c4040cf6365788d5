"""The last lines of a loop that is not manual: step each optimizer, and then each scheduler."""

from collections.abc import Iterator

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from firstfault.torch import skeleton
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state.tracked import State

MANUAL = "use steps(total, manual=True), and call it yourself after step.reduce()"
# A loop may skip a step or two by dropping its gradients. One that drops all is not training.
STEPS_TO_SHOW_A_GRADIENT = 3
# One that drops them after `reduce()` may have looked at them, and found them to be outliers.
STEPS_TO_KEEP_A_GRADIENT = 100


class Automatic:
    def __init__(self, state: State) -> None:
        self._state = state
        schedulers = [each for each in state.objects if isinstance(each, LRScheduler)]
        inner = [part for each in schedulers for part in _inner(each)]
        self._schedulers = [
            each
            for each in schedulers
            if not (each in inner or isinstance(each, ReduceLROnPlateau))
        ]
        self._stepped = [*self._schedulers, *inner]
        self._optimizers = [
            each for each in state.optimizers if not any(_holds(o, each) for o in state.optimizers)
        ]
        self._empty_steps: int | None = 0  # None once any step has had a gradient
        self.is_stepping = self._is_suspect = self._had_a_gradient = False
        if not self._optimizers:
            raise RefusalError(
                "track() was given no torch.optim.Optimizer; for a wrapper or an update of your "
                f"own, {MANUAL}"
            )
        for each in state.objects:
            self._check_is_stepped(each)
        self.note_schedules()

    def note_schedules(self) -> None:
        """After anything but the loop has changed them."""
        self._epochs = [getattr(each, "last_epoch", None) for each in self._stepped]

    def check_schedules(self) -> None:
        for each, epoch in zip(self._stepped, self._epochs, strict=True):
            if getattr(each, "last_epoch", None) != epoch:
                raise RefusalError(
                    f"leaving `with step:` calls {type(each).__name__}.step(), and so does the "
                    f"script; take that call out, or {MANUAL}"
                )

    def check_not_stepped_since(self) -> None:
        """Between loops a script may set a schedule back, but not step it once more."""
        for each, epoch in zip(self._stepped, self._epochs, strict=True):
            if epoch is not None and each.last_epoch == epoch + 1:
                raise RefusalError(
                    f"leaving `with step:` calls {type(each).__name__}.step(), and so does the "
                    "script between two loops; for a schedule by epochs, use steps(total, "
                    "manual=True), and step the optimizer yourself after step.reduce()"
                )

    def note_reduced(self, ran_backward: bool) -> None:
        self._is_suspect = ran_backward and self._empty_steps is not None and self._are_finite()
        self._had_a_gradient = self._is_suspect and self._has_a_gradient()

    def end(self) -> None:
        """The lines after the loop find its last step's gradients, or none."""
        if (self._empty_steps or 0) >= STEPS_TO_SHOW_A_GRADIENT:
            raise _no_gradient()
        if self._state.spent:
            self._state.spent.seal()
        else:
            self.clear()

    def update(self, number: int) -> None:
        self._check_gradients(number)
        self._step_optimizers()
        self._state.spend_gradients()
        self.check_schedules()
        for scheduler in self._schedulers:
            scheduler.step()
        self.note_schedules()

    def clear(self) -> None:
        self._state.spent.clear()
        for parameter in self._state.parameters():
            parameter.grad = None

    def warm_up(self) -> None:
        """The optimizers make their state, which a twin's is then read into."""
        self._step_optimizers()

    def _step_optimizers(self) -> None:
        self.is_stepping = True
        try:
            for optimizer in self._optimizers:
                optimizer.step()
        finally:
            self.is_stepping = False

    def _check_gradients(self, number: int) -> None:
        if not self._are_finite():
            raise RefusalError(
                f"the gradient of step {number} is not finite, and was not applied; to skip such "
                "a step, call step.reduce(), test the gradients, and call optimizer.zero_grad()"
            )
        if self._empty_steps is None or self._has_a_gradient():
            self._empty_steps = None
            return
        self._empty_steps += self._is_suspect
        limit = STEPS_TO_KEEP_A_GRADIENT if self._had_a_gradient else STEPS_TO_SHOW_A_GRADIENT
        if self._is_suspect and self._empty_steps >= limit:
            raise _no_gradient()

    def _has_a_gradient(self) -> bool:
        return any(each.grad is not None for each in self._state.parameters())

    def _are_finite(self) -> bool:
        return skeleton.are_finite(p.grad for p in self._state.parameters() if p.grad is not None)

    def _check_is_stepped(self, each: object) -> None:
        name = type(each).__name__
        if isinstance(each, torch.amp.GradScaler) and each.is_enabled():
            raise RefusalError(f"a {name} must step the optimizer itself; {MANUAL}")
        if isinstance(each, LRScheduler):
            if each.optimizer not in self._state.optimizers:
                raise RefusalError(
                    f"{name} schedules an optimizer that is not tracked; build it on the one that "
                    "track() is given"
                )
        elif each not in self._state.optimizers and callable(getattr(each, "step", None)):
            held = [optimizer for optimizer in self._optimizers if _holds(each, optimizer)]
            if held and not any(map(_has_step_hooks, held)):
                raise RefusalError(f"nothing would call {name}.step(); {MANUAL}")


def _no_gradient() -> RefusalError:
    return RefusalError(
        "the backward pass has run, but no step has ended with a gradient; do not call "
        "zero_grad() after it, or capture it in a CUDA graph: the optimizer steps when "
        "`with step:` is left, and each step begins with no gradients"
    )


def _inner(scheduler: LRScheduler) -> Iterator[LRScheduler]:
    """Those that a SequentialLR or a ChainedScheduler steps."""
    for part in getattr(scheduler, "_schedulers", ()):
        yield part
        yield from _inner(part)


def _holds(holder: object, held: object) -> bool:
    return any(value is held for value in getattr(holder, "__dict__", {}).values())


def _has_step_hooks(optimizer: torch.optim.Optimizer) -> bool:
    return bool(optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)
