"""Megatron-LM's `pretrain` as an elastic job. Its loop and its step run as they are.

Megatron-LM sees one replica as its world, and so asks that for all of a step's microbatches. The
schedule that it is given runs only this replica's share, and returns with the job's gradients.

arguments    what is refused, and the defaults that go by the number of ranks
origin       the replicas and the checkpoint that the job began with
reading      any microbatch by its number, fetched ahead
loop         steps, and the jump to a later iteration
evaluation   divided among the replicas
logs         written once
saves        Megatron's own checkpoints, by one replica
replica      how all of one replica's ranks do such a thing
"""

import os
import tempfile
from pathlib import Path
from typing import Any

import torch
from megatron.training import global_vars, training

from firstfault.integrations import check_hooks, world
from firstfault.integrations.megatron.lm import arguments
from firstfault.integrations.megatron.lm.loop import HOOKS, Loop
from firstfault.integrations.megatron.lm.origin import Origin
from firstfault.integrations.together import Together
from firstfault.job.topology import Topology
from firstfault.rank.run_folder import Assignment
from firstfault.torch import RefusalError

__all__ = ["make_elastic"]


def make_elastic(
    checkpoints: str | os.PathLike[str] | None = None, checkpoint_steps: int = 100
) -> None:
    """Call it before the arguments are parsed. `checkpoints` is by default in `--save`."""
    if not world.is_in_a_job():
        raise RefusalError("start this script with `firstfault run --elastic`")
    check_hooks("megatron-core", training, HOOKS)
    if global_vars._GLOBAL_ARGS is not None:
        raise RefusalError("call make_elastic() before Megatron-LM parses its arguments")
    topology, assignment = Topology(world.job()), Assignment.from_environment()
    os.environ.update(RANK=str(topology.shard(assignment.rank)), WORLD_SIZE=str(topology.shards))
    set_args = global_vars.set_args

    def join(args: Any) -> None:
        global_vars.set_args = set_args
        set_args(args)
        if torch.cuda.is_available():
            torch.cuda.set_device(args.local_rank)
        folder = checkpoints or (args.save and Path(args.save, "firstfault"))
        # Only after the join does a refusal end the job.
        place = Path(folder or tempfile.mkdtemp()).absolute()
        together = Together(place, checkpoint_steps)
        arguments.check(args, has_folder=bool(folder))
        origin = Origin.of(together, args)
        arguments.widen_default_batches(args, origin.replicas)
        Loop(together, args, origin).install()

    global_vars.set_args = join
