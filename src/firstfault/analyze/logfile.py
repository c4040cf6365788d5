"""One log file, condensed to the distinct telling lines of its last run.

Memory does not grow with repeats. Nothing here looks beyond the one file, so a note says only
what its line, and the lines around it, say of whose it is.
"""

import sys
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from operator import itemgetter

from msgspec import Struct

from firstfault.analyze.restarts import Restarts
from firstfault.analyze.who import NOBODY, Labels, Who, named_in, of_joined_file
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import Classifier, Reading, as_raised, signature
from firstfault.evidence.logs.prefixes import strip_colour
from firstfault.evidence.logs.stamps import Stamp

MAX_NOTES = 1 << 20
MAX_TEXT_CHARS = 600
RIDDEN_OUT_STEPS = 2  # after an error; one more may have been under way already
STAMPED_WITHIN_LINES = 200  # of a file's two ends, where timestamps are looked for
LINES_OF_A_FRAME = 3  # its source, a line of carets, and then the next frame or the exception
CONTINUED_WITHIN_LINES = 40  # a C++ stack trace may lie between an error and its repetition

# Lines of one process that are alike in kind and in these fields are repeats.
_IDENTITY = (
    *("group", "group_rank", "seq", "group_size", "xid", "tasks", "network"),
    *("peer", "address", "pci", "device", "bus_id"),
)
_FIELDS_KEPT = frozenset(("address", "bus_id", "group_size", "world_size", "adapters", "network"))
_KINDS_KEPT = frozenset(
    ("port_up", "driver_load", "started", "launched", "placement", "introduction")
) | {"next_file", "summary_row", "relayed", "progress"}
_REPEATED = frozenset(("remote_error", "nccl_error", "abort"))
_OF_A_PROCESS = ("host", "printed_by", "rank", "local_rank", "pid")


class Note(Struct, array_like=True, gc=False):
    """A line, or the latest of its repeats."""

    who: Who
    reading: Reading
    text: str
    first: int  # line numbers
    last: int
    repeats: int = 1
    steps_after: int = 0  # how many more steps were logged, up to RIDDEN_OUT_STEPS
    stamp: Stamp | None = None
    latest: Stamp | None = None  # an error's own stamp, or else that of a later line
    is_exit: bool = False  # a launcher says how the process ended
    traced: bool = False  # a traceback leads up to it


class Log(Struct, array_like=True, gc=False, tag="log"):
    path: str
    named: dict[str, str]  # what its path says of it
    lines: int = 0
    notes: list[Note] = []  # in the order of their first lines
    began: Stamp | None = None
    ended: Stamp | None = None
    last_uptime_s: float | None = None
    earlier_runs_end: int = 0  # the line, if the file holds any
    damage: str = ""  # why it could not be read to its end


class _Pace:
    """The lines at which one label logged its last few steps."""

    def __init__(self, first: int) -> None:
        self.first = first
        self.lines = deque([0], maxlen=RIDDEN_OUT_STEPS)
        self._steps: deque[object] = deque(maxlen=2)  # ranks that share a label may be one apart

    def is_new(self, step: object, number: int) -> bool:
        if step in self._steps:
            return False
        self._steps.append(step)
        self.lines.append(number)
        return True


