"""Whether an operator is told that the job moves. Nothing is decided on it.

It goes by what the hosts that train have said in an unbroken run of heartbeats. A coordinator that
has just started, woken or been reconnected has no such run, and does not know.

The job is stalled when no rank counts as moving. A rank counts for a while after any move, and for
as long as it is used to waiting. That alone is not believed in three cases:

| Case | It says |
|---|---|
| It is the first move in a stall, and other hosts are still stuck | Stalled |
| A rank has stopped outside any operation, and the rest do not go on | Stalled |
| A host that trains is not heard, and the rest do not go on | It cannot tell |

A later stir in that stall may be the start of a long operation, or only a stir. While some host has
stood since before the first, no round has finished, so the job is *quiet*.

News of a step outlasts a short silence. If it has not lapsed when a host is heard again, and that
host says that it moves, the news stands until the new run can tell.

The job *goes on* while ranks work or move. See journal/what-status-knows.md.
"""

from math import inf

from firstfault.observe.motion import is_in_the_view
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat

ROUND_BEATS = 3.5  # from the last heartbeat that may have been queued, until a run holds a round


class Outlook:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster, self._motion = state, roster, roster.motion
        self._heard_from_s = self._heard_at_s = -inf  # the run's first heartbeat, and its latest
        self._told_at_s = -inf  # the latest that told of moves, as a joiner's does not
        self._halted_at_s = -inf  # when the job last made no headway
        self._stirred_at_s = -inf  # the first move after the latest stall; infinite until then
        self._doubted_at_s: dict[str, float] = {}  # by host, if its latest may have been queued
        self._stands_until_s = -inf  # news of a step from before a silence
        # When a host last said that: none of its ranks moves; one has stopped outside any
        # operation; one works; one works with leave, as it loads or in a declared section.
        self._stuck_at_s = self._stopped_at_s = self._worked_at_s = self._excused_at_s = -inf
        self._left_behind_at_s = -inf  # one was stuck, and had been since before the first stir

    def hear(self, host: str, beat: Heartbeat, now_s: float) -> None:
        """After `Motion.hear`."""
        state, view = self._state, self._state.view
        duties = [duty for duty in beat.duties if is_in_the_view(duty, view)]
        if not duties and not any(map(view.trains, state.replicas_on([host]))):
            return
        moves = any(duty.moving for duty in duties)
        if duties and not moves:
            self._stands_until_s = -inf
        if self._roster.may_be_backlog(host, now_s):
            self._doubted_at_s[host] = now_s
            if moves and self._has_just_stepped(now_s):
                self._stands_until_s = now_s + ROUND_BEATS * self._roster.timing.heartbeat_s
            return
        self._doubted_at_s.pop(host, None)
        if not self._is_fresh(self._heard_at_s, now_s):
            self._heard_from_s, self._stirred_at_s = now_s, -inf
        elif self._has_a_round():
            self._follow(now_s)
        self._heard_at_s, is_stuck = now_s, True
        for duty in duties:
            self._told_at_s = now_s
            is_stuck &= not duty.moving
            if duty.has_stopped:
                self._stopped_at_s = now_s
            if duty.moving and not duty.only_waits:
                self._worked_at_s = now_s
                if duty.declared or duty.phase == "loading":
                    self._excused_at_s = now_s
        if is_stuck:
            self._stuck_at_s = now_s
            moved_at_s = now_s - min((duty.least_still_s for duty in duties), default=0.0)
            if moved_at_s + self._roster.timing.settle_s < self._stirred_at_s < inf:
                self._left_behind_at_s = now_s

    def is_moving(self, now_s: float) -> bool | None:
        """None if it has not heard enough to tell."""
        motion, roster = self._motion, self._roster
        if self._has_just_stepped(now_s):
            return True
        if not (self._has_a_round() and self._is_fresh(self._heard_at_s, now_s)):
            return None
        if not roster.is_moving(now_s):
            said_so = self._stuck_at_s >= max(motion.moving_at_s, self._heard_from_s)
            return False if said_so else None
        if self._goes_on(now_s) or self._is_fresh(self._excused_at_s, now_s):
            return True
        if self._is_fresh(self._stuck_at_s, now_s) and not self._has_moved_again():
            return False
        if self._is_fresh(self._stopped_at_s, now_s):
            has_halted = self._halted_at_s > self._heard_from_s or self._is_halted(now_s)
            return False if has_halted else None
        doubted = (host for host, at_s in self._doubted_at_s.items() if self._is_fresh(at_s, now_s))
        unheard = self._state.replicas_on([*roster.overdue_s(now_s), *doubted])
        return None if any(map(self._state.view.trains, unheard)) else True

    def quiet_s(self) -> float:
        """As of the latest heartbeat, since ranks may have moved unheard after it."""
        motion, at_s = self._motion, self._told_at_s
        if quiet_s := motion.quiet_s(self._roster.timing, at_s):
            return quiet_s
        is_at_work = self._has_just_stepped(at_s) or self._is_fresh(self._excused_at_s, at_s)
        is_unproved = self._is_fresh(self._left_behind_at_s, at_s) and not self._goes_on(at_s)
        return max(0.0, at_s - motion.moved_at_s) if is_unproved and not is_at_work else 0.0

    def _has_just_stepped(self, now_s: float) -> bool:
        return self._motion.has_just_stepped(now_s) or now_s <= self._stands_until_s

    def _follow(self, now_s: float) -> None:
        if self._is_halted(now_s):
            self._halted_at_s = now_s
        if self._roster.is_moving(now_s):
            self._stirred_at_s = min(self._stirred_at_s, now_s)
        elif self._has_moved_again():
            self._stirred_at_s = inf

    def _has_a_round(self) -> bool:
        """Whether the run is long enough to hold a heartbeat from every host."""
        return self._heard_at_s - self._heard_from_s >= self._roster.patience_s / 2

    def _has_moved_again(self) -> bool:
        return self._motion.moved_at_s > self._stirred_at_s + self._roster.timing.settle_s

    def _goes_on(self, now_s: float) -> bool:
        """After a halt, a rank that stirs once may seem to work for long, so only moves count."""
        since_s, active_at_s = self._halted_at_s, self._motion.moved_at_s
        if since_s < self._heard_from_s:
            since_s, active_at_s = self._heard_from_s, max(active_at_s, self._worked_at_s)
        return active_at_s - since_s > self._roster.timing.settle_s and not self._is_halted(now_s)

    def _is_halted(self, now_s: float) -> bool:
        """No rank counts as moving, or all that do have only waited for a while."""
        settled_at_s = self._motion.moved_at_s + self._roster.timing.settle_s
        is_active = self._is_fresh(max(self._worked_at_s, settled_at_s), now_s)
        return not (is_active and self._roster.is_moving(now_s))

    def _is_fresh(self, at_s: float, now_s: float) -> bool:
        return now_s - at_s <= self._roster.patience_s
