"""One log file, condensed to the distinct telling lines of its last run.

Memory does not grow with repeats. Nothing here looks beyond the one file, so a note says only
what its line, and the lines around it, say of whose it is.
"""

import sys
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from itertools import pairwise
from operator import itemgetter

from msgspec import Struct

from firstfault.analyze.read import giving_up, ras, wrappers
from firstfault.analyze.read.appended_runs import Restarts
from firstfault.analyze.read.repeats import Again, Repeats
from firstfault.analyze.read.tracebacks import Site, Traceback
from firstfault.analyze.read.who import NOBODY, Labels, Who, of_joined_file, said_in
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import (
    MAX_LINE_CHARS,
    Classifier,
    Fields,
    Reading,
    as_raised,
    signature,
)
from firstfault.evidence.logs.prefixes import strip_colour
from firstfault.evidence.logs.stamps import Stamp

MAX_NOTES = 1 << 20
MAX_TEXT_CHARS = 600
RIDDEN_OUT_STEPS = 2  # after an error; one more may have been under way already
TIMED_STEPS = 4
STAMPED_WITHIN_LINES = 200  # of a file's two ends, where timestamps are looked for
LINES_OF_A_FRAME = 3  # its source, a line of carets, and then the next frame or the exception
MAX_TRACEBACK_LINES = 200
CONTINUED_WITHIN_LINES = 40  # a C++ stack trace may lie between an error and its repetition

# Lines of one process that are alike in kind and in these fields are repeats.
_IDENTITY = frozenset(
    {"group", "group_rank", "seq", "group_size", "xid", "tasks", "network"}
    | {"peer", "address", "pci", "device", "bus_id", "server", "age", "job", "lacking"}
)
_TELLS_APART = _IDENTITY | {"host", "printed_by", "rank", "local_rank", "pid"}
_UNREAD = Reading("benign", "unknown", {})  # of a repeat, until it is known to be the last
_TRACEBACK = "Traceback (most recent call last)"
_OUTLIVED = frozenset(("ignored_exception", "thread_exception"))
_OF_LATER_LINES = _OUTLIVED | {"next_file", "summary_row", "relayed", "chained_exception"}
_FIELDS_KEPT = frozenset(
    {"address", "bus_id", "group_size", "world_size", "adapters", "network", "release"}
)
_KINDS_KEPT = frozenset(
    {"progress", "port_up", "driver_load", "started", "launched", "placement", "introduction"}
    | {"drive_error", "other_device_error", "word_of_a_wait", "pipeline"}
    | {"boot", "boot_report", "storage_back", "pod_started", "name_not_found", "fewer_adapters"}
    | {"quoted_record"}
    | ras.ROWS
    | _OF_LATER_LINES
)
_REPEATED = frozenset(("remote_error", "nccl_error", "abort", "size_mismatch", "timeout_abort"))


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
    of_a_thread: bool = False  # it ended one thread, and not the process
    apart_s: float | None = None  # for a step: the longest gap between the latest, if dated
    cited: int = 0  # `last` in the file itself, whose rows may be in another order or span lines
    site: Site = ""  # where it was raised, by its traceback


class Log(Struct, array_like=True, gc=False, tag="log"):
    path: str
    named: dict[str, str]  # what its path says of it
    who: Who  # whose it is, by that
    is_a_kernels: bool = False  # by that too
    lines: int = 0
    notes: list[Note] = []  # in the order of their first lines
    began: Stamp | None = None
    ended: Stamp | None = None
    last_uptime_s: float | None = None
    earlier_runs_end: int = 0  # the line, if the file holds any
    may_be_earlier: bool = False  # than the last run, though nothing shows it
    remark: str = ""  # on how it was read, for the report
    damage: str = ""  # why it could not be read to its end
    earlier_suspects: list[Note] = []  # results that an earlier run left for the last to check
    begins_amid_an_error: bool = False  # so it has lost its first lines


class _Pace:
    """The lines at which one label logged its last few steps."""

    def __init__(self, first: int) -> None:
        self.first = first
        self.lines = deque([0], maxlen=RIDDEN_OUT_STEPS)
        self.steps: deque[object] = deque(maxlen=2)  # ranks that share a label may be one apart
        self.latest: dict[object, tuple[Who, int, str]] = {}  # by rank
        self.texts: deque[str] = deque(maxlen=TIMED_STEPS)

    def apart_s(self) -> float | None:
        dated = pairwise(filter(None, map(stamps.wall, self.texts)))
        return max((later.since(earlier) for earlier, later in dated), default=None)


