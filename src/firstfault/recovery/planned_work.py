"""Planned work: one change at a time, in this order. The ledger says which of them are wanted.

| The change | Goes |
|---|---|
| Holders that are in doubt, or have failed a test, leave | Together (`evictions`) |
| The job shrinks, which frees hosts | After another step (`resizing`) |
| Evicted hosts leave | In turn behind a standby (`moves`), or else together (`evictions`) |
| The job grows | After another step, when no replica is joining (`resizing`) |

A change that waits holds up those below it. It gives way only if it needs an operator, as for want
of hosts, or if it is a shrink that the job has stalled under or kept waiting for too long.
"""

from collections.abc import Iterator
from math import inf

from firstfault.effects import Now
from firstfault.job.hostlist import brief
from firstfault.observe.roster import Roster
from firstfault.records import Plan, Record, Replan
from firstfault.recovery.evictions import WaitingEvictions, are_sound, has_stalled, waiting_hosts
from firstfault.recovery.moves import Moves, go_in_turn, patience_s
from firstfault.recovery.resizing import Resizing, is_shrinking
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies


class PlannedWork:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._evictions = WaitingEvictions(state, roster)
        self._moves = Moves(state, roster)
        self._resizing = Resizing(state, roster, supplies)
        self._shrinking_since_s = inf
        self.waiting_for = ""

    def next_record(self, is_frozen: bool, now: Now) -> Record | None:
        """If the job `is_frozen`, no plan may be made."""
        state, hosts = self._state, waiting_hosts(self._state)
        self.waiting_for = ""
        self._evictions.follow(hosts)
        since_s = min(self._shrinking_since_s, now.mono_s)
        self._shrinking_since_s = since_s if is_shrinking(state) and not is_frozen else inf
        if hosts and state.paused:
            self.waiting_for = f"{brief(hosts)} must leave the job, but plans are paused"
        if (is_frozen or not hosts) and (called_off := self._moves.called_off()):
            return called_off
        for step, subject, gives_way in () if is_frozen else self._changes(hosts, now):
            if isinstance(step, Hold):
                self.waiting_for = self.waiting_for or f"{subject} {step}"
                if not (gives_way or step.advice):
                    break
            elif step:
                return Replan(step) if isinstance(step, Plan) else step
        return None

    def _changes(
        self, hosts: list[str], now: Now
    ) -> Iterator[tuple[Record | Plan | Hold | None, str, bool]]:
        """The next step of each, how to begin saying why it waits, and whether it gives way."""
        state, now_s = self._state, now.mono_s
        leaving = f"{brief(hosts)} must leave the job, but"
        unsound = [host for host in hosts if not are_sound(state, [host])]
        in_turn = go_in_turn(state)
        if state.is_rescuing or (unsound and not in_turn):
            unsound, hosts = hosts, []
        if unsound:
            yield self._evictions.plan(unsound, self._supplies.at(now), now_s), leaving, False
        if state.is_rescuing:
            return
        resizing = "the resize waits, since"
        if is_shrinking(state):
            is_overdue = now_s - self._shrinking_since_s > patience_s(state, self._roster)
            is_stuck = not state.has_trained or has_stalled(state, self._roster, now_s)
            yield self._resizing.next_record(now), resizing, is_overdue or is_stuck
        if sound := [host for host in hosts if host not in unsound]:
            supply = self._supplies.at(now)
            step = self._moves.next_step(sound, supply, now_s) if in_turn else None
            yield step or self._evictions.plan(sound, supply, now_s), leaving, False
        if not is_shrinking(state):
            yield self._resizing.next_record(now), resizing, False
