"""The errors of the starts that torchrun itself has followed with another.

All nodes restart together, and each launcher tells of the end of each *life* of its ranks: it
reports one failure, or only stops them. So lives are matched across hosts by counting, with no
clock. Those that a host logged steps after are over on every host, though the others log no step.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from math import inf

from firstfault.analyze.place.layout import Layout
from firstfault.analyze.place.lines import Line
from firstfault.analyze.read.logfile import RIDDEN_OUT_STEPS

AT_ONCE_S = 1.0  # a launcher signals all its ranks within this
TOGETHER_S = 10.0  # too short a time in which to start again, train and fail


def outlived(lines: Sequence[Line], layout: Layout) -> set[Line]:
    by_host = _by_host(lines)
    ends = {host: _ends(own, len(layout.ranks_on(host))) for host, own in by_host.items()}
    steps = [line for line in lines if line.kind == "progress"]
    stepped_past = ([end for end in ends.get(x.who.host, ()) if _precedes(end, x)] for x in steps)
    passed = max(stepped_past, key=len, default=[])
    over = len(passed) if steps else max(map(len, ends.values()), default=0) - 1
    if passed and any(_is_dated_before(x, passed[-1]) for x in steps):
        passed = []  # then only files that were joined may have put those steps after it
    found = _before_a_launch(lines)
    for host, own in by_host.items() if over > 0 else ():
        # A launcher that gave up may have joined late, so that its only life is the job's last.
        gave_up = [line for line in own if line.kind == "launcher_summary"]
        restarted = [
            end
            for end, other in zip_longest(ends[host][:over], passed[: len(ends[host])])
            if _ended_together(end, other, own) or not any(_precedes(end, x) for x in gave_up)
        ]
        count = max(len(restarted), min(over, len(ends[host]) - 1))
        if count > 0:
            found.update(_through(ends[host][count - 1], own, ends[host][count:]))
    return found


def _through(end: Line, own: Sequence[Line], later: Sequence[Line]) -> Iterator[Line]:
    """A host's lines up to the end of a life, and the summary that repeats that end."""
    until = later[0].note.first if later else inf
    for line in own:
        is_a_summary = line.note.is_exit and line.note.who.pid == end.note.who.pid
        if line.log is end.log and line.note.last <= (until - 1 if is_a_summary else end.note.last):
            yield line


def _is_dated_before(step: Line, end: Line) -> bool:
    is_comparable = step.who.host == end.who.host and _precedes(end, step)
    return bool(is_comparable and step.stamp and end.stamp and end.stamp.since(step.stamp) > 0)


def _ended_together(end: Line, other: Line | None, own: Sequence[Line]) -> bool:
    """By their dates, unless the first one's host was launched only after the other's end."""
    if not (other and other.stamp and end.stamp):
        return False
    launches = (x.stamp for x in own if x.kind == "launched" and x.stamp and _precedes(x, end))
    is_new = any(stamp.since(other.stamp) > 0 for stamp in launches)
    return abs(end.stamp.since(other.stamp)) <= TOGETHER_S and not is_new


def _before_a_launch(lines: Sequence[Line]) -> set[Line]:
    """What was logged before torchrun itself began again, if that start has a story of its own.

    It has if it stepped, or if most hosts took part and a rank had a fault. Otherwise it is only
    the sequel to the failure before it.
    """
    launches = [line for line in lines if line.kind == "launched"]
    again = [x for x in launches if x.note.repeats > 1 and (x.who.host or "again" in x.fields)]
    told: dict[tuple[str, str], list[Line]] = defaultdict(list)  # under "", by any host
    for line in lines if again else ():
        for host in {line.who.host, ""}:
            told[line.log.path, host].append(line)
    of = {launch: told[launch.log.path, launch.who.host] for launch in again}
    telling = ("software", "hardware") if 2 * len(of) > len(launches) else ()
    went_on = (
        launch.note.repeats
        for launch, own in of.items()
        if any(_precedes(launch, x) for x in own if _tells(x, telling))
    )
    count = max(went_on, default=0)
    past = [launch for launch in of if launch.note.repeats <= count]
    found = {line for launch in past for line in of[launch] if _precedes(line, launch)}
    return found.union(_in_other_files(past, lines))


