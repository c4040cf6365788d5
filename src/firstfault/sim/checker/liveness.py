"""A plan comes where one is due, planned work ends, and the replicas train at the end.

None of this needs an `[expect]` table. Each wait is the manual's, and a minute more. A run that
ends sooner is not judged, and says so.
"""

import math
from collections import Counter
from collections.abc import Iterator

from firstfault import records
from firstfault.job.hostlist import natural
from firstfault.sim import faults
from firstfault.sim.checker import deadline
from firstfault.sim.checker.planned import evicted
from firstfault.sim.checker.run import Injected, Run
from firstfault.sim.checker.stops import stops_its_hosts
from firstfault.sim.checker.verdicts import BLOCKS, ORDER_S, RIDES_OUT, served

SLACK_S = 60.0  # for a verdict, or for a host that is sound again to be tested
IDLE_STEPS = 6  # a job that has not stepped for this many steps' time is not training
STARTS = 2  # times `resync_s`, that a process may take to start
RESTARTS_TO_HOLD = 3  # of one replica, after which it may wait for an operator

_SWAPPED_AT_THE_LIMIT = faults.HostCrash | faults.HostFreeze | faults.NicDown
_KEEPS_RANKS_FROM_STARTING = faults.ReporterCrash | faults.MgmtPartition
_TAKES_HOSTS = (
    BLOCKS | _KEEPS_RANKS_FROM_STARTING | faults.GpuFatal | faults.HostCrash | faults.Maintenance
)
_REQUESTS = faults.Maintenance | faults.Resize | faults.Rollback


def plans_come(run: Run) -> Iterator[str]:
    for hit in () if run.job.policy.observe_only else deadline.stops(run):
        for part in deadline.by_replica(run, hit):
            struck = deadline.struck(run, part, part.at_s)
            answers = (made.at_s for made, plan in run.plans if struck.intersection(plan.replicas))
            until_s = next((at_s for at_s in answers if at_s >= hit.at_s), run.end_s)
            if isinstance(hit.fault, BLOCKS | faults.CommonCause | faults.CollectiveMismatch):
                until_s = min(until_s, hit.until_s)
            waited_s = deadline.stopped_for_s(run, part, until_s)
            due_s = _plan_due_s(run, hit) + _start_up_s(run, hit, struck)
            due_s += _saving_s(run, hit.at_s, until_s)
            is_late = waited_s > due_s + SLACK_S and _could_plan(run, part, until_s - SLACK_S)
            if is_late and not _held(run, until_s) & struck:
                yield f"fault {hit.fault.id!r} went for {waited_s:.0f} s without its plan"


def planned_work_ends(run: Run) -> Iterator[str]:
    if why_unsettled(run) or _excused(run):
        return
    asked = [made.record.size for made in run.decisions if isinstance(made.record, records.Resize)]
    seats = run.job.at_size(run.view.size).seats
    if asked and asked[-1] != seats and (asked[-1] < seats or _has_room_for(run, asked[-1])):
        yield f"the job has {seats} replicas at the end, and was asked for {asked[-1]}"
    lasting = (hit for hit in run.faults.values() if hit.until_s > run.end_s)
    asked_out = (hit.targets for hit in lasting if isinstance(hit.fault, faults.Maintenance))
    out = set(evicted(run, len(run.decisions)))
    out.update(*(() if run.job.policy.observe_only else asked_out))  # granted or not
    staying = out.intersection(run.holders.values())
    if staying and len(_idle_hosts(run)) >= len(staying):
        yield f"{', '.join(sorted(staying, key=natural))} still run ranks, though they were evicted"


def replicas_train_at_the_end(run: Run) -> Iterator[str]:
    if why_unsettled(run) or not (run.steps and _can_train(run)):
        return
    pausing = (pause.replica for pause in run.scenario.pauses if pause.replica is not None)
    due = _due(run) - run.topology.closure(pausing)
    if (idle_s := run.end_s - run.steps[-1].at_s) > _steps_s(run):
        yield f"the job has taken no step in its last {idle_s:.0f} s"
    elif out := sorted(due.difference(run.final_replicas)):
        yield f"replicas {out} do not train at the end"


