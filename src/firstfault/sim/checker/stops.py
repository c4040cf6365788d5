"""Only what stopped is dropped.

A replica has *stopped* when one of its hosts is dead, unreachable, hung or frozen, or when it
pauses alone. So has a replica that a rigid group ties to it. A slow host, a dead agent, a cut of
the management network and a pause that all replicas share stop nothing. But nobody need wait for a
slow shadow.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice

from firstfault import records
from firstfault.rank import seats
from firstfault.sim import faults
from firstfault.sim.checker.laggards import laggards
from firstfault.sim.checker.numbers import miscalculating
from firstfault.sim.checker.run import Decision, Injected, Run
from firstfault.sim.checker.verdicts import (
    BLOCKS,
    HEALTHY_SLOWDOWN,
    KILLS,
    ORDER_S,
    RIDES_OUT,
    blocked_starts,
    longest_pass_s,
    served,
)
from firstfault.sim.history import Exited

# A replica has shown that a fault is behind it once it has committed this many steps. The first
# may be one that was already decided when the fault began.
STEPS_TO_SHOW_RECOVERY = 2

_HIDES_EVIDENCE = faults.ReporterCrash | faults.MgmtPartition | faults.TelemetryLag


@dataclass(frozen=True)
class _Stop:
    replicas: set[int]
    at_s: float
    until_s: float
    needs_restart: bool = False  # the ranks that a rebooted host starts are no agent's
    is_slow: bool = False  # a slow shadow is admitted on trial, to sit out again


def needless_sit_outs(run: Run) -> list[tuple[Decision, int]]:
    return [
        (made, replica)
        for made in run.decisions
        if isinstance(made.record, records.SitOut)
        for replica in sorted(set(made.record.replicas) - _stopped(run, made, made.record.replicas))
    ]


def starved_sit_outs(run: Run) -> Iterator[tuple[Decision, int]]:
    """Of replicas that had been short of CPU, and had not recovered from that."""
    for made in run.decisions:
        if isinstance(made.record, records.SitOut):
            starved = run.starved(made.at_s)
            for replica in filter(starved.__contains__, made.record.replicas):
                if not _recovered(
                    run, replica, _Stop({replica}, *starved[replica], is_slow=True), made.at_s
                ):
                    yield made, replica


def only_the_stopped_are_dropped(run: Run) -> Iterator[str]:
    for made, replica in needless_sit_outs(run):
        yield f"replica {replica} sat out at {made.at_s:.1f} s, though it had not stopped"
    for made in run.decisions:
        for replica in sorted(_withdrawn_in_vain(run, made)):
            yield f"replica {replica} was withdrawn at {made.at_s:.1f} s, though it had not stopped"
    for made, plan in run.plans:
        if plan.trigger in ("operator", "eviction", "resize"):
            continue
        stopped = _stopped(run, made, range(run.job.dp))
        if plan.scope == "full":
            if not stopped:
                yield f"the job was restarted at {made.at_s:.1f} s, though no replica had stopped"
            elif sound := _could_train_on(run, made, plan, stopped):
                yield f"the job was restarted at {made.at_s:.1f} s, though {sound} could train on"
            continue
        lagging = tuple(set[str]().union(*laggards(run, made.at_s).values()))
        stopped |= run.topology.closure(served(run, made.before, lagging + _crashed(run, plan)))
        stopped |= _last_to_disagree(run, made, plan, stopped) | _kept_out(run, made, plan)
        for replica in sorted(set(plan.replicas) - stopped - set(made.before.parked)):
            yield f"replica {replica} was restarted at {made.at_s:.1f} s, though it had not stopped"


def _withdrawn_in_vain(run: Run, made: Decision) -> set[int]:
    """One whose plan follows is judged by that plan."""
    if not isinstance(made.record, records.Withdraw):
        return set()
    soon = (plan for at, plan in run.plans if 0 <= at.at_s - made.at_s < 2 * ORDER_S)
    out = set(made.record.replicas).difference(*(plan.replicas for plan in soon))
    earlier = (each.record for each in reversed(run.decisions) if each.at_s <= made.at_s)
    if asked := next((each for each in earlier if isinstance(each, records.Resize)), None):
        out.intersection_update(range(asked.size + run.job.standby))  # the rest are to retire
    hits = (hit for hit in run.faults.values() if hit.at_s <= made.at_s)
    hosts = {h for hit in hits if isinstance(hit.fault, faults.Maintenance) for h in hit.targets}
    hosts.update(miscalculating(run, made.at_s), *laggards(run, made.at_s).values())
    out -= run.topology.closure(served(run, made.before, tuple(hosts)))
    return out - _stopped(run, made, out)


def _could_train_on(run: Run, made: Decision, plan: records.Plan, stopped: set[int]) -> list[int]:
    """Those that took the latest step and are sound, if they are enough for a partial restart."""
    steps = (step for step in reversed(run.steps) if step.at_s < made.at_s)
    last = next((step for step in steps if step.lineage == made.before.lineage), None)
    if not (last and run.job.elastic):
        return []
    since = (each.replicas for at, each in run.plans if last.at_s - ORDER_S < at.at_s < made.at_s)
    on_roots = run.topology.closure(served(run, made.before, _crashed(run, plan)))
    lost = stopped.union(_last_to_disagree(run, made, plan, stopped), on_roots, *since)
    sound = sorted(set(last.members).intersection(made.before.members(run.job)) - lost)
    return sound if len(sound) >= run.job.min_replicas else []


def _last_to_disagree(run: Run, made: Decision, plan: records.Plan, stopped: set[int]) -> set[int]:
    """The sound side of a mismatch that this plan answers, if no third could be seen to join it."""
    active = [hit for hit in run.faults.values() if hit.at_s <= made.at_s < hit.until_s]
    mismatching = (hit for hit in active if isinstance(hit.fault, faults.CollectiveMismatch))
    faulty = {host for hit in mismatching for host in hit.targets}
    suspects = tuple(
        host
        for judged in run.judgements
        for finding in (judged.verdict.findings if judged.number in plan.incidents else ())
        if (finding.rule, finding.outcome) == ("mismatch", "ambiguous")
        and not faulty.isdisjoint(finding.hosts)
        for host in finding.hosts
    )
    hidden = (hit.targets for hit in active if isinstance(hit.fault, _HIDES_EVIDENCE))
    last = next((step for step in reversed(run.steps) if step.at_s <= made.at_s), None)
    sides = served(run, made.before, suspects)  # these were seen, or they would not be named
    blind = served(run, made.before, sum(hidden, ())) - sides
    members = set(last.members if last else ()).intersection(made.before.members(run.job))
    seen = members - stopped - blind
    is_alone = len(seen) == 1 and seen <= sides
    return run.topology.closure(seen) if is_alone else set()


def _kept_out(run: Run, made: Decision, plan: records.Plan) -> set[int]:
    """Replicas that could not be admitted, since a host that this plan replaces is long unheard."""
    replaced = {made.before.holder(run.job, place) for place in plan.moves}
    unheard = tuple(
        host
        for hit in run.faults.values()
        if isinstance(hit.fault, faults.ReporterCrash | faults.MgmtPartition)
        and hit.at_s + run.job.timing.stall_limit_s <= made.at_s < hit.until_s + ORDER_S
        for host in replaced.intersection(hit.targets)
    )
    healing = made.before.healing if plan.trigger == "stalled_healing" else ()
    return run.topology.closure(served(run, made.before, unheard).intersection(healing))


def _crashed(run: Run, plan: records.Plan) -> tuple[str, ...]:
    """Hosts that it answers a process's death on. Their other replicas train until it comes."""
    named = {h for j in run.judgements if j.number in plan.incidents for h in j.verdict.hosts}
    ending = faults.RankCrash | faults.WrongNumbers  # which ends a rank that has no twin left
    crashes = (hit for hit in run.faults.values() if isinstance(hit.fault, ending))
    return tuple(host for hit in crashes for host in hit.targets if host in named)


