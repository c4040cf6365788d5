"""Evictions that would roll the job back now, and need not once another replica has rejoined.

Such a host is set aside at once, and keeps its ranks until then, or for the job's time-out, but
only until the job stalls. No later eviction may leave too few hosts for it. If a fault does,
it waits for spares.

A holder leaves in the same way if it has failed a test, or may have a new fatal record.
"""

from math import inf

from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.pool.standing import Kind
from firstfault.records import Plan
from firstfault.recovery.planner import Planner
from firstfault.recovery.replicas import BEFORE_A_STEP
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState

BLIND_S = 5.0  # and a step, after a gap in hearing a host: only a step may show that it moves
_MUST_LEAVE: tuple[Kind, ...] = ("eviction", "diagnosis", "doubt")


def has_stalled(state: JobState, roster: Roster, now_s: float) -> bool:
    has_stopped = now_s - roster.motion.moving_at_s > roster.timing.stall_limit_s
    return has_stopped and not _may_move_unseen(state, roster, now_s)


def is_worth_a_wait(
    state: JobState, roster: Roster, plan: Plan | Hold | None, hosts: list[str], now_s: float
) -> bool:
    if has_stalled(state, roster, now_s):
        return False  # nobody can rejoin a job that does not move
    if not isinstance(plan, Plan) or plan.scope != "full" or not state.has_trained:
        return False
    return leaves_enough(state, hosts)


def leaves_enough(state: JobState, hosts: list[str]) -> bool:
    """Whether the job could train on without these hosts, once every other replica has joined."""
    going = state.topology.closure(state.replicas_on(hosts))
    staying = set(range(state.job.dp)) - going - set(state.view.parked)
    return state.job.elastic and len(staying) >= state.job.min_replicas


def would_go_unheard(roster: Roster, plan: Plan | Hold | None, now_s: float) -> bool:
    """Whether a replica that this plan replaces would train on, since no agent could be told."""
    return isinstance(plan, Plan) and plan.scope == "partial" and roster.is_deaf(now_s)


def _may_move_unseen(state: JobState, roster: Roster, now_s: float) -> bool:
    blind_s = BLIND_S + roster.motion.step_s(roster.timing)
    just_back = (host for host in state.places if roster.followed_s(host, now_s) < blind_s)
    missed = state.replicas_on(roster.missed_only_here(state, now_s).union(just_back))
    return roster.is_deaf(now_s) or any(map(state.view.trains, missed))


def waiting_hosts(state: JobState) -> list[str]:
    has = state.standings.has
    return [h for h in state.aside if state.runs_ranks(h) and any(has(h, k) for k in _MUST_LEAVE)]


def are_sound(state: JobState, hosts: list[str]) -> bool:
    """Whether only an operator wants them out, so that they may take their time."""
    return not any(state.standings.has(h, k) for h in hosts for k in _MUST_LEAVE if k != "eviction")


class WaitingEvictions:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._since_s, self._is_renewed = inf, False
        self._hosts: set[str] = set()

    def follow(self, hosts: list[str]) -> None:
        """Those that wait. Once one has gone, the rest get their time anew."""
        if not self._hosts.issubset(hosts):
            self._since_s, self._is_renewed = inf, False
        self._hosts = set(hosts)

    def plan(self, hosts: list[str], supply: Supply, now_s: float) -> Plan | Hold | None:
        state, self._since_s = self._state, min(self._since_s, now_s)
        if self._roster.is_deaf(now_s):  # it cannot tell whether a replica is ready to join
            self._since_s = now_s
        plan = Planner(state, supply, {}).for_eviction(hosts, state.aside[hosts[0]].reason)
        timing = state.job.timing
        is_patient = now_s - self._since_s < timing.collective_timeout_s + timing.resync_s
        if not (is_patient or self._is_renewed) and state.replicas.that_are(*BEFORE_A_STEP):
            # Its admission may have awaited a quorum, so it gets that time again, once.
            self._since_s, self._is_renewed, is_patient = now_s, True, True
        if is_patient and is_worth_a_wait(state, self._roster, plan, hosts, now_s):
            return Hold("other replicas have yet to get the state")
        if would_go_unheard(self._roster, plan, now_s):
            return Hold("no host is heard")
        return plan