class _Condenser:
    def __init__(self) -> None:
        self.notes: dict[tuple[object, ...], Note] = {}
        self.restarts = Restarts()
        self.last_frame = -sys.maxsize
        self.tracebacks: dict[tuple[Who, object], Traceback] = {}  # by label and rank
        self.section = NOBODY  # in a file that was joined from several
        self._ras = ras.Report()
        self._launched: dict[object, int] = {}  # the line of each label's latest launch
        self._last_report = ""  # of a failure or an order to stop, by torchrun
        self._whos: dict[tuple[object, ...], Who] = {}
        self._paces: dict[object, _Pace] = {}
        self._anyone = _Pace(0)  # stands in for those that log no steps: the job needs them too
        # For each label: a summary's rows so far, whose error comes next, and its last error.
        self._rows: dict[Who, Fields] = {}
        self._relayed: dict[Who, Who] = {}
        self._last_error: dict[Who, tuple[Who, int]] = {}
        # For each label and rank: the heading over its next exception, and that over its last.
        self._heading: dict[tuple[Who, object], tuple[str, int]] = {}
        self._last_heading: dict[tuple[Who, object], str] = {}

    def step(self, number: int, line: str, reading: Reading, label: Who, at: slice | None) -> Again:
        """Most of a long log is steps, and only each process's last one becomes a note.

        `at` is where the lines of this one's form give the step's number.
        """
        rank = reading.fields.get("rank")
        voice = rank if label is NOBODY else label
        if (pace := self._paces.get(voice)) is None:
            pace = self._paces[voice] = _Pace(0 if voice is None else number)
            if len(self._paces) == 1:
                self._anyone = pace
        steps, lines, latest, stepped = pace.steps, pace.lines, pace.latest, self.restarts.stepped
        given = reading.fields.get("step")

        def again(number: int, line: str) -> bool:
            step = int(line[at]) if at else line if given is None else given
            if step not in steps:
                steps.append(step)
                lines.append(number)
                pace.texts.append(line)
                stepped(number, step)
            latest[rank] = label, number, line
            return True

        again(number, line)
        return again

    def frame(self, line: str, key: tuple[Who, object]) -> None:
        if _TRACEBACK in line:
            self.tracebacks.pop(key, None)
        elif 'File "' in line and len(self.tracebacks) < MAX_NOTES:
            self.tracebacks.setdefault(key, Traceback()).frame(line[:MAX_LINE_CHARS])

    def take(self, number: int, line: str, reading: Reading, label: Who) -> Again | None:
        """Returns how to take its repeats, unless other lines have a say in that."""
        if reading.kind in ras.ROWS:
            if named := self._ras.read(reading):
                self.take(number, line, named, label)
            return None
        depends_on_others = "node_died" in reading.fields
        if depends_on_others and (host := self._rows.pop(label, {}).get("host")):
            reading = Reading("hardware", "node_failure", {"host": host})
        kind, fields = reading.kind, reading.fields
        if kind in _OF_LATER_LINES:
            self._hold(label, reading, number)
            return None
        is_error = reading.role != "benign"
        is_exit = False
        heading = self._take_heading(label, reading, number) if self._heading else ""
        if self._last_heading and is_error and not heading:
            self._last_heading.pop((label, fields.get("rank")), None)
        if heading == "ignored_exception" and reading.role != "hardware":
            return None
        if "signal" in fields or "exit_code" in fields or "tasks" in fields:
            if rows := self._rows.pop(label, None):
                fields, depends_on_others = rows | fields, True
                reading = Reading(reading.role, kind, fields)
            is_exit = is_error and _is_exit(reading)
        voice = fields.get("rank") if label is NOBODY else label
        who = self._who(label, reading, is_exit)
        detail: object = None if _IDENTITY.isdisjoint(fields) else tuple(map(fields.get, _IDENTITY))
        if is_error:
            if who.is_a_process or is_exit or "host" in fields:
                self._last_error[label] = who, number
            else:
                who, depends_on_others = self._owner(label, who, reading, number), True
            if reading.role == "software":  # a later error must not replace a different one
                detail = (detail, signature(reading, line))
            if "missing_ranks" in fields:
                detail = (detail, str(fields["missing_ranks"]))
            self.restarts.failed(number, reading, is_exit)
        elif kind in ("started", "launched"):
            self.restarts.started(number, label, reading)
            if kind == "launched":
                self._launched[voice] = number
            if kind == "launched" and self._follows_a_run(line):
                reading = Reading(reading.role, kind, fields | {"again": 1})
            depends_on_others = True
        note = self.notes.get(key := (voice, who, kind, is_exit, detail))
        if note is None:
            note = self.notes[key] = Note(who, reading, line, number, number, is_exit=is_exit)
            note.traced = is_error and number - self.last_frame <= CONTINUED_WITHIN_LINES
        else:
            self._repeat(note, voice, is_error, number, line)
        note.reading, note.of_a_thread = reading, bool(heading)
        if is_error:
            self._end_traceback(note, label, fields)
        is_an_order = _is_an_order_to_stop(note)
        if is_an_order or (is_exit and "local_rank" in fields and not depends_on_others):
            self._last_report = line
        if depends_on_others or heading or is_an_order:
            return None

        def again(number: int, line: str) -> bool:
            if is_error:
                if self._heading or self._last_heading or (is_exit and label in self._rows):
                    return False
                self._end_traceback(note, label, fields)
                self._last_error[label] = who, number
                self.restarts.failed(number, reading, is_exit)
            self._repeat(note, voice, is_error, number, line)
            note.reading, note.of_a_thread = _UNREAD, False
            return True

        return again

    def _end_traceback(self, error: Note, label: Who, fields: Fields) -> None:
        if self.tracebacks and (frames := self.tracebacks.pop((label, fields.get("rank")), None)):
            is_raised_again = error.first < error.last  # as by a handler, in the same words
            error.site = frames.site or (error.site if is_raised_again else "")

    def _follows_a_run(self, line: str) -> bool:
        """By its date too, since it may only begin the next of several files that were joined."""
        ended = stamps.wall(self._last_report) if self._paces else None
        return bool(ended and (now := stamps.wall(line)) and now.since(ended) > 0)

    def _repeat(self, note: Note, voice: object, is_error: bool, number: int, line: str) -> None:
        last, note.repeats = note.last, note.repeats + 1
        if last <= self.restarts.boundary:
            note.first, note.repeats = number, 1
        elif is_error and self._paces.get(voice, self._anyone).lines[-1] > last:
            note.first = number  # the job moved on since, so this is no mere repeat
        elif last < self._launched.get(voice, 0) and _is_an_order_to_stop(note):
            note.first = number
        note.text, note.last = line, number
        note.traced = is_error and number - self.last_frame <= CONTINUED_WITHIN_LINES

    def finished(self, classifier: Classifier, earlier_suspects: list[Note]) -> list[Note]:
        """The last run's notes."""
        for voice, pace in self._paces.items():
            for rank, (label, at, line) in pace.latest.items():
                reading = classifier.classify(line)
                who = self._who(label, reading, is_exit=False)
                self.notes[voice, rank] = Note(who, reading, line, at, at, apart_s=pace.apart_s())
        kept = []
        for (voice, *_), note in self.notes.items():
            if self.restarts.boundary and self.restarts.is_earlier(note.last):
                if note.reading.kind == "result_repeated":
                    earlier_suspects.append(note)
                continue
            pace = self._paces.get(voice, self._anyone)
            # Another label's steps that all lie further down may be from any time.
            if note.last < pace.lines[-1] and (voice in self._paces or pace.first < note.last):
                note.steps_after = sum(at > note.last for at in pace.lines)
            if note.reading is _UNREAD:
                note.reading = classifier.classify(note.text)
            note.text = note.text.strip()[:MAX_TEXT_CHARS]
            note.stamp = note.latest = stamps.wall(note.text)
            kept.append(note)
        return _with_start_ups_joined(sorted(kept, key=lambda note: note.first))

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
            self.section = of_joined_file(str(reading.fields["path"]))
        elif reading.kind in _OUTLIVED:
            self._heading[label, reading.fields.get("rank")] = reading.kind, number
        elif reading.kind == "chained_exception":
            if heading := self._last_heading.pop(key := (label, reading.fields.get("rank")), ""):
                self._heading[key] = heading, number
        elif reading.kind == "summary_row":
            self._rows[label] = self._rows.get(label, {}) | reading.fields
        else:
            who = self._who(label, reading, is_exit=False)
            self._relayed[label] = who if who.is_a_process else self._before(label, who, number)

    def _take_heading(self, label: Who, reading: Reading, number: int) -> str:
        """The heading over the traceback that this error ends, if it has one."""
        if reading.role == "benign" or number - self.last_frame > LINES_OF_A_FRAME:
            return ""
        key = label, reading.fields.get("rank")
        heading, at = self._heading.pop(key, ("", 0))
        self._last_heading[key] = heading if number - at <= MAX_TRACEBACK_LINES else ""
        return self._last_heading[key]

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
    condenser = _Condenser()
    tail: deque[str] = deque(maxlen=STAMPED_WITHIN_LINES)
    repeats = Repeats(_TELLS_APART)
    form_of, seen_before = classifier.form, repeats.by_form.get
    number, line, raised_by = 0, "", 0
    try:
        for number, line in enumerate(lines, 1):
            if "\x1b" in line:
                line = strip_colour(line)
            tail.append(line)
            form = form_of(line) if len(line) <= MAX_LINE_CHARS else None
            seen = seen_before(form) if number > raised_by else None
            if seen and (again := seen.again.get(seen.key(line))) and again(number, line):
                continue
            reading = form.read(line) if form else classifier.match(line)
            if number <= STAMPED_WITHIN_LINES and log.began is None:
                log.began = stamps.wall(line)
            if number <= raised_by and reading.kind == "unknown" and (raised := as_raised(line)):
                reading, form = (
                    Reading(raised.role, raised.kind, reading.fields | raised.fields),
                    None,
                )
            if reading.kind == "quotation" and (record := _record_in(line, classifier)):
                # A kernel's log holds no training data.
                is_one, form = log.is_a_kernels, None
                line, reading = record if is_one else (line, Reading("benign", "quoted_record", {}))
            if number <= LINES_OF_A_FRAME and condenser.last_frame < 0:
                log.begins_amid_an_error |= _continues_an_error(line, reading)
            if number <= raised_by or reading.kind == "stack_frame":
                key = labels.read(line, form) or condenser.section, reading.fields.get("rank")
                if reading.kind == "stack_frame":
                    condenser.frame(line, key)
                elif reading.role == "benign" and (frames := condenser.tracebacks.get(key)):
                    frames.source(line[:MAX_LINE_CHARS])
            if reading.kind == "stack_frame" and not _is_kept(reading):
                condenser.last_frame = number
                raised_by = number + LINES_OF_A_FRAME if 'File "' in line else 0
                continue
            is_prose = reading.kind == "unknown" and number > raised_by  # and no line of source
            if is_prose and giving_up.is_in_line(line[:MAX_LINE_CHARS]):
                reading, form = Reading("benign", "word_of_a_wait", reading.fields), None
            if not _is_kept(reading):
                if form and number > STAMPED_WITHIN_LINES:
                    repeats.ignore(form)
                continue
            label = labels.read(line, form) or condenser.section
            if reading.kind == "progress":
                at = dict(form.numbers).get("step") if form else None
                again = condenser.step(number, line, reading, label, at)
            else:
                again, raised_by = condenser.take(number, line, reading, label), 0
                if len(condenser.notes) >= MAX_NOTES:
                    log.damage = f"it has more than {MAX_NOTES:,} distinct errors"
                    break
            if reading.kind == "next_file":
                repeats.forget()
            elif form and again and number > STAMPED_WITHIN_LINES:
                repeats.remember(form, labels.place(form), line, again)
    finally:
        log.notes = condenser.finished(classifier, log.earlier_suspects)
        log.earlier_runs_end = condenser.restarts.boundary
        _date_by_later_lines(log.notes, enumerate(tail, number - len(tail) + 1), labels)
        log.ended = next(filter(None, map(stamps.wall, reversed(tail))), None)
        log.lines, log.last_uptime_s = number, stamps.uptime_s(line)


