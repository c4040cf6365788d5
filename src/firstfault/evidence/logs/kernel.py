"""Who wrote a line of the kernel's log, and which of its records went missing.

Programs can write to that log too. The kernel's ABI for /dev/kmsg keeps facility 0 for the kernel
itself, and numbers every record, so that a reader can count those that were overwritten.
"""

import re
from collections.abc import Iterable

# A priority is 8 times the facility, plus a level.
_LEVELS = 8
# /dev/kmsg gives "priority,sequence,time,flags;", and `dmesg --raw` gives "<priority>".
_RECORD = re.compile(r"(\d{1,4}),(\d{1,20}),\d+,[^;]*;", re.ASCII)
_RAW = re.compile(r"<(\d{1,4})>", re.ASCII)
_RAW_WITH_UPTIME = re.compile(rf"{_RAW.pattern}\[ *\d+\.", re.ASCII)  # and so not syslog's
# Other formats drop the facility, and name the program instead.
# `dmesg --time-format iso` names no host, and differs from syslog by the comma in its stamp.
_PROGRAM = re.compile(
    r"""(?:[A-Z][a-z]{2}\ +\d+\ [\d:.]+|\d{4}-\d\d-\d\dT[^\s,]+)\ [\w.-]+\ 
        (?!kernel:|NVRM:)[^\s:]+:\ 
      | (?:\[[^\]]*\]|\d{4}-\d\d-\d\dT[\d:]+,\S+)\ [\w.@-]+\[\d+\]:\ (?!segfault)  # dmesg""",
    re.VERBOSE | re.ASCII,
)


def has_a_programs_facility(line: str) -> bool:
    """Whether this is a record of the kernel's own buffer that the kernel did not write."""
    found = _RECORD.match(line) or _RAW_WITH_UPTIME.match(line)
    return found is not None and int(found[1]) >= _LEVELS


def is_from_a_program(line: str) -> bool:
    if found := _RECORD.match(line) or _RAW.match(line):
        return int(found[1]) >= _LEVELS
    return _PROGRAM.match(line) is not None


class Numbering:
    def __init__(self, expected: int | None) -> None:
        """`expected` is the number of the next record, if that is known."""
        self._expected = expected

    def missing(self, lines: Iterable[str]) -> int:
        """How many records came before these, or between them, and were never seen."""
        missing = 0
        for found in filter(None, map(_RECORD.match, lines)):
            number = int(found[2])
            if self._expected is not None:
                missing += max(0, number - self._expected)
            self._expected = number + 1
        return missing
