"""A list whose old items are kept compressed, so that a year of them costs little to hold or load.

It behaves as a list does, so no rule can tell which items are packed. One that is fetched by its
index is unpacked and stays so until the next `pack`, and may be changed. Iteration, slices and
`peek` give copies of the packed ones, which must not be. Its pages can be kept in a `PageStore`.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from typing import Any, Generic, NamedTuple, Protocol, TypeVar, cast, overload

import zstandard

from firstfault.recovery import pickles

_T = TypeVar("_T")


class Filed(NamedTuple):
    offset: int
    size_bytes: int


class PageStore(Protocol):
    def put(self, page: bytes) -> Filed | None:
        """None if it cannot, and then the page stays in memory."""

    def get(self, filed: Filed) -> bytes: ...


class PackedList(Sequence[_T], Generic[_T]):
    def __init__(self, page_items: int = 16, latest: int = 64) -> None:
        """The `latest` items are never packed."""
        self._page_items, self._latest, self._count = page_items, latest, 0
        self._pages: list[bytes | Filed] = []
        self._store: PageStore | None = None
        self._last_read: tuple[bytes | Filed, list[_T]] = b"", []  # a page, and its items
        self._unpacked: dict[int, _T] = {}  # by index; these supersede their copies in pages
        self._left_unpacked = 0  # by the latest `pack`

    def __len__(self) -> int:
        return self._count

    @overload
    def __getitem__(self, index: int) -> _T: ...
    @overload
    def __getitem__(self, index: slice) -> list[_T]: ...
    def __getitem__(self, index: int | slice) -> _T | list[_T]:
        if isinstance(index, slice):
            return list(self._read(range(self._count)[index]))
        index = range(self._count)[index]
        if index not in self._unpacked:
            self._unpacked.setdefault(index, self.peek(index))
        return self._unpacked[index]

    def __setitem__(self, index: int, item: _T) -> None:
        self._unpacked[range(self._count)[index]] = item

    def __iter__(self) -> Iterator[_T]:
        return self._read(range(self._count))

    def __reversed__(self) -> Iterator[_T]:
        return self._read(reversed(range(self._count)))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and list(self) == list(other)

    def __getstate__(self) -> dict[str, object]:
        """The pages go as one block, since the allocator gives only large ones back."""
        block, sizes = bytearray(), []
        for number in range(len(self._pages)):
            block += (page := self._page(number))
            sizes.append(len(page))
        return vars(self) | {"_pages": (block, sizes), "_store": None, "_last_read": (b"", [])}

    def __setstate__(self, state: dict[str, Any]) -> None:
        block, sizes = state["_pages"]
        bounds = pairwise(accumulate(sizes, initial=0))
        vars(self).update(state, _pages=[bytes(block[start:end]) for start, end in bounds])

    def keep_pages_in(self, store: PageStore) -> None:
        pages = list(map(self._page, range(len(self._pages))))
        self._store, self._pages = store, [store.put(page) or page for page in pages]

    def peek(self, index: int) -> _T:
        """For reading only."""
        return next(self._read([range(self._count)[index]]))

    def append(self, item: _T) -> None:
        self._unpacked[self._count] = item
        self._count += 1

    def unpacked(self) -> list[_T]:
        """In order: the latest, those that `pack` was told to keep, and maybe others."""
        return [item for _, item in sorted(self._unpacked.items(), key=lambda each: each[0])]

    def pack(self, keep: Callable[[_T], bool] = lambda item: False) -> None:
        """Does nothing unless a page's worth has been added or fetched since it last did.

        `keep` must hold for every item that is also referred to from elsewhere, and may change.
        """
        if len(self._unpacked) < self._left_unpacked + self._page_items:
            return
        size = self._page_items
        pages = max(0, self._count - self._latest) // size
        old = [
            at for at, item in list(self._unpacked.items()) if at < pages * size and not keep(item)
        ]
        for page in sorted({at // size for at in old}.union(range(len(self._pages), pages))):
            items = list(self._read(range(page * size, (page + 1) * size)))
            # A copy, since the library's own holds on to as much memory as its input took.
            packed = bytes(memoryview(zstandard.compress(pickles.dump(items))))
            # A page that was only read is not stored again.
            if page == len(self._pages) or packed != self._page(page):
                self._pages[page : page + 1] = [(self._store and self._store.put(packed)) or packed]
        for index in old:
            del self._unpacked[index]
        self._left_unpacked = len(self._unpacked)

    def _page(self, number: int) -> bytes:
        return self._bytes_of(self._pages[number])

    def _bytes_of(self, page: bytes | Filed) -> bytes:
        return page if isinstance(page, bytes) else cast(PageStore, self._store).get(page)

    def _read(self, indexes: Iterable[int]) -> Iterator[_T]:
        for index in indexes:
            if (item := self._unpacked.get(index)) is None:
                number, offset = divmod(index, self._page_items)
                page, (last, items) = self._pages[number], self._last_read
                if page is not last:
                    items = pickles.load(zstandard.decompress(self._bytes_of(page)))
                    self._last_read = page, items
                item = items[offset]
            yield item
