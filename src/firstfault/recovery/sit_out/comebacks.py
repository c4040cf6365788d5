"""Which replicas that sit out come back within the step that they left, with their gradient.

One that has missed no step needs no copy of the state, but the group must form once more. If it is
ready, it comes back while some member still computes. Once all wait, they would wait for that too.
If it only moves again, the others wait for it as they would have had it never left, so it comes
back only where that costs the job less than the steps that it would miss.
"""

from collections.abc import Collection

from firstfault import records
from firstfault.observe.roster import Roster
from firstfault.recovery.replicas import State
from firstfault.recovery.sit_out.shadows import has_lagged
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Duty

# Otherwise it misses this step, and the one that admits it.
STEPS_MISSED = 2


class Comebacks:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._out_since_s: dict[tuple[int, int], float] = {}  # by replica and view
        self._tried_at: dict[int, int] = {}  # replica -> the step in which it last came back

    def next_record(self, suspected: Collection[str], now_s: float) -> records.Admit | None:
        state, step = self._state, self._roster.step
        out = [(r, state.replicas.since(r)) for r in state.replicas.that_are(State.OUT)]
        self._out_since_s = {key: self._out_since_s.get(key, now_s) for key in out}
        for replica in state.replicas.that_are(State.RETURNING):
            self._tried_at[replica] = step  # if it stops again in this step, it waits its turn
        back = {
            replica
            for (replica, _), since_s in self._out_since_s.items()
            if self._tried_at.get(replica) != step
            and not has_lagged(state, replica)
            and self._may_come_back(replica, now_s - since_s, suspected, now_s)
        }
        whole = state.topology.whole_within(back)
        return records.Admit(whole, at_once=True) if whole and not state.view.stopping else None

    def _may_come_back(
        self, replica: int, out_s: float, suspected: Collection[str], now_s: float
    ) -> bool:
        state, roster = self._state, self._roster
        duties: list[Duty] = []
        for place in state.topology.places_of(replica):
            host = state.view.holder(state.job, place)
            duty = roster.duty(host, replica, state)
            is_heard = roster.silent_s(host, now_s) <= 2 * roster.timing.heartbeat_s
            if not (duty and is_heard and duty.step == roster.step) or host in suspected:
                return False
            if not duty.points:  # it is a joiner, which the others have yet to train with
                return False
            duties.append(duty)
        if all(duty.phase == "ready" for duty in duties):
            return self._is_any_member_computing()
        moves = all(duty.phase in ("loading", "ready") and not duty.late for duty in duties)
        moves &= any(duty.least_still_s < out_s for duty in duties)
        late_s = out_s + roster.timing.settle_s  # it had stopped for about so long when it left
        waiting = len(state.view.members(state.job)) + 1
        return moves and late_s * waiting <= STEPS_MISSED * roster.motion.step_s(roster.timing)

    def _is_any_member_computing(self) -> bool:
        """By one host of each, as it has been heard since the last regroup."""
        state, view = self._state, self._state.view
        for replica in view.members(state.job):
            host = view.holder(state.job, state.topology.places_of(replica)[0])
            duty = self._roster.duty(host, replica, state)
            if duty and duty.view >= view.regroup and not duty.waits_across:
                return True
        return False