def stopped_until_s(run: Run, made: Decision, replica: int) -> float:
    """When the stops that this replica was in at that decision ended, or a plan restarted it."""
    tied = run.topology.closure([replica])
    stops = (each for each in _stops(run, made) if each.at_s <= made.at_s and each.replicas & tied)
    plans_s = (m.at_s for m, plan in run.plans if m.at_s >= made.at_s and replica in plan.replicas)
    return min([max((stop.until_s for stop in stops), default=made.at_s), *plans_s])


def _stopped(run: Run, made: Decision, among: Iterable[int]) -> set[int]:
    """Those, or any tied to them, that had stopped when this was decided, and not recovered."""
    tied = run.topology.closure(among)
    stopped = {
        replica
        for stop in _stops(run, made)
        if stop.at_s <= made.at_s
        for replica in stop.replicas & tied
        if not _recovered(run, replica, stop, made.at_s)
    }
    return run.topology.closure(stopped)


def _stops(run: Run, made: Decision) -> Iterator[_Stop]:
    everyone, timeout_s = set(range(run.job.dp)), run.job.timing.collective_timeout_s

    def outlasts_the_time_out(at_s: float, until_s: float) -> bool:
        return min(until_s, made.at_s) - at_s >= RIDES_OUT * timeout_s

    for hit in run.faults.values():
        if not faults.is_job_wide(hit.fault):
            if stops_its_hosts(run, hit):
                until_s = hit.at_s if isinstance(hit.fault, faults.RankCrash) else hit.until_s
                if isinstance(hit.fault, faults.GpuFatal):  # its record may come after it is lifted
                    until_s = max(until_s, made.at_s)
                replicas = served(run, made.before, hit.targets)
                is_dead = isinstance(hit.fault, faults.HostCrash)
                is_slow = isinstance(hit.fault, faults.Straggler)
                yield _Stop(replicas, hit.at_s, until_s, is_dead, is_slow)
            elif isinstance(hit.fault, faults.Straggler) and isinstance(
                made.record, records.SitOut
            ):
                slow = served(run, made.before, hit.targets) & _shadows(run, made)
                yield _Stop(slow, hit.at_s, hit.until_s, is_slow=True)
        elif isinstance(hit.fault, faults.CommonCause) and hit.fault.mode == "raise":
            # Every rank that reaches its step raises, until the job is restarted in full.
            full_s = (each.at_s for each, plan in run.plans if plan.scope == "full")
            if all(not hit.at_s < at_s < made.at_s for at_s in full_s):
                yield _Stop(everyone, hit.at_s, math.inf)
        elif outlasts_the_time_out(
            _stalled_since_s(run, hit), until_s := _next_move_s(run, hit.until_s)
        ):
            yield _Stop(everyone, hit.at_s, until_s)
    for hit in blocked_starts(run):
        if hit.at_s < made.at_s:  # a plan is no excuse for itself
            yield _Stop(served(run, made.before, hit.targets), hit.at_s, hit.until_s)
    for paused in run.pauses:
        if paused.pause.replica is not None:
            yield _Stop({paused.pause.replica}, paused.at_s, paused.until_s)
        elif not paused.pause.declared and outlasts_the_time_out(paused.at_s, paused.until_s):
            yield _Stop(everyone, paused.at_s, paused.until_s)
    wrong = miscalculating(run, made.at_s)
    for exited in run.history.of(Exited) if wrong else ():  # as a witness that differs does
        replica = run.topology.replica(exited.ranks[0])
        if exited.host in wrong and exited.generation == made.before.generation(replica):
            yield _Stop({replica}, exited.at_s - run.zero_s, math.inf)
    yield _Stop(served(run, made.before, tuple(run.disturbed)), -math.inf, math.inf)
    # A replica that has recovered from the one that ends last has recovered from the others.
    for replica, (at_s, until_s) in run.starved(made.at_s).items():
        yield _Stop({replica}, at_s, until_s, is_slow=True)


