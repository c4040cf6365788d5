"""One log file, condensed to its distinct telling lines. Memory does not grow with repeats."""

import re
from collections.abc import Iterable

from msgspec import Struct

from firstfault.analyze import stamps
from firstfault.analyze.stamps import Stamp
from firstfault.logs.classify import Classifier, Reading
from firstfault.logs.prefixes import strip_colour

MAX_NOTES = 1 << 20
MAX_TEXT_CHARS = 600
STAMPED_WITHIN_LINES = 200  # where a file's first timestamp is looked for

# Lines that are alike in kind and in these fields are repeats.
_IDENTITY = (
    *("rank", "pid", "group", "seq", "group_size", "xid"),
    *("host", "printed_by", "peer", "address", "pci", "device", "bus_id"),
)
_FIELDS_KEPT = frozenset(("address", "bus_id", "printed_by", "group_size"))
_KINDS_KEPT = frozenset(("port_up", "driver_load", "summary_row", "progress"))
_RANK_IN_NAME = re.compile(r"rank[-_]?(\d{1,7})(?!\d)")
_TORCHRUN_LOG = re.compile(r"attempt_\d+/(\d{1,3})/std(?:err|out)\.log")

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
    steps_after: int = 0  # how many more steps its writer went on to log


class Log(Struct, array_like=True, gc=False, tag="log"):
    path: str
    writer: Writer  # whose file it is, by its name
    lines: int = 0
    notes: list[Note] = []  # in the order of their first lines
    began: Stamp | None = None
    last_uptime_s: float | None = None
    damage: str = ""  # why it could not be read to its end


def condense(lines: Iterable[str], log: Log, classifier: Classifier) -> None:
    """Fills in `log`, which keeps what was read even if `lines` raises."""
    notes: dict[tuple[object, ...], Note] = {}
    steps: dict[Writer, tuple[object, int]] = {}  # its latest step, and how many it has logged
    writer, number, line = log.writer, 0, ""
    try:
        for number, line in enumerate(lines, 1):
            reading = classifier.classify(line)
            role, kind, fields = reading.role, reading.kind, reading.fields
            if log.began is None and number <= STAMPED_WITHIN_LINES:
                log.began = stamps.wall(line)
            # An unprefixed line, such as the one after "Last error:", continues the last rank's.
            if log.writer == NOBODY and ("rank" in fields or "local_rank" in fields):
                writer = _writer(reading)
            if role == "benign" and kind not in _KINDS_KEPT and _FIELDS_KEPT.isdisjoint(fields):
                continue
            step, taken = steps.get(writer, (None, 0))
            if kind == "progress":
                taken += fields.get("step") != step
                steps[writer] = fields.get("step"), taken
                key: tuple[object, ...] = (writer, kind)
            else:
                key = (writer, kind, *map(fields.get, _IDENTITY))
            note = notes.get(key)
            if note is not None:
                if note.steps_after != taken and kind != "progress":
                    note.first = number  # the job moved on since, so this is no mere repeat
                note.reading, note.text, note.last, note.steps_after = reading, line, number, taken
                note.repeats += 1
            elif len(notes) < MAX_NOTES:
                notes[key] = Note(writer, reading, line, number, number, 1, taken)
            else:
                log.damage = f"it has more than {MAX_NOTES:,} distinct errors"
                break
    finally:
        for note in notes.values():
            note.steps_after = steps.get(note.writer, (None, 0))[1] - note.steps_after
            note.text = strip_colour(note.text).strip()[:MAX_TEXT_CHARS]
        log.notes = sorted(notes.values(), key=lambda note: note.first)
        log.lines, log.last_uptime_s = number, stamps.uptime_s(line)


def writer_of(path: str) -> Writer:
    if found := _RANK_IN_NAME.search(path.rpartition("/")[2]):
        return int(found[1]), -1
    if found := _TORCHRUN_LOG.search(path):
        return -1, int(found[1])
    return NOBODY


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
