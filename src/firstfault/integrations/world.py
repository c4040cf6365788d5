"""What a script is told of the job's ranks.

To a framework, each replica is a whole job of one process, so that nothing waits for a rank that is
away. A script that derived its batch from that world would train another experiment. So its own
lines are told the ranks that they would see under torchrun, and `collectives` makes each of their
collectives real or refuses it.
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
from firstfault.torch.transport import nccl

_FRAMEWORKS = {"accelerate", "firstfault", "lightning", "torch", "torchmetrics", "transformers"}


class Lead:
    """It passes for rank 0, so that what rank 0 works out for a broadcast is never missing."""

    replica: Callable[[], int] = int
    asked = 0  # how often any line has asked whether it runs in rank 0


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
    Lead.asked += 1
    own, lead = int(os.environ.get("RANK", 0)), Lead.replica()
    return min({0: lead, lead: 0}.get(own, own), size() - 1)


@cache
def form() -> None:
    """Before a framework can form a group of all ranks, which no replacement could enter."""
    if not dist.is_initialized():
        backend = "cpu:gloo,cuda:nccl" if nccl.is_available() else "gloo"
        dist.init_process_group(backend, store=dist.HashStore(), rank=0, world_size=1)
    os.environ["WORLD_SIZE"] = str(size())
    dist.get_world_size = for_the_script(dist.get_world_size, size)
    dist.get_rank = for_the_script(dist.get_rank, rank)


def for_the_script(plain: Callable[..., Any], answer: Callable[[], Any]) -> Callable[..., Any]:
    @wraps(plain)
    def call(*arguments: Any, **options: Any) -> Any:
        return answer() if is_the_scripts(sys._getframe(1)) else plain(*arguments, **options)

    return call


def is_the_scripts(frame: FrameType) -> bool:
    """Or of a library that it uses, and that would be misled likewise."""
    while frame.f_back and module_of(frame).startswith("firstfault.rank."):
        frame = frame.f_back  # the watch wraps collectives too
    return not is_a_frameworks(module_of(frame))


def is_a_frameworks(module: str) -> bool:
    return module.partition(".")[0] in _FRAMEWORKS


def module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))
