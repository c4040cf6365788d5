"""Undoes what a hook does in place as it runs a second time, such as starting an average anew."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from types import SimpleNamespace
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from firstfault.integrations import world
from firstfault.torch import skeleton

_PLAIN = bool, int, float, str, type(None)
MAX_DEPTH = 5  # of containers and objects. Modules within a module count as one


@contextmanager
def kept(owner: Any, others: Iterable[Any], unchanged: Iterable[torch.Tensor]) -> Iterator[None]:
    """All that `owner`'s attributes and those `others` hold, but for the tensors `unchanged`.

    The hook may add to it, and fill in what is empty, since that is what it is run for.
    """
    seen = {id(each) for each in (owner, vars(owner), *unchanged)}
    level = [*vars(owner).values(), *others]
    homes = "__main__", _package_of(type(owner))
    with ExitStack() as undo:
        for _ in range(MAX_DEPTH):
            fresh = {id(each): each for each in _opened(level, homes) if id(each) not in seen}
            seen.update(fresh)
            level = [part for each in fresh.values() for part in _keep(each, undo)]
        yield


def _opened(things: Iterable[Any], homes: Sequence[str]) -> Iterator[Any]:
    """An object stands for its attributes. A library's, such as a logger, is left to itself."""
    for each in things:
        if isinstance(each, torch.Tensor | dict | list | tuple | set):
            yield each
        elif isinstance(each, torch.nn.Module):
            yield from map(vars, each.modules())
        elif isinstance(each, torch.optim.Optimizer):
            yield each.param_groups
        elif isinstance(each, SimpleNamespace | LRScheduler) or _is_own(each, homes):
            yield vars(each)


def _is_own(thing: Any, homes: Sequence[str]) -> bool:
    if _package_of(type(thing)) not in homes or type(getattr(thing, "__dict__", None)) is not dict:
        return False
    return not any(world.is_a_frameworks(each.__module__) for each in type(thing).__mro__)


def _package_of(kind: type) -> str:
    return kind.__module__.partition(".")[0]


def _keep(thing: Any, undo: ExitStack) -> Iterable[Any]:
    """Returns its parts."""
    if isinstance(thing, torch.Tensor):
        if skeleton.is_dense(thing):
            undo.callback(_put_back, thing, thing.detach().to("cpu", copy=True))
        return ()
    if isinstance(thing, dict):
        filled = {k: v for k, v in thing.items() if type(v) not in _PLAIN or v}
        undo.callback(_refill, thing, filled)
        return filled.values()
    if isinstance(thing, list) and thing:
        undo.callback(partial(list.__setitem__, thing, slice(None), list(thing)))
    elif isinstance(thing, set):
        undo.callback(thing.update, set(thing))
    return list(thing)


def _refill(holder: dict[Any, Any], filled: dict[Any, Any]) -> None:
    for key, value in filled.items():
        if holder.get(key) is not value:
            holder[key] = value


def _put_back(tensor: torch.Tensor, was: torch.Tensor) -> None:
    if tensor.shape == was.shape and not tensor.detach().cpu().equal(was):
        tensor.detach().copy_(was)
