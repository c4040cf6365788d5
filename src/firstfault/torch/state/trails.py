"""A running digest of a pass, by which a new process knows that it skips what had counted.

It has all of the items' contents. Sound augmentation need not repeat, so it also has their
*labels*: the indices where a sampler gives those, and otherwise their whole numbers and their text.
Pixels and other measurements are labels only while those have been the same in every item.
"""

import dataclasses
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import islice
from typing import Any

import msgspec
import numpy
import torch
import xxhash
from torch.utils.data.dataloader import _BaseDataLoaderIter

from firstfault.torch import skeleton
from firstfault.torch.checks import checksums
from firstfault.torch.state import dataloaders, digests

MAX_DEPTH = 8
MAX_PARTS = 16
LEAST_BYTES = 32  # a smaller part may be as before by chance

# Of all labels; of all the rest; of each item's labels, or None once two have differed; and of all
# contents, which a pass that an earlier release began does not have.
Trail = tuple[Any, ...]
EMPTY: Trail = b"", b"", b"", b""


def extended(trail: Trail, item: Any, indices: str | None) -> Trail:
    labels, rest, usual, *contents = trail
    whole = list(_parts(item))
    if contents:
        on_host = [checksums.of_all([p]) if isinstance(p, torch.Tensor) else p for p in whole]
        contents = [xxhash.xxh3_64_digest(contents[0] + _digest(on_host))]
    parts = [indices] if indices else whole
    own = _digest([part for part in parts if _is_a_label(part)])
    labels = xxhash.xxh3_64_digest(labels + own)
    if usual not in (b"", own):
        return labels, b"", None, *contents
    return labels, xxhash.xxh3_64_digest(rest + _digest(parts)), own, *contents


def agree(one: Trail | None, other: Trail | None, only_in_labels: bool = False) -> bool:
    both = zip((one or ())[: 3 if only_in_labels else None], other or (), strict=False)
    return all(own == theirs for own, theirs in both)


def of_all(item: Any) -> bytes:
    return _digest(list(_parts(item)))


def of_parts(item: Any) -> tuple[bytes, ...]:
    large = (each for each in _parts(item) if _size(each) >= LEAST_BYTES)
    return tuple(_digest([each]) for each in islice(large, MAX_PARTS))


def _size(part: Any) -> int:
    return len(part) if isinstance(part, str | bytes) else getattr(part, "nbytes", 0)


class Indices:
    """Those that one iterator of a loader has drawn from its sampler, for items yet to come."""

    def __init__(self, source: Any) -> None:
        self._sampler = source._index_sampler if dataloaders.is_indexed(source) else None
        self._drawn: deque[bytes] = deque()
        self.last: Any = None

    @contextmanager
    def watching(self) -> Iterator[None]:
        plain = _BaseDataLoaderIter._next_index

        def next_index(iterator: Any) -> Any:
            index = plain(iterator)
            if iterator._index_sampler is self._sampler:
                self._drawn.append(of_all(index))
                self.last = index
            return index

        _BaseDataLoaderIter._next_index = next_index
        try:
            yield
        finally:
            _BaseDataLoaderIter._next_index = plain

    def take(self, items: object) -> str | None:
        """Names the item that has just been given, or has raised, if a sampler chose it."""
        with_workers, taken = getattr(items, "_send_idx", 0) - getattr(items, "_rcvd_idx", 0), None
        while len(self._drawn) > with_workers:
            taken = self._drawn.popleft().hex()
        return taken


def _parts(value: Any, depth: int = MAX_DEPTH) -> Iterator[Any]:
    if isinstance(value, numpy.ndarray) and value.dtype.hasobject:
        value = value.tolist()
    if isinstance(value, torch.Tensor):
        yield from filter(skeleton.is_dense, [skeleton.local(value)])
    elif isinstance(value, numpy.ndarray | numpy.generic):
        yield numpy.asarray(value)
    elif type(value) in (int, str, float, bytes):
        yield value
    elif type(value) is list and set(map(type, value)) == {int}:
        with suppress(OverflowError):
            yield msgspec.msgpack.encode(value).hex()
    elif depth:
        if dataclasses.is_dataclass(value):  # which may have slots
            value = [getattr(value, each.name, None) for each in dataclasses.fields(value)]
        if not isinstance(value, list | tuple):
            value = value if isinstance(value, Mapping) else getattr(value, "__dict__", {})
            value = [value[key] for key in sorted(value, key=str)]
        for each in value:
            yield from _parts(each, depth - 1)


def _is_a_label(part: Any) -> bool:
    if isinstance(part, torch.Tensor):
        return part.element_size() > 1 and not (part.is_floating_point() or part.is_complex())
    if isinstance(part, numpy.ndarray):
        return part.itemsize > 1 and part.dtype.kind in "iuU"
    return type(part) in (int, str)


def _digest(parts: list[Any]) -> bytes:
    hasher = xxhash.xxh3_64()
    for part in parts:
        if isinstance(part, torch.Tensor):
            hasher.update(digests.of_tensors([part])[0])
        else:
            hasher.update(part.tobytes() if type(part) is numpy.ndarray else f"{part!a},".encode())
    return hasher.digest()
