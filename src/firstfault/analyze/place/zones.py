"""Dates a line by its own program's stamp, where a collector has put another before it.

A line with both shows the program's zone. The lines that only the collector dated are moved into
that zone too, so that all of them can be compared with a kernel log in either.
"""

import re
from collections import Counter
from collections.abc import Sequence

from firstfault.analyze.read.logfile import Log, Note
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, Stamp

ZONE_STEP_S, MAX_ZONE_S = 900, 14 * 3600

_COLLECTORS = re.compile(
    r"(?:\[[^\]]{1,200}\] )?\d{4}-\d\d-\d\dT[\d:.]+"
    r"(?:Z|\.\d{6}[+-]\d\d:\d\d) "  # as `wrappers` writes
)


def restamp(logs: Sequence[Log]) -> None:
    collected = [(log, notes) for log in logs if (notes := _dated_by_a_collector(log))]
    shown = {log.path: _zones(notes) for log, notes in collected}
    usual = sum(shown.values(), Counter[int]())
    for log, notes in collected:
        zones = shown[log.path] or usual
        zone_s = max(zones, key=zones.__getitem__, default=(notes[0][0].stamp or Stamp(0.0)).zone_s)
        log.began, log.ended = _moved(log.began, zone_s), _moved(log.ended, zone_s)
        for note, own in notes:
            if own and not own.zone_s:
                its_zone_s = _zone_s(note, own)
                own = Stamp(own.second, zone_s if its_zone_s is None else its_zone_s)
            note.stamp = note.latest = own or _moved(note.stamp, zone_s)


def _dated_by_a_collector(log: Log) -> list[tuple[Note, Stamp | None]]:
    """Each with its own program's stamp."""
    found = ((note, _COLLECTORS.match(note.text)) for note in log.notes if note.stamp)
    return [(note, stamps.wall(note.text[at.end() :])) for note, at in found if at]


def _zones(notes: Sequence[tuple[Note, Stamp | None]]) -> Counter[int]:
    shown = (_zone_s(note, own) for note, own in notes if own)
    return Counter(zone_s for zone_s in shown if zone_s is not None)


def _zone_s(note: Note, own: Stamp) -> int | None:
    """None if the line was collected late."""
    apart_s = Stamp(own.second).since(_moved(note.stamp, 0) or own)
    zone_s = round(apart_s / ZONE_STEP_S) * ZONE_STEP_S
    return zone_s if abs(zone_s) <= MAX_ZONE_S and abs(apart_s - zone_s) <= CLOCK_SLACK_S else None


def _moved(stamp: Stamp | None, zone_s: int) -> Stamp | None:
    return stamp and Stamp(stamp.second - stamp.zone_s + zone_s, zone_s)
