"""What heartbeats say of each rank, so that coordinators can tell late from stopped.

The agent knows its ranks' own history (see `rhythm`), and nothing of their twins. So it says how
far each rank has got, which ranks are late by their own history, and where any had to pause. A
heartbeat goes at once when a rank that waits on no other replica passes a limit, since its replica
may then have to sit out. firstfault.recovery.sit_out decides.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from functools import lru_cache
from math import inf

from msgspec.structs import replace

from firstfault.agent.core.process import Process
from firstfault.agent.core.rhythm import Rhythm, kind_of
from firstfault.agent.core.stillness import PAST_S, Pauses
from firstfault.agent.core.supervisor import Supervisor
from firstfault.job import channels
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.rank.progress import Progress
from firstfault.recovery.sit_out.limits import Limits
from firstfault.wire.messages import PAST_STEP, Doing, Duty, Late, Lull

MAX_LULLS = 3  # for each step; the longest are kept
PASSES_KEPT = 3


class _Rank:
    def __init__(self, job: Job, at: Progress, now_s: float) -> None:
        self.rhythm = Rhythm(job, at, now_s)
        self.at = at
        self.since_s = at.moved_at_s  # since when it has been at this point, doing this
        self.own_s: dict[str, float] = {}  # what it has lately needed, but for waits across
        self.passes_s: deque[float] = deque(maxlen=PASSES_KEPT)  # computed between its moves
        self.computed_at_s = now_s  # when the latest of those was seen to end
        self.crossed = 0  # limits, in this stillness


class Vitals:
    def __init__(self, supervisor: Supervisor, pauses: Pauses) -> None:
        self._supervisor, self._pauses = supervisor, pauses
        self._ranks: dict[Process, _Rank] = {}
        self._lulls: dict[int, tuple[Lull, ...]] = {}  # by replica
        self.wake_at = inf
        self.has_news = False
        self.set_job(Job(hosts=()))

    def set_job(self, job: Job) -> None:
        self._job, self._topology, self._limits = job, Topology(job), Limits(job.timing)
        self._is_across = lru_cache(maxsize=1024)(self._spans_replicas)
        self._ranks, self._lulls = {}, {}

    def complete(self, duties: tuple[Duty, ...], now_s: float) -> tuple[Duty, ...]:
        """Looks at every rank, and adds what it finds to the duties."""
        self.wake_at, self.has_news = inf, False
        current = self._supervisor.current
        if not self._job.elastic or not current:
            return duties
        known = self._ranks
        self._ranks = {p: known.get(p) or self._take_over(p, now_s) for p in current}
        return tuple(
            self._complete(duty, [p for p in current if _is_part_of(p, duty)], now_s)
            for duty in duties
        )

    def _take_over(self, process: Process, now_s: float) -> _Rank:
        """All the time that a rank has spent in its step unseen may have been one pause."""
        at = process.progress
        unseen_s = at.moved_at_s - at.stepped_at_s if at.stepped_at_s else 0.0
        if at.state == "running" and unseen_s >= self._limits.lull_s:
            self._note(process.replica, Lull(at.step, 0, unseen_s))
        return _Rank(self._job, at, now_s)

    def _complete(self, duty: Duty, processes: Sequence[Process], now_s: float) -> Duty:
        if not processes:
            return duty
        first = processes[0].rank
        points = [0] * (processes[-1].rank - first + 1)
        late, waits_across, usual_s = [], True, 0.0
        for process in processes:
            rank, at = self._ranks[process], process.progress
            if at is not rank.at:
                self._follow(rank, at, duty.replica, now_s)
            points[process.rank - first] = _point(at) if at.step == duty.step else PAST_STEP
            doing = self._doing(at)
            waits_across &= doing == "across"
            usual_s = max([usual_s, *rank.own_s.values()])
            if not process.ended and (found := self._late(process.rank, rank, doing, now_s)):
                late.append(found)
        if all(process.progress.joining for process in processes):
            # They have skipped what comes between steps, so they may be far ahead of their twins.
            points, late = [], [each for each in late if each.doing != "across"]
        lulls = self._lulls.get(duty.replica, ())
        return replace(
            duty,
            first_rank=first,
            points=tuple(points),
            waits_across=waits_across,
            late=tuple(late),
            lulls=tuple(each for each in lulls if abs(each.step - duty.step) <= 1),
            usual_s=usual_s,
            computed_s=max([process.progress.step_computed_s for process in processes]),
            shadows=all(process.progress.shadows for process in processes),
            attempt_s=max([process.progress.attempt_s for process in processes]),
            long_passes_s=self._long_passes_s(processes),
        )

    def _long_passes_s(self, processes: Sequence[Process]) -> tuple[float, ...]:
        """A host that is so slow that it sits out ends no step, so only these can show why."""
        longest = max([self._ranks[p].passes_s for p in processes], key=_shortest_s)
        return tuple(longest) if _shortest_s(longest) >= self._limits.stopped_s(0.0) else ()

    def _follow(self, rank: _Rank, at: Progress, replica: int, now_s: float) -> None:
        before, rank.at = rank.at, at
        if at.computed_s > before.computed_s:
            # Any number may have ended while it was not looking.
            watched_s = self._pauses.awake_s(rank.computed_at_s, now_s)
            rank.computed_at_s = now_s
            rank.passes_s.append(min(at.computed_s - before.computed_s, watched_s))
        if at.moved_at_s != before.moved_at_s:
            # What was needed includes this agent's pauses, since too little would drop a twin.
            still_s = at.moved_at_s - before.moved_at_s
            doing, needed_s = self._doing(before), rank.rhythm.needed_s(before)
            if doing in ("idle", "inside") and before.state == "running":
                if needed_s is not None:
                    rank.own_s[kind_of(before)] = needed_s
                if (over_s := still_s - before.allowed_s) >= self._limits.lull_s:
                    self._note(replica, Lull(before.step, _point(before), over_s))
            if not before.suspended:
                rank.rhythm.moved(before, at, still_s)
            rank.since_s, rank.crossed = at.moved_at_s, 0
        elif self._doing(at) != self._doing(before):  # its wait ended, or it was stopped or woken
            rank.since_s, rank.crossed = now_s, 0

    def _late(self, number: int, rank: _Rank, doing: Doing, now_s: float) -> Late | None:
        at, limits = rank.at, self._limits
        if at.state == "finished" and not at.suspended:  # which cannot hear of a further loop
            return None
        # The allowance for loading does not cover waiting for other ranks.
        allowed_s = 0.0 if at.state == "loading" and doing == "across" else at.allowed_s
        for_s = self._pauses.awake_s(rank.since_s, now_s) - allowed_s
        needed_s = rank.rhythm.may_need_s(at)
        late_s = limits.late_s(needed_s or 0.0)
        if doing != "across":
            stopped_s = limits.suspended_s if at.suspended else limits.stopped_s(needed_s or 0.0)
            # A wait may be on a host that has gone silent, so being late in one is news too.
            limits_s: tuple[float, ...] = (late_s, stopped_s) if doing == "inside" else (stopped_s,)
            if self._job.standby and needed_s and not at.suspended:
                limits_s = tuple(sorted({*limits_s, limits.stopped_s(needed_s, needed_s)}))
            before, rank.crossed = rank.crossed, bisect_right(limits_s, for_s)
            self.has_news |= rank.crossed > before
            if rank.crossed < len(limits_s):
                self.wake_at = min(self.wake_at, now_s + limits_s[rank.crossed] - for_s + PAST_S)
        is_late = at.suspended or for_s >= late_s
        is_told = doing == "inside" or (doing == "across" and kind_of(at) == "form")
        channel = at.pending[0].channel if is_told else ""
        return Late(number, doing, for_s, needed_s, channel) if is_late else None

    def _note(self, replica: int, lull: Lull) -> None:
        known = self._lulls.get(replica, ())
        in_step = sorted((lull, *(each for each in known if each.step == lull.step)), key=_length_s)
        longest = list({each.point: each for each in in_step}.values())
        longest = sorted(longest, key=_length_s)[-MAX_LULLS:]
        self._lulls[replica] = (*(each for each in known if each.step == lull.step - 1), *longest)

    def _doing(self, at: Progress) -> Doing:
        if at.suspended:
            return "suspended"
        if not at.pending:
            return "idle"
        return "across" if self._is_across(at.pending[0].channel) else "inside"

    def _spans_replicas(self, channel: str) -> bool:
        if not channels.is_within(channel, self._job.ranks):
            return False
        members = channels.members(channel)
        return self._topology.replica(members[0]) != self._topology.replica(members[-1])


def _is_part_of(process: Process, duty: Duty) -> bool:
    return process.replica == duty.replica and process.generation == duty.generation


def _point(at: Progress) -> int:
    return 2 * max(0, at.enqueued - len(at.pending)) + bool(at.pending)


def _shortest_s(passes_s: deque[float]) -> float:
    return min(passes_s, default=0.0)


def _length_s(lull: Lull) -> float:
    return lull.lasted_s
