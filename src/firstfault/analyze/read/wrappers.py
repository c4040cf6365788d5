"""Undoes what a collector did to a whole file. Its first lines say which, by wrappers.toml."""

import csv
import json
import re
import tomllib
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from importlib.resources import files
from itertools import chain, islice

import msgspec

from firstfault.analyze.read import order
from firstfault.analyze.read.order import Row, Unreadable
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.stamps import Stamp

MAX_LINES_ABOVE = 100  # a title, a query and its settings may come before an export's rows
HEAD_LINES = 200
FIRST_OBJECTS = 30
MAX_LINES_OF_A_ROW = 2000
MAX_ROW_CHARS = 1 << 20
MAX_BROKEN_OBJECTS = 1000

_DATA = tomllib.loads((files("firstfault.analyze.read") / "wrappers.toml").read_text("utf-8"))
_HEADINGS = [re.compile(each, re.ASCII) for each in _DATA["headings"]]
_RULE = re.compile(_DATA["rule"])
_UNDER_A_RULE = re.compile(_DATA["under_a_rule"], re.ASCII)
_STAMPED = re.compile(_DATA["stamped"], re.ASCII)
_JOURNALS_HEAD = re.compile(_DATA["journals_head"])
_FULL_DATE = re.compile(_DATA["journals_full_date"], re.ASCII)
_LEVEL = re.compile(_DATA["levels"], re.IGNORECASE)
_MESSAGE_COLUMNS, _HOST_COLUMNS, _TIME_COLUMNS = (
    frozenset(map(str.lower, _DATA[name])) for name in ("message", "host", "time")
)
_LOOSE_COLUMNS = frozenset((*_DATA["message_or_data"], *_DATA["other_message"]))
_PLACING_COLUMNS = _HOST_COLUMNS | _TIME_COLUMNS
_KNOWN_COLUMNS = _MESSAGE_COLUMNS | _PLACING_COLUMNS
_YEAR = re.compile(r"(?<![\d.+-])20\d\d")
_EPOCH = re.compile(r"\d{10,19}(?:\.\d{1,9})?", re.ASCII)
_ISO = re.compile(r"\d{4}-\d\d-\d\dT[\d:.]+Z", re.ASCII)
_A_LEAP_YEAR = datetime(2000, 1, 1, tzinfo=UTC)
_YEAR_AFTER_THE_DAY = re.compile(r", \d{4},? (?:@ )?")
_ZONE_OF_A_COLUMN = re.compile(r" ?[(\[][\w /:+-]{1,40}[)\]]\s*$")
_ONLY_A_TIME = re.compile(r"\d\d?:\d\d[\d:.,]*")
_MAY_OPEN_ROWS = re.compile(r"""\s*\{|\[\s*(?:\{|$)|[\w@#."'() ,;\t|/-]{3,2000}$""")
_OPENS_JSON = re.compile(r'\s*(?:\[\s*)?\{\s*"')
_OPENS_AN_OBJECT = re.compile(r'\{\s*"')
_BETWEEN_OBJECTS = re.compile(r'\s*(?:["\[\]{},]|```|$)')
_NO_ROW = re.compile(r"[\s,;|:-]*$|```|#|//")
_decode_object = json.JSONDecoder(strict=False).raw_decode
_decode_row = msgspec.json.Decoder(dict[str, object]).decode


