"""Reads a coordinator's stored events, whether or not the coordinator is running.

Events come folder by folder, the urgent lane first, each in the order stored. Batch headers are
used to skip what cannot match, and so is the wording of the segments that are indexed.
One call does a bounded amount of work, so a page may be short, or even empty, while `more` is true.

A reader passes over damage, and keeps what it saw as `findings`, for the folder's writer to judge.
"""

import re
import threading
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from firstfault.evidence.batch import MAX_UNPACKED_BYTES, Batch, unpack, unseal
from firstfault.evidence.events import Event, Lane
from firstfault.store import wording
from firstfault.store.folder_reader import FolderReader, scan_segment
from firstfault.store.holdings import Holdings
from firstfault.store.logfile import LogRecord, read_marker
from firstfault.store.messages import Findings
from firstfault.store.segments import (
    KIND,
    URGENT_FOLDER,
    decode_group,
    segment_numbers,
    segment_path,
    size_of,
)
from firstfault.store.wholeness import last_repair

# One call's work, in units of about a microsecond.
PAGE_BUDGET = 40_000
BATCH_COST = 2
UNPACK_COST = 4
BYTES_PER_COST = 1000  # of searching unpacked bytes
HOST_BITS = 1 << 14
COUNTING_PATIENCE_S = 0.05

_PLACE = re.compile(
    r"(urgent|bulk-[0-9]{1,3})((?:\.[0-9]{1,12}){4})(?:-([0-9a-f]{8})([0-9a-f]{8})?)?"
)


class BadCursor(ValueError):
    """It is not a cursor that `page` or `end` gave."""


class ForeignCursor(BadCursor):
    """It is a position in files that this disk does not have."""


class Query(Struct, frozen=True, kw_only=True):
    """An empty field matches everything."""

    hosts: tuple[str, ...] = ()
    kinds: tuple[str, ...] = ()
    roles: tuple[str, ...] = ()
    epoch: int | None = None
    lane: Lane | None = None
    text: str = ""  # a part of the line, in any case

    def wants(self, role: str, kind: str) -> bool:
        return (not self.roles or role in self.roles) and (not self.kinds or kind in self.kinds)

    def covers(self, batch: Batch) -> bool:
        """Whether its header allows a match."""
        of_host = not self.hosts or batch.host in self.hosts
        return of_host and self.epoch in (None, batch.epoch) and self.wants_any(batch.kinds)

    def wants_any(self, kinds: dict[str, int]) -> bool:
        if not self.roles and not self.kinds:
            return True
        return any(self.wants(*name.partition("/")[::2]) for name in kinds)


class Page(Struct, frozen=True):
    events: list[Event]
    cursor: str  # where to go on, now or when more has been stored
    more: bool


class _Place(NamedTuple):
    segment: int = 0
    offset: int = 0  # of a record
    batch: int = 0  # in that record
    event: int = 0  # in that batch


@dataclass
class _Summary:
    offset: int = 0  # how far the segment has been counted
    sealed: bool = False  # a newer segment existed, so it has been counted in full
    hosts: int = 0  # as `_host_bits` gives them
    counts: dict[int, dict[str, int]] = field(default_factory=dict)  # epoch -> "role/kind" -> n
    wording: bytes | None = None  # of a sealed segment, once it has been read for that

    def rules_out(self, query: Query, hosts: int) -> bool:
        """Whether nothing before `offset` can match."""
        if hosts and not hosts & self.hosts:
            return True
        if query.text and self.wording and not wording.may_hold(self.wording, query.text):
            return True
        return not any(
            query.epoch in (None, epoch) and query.wants_any(counts.copy())
            for epoch, counts in self.counts.copy().items()
        )


