"""Which records and errors go to the rules as first-hand faults.

Firm ones are proof. Any other is only where other evidence points at the same host, so it can
settle a doubt but never adds a bystander. One that may be the cause, though nothing shows it, goes
as a lead, which never names its host.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace

from msgspec import structs

from firstfault.analyze.judge import outright, rivals
from firstfault.analyze.judge.records import Grade, Record
from firstfault.analyze.judge.second_hand import may_be_a_victims
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.place.lines import BLOCKED, TIMED_OUT, Line
from firstfault.analyze.place.stories import Stories, Story, bare
from firstfault.analyze.read.who import Who
from firstfault.attribution.reach import WITNESSES_NEEDED
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import UNPROVEN
from firstfault.evidence.positions import Position

LATE_LINK_ERROR_S = 60.0  # after the first error, so it is about a peer that had died of that

_OF_THE_NETWORK = frozenset(("port_down", "nic_fatal", "gid_changed"))
_TIME_OUT = re.compile(r"[Tt]ime(?:d )?[Oo]ut")
_MENTIONED, _RAISED, _FATAL = range(3)
_OF_ANY_CALL = frozenset(("nccl_error", "nccl_unwind"))  # they say only that it failed
_MAY_BE_CAUGHT = frozenset(("exception", "cuda_oom"))


def link_errors(stories: Stories) -> dict[Who, tuple[Line, str]]:
    """Each process's first failed path and its far end, if it was among the first things to fail.

    An address that no log ties to a host stands for that host, if several others fail to reach it.
    """
    began: dict[Who, stamps.Stamp] = {}
    links: dict[Who, Line] = {}
    for who, story in stories.all.items():
        first = next((x for x in story.lines if x.role == "link" or x.kind in TIMED_OUT), None)
        stamp = next((x.stamp for x in story.lines if x.stamp and x.role != "software"), None)
        if first and first.role == "link":
            links[who] = first
        if stamp and story.blocked and stories.is_comparable(who.host, stamp):
            began[who] = stories.clocks.aligned(who.host, stamp)
    origin = next(iter(began.values()), stamps.Stamp(0.0))
    after_s = {who: stamp.since(origin) for who, stamp in began.items()}
    limit_s = min(after_s.values(), default=0.0) + LATE_LINK_ERROR_S
    links = {who: line for who, line in links.items() if after_s.get(who, limit_s) <= limit_s}
    witnesses = Counter(
        far for _, far in {(w.host, bare(x.text("peer"))) for w, x in links.items()}
    )

    def far_end(line: Line) -> str:
        address = bare(line.text("peer"))
        is_remote = witnesses[address] >= WITNESSES_NEEDED and not stories.is_shared(address)
        return stories.peer(line) or (address if is_remote else "")

    return {who: (line, far_end(line)) for who, line in links.items()}


def select(
    stories: Stories,
    records: Sequence[Record],
    positions: Mapping[int, Position],
    silent: Collection[str],
    links: Mapping[Who, tuple[Line, str]],
) -> tuple[list[Record], list[Record]]:
    """The faults, and the leads."""
    weighed = [*(r for r in records if not is_only_noted(r)), *_own_errors(stories)]
    weighed += _odd_networks(stories)
    if odd := outright.odd_versions(stories, weighed):
        return odd, []
    if leads := outright.mismatched(stories, weighed):
        return [], leads
    # A file that no host can be found for must not keep the rest from naming one.
    if any(story.who.rank is not None or story.exits for story in stories.all.values()):
        weighed = [r for r in weighed if r.rank is not None or not r.host.startswith(UNNAMED)]
    weighed = _without_asides(stories, weighed)
    signs = _Signs(stories, positions, links, weighed, stories.ran_out)
    firm = [record for record in weighed if record.grade == "firm"]
    firm += _alike_in_teardown(stories, firm)
    if shared := _raised_by_most(firm, len(stories.job_logs)):  # no ending singles out a host
        firm = [record for record in firm if not _hides(stories, record, shared)]
        return rivals.settle(stories, firm, ()), []
    signs.suspects.update(silent, (record.host for record in firm))
    weighed = _without_shifted(weighed, signs)
    # Those that their own hosts bear out come first, since they leave the others less to explain.
    signs.suspects.update([r.host for r in weighed if r.grade == "timely" and signs.shows(r)])
    faults = [_marked(record, signs) for record in weighed if signs.bear_out(record)]
    undated = [record for record in faults if record.may_be_old]
    faults = [record for record in faults if not record.may_be_old]
    faults += _alike_in_teardown(stories, faults) + _alike_last_words(stories, faults, weighed)
    faults = rivals.settle(stories, faults, silent)
    if rivals.may_follow_a_quiet_host(stories, faults):
        return [], faults
    if killed := rivals.killed_beside(stories, faults, weighed):
        return [], [*faults, *killed]
    if faults or undated or signs.suspects:
        return faults, undated
    exits = [record for record in _lone_exit(stories) if signs.is_on_every_path(record.host)]
    unproven = (r for r in records if r.line.kind in UNPROVEN and signs.leave_room_for(r))
    return [], [*filter(signs.leave_open, weighed), *unproven, *exits]


def _marked(record: Record, signs: "_Signs") -> Record:
    """If only a date with no zone ties it to this failure, it may be hours old."""
    by_date = record.grade == "timely" and not stamps.names_a_zone(record.line.note.text)
    is_alone = by_date and signs.waited_like_the_rest(record.host) and not signs.shows(record)
    return replace(record, may_be_old=True) if is_alone else record


def is_only_noted(record: Record) -> bool:
    return record.line.kind in UNPROVEN or record.line.kind == "storage_lost"


def _own_errors(stories: Stories) -> Iterator[Record]:
    ran_out = stories.ran_out
    for who, story in stories.all.items():
        if (error := story.own_error) is None or (story.joined_after(error) and story.blocked):
            continue
        grade = _grade_error(stories, story, error, ran_out)
        if who.rank is not None or who.local_rank is not None:
            yield Record(who.host, error, grade, who.rank)
        elif left := _grade_of_no_rank(stories, story, error, grade):
            yield Record(who.host, error, left)


def _grade_of_no_rank(stories: Stories, story: Story, error: Line, grade: Grade) -> Grade | None:
    """Caught errors, child processes and other programs print to a job's output too.

    So an error that names no rank is a rank's last only if that rank did not end otherwise.
    """
    who = story.who
    here = stories.on_host[who.host]
    lived_on = [s for s in here if s is not story and s.who.is_a_process and s.lived_on]
    if 0 < len(stories.layout.ranks_on(who.host)) <= sum(s.who.rank is not None for s in lived_on):
        return None
    if who.is_a_process:
        return grade
    if any(s.first(TIMED_OUT) for s in here):  # a launcher may be reporting a victim's end
        return None if error.note.is_exit else "plausible"
    return "doubtful" if lived_on and not error.note.is_exit and grade == "firm" else grade


def _without_asides(stories: Stories, weighed: list[Record]) -> list[Record]:
    """Beside a better attested fault, an error counts only if it is the same error."""
    ends_are_reported = any(story.exits for story in stories.all.values())
    paired = [(record, _attested(stories, record, ends_are_reported)) for record in weighed]
    firm = [(record, level) for record, level in paired if record.grade == "firm"]
    best = max((level for _, level in firm), default=_MENTIONED)
    alike = {record.signature for record, level in firm if level == best} - {"killed"}
    return [record for record, level in paired if level >= best or record.signature in alike]


def _attested(stories: Stories, record: Record, ends_are_reported: bool) -> int:
    """How well the files show that this ended one of the job's processes, and was no sequel."""
    line, story = record.line, stories.all.get(record.line.who)
    if line.role != "software" or story is None or story.own_error is not line:
        return _FATAL  # a host's record, which has been weighed already
    if line.kind == "killed" and "mpi" in line.fields:  # it reports its own kills like any other
        return _MENTIONED
    if line.kind == "exception" and _TIME_OUT.search(line.text("exception") + line.text("message")):
        return _MENTIONED
    if line.kind == "killed" and "pid" in line.fields and not _names_a_worker(line):
        return _RAISED  # a shell reports the end of whatever it started
    if line.note.is_exit or story.failing_exit:
        return _FATAL
    raised = line.note.traced or "Error: " in line.note.text
    if line.kind in ("cuda_oom", "cuda_error") and not raised:
        return _MENTIONED
    unclaimed = (s for s in stories.on_host[record.host] if s.who.rank is None and not s.blocked)
    return _RAISED if ends_are_reported and not any(s.failing_exit for s in unclaimed) else _FATAL


