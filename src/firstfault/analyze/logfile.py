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
from firstfault.analyze.who import NOBODY, Labels, Who, of_joined_file, said_in
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import Classifier, Fields, Reading, as_raised, signature
from firstfault.evidence.logs.prefixes import strip_colour
from firstfault.evidence.logs.stamps import Stamp

MAX_NOTES = 1 << 20
MAX_TEXT_CHARS = 600
RIDDEN_OUT_STEPS = 2  # after an error; one more may have been under way already
STAMPED_WITHIN_LINES = 200  # of a file's two ends, where timestamps are looked for
LINES_OF_A_FRAME = 3  # its source, a line of carets, and then the next frame or the exception
CONTINUED_WITHIN_LINES = 40  # a C++ stack trace may lie between an error and its repetition

# Lines of one process that are alike in kind and in these fields are repeats.
_IDENTITY = frozenset(
    {"group", "group_rank", "seq", "group_size", "xid", "tasks", "network"}
    | {"peer", "address", "pci", "device", "bus_id"}
)
_OF_LATER_LINES = frozenset(("next_file", "summary_row", "relayed"))
_FIELDS_KEPT = frozenset(("address", "bus_id", "group_size", "world_size", "adapters", "network"))
_KINDS_KEPT = frozenset(
    {"port_up", "driver_load", "started", "launched", "placement", "introduction"} | _OF_LATER_LINES
)
_REPEATED = frozenset(("remote_error", "nccl_error", "abort"))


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
    who: Who  # whose it is, by that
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
        self.steps: deque[object] = deque(maxlen=2)  # ranks that share a label may be one apart
        self.latest: dict[object, tuple[Who, int, str, Reading]] = {}  # by rank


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
        self._rows: dict[Who, Fields] = {}
        self._relayed: dict[Who, Who] = {}
        self._last_error: dict[Who, tuple[Who, int]] = {}

    def step(self, number: int, line: str, reading: Reading) -> None:
        """Most of a long log is steps, and only each process's last one becomes a note."""
        label, rank = self._read_label(line) or self._section, reading.fields.get("rank")
        voice = rank if label is NOBODY else label
        if (pace := self._paces.get(voice)) is None:
            pace = self._paces[voice] = _Pace(0 if voice is None else number)
            if len(self._paces) == 1:
                self._anyone = pace
        if (step := reading.fields.get("step", line)) not in pace.steps:
            pace.steps.append(step)
            pace.lines.append(number)
            self.restarts.stepped(number, step)
        pace.latest[rank] = label, number, line, reading

    def take(self, number: int, line: str, reading: Reading) -> None:
        label, kind, fields = self._read_label(line) or self._section, reading.kind, reading.fields
        if kind in _OF_LATER_LINES:
            self._hold(label, reading, number)
            return
        is_error = reading.role != "benign"
        is_exit = False
        if "signal" in fields or "exit_code" in fields or "tasks" in fields:
            if rows := self._rows.pop(label, None):
                fields = rows | fields
                reading = Reading(reading.role, kind, fields)
            is_exit = is_error and _is_exit(reading)
        voice = fields.get("rank") if label is NOBODY else label
        who = self._who(label, reading, is_exit)
        detail: object = None if _IDENTITY.isdisjoint(fields) else tuple(map(fields.get, _IDENTITY))
        if is_error:
            if who.is_a_process or is_exit or "host" in fields:
                self._last_error[label] = who, number
            else:
                who = self._owner(label, who, reading, number)
                if reading.role == "software":  # they may be different processes' errors
                    detail = (detail, signature(reading, line))
            if "missing_ranks" in fields:
                detail = (detail, str(fields["missing_ranks"]))
            self.restarts.failed(number, reading, is_exit)
        elif kind in ("started", "launched"):
            self.restarts.started(number, label, reading)
        note = self.notes.get(key := (voice, who, kind, is_exit, detail))
        if note is None:
            note = self.notes[key] = Note(who, reading, line, number, number, is_exit=is_exit)
        else:
            last, note.repeats = note.last, note.repeats + 1
            if last <= self.restarts.boundary:
                note.first, note.repeats = number, 1
            elif is_error and self._paces.get(voice, self._anyone).lines[-1] > last:
                note.first = number  # the job moved on since, so this is no mere repeat
            note.reading, note.text, note.last = reading, line, number
        note.traced = is_error and number - self.last_frame <= CONTINUED_WITHIN_LINES

    def finished(self) -> list[Note]:
        """The last run's notes."""
        for voice, pace in self._paces.items():
            for rank, (label, at, line, reading) in pace.latest.items():
                who = self._who(label, reading, is_exit=False)
                self.notes[voice, rank] = Note(who, reading, line, at, at)
        kept = []
        for (voice, *_), note in self.notes.items():
            if self.restarts.boundary and self.restarts.is_earlier(note.last):
                continue
            pace = self._paces.get(voice, self._anyone)
            # Another label's steps that all lie further down may be from any time.
            if note.last < pace.lines[-1] and (voice in self._paces or pace.first < note.last):
                note.steps_after = sum(at > note.last for at in pace.lines)
            note.text = strip_colour(note.text).strip()[:MAX_TEXT_CHARS]
            note.stamp = note.latest = stamps.wall(note.text)
            kept.append(note)
        return sorted(kept, key=lambda note: note.first)

    def _who(self, label: Who, reading: Reading, is_exit: bool) -> Who:
        """A line about another host or process says nothing of the one that printed it."""
        fields, get = reading.fields, reading.fields.get
        said = get("host"), get("printed_by"), get("rank"), get("local_rank"), get("pid")
        key = label, is_exit, said
        if (who := self._whos.get(key)) is None:
            who = said_in(fields)
            if reading.kind == "dataloader_killed":  # its pid is a child's
                who = Who(rank=who.rank, local_rank=who.local_rank)
            if is_exit and who.is_a_process:
                who = Who(label.host, task=label.task).over(who)
            elif not who.host:
                who = who.over(label).over(Who(str(fields.get("printed_by", ""))))
            if len(self._whos) < MAX_NOTES:
                self._whos[key] = who
        return who

    def _hold(self, label: Who, reading: Reading, number: int) -> None:
        """Takes a line that says only whose the next ones are."""
        if reading.kind == "next_file":
            self._section = of_joined_file(str(reading.fields["path"]))
        elif reading.kind == "summary_row":
            self._rows[label] = self._rows.get(label, {}) | reading.fields
        else:
            who = self._who(label, reading, is_exit=False)
            self._relayed[label] = who if who.is_a_process else self._before(label, who, number)

    def _owner(self, label: Who, who: Who, reading: Reading, number: int) -> Who:
        """A line that names no process may go on from one that did, as after "Last error:".

        Only NCCL's symptoms are taken to. Any other error would be put on whoever spoke last.
        """
        if label in self._relayed:
            return self._relayed.pop(label)
        if reading.kind in _REPEATED or reading.role == "link":
            return self._before(label, who, number)
        self._last_error.pop(label, None)
        return who

    def _before(self, label: Who, otherwise: Who, number: int) -> Who:
        who, at = self._last_error.get(label, (NOBODY, 0))
        return who if who.is_a_process and number - at <= CONTINUED_WITHIN_LINES else otherwise


def condense(lines: Iterable[str], log: Log, classifier: Classifier, labels: Labels) -> None:
    """Fills in `log`, which keeps what was read even if `lines` raises."""
    condenser = _Condenser(labels)
    tail: deque[str] = deque(maxlen=STAMPED_WITHIN_LINES)
    classify, notes = classifier.classify, condenser.notes
    step, take = condenser.step, condenser.take
    number, line, raised_by = 0, "", 0
    try:
        for number, line in enumerate(lines, 1):
            tail.append(line)
            reading = classify(line)
            if number <= STAMPED_WITHIN_LINES and log.began is None:
                log.began = stamps.wall(line)
            if number <= raised_by and reading.kind == "unknown" and (raised := as_raised(line)):
                reading = Reading(raised.role, raised.kind, reading.fields | raised.fields)
            if reading.kind == "progress":
                step(number, line, reading)
            elif (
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
            dated.setdefault((labels.read(line) or NOBODY).host, []).append((number, stamp))
    for note in undated:
        later = dated.get((labels.read(note.text) or NOBODY).host, [])
        if (at := bisect_right(later, note.last, key=itemgetter(0))) < len(later):
            note.latest = later[at][1]
