"""From one log line to its role, kind and fields.

The first pattern that matches decides, a site's own before the built-in ones, and a line that
none matches is benign. A line's *shape* is its words without their digits. It selects the few
patterns worth trying, and a storm has few shapes, so that selection is cached. So is the one
for each set of keywords, since hexadecimal addresses make new shapes without end.

Most lines differ from an earlier one only in their digits. They have its *form*, and are read from
the places where its fields lay, with no pattern tried. So is a line that differs in its addresses
too, if the patterns take no notice of those.
"""

import re
import string
import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cache, lru_cache
from operator import itemgetter
from typing import TypeVar

from msgspec import Struct

from firstfault.evidence.logs import patterns
from firstfault.evidence.logs.kernel import has_a_programs_facility
from firstfault.evidence.logs.patterns import LineRole, Meaning, Pattern
from firstfault.evidence.logs.prefixes import message_start, strip_colour

MAX_LINE_CHARS = 4096  # of a longer line, only the two ends are read
MAX_CACHED_SELECTIONS = 1024
MAX_CACHED_FORMS = 2048
MAX_SIGNATURE_CHARS = 200
MAX_DIGITS = 18  # a longer number fits no integer on the wire, and stays text

# Kinds of line that show why a host ended a process. A bare "killed" may also be teardown.
KILLS = frozenset(("oom_kill", "segfault"))
# Kinds of a host's own line that a sound host may log too. They are recorded, and never convict.
UNPROVEN = frozenset(("unproven_gpu_error", "unproven_disk_error", "launch_failed"))
# Kinds that tell of a shared file system, and so of no host.
OF_SHARED_STORAGE = frozenset(("storage_lost", "storage_error"))

Fields = dict[str, int | str | list[int]]
_T = TypeVar("_T")

_NUMBERS = frozenset(
    {"missing_ranks"}
    | {"world_size", "stages"}
    | {"rank", "local_rank", "group_rank", "group_size", "step", "pid", "seq", "status"}
    | {"xid", "sxid", "timeout_ms", "last_enqueued", "last_completed", "exit_code", "signal"}
)
# Linux's numbers, whatever machine reads the logs. Shells and Slurm print the descriptions.
_SIGNALS = {
    name: number
    for number, names in {
        1: ("SIGHUP", "Hangup"),
        2: ("SIGINT", "Interrupt"),
        3: ("SIGQUIT", "Quit"),
        4: ("SIGILL", "Illegal instruction"),
        6: ("SIGABRT", "Aborted"),
        7: ("SIGBUS", "Bus error"),
        8: ("SIGFPE", "Floating point exception", "Floating-point exception"),
        9: ("SIGKILL", "Killed"),
        11: ("SIGSEGV", "Segmentation fault"),
        13: ("SIGPIPE", "Broken pipe"),
        15: ("SIGTERM", "Terminated"),
    }.items()
    for name in names
}
_DIGITS = string.digits.encode()
_TO_ZEROS = bytes.maketrans(_DIGITS, b"0" * len(_DIGITS))
_HEX_TO_ZEROS = bytes.maketrans(b"abcdef", b"000000")
_ADDRESS = re.compile(r"(?<![^\W_x])(?=\d*[a-f])[\da-f]{8,}(?![^\W_])", re.ASCII)
_ANY_DIGIT = re.compile(r"[0-9]")
_TO_WORDS = bytes(byte | 32 if chr(byte) in string.ascii_letters else 32 for byte in range(256))
_OWN_FAULTS = ("hardware", "software")
_MIXED_KINDS = ("exception", "cuda_error")  # each holds many different errors
_PATH = re.compile(r"""(?<!\w)(?:'[^'/]*/[^']*'|"[^"/]*/[^"]*")|(?<!\S)[^\s/]*/\S+""")
_QUOTED = re.compile(r"""(?<!\w)(?:'[^']*'|"[^"]*")""")
_AROUND = re.compile(r"^.*? NCCL WARN | \[repeated \d+x across cluster\].*")  # NCCL's and Ray's
_WORD = re.compile(r"\w+(?:[.-]\w+)*")
_VARIES = re.compile(r"\d|^(?:nan|inf)$")
_RAISED = re.compile(r"(?P<exception>(?:\w++\.)*+[A-Z][a-z]\w*)(?:: (?P<message>.{0,300}).*)?")
_LISTED_NUMBER = re.compile(r"[0-9]{1,9}")


class Reading(Struct, frozen=True, gc=False):
    role: LineRole
    kind: str
    fields: Fields


@dataclass(slots=True, eq=False)
class Form:
    """Lines that differ only in their digits, which mean the same and have their fields alike."""

    example: Reading
    numbers: list[tuple[str, slice]]  # the fields that vary, and where they lie
    texts: list[tuple[str, slice]]

    def read(self, line: str) -> Reading:
        example = self.example
        fields = example.fields.copy()
        for name, at in self.numbers:
            fields[name] = int(line[at])
        for name, at in self.texts:
            fields[name] = line[at]
        return Reading(example.role, example.kind, fields)