def _names_a_worker(line: Line) -> bool:
    return line.who.rank is not None or not {"host", "exit_code"}.isdisjoint(line.fields)


def _alike_in_teardown(stories: Stories, faults: list[Record]) -> list[Record]:
    """An error after the order to stop convicts nobody, but may show that the first was shared.

    Not so a SIGKILL, which is the scheduler's own.
    """
    seen = {record.signature for record in faults if record.line.role == "software"} - {"killed"}
    late = (Record(x.who.host, x, "firm", x.who.rank) for x in stories.torn_down if x.who.host)
    return [record for record in late if record.signature in seen]


def _alike_last_words(
    stories: Stories, faults: list[Record], weighed: list[Record]
) -> list[Record]:
    """So may an error that nothing confirms, on a host that was not seen to go on from it."""
    seen = {record.signature for record in faults if record.line.kind == "exception"}
    hosts = {record.host for record in faults}
    return [
        record
        for record in weighed
        if record.host not in hosts and record.signature in seen
        if not stories.has_waited(record.host)
    ]


def _odd_networks(stories: Stories) -> list[Record]:
    """Ranks cannot connect unless they chose the same network. Sockets are NCCL's last resort."""
    chosen = {host: x["network"] for host, x in stories.setup.items() if "network" in x}
    odd = {host: line for host, line in chosen.items() if line.text("network") == "Socket"}
    if 2 * len(odd) > len(chosen) or stories.has_stepped:
        return []
    return [
        Record(host, structs.replace(line, role="software", kind="odd_network"), "firm")
        for host, line in odd.items()
    ]


