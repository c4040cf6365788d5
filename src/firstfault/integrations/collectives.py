"""Makes each collective of a script real, or refuses it. A framework's own reach its world of one.

A barrier and a broadcast from rank 0 become `Meetings`. Any other would need the part of a rank
that may be away. A function can be imported by many names, so each is also caught at the process
group's methods, where they all end.
"""

import inspect
import sys
from collections.abc import Callable, Iterator
from functools import cache, wraps
from types import FrameType, FunctionType
from typing import Any, ClassVar, NoReturn

import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional

from firstfault.integrations import early_barriers, world
from firstfault.integrations.meetings import Meetings
from firstfault.torch import RefusalError

_WORDS = "alltoall", "barrier", "broadcast", "gather", "recv", "reduce", "scatter", "send"
# These only pass a call on, so they are not its caller.
_PASSING_ON = (
    __name__, "firstfault.rank.", "torch._dynamo.", "torch.autograd.", "torch.distributed.nn.",
    "torch.distributed.c10d_logger", "torch.distributed.distributed_c10d",
    "torch.distributed._functional_collectives", "typing_extensions", "warnings",
)  # fmt: skip
_LOOKUPS = {"_resolve_group", "_resolve_group_name"}
_OF_ACCELERATE = {
    "broadcast", "broadcast_object_list", "wait_for_everyone", "wrapper", "recursively_apply",
    "_gpu_broadcast", "_gpu_broadcast_one", "honor_type", "<genexpr>", "<dictcomp>", "apply",
}  # fmt: skip


class Joined:
    meetings: ClassVar[Meetings | None] = None  # before that, no folder is known to be shared


@cache
def install() -> None:
    """Only where there is another replica to reach."""
    if world.job().dp == 1:
        return
    for name in filter(_is_a_collective, dist.distributed_c10d.__all__):
        if type(plain := getattr(dist, name, None)) is FunctionType:
            setattr(dist, name, _function(plain, name))
    for name in filter(_is_a_collective, list(vars(dist.ProcessGroup))):
        setattr(dist.ProcessGroup, name, _method(getattr(dist.ProcessGroup, name), name))
    # These reach a group from C++, but first look it up.
    for name in _LOOKUPS.intersection(vars(functional)):
        setattr(functional, name, _function(getattr(functional, name), "_functional_collectives"))


def barrier() -> None:
    (Joined.meetings or early_barriers).barrier()


def refuse(collective: str) -> NoReturn:
    raise RefusalError(
        f"firstfault cannot run a framework's script with {collective}, which would reach "
        "no other rank; take it out. Gradients and logged losses are averaged without it, "
        "and each replica evaluates all the data"
    )


def check_source(source: int | None) -> None:
    if source:
        raise RefusalError(
            f"firstfault cannot run a framework's script with a broadcast from rank {source}, "
            "which may be away; broadcast from rank 0"
        )


def reduced(stacked: torch.Tensor, how: str) -> torch.Tensor:
    """Over its first dimension. A rank that is away counts as the mean of the others."""
    if how in ("max", "min"):
        return stacked.amax(0) if how == "max" else stacked.amin(0)
    if how not in ("sum", "mean", "avg"):
        refuse(f"the reduction {how}")
    total, ranks = stacked.sum(0), world.size() if how == "sum" else 1
    if ranks == len(stacked):
        return total
    scaled = total * ranks / len(stacked)
    return scaled.to(total.dtype) if how == "sum" else scaled


def _is_a_collective(name: str) -> bool:
    return any(word in name.replace("_", "") for word in _WORDS)


def _function(plain: Callable[..., Any], name: str) -> Callable[..., Any]:
    """A world of one would take a list of objects for its own, and find fault with some lists."""

    @wraps(plain)
    def call(*arguments: Any, **options: Any) -> Any:
        caller = sys._getframe(1)
        if name == "broadcast_object_list" and _is_meant_for_all(caller):
            given = inspect.signature(plain).bind(*arguments, **options).arguments
            check_source(given.get("src") or given.get("group_src"))
            given["object_list"][:] = _meetings(name).broadcast(list(given["object_list"]))
            return None
        if world.is_the_scripts(_behind(caller)):
            refuse(f"torch.distributed.{name}")
        return plain(*arguments, **options)

    is_left = "barrier" in name or name in ("broadcast", "isend", "irecv")  # P2POp knows those two
    return plain if is_left else call


def _method(plain: Callable[..., Any], name: str) -> Callable[..., Any]:
    def method(group: Any, *arguments: Any, **options: Any) -> Any:
        caller = sys._getframe(1)
        if "barrier" in name:
            if _is_meant_for_all(caller, through_accelerate=True):
                barrier()
        elif name == "broadcast":
            if _is_meant_for_all(caller):
                _broadcast(caller, *arguments, *options.values())
        elif world.is_the_scripts(_behind(caller)):
            refuse(f"a collective of torch.distributed ({name})")
        return plain(group, *arguments, **options)

    # By this name pybind11 knows a call of its own method from that of a subclass's override.
    method.__code__ = method.__code__.replace(co_name=name)
    return wraps(plain)(method)


def _broadcast(caller: FrameType, tensors: Any, source: Any = 0, *_: Any) -> None:
    if any(each.f_code.co_name == "broadcast_object_list" for each in _passing_on(caller)):
        raise RefusalError(
            "broadcast_object_list was imported before firstfault, so it would reach no other "
            "rank; call it as torch.distributed.broadcast_object_list"
        )
    check_source(getattr(source, "rootRank", source))
    tensors = [tensors] if torch.is_tensor(tensors) else tensors
    sent = _meetings("broadcast").broadcast(
        [each.detach().to("cpu", copy=True) for each in tensors]
    )
    for each, value in zip(tensors, sent, strict=True):
        each.detach().copy_(value)


def _meetings(name: str) -> Meetings:
    return Joined.meetings or refuse(f"torch.distributed.{name} before the trainer is made")


def _is_meant_for_all(caller: FrameType, through_accelerate: bool = False) -> bool:
    """Always through accelerate's helpers, once those can all be made real."""
    frame = _behind(caller)
    through_accelerate |= Joined.meetings is not None
    while through_accelerate and frame.f_back and frame.f_code.co_name in _OF_ACCELERATE:
        if not world.module_of(frame).startswith(("accelerate.", "firstfault.")):
            break
        frame = frame.f_back
    return world.is_the_scripts(frame)


def _passing_on(frame: FrameType) -> Iterator[FrameType]:
    while frame.f_back and world.module_of(frame).startswith(_PASSING_ON):
        yield frame
        frame = frame.f_back


def _behind(frame: FrameType) -> FrameType:
    for each in _passing_on(frame):
        frame = each.f_back or each
    return frame