class Unwrapped:
    """A file's lines, oldest first. What cannot be read as a row is passed on as it is."""

    def __init__(self, written: Iterator[str]) -> None:
        self._written = written
        self._numbers = array("L")  # of each line in the file, if it is made of rows
        self._unread = self._first_unread = 0
        self._lacks_messages = False

    def __iter__(self) -> Iterator[str]:
        head, rest = order.head_of(self._written, HEAD_LINES)
        lines, first = chain(head, rest), head[0] if head else ""
        if _STAMPED.match(first) or _FULL_DATE.match(first) or _JOURNALS_HEAD.match(first):
            plain = self._in_order(order.of_plain, (_from_plain(*x) for x in enumerate(lines, 1)))
        elif _RULE.fullmatch(first):
            plain = _ruled_sections(lines)
        elif heading := next((each for each in _HEADINGS if each.fullmatch(first)), None):
            plain = (_section(found) if (found := heading.fullmatch(x)) else x for x in lines)
        else:
            plain = lines
        rows = self._rows(head, enumerate(lines, 1))
        return self._in_order(order.of_export, rows) if rows else plain

    def number(self, line: int) -> int:
        """In the file, of the line that came so many-th."""
        return self._numbers[line - 1] if 0 < line <= len(self._numbers) else line

    @property
    def remark(self) -> str:
        """What was taken for plain text, and so has lost the host that its row may name."""
        if self._lacks_messages:
            keys = "name its columns timestamp, host and message"
            return f"looks like an export, but has no known message, and is read as text: {keys}"
        if self._unread:
            some = f"{self._unread:,} lines, from" if self._unread > 1 else "one,"
            return f"has lines that are no rows, read as text: {some} line {self._first_unread:,}"
        return ""

    def _rows(self, head: Sequence[str], lines: Iterator[tuple[int, str]]) -> Iterator[Row] | None:
        rows: Iterator[Row]
        for at, line in enumerate(head[: MAX_LINES_ABOVE + 1]):
            if at and not _MAY_OPEN_ROWS.match(line):
                continue
            if _are_rows_of_json(head[at:], is_first=not at):
                rows = (self._from_json(*each) for each in lines)
            elif _is_a_document(head[at:]):
                rows = self._from_document(lines, at + 1)
            elif (between := _delimiter(line, head[at + 1 :], is_first=not at)) and _holds_messages(
                names := _names(line, between)
            ):
                rows = self._from_csv(lines, names, between)
            else:
                keys = [names] if between else _first_objects(head[at:])
                self._lacks_messages |= any(map(_names_hosts_and_times, keys))
                continue
            self._lacks_messages = False
            return chain(((number, x, "") for number, x in islice(lines, at)), rows)
        if head and head[0].startswith("{"):  # the rows may begin further down
            return ((n, *_from_row(_object(line) or {}, line)) for n, line in lines)
        return None

    def _in_order(
        self, ordered: Callable[[Iterator[Row]], Iterator[tuple[int, str]]], rows: Iterator[Row]
    ) -> Iterator[str]:
        for number, text in ordered(rows):
            for line in text.removesuffix("\n").split("\n"):
                self._numbers.append(number)
                yield line

    def _as_text(self, number: int, line: str) -> Row:
        if not _NO_ROW.match(line):
            self._unread, self._first_unread = self._unread + 1, self._first_unread or number
        return number, line, ""

    def _from_json(self, number: int, line: str) -> Row:
        row = _object(line)
        return self._as_text(number, line) if row is None else (number, *_from_row(row, line))

    def _from_csv(
        self, lines: Iterator[tuple[int, str]], names: list[str], between: str
    ) -> Iterator[Row]:
        next(lines)
        for number, line in lines:
            held, quotes = [line], line.count('"')
            is_open = quotes % 2 and _opens_a_cell(line, between)
            while is_open and len(held) < MAX_LINES_OF_A_ROW and (more := next(lines, None)):
                held.append(more[1])
                is_open = more[1].count('"') % 2 == 0
            if not is_open and (row := _as_row(names, "".join(held), between)):
                yield number, *_from_row(row, "")
                continue
            for at, each in enumerate(held, number):  # a stray quote must not take the next rows
                row = _as_row(names, each, between) if at > number else None
                yield (at, *_from_row(row, "")) if row else self._as_text(at, each)

    def _from_document(self, lines: Iterator[tuple[int, str]], number: int) -> Iterator[Row]:
        """The objects that hold a message, however they are nested. It keeps few in memory."""
        text, at, broken, is_whole = "", 0, 0, False
        while not (is_whole and at == len(text)):
            if not is_whole and len(text) - at < MAX_ROW_CHARS:
                pieces, size = [text[at:]], len(text) - at
                while size < 2 * MAX_ROW_CHARS and (more := next(lines, None)):
                    pieces.append(more[1])
                    size += len(more[1])
                text, at, is_whole = "".join(pieces), 0, size < 2 * MAX_ROW_CHARS
            found = _OPENS_AN_OBJECT.search(text, at)
            start = found.start() if found else len(text)
            for offset, line in enumerate(text[at:start].split("\n")):
                if (offset or not at) and not _BETWEEN_OBJECTS.match(line):
                    yield self._as_text(number + offset, line)
            number, at = number + text.count("\n", at, start), start
            if not found or (not is_whole and len(text) - at < MAX_ROW_CHARS):
                continue
            try:
                row, end = _decode_object(text, start)
            except RecursionError as error:
                raise Unreadable("its JSON is nested too deeply") from error
            except ValueError as error:
                row, broken = {}, broken + 1
                if broken > MAX_BROKEN_OBJECTS:
                    raise Unreadable(f"it has over {MAX_BROKEN_OBJECTS:,} broken rows") from error
                if is_whole or getattr(error, "pos", 0) < start + MAX_ROW_CHARS // 2:
                    yield self._as_text(number, text[start : start + 4096].partition("\n")[0])
            if _message(row):
                yield number, *_from_row(row, "")
                number, at = number + text.count("\n", start, end), end
            else:
                at = start + 1