class EvidenceReader:
    def __init__(self, data: Path) -> None:
        self._data = data
        self._summaries: dict[tuple[str, int], _Summary] = {}
        self._counting = threading.Lock()
        self._seen: dict[str, FolderReader] = {}

    @property
    def has_unchecked_holes(self) -> bool:
        return any(seen.has_unchecked_holes for seen in self._seen.copy().values())

    def shows_a_loss(self, lane: Lane | None) -> bool:
        return any(self._folder(folder).shows_a_loss() for folder in self._folders(lane))

    def findings(self, folder: str) -> Findings:
        return self._folder(folder).findings()

    def clear(self, folder: str, findings: Findings) -> None:
        """The folder's writer has lost nothing by these."""
        self._seen[folder].clear(findings)

    def batches(self, lane: Lane | None = None) -> Iterator[Batch]:
        for folder in self._folders(lane):
            for number in segment_numbers(self._data / folder):
                for record in scan_segment(segment_path(self._data / folder, number)).records:
                    yield from decode_group(record.body)

    def holdings(self, lane: Lane) -> Holdings:
        return Holdings.of(self.batches(lane))

    def counts(self, epoch: int | None = None) -> dict[str, int]:
        """Events by "role/kind"."""
        total: Counter[str] = Counter()
        for summary in self._counted():
            by_epoch = summary.counts.copy()
            for counts in by_epoch.values() if epoch is None else [by_epoch.get(epoch, {})]:
                total.update(counts.copy())
        return dict(total)

    def _counted(self) -> list[_Summary]:
        """Reads only what has been stored since the last call.

        While another thread is long at that, as after a start, it gives the counts so far.
        """
        if self._counting.acquire(timeout=COUNTING_PATIENCE_S):
            try:
                self._count_all()
            finally:
                self._counting.release()
        return list(self._summaries.copy().values())

    def unindexed(self) -> dict[Path, int]:
        """The counted segments whose wording is yet to be read, newest first, and their bytes."""
        summaries = self._summaries.copy()
        keys = [key for key, each in summaries.items() if each.sealed and each.wording is None]
        return {
            segment_path(self._data / folder, number): summaries[folder, number].offset
            for folder, number in sorted(keys, key=lambda key: -key[1])
        }

    def add_wording(self, segment: Path, found: bytes) -> None:
        if summary := self._summaries.get((segment.parent.name, int(segment.stem))):
            summary.wording = found if size_of(segment) >= summary.offset else b""

    def end(self) -> str:
        places = {}
        for folder in self._folders(None):
            number = max(segment_numbers(self._data / folder), default=0)
            records = self._records(folder, number, 0)
            places[folder] = _Place(number, records[-1].end if records else 0)
        return self._spell(places)

    def page(self, query: Query, cursor: str = "", limit: int = 1000) -> Page:
        """Raises BadCursor."""
        places, search = self._parse(cursor), _Search(query, limit)
        hosts = _host_bits(query.hosts)
        for folder in self._folders(query.lane):
            place = places.get(folder, _Place())
            for number in segment_numbers(self._data / folder):
                if number < place.segment:
                    continue
                summary = self._summaries.get((folder, number)) or _Summary()
                # The counting thread may be adding to it, and moves the offset last.
                sealed, counted = summary.sealed, summary.offset
                place = max(place, _Place(number))
                if summary.rules_out(query, hosts):
                    place = max(place, _Place(number, counted))
                    if sealed:
                        continue
                for record in self._records(folder, number, place.offset):
                    place = search.read(record, place)
                    if search.done:
                        return Page(search.events, self._spell(places | {folder: place}), True)
            places[folder] = place
        return Page(search.events, self._spell(places), False)

    def covered(self, query: Query) -> Iterator[Batch]:
        """Every batch whose header allows a match, in the order of `page`."""
        hosts = _host_bits(query.hosts)
        for folder in self._folders(query.lane):
            for number in segment_numbers(self._data / folder):
                summary = self._summaries.get((folder, number)) or _Summary()
                sealed, counted = summary.sealed, summary.offset  # see `page`
                start = counted if summary.rules_out(query, hosts) else 0
                if sealed and start:
                    continue
                for record in self._records(folder, number, start):
                    yield from filter(query.covers, decode_group(record.body))

    def tally(self, query: Query) -> tuple[dict[str, Counter[str]], Event | None]:
        """Each host's matching events by "role/kind", and the first of them all.

        It goes by headers, so not by text.
        """
        self._counted()
        found: dict[str, Counter[str]] = defaultdict(Counter)
        first = None
        for batch in self.covered(query):
            found[batch.host].update(batch.kinds)
            first = first or batch
        unwanted = {
            kind for kinds in found.values() for kind in kinds if not query.wants_any({kind: 1})
        }
        for kinds in found.values():
            for kind in unwanted & kinds.keys():
                del kinds[kind]
        events = events_of(first) if first else []
        return dict(found), next((e for e in events if query.wants(e.role, e.kind)), None)

    def _spell(self, places: dict[str, _Place]) -> str:
        """Each place bears its file's mark: another disk has other files of the same names.

        It bears that of the last repair too, since a repair stores lost events anew, at the end.
        """
        parts = []
        for folder, place in places.items():
            if not place.offset:  # the segment may be empty, so go by the last that is not
                numbers = reversed(segment_numbers(self._data / folder))
                ends = (_Place(n, self._size(folder, n)) for n in numbers if n < place.segment)
                place = next((end for end in ends if end.offset), _Place())
            mark = self._mark(folder, place.segment) if place.offset else ""
            marks = f"-{mark}{self._repair(folder)}" if mark else ""
            parts.append(".".join([folder, *map(str, place)]) + marks)
        return "_".join(parts)

    def _parse(self, cursor: str) -> dict[str, _Place]:
        places = {}
        for part in cursor.split("_") if cursor else ():
            if not (match := _PLACE.fullmatch(part)):
                raise BadCursor(f"{cursor[:80]!a} is not a cursor")
            folder, place = match[1], _Place(*map(int, match[2][1:].split(".")))
            was_repaired = match[4] and match[4] != self._repair(folder)
            if was_repaired or (match[3] and not self._has(folder, place, match[3])):
                raise ForeignCursor(
                    "this cursor is from a disk that has since been replaced, restored or repaired"
                )
            places[folder] = place
        return places

    def _has(self, folder: str, place: _Place, mark: str) -> bool:
        is_in_a_record = bool(place.batch or place.event)
        reaches = self._size(folder, place.segment) >= place.offset + is_in_a_record
        if reaches and mark == self._mark(folder, place.segment):
            return True
        # If it has expired, all that is left is newer.
        return place.segment < min(segment_numbers(self._data / folder), default=0)

    def _repair(self, folder: str) -> str:
        return last_repair(self._data / folder)[:4].hex()

    def _mark(self, folder: str, number: int) -> str:
        try:
            return read_marker(segment_path(self._data / folder, number), KIND)[:4].hex()
        except FileNotFoundError:
            return ""

    def _folders(self, lane: Lane | None) -> list[str]:
        bulk = sorted(path.name for path in self._data.glob("bulk-*") if path.name[5:].isdigit())
        return [URGENT_FOLDER] * (lane != "bulk") + bulk * (lane != "urgent")

    def _records(self, folder: str, number: int, offset: int) -> list[LogRecord]:
        return self._folder(folder).read(number, offset)

    def _folder(self, name: str) -> FolderReader:
        return self._seen.get(name) or self._seen.setdefault(name, FolderReader(self._data / name))

    def _count_all(self) -> None:
        expired = set(self._summaries)
        for folder in self._folders(None):
            numbers = segment_numbers(self._data / folder)
            for number in reversed(numbers):
                expired.discard((folder, number))
                summary = self._summaries.setdefault((folder, number), _Summary())
                if not summary.sealed:
                    self._count(folder, number, summary)
                    if number < numbers[-1] and self._size(folder, number) < summary.offset:
                        summary = _Summary()  # a failed write was counted
                        self._count(folder, number, summary)
                        self._summaries[folder, number] = summary
                    summary.sealed = number < numbers[-1]
        for key in expired:
            del self._summaries[key]

    def _size(self, folder: str, number: int) -> int:
        return size_of(segment_path(self._data / folder, number))

    def _count(self, folder: str, number: int, summary: _Summary) -> None:
        for record in self._records(folder, number, summary.offset):
            batches = decode_group(record.body)
            summary.hosts |= _host_bits({batch.host for batch in batches})
            for batch in batches:
                counts = summary.counts.setdefault(batch.epoch, {})
                for kind, count in batch.kinds.items():
                    counts[kind] = counts.get(kind, 0) + count
            summary.offset = record.end


