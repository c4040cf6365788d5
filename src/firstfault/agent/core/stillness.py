"""How long each rank has held still, and when that calls for a report.

A rank is *stalled* once it has been still for longer than is usual for it (see `rhythm`), or as
soon as it fails or ends; *overdue* after the stall limit; *expired* after its group's time-out.
Stillness declared in advance is added to each. Time for which the agent itself was paused counts
only if its host ran on, and the rank had been seen still well before. A `ready` rank asks its donor
for each step, so it is allowed at least one. The allowance for loading does not cover waiting for
other ranks, and no allowance outlives a process.

A rank that was waiting for others was not at fault for that time. A view that takes effect at once
ends a wait across replicas, so if the rank fails to follow it, its stillness counts from when the
host learned of that view, unless it was dropped for being stuck there. A wait inside a replica
lives on, and so does its clock.
If a wait begins or ends and the rank does not move, its stillness counts from then. So it does
while a rank that had a wait or an allowance is suspended. Once it runs again, its wait counts on.
"""

from bisect import bisect_right
from collections import deque
from math import inf
from operator import attrgetter
from typing import Literal

from firstfault.agent.core.meetings import Meetings
from firstfault.agent.core.onward import Onward
from firstfault.agent.core.process import Process
from firstfault.agent.core.rhythm import Rhythm
from firstfault.agent.core.supervisor import Supervisor
from firstfault.evidence.positions import Outage, Pause, Position
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.progress import Progress

COALESCE_S = 0.03  # ranks that cross a threshold this close together share one report
MAX_PAUSES = 256
MAX_REGROUPS = 64
PAST_S = 1e-6  # timers aim this far past a threshold, so that rounding cannot leave it uncrossed
OVERDUE = 2
LONG_STILL_S = 5.0  # by then the agent looks at what a rank waits on

_STALL = attrgetter("stall")


class Pauses:
    """The times at which this agent was not running."""

    def __init__(self) -> None:
        self._spans: deque[tuple[float, float]] = deque(maxlen=MAX_PAUSES)
        self._own: deque[tuple[float, float]] = deque(maxlen=MAX_PAUSES)  # start, and length

    def add(self, from_s: float, to_s: float) -> None:
        self._spans.append((from_s, to_s))

    def host_froze(self, for_s: float) -> None:
        """During the latest. The rest of that was the agent's alone."""
        from_s, to_s = self._spans[-1]
        if to_s - from_s > for_s:
            self._own.append((from_s, to_s - from_s - max(0.0, for_s)))

    def host_ran_s(self, since_s: float, now_s: float) -> float:
        """Less the agent's own pauses that began before it could tell what a rank waits on."""
        awake_s, seen_at_s = self.awake_s(since_s, now_s), since_s + LONG_STILL_S
        if not self._own or self._own[-1][0] < seen_at_s:
            return awake_s
        return awake_s + sum(for_s for from_s, for_s in self._own if from_s >= seen_at_s)

    def awake_s(self, since_s: float, now_s: float) -> float:
        awake_s = now_s - since_s
        for from_s, to_s in reversed(self._spans):
            if to_s <= since_s:
                break
            awake_s -= to_s - max(from_s, since_s)
        return awake_s if awake_s > 0 else 0.0


