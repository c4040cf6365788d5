"""Which start of the job each line is of. Every rule takes that from here.

`other_runs` and `appended_runs` have already dropped the files, and the parts of files, that are of
another run beyond doubt. Of the rest, a line is *earlier* if torchrun's restarts, the dates or a
new numbering of the hosts say so. It then counts for nothing, except to say how far the job has
trained and which addresses, devices and pids a host has had. A line that may be of either start is
*unsure*, and only a lead.
"""

from collections import defaultdict
from collections.abc import Sequence

from firstfault.analyze.place import torchrun_restarts
from firstfault.analyze.place.clocks import Clocks
from firstfault.analyze.place.identities import Identities
from firstfault.analyze.place.lines import Line, is_record, is_trouble
from firstfault.analyze.read.logfile import Log
from firstfault.analyze.read.who import Who
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, Stamp


class Starts:
    def __init__(self, logs: Sequence[Log], identities: Identities) -> None:
        lines = identities.lines
        self.clocks = clocks = Clocks(_last_steps(lines))
        troubles = list(filter(is_trouble, lines))
        past = torchrun_restarts.outlived(lines, identities.layout)
        # With no step since, a broken device may be why each later start failed too.
        has_stepped = any(x.kind == "progress" and x not in past for x in lines)
        self.unanswered = set() if has_stepped else set(filter(is_record, past))
        self.earlier = clocks.outlived([x for x in troubles if not (is_record(x) and x.stamp)])
        self.earlier |= past - self.unanswered
        self.earlier.update(x for x in troubles if x.who.host in identities.left_behind)
        self.lines = [line for line in lines if line not in self.earlier]
        self.are_several = any(log.earlier_runs_end for log in logs) or any(
            x in self.earlier
            or torchrun_restarts.is_stepped_past(x)
            or torchrun_restarts.came_again(x)
            for x in troubles
            if x.note.is_exit
        )
        self._stamps: dict[str, list[Stamp]] = defaultdict(list)  # by host
        self._cut: set[str] = set()  # hosts; what is left of such a file is of the last start
        for line in (x for x in lines if self.are_several and not is_record(x)):
            self._stamps[line.who.host] += filter(None, [line.stamp])
            self._cut.update([line.who.host] if line.log.earlier_runs_end else ())

    def is_unsure(self, line: Line) -> bool:
        return line in self.unanswered or self.clocks.may_be_of_an_earlier_run(line)

    def may_lack(self, host: str) -> bool:
        """Whether the job was started again, and all that this host dates is from before that."""
        last_step, dated = self.clocks.last_step_at, self._stamps.get(host)
        if not (last_step and dated) or host in self._cut:
            return False
        return all(last_step.since(stamp) > CLOCK_SLACK_S for stamp in dated)


def _last_steps(lines: Sequence[Line]) -> list[Line]:
    """Each process's. It may have several files, as when its log is rotated."""
    last: dict[Who, Line] = {}
    for line in (x for x in lines if x.kind == "progress"):
        if (line.number("step") or 0) >= (last.get(line.who, line).number("step") or 0):
            last[line.who] = line
    return list(last.values())
