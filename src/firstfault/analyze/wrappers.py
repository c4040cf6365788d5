"""Undoes what a collector did to a whole file. Its first line says which, by wrappers.toml.

Each line stays one line, so the numbers that a verdict cites are the file's own.
"""

import csv
import re
import tomllib
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime
from importlib.resources import files
from itertools import chain

import msgspec

_DATA = tomllib.loads((files("firstfault.analyze") / "wrappers.toml").read_text("utf-8"))
_HEADINGS = [re.compile(each, re.ASCII) for each in _DATA["headings"]]
_RULE = re.compile(_DATA["rule"])
_UNDER_A_RULE = re.compile(_DATA["under_a_rule"], re.ASCII)
_HEADER = re.compile(_DATA["header"])
_decode_row = msgspec.json.Decoder(dict[str, object]).decode


def unwrapped(lines: Iterator[str]) -> Iterator[str]:
    if (first := next(lines, None)) is None:
        return lines
    lines = chain((first,), lines)
    if first.startswith("{"):
        return map(_from_json, lines)
    if (header := _HEADER.fullmatch(first)) and _holds_messages(header):
        return _from_csv(lines, header["between"])
    if _RULE.fullmatch(first):
        return _ruled_sections(lines)
    if heading := next((each for each in _HEADINGS if each.fullmatch(first)), None):
        return (_section(found) if (found := heading.fullmatch(x)) else x for x in lines)
    return lines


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


def _from_json(line: str) -> str:
    try:
        return _from_row(_decode_row(line)) or line
    except (msgspec.DecodeError, RecursionError):
        return line


def _holds_messages(header: re.Match[str]) -> bool:
    return not set(_cells(header[0].lower(), header["between"])).isdisjoint(_DATA["message"])


def _from_csv(lines: Iterator[str], between: str) -> Iterator[str]:
    names = _cells(next(lines).lower(), between)
    yield ""
    for line in lines:
        cells = _cells(line, between)
        yield _from_row(dict(zip(names, cells, strict=True))) if len(cells) == len(names) else line


def _cells(line: str, between: str) -> list[str]:
    try:
        return next(csv.reader((line,), delimiter=between), [])
    except csv.Error:
        return []


def _from_row(row: Mapping[str, object]) -> str:
    """The message, after its host and its time if the row gives them."""
    message, host, time = (_first(row, _DATA[key]) for key in ("message", "host", "time"))
    if not message:
        return ""
    if time.isdecimal() and len(time) == 16:  # the journal's, in microseconds
        time = datetime.fromtimestamp(int(time) / 1e6, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    stamp = f"{time} " if time[:1].isdigit() and time.endswith("Z") else ""
    return f"{stamp}[host/{host}] {message}" if host else stamp + message


def _first(row: Mapping[str, object], paths: list[str]) -> str:
    for path in paths:
        value: object = row
        for key in path.split("."):
            value = value.get(key) if isinstance(value, dict) else None
        if isinstance(value, str):
            return value
    return ""
