"""Which process a line is of, as far as the line itself says."""

import re
from collections.abc import Mapping, Sequence

from msgspec import Struct

from firstfault.analyze.read import paths
from firstfault.analyze.read.dumps import MAX_RANKS
from firstfault.evidence.logs.classify import MAX_CACHED_FORMS, Fields, Form
from firstfault.evidence.logs.patterns import is_blind_to_digits

MAX_CACHED_LABELS = 1 << 15
_GROUP_NAME = re.compile(r"\(\?P<\w+>")
# kubectl and docker put a stamp of their own before a label.
_STAMP = r"(?:\d{4}-\d\d-\d\dT[\d:.]+(?:Z|[+-]\d\d:\d\d) (?:std(?:out|err) [FP] )?)?"


class Who(Struct, frozen=True, array_like=True, gc=False):
    """The process that printed a line or, on a launcher's line, the one that it reports on."""

    host: str = ""
    rank: int | None = None
    local_rank: int | None = None
    task: int | None = None  # Slurm's, which is one rank or a whole host's launcher
    pid: int | None = None

    def over(self, other: "Who") -> "Who":
        """This, with what it leaves open taken from `other`."""
        return Who(
            self.host or other.host,
            other.rank if self.rank is None else self.rank,
            other.local_rank if self.local_rank is None else self.local_rank,
            other.task if self.task is None else self.task,
            other.pid if self.pid is None else self.pid,
        )

    @property
    def is_a_process(self) -> bool:
        return not (self.rank is None and self.local_rank is None and self.pid is None)


NOBODY = Who()


def named_in(texts: Mapping[str, str | None]) -> Who:
    """From the groups of a label's or a path's format."""
    numbers = (texts.get(name) or "" for name in ("rank", "local_rank", "task", "pid"))
    rank, local_rank, task, pid = (
        int(x) if x.isdecimal() and len(x) < 10 else None for x in numbers
    )
    return Who(texts.get("host") or "", _rank(rank), _rank(local_rank), _rank(task), pid)


def said_in(fields: Fields) -> Who:
    """From a line's fields."""
    get = fields.get
    pid = get("pid")
    return Who(
        str(get("host", "")),
        _rank(get("rank")),
        _rank(get("local_rank")),
        pid=pid if isinstance(pid, int) else None,
    )


def _rank(number: object) -> int | None:
    return number if isinstance(number, int) and 0 <= number < MAX_RANKS else None


def of_joined_file(path: str) -> Who:
    """Whose a file was, before it was joined to others."""
    hosts = {host for part in path.split("/") for host in paths.possible_hosts(part)}
    numbered = [host for host in hosts if any(map(str.isdigit, host))]
    return named_in(paths.fields(path)).over(Who(numbered[0] if len(numbered) == 1 else ""))


class Labels:
    """Reads what launchers put before each line. One search finds a label, and few are new."""

    def __init__(self, formats: Sequence[str]) -> None:
        self._formats = [re.compile(each, re.ASCII) for each in formats]
        either = "|".join(f"(?:{_GROUP_NAME.sub('(?:', each)})" for each in formats)
        self._find = re.compile(f"{_STAMP}(?P<labels>(?:{either}){{1,3}})", re.ASCII).match
        self._known: dict[str, Who] = {}
        self._are_blind = all(map(is_blind_to_digits, formats))
        self._places: dict[Form | None, slice] = {}

    def read(self, line: str, form: Form | None = None) -> Who | None:
        """Takes a line with no colours. Lines of one form have their labels in one place."""
        if (at := self._places.get(form)) is None:
            at = slice(*found.span("labels")) if (found := self._find(line)) else slice(0, 0)
            if form and self._are_blind:
                if len(self._places) >= MAX_CACHED_FORMS:
                    self._places.clear()
                self._places[form] = at
        if (who := self._known.get(text := line[at])) is None:
            if len(self._known) >= MAX_CACHED_LABELS:
                self._known.clear()
            who = self._known[text] = self._parse(line, at.start, at.stop)
        return None if who is NOBODY else who

    def place(self, form: Form) -> slice | None:
        """Where the lines of a form that has been read have their labels, if that is fixed."""
        return self._places.get(form)

    def _parse(self, line: str, at: int, end: int) -> Who:
        who = NOBODY
        while at < end:
            found = next(filter(None, (each.match(line, at) for each in self._formats)), None)
            if found is None or found.end() == at:
                break
            texts, at = found.groupdict(), found.end()
            label = of_joined_file(texts["path"]) if texts.get("path") else named_in(texts)
            is_a_collectors = found[0].startswith(("[pod/", "[host/"))  # so it may be any word
            if not label.host or is_a_collectors or paths.could_be_a_host(label.host):
                who = who.over(label)
        return who
