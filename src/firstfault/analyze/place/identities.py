"""Joins what all the files say of each process, so that every line gets a host and a rank.

A process goes by many numbers: its rank, its local rank, its task and its pid. Any line that gives
two of them ties them together, as NCCL's "Init" lines and torchrun's summary do.
"""

from collections import Counter
from collections.abc import Iterator, Sequence

from msgspec.structs import astuple, replace

from firstfault.analyze.place import layout, names, renumbering, torchrun_restarts
from firstfault.analyze.place.layout import UNNAMED, Ties
from firstfault.analyze.place.lines import Line
from firstfault.analyze.read.collect import Collected
from firstfault.analyze.read.dumps import MAX_RANKS
from firstfault.analyze.read.jobfile import JobFile
from firstfault.analyze.read.logfile import Log, Note
from firstfault.analyze.read.who import NOBODY, Who, said_in

_OF_THE_SIZE = frozenset(("group_size", "world_size", "missing_ranks"))
_OF_THE_LAUNCHER = frozenset(("cancelled", "launcher_summary"))


class Identities:
    def __init__(self, collected: Collected, described: JobFile | None) -> None:
        self.names = names.Names(collected, described.hosts if described else ())
        self._drop_false_ranks(collected.logs)
        self.lines = [line for log in collected.logs for line in self._lines_of(log)]
        self._processes: dict[tuple[str, int], Who] = {}  # by host and pid
        ties = Ties(ranks=max((dump.world_size for dump in collected.dumps.values()), default=0))
        for rank, dump in collected.dumps.items():
            if host := self.names.of_dump(dump.path):
                ties.hosts[rank] = host
        ranked_files = [log.who.rank for log in collected.logs]
        ties.ranks = max([ties.ranks, *(rank + 1 for rank in ranked_files if rank is not None)])
        self._read_group_ranks()
        listed = described.hosts if described else ()
        self._read_tasks(ties, listed)
        self._former, lost = renumbering.former(self.lines, self.names.hosts, listed)
        self._tie(collected, ties)
        self.contested = renumbering.contested(self.lines, self._former)
        ties.ran -= lost
        # These had a rank that another host has had since, or may have.
        left = lost & {host for host, _ in self._former}
        named = [host for host in self.names.hosts if host not in left]
        self.layout, self.contradiction = layout.place(ties, named, described)
        self.left_behind = left - self.layout.by_host.keys()
        for host, rank in self._former:  # if nobody is seen to have it since, any of them may
            is_vacant = rank < self.layout.ranks and self.layout.host(rank).startswith(UNNAMED)
            if is_vacant and sum((each, rank) in self._former for each in self.left_behind) > 1:
                self.contested.setdefault(rank, set()).update({host} & self.left_behind)
        resolved: dict[Who, Who] = {}
        for line in self.lines:
            if (who := resolved.get(line.who)) is None:
                who = resolved[line.who] = self.resolve(line.who)
            line.who = who

    def resolve(self, who: Who) -> Who:
        """With its host and its rank, where those are known. Then nothing else is kept."""
        if who.rank is None and who.pid is not None:
            who = who.over(self._processes.get((who.host, who.pid), NOBODY))
        rank, here = who.rank, self.layout.ranks_on(who.host)
        if rank is not None and (who.host, rank) in self._former:
            rank = here[rank % len(here)] if here else None
        if rank is None and who.local_rank is not None and who.local_rank < len(here):
            rank = here[who.local_rank]
        if rank is not None and rank < self.layout.ranks:
            return Who(self.layout.host(rank), rank)
        if who.local_rank is not None:
            return Who(who.host, local_rank=who.local_rank)
        return Who(who.host, pid=who.pid)

    def _drop_false_ranks(self, logs: list[Log]) -> None:
        """A number that several hosts' files bear is no rank, as in lora_rank16-HOST.log."""
        placed = {(x.who.rank, self.names.of_file(x.path)) for x in logs if x.who.rank is not None}
        hosts = Counter(rank for rank, host in placed if host)
        for log in logs:
            if log.who.rank is not None and hosts[log.who.rank] > 1:
                log.who = replace(log.who, rank=None)

    def _lines_of(self, log: Log) -> Iterator[Line]:
        """With what the file's path says, and what its other lines say of the same pid."""
        file = replace(log.who, host=self.names.of_file(log.path))
        own = {n.who.rank for n in log.notes if not n.is_exit and n.reading.role != "benign"}
        if not own <= {None, file.rank}:  # its number is not a rank after all
            file = replace(file, rank=None)
        whole = Who(file.host, task=file.task)
        known = {note.who.pid: note.who for note in log.notes if note.who.host or note.who.rank}
        whos: dict[tuple[Who, bool], Who] = {}
        lines = []
        for note in reversed(log.notes):  # torchrun names a process in full only at the end
            who, reading = note.who, note.reading
            kind, fields = reading.kind, reading.fields
            if note.is_exit and who.pid is not None:
                if who.host and who.rank is not None:
                    known[who.pid] = who
                elif not (who.host or file.host):
                    who = who.over(known.get(who.pid, NOBODY))
            if kind == "introduction":  # it counts only if that is a known host
                host = self.names.exactly(who.host or str(fields.get("place", "")))
                who = replace(who, host=host) if host else NOBODY
            if (names_a_host := "host" in fields) and not who.is_a_process:
                lines += self._about_hosts(note, log)
                continue
            of_another = names_a_host or (note.is_exit and who.is_a_process)
            key = who, of_another or kind in _OF_THE_LAUNCHER
            if (placed := whos.get(key)) is None:
                named = replace(who, host=self.names.exactly(who.host)) if who.host else who
                placed = whos[key] = named.over(whole if key[1] else file)
            lines.append(Line(note, log, placed, reading.role, kind, fields, note.stamp))
        return reversed(lines)

    def _about_hosts(self, note: Note, log: Log) -> list[Line]:
        """One line of Slurm's may be about several hosts, or several tasks."""
        hosts = list(filter(None, map(self.names.exactly, names.expand(note.who.host))))
        tasks = _tasks(str(note.reading.fields.get("tasks", ""))) if len(hosts) == 1 else []
        whos = [Who(hosts[0], task=task) for task in tasks] or list(map(Who, hosts))
        role, kind, fields = astuple(note.reading)
        return [Line(note, log, who, role, kind, fields, note.stamp) for who in whos[::-1]]

    def _read_group_ranks(self) -> None:
        """A number within a group is the rank itself, if that group is the whole job.

        It is if no two processes have the same number, and it has room for every rank.
        """
        numbered = [line for line in self.lines if "group_rank" in line.fields]
        if all(line.who.rank is not None for line in numbered):
            return
        highest = max((line.who.rank or 0 for line in self.lines), default=0)
        size = max((line.number("group_size") or 0 for line in numbered), default=0)
        joined = [line for line in numbered if line.number("group_size") == size > highest]
        # Before 2.2 PyTorch put no rank before its watchdog's lines.
        watched = [x for x in numbered if x.role != "benign" and not x.who.is_a_process]
        one_group = len({line.number("seq") for line in watched} - {None}) <= 1
        for lines in (joined, watched if one_group else []):
            claims = {(line.number("group_rank"), line.who) for line in lines}
            agreed = all(who.rank in (None, rank) for rank, who in claims)
            holders = {(rank, who.host, who.pid) for rank, who in claims}
            if agreed and len(holders) == len(dict(claims)):
                for line in lines:
                    line.who = line.who.over(said_in({"rank": line.fields["group_rank"]}))

    def _read_tasks(self, ties: Ties, listed: Sequence[str]) -> None:
        """A task is one rank, or else a launcher with all the ranks of its host."""
        for line in self.lines:
            if "mpi" in line.fields and "rank" in line.fields:
                line.who = replace(line.who, rank=None, task=line.who.rank)
        tasked = {line.who for line in self.lines if line.who.task is not None}
        if not tasked:
            return
        hosts = _hosts_of_tasks(self.lines)
        highest = max((line.who.rank or 0 for line in self.lines), default=0)
        launchers = any(who.rank not in (None, who.task) for who in tasked) or any(
            line.who.local_rank is not None or line.kind == "launched" for line in self.lines
        )
        one_each = len(set(hosts.values())) == len(hosts)
        places = {host: at for at, host in enumerate(listed)}
        launchers |= any(hosts) and all(places.get(host) == task for task, host in hosts.items())
        if one_each and len(hosts) > 1:
            launchers |= max(highest, ties.ranks - 1) >= 2 * len(hosts) > max(hosts) + 1
        tasks = sorted({who.task for who in tasked if who.task is not None})
        for each in tasks if launchers and one_each else ():
            ties.order[hosts.setdefault(each, f"{UNNAMED}task {each}")] = each
        for line in self.lines:
            if (task := line.who.task) is not None:
                line.who = line.who.over(Who(hosts.get(task, ""), None if launchers else task))

    def _tie(self, collected: Collected, ties: Ties) -> None:
        for log in collected.logs:
            rank, host = log.who.rank, self.names.of_file(log.path)
            if rank is not None and host and not log.notes:
                ties.hosts[rank] = host
            if host and not log.notes and not log.is_a_kernels:
                ties.ran.add(host)
        for who in dict.fromkeys(line.who for line in self.lines):
            if who.pid is not None and (who.rank is not None or who.local_rank is not None):
                known = self._processes.get((who.host, who.pid), NOBODY)
                self._processes[who.host, who.pid] = who.over(known)
            if who.rank is not None and (who.host, who.rank) not in self._former:
                ties.ranks = max(ties.ranks, who.rank + 1)
                if who.host:
                    ties.hosts[who.rank] = who.host
                if who.local_rank is not None and who.local_rank <= who.rank:
                    ties.local_ranks[who.rank] = who.local_rank
        stated = 0
        for line in self.lines:
            if line.kind in ("started", "progress") or line.note.is_exit:
                ties.ran.add(line.who.host)
            if _OF_THE_SIZE.isdisjoint(fields := line.fields):
                continue
            size = fields.get("group_size") or fields.get("world_size")
            if isinstance(size, int) and stated < size <= MAX_RANKS:
                stated = size
            if isinstance(missing := fields.get("missing_ranks"), list):
                ties.ranks = max(ties.ranks, min(max(missing, default=0) + 1, MAX_RANKS))
        ties.ran.discard("")
        ties.size_is_stated = bool(collected.dumps) or stated >= ties.ranks
        ties.ranks = max(ties.ranks, stated)


def _hosts_of_tasks(lines: Sequence[Line]) -> dict[int, str]:
    """A requeue may give a task another host. So only the latest word counts, if it is recent."""
    named = [
        (task, line) for line in lines if line.who.host and (task := line.who.task) is not None
    ]
    named.sort(key=lambda each: each[1].note.last)
    return {
        task: line.who.host for task, line in named if not torchrun_restarts.is_stepped_past(line)
    }


def _tasks(listed: str) -> list[int]:
    """As srun lists them: 0-3,8. One host has few."""
    tasks: list[int] = []
    for first, _, last in (part.partition("-") for part in listed.split(",")):
        if first.isdecimal() and (last or first).isdecimal() and len(first + last) < 16:
            tasks += range(int(first), min(int(last or first) + 1, MAX_RANKS))[:256]
    return tasks[: layout.MAX_RANKS_PER_HOST]
