"""Which events someone holds, as runs of sequence numbers in each stream of one lane."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections.abc import Container, Iterable, Mapping
from itertools import chain, islice
from sys import intern

from msgspec import Struct

from firstfault.evidence.batch import Batch

Stream = tuple[str, int]  # a host, and an incarnation of its agent


class Inventory(Struct, frozen=True, array_like=True, gc=False):
    """Holdings at one moment, as they are sent."""

    streams: tuple[tuple[Stream, tuple[int, ...]], ...] = ()
    posted_s: tuple[int, ...] = ()  # of each stream in turn, if any is a post's


class Holdings:
    """A stream's runs are one ascending list of edges: first held, first missing, first held...

    Streams are kept in the order in which they last grew. A post's also has its `Batch.posted_s`.
    """

    def __init__(self, inventory: Inventory | None = None) -> None:
        streams = inventory.streams if inventory else ()
        self._edges: dict[Stream, list[int]] = {stream: list(edges) for stream, edges in streams}
        self._posted_s = _posts_in(inventory, self._edges) if inventory else {}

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
        if batch.posted_s:
            self._stamp(stream, batch.posted_s)
        if edges and edges[-1] == batch.first:
            edges[-1] += batch.count
        else:
            _paint(edges, batch.first, batch.first + batch.count, held=True)

    def _stamp(self, stream: Stream, posted_s: int) -> None:
        self._posted_s[stream] = max(posted_s, self._posted_s.get(stream, 0))

    @property
    def posts(self) -> Mapping[Stream, int]:
        """The streams that are posts, with their stamps."""
        return self._posted_s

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
        lacking._posted_s = _posts_in(inventory, lacking._edges) if lacking else {}
        return lacking

    def count(self) -> int:
        """How many events."""
        return sum(sum(edges[1::2]) - sum(edges[::2]) for edges in self._edges.values())

    def update(self, other: Holdings) -> None:
        for stream, theirs in other._edges.items():
            edges = self._edges.setdefault(stream, [])
            for start, end in zip(theirs[::2], theirs[1::2], strict=False):
                _paint(edges, start, end, held=True)
        for stream, posted_s in other._posted_s.items():
            self._stamp(stream, posted_s)

    def discard(self, other: Holdings, but: Container[Stream] = ()) -> None:
        few, many = sorted((self._edges, other._edges), key=len)
        for stream in [stream for stream in few if stream in many and stream not in but]:
            edges, theirs = self._edges[stream], other._edges[stream]
            if not (len(theirs) == 2 and edges and theirs[0] <= edges[0] <= edges[-1] <= theirs[1]):
                for start, end in zip(theirs[::2], theirs[1::2], strict=False):
                    _paint(edges, start, end, held=False)
                if edges:
                    continue
            del self._edges[stream]
            self._posted_s.pop(stream, None)

    def inventory(self) -> Inventory:
        return self._listed(self._edges.items())

    def latest(self, size: int) -> Inventory:
        """The streams that grew last."""
        return self._listed(islice(reversed(self._edges.items()), size))

    def sample(self, start: int, size: int) -> Inventory:
        """The `size` streams that grew last, and as many from `start` on."""
        streams = self._edges.items()
        some = dict(chain(islice(reversed(streams), size), islice(streams, start, start + size)))
        return self._listed(some.items())

    def _listed(self, some: Iterable[tuple[Stream, list[int]]]) -> Inventory:
        streams, posts = tuple([(stream, tuple(edges)) for stream, edges in some]), self._posted_s
        return Inventory(streams, tuple([posts.get(s, 0) for s, _ in streams]) if posts else ())


def _posts_in(inventory: Inventory, among: Container[Stream]) -> dict[Stream, int]:
    pairs = zip(inventory.streams, inventory.posted_s, strict=False)
    return {stream: posted_s for (stream, _), posted_s in pairs if posted_s and stream in among}


def _paint(edges: list[int], start: int, end: int, held: bool) -> None:
    """Marks start <= seq < end as held, or as not held."""
    low, high = bisect_left(edges, start), bisect_right(edges, end)
    # An even index is outside every run. An edge is needed where the marking changes.
    edges[low:high] = [start] * (low % 2 != held) + [end] * (high % 2 != held)
