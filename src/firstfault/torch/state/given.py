"""The tensors and containers that a script has given to a `Counts`, or to an optimizer's groups.

The script may change those by other names, and `load_state_dict` puts copies in their place. So
they are filled and put back. That is right only where the state that is loaded still *held* them:
any other may be a constant that was only a value's start, or the model's own weights.
"""

from collections import deque
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import numpy
import torch

from firstfault.torch.state.counts import Counts

_ARRAYS = torch.Tensor, numpy.ndarray


class Given:
    def __init__(self, objects: Sequence[Any]) -> None:
        self._objects = objects
        self._given = dict(self._parts())

    def held(self) -> list[str]:
        """The paths at which they still are. It lets go of the rest."""
        self._given = {path: self._given[path] for path in self.present()}
        return list(self._given)

    def present(self) -> list[str]:
        now = dict(self._parts())
        return [path for path, each in self._given.items() if now.get(path) is each]

    def put_back(self, held: Collection[str]) -> None:
        """After a load."""
        given = {path: self._given[path] for path in held if path in self._given}
        for path, root in self._roots() if given else ():
            for key in _keys(root):
                root[key] = _put_back(root[key], f"{path}[{key!r}]", given)

    def _roots(self) -> Iterator[tuple[str, dict[str, Any]]]:
        for place, each in enumerate(self._objects):
            if isinstance(each, Counts):
                yield str(place), vars(each)
            elif isinstance(each, torch.optim.Optimizer):
                groups = enumerate(vars(each).get("param_groups", []))
                yield from ((f"{place}/{index}", group) for index, group in groups)

    def _parts(self) -> Iterator[tuple[str, Any]]:
        for path, root in self._roots():
            for key in _keys(root):
                yield from _parts(root[key], f"{path}[{key!r}]")


def is_writable(tensor: torch.Tensor) -> bool:
    """An expanded one is not."""
    repeats = any(n > 1 and not step for n, step in zip(tensor.shape, tensor.stride(), strict=True))
    return not (repeats or tensor.is_inference())


def _keys(root: dict[str, Any]) -> list[str]:
    return [key for key in root if key != "params" or "lr" not in root]


def _items(value: Any) -> list[tuple[Any, Any]]:
    if isinstance(value, dict):
        return list(value.items())
    return list(enumerate(value)) if isinstance(value, list | deque) or type(value) is tuple else []


def _parts(value: Any, path: str) -> Iterator[tuple[str, Any]]:
    if isinstance(value, (*_ARRAYS, dict, list, deque, set)):
        yield path, value
    for key, item in _items(value):
        if not isinstance(item, int | float | str):
            yield from _parts(item, f"{path}[{key!r}]")


def _put_back(loaded: Any, path: str, given: dict[str, Any]) -> Any:
    items = [(key, _put_back(item, f"{path}[{key!r}]", given)) for key, item in _items(loaded)]
    if type(loaded) is tuple:
        return tuple(item for _, item in items)
    held = given.get(path, loaded)
    held = held if type(held) is type(loaded) else loaded
    if isinstance(held, dict):
        held.clear()
        for key, item in items:
            held[key] = item
    elif isinstance(held, list | deque):
        held.clear()
        held.extend(item for _, item in items)
    elif held is loaded or (isinstance(held, _ARRAYS) and not _fits(held, loaded)):
        return loaded
    elif isinstance(held, set):
        held.clear()
        held.update(loaded)
    elif isinstance(held, torch.Tensor):
        held.detach().copy_(loaded.detach())
    else:
        held[...] = loaded
    return held


def _fits(held: Any, loaded: Any) -> bool:
    if (held.shape, held.dtype) != (loaded.shape, loaded.dtype):
        return False
    if isinstance(held, numpy.ndarray):
        return bool(held.flags.writeable)
    return bool(held.layout == loaded.layout == torch.strided) and is_writable(held)
