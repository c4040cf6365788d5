"""What a script is told of the job's ranks.

To a framework, each replica is a whole job of one process, so that nothing waits for a rank that is
away. A script that derived its batch from that world would train another experiment. So its own
lines are told the ranks that they would see under torchrun, and are refused any collective, which
would reach none of the others.
"""

import os
import sys
from collections.abc import Callable
from functools import cache, wraps
from pathlib import Path
from types import FrameType
from typing import Any

import torch.distributed as dist

from firstfault.job.spec import Job
from firstfault.rank.run_folder import VARIABLE, Assignment, read_job
from firstfault.torch import RefusalError
from firstfault.torch.transport import nccl

_FRAMEWORKS = {"accelerate", "firstfault", "lightning", "torch", "torchmetrics", "transformers"}
_COLLECTIVES = (
    "all_gather", "all_gather_into_tensor", "all_gather_object", "all_reduce", "all_to_all",
    "all_to_all_single", "broadcast", "broadcast_object_list", "gather", "gather_object", "reduce",
    "reduce_scatter", "reduce_scatter_tensor", "scatter", "scatter_object_list",
)  # fmt: skip


def is_in_a_job() -> bool:
    return VARIABLE in os.environ


@cache
def job() -> Job:
    return read_job(Path(Assignment.from_environment().run_dir))


def size() -> int:
    """Standbys are left out, since they add nothing to a step."""
    return job().seats if is_in_a_job() else 1


def rank() -> int:
    """A standby passes for the last rank, since a sampler refuses any beyond that."""
    return min(int(os.environ.get("RANK", 0)), size() - 1)


@cache
def form() -> None:
    """Before a framework can form a group of all ranks, which no replacement could enter."""
    if not dist.is_initialized():
        backend = "cpu:gloo,cuda:nccl" if nccl.is_available() else "gloo"
        dist.init_process_group(backend, store=dist.HashStore(), rank=0, world_size=1)
    os.environ["WORLD_SIZE"] = str(size())
    dist.get_world_size = for_the_script(dist.get_world_size, size)
    dist.get_rank = for_the_script(dist.get_rank, rank)
    for name in _COLLECTIVES if job().dp > 1 else ():
        plain = getattr(dist, name)
        setattr(dist, name, for_the_script(plain, refusing(f"torch.distributed.{name}")))


def for_the_script(plain: Callable[..., Any], answer: Callable[[], Any]) -> Callable[..., Any]:
    @wraps(plain)
    def call(*arguments: Any, **options: Any) -> Any:
        return answer() if _is_the_scripts(sys._getframe(1)) else plain(*arguments, **options)

    return call


def refusing(collective: str) -> Callable[..., None]:
    def refuse(*_: object, **__: object) -> None:
        raise RefusalError(
            f"firstfault cannot run a framework's script with {collective}, which would reach "
            "no other rank; take it out. Gradients and logged losses are averaged without it, "
            "and each replica evaluates all the data"
        )

    return refuse


def _is_the_scripts(frame: FrameType) -> bool:
    """Or of a library that it uses, and that would be misled likewise."""
    while frame.f_back and frame.f_globals.get("__name__", "").startswith("firstfault.rank."):
        frame = frame.f_back  # the watch wraps collectives too
    return frame.f_globals.get("__name__", "").partition(".")[0] not in _FRAMEWORKS
