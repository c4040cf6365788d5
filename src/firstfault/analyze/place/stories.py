"""Sorts the lines of all logs by whom they are about, and says how each process ended.

Within one process, order is causal order. So the first thing that went wrong for a process, after
its last steps, says whether it failed by itself or was a victim. Whatever a scheduler's order to
stop comes before is teardown.
"""

import re
import statistics
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain

from msgspec.structs import replace

from firstfault.analyze.place import tails
from firstfault.analyze.place.identities import Identities
from firstfault.analyze.place.last_start import Starts
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.place.lines import (
    BLOCKED,
    NOTICED,
    TIMED_OUT,
    Line,
    is_record,
    is_trouble,
    missing_ranks,
)
from firstfault.analyze.read import giving_up, paths
from firstfault.analyze.read.logfile import RIDDEN_OUT_STEPS, Log
from firstfault.analyze.read.who import NOBODY, Who
from firstfault.evidence.logs.stamps import Stamp

LINES_OF_AN_ERROR = 5  # its later lines may tell of the wait

# What a program that watches the whole job says of a node. `outright` weighs these.
_STATEMENTS = frozenset(
    {"launch_failed", "ssh_failed", "evicted", "ras_missing", "ras_behind", "roll_call"}
    | {"result_changed", "result_repeated", "result_refuted", "result_confirmed"}
)
_OF_THE_LAUNCHER = frozenset(("cancelled", "launcher_summary", "node_slow", "unkillable_task"))
_FAILING_EXITS = frozenset(("worker_exit", "abort"))  # a victim's, or the sequel to an own error
_OF_TWO_SIDES = frozenset(("size_mismatch",))
_OF_GIVING_UP = frozenset(("own_watchdog", "word_of_a_wait"))
_LOOPBACK = re.compile(r"localhost|127\.|::1$")


@dataclass(slots=True)
class Story:
    """What one process printed, and what its launcher said of it.

    Lines that name only their host make one story for that host.
    """

    who: Who
    lines: list[Line] = field(default_factory=list)  # since its last steps
    exits: list[Line] = field(default_factory=list)
    survived: int = 0  # earlier error lines, which the job went on stepping after
    last_survived: Line | None = None
    survived_a_wait: bool = False  # by the order of lines, which joining files can upset
    progress: Line | None = None
    joined: Line | None = None  # its last line about joining a group
    steps: dict[str, int] = field(default_factory=dict)  # the last in each of its files
    logs: list[Log] = field(default_factory=list)
    cut: bool = False  # its log has lost its end, or its beginning

    @property
    def last_step(self) -> int:
        return (self.progress.number("step") or 0) if self.progress else 0

    def first(self, kinds: frozenset[str]) -> Line | None:
        for line in self.lines:
            if line.kind in kinds:
                return line
        return None

    def joined_after(self, line: Line) -> bool:
        joined = self.joined
        return joined is not None and joined.log is line.log and joined.note.last > line.note.last

    @property
    def blocked(self) -> bool:
        return any(map(_tells_of_a_wait, self.lines))

    @property
    def is_whole(self) -> bool:
        """Whether all that it printed is here, so that its having said nothing means something."""
        own = (log.who.rank in (None, self.who.rank) for log in self.logs)
        return any(own) and not self.cut

    @property
    def failing_exit(self) -> Line | None:
        """The launcher's word that it ended badly, if that came before any order to stop it."""
        first = self.exits[0] if self.exits else None
        failed = first and first.kind in _FAILING_EXITS and first.number("exit_code") != 0
        return first if failed else None

    @property
    def own_error(self) -> Line | None:
        """Its own error, unless it had already noticed trouble elsewhere."""
        # An exception at the end of a cut log may have been caught, unless the exit confirms it.
        last_words = not self.cut or self.failing_exit is not None
        if self.first(_OF_TWO_SIDES):  # PyTorch gives that cause after its own error
            return None
        error = None
        for line in (*self.lines, *self.exits):
            if line.role == "software" and line.note.of_a_thread:
                error = error or line  # it stands only if nothing worse follows
            elif line.role == "software" and (last_words or line.kind != "exception"):
                error = line
                if line.kind != "exception":  # it outlived any exception but the last
                    break
            elif line.kind in NOTICED or line.kind == "forced_kill" or line.role == "link":
                break
        return error

    @property
    def lived_on(self) -> bool:
        """Whether it went on to wait like the rest, or had to be stopped."""
        if not self.who.is_a_process:
            return self.first(TIMED_OUT) is not None
        return self.blocked or any(line.kind in ("sigterm", "forced_kill") for line in self.exits)