def has_rows(head: bytes) -> bool:
    """Whether a file begins as a log in JSON does, or with several rows."""
    lines = head.decode("utf-8-sig", "replace").splitlines(keepends=True)[:HEAD_LINES]
    if lines and _object(lines[0]) is not None and "".join(lines[1:2]).startswith("{"):
        return True
    starts = (lines[at:] for at in range(min(len(lines), MAX_LINES_ABOVE + 1)))
    return any(
        _are_rows_of_json(x, is_first=len(x) == len(lines)) or _is_a_document(x) for x in starts
    )


def message_or_data(line: str) -> str:
    return _first(_object(line) or {}, _DATA["message_or_data"])


def _object(line: str) -> dict[str, object] | None:
    try:
        return _decode_row(line.rstrip().removesuffix(","))
    except (msgspec.DecodeError, RecursionError):
        return None


def _are_most(fits: Sequence[object]) -> bool:
    """Below other lines, it takes that to tell an export from something that a script printed."""
    return 2 * sum(map(bool, fits)) > len(fits)


def _are_rows_of_json(lines: Sequence[str], is_first: bool) -> bool:
    if not (lines[0].lstrip().startswith("{") and _message(_object(lines[0]) or {})):
        return False
    rows = [_object(line) for line in lines if not _NO_ROW.match(line)]
    return is_first or _are_most([row and _is_placed(row) for row in rows])


def _is_a_document(lines: Sequence[str]) -> bool:
    return any(_message(row) and _is_placed(row) for row in _first_objects(lines))


def _first_objects(lines: Sequence[str]) -> Iterator[dict[str, object]]:
    """Of the JSON that begins here, if any does. A very long line comes in pieces."""
    if not lines[0].startswith(("[", "{")) or not _OPENS_JSON.match("".join(lines[:4])):
        return
    text = "".join(lines)[:MAX_ROW_CHARS]
    is_json = _are_most(list(map(_BETWEEN_OBJECTS.match, text.split("\n"))))
    for found in islice(_OPENS_AN_OBJECT.finditer(text), FIRST_OBJECTS * is_json):
        with suppress(ValueError, RecursionError):
            yield _decode_object(text, found.start())[0]


def _is_placed(row: Mapping[str, object]) -> bool:
    return bool(_first(row, _DATA["host"]) or _first(row, _DATA["time"]))


def _delimiter(line: str, below: Sequence[str], is_first: bool) -> str:
    """That of the table whose header this is, if it is one."""
    for between in ",;\t|" if len(line) < MAX_LINES_OF_A_ROW else "":
        if between not in line or _KNOWN_COLUMNS.isdisjoint(names := _names(line, between)):
            continue
        rows = [_as_row(names, x, between) for x in below if between in x and not _NO_ROW.match(x)]
        if is_first or (_are_most(rows) and not _PLACING_COLUMNS.isdisjoint(names)):
            return between
    return ""


