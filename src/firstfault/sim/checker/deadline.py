"""A fault that stops a rank gets its verdict within a minute.

The clock stops while no verdict could be had: while coordinators are in trouble, while the host's
evidence is held up, and during a pause that all replicas share, in which a hung rank looks like
all the others.
"""

import math
from collections.abc import Iterator

from firstfault.sim import faults
from firstfault.sim.checker.run import Injected, Run
from firstfault.sim.checker.verdicts import BLOCKS, KILLS, causes, longest_pass_s, served

DEADLINE_S = 60.0

_STOPS_A_RANK = KILLS | BLOCKS | faults.CommonCause


def late_verdicts(run: Run) -> Iterator[str]:
    for hit in causes(run, math.inf):
        view = next((made.before for made in run.decisions if made.at_s > hit.at_s), run.view)
        if not isinstance(hit.fault, _STOPS_A_RANK) or not served(run, view, hit.targets):
            continue
        answers = (
            judged.at_s
            for judged in run.judgements
            if judged.at_s >= hit.at_s and _answers(judged.verdict.hosts, hit)
        )
        until_s = min(next(answers, run.end_s), hit.until_s)
        began_s = _began_s(run, hit, until_s)
        if (took_s := until_s - began_s - _blind_s(run, began_s, until_s)) > DEADLINE_S:
            yield f"fault {hit.fault.id!r} went for {took_s:.1f} s without its verdict"


def _answers(named: tuple[str, ...], hit: Injected) -> bool:
    return isinstance(hit.fault, faults.CommonCause) or not set(named).isdisjoint(hit.targets)


def _began_s(run: Run, hit: Injected, by_s: float) -> float:
    """When the fault first stopped a rank, which for some kinds is not at once."""
    if isinstance(hit.fault, faults.GpuFatal) and hit.fault.report_delay_s:
        # The rank notices nothing until it has enqueued its next operation.
        return hit.at_s + min(hit.fault.report_delay_s, longest_pass_s(run.scenario))
    if isinstance(hit.fault, faults.CommonCause):  # it strikes the next step
        return next((step.at_s for step in run.steps if step.at_s >= hit.at_s), hit.at_s)
    if isinstance(hit.fault, faults.PathBlackhole):  # it may be idle until the gradient sum
        whole = (s for s in run.steps if s.at_s <= by_s and len(s.members) == run.job.dp)
        last_s = max((step.at_s for step in whole), default=hit.at_s)
        return max(hit.at_s, last_s + run.scenario.timing.step_s)
    return hit.at_s


def _blind_s(run: Run, from_s: float, to_s: float) -> float:
    """Periods that overlap are each counted, which errs towards patience."""
    hiding = (
        hit
        for hit in run.faults.values()
        if hit.fault.hits == "coordinators" or isinstance(hit.fault, faults.TelemetryLag)
    )
    periods = [(each.at_s, each.until_s) for each in hiding]
    periods += [(each.at_s, each.until_s) for each in run.pauses if each.pause.replica is None]
    return sum(max(0.0, min(end_s, to_s) - max(start_s, from_s)) for start_s, end_s in periods)
