"""The objects that a script tracks, sorted by kind.

firstfault steps optimizers and schedulers, and copies every tracked object from one twin to
another. An object for which either would train wrongly is refused here, as it is tracked.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any, Protocol

import torch
from torch.optim import LBFGS, Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.utils.data import Dataset

from firstfault.torch.refusal import RefusalError

SCALER_ADVICE = (
    "firstfault steps the optimizer itself, so a GradScaler could neither unscale the gradients "
    "nor skip a step that overflowed; remove it, and autocast to bfloat16, which needs no scaling"
)
DATA_ADVICE = (
    "tracked state is copied between replicas, so all would read the same data; "
    "leave it out of track(), and choose each step's data and seeds by step.batch"
)


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> Any: ...


class Tracked:
    def __init__(self, objects: Sequence[Stateful]) -> None:
        self.objects = objects
        for each in objects:
            _check_kind(each)
        self.modules = [each for each in objects if isinstance(each, torch.nn.Module)]
        self.optimizers = [each for each in objects if isinstance(each, Optimizer)]
        self.schedulers = [each for each in objects if isinstance(each, LRScheduler)]
        known = torch.nn.Module | Optimizer | LRScheduler | torch.amp.GradScaler
        self.others = [each for each in objects if not isinstance(each, known)]
        if not self.optimizers or not self.modules:
            raise RefusalError(
                "track() needs the model and its optimizer, which must be a torch.optim.Optimizer "
                "itself and not a wrapper round one"
            )
        # With those that a SequentialLR or a ChainedScheduler steps.
        self.stepped_schedulers = [part for each in self.schedulers for part in _parts(each)]
        self._check_each_is_stepped_once()
        self._check_parameters_are_saved()

    def parameters(self) -> Iterator[torch.Tensor]:
        for optimizer in self.optimizers:
            yield from parameters_of(optimizer)

    def holds_optimizer(self, each: object) -> bool:
        held = getattr(each, "__dict__", {}).values()
        return any(value is optimizer for value in held for optimizer in self.optimizers)

    def _check_each_is_stepped_once(self) -> None:
        seen = set()
        for each in (*self.optimizers, *self.stepped_schedulers):
            if id(each) in seen:
                raise RefusalError(
                    f"{name(each)} would be stepped twice; give it to track() once, and leave out "
                    "a scheduler that a tracked SequentialLR or ChainedScheduler holds"
                )
            seen.add(id(each))
        for each in self.optimizers:
            if self.holds_optimizer(each):
                raise RefusalError(
                    f"{name(each)} wraps an optimizer that is tracked too, which would be stepped "
                    "twice; give track() only one of them"
                )
        for each in self.schedulers:
            if not any(each.optimizer is optimizer for optimizer in self.optimizers):
                raise RefusalError(
                    f"{name(each)} schedules an optimizer that is not tracked; "
                    "build it on the one that track() is given"
                )

    def _check_parameters_are_saved(self) -> None:
        saved = {p for module in self.modules for p in module.parameters()}
        elsewhere = [tensor for each in self.others for tensor in _tensors(each.state_dict())]
        for parameter in self.parameters():
            if parameter not in saved and not any(
                torch.equal(tensor.cpu(), parameter.cpu()) for tensor in elsewhere
            ):
                raise RefusalError(
                    f"an optimizer has a parameter of shape {list(parameter.shape)} that is in no "
                    "tracked module, so no checkpoint would hold it; give track() every module "
                    "that trains, and build the optimizer on their own parameters"
                )


def name(each: object) -> str:
    return type(each).__name__


def parameters_of(optimizer: Optimizer) -> Iterator[torch.Tensor]:
    for group in optimizer.param_groups:
        yield from group["params"]


def _check_kind(each: Any) -> None:
    if isinstance(each, torch.amp.GradScaler) and each.is_enabled():
        raise RefusalError(SCALER_ADVICE)
    if isinstance(each, LBFGS | ReduceLROnPlateau):
        raise RefusalError(f"cannot step {name(each)}, whose step needs an argument; use another")
    if isinstance(each, Optimizer) and "_optimizer_step_pre_hooks" not in vars(each):
        raise RefusalError(
            f"{name(each)} is a wrapper that never ran Optimizer.__init__; "
            "give track() the optimizer inside it, and step nothing yourself"
        )
    if isinstance(each, torch.nn.Module):
        if any(getattr(parameter, "_is_flat_param", False) for parameter in each.parameters()) or (
            any("FSDP" in name(part) or "FullySharded" in name(part) for part in each.modules())
        ):
            raise RefusalError(
                "FSDP's shards cannot be tracked; take it out, and split the model over "
                "job.tensor_group and job.pipeline_group"
            )
    elif isinstance(each, Dataset | torch.Generator) or (
        isinstance(each, Iterable) and not isinstance(each, Collection)
    ):
        raise RefusalError(f"{name(each)} is a source of data, and {DATA_ADVICE}")
    if not (hasattr(each, "state_dict") and hasattr(each, "load_state_dict")):
        raise RefusalError(f"cannot track {name(each)}, which lacks state_dict or load_state_dict")


def _parts(scheduler: LRScheduler) -> Iterator[LRScheduler]:
    yield scheduler
    for part in getattr(scheduler, "_schedulers", ()):
        yield from _parts(part)


def _tensors(tree: object) -> Iterator[torch.Tensor]:
    if isinstance(tree, torch.Tensor):
        yield tree
    elif isinstance(tree, dict | list | tuple):
        for item in tree.values() if isinstance(tree, dict) else tree:
            yield from _tensors(item)
