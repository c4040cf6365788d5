"""Times a rank's waits in operations, by its own clock.

The member that arrives last waits only for the network. So the least wait in a group is the time
from its last arrival to its end, and no two hosts' clocks need be compared.
"""

from typing import Literal

from firstfault.evidence.links import Waited, window_s
from firstfault.job.spec import Job
from firstfault.rank.progress import Progress

Where = Literal["", "inside", "across"]

MAX_STRETCH = 6  # of a window

_BY_CHANNEL: dict[str, Where] = {"pg": "inside", "dp": "across"}


class Waits:
    def __init__(self, job: Job, now_s: float) -> None:
        """For a script with no steps, it gives the wait for each window's worth of work."""
        self.latest: Waited | None = None
        self._window_s = 0.0 if job.elastic else window_s(job.timing)
        self._began_s = self._since_s = now_s
        self._where: Where = ""
        self._longest_s = self._longest_before_s = 0.0  # wait, in this window and the last
        self._spent_s = {"": 0.0, "inside": 0.0, "across": 0.0}

    def follow(self, at: Progress, now_s: float) -> None:
        """For each position that a real rank publishes. The script's own groups are named pg."""
        kind = at.pending[0].channel[:2] if at.pending and at.state == "running" else ""
        self.note(_BY_CHANNEL.get(kind, ""), now_s)
        if at.stepped_at_s > self._began_s and not self._window_s:
            self.end_step(now_s)

    def note(self, where: Where, now_s: float) -> None:
        """From now on the rank is in such an operation, or in none."""
        if where != self._where:
            self._spent_s[self._where] += (lasted_s := now_s - self._since_s)
            self._where, self._since_s = where, now_s
            if self._window_s and not where:
                self._end_window(lasted_s, now_s)

    def end_step(self, now_s: float, scale: float = 1.0) -> None:
        self.latest = Waited(scale * self._spent_s["inside"], scale * self._spent_s["across"])
        self._spent_s, self._began_s = dict.fromkeys(self._spent_s, 0.0), now_s

    def _end_window(self, waited_s: float, now_s: float) -> None:
        """Steps may be longer than was said, so a window lasts until a long wait recurs."""
        windows, worked_s = (now_s - self._began_s) / self._window_s, self._spent_s[""]
        self._longest_s = max(self._longest_s, waited_s)
        has_recurred = self._longest_s >= self._longest_before_s / 2
        if worked_s and windows >= (1 if has_recurred else MAX_STRETCH):
            self._longest_before_s, self._longest_s = self._longest_s, 0.0
            self.end_step(now_s, self._window_s / worked_s)