def gaps(run: Run) -> Iterator[str]:
    """What these checks leave out in this run, and why."""
    waiting = f"replicas {sorted(_excused(run))} may be waiting for a host, an agent or an operator"
    if why := why_unsettled(run):
        yield f"liveness, ends: {why}"
    elif not _can_train(run):
        yield f"liveness, ends: {waiting}"
    elif _excused(run) and any(isinstance(hit.fault, _REQUESTS) for hit in run.faults.values()):
        yield f"ends: {waiting}"
    sizes = {made.record.size for made in run.decisions if isinstance(made.record, records.Resize)}
    went_back = any(plan.is_rollback for _, plan in run.plans)
    for fault in (hit.fault for hit in run.faults.values()):
        is_refused = isinstance(fault, faults.Resize) and fault.replicas not in sizes
        if is_refused or (isinstance(fault, faults.Rollback) and not went_back):
            yield f"ends, for {fault.id!r}: no such request was granted"


def why_unsettled(run: Run) -> str:
    """Why the run's end shows nothing about recovery. Empty if it does."""
    hits = list(run.faults.values())
    if run.job.policy.observe_only and any(stops_its_hosts(run, hit) for hit in hits):
        return "the job is only observed"
    if not deadline.has_majority_at(run, run.end_s):
        return "no majority of coordinators is up at the end"
    for hit in hits:
        stalls = isinstance(hit.fault, faults.CommonCause) and hit.fault.mode != "raise"
        if isinstance(hit.fault, faults.BadBatch) or (stalls and hit.until_s > run.end_s):
            return f"no plan can end fault {hit.fault.id!r}"
    changes_s = [_mended_s(run, hit) for hit in hits if hit.fault.hits != "either"]
    changes_s += [at_s for at_s, _ in run.scenario.arrivals()]
    settled_s = max(changes_s, default=-math.inf) + _restart_s(run) + SLACK_S
    if settled_s > run.end_s:
        return f"the run ends at {run.end_s:.0f} s, and recovery may take until {settled_s:.0f} s"
    return ""


def _plan_due_s(run: Run, hit: Injected) -> float:
    """From when the fault stops a rank."""
    job, fault = run.job, hit.fault
    if isinstance(fault, faults.GpuFatal):
        return fault.report_delay_s
    if isinstance(fault, faults.RankCrash) or getattr(fault, "mode", "") == "raise":
        return 0.0
    # Counting every fault of the run, so that no plan for this one is costly.
    hosts = tuple(host for each in run.faults.values() for host in each.targets)
    out = run.topology.closure(served(run, run.views[0], hosts))
    needed = sum(len(run.topology.places_of(replica)) for replica in out)
    is_cheap = (
        job.elastic
        and job.dp - job.added - len(out) >= job.min_replicas
        and len(run.scenario.spares) > 2 * needed
    )
    is_silent = isinstance(fault, _SWAPPED_AT_THE_LIMIT)
    return job.timing.stall_limit_s if is_silent and is_cheap else job.timing.collective_timeout_s


def _start_up_s(run: Run, hit: Injected, struck: set[int]) -> float:
    """The allowance of a replica that the fault may have kept from ever training."""
    starts = (made.at_s for made, plan in run.plans if struck.intersection(plan.replicas))
    since_s = max((at_s for at_s in starts if at_s < hit.at_s + ORDER_S), default=-math.inf)
    steps = (step for step in run.steps if since_s < step.at_s < hit.at_s)
    has_trained = any(struck.issubset(step.members) for step in steps)
    return 0.0 if has_trained else STARTS * run.job.timing.resync_s


def _saving_s(run: Run, from_s: float, to_s: float) -> float:
    """A full restart waits for a survivor's save, as long as the unsaved steps took."""
    asked = (made for made in run.decisions if isinstance(made.record, records.Rescue))
    if not any(from_s <= made.at_s <= to_s for made in asked):
        return 0.0
    saves = (made for made in run.decisions if isinstance(made.record, records.Checkpointed))
    saved_s = max((made.at_s for made in saves if made.at_s <= from_s), default=0.0)
    return min(from_s - saved_s + run.scenario.timing.step_s, run.job.timing.collective_timeout_s)


