"""Undoes what a collector did to a whole file. Its first line says which, by wrappers.toml.

Each line stays one line, so the numbers that a verdict cites are the file's own.
"""

import csv
import re
import tempfile
import tomllib
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta
from importlib.resources import files
from itertools import chain, islice
from operator import itemgetter

import msgspec

from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.stamps import Stamp

ORDER_WITHIN_ROWS = 20_000
MIN_STEPS_BACK, ENOUGH_STEPS_BACK = 2, 50  # one may be a clock's, or another host's
LINES_PER_PIECE = 1000

_DATA = tomllib.loads((files("firstfault.analyze.read") / "wrappers.toml").read_text("utf-8"))
_HEADINGS = [re.compile(each, re.ASCII) for each in _DATA["headings"]]
_RULE = re.compile(_DATA["rule"])
_UNDER_A_RULE = re.compile(_DATA["under_a_rule"], re.ASCII)
_HEADER = re.compile(_DATA["header"])
_STAMPED = re.compile(_DATA["stamped"], re.ASCII)
_JOURNALS_HEAD = re.compile(_DATA["journals_head"])
_FULL_DATE = re.compile(_DATA["journals_full_date"], re.ASCII)
_LEVEL = re.compile(_DATA["levels"], re.IGNORECASE)
_YEAR = re.compile(r"(?<![\d.+-])20\d\d")
_EPOCH = re.compile(r"\d{10,19}(?:\.\d{1,9})?", re.ASCII)
_ISO = re.compile(r"\d{4}-\d\d-\d\dT[\d:.]+Z", re.ASCII)
_A_LEAP_YEAR = datetime(2000, 1, 1, tzinfo=UTC)
_YEAR_AFTER_THE_DAY = re.compile(r", \d{4},? (?:@ )?")
_decode_row = msgspec.json.Decoder(dict[str, object]).decode


_Row = tuple[str, str]  # a line, and its time as the collector wrote it


def unwrapped(lines: Iterator[str]) -> tuple[Iterator[str], bool]:
    """The lines, oldest first, and whether the file has them the other way round."""
    if (first := next(lines, None)) is None:
        return lines, False
    lines = chain((first,), lines)
    if first.startswith("{"):
        return _oldest_first(map(_from_json, lines))
    if (header := _HEADER.fullmatch(first)) and _holds_messages(header):
        return _oldest_first(_from_csv(lines, header["between"]))
    if _STAMPED.match(first) or _FULL_DATE.match(first) or _JOURNALS_HEAD.match(first):
        return _oldest_first(map(_from_plain, lines))
    if _RULE.fullmatch(first):
        return _ruled_sections(lines), False
    if heading := next((each for each in _HEADINGS if each.fullmatch(first)), None):
        return (_section(found) if (found := heading.fullmatch(x)) else x for x in lines), False
    return lines, False


def has_rows(head: bytes) -> bool:
    """Whether a file begins with a log's line as a row of JSON, or with several rows."""
    first, _, rest = head.decode("utf-8-sig", "replace").partition("\n")
    try:
        return bool(_message(_decode_row(first))) or rest.startswith("{")
    except (msgspec.DecodeError, RecursionError):
        return False


def _oldest_first(rows: Iterator[_Row]) -> tuple[Iterator[str], bool]:
    """Log services put the latest row first. Rows that are sorted by time never go both ways."""
    head: list[_Row] = []
    before, back = None, 0
    for row in islice(rows, ORDER_WITHIN_ROWS):
        head.append(row)
        if (now := _time(row[1])) is None:
            continue
        apart_s, before = now.since(before) if before else 0.0, now
        back = 0 if apart_s > 0 else back + (apart_s < 0)
        if apart_s > 0 or back == ENOUGH_STEPS_BACK:
            break
    lines = map(itemgetter(0), chain(head, rows))
    return (_backwards(lines), True) if back >= MIN_STEPS_BACK else (lines, False)


def _time(written: str) -> Stamp | None:
    return stamps.wall(_YEAR_AFTER_THE_DAY.sub(" ", written, count=1))


