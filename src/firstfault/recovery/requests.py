"""Checks an operator's request against the job's state, and turns it into a record."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.structs import replace

from firstfault import records
from firstfault.job.hostlist import MAX_HOSTS, brief
from firstfault.job.rollback import Rollback
from firstfault.observe.roster import Roster
from firstfault.records import Record, Request
from firstfault.recovery import resizing, rolling
from firstfault.recovery.evictions import is_worth_a_wait, may_train_on, waiting_hosts
from firstfault.recovery.planner import Planner
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.upkeep import Upkeep

_T = TypeVar("_T")


class Refused(Exception):
    """A request that changes nothing, with the reason for the operator."""


def resolve(
    request: Request,
    state: JobState,
    roster: Roster,
    upkeep: Upkeep,
    planner: Callable[[bool], Planner],
    now_s: float,
) -> Record:
    """`planner` is told whether it is also to answer the held verdicts that are due."""
    match request:
        case records.Begin():
            if state.running:
                raise Refused("a job is running; run `firstfault stop` first")
            _require_command(request, roster, now_s)
            begin = _unless_held(
                upkeep.begin(request.job, request.restore, now_s, size=request.size)
            )
            return replace(begin, fresh=request.fresh, command=request.command, code=request.code)
        case records.AddSpares():
            _require_job(state, running=False)
            _refuse("the job already has", (h for h in request.hosts if h in state.known))
            if len(state.known.keys() - state.job.hosts) + len(request.hosts) > MAX_HOSTS:
                raise Refused(f"that would pass the limit of {MAX_HOSTS:,} spares")
        case records.RemoveSpares():
            _refuse("the job does not know", (h for h in request.hosts if h not in state.known))
            placed = (host for host in request.hosts if host in state.places)
            _refuse("first evict", (host for host in placed if not _holds_in_name(host, state)))
        case records.Release(eviction=reason) if reason:
            evicted = state.standings.evictions_for
            _refuse("not evicted for that:", (h for h in request.hosts if not evicted(h, reason)))
        case records.Release():
            named = {host for incident in state.held() for host in incident.verdict.hosts}
            broken = {host for host, beat in roster.beats.items() if beat.broken}
            marked = state.standings.reasons.keys() | named | broken
            _refuse("neither set aside nor struck:", (h for h in request.hosts if h not in marked))
            has = state.standings.has
            clean = (h for h in request.hosts if not (has(h, "record") or has(h, "noted")))
            return replace(request, unrecorded=tuple(host for host in clean if host not in broken))
        case records.QueueDiagnosis():
            placed = (host for host in request.hosts if state.running and host in state.places)
            _refuse("only idle hosts are tested, so first evict", placed)
            reserved = filter(state.successors.reserved.__contains__, request.hosts)
            _refuse("only idle hosts are tested, and a successor is being prepared on", reserved)
            unheard = (host for host in request.hosts if not roster.is_heard(host, now_s))
            _refuse("no agent is heard on", unheard)
        case records.StopJob():
            return _stop(request, state, roster)
        case records.Evict():
            unknown = [host for host in request.hosts if host not in state.known]
            if not state.running:
                # The next job may list any host, and a restore may have lost the one that did.
                unheard = (host for host in unknown if host not in roster.beats)
                _refuse("the job does not know", () if state.renewals else unheard)
                return records.Evict(request.hosts, request.reason)
            _refuse("the job does not know", unknown)
            return _evict(request, state, roster, planner, now_s)
        case records.Resize():
            _require_plans(state)
            if why := resizing.why_not(request.size, state, roster, now_s):
                raise Refused(why)
        case records.Rollout():
            return _rollout(request, state)
        case records.FullRestart():
            plan = _unless_held(_acting(state, planner, True).for_operator(request.reason))
            if request.rollback:
                _check_rollback(request.rollback, state, roster)
                rollback = replace(request.rollback, epoch=plan.epoch)
                plan = replace(plan, rollback=rollback, or_later=False, ended={})
            return records.Replan(plan)
    return request


def _rollout(request: records.Rollout, state: JobState) -> records.Rollout:
    _require_plans(state)
    if why := rolling.why_not(request, state):
        raise Refused(why)
    if request.code.script:  # it keeps the arguments that the ranks have now
        return replace(request, code=replace(request.code, settings=state.codes.code.settings))
    is_unexplained = request.turn == "pause" and not request.reason
    return replace(request, reason="an operator asked") if is_unexplained else request


def _check_rollback(rollback: Rollback, state: JobState, roster: Roster) -> None:
    if not state.job.elastic:
        raise Refused("an unchanged script loads its own checkpoints, so it cannot be rolled back")
    if state.view.stopping:
        raise Refused("the job is stopping; start it again, and then roll it back")
    if rollback.step not in roster.kept_steps(state.view):
        raise Refused(
            f"no checkpoint of step {rollback.step} is known; `firstfault checkpoints` lists them"
        )
    if rollback.skips and not (roster.kept and roster.kept.can_skip):
        raise Refused(
            "batches are skipped by number, which needs a job with no stream or loader in own=, "
            "and no --shard or --ep; roll back without skipping, and skip them in the script"
        )


def _evict(
    request: records.Evict,
    state: JobState,
    roster: Roster,
    planner: Callable[[bool], Planner],
    now_s: float,
) -> records.Evict:
    hosts, reason, answers = request.hosts, request.reason or "an operator asked", not state.paused
    plan = _acting(state, planner, answers).for_eviction(hosts, reason)
    _keep_room_for(waiting_hosts(state), hosts, planner)
    holders = [host for host in hosts if host in state.places]
    if not holders:
        return records.Evict(hosts, reason)
    plan = _unless_held(plan)
    if request.prepares and (later := may_train_on(state, roster, planner(False), holders, now_s)):
        at_once = set(hosts).difference(later)
        first = planner(answers).for_eviction(at_once, reason) if at_once & {*holders} else None
        if first is None or (isinstance(first, records.Plan) and first.scope == "partial"):
            return records.Evict(hosts, reason, first, prepares=True)
    waits = is_worth_a_wait(state, roster, plan, holders, now_s)
    return records.Evict(hosts, reason, None if waits else plan)


def _holds_in_name(host: str, state: JobState) -> bool:
    """An eviction makes no plan for a parked replica, so its host keeps a place with no ranks."""
    is_parked = state.running and state.replicas_on([host]) <= set(state.view.parked)
    return is_parked and state.standings.has(host, "eviction")


def _keep_room_for(
    waiting: list[str], more: Iterable[str], planner: Callable[[bool], Planner]
) -> None:
    """An eviction that has been granted must stay possible."""
    if waiting and not isinstance(planner(False).for_eviction(waiting, ""), Hold):
        both = planner(False).for_eviction({*waiting, *more}, "")
        if isinstance(both, Hold):
            raise Refused(f"{brief(waiting)} is about to leave the job too, and then {both}")


def _stop(request: records.StopJob, state: JobState, roster: Roster) -> Record:
    """One that changes nothing is recorded too, or its retry would stop the next job."""
    if not state.running and state.ended == "stopped":
        return records.Note("stop", "the job had stopped already")
    _require_job(state)
    # A job that cannot regroup has no vote at which to stop, and a stuck one gets to none.
    if request.now or not state.job.elastic or state.job.policy.observe_only:
        return records.End("stopped", roster.checkpoint)
    if state.view.stopping:
        return records.Note("stop", "the job was stopping already")
    return records.Stop()


def _acting(state: JobState, planner: Callable[[bool], Planner], answers: bool) -> Planner:
    _require_plans(state)
    return planner(answers)


def _require_plans(state: JobState) -> None:
    _require_job(state)
    if state.job.policy.observe_only:
        raise Refused("the job is in observe-only mode, so no plan is carried out")


def _require_command(request: records.Begin, roster: Roster, now_s: float) -> None:
    """A coordinator cannot tell an agent what to run, so it can only refuse."""
    heard = (h for h in (*request.job.hosts, *request.job.spares) if roster.is_heard(h, now_s))
    if request.command and (
        others := [host for host in heard if roster.beats[host].command != request.command]
    ):
        raise Refused(
            f"the agents on {brief(others)} were started with another command than this file's "
            "agent.command; restart them with this file, or give `start` a file without one"
        )


def _require_job(state: JobState, *, running: bool = True) -> None:
    if not state.begun or (running and not state.running):
        raise Refused("no job is running")


def _refuse(why: str, hosts: Iterable[str]) -> None:
    if listed := list(hosts):
        raise Refused(f"{why} {brief(listed)}")


def _unless_held(result: _T | Hold) -> _T:
    if isinstance(result, Hold):
        raise Refused(str(result))
    return result