def _continues_an_error(line: str, reading: Reading) -> bool:
    """A script's SyntaxError has no heading, and begins with a place that is in no function."""
    is_a_head = _TRACEBACK in line or ('File "' in line and ", in " not in line)
    return (reading.kind == "stack_frame" and not is_a_head) or reading.kind == "chained_exception"


def _record_in(line: str, classifier: Classifier) -> tuple[str, Reading] | None:
    """The fatal record in a row of JSON that may be a log's, or a sample of data."""
    text = wrappers.message_or_data(line) if line.startswith("{") else ""
    reading = classifier.match(text)
    return (text, reading) if reading.role == "hardware" else None


def _is_an_order_to_stop(note: Note) -> bool:
    return note.reading.kind == "sigterm" and not note.is_exit


def _is_kept(reading: Reading) -> bool:
    if reading.role != "benign" or reading.kind in _KINDS_KEPT:
        return True
    return not _FIELDS_KEPT.isdisjoint(reading.fields)


def _with_start_ups_joined(notes: list[Note]) -> list[Note]:
    """What a process says of its address, adapters and first group needs only one note."""
    first: dict[Who, Note] = {}
    kept = []
    for note in notes:
        reading = note.reading
        if reading.kind in ("started", "info") and "network" not in reading.fields:
            into = first.setdefault(note.who, note)
            fields = reading.fields | into.reading.fields
            if (
                into is not note
                and note.who.is_a_process
                and reading.fields.items() <= fields.items()
            ):
                kind = "started" if reading.kind == "started" else into.reading.kind
                into.reading, into.last = Reading("benign", kind, fields), max(into.last, note.last)
                continue
        kept.append(note)
    return kept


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
