"""Which records and errors go to the rules as first-hand faults.

Firm ones always do. Any other does only where other evidence points at the same host, or where
there is nothing else to go on, so it can settle a doubt but never adds a bystander. One that may
be the cause, though nothing shows it, goes as a lead, which can only make a verdict ambiguous.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace

from firstfault.analyze import records
from firstfault.analyze.records import Grade, Record
from firstfault.analyze.stories import TIMED_OUT, Line, Stories, Story
from firstfault.attribution.network import WITNESSES_NEEDED
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import signature
from firstfault.evidence.positions import Position

LATE_LINK_ERROR_S = 60.0  # after the first error, so it is about a peer that had died of that

_OF_THE_NETWORK = frozenset(("port_down", "nic_fatal"))


def link_errors(stories: Stories) -> dict[int, Line]:
    """Each rank's first failed path, if that was among the first things to go wrong."""
    began: dict[int, stamps.Stamp] = {}
    links: dict[int, Line] = {}
    for rank, story in stories.of_rank.items():
        first = next((x for x in story.lines if x.role == "link" or x.kind in TIMED_OUT), None)
        stamp = next((x.stamp for x in story.lines if x.stamp and x.role != "software"), None)
        if first and first.role == "link":
            links[rank] = first
        if stamp and story.blocked:
            began[rank] = stamp
    origin = next(iter(began.values()), stamps.Stamp(0.0))
    after_s = {rank: stamp.since(origin) for rank, stamp in began.items()}
    limit_s = min(after_s.values(), default=0.0) + LATE_LINK_ERROR_S
    return {rank: line for rank, line in links.items() if after_s.get(rank, limit_s) <= limit_s}


def select(
    stories: Stories,
    positions: Mapping[int, Position],
    silent: Collection[str],
    links: Mapping[int, Line],
) -> tuple[list[Record], list[Record]]:
    """The faults, and the leads."""
    layout, weighed = stories.layout, records.weigh(stories)
    ran_out = any(line.text("reason") for lines in stories.launcher.values() for line in lines)
    for rank, story in sorted(stories.of_rank.items()):
        if error := story.own_error:
            grade = _grade_error(stories, story, error, ran_out)
            weighed.append(Record(layout.host(rank), error, grade, rank))
    signs = _Signs(stories, positions, links, weighed, ran_out)
    firm = [record for record in weighed if record.grade == "firm"]
    if shared := _raised_by_most(firm, len(layout.job.hosts)):  # no ending singles out a host
        return [record for record in firm if not _lost_its_end(stories, record, shared)], []
    signs.suspects.update(silent, (record.host for record in firm))
    weighed = _without_rivals(weighed, signs)
    # Those that their own hosts bear out come first, since they leave the others less to explain.
    signs.suspects.update([r.host for r in weighed if r.grade == "timely" and signs.shows(r)])
    faults = [record for record in weighed if signs.bear_out(record)]
    return faults, [] if faults or signs.suspects else list(filter(signs.leave_open, weighed))


def _raised_by_most(firm: list[Record], hosts: int) -> str:
    """The signature of the exception that most hosts raised, if there is one."""
    raisers: dict[str, set[str]] = defaultdict(set)
    for record in firm:
        if record.line.kind == "exception":
            raisers[_signature(record)].add(record.host)
    return next((alike for alike, by in raisers.items() if 2 * len(by) > max(hosts, 2)), "")


def _lost_its_end(stories: Stories, record: Record, shared: str) -> bool:
    """Whether its log was cut before the shared exception, or part of the way through it."""
    if record.line.kind != "exception" or (own := _signature(record)) == shared:
        return False
    return shared.startswith(own) or (record.rank is not None and stories.of_rank[record.rank].cut)


def _signature(record: Record) -> str:
    return signature(record.line.note.reading, record.line.note.text)


def _without_rivals(weighed: list[Record], signs: "_Signs") -> list[Record]:
    """If another zone would fit another host's record to the failure, a date proves nothing."""
    rivals = {r.host for r in weighed if r.grade == "shifted" and signs.shows(r)} - signs.suspects
    rivals.difference_update(record.host for record in weighed if record.grade == "timely")
    return [
        replace(record, grade="doubtful") if rivals and record.grade == "timely" else record
        for record in weighed
        if record.grade != "shifted"
    ]


def _grade_error(stories: Stories, story: Story, error: Line, ran_out: bool) -> Grade:
    """A rank that lived on may have caught its exception. So may one that logs no steps."""
    stepless = error.log.path not in story.steps
    if stepless and not stories.steps_are_dated and not error.is_kill:
        exited = any(line.text("exit_code") for line in story.exits)
        return "firm" if exited and not story.lived_on else "doubtful"
    return "plausible" if story.lived_on or (ran_out and stepless and not story.exits) else "firm"


class _Signs:
    """What the ranks' own endings say of each host."""

    def __init__(
        self,
        stories: Stories,
        positions: Mapping[int, Position],
        links: Mapping[int, Line],
        weighed: list[Record],
        ran_out: bool,
    ) -> None:
        host, idle = stories.layout.host, [p for p in positions.values() if not p.pending]
        self.suspects = {host(p.rank) for p in idle if p.state == "running"}
        self._quiet = {host(p.rank) for p in idle if p.state != "running"}
        self._heard = {host(rank) for rank in positions}
        self._waited = len(idle) < len(positions)
        self._ran_out = ran_out  # the scheduler gave its own reason for ending the job
        paths = {(host(rank), stories.peer(line)) for rank, line in links.items()}
        self._complained = {near for near, _ in paths}
        self._accused = Counter(far for _, far in paths)
        cut_off = {
            record.host
            for record in weighed
            if record.line.kind in _OF_THE_NETWORK and record.grade != "shifted"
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
        if record.grade == "firm" or host in self.suspects or not self._heard:
            return True
        if record.grade == "doubtful":
            return self._waited and self._quiet == {host} and not (self.suspects or self._accused)
        if record.line.kind in _OF_THE_NETWORK and self._is_an_end(host):
            return not (self.suspects and record.ended)
        if self.suspects or record.ended:
            return False
        if record.grade == "timely":
            if self._accused:
                return self._is_an_end(host)
            return len(self._quiet - {host}) != 1 and (self._waited or not self._ran_out)
        if not self._waited:
            return False
        if self._accused:
            return hardware and host in self._accused and host not in self._complained
        return host in self._quiet if self._quiet else hardware or record.rank is not None

    def leave_open(self, record: Record) -> bool:
        if record.grade != "doubtful":
            return record.grade == "timely"
        elsewhere = self._quiet and record.host not in self._quiet
        return not (elsewhere or record.ended or self._ran_out)

    def _is_an_end(self, host: str) -> bool:
        """Of a failed path, unless every such path leads to one other host."""
        return (host in self._complained or host in self._accused) and self._unreachable <= {host}
