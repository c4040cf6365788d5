"""An operator's `rollout`: when it is refused, and which replica gets the new code next.

The highest replica goes first, as the *canary*, and no other follows until it has trained a few
steps. Its own ranks judge it against their twins, and ask for the old code if it differs. The rest
then move as evicted replicas do, as many at a time as there are spares. A replica that can have no
successor restarts where it is, and only while no other is away.
"""

from msgspec.structs import replace

from firstfault.attribution.verdict import Verdict
from firstfault.effects import Now
from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.records import Plan, Replan, Rollout
from firstfault.recovery.placement import places_of
from firstfault.recovery.planner import Planner
from firstfault.recovery.preparing import Block
from firstfault.recovery.replicas import State
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies
from firstfault.recovery.switching import Switches

CANARY_STEPS = 4  # its witness, and the steps in which twins compare their whole states with its


def why_not(request: Rollout, state: JobState) -> str:
    """Empty if it can be recorded."""
    job, codes = state.job, state.codes
    if not job.elastic:
        return "an unchanged script cannot regroup, so stop it, and start it with the new code"
    if state.view.stopping:
        return "the job is stopping"
    if request.turn == "begin" and codes.new:
        return f"the rollout of {codes.new.name} is not over; finish it, or use `rollout --undo`"
    if request.turn == "undo" and (codes.is_undo or not (codes.new or codes.previous)):
        return "there is no rollout to undo"
    if request.turn not in ("begin", "undo"):
        return "" if codes.new else "no rollout is under way"
    if not (codes.new or is_possible(min(state.size, state.wanted_size), state)):
        return (
            "too few replicas would train on while one changes its code; first `resize` the job, "
            "or stop it, and start it with the new code"
        )
    return ""


def is_possible(size: int, state: JobState) -> bool:
    return size - max(map(len, state.topology.blocks(range(size)))) >= state.job.min_replicas


class Rolling:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._switches = Switches(state, roster)
        self._canary_from = -1, 0  # the view that let it in, and the step when it was seen to train

    def moving(self) -> dict[Block, list[str]]:
        """The replicas whose turn has come, with their hosts."""
        state, codes, found = self._state, self._state.codes, dict[Block, list[str]]()
        if not codes.is_going:
            return found
        has_passed = codes.has_passed or self._has_canary_passed()
        left = set(state.running_replicas) - codes.updated
        for replica in filter(left.__contains__, sorted(left, reverse=True)):
            if not has_passed and (codes.updated or found):
                break
            places = places_of(state.topology, state.topology.closure([replica]))
            hosts = [state.view.holder(state.job, place) for place in places]
            block = tuple(sorted(state.topology.closure(state.replicas_on(hosts))))
            found[block] = hosts
            left.difference_update(block)
        return found

    def plan(self, now: Now) -> Replan | Hold | None:
        if not (blocks := self.moving()):
            return None
        state, supply, plan = self._state, self._supplies.at(now), None
        reason = f"to run {state.codes.wanted.name}"
        prepared = [each.replicas for each in state.view.prepared if each.is_updated]
        if due := self._switches.due(blocks.keys() & prepared, supply, now.mono_s):
            leaving = [host for block in due for host in blocks[block]]
            plan = Planner(state, supply, {}).for_switch(leaving, reason)
        elif not self._switches.may_yet_come(blocks, supply, now.mono_s):
            plan = self._in_place(supply, reason)
            if plan is None:
                return Hold("no successor can be prepared, and the job can spare no replica now")
        return Replan(replace(plan, trigger="rollout")) if plan else None

    def in_place_of(self, verdict: Verdict, now: Now) -> Replan | None:
        """A canary's exception is likelier the code's than a host's, so it gets no verdict."""
        state, codes = self._state, self._state.codes
        raised = [each.failure for each in verdict.findings if each.failure and each.failure.raised]
        replicas = {state.topology.replica(each.rank) for each in raised}
        if codes.has_passed or len(raised) < len(verdict.findings) or not replicas <= codes.updated:
            return None
        plan = Planner(state, self._supplies.at(now), {}).for_script(replicas, verdict.summary)
        if isinstance(plan, Plan) and plan.scope == "partial":
            return Replan(replace(plan, trigger="stalled_healing"))
        return None

    def _has_canary_passed(self) -> bool:
        replicas, canary, step = self._state.replicas, self._state.codes.updated, self._roster.step
        if not canary or not canary <= replicas.that_are(State.TRAINING):
            return False
        if self._canary_from[0] != (since := max(map(replicas.since, canary))):
            self._canary_from = since, step
        return step >= self._canary_from[1] + CANARY_STEPS

    def _in_place(self, supply: Supply, reason: str) -> Plan | None:
        state, running = self._state, set(self._state.running_replicas)
        if supply.dead or supply.finished or running != state.replicas.that_are(State.TRAINING):
            return None
        plan = Planner(state, supply, {}).for_script({max(running - state.codes.updated)}, reason)
        return plan if isinstance(plan, Plan) and plan.scope == "partial" else None
