"""What firstfault needs to know of PyTorch's loaders, and of torchdata's `StatefulDataLoader`."""

from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    IterableDataset,
    RandomSampler,
    SubsetRandomSampler,
    WeightedRandomSampler,
)
from torch.utils.data._utils import signal_handling

from firstfault.torch import skeleton

# In a bare loader's state: its sampler's epoch. Format 3 may hold a generator's state in its place.
ORDER = "what the pass was drawn from"
MAX_DEPTH = 2
_UNREPRODUCIBLE = (
    f"[{ORDER!r}]",
    "['_base_seed']",
    "['_sampler_iter_state']['samples_yielded']",
    "['_sampler_iter_yielded']",
)
_STATELESS = RandomSampler, SubsetRandomSampler, WeightedRandomSampler
_set_aside: WeakKeyDictionary[Any, Any] = WeakKeyDictionary()  # streams' iterators, by loader


def within(each: object, depth: int = MAX_DEPTH) -> list[Any]:
    """The loader that it is, or those that it holds."""
    if isinstance(each, DataLoader) or not depth:
        return [each] if isinstance(each, DataLoader) else []
    parts = each if type(each) is dict else getattr(each, "__dict__", {})
    return [loader for part in parts.values() for loader in within(part, depth - 1)]


def sampler_of(loader: Any) -> Any:
    sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
    while isinstance(sampler, BatchSampler):
        sampler = sampler.sampler
    return getattr(sampler, "sampler", sampler) if sampler is loader.batch_sampler else sampler


def generators_of(each: object) -> list[torch.Generator]:
    holders = (part for loader in within(each) for part in (loader, sampler_of(loader)))
    found = (getattr(holder, "generator", None) for holder in holders)
    return list({id(g): g for g in found if isinstance(g, torch.Generator)}.values())


def states_of_generators(each: object) -> tuple[torch.Tensor, ...]:
    return tuple(generator.get_state() for generator in generators_of(each))


def set_generators(each: object, states: Iterable[torch.Tensor]) -> None:
    for generator, state in zip(generators_of(each), states, strict=False):
        generator.set_state(state)


def is_indexed(source: object) -> bool:
    """Whether each of its items is of the next indices from its sampler."""
    if not isinstance(source, DataLoader) or isinstance(source.dataset, IterableDataset):
        return False
    return bool(type(source).__iter__.__module__.startswith(("torch.", "torchdata.")))


def length_of(source: Any) -> int | None:
    """Not of a class of the script's own, which may read all its data to count it."""
    sized = sampler_of(source) if is_indexed(source) else source
    is_cheap = type(sized).__module__.startswith(("builtins", "torch.", "torchdata."))
    has_one = hasattr(sized, "__len__") and not isinstance(sized, DataLoader)
    return len(sized) if is_cheap and has_one else None


def batches_in(source: Any) -> int | None:
    """Of a loader that is made only of PyTorch's own samplers."""
    if not is_indexed(source) or length_of(source) is None:
        return None
    is_plain = type(source._index_sampler).__module__.startswith(("torch.", "torchdata."))
    return len(source) if is_plain else None


def only_counts(source: object, state: Any) -> bool:
    """Whether a load would only read so many items again, unchecked."""
    if not (isinstance(source, DataLoader) and isinstance(source.dataset, IterableDataset)):
        return False
    keys = "['dataset_state']", "['dataset_iter_state']"
    found = [v for path, v in skeleton.leaves([state]) if any(key in path for key in keys)]
    return bool(found) and all(each is None for each in found)


def keeps_workers(source: object) -> bool:
    """Of a kind that may decide its order."""
    return not is_indexed(source) and any(loader.persistent_workers for loader in within(source))


def drop_workers(source: object) -> None:
    for loader in within(source):
        loader._iterator = None


@contextmanager
def own_workers(source: object) -> Iterator[None]:
    """For a stream's reads. Between them, `iter` on a loader would reset workers that persist."""
    loaders = [each for each in within(source) if getattr(each, "persistent_workers", False)]
    for loader in loaders:
        if loader in _set_aside:
            loader._iterator = _set_aside.pop(loader)
        getattr(loader._iterator, "__dict__", {}).pop("_reset", None)
    try:
        yield
    finally:
        for loader in loaders:
            if loader._iterator is not None:
                loader._iterator._reset = _start_other_workers


def _start_other_workers(loader: Any) -> None:
    _set_aside[loader], loader._iterator = loader._iterator, loader._get_iterator()


def keep_in_order(source: object) -> None:
    """Which worker is quickest cannot be repeated, and any order is as good to such a script."""
    for loader in within(source):
        loader.in_order = True


