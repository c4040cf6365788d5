"""The check that every verdict and plan passes before it is proposed, whichever part drafted it.

| Rule | Until it holds |
|---|---|
| What only this coordinator has not heard is no evidence | The others decide |
| A place moves only with the replicas that run there | The plan is not made |
| A full restart that no operator asked for follows a live holder's save | A `Rescue` goes first |
| A full restart names the last checkpoint | The plan waits |
| A replica that could train on is out of the view before it is replaced | A `Withdraw` goes first |

A verdict, or an operator's eviction, is recorded without a plan that must follow a save.
"""

from collections.abc import Callable, Collection

from msgspec.structs import replace

from firstfault import records
from firstfault.effects import Now
from firstfault.observe.roster import Roster
from firstfault.records import Plan, Record
from firstfault.recovery import rollbacks
from firstfault.recovery.hearing import Hearing
from firstfault.recovery.rescue import Rescues
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies
from firstfault.recovery.withdrawals import LEAVES_FIRST, Withdrawals


class Gate:
    def __init__(
        self,
        state: JobState,
        roster: Roster,
        supplies: Supplies,
        restarting: Callable[[], Collection[int]],
    ) -> None:
        """`restarting` gives the replicas whose scripts wait only to be ended."""
        self._state, self._roster, self._supplies = state, roster, supplies
        self._restarting = restarting
        self._rescues = Rescues(state, roster)
        self.hearing = Hearing(state, roster)
        self.withdrawals = Withdrawals(state, roster, supplies)

    def check(self, record: Record, since_s: float, now: Now) -> Record | Hold:
        """The record if it may go now, or else what must come first, or why it waits.

        `since_s` is when an operator asked for it.
        """
        if why := self.hearing.objection(record):
            return Hold(why)
        if not (plan := records.plan_of(record)):
            return record
        if plan.scope == "partial":
            if left := _bystanders(plan, self._state):
                return Hold(f"the plan would move replica {min(left)} without restarting it")
            return self.withdrawals.before(record, now) or Hold(LEAVES_FIRST)
        if save := self._save_first(plan, now):
            return replace(record, plan=None) if isinstance(record, records.Evict) else save
        why = self._supplies.lookouts.why_wait(since_s, now.mono_s)
        why = why or rollbacks.why_wait(plan, self._state, self._roster)
        return Hold(why) if why else record

    def _save_first(self, plan: Plan, now: Now) -> records.Rescue | Hold | None:
        """The plan for a failure has had its save while its verdict was held, or has no holder."""
        state, is_eviction = self._state, plan.trigger == "eviction"
        if plan.trigger in ("operator", "failure") or (plan.incidents and not is_eviction):
            return None
        supply = self._supplies.at(now)
        if state.paused:  # under which nobody can be asked
            live = state.replicas.holders - state.topology.closure(supply.dead)
            is_ahead = self._roster.step > (plan.restore.step if plan.restore else 0)
            can_save = state.job.elastic and state.has_trained and live and is_ahead
            return Hold("plans are paused") if can_save else None
        held = [incident.verdict for incident in state.held()]
        if not (save := self._rescues.wanted(held, plan, supply, now.mono_s, self._restarting())):
            return None
        if state.view.rescuer == save.replica:
            return Hold(f"replica {save.replica} is saving its state for the restart")
        return replace(save, for_script=not is_eviction)


def _bystanders(plan: Plan, state: JobState) -> set[int]:
    """The replicas that run at a place which it moves, and that it would leave running."""
    existing = (place for place in plan.moves if place < len(state.job.hosts))
    served = {replica for place in existing for replica in state.topology.replicas_at(place)}
    return served.difference(plan.replicas, state.view.parked)
