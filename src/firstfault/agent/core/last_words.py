"""What one rank has printed that could explain its own death.

A job may print any text, such as a sample of its training data. So nothing here is a fault by
itself: it is read only once the process has ended, and only the latest error counts.
"""

import re
from math import inf

from msgspec import Struct

from firstfault.evidence.events import SYMPTOM_ROLES
from firstfault.evidence.logs.classify import KILLS, MAX_LINE_CHARS, Reading, as_raised
from firstfault.evidence.logs.prefixes import message_start, strip_colour

# A rank's last operation can complete a little after its traceback is read.
CLUE_SLACK_S = 1.0
LINES_TO_EXCEPTION = 3  # from a traceback's last frame: its source, its carets, and the exception

_FRAME = re.compile(r'File "(?:[^"]*/)?(?P<file>[^"/]+)", line (?P<line>\d+)')
_RAISED = re.compile(r"[\w.]*(?:Error|Exception)\w*: |what\(\): ")
# The GPU's runtime speaks first in its own errors. A script's error that quotes one does not.
_RAISED_BY_THE_RUNTIME = re.compile(
    r"(?:[\w.]*(?:Runtime|Accelerator|Backend|Cuda|Driver)Error|what\(\)): +"
    r"(?:\[[^\]]*\] |[\w ]* terminated with exception: )*(?:CUDA|cuda|HIP|Triton|NCCL|self-test:)"
)
# Python prints one of these between an error and the one that a script raised over it.
_CHAINED = ("was the direct cause of the following exception:", "another exception occurred:")
_NCCL_CAUSE = "Last error:"  # PyTorch gives NCCL's own message on the line after this
_OWN_EXCEPTION = Reading("software", "exception", {})


class Clue(Struct, frozen=True, gc=False):
    reading: Reading
    line: str
    at_s: float
    site: str = ""  # the file and line that raised it, if a traceback came with it


class Said(Struct, frozen=True, array_like=True):
    """What a successor needs of them, since it will not read those lines again."""

    error: Clue | None = None
    is_last: bool = False  # no line has come since
    symptom_at_s: float = -inf
    raised_symptom_at_s: float = -inf
    uncaught_symptom_at_s: float = -inf


class LastWords:
    def __init__(self, rank: int, said: Said | None = None) -> None:
        self._rank, said = rank, said or Said()
        self.symptom_at_s = said.symptom_at_s
        self.raised_symptom_at_s = said.raised_symptom_at_s
        self.uncaught_symptom_at_s = said.uncaught_symptom_at_s  # one that came with a traceback
        self._error = said.error
        self._previous = said.error.line if said.error and said.is_last else ""
        self._site = ""
        self._site_at_s = -inf
        self._chained = False
        self._lines_since_frame = inf

    def said(self) -> Said:
        is_last = self._error is not None and self._error.line is self._previous
        symptoms = self.symptom_at_s, self.raised_symptom_at_s, self.uncaught_symptom_at_s
        return Said(self._error, is_last, *symptoms)

    def note(self, reading: Reading, line: str, now_s: float) -> None:
        """Takes in every line that the process printed, in order."""
        previous, self._previous = self._previous, line
        self._lines_since_frame += 1
        if reading.kind == "unknown" and self._lines_since_frame <= LINES_TO_EXCEPTION:
            reading = as_raised(line) or reading
        if reading.role == "benign":
            if reading.kind == "stack_frame" and (frame := _FRAME.search(line)):
                self._site, self._site_at_s = f"{frame['file']}:{frame['line']}", now_s
                self._lines_since_frame = 0
            elif line.endswith(_CHAINED):
                self._chained = True
        elif reading.kind == "ranks_failed":  # it goes on to quote the errors of those it lists
            listed = reading.fields.get("missing_ranks")
            if not (isinstance(listed, list) and self._rank in listed):
                self.symptom_at_s = self.raised_symptom_at_s = self.uncaught_symptom_at_s = now_s
        elif reading.role in SYMPTOM_ROLES:
            self.symptom_at_s = now_s
            if "Error: " in line:
                self.raised_symptom_at_s = now_s
                if self._site_now(now_s):
                    self.uncaught_symptom_at_s = now_s
        else:
            self._note_error(reading, line, previous, now_s)

    def error(self, moved_at_s: float) -> Clue | None:
        """Its latest error, unless the rank went on working after it."""
        error = self._error
        if error is None or error.at_s < moved_at_s - CLUE_SLACK_S:
            return None
        if error.reading.role == "hardware":
            # It quarantines a host, so it needs a traceback, or to be the very last sign of life.
            thrown = error.site or "what():" in error.line
            last = error.line is self._previous and error.at_s >= moved_at_s
            return error if thrown or last else None
        return error

    def _note_error(self, reading: Reading, line: str, previous: str, now_s: float) -> None:
        message = strip_colour(line[:MAX_LINE_CHARS])
        message = message[message_start(message) :]
        of_device = reading.role == "hardware" and (
            _RAISED_BY_THE_RUNTIME.match(message)
            or (previous.endswith(_NCCL_CAUSE) and reading.kind != "port_down")
        )
        if not of_device and (reading.role == "hardware" or reading.kind in KILLS):
            if _RAISED.match(message):
                reading = _OWN_EXCEPTION  # whatever its message quotes
            elif reading.role == "hardware":
                return
        chained, self._chained = self._chained, False
        if chained and self._error and self._error.reading.role == "hardware":
            return  # the script has wrapped its device's error in one of its own
        self._error = Clue(reading, line, now_s, self._site_now(now_s))

    def _site_now(self, now_s: float) -> str:
        return self._site if now_s - self._site_at_s <= CLUE_SLACK_S else ""
