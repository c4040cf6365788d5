"""The values that have been decided. The earlier ones leave memory, a *volume* at a time.

Each slot has a digest of all the values before it, by which two histories are told apart.

A *transient* value leaves no trace once another has followed it. So a run of them can be
*compacted* to its last, and a *gap* in place of the rest. A gap is given by the mark at its end.
Slots keep their numbers and digests, so members need not compact at the same time, or at all.
"""

import hashlib
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise, repeat

from msgspec import Struct

DIGEST_BYTES = 12

IsTransient = Callable[[bytes], bool]


class SlotMark(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A point in a history."""

    slot: int = 0
    digest: bytes | None = b""  # None inside a gap
    run_from: bytes | None = None  # after transient values, the digest before the first of them

    @property
    def lasting(self) -> bytes | None:
        """The digest as of the latest value that is not transient."""
        return self.digest if self.run_from is None else self.run_from

    def after(self, item: "Item", is_transient: IsTransient) -> "SlotMark":
        if isinstance(item, SlotMark):
            return item
        state = hashlib.sha256(self.digest or b"")
        state.update(item)
        # The first value names the ledger, and so always stays.
        run_from = self.lasting if self.slot and is_transient(item) else None
        return SlotMark(self.slot + 1, state.digest()[:DIGEST_BYTES], run_from)

    def contradicts(self, other: "SlotMark") -> bool:
        """Of the same slot."""
        are_known = self.digest is not None and other.digest is not None
        return self.digest != other.digest if are_known else self.lasting != other.lasting


Item = bytes | SlotMark  # a value, or a gap


def never(value: bytes) -> bool:
    return False


def by_slot(first: int, items: Iterable[Item]) -> Iterator[bytes | None]:
    """One for each slot from `first` on: its value, or None in a gap."""
    for item in items:
        count = item.slot - first if isinstance(item, SlotMark) else 1
        yield from repeat(None, count) if isinstance(item, SlotMark) else (item,)
        first += count


class Volume(Struct, frozen=True):
    start: SlotMark
    end: SlotMark
    values: tuple[Item, ...]

    def since(self, slot: int, is_transient: IsTransient = never) -> "Volume":
        mark = self.start
        for index, item in enumerate(self.values):
            if mark.slot == slot:
                return Volume(mark, self.end, self.values[index:])
            if (mark := mark.after(item, is_transient)).slot > slot:
                return Volume(SlotMark(slot, None, mark.run_from), self.end, self.values[index:])
        return Volume(mark, self.end, ())

    def then(self, later: "Volume") -> "Volume":
        return Volume(self.start, later.end, self.values + later.values)

    def compacted(self, is_transient: IsTransient) -> "Volume":
        kept, mark = list[Item](), self.start
        run_at = 0  # where the open run of transient values begins, among those that are kept
        for item in self.values:
            before, mark = mark, mark.after(item, is_transient)
            if mark.run_from is None:
                run_at = len(kept) + 1
            elif kept[run_at:]:
                kept[run_at:] = [] if isinstance(item, SlotMark) else [before]
            kept.append(item)
        return Volume(self.start, self.end, tuple(kept))


class Trimming(Struct, frozen=True):
    """Where the volumes on disk end, when a further one is full, and what compaction may drop."""

    archived: SlotMark = SlotMark()
    volume_values: int = 2048  # a start replays about one volume, and 2,048 take 50 ms
    volume_bytes: int = 4 << 20
    is_transient: IsTransient = never


class ChosenValues:
    """`len` counts from slot 0, and only the slots from `first` on can be read."""

    def __init__(self, trimming: Trimming | None = None) -> None:
        """Without `trimming`, no volume is ever full."""
        self._trimming = trimming
        start = trimming.archived if trimming else SlotMark()
        self.first, self.end = start.slot, start
        self._items: list[Item] = []
        self._marks = [start]  # before each of those, and after the last
        self._ends = [start.slot]  # `first`, then of each full volume that is still here
        self._open_items = self._open_bytes = 0

    def __len__(self) -> int:
        return self.end.slot

    def __getitem__(self, slot: int) -> Item:
        if slot < self.first:
            raise IndexError(f"slot {slot} has been trimmed")
        return self._items[self._index(slot)]

    def value(self, slot: int) -> bytes:
        if isinstance(item := self[slot], SlotMark):
            raise IndexError(f"slot {slot} has been compacted")
        return item

    def __iter__(self) -> Iterator[Item]:
        return iter(self._items)

    def _index(self, slot: int) -> int:
        return bisect_right(self._marks, slot, key=_slot_of) - 1

    def mark(self, slot: int) -> SlotMark | None:
        """None for a slot that is trimmed, or not reached yet."""
        if not self.first <= slot < len(self):
            return self.end if slot == len(self) else None
        before, after = self._marks[(index := self._index(slot)) : index + 2]
        return before if before.slot == slot else SlotMark(slot, None, after.run_from)

    def digest(self, slot: int) -> bytes | None:
        """None also inside a gap."""
        return mark.digest if (mark := self.mark(slot)) else None

    def page(self, first: int, max_bytes: int) -> tuple[Item, ...]:
        """From that slot on. Only a single larger value exceeds `max_bytes`."""
        page, size_bytes = list[Item](), 0
        for index in range(self._index(first), len(self._items)):
            size_bytes += size_of(item := self._items[index])
            if page and size_bytes > max_bytes:
                break
            page.append(item)
        return tuple(page)

    def append(self, item: Item) -> None:
        limits = self._trimming
        self.end = self.end.after(item, limits.is_transient if limits else never)
        self._items.append(item)
        self._marks.append(self.end)
        if limits:
            self._open_items += 1
            self._open_bytes += size_of(item)
            if self._open_items >= limits.volume_values or self._open_bytes >= limits.volume_bytes:
                self._ends.append(len(self))
                self._open_items = self._open_bytes = 0

    def full_volumes(self) -> tuple[Volume, ...]:
        if len(self._ends) == 1:
            return ()
        at, marks = list(map(self._index, self._ends)), self._marks
        return tuple(
            Volume(marks[start], marks[end], tuple(self._items[start:end]))
            for start, end in pairwise(at)
        )

    def trim(self, slot: int) -> None:
        """The volumes up to this slot are on disk."""
        count = self._index(slot)
        del self._items[:count], self._marks[:count]
        self.first, self._ends = slot, [end for end in self._ends if end >= slot]


def size_of(item: Item) -> int:
    return len(item) if isinstance(item, bytes) else 3 * DIGEST_BYTES


def _slot_of(mark: SlotMark) -> int:
    return mark.slot
