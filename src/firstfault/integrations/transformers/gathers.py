"""Accelerate's gathers and reductions, where a script has divided some data by its ranks.

They are caught where `accelerator.gather` and `accelerate.utils.gather` both end. Accelerate itself
divides no data here. So once it has given some, this replica holds all that there is to gather.
"""

import sys
from collections.abc import Callable
from functools import wraps
from types import FrameType
from typing import Any

import accelerate
import torch
from accelerate.utils import concatenate, operations, send_to_device

from firstfault.integrations import collectives, world
from firstfault.integrations.transformers import ranks

_PASSING_ON = "accelerate.accelerator", "accelerate.utils.operations", __name__
_apply = operations.recursively_apply


class Whole:
    is_read = False  # in the hook or the evaluation that is running


def install() -> None:
    if world.job().dp == 1:
        return
    operations._gpu_gather = _across_replicas(operations._gpu_gather, _gather, "gather")
    operations._gpu_gather_object = _across_replicas(operations._gpu_gather_object, _objects, "")
    reduce = _across_replicas(_apply, _reduce, "reduce")

    def apply(function: Any, *arguments: Any, **options: Any) -> Any:
        is_a_reduction = getattr(function, "__name__", "") == "_reduce_across_processes"
        return (reduce if is_a_reduction else _apply)(function, *arguments, **options)

    operations.recursively_apply = apply
    gradients, state = accelerate.state.GradientState, accelerate.PartialState
    gradients._add_dataloader = _giving_data(gradients._add_dataloader)
    state.split_between_processes = _giving_data(state.split_between_processes)


def _giving_data(plain: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(plain)
    def call(*arguments: Any, **options: Any) -> Any:
        Whole.is_read = True
        return plain(*arguments, **options)

    return call


def _across_replicas(plain: Any, real: Callable[..., Any], name: str) -> Callable[..., Any]:
    """In a training step, what is gathered as objects or for a metric changes no gradient."""

    def call(*arguments: Any, **options: Any) -> Any:
        is_the_scripts, is_for_a_metric = _caller(sys._getframe(1))
        if is_the_scripts and ranks.is_in_a_training_pass():
            if name and not is_for_a_metric:
                collectives.refuse(f"accelerator.{name} in a training step")
        elif is_the_scripts and collectives.Joined.meetings and not Whole.is_read:
            return real(collectives.Joined.meetings.gather, *arguments, **options)
        return plain(*arguments, **options)

    return call


def _caller(frame: FrameType) -> tuple[bool, bool]:
    """Whether the script has asked, and whether for a metric. One that patches these has not."""
    is_for_a_metric, is_a_patch = False, world.module_of(frame) not in _PASSING_ON
    while frame.f_back and world.module_of(frame) in _PASSING_ON:
        is_for_a_metric |= frame.f_code.co_name == "gather_for_metrics"
        frame = frame.f_back
    return world.is_the_scripts(frame) and not is_a_patch, is_for_a_metric


def _joined(gather: Any, data: Any, shape: Callable[[torch.Tensor], torch.Tensor]) -> Any:
    own = _apply(lambda each: shape(each.detach()).to("cpu", copy=True), data)
    return send_to_device(concatenate(gather(own)), operations.find_device(data))


def _gather(gather: Any, tensor: Any) -> Any:
    return _joined(gather, tensor, torch.atleast_1d)


def _objects(gather: Any, object: Any) -> list[Any]:
    return [each for part in gather(object) for each in part]


def _reduce(gather: Any, _: Any, tensor: Any, reduction: str = "mean", **__: Any) -> Any:
    return _apply(collectives.reduced, _joined(gather, tensor, lambda each: each[None]), reduction)