def _lone_exit(stories: Stories) -> list[Record]:
    """The processes that failed and gave no cause, if all are on one host and nothing came before.

    A waiter's own watchdog ends it in the same way, so this is only a lead.
    """
    spoke = {who.host for who, story in stories.all.items() if story.lines}
    exits = [
        Record(
            who.host, structs.replace(line, role="software", kind="exited"), "doubtful", who.rank
        )
        for who, story in stories.all.items()
        if (line := story.failing_exit) and all(x.kind in _OF_ANY_CALL for x in story.lines)
        if who.rank is not None or who.host not in spoke
    ]
    hosts = {record.host for record in exits}
    if len(hosts) != 1 or not spoke.union(stories.launcher, stories.job_logs) - hosts - {""}:
        return []
    first = min((record.line for record in exits), key=lambda line: line.note.first)
    timed_out = filter(None, (story.first(TIMED_OUT) for story in stories.all.values()))
    troubles = (x for x in (*stories.unplaced, *timed_out) if x.log is first.log)
    if stories.ran_out or any(line.note.first < first.note.first for line in troubles):
        return []
    return [record for record in exits if stories.all[record.line.who].is_whole]


def _has_a_rival(stories: Stories, host: str) -> bool:
    """Whether another host was not seen to wait, and no scheduler ended it for this failure."""
    if stories.was_cancelled:
        return False
    others = stories.job_logs.keys() - {host}
    unseen = [x for x in others if not stories.has_waited(x)]
    files = {log.path for logs in stories.job_logs.values() for log in logs}
    if len(files) == 1 and len(unseen) == len(others):
        return False  # a driver's log, which ends with the first failure
    return bool(unseen) and not stories.unplaced


