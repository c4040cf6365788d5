"""Searches of all live objects. `gc` leaves out those that the script has frozen."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain, compress, repeat, starmap
from typing import Any

_PROBE: list[list[object]] = [[]]


def instances_of(kind: type) -> list[Any]:
    """In one native call, since a thread that is filling a tuple fails if a list holds that too."""
    every: list[object] = []
    fill, clear = map(every.extend, starmap(gc.get_objects, [()])), starmap(every.clear, [()])
    found = compress(every, map(type.__subclasscheck__, repeat(kind), map(type, every)))
    return list(chain(filter(None, fill), found, filter(None, clear)))


@contextmanager
def thawed() -> Iterator[None]:
    """Python may have frozen some objects of its own, which the probe is not among."""
    if not gc.get_freeze_count() or any(each is _PROBE for each in gc.get_referrers(_PROBE[0])):
        yield
        return
    gc.unfreeze()
    try:
        yield
    finally:
        gc.collect()  # or the garbage since then would be kept for good
        gc.freeze()
