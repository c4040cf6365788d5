"""Slurm hostlists: `gpu[001-004,007],login1` in and out.

Names are separated by commas or white space, and `#` starts a comment. A range is as wide as its
lower bound is written. Order and repeats are kept, since a host's position in a job's list is
its place: `expand(compress(hosts)) == hosts`.
"""

import re
from collections.abc import Iterable
from itertools import product
from math import prod

MAX_HOSTS = 1 << 17  # in a request, which a coordinator expands as it serves it
MAX_NAME_LENGTH = 253  # as for a DNS name
MAX_TEXT_LENGTH = 16 << 20

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")
_COMMENT = re.compile(r"#[^\r\n]*")
_TERM = re.compile(r"(?:[^\s,\[\]]|\[[^\[\]]*+\])++|[\[\]]")
_BRACKETS = re.compile(r"\[([^\]]*)\]")
_RANGE = re.compile(r"([0-9]{1,18})(?:\s*-\s*([0-9]{1,18}))?")
_LAST_NUMBER = re.compile(r"(.*?)([0-9]{1,18})([^0-9]*)")
_DIGITS = re.compile(r"([0-9]+)")

_Range = tuple[range, int]  # the numbers, and the width that they are padded to


class HostlistError(ValueError):
    """The message quotes the part that is wrong."""


def is_host_name(name: str) -> bool:
    """Such a name is safe as a file name, and is never taken for a command's option."""
    return len(name) <= MAX_NAME_LENGTH and _NAME.fullmatch(name) is not None


def expand(text: str | Iterable[str], limit: int = MAX_HOSTS) -> list[str]:
    """Every host of one hostlist, or of several. Raises HostlistError."""
    text = text if isinstance(text, str) else "\n".join(text)
    if len(text) > MAX_TEXT_LENGTH:
        raise HostlistError(f"the hostlist is longer than {MAX_TEXT_LENGTH} characters")
    hosts: list[str] = []
    for term in _TERM.finditer(_COMMENT.sub("", text)):
        hosts.extend(_expand_term(term[0], limit, limit - len(hosts)))
    return hosts


def _expand_term(term: str, limit: int, room: int) -> list[str]:
    if term in "[]":
        raise HostlistError(f"the hostlist has a {term!r} with no partner")
    parts = _BRACKETS.split(term)
    # Sizes are checked before any work that grows with them. Each bracket adds a character.
    if len(parts) // 2 + sum(map(len, parts[::2])) > MAX_NAME_LENGTH:
        raise HostlistError(f"{_quote(term)} has names of over {MAX_NAME_LENGTH} characters")
    brackets = [_ranges(body, term) for body in parts[1::2]] if term.count(",") <= limit else None
    if brackets is None or prod(sum(len(r) for r, _ in ranges) for ranges in brackets) > room:
        raise HostlistError(f"the hostlist passes the limit of {limit} hosts at {_quote(term)}")
    choices = [[part] for part in parts]
    choices[1::2] = [
        [str(number).zfill(width) for numbers, width in ranges for number in numbers]
        for ranges in brackets
    ]
    names = ["".join(choice) for choice in product(*choices)]
    for name in names:
        if not is_host_name(name):
            raise HostlistError(
                f"{_quote(name)} is not a host name: use up to {MAX_NAME_LENGTH} letters, digits, "
                "'.', '_' and '-', starting with a letter or digit"
            )
    return names


def _ranges(body: str, term: str) -> list[_Range]:
    ranges = []
    for item in filter(None, map(str.strip, body.split(","))):
        if not (match := _RANGE.fullmatch(item)):
            raise HostlistError(f"{_quote(item)} in {_quote(term)} is not a number or a range")
        low, high = int(match[1]), int(match[2] or match[1])
        if high < low:
            raise HostlistError(f"the range {_quote(item)} in {_quote(term)} runs backwards")
        ranges.append((range(low, high + 1), len(match[1])))
    if not ranges:
        raise HostlistError(f"{_quote(term)} has empty brackets")
    return ranges


def _quote(text: str) -> str:
    return ascii(text if len(text) <= 60 else text[:57] + "...")


def compress(hosts: Iterable[str]) -> str:
    """A short hostlist of these hosts, in this order."""
    terms: list[tuple[str, str, list[list[str]]]] = []  # prefix, suffix, [low, high] pairs
    for host in hosts:
        if not (match := _LAST_NUMBER.fullmatch(host)):
            terms.append((host, "", []))
            continue
        prefix, digits, suffix = match.groups()
        if not terms or terms[-1][:2] != (prefix, suffix) or not terms[-1][2]:
            terms.append((prefix, suffix, [[digits, digits]]))
            continue
        last = terms[-1][2][-1]
        if digits == str(int(last[1]) + 1).zfill(len(last[0])):
            last[1] = digits
        else:
            terms[-1][2].append([digits, digits])
    return ",".join(_spell(*term) for term in terms)


def _spell(prefix: str, suffix: str, pairs: list[list[str]]) -> str:
    body = ",".join(low if low == high else f"{low}-{high}" for low, high in pairs)
    return f"{prefix}{body}{suffix}" if body.isdigit() or not body else f"{prefix}[{body}]{suffix}"


def natural(host: str) -> list[str | int]:
    """A sort key that puts h2 before h10."""
    return [int(part) if index % 2 else part for index, part in enumerate(_DIGITS.split(host))]


def brief(hosts: Iterable[str]) -> str:
    """The hostlist of a set of hosts, for people."""
    return compress(sorted(dict.fromkeys(hosts), key=natural))
