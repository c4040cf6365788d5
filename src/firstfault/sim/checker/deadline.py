"""A fault that stops a rank has each of its hosts, or their switch, named within a minute.

The clock stops only while no verdict could be had: while no majority of coordinators is up and in
touch, for as long as the root's own evidence is held back, and during a pause that all replicas
share, in which a hung rank looks like all the others. It runs only while there is a rank to stop:
not while that is still loading, nor while an earlier fault holds it and a verdict has said so, nor
once another fault's plan has taken it away.

A verdict that names nobody answers only a fault that is no host's: the job's, or its storage's.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import accumulate, pairwise

from firstfault.sim import faults
from firstfault.sim.checker.run import Injected, Judgement, Run
from firstfault.sim.checker.verdicts import (
    BLOCKS,
    KILLS,
    ORDER_S,
    RIDES_OUT,
    causes,
    longest_pass_s,
    served,
)
from firstfault.sim.history import Applied, Mismatched, Stopped, Struck

DEADLINE_S = 60.0
DATED_S = 0.05  # how late the history can date a step
REORDERED_LAG = 1.5  # times `lag_s`, at most

_STOPS_A_RANK = KILLS | BLOCKS | faults.CommonCause
_HAS_ONE_ANSWER = faults.CommonCause | faults.StorageWait | faults.PathBlackhole
_HANGS = faults.GpuHang | faults.StorageWait
_UNFELT_WHILE_LOADING = _HANGS | faults.CollectiveMismatch | faults.GpuFatal | faults.PathBlackhole


def late_verdicts(run: Run) -> Iterator[str]:
    for name, took_s in delays_s(run):
        if took_s > DEADLINE_S:
            yield f"fault {name!r} went for {took_s:.1f} s without its verdict"


def delays_s(run: Run) -> Iterator[tuple[str, float]]:
    """For each fault, that of the host which waited longest."""
    for hit in stops(run):
        took_s = (
            stopped_for_s(run, part, min(answered_s, hit.until_s))
            for replica in by_replica(run, hit)
            for answered_s, part in _by_answer(run, replica)
        )
        yield hit.fault.id, max(took_s)


def stops(run: Run) -> Iterator[Injected]:
    """The faults that the job cannot ride out, and that had a rank to stop."""
    for hit in causes(run, math.inf):
        if isinstance(hit.fault, _STOPS_A_RANK) and struck(run, hit, hit.at_s):
            yield hit


def by_replica(run: Run, hit: Injected) -> list[Injected]:
    """The fault, as one on each replica that it struck."""
    if isinstance(hit.fault, _HAS_ONE_ANSWER):
        return [hit]
    hosts = defaultdict(list)
    for host in hit.targets:
        hosts[frozenset(struck(run, replace(hit, targets=(host,)), hit.at_s))].append(host)
    return [replace(hit, targets=tuple(each)) for replicas, each in hosts.items() if replicas]


def stopped_for_s(run: Run, hit: Injected, until_s: float) -> float:
    """On the clock that this module's opening describes."""
    until_s = min(until_s, _overtaken_s(run, hit))
    began_s = _began_s(run, hit, until_s)
    return until_s - began_s - _blind_s(run, hit, began_s, until_s)


def has_majority_at(run: Run, at_s: float) -> bool:
    troubles = (hit for hit in run.faults.values() if hit.fault.hits == "coordinators")
    return _has_majority(run, [hit for hit in troubles if hit.at_s <= at_s < hit.until_s])


def _by_answer(run: Run, hit: Injected) -> Iterator[tuple[float, Injected]]:
    """When each of its hosts was named, by itself or by a switch above it."""
    for judged in run.judgements:
        if judged.at_s >= hit.at_s and (named := _answers(run, judged, hit)):
            yield judged.at_s, replace(hit, targets=tuple(h for h in hit.targets if h in named))
            hit = replace(hit, targets=tuple(h for h in hit.targets if h not in named))
            if not hit.targets:
                return
    yield run.end_s, hit


def struck(run: Run, hit: Injected, at_s: float) -> set[int]:
    """The replicas that then had processes on its hosts."""
    view = next((made.before for made in run.decisions if made.at_s > at_s), run.view)
    places = run.places(view)
    if isinstance(hit.fault, faults.PathBlackhole) and not places.keys() >= set(hit.targets):
        return set()  # nothing is sent to a host that has left the job
    return served(run, view, hit.targets).difference(view.parked)