def _tells(line: Line, roles: Sequence[str]) -> bool:
    return line.kind == "progress" or (line.role in roles and line.who.is_a_process)


def _in_other_files(launches: Sequence[Line], lines: Sequence[Line]) -> Iterator[Line]:
    """A rank's own file shows no launch. But had it raised since, its launcher would have ended."""
    by_host = _by_host(lines) if launches else {}
    for launch in launches:
        own = by_host.get(launch.who.host, ())
        has_ended = any(x.role != "benign" and _precedes(launch, x) for x in own)
        for line in own:
            is_a_ranks = line.log is not launch.log and line.log.who.is_a_process
            is_unreported = line.note.traced and not (line.stamp or has_ended)
            if is_a_ranks and (is_unreported or _precedes(line, launch)):
                yield line


def before_the_last(lines: Sequence[Line]) -> set[Line]:
    """The lines of each host's earlier lives, by its own file alone. It needs no layout."""
    found: set[Line] = set()
    told = [(own, ends) for own in _by_host(lines).values() if (ends := _ends(own, 1))]
    for own, ends in told if any(_shows_a_restart(ends) for _, ends in told) else ():
        ran_again = any(x.kind == "progress" and _precedes(ends[-1], x) for x in own)
        for end in (ends if ran_again else ends[:-1])[-1:]:
            summary_until = inf if ran_again else ends[-1].note.last
            found.update(
                x
                for x in own
                if x.log is end.log
                if x.note.last <= end.note.last or (x.note.is_exit and x.note.last < summary_until)
            )
    return found.union(filter(is_stepped_past, lines)) if found else found


def failed_alike_again(lines: Sequence[Line]) -> set[str]:
    """The hosts with steps between two failures that read as one, since a container reuses pids."""
    return {
        x.who.host
        for x in lines
        if x.who.host and came_again(x)
        if x.note.first == x.note.last  # as steps leave a note
    }


def came_again(line: Line) -> bool:
    """torchrun reports one failure in each life."""
    return _is_torchruns(line) and _is_a_failure(line) and line.note.repeats > 1


def is_stepped_past(line: Line) -> bool:
    return line.note.is_exit and line.note.steps_after >= RIDDEN_OUT_STEPS


def _shows_a_restart(ends: Sequence[Line]) -> bool:
    """A stop and then a failure may be of one life."""
    return any(map(is_stepped_past, ends)) or any(map(_is_a_failure, ends[:-1]))


def _by_host(lines: Sequence[Line]) -> dict[str, list[Line]]:
    by_host: dict[str, list[Line]] = defaultdict(list)
    for line in lines:
        if line.who.host:
            by_host[line.who.host].append(line)
    return by_host


def _ends(lines: Sequence[Line], ranks: int) -> list[Line]:
    """The launcher's last line about each life, from the one file that has the most."""
    lives: dict[str, list[list[Line]]] = defaultdict(list)
    for line in filter(_is_torchruns, lines):
        known = lives[line.log.path]
        if not known or _begins_another(known[-1], line, ranks):
            known.append([])
        known[-1].append(line)
    return [life[-1] for life in max(lives.values(), key=len, default=[])]


def _is_torchruns(line: Line) -> bool:
    """Its summary repeats a failure, with the rank, and with no stamp but a collector's."""
    if "rank" in line.fields:
        return False
    is_a_stop = line.kind == "sigterm" and "closing signal" in line.note.text
    return line.note.is_exit and line.stamp is not None and (is_a_stop or _is_a_failure(line))


def _is_a_failure(line: Line) -> bool:
    return "local_rank" in line.fields and "exit_code" in line.fields


def _begins_another(life: Sequence[Line], line: Line, ranks: int) -> bool:
    """A failure is reported once the other ranks have stopped, which may take them a while."""
    if _is_a_failure(life[-1]):
        return True
    if not (line.stamp and life[0].stamp and line.stamp.since(life[0].stamp) > AT_ONCE_S):
        return False
    return not _is_a_failure(line) or 0 < ranks <= len(life)


def _precedes(end: Line, line: Line) -> bool:
    """Both are of one host."""
    if end.log is line.log:
        return end.note.last < line.note.last
    return bool(end.stamp and line.stamp and line.stamp.since(end.stamp) > 0)