def _could_plan(run: Run, hit: Injected, at_s: float) -> bool:
    """Whether from then on it had its agents and hosts to go to, and no verdict was new."""
    verdicts_s = (each.at_s for each in run.judgements if each.at_s >= hit.at_s)
    lasting = [each for each in run.faults.values() if each.at_s <= at_s + SLACK_S]
    lasting = [each for each in lasting if at_s < each.until_s]
    deaf = (each.targets for each in lasting if isinstance(each.fault, _KEEPS_RANKS_FROM_STARTING))
    lost = {h for each in lasting if isinstance(each.fault, _TAKES_HOSTS) for h in each.targets}
    arrived = (hosts for when_s, hosts in run.scenario.arrivals() if when_s < at_s)
    hosts = set(run.scenario.hosts).union(run.scenario.spares, *arrived)
    return (
        not any(at_s < named_s < at_s + SLACK_S for named_s in verdicts_s)
        and not any(set(hit.targets).intersection(each) for each in deaf)
        and len(hosts - lost) >= len(run.scenario.hosts)
    )


def _mended_s(run: Run, hit: Injected) -> float:
    """By when the last plan that it causes has come."""
    lifted_s = hit.until_s if hit.until_s < math.inf else hit.at_s
    if isinstance(hit.fault, _REQUESTS):  # replicas move one at a time
        moves = len(served(run, run.views[0], hit.targets))
        return max(lifted_s, hit.at_s + (moves + 1) * _restart_s(run))
    if not stops_its_hosts(run, hit) or (hit.until_s < math.inf and isinstance(hit.fault, BLOCKS)):
        return lifted_s
    return max(lifted_s, hit.at_s + _plan_due_s(run, hit))


def _restart_s(run: Run) -> float:
    return run.job.timing.resync_s + _steps_s(run)


def _steps_s(run: Run) -> float:
    slow = (hit.fault for hit in run.faults.values())
    factors = [each.factor for each in slow if isinstance(each, faults.Straggler | faults.SlowLink)]
    pauses_s = sum(pause.for_s for pause in run.scenario.pauses)
    return IDLE_STEPS * run.scenario.timing.step_s * max(factors, default=1.0) + pauses_s


def _held(run: Run, at_s: float) -> set[int]:
    """Replicas that have been restarted so often that they may wait for an operator."""
    plans = [plan for made, plan in run.plans if made.at_s < at_s and plan.trigger != "operator"]
    policy, full = run.job.policy, sum(plan.scope == "full" for plan in plans)
    if full >= policy.max_full_restarts or (
        policy.max_restarts is not None and full >= policy.max_restarts
    ):
        return set(range(run.job.dp))
    times = Counter(replica for plan in plans for replica in plan.replicas)
    return run.topology.closure(r for r, count in times.items() if count >= RESTARTS_TO_HOLD)


def _due(run: Run) -> set[int]:
    return set(range(run.job.at_size(run.view.size).dp)) - _excused(run)


def _can_train(run: Run) -> bool:
    job = run.job.at_size(run.view.size)
    return len(_due(run)) >= (job.min_replicas if job.elastic else job.dp)


def _excused(run: Run) -> set[int]:
    """Replicas that lack a host, an agent or an operator's word at the end, or pause like hangs."""
    lasting = (hit for hit in run.faults.values() if hit.until_s > run.end_s)
    deaf = (hit.targets for hit in lasting if isinstance(hit.fault, _KEEPS_RANKS_FROM_STARTING))
    out = served(run, run.view, (*sum(deaf, ()), *run.disturbed)) | _held(run, run.end_s)
    timing = run.job.timing
    shortest_s = RIDES_OUT * min(timing.stall_limit_s, timing.collective_timeout_s)
    long = (pause for pause in run.scenario.pauses if pause.for_s >= shortest_s)
    out.update(pause.replica for pause in long if pause.replica is not None)
    idle = len(_idle_hosts(run))
    for replica in run.view.parked:
        holders = [run.view.holder(run.job, place) for place in run.topology.places_of(replica)]
        if replica < run.job.at_size(run.view.size).dp and holders.count("") > idle:
            out.add(replica)
    return run.topology.closure(out)


def _idle_hosts(run: Run) -> set[str]:
    """Those that hold no place, and that nothing in the scenario has touched."""
    touched = {host for hit in run.faults.values() for host in hit.targets}
    hosts = {*run.scenario.hosts, *run.scenario.all_spares}
    return hosts.difference(run.places(run.view), touched, run.disturbed)


def _has_room_for(run: Run, seats: int) -> bool:
    more = run.job.at_size(seats).dp - run.job.at_size(run.view.size).dp
    return len(_idle_hosts(run)) >= more * len(run.topology.places_of(0))
