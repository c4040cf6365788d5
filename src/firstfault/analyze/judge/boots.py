"""Which of a host's records are from before its latest boot."""

import re
from collections.abc import Sequence

from firstfault.analyze.place.lines import Line
from firstfault.analyze.read import paths
from firstfault.evidence.logs import stamps

REPORT_S = 5.0  # the firmware's report is printed at once
REPORT_LINES = 200

_OF_THE_FIRMWARE = ("mce_fatal", "host_memory_error")
# Debian keeps the last boot's as dmesg.0, and pstore names a crash's after its back end.
_OF_AN_EARLIER_BOOT = re.compile(
    r"dmesg\.(?:\d|old)|dmesg-(?:erst|efi|ramoops)|vmcore|pstore|(?<![a-z])prev(?:ious)?(?![a-z])"
    r"|(?:last|prev|previous|prior|old|before)[._-]?(?:re)?boot|[._-]b(?:oot)?-1(?!\d)"
)


class Boots:
    def __init__(self, lines: Sequence[Line]) -> None:
        """Takes one host's records."""
        marks = sorted(lines, key=lambda line: line.note.last)
        self._began = {x.log.path: x.note.last for x in marks if x.kind in ("boot", "driver_load")}
        self._reports = {x.log.path: x for x in marks if x.kind == "boot_report"}

    def is_earlier(self, line: Line) -> bool:
        """By a later boot in its file, by the file's name, or by a lower uptime at its end."""
        by_a_rank = line.note.traced or line.note.who.rank is not None or "gpu" in line.fields
        if by_a_rank or line.text("host"):  # it is no line of the kernel's
            return False
        uptime_s, last_s = stamps.uptime_s(line.note.text), line.log.last_uptime_s
        return (
            self.is_followed(line)
            or bool(_OF_AN_EARLIER_BOOT.search(_without_its_host(line).lower()))
            or (uptime_s is not None and last_s is not None and 2 * last_s < uptime_s)
            or self.is_replayed(line)
        )

    def is_followed(self, line: Line) -> bool:
        """By a boot in the same file."""
        return line.note.last < self._began.get(line.log.path, 0)

    def is_replayed(self, line: Line) -> bool:
        """Whether the firmware kept it from the boot before, so that its time is the new boot's."""
        report = self._reports.get(line.log.path)
        if report is None or line.kind not in _OF_THE_FIRMWARE:
            return False
        if line.stamp and report.stamp and abs(line.stamp.since(report.stamp)) > REPORT_S:
            return False
        then_s, now_s = (stamps.uptime_s(each.note.text) or 0.0 for each in (report, line))
        return now_s - then_s <= REPORT_S and 0 < line.note.last - report.note.last <= REPORT_LINES


def _without_its_host(line: Line) -> str:
    """Its file's path. A host's name may hold any word."""
    return paths.without_host(line.log.path, line.who.host)