# A pattern, laid out for the loop that runs on every line: how to find it; each group's name,
# number and whether it stays text; the pattern; its constant fields.
_Groups = tuple[tuple[str, int, bool], ...]
_Step = tuple[Callable[[str], re.Match[str] | None], _Groups, Pattern, dict[str, int | str]]


@dataclass(slots=True)
class _Addressed:
    """Lines that differ only in their digits and their long hexadecimal words."""

    between: Callable[[bytes], object]  # takes what lies between those words
    expected: object
    form: Form | None


class Classifier:
    def __init__(self, extra: Iterable[str] = ()) -> None:
        """`extra` holds the text of a site's pattern files. Raises PatternError for a bad one."""
        sources = [*map(patterns.parse, extra), *_built_in()]
        self._lines = [pattern for source in sources for pattern in source.line]
        # A later field overwrites an earlier one, so the one with precedence runs last.
        self._fields = [pattern for source in sources for pattern in source.field][::-1]
        self._tables: dict[tuple[str, int], Meaning] = {
            (field, value): patterns.parse_meaning(meaning)
            for source in reversed(sources)
            for field, table in source.table.items()
            for meaning, values in table.items()
            for value in values
        }
        self.labels = [label.regex for source in sources for label in source.label]
        keys = {key for pattern in (*self._lines, *self._fields) for key in pattern.keys}
        self._words = frozenset(key for key in keys if " " not in key)
        self._phrases = sorted(keys - self._words)
        self._forms: dict[bytes, Form | None] = {}
        self._addressed: dict[bytes, _Addressed | None] = {}
        self._seen_once: set[bytes] = set()
        self._for_shape = lru_cache(MAX_CACHED_SELECTIONS)(self._select_by_shape)
        self._for_keys = lru_cache(MAX_CACHED_SELECTIONS)(self._select_by_keys)

    def classify(self, line: str) -> Reading:
        if "\x1b" in line:
            line = strip_colour(_ends(line))
        form = self.form(line) if len(line) <= MAX_LINE_CHARS else None
        return self.match(line) if form is None else form.read(line)

    def form(self, line: str) -> Form | None:
        """Takes a short line with no colours. A form is learned from its second line."""
        key = line.encode("utf-8", "replace").translate(_TO_ZEROS)
        if form := self._forms.get(key):
            return form
        alike = self._addressed.get(outline := key.translate(_HEX_TO_ZEROS))
        if alike and alike.between(key) == alike.expected:
            return alike.form
        if key in self._forms:
            return None
        if key in self._seen_once:
            form = _keep(self._forms, key, self._learn(line))
        elif outline in self._seen_once and outline not in self._addressed:
            _keep(self._addressed, outline, self._learn_addressed(line, key))
        else:
            if len(self._seen_once) >= 2 * MAX_CACHED_FORMS:
                self._seen_once.clear()
            self._seen_once.update((key, outline))
        return form

    def _learn_addressed(self, line: str, key: bytes) -> _Addressed | None:
        """It has a form if it is read alike with addresses of digits alone, and of letters."""
        edges = [at for found in _ADDRESS.finditer(key.decode("latin-1")) for at in found.span()]
        if not edges:
            return None
        digits, letters = (_with_addresses_of(each, line) for each in "0f")
        form = self._learn(digits)
        if form and not (
            all(letters[at].isdecimal() for _, at in form.numbers)
            and all(form.read(each) == self.match(each) for each in (line, letters))
        ):
            form = None
        between = itemgetter(*map(slice, (0, *edges[1::2]), (*edges[::2], None)))
        return _Addressed(between, between(key), form)

    def _learn(self, line: str) -> Form | None:
        """None if other digits could give the line another meaning."""
        spans: dict[str, slice] = {}
        for find, groups, pattern, constants in self._for_shape(_shape(line)):
            if not pattern.is_blind:
                return None
            if (found := find(line)) is None:
                continue
            spans = {name: span for name, span in spans.items() if name not in constants}
            taken = ((name, found.span(group)) for name, group, _ in groups)
            spans |= {name: slice(*span) for name, span in taken if span[0] >= 0}
            if pattern.means:
                if pattern.by or pattern.meaning[0] in _OWN_FAULTS:
                    return None
                break
        varying = [(name, at) for name, at in spans.items() if _ANY_DIGIT.search(line[at])]
        numbers = [(name, at) for name, at in varying if name in _NUMBERS]
        example = self.match(line)
        if not all(isinstance(example.fields[name], int) for name, _ in numbers):
            return None
        if not all(line[at].isdecimal() for _, at in numbers):
            return None
        return Form(example, numbers, [each for each in varying if each not in numbers])

    def match(self, line: str) -> Reading:
        """Tries the patterns on a line with no colours."""
        if len(line) > MAX_LINE_CHARS:
            line = _ends(line)
        fields: Fields = {}
        for find, groups, pattern, constants in self._for_shape(_shape(line)):
            if (found := find(line)) is None:
                continue
            if constants:
                fields.update(constants)
            for name, group, plain in groups:
                if (text := found[group]) is None:
                    continue
                if plain:
                    fields[name] = text
                elif text.isdecimal() and name != "missing_ranks" and len(text) <= MAX_DIGITS:
                    fields[name] = int(text)
                else:
                    fields.update(_converted(name, text))
            if pattern.means:
                role, kind = pattern.meaning
                if pattern.by and isinstance(value := fields.get(pattern.by), int):
                    role, kind = self._tables.get((pattern.by, value), pattern.meaning)
                if role in _OWN_FAULTS and has_a_programs_facility(line):
                    role, kind = "benign", "user_message"
                return Reading(role, kind, fields)
        return Reading("benign", "unknown", fields)

    def _select_by_shape(self, shape: bytes) -> list[_Step]:
        text = shape.decode() + " "
        keys = self._words.intersection(text.split())
        phrases = [each for each in self._phrases if each in text]
        return self._for_keys(keys.union(phrases) if phrases else keys)

    def _select_by_keys(self, keys: frozenset[str]) -> list[_Step]:
        return [
            (pattern.find, _groups(pattern), pattern, pattern.fields)
            for pattern in (*self._fields, *self._lines)
            if not keys.isdisjoint(pattern.keys)
        ]


