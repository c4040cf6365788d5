"""Puts a file's rows in the order in which they were logged. They need not fit in memory."""

import heapq
import re
import tempfile
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import date
from itertools import chain, islice
from operator import itemgetter
from typing import IO, TypeVar

import msgspec

from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.stamps import DAY_S, YEAR_S

ORDER_WITHIN_ROWS = 20_000
MIN_STEPS_BACK, ENOUGH_STEPS = 2, 50  # one may be a clock's, or another host's
ROWS_PER_PIECE = 200
ROWS_PER_RUN = 50_000

_HOST = re.compile(r"\[host/([^\]]*)\] ")
_AS_A_SPREADSHEET = re.compile(
    r"(\d\d?)[./-](\d\d?)[./-](?:20)?(\d\d),?\s+(\d\d?):(\d\d)(?::(\d\d(?:[.,]\d+)?))?\s*([AP]M)?",
    re.IGNORECASE,
)

_T = TypeVar("_T")
# Its line in the file, its text, and its time as the collector wrote it.
Row = tuple[int, str, str]
_Keyed = tuple[float, int, int, str]  # its time, its place among equals, its line and its text


class Unreadable(OSError):
    """The rest of a file cannot be made out."""


def of_plain(rows: Iterator[Row]) -> Iterator[tuple[int, str]]:
    """A log is in order, or else backwards, as from `journalctl -r`. Its clocks may have jumped."""
    head, clock, trend = [], _Clock(), _Trend()
    for row in islice(rows, ORDER_WITHIN_ROWS):
        head.append(row)
        trend.see(clock.read(row[2]))
        if abs(trend.back - trend.on) >= ENOUGH_STEPS:
            break
    if not trend.is_backwards:
        return map(itemgetter(0, 1), chain(head, rows))
    return _sorted((0.0, -at, x[0], x[1]) for at, x in enumerate(chain(head, rows)))


def of_export(rows: Iterator[Row]) -> Iterator[tuple[int, str]]:
    """By their times. Rows of one time, or of none, go the way that the whole file does."""
    head, rest = head_of(rows, ORDER_WITHIN_ROWS)
    clock, trend, by_messages, unread = _Clock(), _Trend(), _Trend(), ""
    for _, text, written in head:
        trend.see(at_s := clock.read(written))
        if at_s is None and _HOST.match(text):
            unread = unread or written
    if not trend.has_moved:
        messages = _Clock()
        for _, text, _ in head:
            host = _HOST.search(text)
            by_messages.see(messages.read(text[host.end() if host else 0 :]), host and host[1])
        if unread and not (clock.has_read or by_messages.has_moved):
            raise Unreadable(
                f"its rows cannot be put in order by a time such as {unread[:40]!r}: "
                "export the times as ISO 8601"
            )
    way = -1 if trend.back > trend.on or by_messages.is_backwards else 1

    def keyed() -> Iterator[_Keyed]:
        last_s = 0.0
        for at, (number, text, written) in enumerate(chain(head, rest)):
            last_s = last_s if (at_s := clock.read(written)) is None else at_s
            yield last_s, way * at, number, text

    return _sorted(keyed())


def head_of(items: Iterator[_T], count: int) -> tuple[list[_T], Iterator[_T]]:
    """Its first items, and the rest. Damage among them is raised only once they have been read."""

    def raising(error: Exception) -> Iterator[_T]:
        yield from ()
        raise error

    head: list[_T] = []
    try:
        head.extend(islice(items, count))
    except (OSError, EOFError, zlib.error) as error:
        return head, raising(error)
    return head, items


class _Clock:
    """Seconds since the first time that it read. Of two ways to read a date, the nearer counts."""

    def __init__(self) -> None:
        self._first: dict[str, float] = {}

    @property
    def has_read(self) -> bool:
        return bool(self._first)

    def read(self, written: str) -> float | None:
        if not (readings := _readings(written)):
            return None
        first = self._first = self._first or readings
        if "in full" in first and "in full" in readings:
            return readings["in full"] - first["in full"]
        gaps = [at_s - first[way] for way, at_s in readings.items() if way in first]
        if "no year" in readings:
            gaps = [(gap + YEAR_S / 2) % YEAR_S - YEAR_S / 2 for gap in gaps]
        return min(gaps, key=abs, default=None)


def _readings(written: str) -> dict[str, float]:
    if (found := _AS_A_SPREADSHEET.match(written)) is None:
        return _as_stamped(written)
    one, other, year, hour, minute = map(int, found.groups()[:5])
    if found[7]:
        hour = hour % 12 + 12 * (found[7].upper() == "PM")
    of_the_day_s = 3600 * hour + 60 * minute + float((found[6] or "0").replace(",", "."))
    readings = {}
    for way, (month, day) in {"month first": (one, other), "day first": (other, one)}.items():
        with suppress(ValueError):
            readings[way] = date(2000 + year, month, day).toordinal() * DAY_S + of_the_day_s
    return readings


def _as_stamped(written: str) -> dict[str, float]:
    if (stamp := stamps.wall(written)) is None:
        return {}
    readings = {"no year": stamp.second - stamp.zone_s}
    with suppress(ValueError):
        day = date.fromisoformat(written[: len("2026-05-04")]).toordinal()
        readings["in full"] = day * DAY_S + stamp.second % DAY_S - stamp.zone_s
    return readings


class _Trend:
    """How often time went on from one row to the next of the same host, and how often back."""

    def __init__(self) -> None:
        self.on = self.back = 0
        self._last: dict[object, float] = {}

    def see(self, at_s: float | None, host: object = None) -> None:
        if at_s is not None:
            last_s, self._last[host] = self._last.get(host, at_s), at_s
            self.on, self.back = self.on + (at_s > last_s), self.back + (at_s < last_s)

    @property
    def has_moved(self) -> bool:
        return bool(self.on or self.back)

    @property
    def is_backwards(self) -> bool:
        return self.back >= MIN_STEPS_BACK * (self.on + 1)


def _sorted(rows: Iterator[_Keyed]) -> Iterator[tuple[int, str]]:
    """By way of sorted runs in a temporary file. Damage is raised after the rows before it."""
    with tempfile.TemporaryFile() as spool:
        runs = []
        while True:
            run, rows = head_of(rows, ROWS_PER_RUN)
            run.sort()
            if len(run) < ROWS_PER_RUN:
                break
            runs.append(_spooled(run, spool))
        yield from map(itemgetter(2, 3), heapq.merge(*runs, run))
    next(rows, None)


def _spooled(run: list[_Keyed], spool: IO[bytes]) -> Iterable[_Keyed]:
    pieces = [
        (spool.tell(), spool.write(msgspec.msgpack.encode(run[at : at + ROWS_PER_PIECE])))
        for at in range(0, len(run), ROWS_PER_PIECE)
    ]

    def read_back() -> Iterator[_Keyed]:
        for start, size in pieces:
            spool.seek(start)
            yield from msgspec.msgpack.decode(spool.read(size), type=list[_Keyed])

    return read_back()
