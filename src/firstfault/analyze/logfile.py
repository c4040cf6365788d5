"""One log file, condensed to its distinct telling lines. Memory does not grow with repeats."""

import re
import sys
from collections import deque
from collections.abc import Iterable, Iterator

from msgspec import Struct

from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import Classifier, Reading
from firstfault.evidence.logs.prefixes import strip_colour
from firstfault.evidence.logs.stamps import Stamp

MAX_NOTES = 1 << 20
MAX_TEXT_CHARS = 600
RIDDEN_OUT_STEPS = 2  # after an error; one more may have been under way already
STAMPED_WITHIN_LINES = 200  # of a file's two ends, where timestamps are looked for

# Lines that are alike in kind and in these fields are repeats.
_IDENTITY = (
    *("rank", "pid", "group", "seq", "group_size", "xid"),
    *("host", "printed_by", "peer", "address", "pci", "device", "bus_id"),
)
_FIELDS_KEPT = frozenset(("address", "bus_id", "printed_by", "group_size"))
_KINDS_KEPT = frozenset(("port_up", "driver_load", "summary_row", "progress"))
_RANK_IN_NAME = re.compile(r"rank[-_]?(\d{1,7})(?!\d)")
_TORCHRUN_LOG = re.compile(
    r"attempt_(?P<attempt>\d{1,9})/(?P<local_rank>\d{1,3})/std(?:err|out)\.log"
)

Writer = tuple[int, int]  # global and local rank, each -1 where unknown
NOBODY: Writer = (-1, -1)


class Note(Struct, array_like=True, gc=False):
    """A line, or the latest of its repeats."""

    writer: Writer
    reading: Reading
    text: str
    first: int  # line numbers
    last: int
    repeats: int = 1
    steps_after: int = 0  # how many more steps were logged, up to RIDDEN_OUT_STEPS
    stamp: Stamp | None = None
    latest: Stamp | None = None  # an error's own stamp, or else that of a later line


class Log(Struct, array_like=True, gc=False, tag="log"):
    path: str
    writer: Writer  # whose file it is, by its name
    lines: int = 0
    notes: list[Note] = []  # in the order of their first lines
    began: Stamp | None = None
    last_uptime_s: float | None = None
    damage: str = ""  # why it could not be read to its end


class _Pace:
    """The lines at which a writer logged its last few steps."""

    def __init__(self) -> None:
        self.lines = deque([0], maxlen=RIDDEN_OUT_STEPS)
        self._step: object = None

    def see(self, step: object, number: int) -> None:
        if step != self._step:
            self._step = step
            self.lines.append(number)


def condense(lines: Iterable[str], log: Log, classifier: Classifier) -> None:
    """Fills in `log`, which keeps what was read even if `lines` raises."""
    notes: dict[tuple[object, ...], Note] = {}
    paces: dict[Writer, _Pace] = {}
    anyone = _Pace()  # stands in for the writers that log no steps: the job needs them too
    tail: deque[str] = deque(maxlen=STAMPED_WITHIN_LINES)
    writer, number, line = log.writer, 0, ""
    shared, classify = writer == NOBODY, classifier.classify
    try:
        for number, line in enumerate(lines, 1):
            tail.append(line)
            reading = classify(line)
            role, kind, fields = reading.role, reading.kind, reading.fields
            if number <= STAMPED_WITHIN_LINES and log.began is None:
                log.began = stamps.wall(line)
            # An unprefixed line, such as the one after "Last error:", continues the last rank's.
            if shared and ("rank" in fields or "local_rank" in fields):
                writer = _writer(reading)
            if role == "benign" and kind not in _KINDS_KEPT and _FIELDS_KEPT.isdisjoint(fields):
                continue
            if kind == "progress":
                if writer not in paces:
                    paces[writer] = _Pace() if paces else anyone
                paces[writer].see(fields.get("step"), number)
                key: tuple[object, ...] = (writer, kind)
            else:
                key = (writer, kind, *map(fields.get, _IDENTITY))
            note = notes.get(key)
            if note is not None:
                if kind != "progress" and paces.get(writer, anyone).lines[-1] > note.last:
                    note.first = number  # the job moved on since, so this is no mere repeat
                note.reading, note.text, note.last = reading, line, number
                note.repeats += 1
            elif len(notes) < MAX_NOTES:
                notes[key] = Note(writer, reading, line, number, number)
            else:
                log.damage = f"it has more than {MAX_NOTES:,} distinct errors"
                break
    finally:
        for note in notes.values():
            note.steps_after = sum(at > note.last for at in paces.get(note.writer, anyone).lines)
            note.text = strip_colour(note.text).strip()[:MAX_TEXT_CHARS]
            note.stamp = note.latest = stamps.wall(note.text)
        _date_by_later_lines(notes.values(), enumerate(tail, number - len(tail) + 1))
        log.notes = sorted(notes.values(), key=lambda note: note.first)
        log.lines, log.last_uptime_s = number, stamps.uptime_s(line)


def _date_by_later_lines(notes: Iterable[Note], tail: Iterator[tuple[int, str]]) -> None:
    undated = [note for note in notes if note.stamp is None and note.reading.role != "benign"]
    at, stamp = 0, None
    for note in sorted(undated, key=lambda note: note.last):
        if at <= note.last:
            later = ((n, found) for n, x in tail if n > note.last and (found := stamps.wall(x)))
            at, stamp = next(later, (sys.maxsize, None))
        note.latest = stamp


def writer_of(path: str) -> Writer:
    if found := _RANK_IN_NAME.search(path.rpartition("/")[2]):
        return int(found[1]), -1
    if found := _TORCHRUN_LOG.search(path):
        return -1, int(found["local_rank"])
    return NOBODY


def attempt_of(path: str) -> int | None:
    """torchrun gives each restart of a job a folder of its own."""
    found = _TORCHRUN_LOG.search(path)
    return int(found["attempt"]) if found else None


def number_in(reading: Reading, field: str) -> int | None:
    value = reading.fields.get(field)
    return value if isinstance(value, int) else None


def text_in(reading: Reading, field: str) -> str:
    return str(reading.fields.get(field, ""))


def _writer(reading: Reading) -> Writer:
    rank, local_rank = number_in(reading, "rank"), number_in(reading, "local_rank")
    if rank is not None:
        return rank, -1
    return -1, -1 if local_rank is None else local_rank
