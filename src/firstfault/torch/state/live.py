"""Finds the process's live objects of some types."""

import gc
from collections.abc import Callable
from functools import partial
from itertools import chain, compress
from operator import call
from typing import Any


def instances(*kinds: type) -> list[Any]:
    """Of exactly these types.

    CPython raises SystemError in a thread that is building a tuple which the list of all objects
    holds. So that list is made, filtered and dropped in one call, in which no other thread runs.
    """
    everything: list[Any] = []
    found: list[Any] = []
    are_wanted = map(set(kinds).__contains__, map(type, everything))
    fill = partial(everything.extend, chain.from_iterable(map(call, [gc.get_objects])))
    pick = partial(found.extend, compress(everything, are_wanted))
    steps: list[Callable[[], None]] = [fill, pick, everything.clear]
    list(map(call, steps))
    return found