def _keep(kept: dict[bytes, _T], key: bytes, value: _T) -> _T:
    if len(kept) >= MAX_CACHED_FORMS:
        kept.clear()
    kept[key] = value
    return value


def _with_addresses_of(character: str, line: str) -> str:
    return _ADDRESS.sub(lambda found: character * len(found[0]), line)


def _ends(line: str) -> str:
    half = MAX_LINE_CHARS // 2
    return line if len(line) <= MAX_LINE_CHARS else f"{line[:half]} {line[-half:]}"


def _shape(line: str) -> bytes:
    return line.encode("ascii", "replace").translate(_TO_WORDS, _DIGITS)


def _groups(pattern: Pattern) -> _Groups:
    named = pattern.compiled.groupindex.items()
    return tuple((name, group, name not in _NUMBERS) for name, group in named)


def _converted(name: str, text: str) -> Fields:
    """A numeric field that is more than digits."""
    if name == "missing_ranks":
        return {name: [int(rank) for rank in _LISTED_NUMBER.findall(text)]}
    if len(text) > MAX_DIGITS:
        return {name: _SIGNALS.get(text, text)}
    try:
        number = int(text)
    except ValueError:
        return {name: _SIGNALS.get(text, text)}
    if number < 0 and name == "exit_code":
        return {name: number, "signal": -number}
    return {name: number}


def classify(line: str) -> Reading:
    """Reads a line by the built-in patterns."""
    return _default().classify(line)


def warm() -> None:
    """Compiles the built-in patterns now, so that a fault's first line does not wait for it."""
    _default()
    for source in _built_in():
        for pattern in (*source.line, *source.field):
            _ = pattern.compiled


def as_raised(line: str) -> Reading | None:
    """Reads an unknown line that closely follows a traceback's frames.

    Only that place shows it to be an exception, if its class has a name such as `Halt`.
    """
    line = strip_colour(line[:MAX_LINE_CHARS]).rstrip()
    start = message_start(line)
    found = _RAISED.fullmatch(line, start)
    if found is None or line[:start].endswith("  "):  # indented, so it is a line of source
        return None
    return Reading("software", "exception", {k: v for k, v in found.groupdict().items() if v})


def signature(reading: Reading, line: str, host: str = "", site: str = "") -> str:
    """Equal for the same error on any host, rank or batch, and different for different errors.

    It is the message less whatever varies: prefixes, paths, the host's name and every word with
    a digit. A quoted value may come from the batch, or be all that tells two errors apart. So
    `site`, where a traceback says that the error was raised, takes its place if it is known.
    """
    if reading.kind not in _MIXED_KINDS:
        return reading.kind
    if "storage" in reading.fields:  # each library has its own words for a file system's failure
        return "an error of storage"
    message = _AROUND.sub("", strip_colour(line[:MAX_LINE_CHARS]))
    name, _, message = message[message_start(message) :].partition(":")
    message = _PATH.sub("", message)
    if host:
        message = re.sub(rf"\b{re.escape(host)}\b[\w.-]*", "", message)
    message, quoted = _QUOTED.subn("", message) if site else (message, 0)
    words = [word for word in _WORD.findall(message) if not _VARIES.search(word)]
    where = f" at {site}" if site and (quoted or not words) else ""
    return f"{name}: {' '.join(words)}"[:MAX_SIGNATURE_CHARS].rstrip(": ") + where


@cache
def _built_in() -> list[patterns.PatternFile]:
    return patterns.built_in()


_BUILDING = threading.Lock()  # two threads that wrap one function at once can corrupt CPython 3.11


@cache
def _default() -> Classifier:
    with _BUILDING:
        return Classifier()