class _Search:
    """One page, as it fills."""

    def __init__(self, query: Query, limit: int) -> None:
        self.events: list[Event] = []
        self._query, self._hosts, self._limit = query, frozenset(query.hosts), max(1, limit)
        self._text = query.text.casefold()
        self._budget = PAGE_BUDGET

    @property
    def done(self) -> bool:
        return len(self.events) >= self._limit or self._budget <= 0

    def read(self, record: LogRecord, place: _Place) -> _Place:
        """Takes events from a record, and returns where it stopped."""
        batches = decode_group(record.body)
        first, skip = (place.batch, place.event) if place.offset == record.start else (0, 0)
        # A record that is larger than the budget must still give a page its share of events.
        self._budget -= min(BATCH_COST * len(batches), PAGE_BUDGET // 2)
        for index in self._of_hosts(batches, first):
            done = skip if index == first else 0
            for position, event in enumerate(self._unpack(batches[index])[done:], done + 1):
                if self._matches(event):
                    self.events.append(event)
                    if len(self.events) >= self._limit:
                        return _Place(place.segment, record.start, index, position)
            if self._budget <= 0:
                return _Place(place.segment, record.start, index + 1)
        return _Place(place.segment, record.end)

    def _of_hosts(self, batches: list[Batch], first: int) -> Iterable[int]:
        indexes, hosts = range(first, len(batches)), self._hosts
        return [index for index in indexes if batches[index].host in hosts] if hosts else indexes

    def _matches(self, event: Event) -> bool:
        return self._query.wants(event.role, event.kind) and self._text in event.text.casefold()

    def _unpack(self, batch: Batch) -> list[Event]:
        query = self._query
        if query.epoch not in (None, batch.epoch) or not query.wants_any(batch.kinds):
            return []
        self._budget -= UNPACK_COST
        if self._text:
            with suppress(ValueError):
                raw = unpack(batch.payload, MAX_UNPACKED_BYTES)
                self._budget -= len(raw) // BYTES_PER_COST
                if self._text not in raw.decode(errors="ignore").casefold():
                    return []
        self._budget -= len(events := events_of(batch))
        return events


def read_wording(segment: Path) -> bytes:
    """Empty for a damaged segment, so that searches open it, and see that."""
    draft, found = wording.WordingDraft(), scan_segment(segment)
    if found.damage != "none" or not found.records:
        return b""
    for record in found.records:
        for batch in decode_group(record.body):
            draft.add("\n".join([event.text for event in events_of(batch)]))
            if draft.too_varied:
                return draft.finish()
    return draft.finish()


def events_of(batch: Batch) -> list[Event]:
    try:
        return unseal(batch)
    except ValueError:
        return []  # bulk is stored unread, so one agent's garbage first shows here


def _host_bits(hosts: Iterable[str]) -> int:
    """A set in 2 KiB. Two that share no bit share no host."""
    bits = bytearray(HOST_BITS // 8)
    for host in hosts:
        byte, bit = divmod(zlib.crc32(host.encode()) % HOST_BITS, 8)
        bits[byte] |= 1 << bit
    return int.from_bytes(bits)
