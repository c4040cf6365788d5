"""Which events someone holds, as runs of sequence numbers in each stream of one lane."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import chain, islice
from sys import intern

from msgspec import Struct

from firstfault.evidence.batch import Batch

Stream = tuple[str, int]  # a host, and an incarnation of its agent


class Inventory(Struct, frozen=True, array_like=True, gc=False):
    """Holdings at one moment, as they are sent."""

    streams: tuple[tuple[Stream, tuple[int, ...]], ...] = ()


class Holdings:
    """A stream's runs are one ascending list of edges: first held, first missing, first held...

    Streams are kept in the order in which they last grew.
    """

    def __init__(self, inventory: Inventory | None = None) -> None:
        streams = inventory.streams if inventory else ()
        self._edges: dict[Stream, list[int]] = {stream: list(edges) for stream, edges in streams}

    @classmethod
    def of(cls, batches: Iterable[Batch]) -> Holdings:
        holdings = cls()
        for batch in batches:
            holdings.add(batch)
        return holdings

    def __len__(self) -> int:
        """How many streams."""
        return len(self._edges)

    def add(self, batch: Batch) -> None:
        stream = (intern(batch.host), batch.incarnation)
        edges = self._edges[stream] = self._edges.pop(stream, [])
        if edges and edges[-1] == batch.first:
            edges[-1] += batch.count
        else:
            _paint(edges, batch.first, batch.first + batch.count, held=True)

    def covers(self, batch: Batch) -> bool:
        edges = self._edges.get((batch.host, batch.incarnation), ())
        index = bisect_right(edges, batch.first)
        return index % 2 == 1 and batch.first + batch.count <= edges[index]

    def lack_of(self, inventory: Inventory) -> Holdings:
        """Its streams, less those that lie inside the first run held here.

        That is nearly all of them, and this is several times faster than `discard`.
        """
        lacking, held = Holdings(), self._edges
        lacking._edges = {
            stream: list(theirs)
            for stream, theirs in inventory.streams
            if not (
                theirs and (own := held.get(stream)) and own[0] <= theirs[0] <= theirs[-1] <= own[1]
            )
        }
        return lacking

    def count(self) -> int:
        """How many events."""
        return sum(sum(edges[1::2]) - sum(edges[::2]) for edges in self._edges.values())

    def update(self, other: Holdings) -> None:
        for stream, theirs in other._edges.items():
            edges = self._edges.setdefault(stream, [])
            for start, end in zip(theirs[::2], theirs[1::2], strict=False):
                _paint(edges, start, end, held=True)

    def discard(self, other: Holdings) -> None:
        few, many = sorted((self._edges, other._edges), key=len)
        for stream in [stream for stream in few if stream in many]:
            edges, theirs = self._edges[stream], other._edges[stream]
            if not (len(theirs) == 2 and edges and theirs[0] <= edges[0] <= edges[-1] <= theirs[1]):
                for start, end in zip(theirs[::2], theirs[1::2], strict=False):
                    _paint(edges, start, end, held=False)
                if edges:
                    continue
            del self._edges[stream]

    def inventory(self) -> Inventory:
        return Inventory(tuple([(stream, tuple(edges)) for stream, edges in self._edges.items()]))

    def latest(self, size: int) -> Inventory:
        """The streams that grew last."""
        streams = islice(reversed(self._edges.items()), size)
        return Inventory(tuple([(stream, tuple(edges)) for stream, edges in streams]))

    def sample(self, start: int, size: int) -> Inventory:
        """The `size` streams that grew last, and as many from `start` on."""
        streams = self._edges.items()
        some = dict(chain(islice(reversed(streams), size), islice(streams, start, start + size)))
        return Inventory(tuple([(stream, tuple(edges)) for stream, edges in some.items()]))


def _paint(edges: list[int], start: int, end: int, held: bool) -> None:
    """Marks start <= seq < end as held, or as not held."""
    low, high = bisect_left(edges, start), bisect_right(edges, end)
    # An even index is outside every run. An edge is needed where the marking changes.
    edges[low:high] = [start] * (low % 2 != held) + [end] * (high % 2 != held)
