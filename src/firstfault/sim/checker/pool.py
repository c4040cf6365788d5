"""No sound host ends out of service, no broken one is tried again, and hosts move by the table.

A host is *broken* while a fault of one of its parts lasts. One that was the origin of two troubles
of its own has earned its quarantine too. A switch, a path and the job's own errors are no host's.
"""

from collections.abc import Iterator
from math import inf

from firstfault import records
from firstfault.attribution.verdict import faulty_hosts
from firstfault.pool.lifecycle import MOVES
from firstfault.pool.standing import is_fenced
from firstfault.recovery.state import JobState
from firstfault.sim import faults
from firstfault.sim.checker.laggards import laggards
from firstfault.sim.checker.run import Injected, Run
from firstfault.sim.checker.stops import stops_its_hosts
from firstfault.sim.checker.verdicts import blocked_starts
from firstfault.sim.history import Chosen
from firstfault.sim.physical.diagnosis import BREAKS

RETURN_S = 60.0  # for a host that is sound again to be tested, and be recorded in the pool

_NO_HOSTS = faults.SwitchDown | faults.PathBlackhole | faults.CommonCause


def no_sound_host_stays_aside(run: Run) -> Iterator[str]:
    for host, why in run.state.aside.items():
        if why.standing == "evicted" or host in run.disturbed:
            continue
        sound = _why_overdue(run, host) if is_fenced(why) else _why_innocent(run, host)
        if sound:
            yield f"{host} is still set aside ({why.standing}) at the end, though {sound}"


def _why_overdue(run: Run, host: str) -> str:
    """A fenced host must be back soon after nothing keeps it, or its diagnosis, from working."""
    hindrances = (
        hit.until_s
        for hit in run.faults.values()
        if _stops_decisions(run, hit) or (host in hit.targets and _hinders(hit))
    )
    fenced_s = (
        made.at_s
        for made in run.decisions
        if any(host in each.aside for each in records.closings_of(made.record))
    )
    free_s = max([0.0, *hindrances, *fenced_s])
    is_overdue = free_s + RETURN_S < run.end_s
    return f"it could have been tested since {free_s:.1f} s" if is_overdue else ""


def _stops_decisions(run: Run, hit: Injected) -> bool:
    """A minority of the coordinators that is lost for good does not."""
    if hit.fault.hits != "coordinators":
        return False
    lasting = (x for x in run.faults.values() if x.fault.hits == "coordinators")
    lost = {name for each in lasting if each.until_s == inf for name in each.targets}
    return hit.until_s < inf or 2 * len(lost) >= len(run.scenario.coordinators)


def _hinders(hit: Injected) -> bool:
    return isinstance(
        hit.fault,
        faults.HostCrash | faults.HostFreeze | faults.NicDown | faults.SwitchDown
        | faults.PathBlackhole | faults.ReporterCrash | faults.MgmtPartition,
    )  # fmt: skip


def _why_innocent(run: Run, host: str) -> str:
    hits = [hit for hit in run.faults.values() if host in hit.targets]
    slips = [hit.fault.once for hit in hits if isinstance(hit.fault, faults.WrongNumbers)]
    if any(isinstance(hit.fault, faults.GpuFatal) for hit in hits) or slips not in ([], [True]):
        return ""
    if any(_fails_a_test(hit, at_s) for hit in hits for at_s in _failures_s(run, host)):
        return ""
    own = [hit for hit in hits if stops_its_hosts(run, hit) or hit in blocked_starts(run)]
    own = [hit for hit in own if not isinstance(hit.fault, _NO_HOSTS)]
    named_s = [each.at_s for each in run.judgements if host in each.verdict.hosts]
    lagging = laggards(run, run.end_s)
    lags = host in lagging["slow"] | lagging["flaky"]
    if not own and not lags:
        return "it slipped only once" if slips else "it had no fault of its own"
    if own and all(isinstance(hit.fault, faults.RankCrash) for hit in own):
        few = len(own) < run.job.policy.max_strikes
        return "only a process of its died, and it has strikes left" if few else ""
    if any(hit.until_s > run.end_s for hit in own):
        return ""
    lasted = lags or len(own) > 1 or sum(at_s < own[0].until_s for at_s in named_s) > 1
    return "" if lasted and len(named_s) > 1 else "it was an origin only once, and failed no test"


def _failures_s(run: Run, host: str) -> Iterator[tuple[float, float]]:
    """When each diagnosis that it failed began and ended."""
    began_s = [made.at_s for made in run.decisions if isinstance(made.record, records.Diagnose)]
    for made in run.decisions:
        if isinstance(made.record, records.Diagnosed) and host in made.record.aside:
            yield began_s[made.record.number - 1], made.at_s


def _fails_a_test(hit: Injected, during_s: tuple[float, float]) -> bool:
    breaks = hit.fault.kind in BREAKS and not isinstance(hit.fault, _NO_HOSTS)
    return breaks and hit.at_s <= during_s[1] and during_s[0] <= hit.until_s


def no_broken_host_is_tried_again(run: Run) -> Iterator[str]:
    """Once it has lost its place to a fault that lasts. One that hides it gets one more try."""
    for name, hit in run.faults.items():
        if BREAKS.get(hit.fault.kind) not in ("compute", "local") or not stops_its_hosts(run, hit):
            continue
        for host in hit.targets:
            judged = [j for j in run.judgements if host in j.verdict.hosts and j.at_s >= hit.at_s]
            aside_s = [
                made.at_s
                for made in run.decisions
                for each in records.closings_of(made.record)
                if host in each.aside and each.aside[host].standing != "absent"
                if made.at_s >= hit.at_s
            ]
            placed_s = (made.at_s for made, plan in run.plans if host in plan.moves.values())
            tries = sum(aside_s[0] < at_s < hit.until_s for at_s in placed_s) if aside_s else 0
            hides = hit.fault.hides and not any(host in faulty_hosts(j.verdict) for j in judged)
            if tries > hides:
                yield f"{host} was given a place {tries} more times while fault {name} lasted"


def hosts_move_by_the_table(run: Run) -> Iterator[str]:
    hosts = {host for each in run.judgements for host in each.verdict.hosts}
    hosts.update(host for _, plan in run.plans for host in plan.moves.values() if host)
    values, state = (
        {chosen.slot: chosen.value for chosen in reversed(run.history.of(Chosen))},
        JobState(),
    )
    before = {host: state.host_state(host) for host in hosts}
    for made in run.decisions if not run.unfoldable else ():
        state.apply(records.decode(values[made.slot]))
        after = {host: state.host_state(host) for host in hosts}
        for host in sorted(host for host in hosts if after[host] not in MOVES[before[host]]):
            yield f"slot {made.slot} takes {host} from {before[host]} to {after[host]}"
        before = after