@contextmanager
def drawing_from(order: torch.Tensor | None, source: object) -> Iterator[None]:
    """Makes one of PyTorch's samplers draw the order that it drew in an earlier release."""
    with ExitStack() as undo:
        for loader in within(source) if order is not None else ():
            sampler, generator = sampler_of(loader), torch.Generator().set_state(order)
            if sampler.generator is None and type(sampler) is torch.utils.data.RandomSampler:
                seed = torch.empty((), dtype=torch.int64, device="cpu").random_(generator=generator)
                generator.manual_seed(int(seed))
            undo.callback(setattr, sampler, "generator", sampler.generator)
            sampler.generator = generator
        yield


def unsaved_order(loader: Any) -> str:
    """What decides the order of its items, though its state leaves that out."""
    sampler = sampler_of(loader)
    if isinstance(sampler, _STATELESS) and not hasattr(sampler, "state_dict"):
        return f"a {type(sampler).__name__}"
    is_shuffled_by_it = getattr(sampler, "generator", None) is loader.generator
    return "generator=" if loader.generator is not None and is_shuffled_by_it else ""


def epoch_of(each: object) -> int | None:
    """As `DistributedSampler.set_epoch` has set it."""
    epochs = (getattr(sampler_of(loader), "epoch", None) for loader in within(each))
    return next((epoch for epoch in epochs if type(epoch) is int), None)


def restore_epoch(each: object, state: Any) -> None:
    """Before a load, since the iterator that is made from it takes its order from the sampler."""
    saved = (value for path, value in skeleton.leaves([state]) if path.endswith(f"[{ORDER!r}]"))
    samplers = (sampler_of(loader) for loader in within(each))
    for sampler, epoch in zip(
        (s for s in samplers if hasattr(s, "set_epoch")), saved, strict=False
    ):
        if type(epoch) is int:
            sampler.set_epoch(epoch)


@contextmanager
def keeping_iterators(each: object) -> Iterator[None]:
    """A load drops an iterator that the script took before `track`. So that becomes the new one."""
    held = [(loader, loader._iterator) for loader in within(each) if loader._iterator is not None]
    yield
    for loader, old in held:
        if loader._iterator not in (None, old):
            _swap(old, loader._iterator)
            loader._iterator = old


def _swap(one: Any, other: Any) -> None:
    """PyTorch watches an iterator's workers under its `id`, so they must change that too."""
    for each in one, other:
        if vars(each).get("_worker_pids_set"):
            signal_handling._remove_worker_pids(id(each))
    one.__dict__, other.__dict__ = other.__dict__, one.__dict__
    for each in one, other:
        if vars(each).get("_worker_pids_set"):
            signal_handling._set_worker_pids(id(each), tuple(w.pid for w in each._workers))


def draws_as_it_loads(items: Any) -> bool:
    """Whether this iterator, made from a state, has already drawn the order of its pass."""
    is_indexed = not isinstance(getattr(items, "_dataset", None), IterableDataset)
    return is_indexed and hasattr(getattr(items, "_sampler_iter", None), "state_dict")


def draw_as_if_new(loader: Any) -> None:
    """Before `iter`. With persistent workers, only a process's first pass makes these two draws."""
    if (
        isinstance(loader, DataLoader)
        and loader.persistent_workers
        and loader._iterator is not None
    ):
        iter(loader._index_sampler)
        torch.empty((), dtype=torch.int64, device="cpu").random_(generator=loader.generator)


def is_reproducible(path: str, paths: Collection[str]) -> bool:
    """Not so for a few counts and seeds in torchdata's states, none of which is a place."""
    is_of_nodes = path == "[0]['num_yielded']" and any(p.startswith("[0]['root']") for p in paths)
    return not (is_of_nodes or path.endswith(_UNREPRODUCIBLE))


def mend_after_load(loader: Any, state: Any) -> None:
    """Once it has an iterator, so that torchdata's later states are right."""
    # A `nodes.Loader` that is loaded at the end of a pass would show that state for ever.
    node: Any = getattr(loader, "_it", None)
    if hasattr(node, "_cached_state_dict") and node._cached_item is None:
        node._cached_state_dict = None
    # A data set with no state is read again up to its place, and those batches are counted twice.
    made = getattr(loader, "_iterator", None) if isinstance(loader, DataLoader) else None
    if made is None or not isinstance(state, dict) or state.get("_iterator_finished"):
        return
    if "_num_yielded" in state:
        made._num_yielded = state["_num_yielded"]
        made._sampler_iter_yielded = state["_sampler_iter_yielded"]
    elif "_snapshot" in state:  # it has workers
        step = state["_snapshot"]["_snapshot_step"]
        made._num_yielded = step + state["_steps_since_snapshot"]
        made._snapshot["_snapshot_step"] = step