class Stories:
    def __init__(self, logs: list[Log], identities: Identities) -> None:
        self.layout, self._names, self._resolve = (
            identities.layout,
            identities.names,
            identities.resolve,
        )
        self.all: dict[Who, Story] = {}
        self.records: dict[str, list[Line]] = defaultdict(list)  # by the host they are about
        self.launcher: dict[str, list[Line]] = defaultdict(list)
        self.job_logs: dict[str, list[Log]] = defaultdict(list)
        self.pids: dict[str, set[int]] = defaultdict(set)  # of the job's processes, by host
        self.ranks_by_bus: dict[str, dict[str, int | None]] = defaultdict(dict)
        self.setup: dict[str, dict[str, Line]] = defaultdict(dict)  # NCCL's, by host and field
        self.torn_down: list[Line] = []  # own errors that followed an order to stop
        self.unplaced: list[Line] = []  # errors of no known host or rank
        self.statements: list[Line] = []
        self.stages = 1  # of the pipeline, if a log says
        self._by_address: dict[str, set[str]] = defaultdict(set)
        # The first order to stop, by path and host. The scheduler's is for every host.
        self._stopped: dict[tuple[str, str], Line] = {}
        self._unsigned: dict[str, list[Line]] = defaultdict(list)  # by path
        for line in identities.lines:
            self._learn(line)
        self.starts = starts = Starts(logs, identities)
        self.clocks = starts.clocks
        for line in starts.lines:
            self._learn_of_the_last_start(line)
        for line in identities.lines:
            if line in starts.earlier and is_trouble(line) and line.kind not in _STATEMENTS:
                self._story(line.who).survived += line.note.repeats
        errors = list(filter(is_trouble, starts.lines))
        failed = {x.log.path for x in errors if x.note.is_exit and not self._follows_a_stop(x)}
        # No process had failed when these orders came, so the job was stopped from outside.
        self._from_outside = {
            path
            for (path, _), line in self._stopped.items()
            if line.text("reason") or path not in failed
        }
        # Horovod's coordinator is a thread of rank 0. If it misses that rank, it tells of no wait.
        calls = [line for line in errors if line.kind == "stall_warning"]
        callers = {line.who for line in calls if line.who.rank in missing_ranks(line)}
        for line in sorted(errors, key=lambda line: not line.note.is_exit):
            is_a_call = line.kind == "stall_warning" and line.who in callers
            self._file(replace(line, kind="roll_call") if is_a_call else line)
        self._restore_last_words()
        self._adopt_unsigned()
        self._note_logs(logs, identities.lines)
        blank = (log.path for log in logs if not (log.notes or log.is_a_kernels))
        # Hosts of the job that have a log, with no line in any that is recognized.
        self.wordless = {self._names.of_file(path) for path in blank} - self.job_logs.keys()
        self.wordless &= self.layout.by_host.keys()
        self.hosts = {*self.layout.by_host, *self.job_logs, *self.launcher} - {""}
        if len(self.hosts) > len(self.layout.by_host) and self.layout.size_is_stated:
            self.hosts = set(self.layout.by_host)
        self.of_rank = {who.rank: story for who, story in self.all.items() if who.rank is not None}
        self.on_host: dict[str, list[Story]] = defaultdict(list)
        for who, story in self.all.items():
            self.on_host[who.host].append(story)
        for host, here in self.on_host.items():
            _share_unsigned_waits(here, len(self.layout.ranks_on(host)))
        self._words_of_waits: dict[str, list[Line]] = defaultdict(list)  # by host
        for line in _told_of_giving_up(starts.lines):
            if not (self._is_stepped_past(line) or self._follows_a_stop(line)):
                self._words_of_waits[line.who.host].append(line)
        self.clocks.line_up(self._waits_began())
        self.is_comparable = self.clocks.comparable(
            [(host, at) for host, x, stamp in self._dated() for at in (stamp, _began(x, stamp))]
        )
        self.stalled_at = self._date_stall()

    @property
    def steps_are_dated(self) -> bool:
        return self.clocks.last_step_at is not None

    @cached_property
    def has_stepped(self) -> bool:
        return any(story.steps for story in self.all.values())

    @cached_property
    def has_timed_out(self) -> bool:
        return any(story.first(TIMED_OUT) for story in self.all.values())

    @cached_property
    def last_dated_step(self) -> Line | None:
        steps = (x for story in self.all.values() if (x := story.progress) and x.stamp)
        return max(steps, key=lambda line: line.number("step") or 0, default=None)

    @cached_property
    def unheard(self) -> list[str]:
        """The hosts on which no process tells of any trouble."""
        return [x for x in self.hosts if not any(s.lines for s in self.on_host.get(x, ()))]

    @cached_property
    def with_a_mute_rank(self) -> list[str]:
        """One rank's time-out does not show that its neighbours had waited too."""
        told = {rank for rank, story in self.of_rank.items() if story.blocked}
        return [x for x in self.layout.by_host if not told.issuperset(self.layout.ranks_on(x))]

    @cached_property
    def tails(self) -> dict[str, int]:
        """By path: the line before which an error may not be its process's first."""
        logs = {log.path: log for story in self.all.values() for log in story.logs}
        failed = {x.path for story in self.all.values() if story.own_error for x in story.logs}
        of_victims = (log for path, log in logs.items() if path not in failed)
        return tails.find(logs.values(), of_victims, self.has_timed_out)

    @cached_property
    def _unsigned_waits(self) -> dict[tuple[str, str], int]:
        """By path and host: the first line that tells of a wait, and names no rank."""
        found: dict[tuple[str, str], int] = {}
        timed_out = (x for lines in self._unsigned.values() for x in lines if x.kind in TIMED_OUT)
        for line in chain(timed_out, *self._words_of_waits.values()):
            if line.who.rank is None:
                key = line.log.path, line.who.host
                found[key] = min(found.get(key, line.note.first), line.note.first)
        return found

    @property
    def was_cancelled(self) -> bool:
        """By the scheduler, for any reason."""
        return any(x.kind == "cancelled" for lines in self.launcher.values() for x in lines)

    @property
    def ran_out(self) -> bool:
        """Whether the scheduler gave a reason of its own for ending the job."""
        return any(line.text("reason") for lines in self.launcher.values() for line in lines)

    def follows_a_wait(self, error: Line) -> bool:
        """Whether its own process, or for all that the file shows any, had just told of one."""
        words = self._words_of_waits.get(error.who.host or "?", [])
        if error.kind == "killed":  # a monitor may have a file of its own, or name no host
            return any(
                x.note.first < error.note.last if x.log is error.log else _may_have_killed(x, error)
                for x in (*words, *self._words_of_waits.get("", ()))
            )
        return any(
            x.log is error.log
            and x.note.first < error.note.last + LINES_OF_AN_ERROR * x.who.is_a_process
            for x in words
            if x.who.rank in (None, error.who.rank)
        )

    def follows_a_kernels_wait(self, error: Line) -> bool:
        """A GPU's kernel that gives up prints so with no rank's label, and then traps."""
        at = (self._unsigned_waits.get((error.log.path, host)) for host in (error.who.host, ""))
        return any(x < error.note.last for x in at if x) or self.follows_a_wait(error)

    def orders_to_launchers(self) -> dict[str, Line]:
        """By host: its launcher's word that it was itself told to stop."""
        return {host: line for (_, host), line in self._stopped.items() if host}

    def has_spoken(self, host: str) -> bool:
        """Since its last steps, through a process or its launcher."""
        return any(story.lines or story.exits for story in self.on_host.get(host, ()))

    def has_waited(self, host: str) -> bool:
        return any(story.blocked for story in self.on_host.get(host, ()))

    def ran_elsewhere(self, hosts: Collection[str]) -> bool:
        """Whether the job's program is seen to have started on any other host."""
        others = (story for who, story in self.all.items() if who.host not in hosts)
        return any(
            story.joined or story.steps or any(x.kind != "start_failed" for x in story.lines)
            for story in others
        )

    def named(self, name: str) -> str:
        """The host of this name, or ""."""
        return self._names.exactly(name)

    def may_have_given_up(self, host: str) -> Line | None:
        """The line that shows it, for a host on which no rank is seen to wait or to fail."""
        here = self.on_host.get(host, ())
        if not host or any(story.blocked or story.own_error for story in here):
            return None
        firsts = (story.exits[0] for story in here if story.exits and not story.lines)
        ended = (line for line in firsts if self._ended_by_itself(line))
        return next(iter(self._words_of_waits.get(host, ())), None) or next(ended, None)

    def _ended_by_itself(self, exited: Line) -> bool:
        if exited.kind in _FAILING_EXITS:
            return exited.number("exit_code") != 0
        return bool(exited.number("exit_code")) and not self._follows_a_stop(exited)

    def peer(self, line: Line) -> str:
        """The host that a line names as its peer, if only one answers to that address."""
        if isinstance(missing := line.fields.get("missing_ranks"), list):
            hosts = {self.layout.host(rank) for rank in missing if rank < self.layout.ranks}
            return min(hosts) if len(hosts) == 1 else ""
        return self.at_address(name) if (name := bare(line.text("peer"))) else ""

    def at_address(self, name: str) -> str:
        """The host that answers to it, if only one does."""
        if not (hosts := self._by_address.get(name, set())):
            # EC2 names a host after its address.
            return self._names.within(name) or self._names.exactly(f"ip-{name.replace('.', '-')}")
        return min(hosts) if len(hosts) == 1 else ""

    def is_shared(self, address: str) -> bool:
        """Whether several hosts have it, so that it leads each of them somewhere else."""
        return len(self._by_address.get(address, ())) > 1 or bool(_LOOPBACK.match(address))

    def _story(self, who: Who) -> Story:
        return self.all.get(who) or self.all.setdefault(who, Story(who))

    def _learn(self, line: Line) -> None:
        """Ties addresses, process ids and GPUs to hosts, and finds each process's last step."""
        who, fields = line.who, line.fields
        if line.kind == "progress":
            story = self._story(who)
            story.steps[line.log.path] = step = line.number("step") or 0
            if step >= story.last_step:  # it may have several files, as when its log is rotated
                story.progress = line
        elif line.kind == "pipeline":
            self.stages = line.number("stages") or 1
        if not who.host:
            return
        if line.note.who.pid is not None and ("gpu" in fields or line.note.is_exit):
            self.pids[who.host].add(line.note.who.pid)
        if "address" in fields:
            self._by_address[bare(line.text("address"))].add(who.host)
        if line.role == "benign":
            if bus_id := line.text("bus_id"):
                self.ranks_by_bus[who.host][bus_id[:-1].lstrip("0")] = who.rank  # 3b000 is 3b:00.0
            for name in ("interface", "adapters", "network", "release"):
                if name in fields:
                    self.setup[who.host][name] = line

    def _learn_of_the_last_start(self, line: Line) -> None:
        who = line.who
        if "group_size" in line.fields and line.role == "benign" and who.rank is not None:
            self._story(who).joined = line
        elif line.kind == "cancelled":
            self._stopped.setdefault((line.log.path, ""), line)
        elif _is_a_launchers_order(line):
            self._stopped.setdefault((line.log.path, who.host), line)

    def _waits_began(self) -> dict[str, Stamp]:
        lines = filter(None, (story.first(TIMED_OUT) for story in self.all.values()))
        return {x.who.host: _began(x, x.stamp) for x in lines if x.stamp and x.number("timeout_ms")}

    def _dated(self) -> Iterator[tuple[str, Line, Stamp]]:
        """By host. A process's own error may have been caught, at any time."""
        for story in self.all.values():
            for line in (*story.lines, *story.exits):
                if line.role != "software" and line.stamp:
                    yield story.who.host, line, line.stamp

    def _date_stall(self) -> Stamp | None:
        """The earliest trouble that the ranks date."""
        found = [
            self.clocks.aligned(host, _began(line, stamp))
            for host, line, stamp in self._dated()
            if self.is_comparable(host, stamp)
        ]
        return min(found, key=lambda stamp: stamp.since(found[0]), default=None)

    def _is_stepped_past(self, line: Line) -> bool:
        steps_after, path = line.note.steps_after, line.log.path
        steps = story.steps if (story := self.all.get(line.who)) else {}
        if len(steps) > 1 and path in steps and (current := paths.before_rotation(path)) in steps:
            steps_after += max(0, steps[current] - steps[path])
        return steps_after >= RIDDEN_OUT_STEPS

    def _follows_a_stop(self, line: Line) -> bool:
        if not self._stopped:
            return False
        orders = (self._stopped.get((line.log.path, host)) for host in ("", line.who.host))
        return any(order and line.note.first > order.note.first for order in orders)

    def _is_teardown(self, line: Line) -> bool:
        """Output can lag, so if a failure led to the order, the first of them may come after it.

        Then a process failed by itself if its own launcher lived to say so. Slurm's are killed too.
        """
        if not self._follows_a_stop(line) or line.kind == "oom_kill":
            return False
        if line.note.is_exit:
            return "tasks" in line.fields or line.log.path in self._from_outside
        exited = story.failing_exit if (story := self.all.get(line.who)) else None
        return line.role == "software" and exited is None

    def _file(self, line: Line) -> None:
        """Exits come first."""
        who = line.who
        if line.kind in _STATEMENTS:
            if not self._is_stepped_past(line):
                self.statements.append(line)
        elif is_record(line):
            if who.host:
                self.records[who.host].append(line)
            else:
                self._unsigned[line.log.path].append(line)
        elif line.kind != "cancelled" and self._is_stepped_past(line):
            story = self._story(who)
            story.survived, story.last_survived = story.survived + line.note.repeats, line
            story.survived_a_wait |= line.kind == "collective_timeout"
        elif line.note.is_exit or line.kind in _OF_THE_LAUNCHER:
            if line.note.is_exit and self._is_teardown(line):
                self.torn_down.append(line)
                line = replace(line, role="symptom", kind="sigterm")
            self.launcher[who.host].append(line)
            if line.note.is_exit and (who.host or who.rank is not None):
                self._story(who).exits.append(line)
        elif self._is_teardown(line):
            self.torn_down.append(line)
        elif who.is_a_process and who.host:
            self._story(who).lines.append(line)
        else:
            self._unsigned[line.log.path].append(line)

    def _restore_last_words(self) -> None:
        """Buffered steps can be written after a traceback. An exit shows that it was the end."""
        for story in self.all.values():
            last = story.last_survived
            if last is None or last.note.is_exit or story.lines or not story.failing_exit:
                continue
            if last.note.traced or last.role != "software":
                story.lines.append(last)

    def _adopt_unsigned(self) -> None:
        """Gives each error that names no process to the one that must have printed it."""
        wordless: dict[str, list[Story]] = defaultdict(list)
        troubles: dict[tuple[str, str], int] = {}  # by file and host: the first line of any other
        for story in self.all.values():
            if (exited := story.failing_exit) and not story.lines:
                wordless[exited.log.path].append(story)
            for line in (*story.lines, *story.exits):
                if line.log.path not in self._unsigned:
                    continue
                for key in ((line.log.path, story.who.host), (line.log.path, "")):
                    troubles[key] = min(troubles.get(key, line.note.first), line.note.first)
        for path, lines in self._unsigned.items():
            for line in lines:
                first = troubles.get((path, line.who.host), line.note.first + 1) > line.note.first
                if line.role == "software" and not first and not is_record(line):
                    continue  # as when a wrapper script reports that the launcher failed
                owners = _owners(line, lines, wordless[path]) if first else ()
                for who in owners or self._fallback_owner(line, first):
                    filed = self.records[who.host] if is_record(line) else self._story(who).lines
                    filed.append(replace(line, who=who))

    def _fallback_owner(self, line: Line, first: bool) -> Iterator[Who]:
        if line.who.host:
            yield line.who
        elif len(self.layout.by_host) == 1 and not self.layout.host(0).startswith(UNNAMED):
            yield Who(self.layout.host(0)).over(line.who)
        else:
            if line.role != "benign":
                self.unplaced.append(line)
            if first or line.role != "hardware":
                yield Who(f"{UNNAMED}{line.log.path}").over(line.who)

    def _note_logs(self, logs: Sequence[Log], lines: Sequence[Line]) -> None:
        """Which logs cover each rank. One that is not a rank's own covers its hosts' every rank."""
        covered: dict[tuple[Who, str], Log] = {}
        for log in logs:
            if log.who.is_a_process:
                named = Who(self._names.of_file(log.path)).over(log.who)
                covered[self._resolve(named), log.path] = log
        of_ranks = (any(note.who.rank is not None for note in log.notes) for log in logs)
        kernels = {  # a journal may hold the job's output too
            log.path
            for log, has_ranks in zip(logs, of_ranks, strict=True)
            if not has_ranks and log.is_a_kernels
        }
        last = None
        for line in lines:
            if last and line.who is last.who and line.log is last.log:
                continue
            if line.log.path in kernels or line.kind in _OF_THE_LAUNCHER:
                continue
            if line.kind in _STATEMENTS or line.kind == "quoted_record":
                continue
            if line.who != NOBODY and not is_record(line):
                covered[line.who, line.log.path], last = line.log, line
        hosts = {(who.host, path): log for (who, path), log in covered.items() if who.host}
        for (host, path), log in hosts.items():
            self.job_logs[host].append(log)
            if not log.who.is_a_process and not host.startswith(UNNAMED):
                covered |= {(Who(host, rank), path): log for rank in self.layout.ranks_on(host)}
        for (who, _), log in covered.items():
            self._story(who).logs.append(log)
        # The job cannot step without a rank, so a log that ends well before the rest is cut.
        told = [story for story in self.all.values() if story.logs and story.who.rank is not None]
        reached: dict[str, int] = defaultdict(int)  # by path, whoever logged it
        for story in self.all.values():
            for path, step in story.steps.items():
                reached[path] = max(reached[path], step)
        got_to = [max(reached[log.path] for log in story.logs) for story in told]
        last_step = statistics.median_high(got_to or [0])
        usual = statistics.median_high([step for step in got_to if step] or [0])
        for story, step in zip(told, got_to, strict=True):
            is_short = step < last_step - 1 or 0 < step < usual - 1
            story.cut = is_short or any(log.damage or _is_a_tail(log) for log in story.logs)


