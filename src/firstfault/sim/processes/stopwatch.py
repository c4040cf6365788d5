"""Times what agents and ranks do, for `firstfault bench time`. No check uses any of it.

One rank of each host stands for the rest, since they meet in every pass.
"""

import asyncio
import time
from collections import Counter, defaultdict

from firstfault.evidence.batch import Batch
from firstfault.job.view import View
from firstfault.sim import history as seen
from firstfault.sim.bench.spread import bucket
from firstfault.sim.processes.recorder import Recorder
from firstfault.sim.rank.core import Rank

TALLY_S = 1.0


class Tally:
    """Counts one process's durations, which are too many to record one by one."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._counts: dict[seen.Duration, Counter[int]] = defaultdict(Counter)

    def add(self, what: seen.Duration, seconds: float) -> None:
        if not self._counts:
            asyncio.get_running_loop().call_later(TALLY_S, self._flush)
        self._counts[what][bucket(seconds)] += 1

    def _flush(self) -> None:
        for what, counts in self._counts.items():
            self._recorder.add(seen.Timed(time.monotonic(), what, dict(counts)))
        self._counts.clear()


class _HostWatch:
    def __init__(self, host: str, recorder: Recorder, tally: Tally) -> None:
        self._host, self._recorder, self._tally = host, recorder, tally

    def _passed(self, what: seen.Milestone, number: int) -> None:
        self._recorder.add(seen.Passed(time.monotonic(), what, number, (self._host,), (0,)))

    def woke(self, what: seen.Duration, due_s: float) -> None:
        if (late_s := time.monotonic() - due_s) >= 0:
            self._tally.add(what, late_s)


class AgentWatch(_HostWatch):
    def __init__(self, host: str, recorder: Recorder, tally: Tally) -> None:
        super().__init__(host, recorder, tally)
        self._view = -1
        self._sealed: dict[tuple[str, int], tuple[float, list[int]]] = {}
        self._storms: list[int] = []  # whose last lines the next bulk batch holds

    def told(self, view: View) -> None:
        if view.number > self._view:
            self._view = view.number
            self._passed("told", view.number)

    def storm_ends(self, fault: int) -> None:
        self._storms.append(fault)

    def sealed(self, batch: Batch) -> None:
        ended: list[int] = []
        if batch.lane == "bulk":
            ended, self._storms = self._storms, []
        self._sealed[batch.lane, batch.first] = time.monotonic(), ended

    def acknowledged(self, batch: Batch) -> None:
        if sealed := self._sealed.pop((batch.lane, batch.first), None):
            self._tally.add(batch.lane, time.monotonic() - sealed[0])
            for fault in sealed[1]:
                self._passed("stormed", fault)


class RankWatch(_HostWatch):
    def __init__(self, host: str, recorder: Recorder, tally: Tally) -> None:
        super().__init__(host, recorder, tally)
        self._formed = -1
        self._activity, self._since_s = "", 0.0
        self._spent_s: dict[str, float] = defaultdict(float)

    def look(self, rank: Rank) -> None:
        """Call it after each input."""
        if (activity := rank.activity) != self._activity:
            self._begin(activity)
        if rank.formed_in != self._formed:
            self._formed = rank.formed_in
            self._passed("formed", self._formed)

    def stepped(self, step: int, made_up_s: float) -> None:
        if made_up_s:
            self._tally.add("made_up", made_up_s)
        self._passed("stepped", step)
        self._begin(self._activity)
        self._recorder.add(seen.Spent(self._since_s, step, 1, dict(self._spent_s)))
        self._spent_s.clear()

    def _begin(self, activity: str) -> None:
        now_s = time.monotonic()
        if self._activity:
            self._spent_s[self._activity] += now_s - self._since_s
        self._activity, self._since_s = activity, now_s
