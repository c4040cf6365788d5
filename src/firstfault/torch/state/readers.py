"""Finds the script's iterators that hold a place in an own object, where no load would move them.

A find never decides what is trained: the script is refused, or its replica restarts in place of
being set back.
"""

import gc
from collections.abc import Sequence
from itertools import cycle, islice
from types import CellType, FunctionType, GeneratorType

from torch.utils.data import DataLoader

MAX_WRAPPERS = 6
_WRAPPERS = GeneratorType, map, zip, filter, enumerate, islice


def read_by_generators(objects: Sequence[object]) -> list[object]:
    """Those that a live generator has as an argument or a variable, or names as a global."""
    reached: set[int] = set()
    generators = (
        [each for each in gc.get_objects() if type(each) is GeneratorType] if objects else []
    )
    for generator in generators:
        for each in gc.get_referents(generator):
            if type(each) is FunctionType:
                reached.update(id(each.__globals__.get(name)) for name in each.__code__.co_names)
            reached.update(map(id, gc.get_referents(each) if type(each) is CellType else [each]))
    return [each for each in objects if id(each) in reached]


def read_by_a_cycle(sources: Sequence[object]) -> object | None:
    """One that an `itertools.cycle` is reading, through any iterators between."""
    ours = {id(each): each for each in sources}
    loaders = (each for each in sources if isinstance(each, DataLoader))
    ours |= {id(each._iterator): each for each in loaders if each._iterator is not None}
    readers = [each for each in gc.get_objects() if type(each) is cycle] if sources else []
    for _ in range(MAX_WRAPPERS):
        read = gc.get_referents(*readers)
        joiners = gc.get_referents(*(each for each in readers if isinstance(each, map | zip)))
        read += gc.get_referents(*(each for each in joiners if type(each) is tuple))
        if found := [ours[id(each)] for each in read if id(each) in ours]:
            return found[0]
        readers = [each for each in read if type(each) in _WRAPPERS]
    return None
