"""Wall times in log lines. They say whether a record belongs to this job, never who was first.

Syslog and PyTorch print no year, so a time is a second of a year that repeats. Most stamps name
no zone either, so one that does is tried both as it is written and in UTC.
"""

import re
from collections.abc import Sequence
from itertools import accumulate
from math import copysign

from msgspec import Struct

DAY_S = 86_400
YEAR_S = 366 * DAY_S
MAX_PREFIX_CHARS = 160
CLOCK_SLACK_S = 60.0  # between two hosts
ZONES_APART_S = 15 * 3600  # the most that two programs' stamps for one moment differ by
UNKNOWN_ZONE = "-00:00"

_MONTHS = ("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec")
_DAYS_BEFORE = (0, *accumulate((31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30)))
_LEAP_DAY_S = _DAYS_BEFORE[2] * DAY_S  # where 29 February begins, since days count from 1
_WALL = re.compile(
    rf"""(?: \d{{4}}[-/]?(?P<month>\d\d)[-/]?(?P<day>\d\d)[T _]
           | \b(?P<name>{"|".join(_MONTHS)})\ +(?P<named_day>\d\d?)\ 
           | \b[IWEF](?P<glog_month>\d\d?)(?P<glog_day>\d\d)\  )
         (?P<hour>\d\d):(?P<minute>\d\d):(?P<second>\d\d)(?:[.,](?P<fraction>\d{{1,9}}))?
         (?:(?P<sign>[+-])(?P<zone_hour>\d\d):?(?P<zone_minute>\d\d)|(?P<utc>Z))?""",
    re.VERBOSE | re.ASCII,
)
# A search is much faster if it begins with a fixed character, so this one finds the place first.
_CLOCK, _BEFORE_THE_MINUTE = re.compile(r":\d\d:\d\d", re.ASCII), len("2026-05-04T09")
# `dmesg -T` dates a record itself. A stamp before that says only when it was collected.
_DMESG = re.compile(r"\[[A-Z][a-z]{2} [A-Z][a-z]{2} [ \d]\d \d\d:")
_UPTIME = re.compile(r"\[ *(\d{1,9}\.\d{6})\]|^\d+,\d+,(\d{1,15}),", re.ASCII)


class Stamp(Struct, frozen=True, array_like=True, gc=False):
    second: float  # of the year, as written
    zone_s: int = 0

    def since(self, other: "Stamp") -> float:
        """Negative if this is the earlier. The smaller gap, if zones or years leave a choice."""
        written = self.second - other.second
        if self.zone_s == other.zone_s and abs(written) < DAY_S / 2:
            return written
        across_leap_day = (self.second < _LEAP_DAY_S) != (other.second < _LEAP_DAY_S)
        if across_leap_day and abs(written) < YEAR_S / 2:
            written = min(written, written - copysign(DAY_S, written), key=abs)
        gaps = (written, written - self.zone_s + other.zone_s)
        return min(((gap + YEAR_S / 2) % YEAR_S - YEAR_S / 2 for gap in gaps), key=abs)


def _find(line: str) -> re.Match[str] | None:
    if (clock := _CLOCK.search(line, 0, MAX_PREFIX_CHARS)) is None:
        return None
    found = _WALL.search(line, max(0, clock.start() - _BEFORE_THE_MINUTE), MAX_PREFIX_CHARS)
    if found and (relayed := _DMESG.search(line, found.end(), MAX_PREFIX_CHARS)):
        return _WALL.search(line, relayed.start()) or found
    return found


def names_a_zone(line: str) -> bool:
    found = _find(line)
    return bool(found and (found["sign"] or found["utc"]) and not found[0].endswith(UNKNOWN_ZONE))


def wall(line: str) -> Stamp | None:
    if (found := _find(line)) is None:
        return None
    name = found["name"]
    month = _MONTHS.index(name) + 1 if name else int(found["month"] or found["glog_month"])
    if not 1 <= month <= 12:
        return None
    days = _DAYS_BEFORE[month - 1] + int(found["day"] or found["named_day"] or found["glog_day"])
    second = int(found["hour"]) * 3600 + int(found["minute"]) * 60 + int(found["second"])
    zone_s = int(found["zone_hour"] or 0) * 3600 + int(found["zone_minute"] or 0) * 60
    fraction = float(f"0.{found['fraction'] or 0}")
    return Stamp(days * DAY_S + second + fraction, -zone_s if found["sign"] == "-" else zone_s)


def middle(found: Sequence[Stamp]) -> Stamp:
    """The median, which a few wrong clocks do not move."""
    return sorted(found, key=lambda stamp: stamp.since(found[0]))[len(found) // 2]


def uptime_s(line: str) -> float | None:
    """The seconds since boot that plain dmesg and /dev/kmsg print."""
    found = _UPTIME.search(line, 0, MAX_PREFIX_CHARS)
    if found is None:
        return None
    return float(found[1]) if found[1] else int(found[2]) / 1e6
