"""Random numbers outside the passes, which must be alike in every replica and through any fault."""

import pickle
import random
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from types import MethodType, ModuleType
from typing import Any

import numpy
import torch
import xxhash

from firstfault.torch.loop.work import seed_for
from firstfault.torch.state.randomness import Randomness

MAX_DEPTH = 3  # of wrappers around whatever holds a generator
_GENERATORS = torch.Generator, random.Random, numpy.random.Generator, numpy.random.RandomState


@contextmanager
def alike(hook: str, seed: int, number: int, device: torch.device) -> Iterator[None]:
    """For a hook in the middle of an attempt, which leaves the passes their own numbers."""
    before = Randomness.now([device])
    seed_for(f"{hook} {seed}", number, [device])
    try:
        yield
    finally:
        before.restore([device])


@contextmanager
def seeded_within(holders: Iterable[Any], seed: int, number: int) -> Iterator[None]:
    """Seeds for one batch each generator that a data set or a collator keeps, and puts it back."""
    kept = (each for at, one in enumerate(holders) for each in _kept(one, str(at), MAX_DEPTH))
    found = {id(each): (each, salt) for each, salt in kept}
    salts: dict[object, str] = {}  # two that were seeded alike, as for an image and its mask
    with ExitStack() as undo:
        for each, own in found.values():
            salt = salts.setdefault(_state_of(each), own) if len(found) > 1 else own
            value = xxhash.xxh32_intdigest(f"{seed} {salt} {number}".encode())
            if isinstance(each, torch.Generator):
                undo.callback(each.set_state, each.get_state())
                each.manual_seed(value)
            elif isinstance(each, numpy.random.Generator):
                bits = each.bit_generator
                undo.callback(setattr, bits, "state", bits.state)
                bits.state = type(bits)(value).state
            elif isinstance(each, numpy.random.RandomState):
                undo.callback(each.set_state, each.get_state(legacy=False))
                each.seed(value)
            else:
                undo.callback(each.setstate, each.getstate())
                each.seed(value)
        yield


def _state_of(generator: Any) -> object:
    if isinstance(generator, torch.Generator):
        return generator.get_state().numpy().tobytes()
    if isinstance(generator, numpy.random.Generator):
        return pickle.dumps(generator.bit_generator.state)
    if isinstance(generator, numpy.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    return generator.getstate()


def _kept(holder: Any, path: str, depth: int) -> Iterator[tuple[Any, str]]:
    """Each with its path and its holder's `seed`, so that no two draw the same."""
    holder = holder.__self__ if isinstance(holder, MethodType) else holder
    if isinstance(holder, type | ModuleType) or not (parts := getattr(holder, "__dict__", None)):
        return
    seed = parts.get("seed") if isinstance(parts.get("seed"), int) else None
    if seed is not None and hasattr(type(holder), "create_rng"):
        holder.create_rng()  # as Hugging Face's collators would, within their first batch
    for name, part in list(parts.items()):
        if isinstance(part, _GENERATORS) and not isinstance(part, random.SystemRandom):
            yield part, f"{path}.{name} {seed}"
        elif depth > 1:
            yield from _kept(part, f"{path}.{name}", depth - 1)
