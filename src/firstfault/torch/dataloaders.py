"""Saves and loads torchdata's `StatefulDataLoader` at any line, which it does not expect.

It keeps a loaded state for its next iterator, and makes an iterator when asked for its state. An
iterator takes its order from the sampler, so none may be made before the script's `set_epoch`.
"""

import copy
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, wraps
from itertools import islice
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils.data import BatchSampler, RandomSampler, SubsetRandomSampler, WeightedRandomSampler

_ORDER = "what the pass was drawn from"
_RANDOM = RandomSampler, SubsetRandomSampler, WeightedRandomSampler


class _Draw:
    """What one of PyTorch's random samplers has drawn its pass from. They have no state."""

    def __init__(self) -> None:
        self.source: torch.Tensor | None = None  # the generator's state at the first item
        self.is_loaded = False  # the next pass is to be drawn from that again
        self.is_making = self.has_drawn = False  # an iterator, which may begin a pass many times

    def items(self, sampler: Any, plain: Callable[[Any], Iterator[int]]) -> Iterator[int]:
        generator, is_loaded = sampler.generator or torch.default_generator, self.is_loaded
        now = generator.get_state()
        self.source = self.source if is_loaded else now
        self.is_loaded, self.has_drawn = is_loaded and self.is_making, True
        generator.set_state(self.source)
        first = list(islice(items := plain(sampler), 1))
        if is_loaded and generator is torch.default_generator:
            generator.set_state(now)  # the script draws from it too
        yield from first
        yield from items

    @contextmanager
    def making(self, source: torch.Tensor | None) -> Iterator[None]:
        self.source, self.is_loaded = source, source is not None
        self.is_making, self.has_drawn = True, False
        try:
            yield
        finally:
            self.is_making, self.is_loaded = False, self.is_loaded and not self.has_drawn


_DRAWS: WeakKeyDictionary[Any, _Draw] = WeakKeyDictionary()  # by sampler


@cache
def _follow_draws(kind: Any) -> None:
    plain = kind.__iter__

    @wraps(plain)
    def iterate(sampler: Any) -> Iterator[int]:
        draw = _DRAWS.get(sampler) if type(sampler) is kind else None
        return draw.items(sampler, plain) if draw else plain(sampler)

    kind.__iter__ = iterate


def state_of(loader: Any) -> Any:
    made = loader._iterator
    waiting = vars(loader).get("next_iter_state") if made is None else _unread_state(made)
    state, sampler = waiting or loader.state_dict(), _sampler_of(loader)
    draw = _DRAWS.get(sampler) if type(sampler) in _RANDOM and not waiting else None
    return state | {_ORDER: draw.source} if draw and draw.source is not None else state


def take_up(loader: Any) -> None:
    """Uses up a loaded state, so that the script's next iterator begins a new pass."""
    if loader._iterator is None or vars(loader).get("_initial_iter_for_state_dict"):
        iter(loader)


def load_with_its_iterator(loader: Any, state: Any) -> None:
    """A load drops the iterator that the script still reads from. So that is made the new one."""
    held = None if vars(loader).get("_initial_iter_for_state_dict") else loader._iterator
    loader.load_state_dict(state)
    if held is not None and loader._iterator is None:
        fresh = iter(loader)
        held.__dict__, fresh.__dict__ = fresh.__dict__, held.__dict__
        loader._iterator = held


def mend_loads(loader: Any) -> None:
    """So that an iterator which is made from a state has that state, and goes on from it.

    `StatefulDistributedSampler` takes up a new or loaded place only at its first item. Until then
    it reports the pass before, and if no item is read, a load moves the pass after.
    """
    if not hasattr(loader, "next_iter_state"):
        return
    sampler, draw = _sampler_of(loader), _Draw()
    kind: Any = type(sampler)
    if kind in _RANDOM:
        _follow_draws(kind)
        draw = _DRAWS.setdefault(sampler, draw)
    is_late, plain, is_ours = hasattr(sampler, "next_yielded"), loader._get_iterator, False

    def make() -> Any:
        nonlocal is_ours
        state = copy.deepcopy(loader.next_iter_state or {})  # its data set may keep the original
        if is_late:
            sampler.next_yielded = None if is_ours else sampler.next_yielded
            sampler.yielded, is_ours = 0, bool(state)
        with draw.making(state.get(_ORDER)):
            made = plain()
        if is_late and sampler.next_yielded is not None:
            sampler.yielded = sampler.next_yielded
        _count_once(made, state)
        made.firstfault_load = state, _progress_of(made)
        return made

    loader._get_iterator = make


def _unread_state(made: Any) -> Any:
    """A data set may take up a loaded place only at its next item, and hide that until then."""
    state, progress = vars(made).get("firstfault_load", (None, None))
    return state if state and progress == _progress_of(made) else None


def _progress_of(made: Any) -> tuple[object, ...]:
    return made._sampler_iter, made._num_yielded, made._finished


def _count_once(made: Any, state: dict[str, Any]) -> None:
    """A data set with no state is read again up to its place, which counts those batches twice."""
    if "_num_yielded" in state:
        made._num_yielded = state["_num_yielded"]
        made._sampler_iter_yielded = state["_sampler_iter_yielded"]
    elif "_snapshot" in state:  # it has workers
        step = state["_snapshot"]["_snapshot_step"]
        made._num_yielded = step + state["_steps_since_snapshot"]
        made._snapshot["_snapshot_step"] = step


def _sampler_of(loader: Any) -> Any:
    sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
    while isinstance(sampler, BatchSampler):
        sampler = sampler.sampler
    return getattr(sampler, "sampler", sampler) if sampler is loader.batch_sampler else sampler
