"""Which process a line is of, as far as the line itself says."""

import re
from collections.abc import Mapping, Sequence

from msgspec import Struct

from firstfault.analyze import paths
from firstfault.analyze.dumps import MAX_RANKS

MAX_CACHED_LABELS = 1 << 15
_GROUP_NAME = re.compile(r"\(\?P<\w+>")
# kubectl and docker put a stamp of their own before a label.
_STAMP = r"(?:\d{4}-\d\d-\d\dT[\d:.]+Z (?:std(?:out|err) [FP] )?)?"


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


def named_in(fields: Mapping[str, object]) -> Who:
    def number(name: str, limit: int = MAX_RANKS) -> int | None:
        text = str(fields.get(name, ""))
        return int(text) if text.isdecimal() and len(text) < 10 and int(text) < limit else None

    host = str(fields.get("host") or "")
    return Who(host, number("rank"), number("local_rank"), number("task"), number("pid", 1 << 30))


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

    def read(self, line: str) -> Who:
        if (found := self._find(line)) is None:
            return NOBODY
        if (who := self._known.get(text := found["labels"])) is None:
            if len(self._known) >= MAX_CACHED_LABELS:
                self._known.clear()
            who = self._known[text] = self._parse(line, *found.span("labels"))
        return who

    def _parse(self, line: str, at: int, end: int) -> Who:
        who = NOBODY
        while at < end:
            found = next(filter(None, (each.match(line, at) for each in self._formats)), None)
            if found is None or found.end() == at:
                break
            label, at = named_in(found.groupdict()), found.end()
            if not label.host or paths.could_be_a_host(label.host):
                who = who.over(label)
        return who
