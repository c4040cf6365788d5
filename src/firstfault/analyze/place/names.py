"""The hosts' names, and which host each file is from.

A name is never invented. It is a host's if the job file lists it, if a log's own text gives it as
one, or if it is what varies between paths that are otherwise alike, as in dmesg/NAME.txt. Logs that
are only counted off show no host. One host may go by several names: a short and a long one, a pod's
or a container's, and a file's.
"""

import re
import string
from collections import defaultdict
from collections.abc import Iterable, Sequence

from firstfault.analyze.read import paths
from firstfault.analyze.read.collect import EMPTY, Collected
from firstfault.analyze.read.logfile import Log
from firstfault.analyze.read.who import named_in
from firstfault.job import hostlist

_SEPARATORS = re.compile(r"[._-]")
_DIGITS = re.compile(r"\d+")
_CONTAINER_ID = re.compile(r"[0-9a-f]{12}")
NOWHERE = frozenset(("", "localhost"))


class Names:
    def __init__(self, collected: Collected, listed: Sequence[str] = ()) -> None:
        self._listed = frozenset(listed)
        self._spellings: dict[str, str] = {}  # every name -> the one that is reported
        self._found: dict[str, str] = {}
        speakers = {log.path: _speakers(log) for log in collected.logs}
        self._add(listed)
        spoke = {name for names in speakers.values() for name in names}
        mentioned = {host for log in collected.logs for host in _mentioned(log)}
        self._add(spoke.union(name for name in mentioned if name == short(name)))
        for name in sorted(mentioned):  # a launcher may reach one host by several networks
            self._add([name])
        self._merge_labels(collected.logs)
        dumps = {_without_rank(dump.path) for dump in collected.dumps.values()}
        files = [*speakers, *sorted(dumps)]
        files += [each.path for each in collected.skipped if each.why == EMPTY]
        ranked = {log.path for log in collected.logs if "rank" in log.named}
        self._add_from_paths(files, ranked | dumps)
        self._of_file = {path: self.in_path(path) for path in files}
        self._match_files_with_speakers(collected.logs, speakers)

    @property
    def hosts(self) -> list[str]:
        return sorted(set(self._spellings.values()), key=hostlist.natural)

    def exactly(self, name: str) -> str:
        """The host of this name, or ""."""
        return self._spellings.get(name) or self._spellings.get(short(name), "")

    def within(self, text: str) -> str:
        """The host that a folder, a file or a peer is named after, such as h7-ib0.example."""
        if text not in self._found:
            cuts = [found.start() for found in _SEPARATORS.finditer(text[:255])]
            pieces = (
                text[start:end]
                for start in (0, *(cut + 1 for cut in cuts[:6]))
                for end in (len(text), *reversed(cuts))
            )
            self._found[text] = next(filter(self._spellings.__contains__, pieces), "")
        return self._spellings.get(self._found[text], "")

    def of_file(self, path: str) -> str:
        """The one host that a file is from, or ""."""
        return self.exactly(self._of_file[path])

    def of_dump(self, path: str) -> str:
        return self.of_file(_without_rank(path))

    def _add(self, names: Iterable[str]) -> None:
        """A long name is the short one's, unless two that are given together differ only there."""
        usable = sorted((n for n in names if hostlist.is_host_name(n)), key=lambda n: (len(n), n))
        long: dict[str, list[str]] = defaultdict(list)
        for name in usable:
            if name != short(name):
                long[short(name)].append(name)
        for name in usable:
            if name in self._spellings:
                continue
            if short(name) in self._spellings or len(long[short(name)]) < 2:
                self._spellings[name] = self._spellings.setdefault(short(name), name)
            else:
                self._spellings[name] = name
        self._found.clear()

    def _merge(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Each pair is a host's name on the outside, and the one that its programs print."""
        outer_of: dict[str, set[str]] = defaultdict(set)
        for outer, inner in pairs:
            outer_of[inner].add(outer)
        outers = {outer for each in outer_of.values() for outer in each}
        renamed = {
            inner: min(outer)
            for inner, outer in outer_of.items()
            if len(outer) == 1 and inner not in outers
        }
        for inner, outer in list(renamed.items()):
            if outer not in self._listed and (inner in self._listed or is_opaque(outer)):
                renamed[outer] = renamed[inner] = outer if is_opaque(inner) else inner
        self._spellings = {name: renamed.get(host, host) for name, host in self._spellings.items()}

    def _merge_labels(self, logs: Iterable[Log]) -> None:
        pairs = {
            (note.who.host, inner)
            for log in logs
            for note in log.notes
            if note.who.host
            if (inner := str(note.reading.fields.get("host" if note.is_exit else "printed_by", "")))
            if inner != note.who.host
        }
        self._add(inner for _, inner in pairs if inner not in NOWHERE)
        named = ((self.exactly(outer), self.exactly(inner)) for outer, inner in pairs)
        self._merge(pair for pair in named if all(pair))

    def _add_from_paths(self, files: Iterable[str], ranked: set[str]) -> None:
        shapes = {_DIGITS.sub("0", name) for name in self._spellings if _DIGITS.search(name)}
        families: dict[str, set[str]] = defaultdict(set)
        new, of_machines = set(), set()
        for file in files:
            if self.in_path(file):
                continue
            path = paths.without_random_folders(file)
            parts = path.split("/")
            of_a_machine = paths.is_a_kernel_log(path)
            for at, part in enumerate(parts):
                holds_ranks = file in ranked and at < len(parts) - 1
                for name in paths.possible_hosts(part):
                    if _DIGITS.sub("0", name) in shapes:
                        new.add(name)
                    elif of_a_machine or holds_ranks or _DIGITS.search(name):
                        families[_DIGITS.sub("", path.replace(name, "*"))].add(name)
                        if of_a_machine or at < len(parts) - 1:
                            of_machines.add(name)
        alike = (names for names in families.values() if len(names) > 1)
        self._add(new.union(*(x for x in alike if x & of_machines or not _are_counted(x))))

    def in_path(self, path: str) -> str:
        """The known host that a path is named after, or ""."""
        parts = path.split("/")[::-1]
        return next(filter(None, map(self.exactly, parts)), "") or next(
            filter(None, map(self.within, parts)), ""
        )

    def _match_files_with_speakers(self, logs: list[Log], speakers: dict[str, set[str]]) -> None:
        """What a file says outweighs where it lies. One that several hosts wrote is nobody's."""
        spoken = {
            path: {self.exactly(name) for name in names} - {""} for path, names in speakers.items()
        }
        by_text = {host for hosts in spoken.values() for host in hosts}
        # A file is one host's if its peers have files of their own, or would have spoken in it.
        apart = len({min(hosts) for hosts in spoken.values() if len(hosts) == 1}) > 1
        machines = {host for path, host in self._of_file.items() if paths.is_a_kernel_log(path)}
        pairs, unused = [], set()
        for log in logs:
            hosts, outer = spoken[log.path], self._of_file[log.path]
            if len(hosts | {self.exactly(name) for name in _launched_on(log)}) > 1:
                self._of_file[log.path] = ""
            elif hosts and outer and outer not in by_text:
                if outer in machines or outer in self._listed or is_opaque(min(hosts)):
                    pairs.append((outer, min(hosts)))
                else:
                    self._of_file[log.path] = min(hosts)
                    unused.add(outer)
            elif hosts and (outer or apart or any(n.reading.kind == "started" for n in log.notes)):
                self._of_file[log.path] = min(hosts)
        for log in logs:  # two listed hosts are never one, so then the file is only misplaced
            if len(hosts := spoken[log.path]) == 1 and hosts <= self._listed:
                self._of_file[log.path] = self._of_file[log.path] and min(hosts)
        self._merge(pair for pair in pairs if not self._listed.issuperset(pair))
        for name in unused.difference(self._of_file.values()):
            self._spellings.pop(name, None)


def reread_paths(logs: Sequence[Log], listed: Sequence[str]) -> None:
    """A word in a host's name, as in rerank-3 or kernel-tune-0, says nothing of its file."""
    hosts = {short(name) for log in logs for name in _speakers(log)}.union(map(short, listed))
    misleading = [host for host in hosts if paths.fields(host) or paths.is_a_kernel_log(host)]
    shapes = {r"\d+".join(map(re.escape, _DIGITS.split(host))) for host in misleading}
    for log in logs if shapes else ():
        path = re.sub("|".join(sorted(shapes, key=lambda x: (-len(x), x))), "host", log.path)
        agents = {name: text for name, text in log.named.items() if name == "host"}
        log.named = paths.fields(path) | agents
        log.who, log.is_a_kernels = named_in(log.named), paths.is_a_kernel_log(path)


def _are_counted(names: set[str]) -> bool:
    """As a run's files are, by rank or by node: llama3-0.log, llama3-1.log and so on."""
    numbers = sorted(int(name[len(name.rstrip(string.digits)) :][:9] or -1) for name in names)
    first = min(max(numbers[0], 0), 1)
    return numbers == [*range(first, first + len(names))]


def _speakers(log: Log) -> set[str]:
    """The hosts whose own programs wrote in this file. torchrun's summary is of its own host."""
    names = {
        note.who.host
        for note in log.notes
        if note.who.host
        if "host" not in note.reading.fields or "local_rank" in note.reading.fields
    }
    return (names | {log.named.get("host", "")}) - NOWHERE


def _launched_on(log: Log) -> set[str]:
    return {note.who.host for note in log.notes if note.is_exit} - NOWHERE


def _mentioned(log: Log) -> list[str]:
    lists = {x.who.host for x in log.notes if x.who.host and "host" in x.reading.fields} - NOWHERE
    return [host for each in lists for host in expand(each)]


def expand(hosts: str) -> list[str]:
    """Slurm names several hosts at once."""
    try:
        return hostlist.expand(hosts)
    except hostlist.HostlistError:
        return []


def _without_rank(dump: str) -> str:
    """Thousands of dumps then have one path to look at."""
    return dump.rstrip(string.digits)


def short(name: str) -> str:
    return name if name[:1].isdigit() and paths.ADDRESS.match(name) else name.partition(".")[0]


def is_opaque(name: str) -> bool:
    """Such a name is reported only if its host has no other."""
    return bool(_CONTAINER_ID.fullmatch(name) or paths.ADDRESS.fullmatch(name))
