"""What dates can show, when each host's clock and zone may be off by any amount.

Two stamps are compared only if one host wrote both, or once the hosts' clocks have been lined up
by something that they did together: the last step, or the start of the wait that timed out.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from firstfault.analyze.place.lines import Line
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, Stamp

TEARDOWN_S = 900.0  # after the others' last trouble, by when any host has noticed or been stopped


class Clocks:
    def __init__(self, last_steps: Iterable[Line]) -> None:
        """Takes each process's last step."""
        steps = sorted(last_steps, key=lambda line: line.note.last)
        self._step_lines = {(x.who.host, x.log.path): x.note.last for x in steps}
        dated = [(line, line.stamp) for line in steps if line.stamp]
        self.last_step_at = stamps.middle([stamp for _, stamp in dated]) if dated else None
        self._own_steps = {line.who.host: stamp for line, stamp in dated if line.who.host}
        usual = Counter(line.number("step") for line, _ in dated).most_common(1)
        alike = {x.who.host: stamp for x, stamp in dated if x.number("step") == usual[0][0]}
        self._origin, self._marks = self.last_step_at, _marks(alike, self.last_step_at)
        self._behind: set[str] = set()  # hosts

    def line_up(self, waits: Mapping[str, Stamp]) -> None:
        """Takes when each host began the wait that timed out, for those that date no step."""
        known = [self.aligned(host, at) for host, at in waits.items() if host in self._marks]
        if found := known or list(waits.values()):
            usual = stamps.middle(found)
            self._origin, self._marks = self._origin or usual, _marks(waits, usual) | self._marks

    def comparable(self, stamps_of: Sequence[tuple[str, Stamp]]) -> Callable[[str, Stamp], bool]:
        """Takes all the dated trouble, by host. Gives a test of whether a stamp can be compared.

        One of a host that was not lined up can, only if it lies among those of the hosts that were.
        """
        known = [self.aligned(host, stamp) for host, stamp in stamps_of if host in self._marks]
        if not known:
            return lambda host, stamp: True
        origin = self.last_step_at or known[0]
        times_s = [0.0, *(stamp.since(origin) for stamp in known)]
        first_s, last_s = min(times_s) - CLOCK_SLACK_S, max(times_s) + TEARDOWN_S
        return lambda host, stamp: (
            host in self._marks or first_s <= self.aligned(host, stamp).since(origin) <= last_s
        )

    def aligned(self, host: str, stamp: Stamp) -> Stamp:
        """It goes by the time since a mark, since dates with no year do not subtract evenly."""
        if self._origin is None:
            return stamp
        own, usual = self._marks.get(host, (self._origin, self._origin))
        after_s = usual.since(self._origin) + stamp.since(own)
        return Stamp(self._origin.second + after_s, self._origin.zone_s)

    def before_last_step_s(self, host: str, stamp: Stamp | None) -> float:
        """0 if either has no date."""
        if self.last_step_at is None or stamp is None:
            return 0.0
        return self.last_step_at.since(self.aligned(host, stamp))

    def outlived(self, errors: Sequence[Line]) -> set[Line]:
        """The errors that came well before the last step, or are of an earlier run."""
        found = self._before_last_step(errors) if self.last_step_at else self._earlier_runs(errors)
        # A launcher's summary has no date, and repeats the exit that it has just reported.
        exits = {(x.log.path, x.note.who.pid) for x in found if x.note.is_exit and x.note.who.pid}
        undated = (line for line in errors if line.note.is_exit and line.stamp is None)
        return found.union(x for x in undated if (x.log.path, x.note.who.pid) in exits)

    def _earlier_runs(self, errors: Sequence[Line]) -> set[Line]:
        """In files with no steps. torchrun ends a run by reporting one failure.

        So whatever a rank of that host does well after that, or has done to it, is of a later run.
        """
        stepping = {path for _, path in self._step_lines}
        by_file: dict[tuple[str, str], list[Line]] = defaultdict(list)
        for line in errors:
            if line.who.host and line.log.path not in stepping:
                by_file[line.who.host, line.log.path].append(line)
        found: set[Line] = set()
        failed_once: dict[str, Stamp] = {}
        ran_again: dict[str, tuple[Stamp, Stamp]] = {}  # the ends of its last two runs
        for (host, _), lines in by_file.items():
            dated = [(x, x.stamp) for x in lines if x.stamp and _is_of_a_run(x)]
            exits = [(x, at) for x, at in dated if x.note.is_exit and "local_rank" in x.fields]
            ended = [(x, at) for x, at in exits if dated[-1][1].since(at) > CLOCK_SLACK_S]
            end = max((line.note.last for line, _ in ended), default=0)
            found.update(line for line in lines if line.note.last <= end)
            if ended:
                ran_again[host] = ended[-1][1], dated[-1][1]
            elif exits:
                failed_once[host] = exits[-1][1]
        if ran_again:
            before, last = map(stamps.middle, zip(*ran_again.values(), strict=True))
            self._behind = {
                host
                for host, at in failed_once.items()
                if at.since(before) <= TEARDOWN_S or abs(at.since(last)) > TEARDOWN_S
            }.difference(ran_again)
        return found

    def may_be_of_an_earlier_run(self, line: Line) -> bool:
        """Whether its file shows one failure, where other hosts' show a later run too.

        Not if its date fits only the later one, as a replacement's does.
        """
        return line.who.host in self._behind and not line.log.is_a_kernels

    def _before_last_step(self, errors: Sequence[Line]) -> set[Line]:
        early = {line for line in errors if self._is_early(line)}
        if all(line in early for line in errors if line.stamp):
            return set()  # the steps and the errors are stamped in different zones
        found = {line for line in early if line.who.host in self._own_steps}
        by_host: dict[str, list[Line]] = defaultdict(list)
        for line in errors:
            if line.who.host not in self._own_steps:
                by_host[line.who.host].append(line)
        for lines in by_host.values():
            found.update(_followed_by_later_trouble(lines, early))
        # All of an earlier run's failure lies together, whoever's lines they are.
        ends = {x.log.path: x.note.last for x in errors if x in found and x.note.is_exit}
        again = {x.log.path: x.note.first for x in reversed(errors) if x.stamp and x not in early}
        found.update(
            line
            for line in early
            if (path := line.log.path) in ends and ends[path] < again.get(path, 0)
            if line.note.last < again[path]
        )
        return found

    def _is_early(self, line: Line) -> bool:
        host, stamp = line.who.host, line.note.latest
        if line.note.first > self._step_lines.get((host, line.log.path), line.log.lines):
            return False  # the order of one host's lines outweighs their dates
        last = self._own_steps.get(host, self.last_step_at)
        return last is not None and stamp is not None and last.since(stamp) > CLOCK_SLACK_S


