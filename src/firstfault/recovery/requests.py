"""Checks an operator's request against the job's state, and turns it into a record."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.structs import replace

from firstfault import records
from firstfault.job.hostlist import MAX_HOSTS, brief
from firstfault.job.view import Checkpoint
from firstfault.observe.roster import Roster
from firstfault.records import Record, Request
from firstfault.recovery import resizing, rollbacks
from firstfault.recovery.ending import stopped
from firstfault.recovery.evictions import is_worth_a_wait, waiting_hosts, would_go_unheard
from firstfault.recovery.moves import go_in_turn
from firstfault.recovery.planner import Planner
from firstfault.recovery.refusals import Refused
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.upkeep import Upkeep

__all__ = ["Refused", "resolve"]

_T = TypeVar("_T")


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
            if request.fresh and not request.job.elastic:
                raise Refused(
                    "an unchanged script loads its own checkpoints, so only it can begin at step 0;"
                    " give it an empty folder, and leave out --fresh"
                )
            _require_command(request, roster, now_s)
            begin = _unless_held(upkeep.begin(request.job, _inherited(request, state), now_s))
            return replace(begin, fresh=request.fresh, command=request.command, size=request.size)
        case records.AddSpares():
            _require_job(state, running=False)
            _refuse("the job already has", (h for h in request.hosts if h in state.known))
            if len(state.known.keys() - state.job.hosts) + len(request.hosts) > MAX_HOSTS:
                raise Refused(f"that would pass the limit of {MAX_HOSTS:,} spares")
        case records.RemoveSpares():
            _refuse("the job does not know", (h for h in request.hosts if h not in state.known))
            placed = (host for host in request.hosts if state.running and host in state.places)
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
        case records.QueueDiagnosis(fenced=True):
            stays = state.job.policy.observe_only and any(map(state.runs_ranks, request.hosts))
            # A monitor may post the same line in every round, and one test has answered it.
            is_answered = all(host in state.hosts.reposted for host in request.hosts)
            return replace(request, fenced=not (stays or is_answered))
        case records.QueueDiagnosis():
            placed = (host for host in request.hosts if state.runs_ranks(host))
            _refuse("only idle hosts are tested, so first evict", placed)
            unheard = (host for host in request.hosts if not roster.is_heard(host, now_s))
            elsewhere = {h for h in state.known if roster.may_be_heard_elsewhere(h, now_s)}
            _refuse("no agent is heard on", (host for host in unheard if host not in elsewhere))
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
            reason = request.reason or "an operator asked"
            plan = _acting(state, planner, not state.paused).for_eviction(request.hosts, reason)
            _keep_room_for(waiting_hosts(state), request.hosts, planner)
            holders = [host for host in request.hosts if host in state.places]
            waits = would_go_unheard(roster, plan, now_s) and not state.paused
            waits |= not request.now and _takes_its_turn(plan, state)
            if waits or not holders or is_worth_a_wait(state, roster, plan, holders, now_s):
                plan = None
            return records.Evict(request.hosts, reason, _unless_held(plan))
        case records.Resize():
            _acting(state, planner, False)
            if why := resizing.why_not(request.size, state, roster, now_s):
                raise Refused(why)
        case records.FullRestart(step=step) if step:
            plan = _acting(state, planner, True).for_operator(request.reason)
            return records.Replan(_unless_held(rollbacks.to(step, plan, state, roster)))
        case records.FullRestart():
            plan = _acting(state, planner, True).for_operator(request.reason)
            return records.Replan(_unless_held(plan))
    return request


def _takes_its_turn(plan: records.Plan | Hold | None, state: JobState) -> bool:
    """Whether it is left to the queue of planned work. A plan that answers a verdict is due now."""
    if not isinstance(plan, records.Plan) or plan.incidents:
        return False
    is_held = state.paused or state.view.stopping
    return go_in_turn(state) or (resizing.is_shrinking(state) and not is_held)


def _inherited(request: records.Begin, state: JobState) -> Checkpoint | None:
    """An unchanged script loads its own checkpoints, so it has none from another kind of job."""
    is_a_rerun = not state.job.elastic and state.job.name == request.job.name
    return request.restore if request.job.elastic or is_a_rerun else None


def _holds_in_name(host: str, state: JobState) -> bool:
    """An eviction makes no plan for a parked replica, so its host keeps a place with no ranks."""
    return not state.runs_ranks(host) and state.standings.has(host, "eviction")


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
    if request.failure:
        return records.End("failed", roster.checkpoint, failure=request.failure)
    # A job that cannot regroup has no vote at which to stop, and a stuck one gets to none.
    if request.now or not state.job.elastic or state.job.policy.observe_only:
        return stopped(state, roster)
    if state.view.stopping:
        return records.Note("stop", "the job was stopping already")
    return records.Stop()


def _acting(state: JobState, planner: Callable[[bool], Planner], answers: bool) -> Planner:
    _require_job(state)
    if state.job.policy.observe_only:
        raise Refused("the job is in observe-only mode, so no plan is carried out")
    return planner(answers)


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
