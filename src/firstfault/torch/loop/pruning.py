"""Which parameters were pruned as a phase opened, so that its lines can make that final again."""

from collections.abc import Iterator, Sequence

import torch
from torch.nn.utils import prune

Pruned = tuple[tuple[int, str], ...]  # each one's module, by its place among all, and its name


def pruned(roots: Sequence[torch.nn.Module]) -> Pruned:
    return tuple(
        (place, hook._tensor_name)
        for place, module in enumerate(_modules(roots))
        for hook in module._forward_pre_hooks.values()
        if isinstance(hook, prune.BasePruningMethod)
    )


def reopen(roots: Sequence[torch.nn.Module], then: Pruned) -> None:
    """A mask of ones changes no value, and the load at the loop's top takes away any that stays."""
    modules = dict(enumerate(_modules(roots)))
    for place, name in then:
        if place in modules and modules[place]._parameters.get(name) is not None:
            prune.identity(modules[place], name)


def _modules(roots: Sequence[torch.nn.Module]) -> Iterator[torch.nn.Module]:
    return (module for root in roots for module in root.modules())