class Stillness:
    def __init__(self, supervisor: Supervisor, pauses: Pauses) -> None:
        self._supervisor = supervisor
        self._pauses = pauses
        self._outage_ends_with: tuple[tuple[int, int, int], ...] = ()
        self._since_outage = Onward()
        self._turned_at_s: dict[
            int, float
        ] = {}  # by rank: when a wait last began or ended with no move
        self._excused_to_s: dict[int, float] = {}  # by rank, for as long as it is suspended
        self.regroups: deque[tuple[int, float]] = deque(maxlen=MAX_REGROUPS)  # view, learned at
        self.outage: Outage | None = None
        self.wake_at = self._looked_at_s = inf
        self._rhythms: dict[tuple[int, int], Rhythm] = {}  # by rank and generation
        self._meetings: dict[int, Meetings] = {}  # by rank
        self.job = Job(hosts=())
        self.announced = View()  # the latest that came with orders

    @property
    def any_stalled(self) -> bool:
        return any(map(_STALL, self._supervisor.current))

    def look(self, now_s: float) -> Literal["stall", "moving"] | None:
        """Reads every rank, and says which kind of report the changes call for."""
        report: Literal["stall", "moving"] | None = None
        crossings_s = []
        hung_s = 0.0
        passed_s, self._looked_at_s = self._pauses.awake_s(self._looked_at_s, now_s), now_s
        for process in self._supervisor.current:
            before, rhythm = process.progress, self._rhythm(process, now_s)
            progress = process.progress = (
                before if process.ended else self._supervisor.peek(process)
            )
            if progress.moved_at_s != before.moved_at_s:
                still_s = self._pauses.awake_s(before.moved_at_s, progress.moved_at_s)
                usual_s = max(rhythm.usual_s(before), self.job.timing.heartbeat_s)
                self._meetings[process.rank].moved(before, progress, still_s, usual_s)
                rhythm.moved(before, progress, still_s)
            if process.loaded_s is not None and before.state == "loading" and not before.pending:
                process.loaded_s += passed_s
            if before.suspended and not progress.suspended:
                process.suspension = self._pauses.awake_s(before.moved_at_s, now_s), now_s
            if progress.moved_at_s == before.moved_at_s and (
                progress is not before or before.suspended
            ):
                self._note_a_turn(process, before, now_s)
            if process.stall and _spot(progress) != _spot(before):
                if process.stall >= OVERDUE and before.state == "running" and not before.pending:
                    hung_s = max(hung_s, progress.moved_at_s - before.moved_at_s)
                process.stall, report = 0, report or "moving"
            state = process.state_to_tell(self.job.elastic)
            since_s = self._still_since_s(process)
            over_s = self._pauses.host_ran_s(since_s, now_s) - self._allowed_s(process)
            if state != "failed":
                process.failed_after_s = 0.0
            elif process.stalled_as not in ("failed", None):  # it was seen before it gave up
                process.failed_after_s = over_s
            limits_s = self._limits_s(rhythm.usual_s(progress), progress.timeout_s)
            stall = bisect_right(limits_s, over_s)
            if stall < len(limits_s):
                crossings_s.append(now_s + limits_s[stall] - over_s)
            if not stall and state not in ("running", "loading", "ready"):
                stall = 1
            if stall > process.stall or (stall and state != process.stalled_as):
                report = "stall"
            elif stall < process.stall and since_s == progress.moved_at_s:
                report = report or "moving"
            process.stall, process.stalled_as = stall, state
        self.wake_at = inf
        if crossings_s:
            horizon_s = min(crossings_s) + COALESCE_S
            self.wake_at = max([at_s for at_s in crossings_s if at_s <= horizon_s]) + PAST_S
        if self.outage and (self.steps() != self._outage_ends_with or self._has_gone_on()):
            self.outage = None
        if hung_s:
            self.note(Outage("hang", hung_s))
        return report

    def _note_a_turn(self, process: Process, before: Progress, now_s: float) -> None:
        """For a rank that has not moved. One that is suspended shows no wait and no allowance."""
        at, rank = process.progress, process.rank
        since_s = max(at.moved_at_s, self._turned_at_s.get(rank, -inf))
        if at.suspended and not before.suspended:
            excuse_ends_s = inf if before.pending else since_s + before.allowed_s
            self._excused_to_s[rank] = min(now_s, excuse_ends_s)
        elif before.suspended and at.pending:
            waited_s = max(0.0, self._excused_to_s.get(rank, -inf) - since_s)
            self._turned_at_s[rank] = now_s - waited_s
        elif bool(before.pending) != bool(at.pending):
            self._turned_at_s[rank] = now_s

    def note(self, outage: Outage) -> None:
        """Keeps it until the job is seen to have outlived it, or the generation changes."""
        self.outage, self._outage_ends_with, self._since_outage = outage, self.steps(), Onward()

    def _has_gone_on(self) -> bool:
        """An unchanged script need not tell of its steps."""
        return self._since_outage.has_gone_on(self._supervisor.current, self.job)

    def still_s(self, process: Process, now_s: float) -> float:
        return self._pauses.host_ran_s(self._still_since_s(process), now_s)

    def main_still_s(self, process: Process, now_s: float) -> float:
        at_s = process.progress.main_moved_at_s
        return 0.0 if at_s is None or process.ended else self._pauses.awake_s(at_s, now_s)

    def spots(self) -> list[object]:
        """Differs from an earlier result exactly when some rank has moved or changed state."""
        return [
            (p.rank, p.generation, p.state, _spot(p.progress)) for p in self._supervisor.current
        ]

    def steps(self) -> tuple[tuple[int, int, int], ...]:
        return tuple((p.rank, p.generation, p.progress.step) for p in self._supervisor.current)

    def positions(self, now_s: float) -> tuple[Position, ...]:
        return tuple(self._position(process, now_s) for process in self._supervisor.current)

    def _rhythm(self, process: Process, now_s: float) -> Rhythm:
        key = process.rank, process.generation
        if key not in self._rhythms:
            live = self._supervisor.processes
            self._rhythms = {each: known for each, known in self._rhythms.items() if each in live}
            self._rhythms[key] = Rhythm(self.job, process.progress, now_s)
            self._meetings[process.rank] = Meetings()
        return self._rhythms[key]

    def _limits_s(self, usual_s: float, timeout_s: float) -> tuple[float, float, float]:
        """When a rank is stalled, overdue and expired."""
        timing = self.job.timing
        overdue_s = timing.overdue_after_s(usual_s, timeout_s)
        expired_s = max(overdue_s, timeout_s or timing.collective_timeout_s)
        return timing.settled_after_s(usual_s, timeout_s), overdue_s, expired_s

    def _allowed_s(self, process: Process) -> float:
        at = process.progress
        if process.ended or process.has_raised or (at.state == "loading" and at.pending):
            return 0.0
        return max(at.allowed_s, self.job.timing.step_s) if at.state == "ready" else at.allowed_s

    def _still_since_s(self, process: Process) -> float:
        at = process.progress
        behind = self.regroups and at.view < self.regroups[-1][0] and not process.ended
        if behind and self._ends_with_its_view(at) and not self._was_dropped_for_it(process):
            learned_s = next(at_s for view, at_s in self.regroups if view > at.view)
            return max(at.moved_at_s, learned_s)
        excused_to_s = self._excused_to_s.get(process.rank, -inf) if at.suspended else -inf
        return max(at.moved_at_s, self._turned_at_s.get(process.rank, -inf), excused_to_s)

    def _was_dropped_for_it(self, process: Process) -> bool:
        """Whether the very next view left its own replica out, so that the wait was its own."""
        is_next = self.announced.regroup == process.progress.view + 1
        return is_next and process.state == "running" and process.replica in self.announced.healing

    def _ends_with_its_view(self, at: Progress) -> bool:
        if not at.pending:
            return at.state == "failed"
        return Topology(self.job).spans_replicas(at.pending[0].channel)

    def _position(self, process: Process, now_s: float) -> Position:
        at, rhythm = process.progress, self._rhythm(process, now_s)
        still_s = self.still_s(process, now_s)
        wait, woken = process.wait, None
        # A script that trains in a thread joins it for good.
        polls = wait.manner == "polls" or (wait.manner == "joins" and not at.in_thread)
        if process.suspension:
            lasted_s, ended_at_s = process.suspension
            woken = Pause(0, 0, lasted_s, ago_s=now_s - ended_at_s)
        return Position(
            process.rank, process.generation, at.view, rhythm.step(at), at.enqueued,
            process.state_to_tell(self.job.elastic),
            at.pending, at.done, still_s, self._allowed_s(process),
            at.noticed or process.ended == "failed", at.awaits, at.familiar, at.timeout_s,
            0.0 if process.ended else rhythm.usual_s(at), rhythm.pauses(at, now_s),
            at.between_steps, self._meetings[process.rank].apart_s(at, still_s), at.joining,
            at.warming_up, process.loaded_s, process.failed_after_s, at.suspended, woken,
            at.in_thread, process.wait.on, process.wait.name,
            self.main_still_s(process, now_s), process.has_raised and not process.ended,
            process.is_dormant, polls, wait.manner == "spins",
            max(0.0, still_s - (now_s - process.waited_at_s)),
            max(0.0, still_s - (now_s - process.excused_at_s)),
        )  # fmt: skip


def _spot(at: Progress) -> tuple[float, int, int, int, bool]:
    return at.moved_at_s, at.view, at.step, at.enqueued, at.between_steps
