"""The logs that `tail` may have cut. It leaves them amid a traceback, or all of one length."""

from collections import defaultdict
from collections.abc import Iterable

from firstfault.analyze.read.logfile import Log

MIN_LINES = 10  # what it keeps by default

_OF_A_SOUND_PROCESS = ("progress", "started", "launched")


def find(logs: Iterable[Log], of_victims: Iterable[Log], has_timed_out: bool) -> dict[str, int]:
    """By path: the line before which an error may not be its process's first.

    Two tracebacks may be of one length by chance, so that counts only beside another sign.
    """
    by_length: dict[int, dict[str, Log]] = defaultdict(dict)
    for log in of_victims:
        if log.lines >= MIN_LINES and (has_timed_out or log.begins_amid_an_error):
            by_length[log.lines][log.path] = log
    return {
        log.path: next(
            (x.first for x in log.notes if x.reading.kind in _OF_A_SOUND_PROCESS), log.lines + 1
        )
        for log in logs
        if log.begins_amid_an_error or any(path != log.path for path in by_length[log.lines])
    }
