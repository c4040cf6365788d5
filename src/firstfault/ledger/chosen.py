"""The values that have been decided. The earlier ones leave memory, a *volume* at a time.

Each slot has a digest of all the values before it, by which two histories are told apart. Where a
volume ends depends on the values alone, so every member writes the same volumes.
"""

from collections.abc import Callable, Iterator

from msgspec import Struct

from firstfault.ledger.digests import chained, decided_bytes

Archived = Callable[[int, int], Iterator[bytes]]  # the values from one slot up to another


class SlotMark(Struct, frozen=True, array_like=True):
    """A point in a history."""

    slot: int = 0
    digest: bytes = b""


class Volume(Struct, frozen=True):
    start: SlotMark
    end: SlotMark
    values: tuple[bytes, ...]

    def since(self, slot: int) -> "Volume":
        digest, skipped = self.start.digest, slot - self.start.slot
        for value in self.values[:skipped]:
            digest = chained(digest, value)
        return Volume(SlotMark(slot, digest), self.end, self.values[skipped:])

    def mapped(self, thinned: Callable[[bytes, bytes], bytes]) -> "Volume":
        """`thinned` is given each value after the digest before it. Raises ValueError."""
        digest, values = self.start.digest, []
        for value in self.values:
            values.append(thinned(digest, value))
            digest = chained(digest, values[-1])
        if digest != self.end.digest:
            raise ValueError(f"the values from slot {self.start.slot} on would be another history")
        return Volume(self.start, self.end, tuple(values))


class Trimming(Struct, frozen=True):
    """Where the volumes on disk end, and when a further one is full."""

    archived: SlotMark = SlotMark()
    volume_values: int = 2048  # a start replays about one volume, and 2,048 take 50 ms
    volume_bytes: int = 4 << 20


class ChosenValues:
    """`len` counts from slot 0, and only the slots from `first` on can be read."""

    def __init__(self, trimming: Trimming | None = None) -> None:
        """Without `trimming`, no volume is ever full."""
        self._trimming = trimming
        start = trimming.archived if trimming else SlotMark()
        self.first = start.slot
        self._values: list[bytes] = []
        self._digests = [start.digest]
        self._ends = [start.slot]  # `first`, then of each full volume that is still here
        self._open_bytes = 0

    def __len__(self) -> int:
        return self.first + len(self._values)

    def __getitem__(self, slot: int) -> bytes:
        if slot < self.first:
            raise IndexError(f"slot {slot} has been trimmed")
        return self._values[slot - self.first]

    def __iter__(self) -> Iterator[bytes]:
        return iter(self._values)

    def digest(self, slot: int) -> bytes | None:
        """None for a slot that is trimmed, or not reached yet."""
        return self._digests[slot - self.first] if self.first <= slot <= len(self) else None

    def page(self, first: int, max_bytes: int) -> tuple[bytes, ...]:
        """Values from that slot on. Only a single larger one exceeds `max_bytes`."""
        page, size_bytes = list[bytes](), 0
        for slot in range(first, len(self)):
            size_bytes += len(value := self[slot])
            if page and size_bytes > max_bytes:
                break
            page.append(value)
        return tuple(page)

    def append(self, value: bytes) -> None:
        self._values.append(value)
        self._digests.append(chained(self._digests[-1], value))
        if limits := self._trimming:
            self._open_bytes += decided_bytes(value)
            held = len(self) - self._ends[-1]
            if held >= limits.volume_values or self._open_bytes >= limits.volume_bytes:
                self._ends.append(len(self))
                self._open_bytes = 0

    def full_volumes(self) -> tuple[Volume, ...]:
        if len(self._ends) == 1:
            return ()
        at = [end - self.first for end in self._ends]
        marks = [SlotMark(self.first + index, self._digests[index]) for index in at]
        return tuple(
            Volume(marks[each], marks[each + 1], tuple(self._values[at[each] : at[each + 1]]))
            for each in range(len(at) - 1)
        )

    def trim(self, slot: int) -> None:
        """The volumes up to this slot are on disk."""
        del self._values[: slot - self.first], self._digests[: slot - self.first]
        self.first, self._ends = slot, [end for end in self._ends if end >= slot]
