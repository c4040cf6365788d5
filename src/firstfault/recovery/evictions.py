"""Evictions whose plans come later. Such a host is set aside at once, but keeps its ranks.

An eviction waits for its replica's successor to be prepared, and for the spares that other moves
are about to free. If none can be had, its replica is restarted.

It also waits if it would roll the job back now, and need not once another replica has rejoined.
That is for the job's time-out at most, and only while the job moves. No later eviction may leave
too few hosts for it. If a fault does, it waits for spares.
"""

from collections.abc import Collection
from math import inf

from firstfault.effects import Now
from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.records import Evict, Plan
from firstfault.recovery.operations import still_running
from firstfault.recovery.planner import Planner
from firstfault.recovery.preparing import Block, blocks_on, can_be_prepared
from firstfault.recovery.replicas import State
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies
from firstfault.recovery.switching import Switches

STOPPED_S = 5.0  # nobody can rejoin a job that does not move


def _has_stopped(roster: Roster, now_s: float) -> bool:
    still_s = min(now_s, roster.read_to_s) - roster.motion.moving_at_s
    return still_s > STOPPED_S and not roster.is_deaf(now_s)


def is_worth_a_wait(
    state: JobState, roster: Roster, plan: Plan | Hold | None, hosts: list[str], now_s: float
) -> bool:
    if _has_stopped(roster, now_s):
        return False
    if not isinstance(plan, Plan) or plan.scope != "full" or not state.has_trained:
        return False
    going = state.topology.closure(state.replicas_on(hosts))
    staying = set(range(state.job.dp)) - going - set(state.view.parked)
    return state.job.elastic and len(staying) >= state.job.min_replicas


def waiting_hosts(state: JobState) -> list[str]:
    parked = set(state.view.parked)
    return [
        host
        for host in state.aside
        if state.standings.has(host, "eviction") and not state.replicas_on([host]) <= parked
    ]


def may_train_on(
    state: JobState, roster: Roster, planner: Planner, hosts: Collection[str], now_s: float
) -> list[str]:
    """Those of a new eviction's hosts that need not leave at once. None, if no move can begin."""
    blamed = state.replicas_on(host for each in state.held() for host in each.verdict.hosts)
    sound = {
        block: own
        for block, own in blocks_on(state, hosts).items()
        if state.replicas[block[0]].state is State.TRAINING and blamed.isdisjoint(block)
        if can_be_prepared(state, block) and not roster.agreed_unheard_s(own, now_s)
    }
    begins = (state.view.preparation_of(b[0]) or planner.for_a_successor(b) for b in sound)
    if _has_stopped(roster, now_s) or state.view.stopping or not any(begins):
        return []
    return [host for own in sound.values() for host in own]


def moving(state: JobState) -> dict[Block, list[str]]:
    """The replicas that are to have successors before their evicted hosts leave, with those."""
    prepares: dict[str, bool] = {}
    for each in state.operations.open:
        if isinstance(each.record, Evict):
            prepares |= dict.fromkeys(still_running(each, state), each.record.prepares)
    evicted = (host for host in prepares if state.standings.has(host, "eviction"))
    return blocks_on(state, filter(prepares.__getitem__, evicted))


class WaitingEvictions:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._switches = Switches(state, roster)
        self._since_s = inf

    def hosts(self) -> list[str]:
        hosts = waiting_hosts(self._state)
        self._since_s = self._since_s if hosts else inf
        return hosts

    def plan(self, hosts: list[str], now: Now) -> Plan | Hold | None:
        state, supply, blocks = self._state, self._supplies.at(now), moving(self._state)
        if due := self._switches.due(blocks, supply, now.mono_s):
            leaving = [host for block in due for host in blocks[block]]
            return Planner(state, supply, {}).for_switch(leaving, state.aside[leaving[0]].reason)
        if blocks and self._switches.may_yet_come(blocks, supply, now.mono_s):
            patient = {host for own in blocks.values() for host in own}
            hosts = [host for host in hosts if host not in patient]
        return self._restart(hosts, supply, now.mono_s) if hosts else None

    def _restart(self, hosts: list[str], supply: Supply, now_s: float) -> Plan | Hold | None:
        state, self._since_s = self._state, min(self._since_s, now_s)
        plan = Planner(state, supply, {}).for_eviction(hosts, state.aside[hosts[0]].reason)
        timing = state.job.timing
        is_patient = now_s - self._since_s < timing.collective_timeout_s + timing.resync_s
        if is_patient and is_worth_a_wait(state, self._roster, plan, hosts, now_s):
            return Hold("other replicas have yet to get the state")
        return plan