def _overtaken_s(run: Run, hit: Injected) -> float:
    """When another fault's plan left this one with no rank to stop."""
    for made, plan in run.plans:
        if isinstance(hit.fault, faults.RankCrash):  # it dies with its process
            ended = not struck(run, hit, hit.at_s).isdisjoint(plan.replicas)
            if ended and made.at_s > hit.at_s - ORDER_S:
                return made.at_s
        elif isinstance(hit.fault, faults.CommonCause) and hit.fault.mode == "raise":
            if plan.scope == "full" and hit.at_s < made.at_s < struck_s(run, hit, "raise"):
                return made.at_s  # it does not outlive that
        elif made.at_s > hit.at_s and not struck(run, hit, made.at_s):
            return made.at_s
    return math.inf


def _loading(run: Run, hit: Injected) -> list[tuple[float, float]]:
    """A process that loads makes no move and uses no path, so these faults do not stop it."""
    fault, timing = hit.fault, run.scenario.timing
    if not isinstance(fault, _UNFELT_WHILE_LOADING):
        return []
    shown_s = hit.at_s + fault.report_delay_s if isinstance(fault, faults.GpuFatal) else math.inf
    replicas = struck(run, hit, hit.at_s)
    starts_s = (made.at_s for made, plan in run.plans if not replicas.isdisjoint(plan.replicas))
    if isinstance(fault, faults.PathBlackhole):  # a later plan may be the wrong answer to it
        due_s = hit.at_s + RIDES_OUT * run.job.timing.stall_limit_s
        starts_s = (at_s for at_s in starts_s if at_s < due_s)
    for_s = timing.resync_s + (timing.step_s if isinstance(fault, faults.CollectiveMismatch) else 0)
    return [(at_s, min(at_s + for_s, shown_s)) for at_s in starts_s]


def _named_already(run: Run, hit: Injected) -> list[tuple[float, float]]:
    """From the verdict on an earlier fault that stops the same hosts, until that fault's end."""
    return [
        (judged.at_s, other.until_s)
        for other in run.faults.values()
        if isinstance(other.fault, BLOCKS | faults.HostCrash) and other.at_s <= hit.at_s
        for judged in run.judgements
        if other.at_s < judged.at_s <= hit.at_s < other.until_s
        and hit.targets
        and set(hit.targets) <= set(other.targets).intersection(judged.verdict.hosts)
    ]


def _answers(run: Run, judged: Judgement, hit: Injected) -> set[str]:
    """Those of the fault's hosts that this verdict accounts for."""
    verdict, hosts = judged.verdict, set(hit.targets)
    named = hosts.intersection(verdict.hosts)
    named.update(*(hosts.intersection(run.scenario.racks[each]) for each in verdict.switches))
    if not isinstance(hit.fault, _HAS_ONE_ANSWER):
        return named
    if isinstance(hit.fault, faults.CommonCause):  # and not the verdict on another fault's host
        return hosts if not verdict.hosts or any(not f.hosts for f in verdict.findings) else set()
    is_wait = isinstance(hit.fault, faults.StorageWait)
    return hosts if named or (is_wait and _is_about_its_replica(run, judged, hit)) else set()


def _is_about_its_replica(run: Run, judged: Judgement, hit: Injected) -> bool:
    """A verdict that names nobody is about the whole job, or the replicas of its leads."""
    verdict = judged.verdict
    leads = tuple(host for finding in verdict.findings for host in finding.leads)
    about = served(run, judged.before, leads) | set(map(run.topology.replica, verdict.ranks))
    if not about or any(map(judged.before.trains, about)):  # those that train wait together
        about.update(judged.before.members(run.job))
    return not verdict.hosts and not about.isdisjoint(struck(run, hit, judged.at_s))