def _raised_by_most(firm: list[Record], hosts: int) -> str:
    """The signature of the exception that most hosts raised, if there is one."""
    raisers: dict[str, set[str]] = defaultdict(set)
    for record in firm:
        if record.line.kind == "exception":
            raisers[record.signature].add(record.host)
    return next((alike for alike, by in raisers.items() if 2 * len(by) > max(hosts, 2)), "")


def _hides(stories: Stories, record: Record, shared: str) -> bool:
    """Whether its process raised the shared exception too, or its log was cut before that ended."""
    story = stories.all.get(record.line.who)
    if record.line.role != "software" or story is None or (own := record.signature) == shared:
        return False
    if any(replace(record, line=line).signature == shared for line in story.lines):
        return True
    return record.line.kind == "exception" and (shared.startswith(own) or story.cut)


def _without_shifted(weighed: list[Record], signs: "_Signs") -> list[Record]:
    """If another zone would fit another host's record to the failure, a date proves nothing."""
    others = {r.host for r in weighed if r.grade == "shifted" and signs.shows(r)} - signs.suspects
    others.difference_update(record.host for record in weighed if record.grade == "timely")
    return [
        replace(record, grade="doubtful") if others and record.grade == "timely" else record
        for record in weighed
        if record.grade != "shifted"
    ]


def _may_be_noise(stories: Stories, host: str, error: Line) -> bool:
    """An exception with no rank on it may have been caught, if a wait with none follows it."""
    if error.kind != "exception" or error.note.who.is_a_process or error.log.who.is_a_process:
        return False
    unsigned = (
        x for story in stories.on_host[host] if not story.who.is_a_process for x in story.lines
    )
    waits = (x for x in unsigned if x.kind in BLOCKED and x.log is error.log)
    return any(line.note.last > error.note.last for line in waits)


def _grade_error(stories: Stories, story: Story, error: Line, ran_out: bool) -> Grade:
    """A rank that lived on may have caught its exception. So may one that logs no steps."""
    if error.note.of_a_thread or (story.joined_after(error) and not story.failing_exit):
        return "plausible"
    host = story.who.host
    if stories.starts.is_unsure(error):
        return "doubtful"
    if may_be_a_victims(stories, error) or (
        _may_be_noise(stories, host, error) and _has_a_rival(stories, host)
    ):
        return "doubtful"
    stepless = error.log.path not in story.steps
    if stepless and not stories.steps_are_dated and error.kind in _MAY_BE_CAUGHT:
        ended = story.failing_exit is not None or (error.note.traced and not ran_out)
        return "firm" if ended and not story.lived_on else "doubtful"
    return "plausible" if story.lived_on or (ran_out and stepless and not story.exits) else "firm"


