"""A host that stays slow, computes wrongly, or keeps flapping or freezing, is not innocent."""

from collections import Counter

from firstfault.sim import faults
from firstfault.sim.checker.numbers import miscalculating
from firstfault.sim.checker.run import Run
from firstfault.sim.traces import Worker

SLOW_FACTOR = 1.4
UNEVEN_SLOW_FACTOR = 1.2  # uneven passes can make such a host measure as slower for a while
GROSS_FACTOR = 4.0
SLOW_STEPS = 3  # of its own, at least; or two of its passes, if it is grossly slow
FLAKY_OUTAGES = 4

_OUTAGES = faults.HostFreeze | faults.NicDown | faults.SwitchDown | faults.HostCrash


def laggards(run: Run, by_s: float) -> dict[str, set[str]]:
    """The hosts that have earned such a finding by then, under its kind of trouble."""
    timing, slow, outages = run.scenario.timing, _slow_in_the_trace(run), Counter[str]()
    least = UNEVEN_SLOW_FACTOR if timing.uneven or timing.trace else SLOW_FACTOR
    for hit in (each for each in run.faults.values() if each.at_s <= by_s):
        if isinstance(hit.fault, faults.Straggler) and hit.fault.factor >= least:
            factor = hit.fault.factor
            steps = 2 / timing.passes if factor >= GROSS_FACTOR else SLOW_STEPS
            # A pass that began before the fault's end is slow to its own end.
            lasted_s = min(by_s, hit.until_s + factor * timing.step_s / timing.passes) - hit.at_s
            if lasted_s >= steps * factor * timing.step_s:
                slow.update(hit.targets)
        elif isinstance(hit.fault, _OUTAGES):
            outages.update(hit.targets)
    flaky = {host for host, n in outages.items() if n >= FLAKY_OUTAGES}
    return {"slow": slow, "flaky": flaky, "wrong": miscalculating(run, by_s)}


def _slow_in_the_trace(run: Run) -> set[str]:
    recording, topology = run.scenario.recording, run.topology
    if recording is None:
        return set()
    ranks = {host: topology.ranks_at(place)[0] for place, host in enumerate(run.job.hosts)}
    workers = {host: Worker(topology.replica(r), topology.stage(r)) for host, r in ranks.items()}
    return {host for host, worker in workers.items() if recording.slowness(worker) >= SLOW_FACTOR}