def _shadows(run: Run, made: Decision) -> set[int]:
    """The replicas that had no seat then, while every seat was taken."""
    if not seats.matter(run.job, run.global_batches):
        return set()
    seated = seats.first(run.job)
    for step in run.steps:
        if step.lineage == made.before.lineage and step.at_s < made.at_s:
            leaving = view.leaving if (view := run.views.get(step.view)) else ()
            seated = seats.after(run.job, seated, step.members, leaving=leaving)
    is_whole = len(seated) == run.job.seats and all(map(made.before.trains, seated))
    return set(range(run.job.dp)).difference(seated) if is_whole else set()


def _stalled_since_s(run: Run, stall: Injected) -> float:
    """A job-wide stall that begins before another has ended only prolongs that one."""
    since_s = stall.at_s
    for other in sorted(run.faults.values(), key=lambda hit: hit.at_s, reverse=True):
        is_stall = isinstance(other.fault, faults.CommonCause) and other.fault.mode != "raise"
        if is_stall and faults.is_job_wide(other.fault) and other.at_s < since_s <= other.until_s:
            since_s = other.at_s
    return since_s


def _next_move_s(run: Run, freed_s: float) -> float:
    """Ranks that a stall lets go of are not seen to move until they end their pause and a pass."""
    due = (each.pause for each in run.pauses_at(freed_s) if not each.pause.declared)
    return freed_s + sum(pause.for_s for pause in due) + longest_pass_s(run.scenario)


def stops_its_hosts(run: Run, hit: Injected) -> bool:
    if isinstance(hit.fault, faults.Straggler):
        # A pass that is longer than any healthy one cannot be told from a pause.
        uneven = run.scenario.timing.uneven or run.scenario.timing.trace
        return hit.fault.factor > (1.0 if uneven else HEALTHY_SLOWDOWN)
    return isinstance(hit.fault, KILLS | BLOCKS | faults.CommonCause)


def _recovered(run: Run, replica: int, stop: _Stop, by_s: float) -> bool:
    """Whether the replica has been restarted or admitted, or has trained, since the stop ended."""
    since_s = stop.until_s
    if any(since_s < made.at_s < by_s and replica in plan.replicas for made, plan in run.plans):
        return True
    if stop.needs_restart:
        return False
    admitted_s = () if stop.is_slow else run.admitted_s.get(replica, ())
    if any(since_s + ORDER_S < at_s < by_s for at_s in admitted_s):
        return True
    trained = (s for s in run.steps if since_s < s.at_s < by_s and replica in s.members)
    return any(islice(trained, STEPS_TO_SHOW_RECOVERY - 1, None))