def _is_of_a_run(line: Line) -> bool:
    """A scheduler or a wrapper script may speak of one long after it has ended."""
    if line.note.is_exit:
        return "local_rank" in line.fields or (line.kind == "sigterm" and "pid" in line.fields)
    return line.note.who.rank is not None or line.kind == "sigterm"


def _followed_by_later_trouble(lines: Sequence[Line], early: set[Line]) -> list[Line]:
    """Of a host that dates no step, whose clock may only be behind.

    Its own clock must show that it ran on, and failed again, well after the error or the exit.
    """
    spoken = (x for x in lines if x not in early and not x.note.is_exit and x.who.is_a_process)
    if not (later := [line.note.latest for line in spoken if line.note.latest]):
        return []
    past = [
        (line, stamp)
        for line in lines
        if line in early and (stamp := line.note.latest) and later[-1].since(stamp) > CLOCK_SLACK_S
    ]
    exited = any(line.note.is_exit for line, _ in past)
    return [line for line, _ in past if exited or line.role != "symptom"]


def _marks(seen: Mapping[str, Stamp], usual: Stamp | None) -> dict[str, tuple[Stamp, Stamp]]:
    """One moment, by each host's clock and by most. A small gap may be a real one, and stays."""
    return {
        host: (stamp if abs(stamp.since(usual)) > CLOCK_SLACK_S else usual, usual)
        for host, stamp in seen.items()
        if host and usual
    }
