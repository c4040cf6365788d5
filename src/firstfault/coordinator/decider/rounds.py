"""When every agent is told of a change. In a large job, changes that come together share a round.

A round costs every host, and a regroup costs every rank and makes it abandon the last one. So the
first change goes out at once, and those that follow it closely wait for a gap to pass. The gap
doubles while changes keep coming. A regroup waits only after another, so a lone fault never does.
See journal/overlapping-faults.md.
"""

from math import inf

from firstfault.job.spec import Timing

SMALL_JOB_HOSTS = 128  # up to so many, a round costs too little to wait for
GAP_S_PER_HOST = 4e-4
FIRST_GAP_SHARE = 0.25


def longest_gap_s(hosts: int, timing: Timing) -> float:
    return min(max(0, hosts - SMALL_JOB_HOSTS) * GAP_S_PER_HOST, timing.settle_s / 2)


class Rounds:
    def __init__(self) -> None:
        self.due_at_s = inf  # of the next, if any change waits for it
        self._regroup = -1  # as of the latest
        self._gap_s = 0.0
        self._began_at_s = self._regrouped_at_s = -inf

    @property
    def is_gathering(self) -> bool:
        return self.due_at_s < inf

    def holds(self, regroup: int, now_s: float) -> bool:
        """Whether a change that has just come waits for `due_at_s`."""
        from_s = self._began_at_s if regroup == self._regroup else self._regrouped_at_s
        self.due_at_s = min(self.due_at_s, from_s + self._gap_s)
        return self.due_at_s > now_s

    def begin(self, regroup: int, longest_gap_s: float, now_s: float) -> None:
        goes_on = now_s - self._began_at_s < self._gap_s + longest_gap_s
        gap_s = max(2 * self._gap_s * goes_on, FIRST_GAP_SHARE * longest_gap_s)
        self._gap_s, self._began_at_s, self.due_at_s = min(gap_s, longest_gap_s), now_s, inf
        if regroup != self._regroup:
            self._regroup, self._regrouped_at_s = regroup, now_s
