"""Takes the script's iterators back with the objects in `own=` that made them.

When an attempt does not count, those objects are loaded back to where they were before it. An
iterator that keeps its place in a local variable does not notice, and would skip a batch. Making a
new one is not always right either, since many an `__iter__` starts its object afresh. So the old
iterator is tried first: if its next item leaves the object as the same item did before, it has
followed. Only otherwise is a new one made in its place.
"""

import gc
from collections.abc import Callable, Iterable, Iterator
from functools import wraps
from types import GeneratorType
from typing import Any

import torch

from firstfault.torch import digests

_END = object()


class Source:
    """Stands between an iterable and the iterators that the script takes from it from now on."""

    def __init__(self, iterable: Any) -> None:
        self._iterable, kind = iterable, type(iterable)
        self._after_first: bytes | None = None  # its digest, after the first item since `counted`
        self._load: Callable[[], None] | None = None  # that the iterator may not have followed
        self.is_in_use = False
        plain = self._plain_iter = kind.__iter__

        @wraps(plain)
        def iterate(each: Any) -> Iterator[Any]:
            made: Iterator[Any] = plain(each)
            is_ours = each is iterable and _is_plain(made)
            self.is_in_use |= is_ours
            return self._items(made) if is_ours else made

        kind.__iter__ = iterate

    def counted(self) -> None:
        """All that has been read so far is used."""
        self._after_first = None

    def loaded_back(self, load: Callable[[], None]) -> None:
        """`load` does that again."""
        self._load = load if self._after_first else None

    def _items(self, made: Iterator[Any]) -> Iterator[Any]:
        while True:
            item, load, self._load = next(made, _END), self._load, None
            if self._after_first is None:
                self._after_first = self._digest()
            elif load and self._digest() != self._after_first:
                load()
                item = next(made := self._plain_iter(self._iterable), _END)
            if item is _END:
                return
            yield item

    def _digest(self) -> bytes:
        return digests.of_tree([self._iterable.state_dict()])


def _is_plain(iterator: object) -> bool:
    """Whether it has nothing but items, so that a generator can stand for it."""
    return isinstance(iterator, GeneratorType) or not any(n[0] != "_" for n in dir(iterator))


def source_of(each: object) -> Source | None:
    follows = isinstance(each, Iterator | torch.utils.data.DataLoader)
    return Source(each) if isinstance(each, Iterable) and not follows else None


def is_read_by_a_generator(each: object) -> bool:
    return any(isinstance(holder, GeneratorType) for holder in gc.get_referrers(each))


def load_with_its_iterator(loader: Any, state: Any) -> None:
    """A stateful DataLoader answers a load by dropping its iterator, which the script still reads
    from. So that iterator is made the new one."""
    held = None if vars(loader).get("_initial_iter_for_state_dict") else loader._iterator
    loader.load_state_dict(state)
    if held is not None and loader._iterator is None:
        fresh = iter(loader)
        held.__dict__, fresh.__dict__ = fresh.__dict__, held.__dict__
        loader._iterator = held