def _names(header: str, between: str) -> list[str]:
    return [_as_key(cell) for cell in _cells(header, between)]


def _as_key(name: str) -> str:
    return "_".join(_ZONE_OF_A_COLUMN.sub("", name).lower().split())


def _holds_messages(names: Sequence[str]) -> bool:
    """No sample of data has a column of hosts."""
    has_hosts = not _HOST_COLUMNS.isdisjoint(names)
    return any(x in _MESSAGE_COLUMNS or (has_hosts and x in _LOOSE_COLUMNS) for x in names)


def _names_hosts_and_times(keys: Iterable[str]) -> bool:
    names = set(map(_as_key, keys))
    return not (names.isdisjoint(_HOST_COLUMNS) or names.isdisjoint(_TIME_COLUMNS))


def _opens_a_cell(line: str, between: str) -> bool:
    return line.startswith('"') or f'{between}"' in line or f'{between} "' in line


def _as_row(names: Sequence[str], text: str, between: str) -> dict[str, object] | None:
    """An unquoted last cell may hold the delimiter, and a spreadsheet may add empty ones."""
    cells, last = _cells(text, between), max(at for at, name in enumerate(names) if name)
    if len(cells) <= last:
        return None
    if any(cells[len(names) :]):
        if names[last] not in _MESSAGE_COLUMNS:
            return None
        cells[last] = text.rstrip("\n").split(between, last)[last]
    pairs = zip(names, cells, strict=False)
    return {name: x if name in _MESSAGE_COLUMNS else x.strip() for name, x in pairs}


def _cells(line: str, between: str) -> list[str]:
    try:
        is_spaced = f'{between} "' in line.partition(f'{between}"')[0]
        return next(csv.reader((line,), delimiter=between, skipinitialspace=is_spaced), [])
    except csv.Error:
        return []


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


def _from_plain(number: int, line: str) -> Row:
    if full := _FULL_DATE.match(line):
        zone = "+0000" if full["zone"] == "UTC" else ""
        line = f"{full['day']}T{full['time']}{zone}{line[full.end() :]}"
    return number, line, line if _STAMPED.match(line) else ""


def _from_row(row: Mapping[str, object], otherwise: str) -> tuple[str, str]:
    """Each line of the message, after its host and its time if the row gives them; and the time."""
    message, host, written = _message(row), _first(row, _DATA["host"]), _first(row, _DATA["time"])
    if _ONLY_A_TIME.fullmatch(written):
        written = f"{_first(row, ['date'])} {written}"
    stamp = f"{time} " if (time := _as_iso(written)) else ""
    label = f"{stamp}[host/{host}] " if host else stamp
    lines = message.rstrip("\r\n").replace("\r\n", "\n").replace("\n", f"\n{label}")
    return label + lines if message else otherwise, time or written


def _message(row: Mapping[str, object]) -> str:
    if message := _first(row, _DATA["message"]):
        return message
    if _first(row, _DATA["host"]) and _first(row, _DATA["time"]):  # as no sample of data has
        return _first(row, _DATA["other_message"]) or _first(row, _DATA["message_or_data"])
    has_a_level = _LEVEL.fullmatch(_first(row, _DATA["level"]))
    is_all_it_says = has_a_level and not _first(row, _DATA["other_message"])
    return _first(row, _DATA["message_or_data"]) if is_all_it_says else ""


def _first(row: Mapping[str, object], paths: list[str]) -> str:
    """The value of the first of these keys that it has, in any case, whether nested or flat."""
    for path in _present(tuple(row), tuple(paths)):
        value: object = row
        for key in path:
            value = value.get(key) if isinstance(value, dict) else None
        if isinstance(value, str) or (isinstance(value, int | float) and paths is _DATA["time"]):
            return str(value)
    return ""


@lru_cache(1024)
def _present(keys: tuple[str, ...], paths: tuple[str, ...]) -> list[list[str]]:
    """The rows of one file have few sets of keys."""
    written = {_as_key(key): key for key in keys}
    flat = {path: [written[path.lower()]] for path in paths if path.lower() in written}
    return [flat.get(x) or x.split(".") for x in paths if x in flat or x.split(".")[0] in keys]
