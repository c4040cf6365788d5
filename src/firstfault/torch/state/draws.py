"""The random numbers under which a stream reads, which its script neither sees nor moves."""

import os
import random
import secrets
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy
import torch
import xxhash
from torch.utils.data import get_worker_info

from firstfault.torch.state import trails

GENERATORS = torch.Generator, random.Random, numpy.random.Generator, numpy.random.RandomState
GLOBAL = torch.default_generator, random, numpy.random
_WORDS = 624  # of a Mersenne Twister, whose place is past them all once it is seeded

Seeds = tuple[int, ...]  # one for each global generator, and one in place of the system's entropy


def state_of(generator: Any) -> Any:
    if isinstance(generator, torch.Generator):
        return generator.get_state()
    if isinstance(generator, numpy.random.Generator):
        return generator.bit_generator.state
    if hasattr(generator, "get_state"):
        return generator.get_state(legacy=False)
    version, words, spare = generator.getstate()
    return version, numpy.array(words, numpy.uint32), spare


def set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, numpy.random.Generator):
        generator.bit_generator.state = state
    elif hasattr(generator, "set_state"):
        generator.set_state(state)
    else:
        generator.setstate((state[0], tuple(state[1].tolist()), state[2]))


def seeds_now(stream: int) -> Seeds:
    """Ranks whose scripts would draw alike from a generator get the same seed for it."""
    own = (seed_of(trails.of_all(state_of(each)), stream) for each in GLOBAL)
    return *own, secrets.randbits(62)


def reseeded(seeds: Seeds, left: Seeds, stream: int) -> Seeds:
    """With a new one for each generator that was seeded since `left`, and has not drawn."""
    fresh = torch.Generator().manual_seed(torch.initial_seed())
    are_fresh = (
        fresh.get_state().equal(torch.get_rng_state()),
        random.getstate()[1][::_WORDS] == (1 << 31, _WORDS),
        state_of(numpy.random)["state"].get("pos") == _WORDS,
        False,
    )
    both = zip(seeds, seeds_now(stream), are_fresh, strict=True)
    return tuple(now if is_fresh and now not in left else old for old, now, is_fresh in both)


def seed_all(of_torch: int, of_python: int, of_numpy: int) -> None:
    torch.default_generator.manual_seed(of_torch)
    random.seed(of_python)
    numpy.random.seed(of_numpy)


def seed_of(*parts: object) -> int:
    return xxhash.xxh32_intdigest(repr(parts).encode())


class Entropy:
    """Seeds each generator that a source makes with no seed, as a new process will again."""

    def __init__(self, key: object, serves_workers: bool) -> None:
        self._key, self._serves_workers = key, serves_workers
        self._reader = os.getpid(), threading.get_ident()
        self._calls: Counter[tuple[str, int]] = Counter()

    @contextmanager
    def standing_in(self) -> Iterator[None]:
        of_numpy: Any = numpy.random.bit_generator
        of_python: Any = random.Random
        plain_bits, plain_init = of_numpy.randbits, of_python.__init__

        def init(generator: random.Random, x: Any = None) -> None:
            plain_init(generator, self._next() if x is None else x)

        of_numpy.randbits = lambda bits: self._next() or plain_bits(bits)
        of_python.__init__ = init
        try:
            yield
        finally:
            of_numpy.randbits, of_python.__init__ = plain_bits, plain_init

    def _next(self) -> int | None:
        """Each line counts its own calls, since a library may make one only once in a process."""
        worker = get_worker_info() if self._serves_workers else None
        if threading.get_ident() != self._reader[1] or not (
            worker or os.getpid() == self._reader[0]
        ):
            return None
        caller = sys._getframe(2)
        self._calls[line := (caller.f_code.co_qualname, caller.f_lineno)] += 1
        key = self._key, worker and worker.id, line, self._calls[line]
        return xxhash.xxh3_128_intdigest(repr(key).encode())
