"""Planned moves: with a standby, an eviction costs no step a batch.

The evicted hosts are set aside at once, and their replicas then go one after another.

1. A replica waits until the others make a whole step without it.
2. A `Leave` asks it to give up its seat, which the ranks do at a step's boundary.
3. Once a host of its says that it has none, it gets an ordinary plan.

A fault's regroup takes back the `Leave`, so the standby serves the fault first, and the move begins
again. All of this follows from the ledger and the heartbeats, so any coordinator can go on with it.
A replica that does not train has no batch to lose, and moves at once, unless it sits out for a host
that would stay. Any moves once the job has stalled, no cover is on its way, or the wait has been
too long.
"""

from collections.abc import Collection

from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.records import Leave, Plan
from firstfault.recovery.evictions import has_stalled, leaves_enough
from firstfault.recovery.planner import Planner
from firstfault.recovery.replicas import BEFORE_A_STEP, State
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState

_ON_THEIR_WAY = (State.STARTING, State.OUT, *BEFORE_A_STEP)
STEPS_IN_A_TURN = 4  # for the last replacement to be admitted and to join, and for a seat to pass


def go_in_turn(state: JobState) -> bool:
    """Whether an eviction that is asked for now is a planned move."""
    is_held = state.paused or state.view.stopping or state.is_rescuing
    return bool(state.job.standby) and state.has_trained and not is_held


def patience_s(state: JobState, roster: Roster) -> float:
    """For one replica's turn, which may take the start of the last one's replacement."""
    timing = state.job.timing
    steps_s = STEPS_IN_A_TURN * roster.motion.step_s(timing)
    start_s = max(timing.collective_timeout_s, steps_s) + timing.resync_s
    return max(state.job.policy.join_timeout_s, start_s)


class Moves:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._turn = 0, 0.0  # how many hosts wait, and since when none of them has moved

    def called_off(self) -> Leave | None:
        """For when no host waits to move, as after a `release`."""
        self._turn = 0, 0.0
        return Leave(()) if self._state.view.leaving else None

    def next_step(
        self, hosts: Collection[str], supply: Supply, now_s: float
    ) -> Plan | Leave | Hold | None:
        """None if the next of these hosts could not go by itself, even after a wait."""
        state, replicas = self._state, self._state.replicas
        is_new = not 0 < self._turn[0] <= len(hosts) or self._roster.is_deaf(now_s)
        self._turn = len(hosts), now_s if is_new else self._turn[1]
        host = min(hosts, key=self._order)
        plan = Planner(state, supply, {}).for_eviction([host], state.aside[host].reason)
        is_overdue = now_s - self._turn[1] > patience_s(state, self._roster)
        cannot_wait = is_overdue or has_stalled(state, self._roster, now_s)
        going = state.topology.closure(state.replicas_on([host]))
        coming = replicas.that_are(*_ON_THEIR_WAY)
        if not isinstance(plan, Plan) or plan.scope == "full":
            if cannot_wait or not (coming - going and leaves_enough(state, [host])):
                return None
            return Hold(f"replica {min(coming - going)} has yet to get the state")
        if self._roster.is_deaf(now_s):
            return Hold("no host is heard")
        if not cannot_wait and (troubled := self._troubled(plan.replicas)):
            return Hold(f"{troubled[0]} has made its replica sit out, and may yet get a verdict")
        if cannot_wait or not any(map(state.view.trains, plan.replicas)):
            return plan
        if replicas.that_are(*BEFORE_A_STEP).intersection(plan.replicas):
            return Hold(f"replica {plan.replicas[0]} may be about to take a seat")
        if len(replicas.that_are(State.TRAINING).difference(plan.replicas)) < state.sized.seats:
            coming = coming.difference(plan.replicas)
            return Hold(f"replica {min(coming)} has yet to join as a standby") if coming else plan
        if state.view.leaving != plan.replicas:
            return Leave(plan.replicas)
        if seated := [each for each in plan.replicas if not self._has_left_its_seat(each)]:
            return Hold(f"replica {seated[0]} has yet to give its seat to a standby")
        return plan

    def _troubled(self, replicas: Collection[int]) -> list[str]:
        """Hosts for which these sit out, and on which a move would only start them again."""
        state = self._state
        out = sorted(state.replicas.that_are(State.OUT).intersection(replicas))
        hosts = [host for each in out for host in state.replicas.sitting[each].hosts]
        return hosts if state.aside.keys().isdisjoint(hosts) else []

    def _order(self, host: str) -> tuple[bool, bool, int]:
        own, view = self._state.replicas_on([host]), self._state.view
        return any(map(view.trains, own)), own.isdisjoint(view.leaving), min(own)

    def _has_left_its_seat(self, replica: int) -> bool:
        """All its ranks decide each step alike, so one host speaks for them."""
        state, roster = self._state, self._roster
        asked = 1 + max(each.number for each in state.views if each.leaving != state.view.leaving)
        hosts = (state.view.holder(state.job, place) for place in state.topology.places_of(replica))
        return any(
            duty.view >= asked and replica in roster.beats[host].standing_by
            for host in hosts
            if (duty := roster.duty(host, replica, state))
        )