class _Condenser:
    def __init__(self, labels: Labels) -> None:
        self.notes: dict[tuple[object, ...], Note] = {}
        self.restarts = Restarts()
        self.last_frame = -sys.maxsize
        self._read_label = labels.read
        self._section = NOBODY  # in a file that was joined from several
        self._whos: dict[tuple[object, ...], Who] = {}
        self._paces: dict[object, _Pace] = {}
        self._anyone = _Pace(0)  # stands in for those that log no steps: the job needs them too
        # For each label: a summary's rows so far, whose error comes next, and its last error.
        self._rows: dict[Who, Reading] = {}
        self._relayed: dict[Who, Who] = {}
        self._last_error: dict[Who, tuple[Who, int]] = {}

    def take(self, number: int, line: str, reading: Reading) -> None:
        if "\x1b" in line:
            line = strip_colour(line)
        label, kind, fields = self._read_label(line), reading.kind, reading.fields
        if label is NOBODY:
            label = self._section
        if kind == "next_file":
            self._section = of_joined_file(str(fields["path"]))
            return
        if kind == "summary_row":
            if rows := self._rows.get(label):
                reading = Reading("benign", kind, rows.fields | fields)
            self._rows[label] = reading
            return
        voice = fields.get("rank") if label is NOBODY else label
        is_error = reading.role != "benign"
        if label in self._rows and ("signal" in fields or "exit_code" in fields):
            fields = self._rows.pop(label).fields | fields
            reading = Reading(reading.role, kind, fields)
        is_exit = is_error and _is_exit(reading)
        who = self._who(label, reading, is_exit)
        if kind == "relayed":
            self._relayed[label] = who if who.is_a_process else self._before(label, who, number)
            return
        key: tuple[object, ...]
        if kind == "progress":
            self._step(voice, fields.get("step", line), number)
            key = (voice, self.restarts.run, who, kind)
        else:
            if is_error:
                who = self._owner(label, who, reading, is_exit, number)
                self.restarts.failed(number, reading, is_exit)
            elif kind in ("started", "launched"):
                self.restarts.started(number, label, reading)
            # Errors that nobody signs may be different processes', so only equal ones are repeats.
            unsigned = reading.role == "software" and not who.is_a_process
            key = (voice, self.restarts.run, who, kind, is_exit, *map(fields.get, _IDENTITY))
            if unsigned or "missing_ranks" in fields:
                key += (str(fields.get("missing_ranks") or signature(reading, line)),)
        if (note := self.notes.get(key)) is None:
            note = self.notes[key] = Note(who, reading, line, number, number, is_exit=is_exit)
        else:
            if is_error and self._paces.get(voice, self._anyone).lines[-1] > note.last:
                note.first = number  # the job moved on since, so this is no mere repeat
            note.reading, note.text, note.last = reading, line, number
            note.repeats += 1
        note.traced = is_error and number - self.last_frame <= CONTINUED_WITHIN_LINES

    def finished(self) -> list[Note]:
        """The last run's notes."""
        kept = []
        for (voice, *_), note in self.notes.items():
            if self.restarts.is_earlier(note.last):
                continue
            pace = self._paces.get(voice, self._anyone)
            # Under a label that begins further down, steps may be from any time.
            if pace.first < note.last:
                note.steps_after = sum(at > note.last for at in pace.lines)
            note.text = note.text.strip()[:MAX_TEXT_CHARS]
            note.stamp = note.latest = stamps.wall(note.text)
            kept.append(note)
        return sorted(kept, key=lambda note: note.first)

    def _who(self, label: Who, reading: Reading, is_exit: bool) -> Who:
        """A line about another host or process says nothing of the one that printed it."""
        fields = reading.fields
        key = (label, is_exit, reading.kind == "dataloader_killed", *map(fields.get, _OF_A_PROCESS))
        if (who := self._whos.get(key)) is None:
            who = named_in(fields)
            if reading.kind == "dataloader_killed":  # its pid is a child's
                who = Who(rank=who.rank, local_rank=who.local_rank)
            if is_exit and who.is_a_process:
                who = Who(label.host, task=label.task).over(who)
            elif not who.host:
                who = who.over(label).over(Who(str(fields.get("printed_by", ""))))
            if len(self._whos) < MAX_NOTES:
                self._whos[key] = who
        return who

    def _owner(self, label: Who, who: Who, reading: Reading, is_exit: bool, number: int) -> Who:
        """A line that names no process may go on from one that did, as after "Last error:".

        Only NCCL's symptoms are taken to. Any other error would be put on whoever spoke last.
        """
        if not (who.is_a_process or is_exit or "host" in reading.fields):
            if label in self._relayed:
                return self._relayed.pop(label)
            if reading.kind in _REPEATED or reading.role == "link":
                return self._before(label, who, number)
        self._last_error[label] = who, number
        return who

    def _before(self, label: Who, otherwise: Who, number: int) -> Who:
        who, at = self._last_error.get(label, (NOBODY, 0))
        return who if who.is_a_process and number - at <= CONTINUED_WITHIN_LINES else otherwise

    def _step(self, voice: object, step: object, number: int) -> None:
        if (pace := self._paces.get(voice)) is None:
            pace = self._paces[voice] = _Pace(0 if voice is None else number)
            if len(self._paces) == 1:
                self._anyone = pace
        if pace.is_new(step, number):
            self.restarts.stepped(number, step)


