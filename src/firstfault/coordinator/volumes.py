"""The ledger's earlier values on disk, and what its readers have made of them.

    ledger/NUMBER.log      a volume: the values from that slot on, compressed
    ledger/READER.snapshot what the deciding process, or the API, had made of the values

A volume is only ever replaced whole, by one that begins at the same slot. Compaction puts one in
the place of several, and only then removes the rest. So after a crash a slot may be in two files,
which agree. A damaged volume ends the run of them that counts: all after it is fetched from peers
again, as after any hole in the log.
"""

from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path

import msgspec
import zstandard

from firstfault import records
from firstfault.ledger.chosen import Item, SlotMark, Trimming, Volume, size_of
from firstfault.ledger.snapshot import StateSnapshot
from firstfault.recovery import snapshots
from firstfault.store.disk import REAL_DISK, Disk, make_folder
from firstfault.store.logfile import read_records, scan, write_records

DECIDER, API = READERS = ("decider", "api")
VOLUMES_FOLDER, _VOLUME, _SNAPSHOT = "ledger", "volume", "snapshot"
# The latest so many are never compacted. A day has 43,200 records of checkpoints at most.
KEPT_SLOTS = 1 << 16
_DAMAGE = "damage"
_MARKS_BYTES = 128  # with their record's header


def is_transient(value: bytes) -> bool:
    """The ledger asks this of every value."""
    record = b"Checkpointed" in value[:64] and records.decode(value).record  # its type comes first
    return isinstance(record, records.Checkpointed) and record.is_transient


def trimming_from(archived: SlotMark) -> Trimming:
    return Trimming(archived, is_transient=is_transient)


class Volumes:
    """Any process may read them at any time. Methods block, and raise OSError."""

    def __init__(self, data: Path) -> None:
        self._folder = data / VOLUMES_FOLDER
        self._checked_to = 0
        self._compacting_at = 0  # the volume that may yet take in the next

    def end(self, checked_bytes: float = inf) -> SlotMark:
        """How far they go with none missing or damaged.

        Before the latest `checked_bytes`, only their marks are read, unless damage has been found.
        """
        checked_from = 0 if (self._folder / _DAMAGE).exists() else self._first_of(checked_bytes)
        walked, end_of = [SlotMark()], partial(self._end_of, checked_from)
        while True:
            if end := end_of(walked[-1]):
                walked.append(end)
            elif len(walked) == 1 or end_of(walked[-2]) == walked[-1]:
                return walked[-1]
            else:
                walked.pop()  # compaction has just joined the next to an earlier one

    def _first_of(self, latest_bytes: float) -> int:
        for first in reversed(self._firsts() if latest_bytes < inf else ()):
            if (latest_bytes := latest_bytes - self._path(first).stat().st_size) < 0:
                return first
        return 0

    def note_damage(self, is_damaged: bool) -> None:
        """So that the next start checks them all, and has any repaired."""
        with suppress(OSError):
            (Path.touch if is_damaged else Path.unlink)(self._folder / _DAMAGE)

    def _end_of(self, checked_from: int, start: SlotMark) -> SlotMark | None:
        if start.slot < checked_from and (path := self._path(start.slot)).exists():
            found = [each.body for each in scan(path, _VOLUME, max_bytes=_MARKS_BYTES).records]
        else:
            found = self._records(start.slot)
        return marks[1] if found and (marks := _decode_marks(found[0]))[0] == start else None

    def is_damaged_at(self, end: SlotMark) -> bool:
        """Whether `end` stopped at a damaged volume."""
        return self._path(end.slot).exists() and self.end() == end

    def read(self, slot: int) -> Volume:
        """From that slot to the end of its volume."""
        firsts = self._firsts()
        firsts = firsts[: bisect_right(firsts, slot)] or [0]
        for first in reversed(firsts):
            if (found := self._records(first)) and slot < _decode_marks(found[0])[1].slot:
                return _volume(found).since(slot, is_transient)
            if not found and self._path(first).exists():
                break
        path = self._path(firsts[-1])
        raise OSError(f"{path} is damaged; a restart of this coordinator repairs it from its peers")

    def values(self, first: int, end: int) -> Iterator[Item]:
        """A gap may reach past `end`."""
        while first < end:
            for item in self.read(first).values:
                if first < end:
                    yield item
                first = item.slot if isinstance(item, SlotMark) else first + 1

    def write(self, volume: Volume, disk: Disk = REAL_DISK) -> None:
        make_folder(self._folder)
        marks = msgspec.msgpack.encode((volume.start, volume.end))
        values = zstandard.compress(msgspec.msgpack.encode(volume.values))
        write_records(self._path(volume.start.slot), _VOLUME, [marks, values], disk)
        self._remove_those_within(volume)

    def check_one(self, archived: int) -> bool:
        """Reads the next that has not been read yet. Returns whether there was one."""
        if has_more := self._checked_to < archived:
            self._checked_to = self.read(self._checked_to).end.slot
        return has_more

    def compact_one(self, archived: int, disk: Disk = REAL_DISK) -> bool:
        """Does a little of what is due, for the process that writes. Returns whether any was."""
        limit = archived - KEPT_SLOTS
        if self._compacting_at >= limit or (own := self.read(self._compacting_at)).end.slot > limit:
            return False
        self._remove_those_within(own)
        joined = own.compacted(is_transient)
        if joined == own:
            if own.end.slot >= limit or (later := self.read(own.end.slot)).end.slot > limit:
                return False
            joined, limits = own.then(later).compacted(is_transient), Trimming()
            is_full = sum(map(size_of, joined.values)) > limits.volume_bytes
            if is_full or len(joined.values) > limits.volume_values:
                self._compacting_at = own.end.slot
                return True
        self.write(joined, disk)
        return True

    def _remove_those_within(self, volume: Volume) -> None:
        for first in self._firsts():
            if volume.start.slot < first < volume.end.slot:
                self._path(first).unlink()

    def snapshot(self, reader: str) -> StateSnapshot | None:
        """None unless there is a sound one, of this release's format."""
        try:
            (body,) = read_records(self._folder / f"{reader}.{_SNAPSHOT}", _SNAPSHOT)
            found = msgspec.msgpack.decode(body, type=StateSnapshot)
        except (OSError, ValueError, msgspec.DecodeError):
            return None
        return found if found.format == snapshots.FORMAT else None

    def save(self, reader: str, snapshot: StateSnapshot) -> None:
        make_folder(self._folder)
        path = self._folder / f"{reader}.{_SNAPSHOT}"
        write_records(path, _SNAPSHOT, [msgspec.msgpack.encode(snapshot)])

    def _firsts(self) -> list[int]:
        return sorted(int(path.stem) for path in self._folder.glob("[0-9]" * 12 + ".log"))

    def _records(self, first: int) -> list[bytes]:
        """Its marks and its values, or nothing if it is damaged or gone."""
        try:
            found = read_records(self._path(first), _VOLUME)
        except FileNotFoundError:
            return []
        return found if len(found) == 2 else []

    def _path(self, first: int) -> Path:
        return self._folder / f"{first:012}.log"


def _volume(found: list[bytes]) -> Volume:
    return Volume(*_decode_marks(found[0]), _decode_values(zstandard.decompress(found[1])))


_decode_marks = msgspec.msgpack.Decoder(tuple[SlotMark, SlotMark]).decode
_decode_values = msgspec.msgpack.Decoder(tuple[Item, ...]).decode
