"""Finds the script's iterators that hold a place in an own object, where no load would move them.

A find never decides what is trained: the script is refused, or its replica restarts in place of
being set back.
"""

import gc
import inspect
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain, cycle, islice
from types import CellType, FrameType, FunctionType, GeneratorType

import torch
from torch.utils.data import DataLoader

from firstfault.torch.state import heap

MAX_WRAPPERS = 6
_WRAPPERS = GeneratorType, map, zip, filter, enumerate, islice, chain


def read_by_generators(objects: Sequence[object]) -> list[object]:
    """Those that a live generator has as an argument or a variable, or names as a global."""
    reached: set[int] = set()
    for generator in heap.instances_of(GeneratorType) if objects else ():
        for each in gc.get_referents(generator):
            if type(each) is FunctionType:
                reached.update(id(each.__globals__.get(name)) for name in each.__code__.co_names)
            reached.update(map(id, gc.get_referents(each) if type(each) is CellType else [each]))
    return [each for each in objects if id(each) in reached]


def keepers(frame: FrameType | None) -> Iterator[object]:
    """The generators' frames and the objects through which a call has come, and that outlast it."""
    for depth in range(MAX_WRAPPERS):
        if frame is None:
            return
        code = frame.f_code
        if code.co_flags & inspect.CO_GENERATOR:
            yield frame
        elif code.co_varnames[:1] == ("self",) and (code.co_name == "__next__" or not depth):
            holder = frame.f_locals.get("self")
            parts = getattr(holder, "__dict__", {}).values()
            if not any(isinstance(each, torch.nn.Module) for each in (holder, *parts)):
                yield holder
        elif depth:
            return
        frame = frame.f_back


def generators_of(keepers: Sequence[object]) -> list[object]:
    """Nothing leads from a frame to its generator, so this searches the heap."""
    frames = [each for each in keepers if type(each) is FrameType]
    codes = {each.f_code for each in frames}
    found = heap.instances_of(GeneratorType) if frames else ()
    return [each for each in found if each.gi_code in codes and each.gi_frame in frames]


def read_by_a_cycle(sources: Sequence[object]) -> object | None:
    """One that an `itertools.cycle` is reading, through any iterators between."""
    ours = {id(each): each for each in sources}
    loaders = (each for each in sources if isinstance(each, DataLoader))
    ours |= {id(each._iterator): each for each in loaders if each._iterator is not None}
    cycles = heap.instances_of(cycle) if sources else []
    return read_by(cycles, ours)


def read_by(readers: Sequence[object], ours: Mapping[int, object]) -> object | None:
    for _ in range(MAX_WRAPPERS):
        read = gc.get_referents(*readers)
        joiners = gc.get_referents(*(each for each in readers if isinstance(each, map | zip)))
        read += gc.get_referents(*(each for each in joiners if type(each) is tuple))
        if found := [ours[id(each)] for each in read if id(each) in ours]:
            return found[0]
        readers = [each for each in read if type(each) in _WRAPPERS]
    return None