def condense(lines: Iterable[str], log: Log, classifier: Classifier, labels: Labels) -> None:
    """Fills in `log`, which keeps what was read even if `lines` raises."""
    condenser = _Condenser(labels)
    tail: deque[str] = deque(maxlen=STAMPED_WITHIN_LINES)
    classify, take, notes = classifier.classify, condenser.take, condenser.notes
    number, line, raised_by = 0, "", 0
    try:
        for number, line in enumerate(lines, 1):
            tail.append(line)
            reading = classify(line)
            if number <= STAMPED_WITHIN_LINES and log.began is None:
                log.began = stamps.wall(line)
            if number <= raised_by and reading.kind == "unknown" and (raised := as_raised(line)):
                reading = Reading(raised.role, raised.kind, reading.fields | raised.fields)
            if (
                reading.role != "benign"
                or reading.kind in _KINDS_KEPT
                or not _FIELDS_KEPT.isdisjoint(reading.fields)
            ):
                take(number, line, reading)
                raised_by = 0
                if len(notes) >= MAX_NOTES:
                    log.damage = f"it has more than {MAX_NOTES:,} distinct errors"
                    break
            elif reading.kind == "stack_frame":
                condenser.last_frame = number
                raised_by = number + LINES_OF_A_FRAME if 'File "' in line else 0
    finally:
        log.notes, log.earlier_runs_end = condenser.finished(), condenser.restarts.boundary
        _date_by_later_lines(log.notes, enumerate(tail, number - len(tail) + 1), labels)
        log.ended = next(filter(None, map(stamps.wall, reversed(tail))), None)
        log.lines, log.last_uptime_s = number, stamps.uptime_s(line)


def _is_exit(reading: Reading) -> bool:
    fields = reading.fields
    if "signal" in fields and reading.kind != "dataloader_killed":
        return "pid" in fields or "host" in fields or "exit_code" in fields
    return "exit_code" in fields or "tasks" in fields


def _date_by_later_lines(
    notes: list[Note], tail: Iterable[tuple[int, str]], labels: Labels
) -> None:
    """An undated error is no later than the next dated line of the same host."""
    undated = [note for note in notes if note.stamp is None and note.reading.role != "benign"]
    if not undated:
        return
    since = min(note.last for note in undated)
    stamped = [(note.last, note.text, note.stamp) for note in notes if note.last > since]
    stamped += [(number, line, stamps.wall(line)) for number, line in tail if number > since]
    dated: dict[str, list[tuple[int, Stamp]]] = {}
    for number, line, stamp in sorted(stamped, key=itemgetter(0)):
        if stamp:
            dated.setdefault(labels.read(line).host, []).append((number, stamp))
    for note in undated:
        later = dated.get(labels.read(note.text).host, [])
        if (at := bisect_right(later, note.last, key=itemgetter(0))) < len(later):
            note.latest = later[at][1]


def number_in(reading: Reading, field: str) -> int | None:
    value = reading.fields.get(field)
    return value if isinstance(value, int) else None


def text_in(reading: Reading, field: str) -> str:
    return str(reading.fields.get(field, ""))