def _owners(error: Line, unsigned: Sequence[Line], wordless: Sequence[Story]) -> list[Who]:
    """The processes that ended after this error with no word of their own, and before any victim.

    If victims spoke first, it is the first of them to end, since its end is what they noticed.
    """
    if error.role not in ("software", "hardware"):
        return []
    at, host = error.note.first, error.who.host
    ended = sorted(
        (story.exits[0].note.first, index)
        for index, story in enumerate(wordless)
        if host in ("", story.who.host) and story.exits[0].note.first > at
    )
    victims = (x.note.first for x in unsigned if x.kind in NOTICED or x.role == "link")
    until = min(victims, default=error.log.lines + 1)
    if until < at:
        return []
    owners = [each for each in ended if each[0] < until] or ended[:1]
    # Each process prints it once, so there are no more of them than repeats.
    return [wordless[index].who for _, index in owners[: error.note.repeats]]


def _share_unsigned_waits(here: Sequence[Story], ranks: int) -> None:
    """A script that catches a peer's error logs it with no rank, and then exits.

    It is taken for the words of each rank of the host that failed after it, and said nothing else.
    Where every rank must have printed it, it also shows that they outlived what came before.
    """
    unsigned = [x for s in here if not s.who.is_a_process for x in s.lines if _tells_of_a_wait(x)]
    for story in here if unsigned else ():
        if story.who.rank is None or (exited := story.failing_exit) is None or story.blocked:
            continue
        last = max((line.note.last for line in story.lines), default=0)
        said = [
            x for x in unsigned if x.log is exited.log and last < x.note.last < exited.note.last
        ]
        if said and (not story.lines or said[0].note.repeats >= ranks):
            story.lines += [replace(line, who=story.who) for line in said]