class _Signs:
    """What the ranks' own endings say of each host."""

    def __init__(
        self,
        stories: Stories,
        positions: Mapping[int, Position],
        links: Mapping[Who, tuple[Line, str]],
        weighed: list[Record],
        ran_out: bool,
    ) -> None:
        self._stories = stories
        host, idle = stories.layout.host, [p for p in positions.values() if not p.pending]
        self._running = {host(p.rank) for p in idle if p.state == "running"}
        self.suspects = set(self._running)
        self._quiet = {host(p.rank) for p in idle if p.state != "running"}
        self._heard = {host(rank) for rank in positions}
        self._heard.update(who.host for who, s in stories.all.items() if s.lines or s.exits)
        self._waited = len(idle) < len(positions) or bool(links)
        self._ran_out = ran_out  # the scheduler gave its own reason for ending the job
        paths = {(who.host, far) for who, (_, far) in links.items()}
        self._paths = paths
        self._readdressed = {r.host for r in weighed if r.line.kind == "gid_changed"}
        self._complained = {near for near, _ in paths}
        self._accused = Counter(far for _, far in paths)
        cut_off = {
            record.host
            for record in weighed
            if record.line.kind in _OF_THE_NETWORK and record.grade != "shifted"
            if record.line.role == "hardware"
        }
        # Witnesses that all have a network fault of their own prove nothing of the far end.
        credible = {far for near, far in paths if far and near not in cut_off}
        self._unreachable = {
            far
            for far in credible
            if self._accused[far] >= WITNESSES_NEEDED and all(far in path for path in paths)
        }

    def shows(self, record: Record) -> bool:
        """Whether its host's ranks ended as this fault would end them, and unlike the rest."""
        host = record.host
        if record.line.kind in _OF_THE_NETWORK and self._is_an_end(host):
            return True
        few_are_quiet = self._waited and 2 * len(self._quiet) <= len(self._heard)
        return host not in self._heard or (host in self._quiet and few_are_quiet)

    def bear_out(self, record: Record) -> bool:
        host, hardware = record.host, record.line.role == "hardware"
        if record.line.role == "link":  # it can only choose between the ends of failed paths
            ends = set(filter(self.is_on_every_path, self._readdressed))
            alone = 2 * len(self._readdressed) <= len(self._heard)
            return bool(self._paths) and ends == {host} and alone and not self.suspects
        if record.grade == "firm" or host in self.suspects:
            return True
        if not self._heard:
            return record.grade != "doubtful" and not record.ended
        if may_be_a_victims(self._stories, record.line):
            return False
        if not hardware and self._was_stopped_for_a_sibling(record.line):
            return False
        if record.grade == "doubtful":
            return self._waited and self._quiet == {host} and not (self.suspects or self._accused)
        if record.line.kind in _OF_THE_NETWORK and self._is_an_end(host):
            return not (self.suspects and record.ended)
        if self.suspects or record.ended:
            return False
        if record.grade == "timely":
            if self._accused:
                return self._is_an_end(host)
            if record.line.kind == "drive_failed" and self.waited_like_the_rest(host):
                return False  # the job may not use that drive
            return len(self._quiet - {host}) != 1 and (self._waited or not self._ran_out)
        if not self._waited:
            return False
        if self._accused:
            return hardware and host in self._accused and host not in self._complained
        return host in self._quiet and self.shows(record)

    def waited_like_the_rest(self, host: str) -> bool:
        return self._waited and host in self._heard - self._quiet - self._running

    def _was_stopped_for_a_sibling(self, error: Line) -> bool:
        """Then it had outlived its error, and is quiet only because its launcher ended it."""
        story, here = self._stories.all.get(error.who), self._stories.on_host[error.who.host]
        if any(each.first(TIMED_OUT) for each in here):
            return False  # then it had as long to tell of a wait
        return bool(story and story.lived_on) and any(each.blocked for each in here)

    def leave_open(self, record: Record) -> bool:
        if record.grade == "plausible":  # a process that went on to wait had survived its error
            return record.line.role == "hardware" and self._waited and not record.ended
        if record.grade != "doubtful":
            return record.grade == "timely"
        elsewhere = self._quiet and record.host not in self._quiet
        return not (elsewhere or record.ended or self._ran_out)

    def leave_room_for(self, record: Record) -> bool:
        """For a record that never convicts. A rank that others waited for is the better lead."""
        return record.grade != "shifted" and not (self._ran_out or (self._waited and self._quiet))

    def is_on_every_path(self, host: str) -> bool:
        """Of those that failed, if any did."""
        return all(host in path for path in self._paths)

    def _is_an_end(self, host: str) -> bool:
        """Of a failed path, unless every such path leads to one other host."""
        return (host in self._complained or host in self._accused) and self._unreachable <= {host}