def _began_s(run: Run, hit: Injected, by_s: float) -> float:
    """When the fault first stopped a rank, which for some kinds is not at once."""
    if isinstance(hit.fault, faults.GpuFatal) and hit.fault.report_delay_s:
        # The rank notices nothing until it has enqueued its next operation.
        return hit.at_s + min(hit.fault.report_delay_s, longest_pass_s(run.scenario))
    if isinstance(hit.fault, faults.CollectiveMismatch):
        return _mismatched_s(run, hit, by_s)
    if isinstance(hit.fault, _HANGS):
        # Its rank still ends a pass, and an earlier fault can put that off until it is over.
        step_s = run.scenario.timing.step_s
        ends_s = [made.at_s for made, _ in run.plans]
        ends_s += [
            other.until_s for other in run.faults.values() if isinstance(other.fault, BLOCKS)
        ]
        freed_s = (at_s + step_s for at_s in ends_s if hit.at_s < at_s < by_s)
        latest_s = max([hit.at_s + longest_pass_s(run.scenario), *freed_s])
        return min(max(hit.at_s, _last_move_s(run, hit, by_s)), latest_s)
    if isinstance(hit.fault, faults.CommonCause):  # it strikes a step that no rank has begun
        return min(struck_s(run, hit, hit.fault.mode), by_s)
    if isinstance(hit.fault, faults.PathBlackhole):  # it may be idle until the gradient sum
        whole = (s for s in run.steps if s.at_s <= by_s and len(s.members) == run.job.dp)
        last_s = max((step.at_s for step in whole), default=hit.at_s)
        # A step that is late, or uneven, gets there later.
        due_s = max(hit.at_s, last_s + run.scenario.timing.step_s)
        return min(max(due_s, _last_move_s(run, hit, by_s)), due_s + run.scenario.timing.step_s)
    return hit.at_s


def struck_s(run: Run, hit: Injected, mode: str) -> float:
    """When the first rank raised this job-wide error, or blocked on this storage."""
    times_s = (each.at_s - run.zero_s for each in run.history.of(Struck) if each.mode == mode)
    return next((at_s for at_s in times_s if at_s >= hit.at_s), math.inf)


def _mismatched_s(run: Run, hit: Injected, by_s: float) -> float:
    """When it first reached the wrong operation and trained no more. Alone, a rank can train on."""
    for wrong in run.history.of(Mismatched):
        at_s = wrong.at_s - run.zero_s
        if wrong.host in hit.targets and hit.at_s <= at_s < by_s:
            own = (each for each in run.history.of(Applied) if wrong.rank in each.ranks)
            if not any(at_s + DATED_S < each.at_s - run.zero_s < by_s for each in own):
                return at_s
    return by_s


def _last_move_s(run: Run, hit: Injected, by_s: float) -> float:
    """Of the rank that it struck, or else the stillest of its hosts', as the simulator saw it."""
    gpu, per_host = getattr(hit.fault, "gpu", None), run.job.ranks_per_host
    moves_s = (
        each.at_s - run.zero_s - each.for_s
        for each in run.history.of(Stopped)
        if each.host in hit.targets and gpu in (None, each.rank % per_host)
        if hit.at_s <= each.at_s - run.zero_s <= by_s
    )
    return min(moves_s, default=-math.inf)


def _blind_s(run: Run, root: Injected, from_s: float, to_s: float) -> float:
    troubles = [hit for hit in run.faults.values() if hit.fault.hits == "coordinators"]
    hidden = [(each.at_s, each.until_s) for each in run.pauses if each.pause.replica is None]
    hidden += _loading(run, root) + _named_already(run, root)
    changes_s = {at_s for hit in troubles for at_s in (hit.at_s, hit.until_s)}
    changes_s.update(at_s for span in hidden for at_s in span)
    edges_s = sorted({from_s, to_s, *(at_s for at_s in changes_s if from_s < at_s < to_s)})
    blind_s = sum(
        end_s - at_s
        for at_s, end_s in pairwise(edges_s)
        if any(began_s <= at_s < until_s for began_s, until_s in hidden)
        or not has_majority_at(run, at_s)
    )
    lags_s = (
        REORDERED_LAG * hit.fault.lag_s
        for hit in run.faults.values()
        if isinstance(hit.fault, faults.TelemetryLag)
        and hit.at_s < to_s
        and hit.until_s > from_s
        and not set(hit.targets).isdisjoint(root.targets)
    )
    return blind_s + max(lags_s, default=0.0)


def _has_majority(run: Run, troubles: list[Injected]) -> bool:
    """Whether most coordinators are up, and on one side of every partition."""
    everyone = run.scenario.coordinators
    splits = [hit for hit in troubles if isinstance(hit.fault, faults.CoordPartition)]
    down = {name for hit in troubles if hit not in splits for name in hit.targets}
    sides = Counter(
        tuple(_side(hit, name) for hit in splits) for name in everyone if name not in down
    )
    return 2 * max(sides.values(), default=0) > len(everyone)


def _side(hit: Injected, name: str) -> int:
    """A partition's targets are its sides, one after another."""
    sides = hit.fault.sides if isinstance(hit.fault, faults.CoordPartition) else []
    rest = len(hit.targets) - sum(len(side) for side in sides if "rest" not in side)
    ends = list(accumulate(rest if "rest" in side else len(side) for side in sides))
    return bisect_right(ends, hit.targets.index(name)) if name in hit.targets else -1