def _told_of_giving_up(lines: Sequence[Line]) -> list[Line]:
    """A line such as "step 7 timed out" is read as a step. Words that most steps have are not."""
    steps = [line for line in lines if line.kind == "progress"]
    odd = [line for line in steps if giving_up.is_in_line(line.note.text)]
    told = [x for x in lines if x.kind in _OF_GIVING_UP and not x.log.is_a_kernels]
    return told + odd if len(odd) <= max(2, len(steps) // 2) else told


def _may_have_killed(words: Line, killed: Line) -> bool:
    """For a line of another file. A victim's prose about its own wait does not count."""
    text = words.note.text
    return bool(words.who.host) or "kill" in text.lower() or killed.who.host in text


def _tells_of_a_wait(line: Line) -> bool:
    """A hung rank's threads lose the store too, but do not raise that."""
    raised = line.kind == "store_lost" and line.note.traced and line.who.rank is not None
    return line.kind in BLOCKED or line.role == "link" or raised


def _is_a_tail(log: Log) -> bool:
    """Whether it begins amid a launcher's report, so that the ranks' last words are not in it."""
    first = log.notes[0] if log.notes and not log.who.is_a_process else None
    if first is None or not (first.is_exit or first.reading.kind == "launcher_summary"):
        return False
    return first.first == 1 or first.stamp is None


def _began(line: Line, stamp: Stamp) -> Stamp:
    """A time-out dates the start of its wait."""
    return Stamp(stamp.second - (line.number("timeout_ms") or 0) / 1000, stamp.zone_s)


def _is_a_launchers_order(line: Line) -> bool:
    """Whether a launcher says that it was itself told to stop, as when its pod is deleted."""
    note = line.note
    return line.kind == "sigterm" and not (
        note.is_exit or note.who.is_a_process or note.steps_after
    )


def bare(address: str) -> str:
    return address.partition("%")[0].removeprefix("::ffff:")
