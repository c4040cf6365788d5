"""The ranks of one replica among which FSDP2 or DDP divides a batch.

Those that the script has seeded apart must draw apart, or their parts of a batch would get the same
noise. Other ranks may need equal draws, as under tensor parallelism.
"""

import sys
from collections.abc import Sequence
from typing import Any

import torch
import torch.distributed as dist

from firstfault.torch.state import fsdp2, unsynced


def seed_places(
    modules: Sequence[torch.nn.Module], parameters: Sequence[torch.Tensor]
) -> list[int]:
    """In each such group, the place of the first rank with this one's seed. All must call it."""
    places = []
    for group in _groups(modules, parameters):
        seeds: list[Any] = [None] * group.size()
        dist.all_gather_object(seeds, torch.initial_seed(), group)
        places.append(seeds.index(torch.initial_seed()))
    return places


def _groups(modules: Sequence[torch.nn.Module], parameters: Sequence[torch.Tensor]) -> list[Any]:
    """Experts may be sharded over fewer ranks than the rest."""
    fsdp = sys.modules.get("torch.distributed.fsdp")
    inner = (each for module in modules for each in module.modules())
    sharded = (each for each in inner if fsdp and isinstance(each, fsdp.FSDPModule))
    meshes = [mesh for each in sharded for mesh in fsdp2.meshes(each)]
    widest = max(meshes, key=lambda mesh: mesh.size()).get_all_groups() if meshes else []
    return [each for each in (*widest, *unsynced.groups_of(parameters)) if each.size() > 1]