def _as_iso(written: str) -> str:
    """A row's time in the one form that may come before a label; "" if it is none."""
    if _ISO.fullmatch(written):
        return written
    if _EPOCH.fullmatch(written):  # in seconds, or any thousandth of them
        seconds = float(f"{written[:10]}.{written[10:].replace('.', '')}")
        return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S.%f}Z"
    if (stamp := _time(written)) is None:
        return ""
    moment = _A_LEAP_YEAR + timedelta(days=-1, seconds=stamp.second)
    year = found[0] if (found := _YEAR.search(written)) else "0000"
    hours, minutes = divmod(abs(stamp.zone_s) // 60, 60)
    zone = f"{'-' if stamp.zone_s < 0 else '+'}{hours:02}:{minutes:02}" if stamp.zone_s else "Z"
    zone = zone if stamps.names_a_zone(written) else stamps.UNKNOWN_ZONE
    return f"{year}-{moment:%m-%dT%H:%M:%S.%f}{zone}"


def _backwards(lines: Iterator[str]) -> Iterator[str]:
    """By way of a temporary file, since the lines need not fit in memory."""
    with tempfile.TemporaryFile() as spool:
        pieces = []
        while piece := list(islice(lines, LINES_PER_PIECE)):
            pieces.append((spool.tell(), spool.write(msgspec.msgpack.encode(piece))))
        for start, size in reversed(pieces):
            spool.seek(start)
            yield from reversed(msgspec.msgpack.decode(spool.read(size)))


def _section(heading: re.Match[str]) -> str:
    """As `tail` heads a file. A section of several hosts is nobody's."""
    host = "" if "[" in heading["host"] or "," in heading["host"] else heading["host"]
    return f"==> {host if host[:1].isdigit() else host.partition('.')[0]}/log <=="


def _ruled_sections(lines: Iterator[str]) -> Iterator[str]:
    """A name is a heading only between two rules."""
    before, held = "", next(lines)
    for line in lines:
        between = _RULE.fullmatch(before) and _RULE.fullmatch(line)
        found = _UNDER_A_RULE.fullmatch(held) if between else None
        yield _section(found) if found else held
        before, held = held, line
    yield held


def _from_plain(line: str) -> _Row:
    if full := _FULL_DATE.match(line):
        zone = "+0000" if full["zone"] == "UTC" else ""
        line = f"{full['day']}T{full['time']}{zone}{line[full.end() :]}"
    return line, line if _STAMPED.match(line) else ""


def _from_json(line: str) -> _Row:
    try:
        message, time = _from_row(_decode_row(line))
    except (msgspec.DecodeError, RecursionError):
        return line, ""
    return message or line, time


def _holds_messages(header: re.Match[str]) -> bool:
    return not set(_cells(header[0].lower(), header["between"])).isdisjoint(_DATA["message"])


def _from_csv(lines: Iterator[str], between: str) -> Iterator[_Row]:
    names = _cells(next(lines).lower(), between)
    yield "", ""
    for line in lines:
        cells = _cells(line, between)
        is_whole = len(cells) == len(names)
        yield _from_row(dict(zip(names, cells, strict=True))) if is_whole else (line, "")


def _cells(line: str, between: str) -> list[str]:
    try:
        return next(csv.reader((line,), delimiter=between), [])
    except csv.Error:
        return []


def _from_row(row: Mapping[str, object]) -> _Row:
    """The message, after its host and its time if the row gives them."""
    message, host = _message(row), _first(row, _DATA["host"])
    stamp = f"{time} " if (time := _as_iso(_first(row, _DATA["time"]))) else ""
    line = f"{stamp}[host/{host}] {message}" if host else stamp + message
    return line if message else "", time


def _message(row: Mapping[str, object]) -> str:
    if message := _first(row, _DATA["message"]):
        return message
    has_a_level = _LEVEL.fullmatch(_first(row, _DATA["level"]))
    is_all_it_says = has_a_level and row.keys().isdisjoint(_DATA["other_message"])
    return _first(row, _DATA["message_or_data"]) if is_all_it_says else ""


def _first(row: Mapping[str, object], paths: list[str]) -> str:
    for path in paths:
        value: object = row
        for key in path.split("."):
            value = value.get(key) if isinstance(value, dict) else None
        if isinstance(value, str) or (isinstance(value, int | float) and path in _DATA["time"]):
            return str(value)
    return ""
