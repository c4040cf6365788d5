"""A run's twin: the same job under `observe_only`, with the same faults at the same times.

A fault may be set off by a plan or ended by a verdict, which the twin has at other times or never.
So each is pinned to when it began and ended in the run, and to the places that it struck there.
"""

import math

from firstfault.sim import faults
from firstfault.sim.checker.run import Injected, Run
from firstfault.sim.checker.verdicts import BLOCKS, KILLS
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play
from firstfault.sim.virtual.world import VirtualWorld

_STOPS = KILLS | BLOCKS | faults.CommonCause


def twin_of(run: Run) -> Run:
    fired = (hit for each in run.scenario.faults if (hit := run.faults.get(each.id)))
    fields = {name: getattr(run.scenario, name) for name in Scenario.model_fields}
    fields |= {
        "faults": [_pinned(run, hit) for hit in fired],
        "policy": run.scenario.policy.model_copy(update={"observe_only": True}),
        "duration_s": run.end_s,
    }
    scenario = Scenario.model_construct(**fields)
    return Run(scenario, play(scenario, over=_is_dead).observer.history)


def held_up_s(twin: Run, from_s: float, to_s: float) -> float:
    """For how much of this time a fault kept the twin from training."""
    spans = sorted(
        (hit.at_s, math.inf if _is_fatal(hit.fault) else hit.until_s)
        for hit in twin.faults.values()
        if _stops(hit.fault, hit.targets, twin.scenario)
    )
    total_s = 0.0
    for at_s, until_s in spans:
        total_s += max(0.0, min(until_s, to_s) - max(at_s, from_s))
        from_s = max(from_s, until_s)
    return total_s


def _pinned(run: Run, hit: Injected) -> faults.Fault:
    # A scenario's times begin with the first step. A run that never acted is like its twin.
    if hit.at_s < 0 or not run.view.number:
        return hit.fault
    changes: dict[str, object] = {}
    if hit.fault.at_s is None:
        changes |= {"after_step": None}
        changes |= {"at_s": hit.at_s, "on": None, "of": None, "delay_s": 0.0, "step_phase": None}
    if hit.fault.until:
        lasted_s = hit.until_s - hit.at_s
        changes |= {"until": None, "for_s": lasted_s if lasted_s < math.inf else None}
    if hit.fault.hits == "hosts" and not faults.is_job_wide(hit.fault):
        view = next((made.before for made in run.decisions if made.at_s > hit.at_s), run.view)
        first = {host: run.job.hosts[place] for host, place in view.places(run.job).items()}
        changes["target"] = [first.get(host, host) for host in hit.targets]
    return hit.fault.model_copy(update=changes)


def _stops(fault: faults.Fault, targets: tuple[str, ...], scenario: Scenario) -> bool:
    return isinstance(fault, _STOPS) and not set(targets).isdisjoint(scenario.spec().hosts)


def _is_fatal(fault: faults.Fault) -> bool:
    """Left alone, a job never gets past a killed rank or a fault that does not end."""
    return isinstance(fault, KILLS) or (fault.for_s is None and fault.until is None)


def _is_dead(world: VirtualWorld) -> bool:
    fired = ((world.scenario.fault(name), hit) for name, hit in world.injector.fired.items())
    return any(_stops(f, hit.targets, world.scenario) and _is_fatal(f) for f, hit in fired)
