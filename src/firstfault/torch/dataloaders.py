"""Saves and loads torchdata's `StatefulDataLoader` at any line, which it does not expect.

It keeps a loaded state for its next iterator, and makes an iterator when asked for its state. An
iterator takes its order from the sampler, so none may be made before the script's `set_epoch`.
"""

import copy
from collections.abc import Iterator
from itertools import islice
from typing import Any

import torch
from torch.utils.data import RandomSampler, SubsetRandomSampler, WeightedRandomSampler

_ORDER = "what the pass was drawn from"


class _Drawn:
    """Stands for one of PyTorch's random samplers, which have no state, and would draw anew."""

    def __init__(self, sampler: Any) -> None:
        self._sampler = sampler
        self.loaded: torch.Tensor | None = None  # while an iterator is made from a state
        self.drawn_from: torch.Tensor | None = None  # the generator's state at the first item

    def __len__(self) -> int:
        return len(self._sampler)

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_sampler"), name)

    def __iter__(self) -> Iterator[int]:
        self.drawn_from = self.loaded
        return self._items(self.loaded)

    def _items(self, loaded: torch.Tensor | None) -> Iterator[int]:
        generator = self._sampler.generator or torch.default_generator
        now = generator.get_state()
        self.drawn_from = now if loaded is None else loaded
        generator.set_state(self.drawn_from)
        first = list(islice(items := iter(self._sampler), 1))
        if loaded is not None and generator is torch.default_generator:
            generator.set_state(now)  # the script draws from it too
        yield from first
        yield from items


def state_of(loader: Any) -> Any:
    made = loader._iterator
    waiting = vars(loader).get("next_iter_state") if made is None else _unread_state(made)
    state, sampler = waiting or loader.state_dict(), _sampler_of(loader)
    has_an_order = isinstance(sampler, _Drawn) and sampler.drawn_from is not None
    return state | {_ORDER: sampler.drawn_from} if has_an_order and not waiting else state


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
    sampler = _sampler_of(loader)
    is_random = type(sampler) in (RandomSampler, SubsetRandomSampler, WeightedRandomSampler)
    if is_random and hasattr(loader.batch_sampler, "sampler"):
        sampler = loader.batch_sampler.sampler = _Drawn(sampler)
    is_late, plain, is_ours = hasattr(sampler, "next_yielded"), loader._get_iterator, False

    def make() -> Any:
        nonlocal is_ours
        state = copy.deepcopy(loader.next_iter_state or {})  # its data set may keep the original
        if is_late:
            sampler.next_yielded = None if is_ours else sampler.next_yielded
            sampler.yielded, is_ours = 0, bool(state)
        if isinstance(sampler, _Drawn):
            sampler.loaded = state.get(_ORDER)
        made = plain()
        if isinstance(sampler, _Drawn):
            sampler.loaded = None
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
    return getattr(loader.batch_sampler, "sampler", loader.sampler)
