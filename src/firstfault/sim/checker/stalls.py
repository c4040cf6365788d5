"""A verdict that calls the job stuck is held against the steps that it committed."""

import math
from collections.abc import Iterator
from itertools import pairwise

from firstfault.sim.checker.run import Judgement, Run
from firstfault.sim.checker.verdicts import RIDES_OUT

NEWS_S = 10.0  # for word of a step to reach a coordinator that is behind, and stop its verdict


def only_a_job_that_stood_is_called_stuck(run: Run) -> Iterator[str]:
    least_s = RIDES_OUT * run.job.timing.stall_limit_s
    for judged in filter(_calls_the_job_stuck, run.judgements):
        times_s = [step.at_s for step in run.steps if step.at_s < judged.at_s]
        from_s = _drafted_s(run, judged.at_s) - min(NEWS_S, run.job.timing.stall_limit_s)
        gaps = pairwise([-math.inf, *times_s, judged.at_s])
        if not any(end_s - start_s >= least_s and end_s >= from_s for start_s, end_s in gaps):
            yield f"verdict {judged.number} calls the job stuck, though it had been training"


def _calls_the_job_stuck(judged: Judgement) -> bool:
    """While a replica is out of the view, such a finding may be about that alone."""
    return any(
        finding.trouble == "stalled"
        and not finding.hosts
        and (finding.summary.startswith("the job ") or not judged.before.healing)
        for finding in judged.verdict.findings
    )


def _drafted_s(run: Run, at_s: float) -> float:
    """At the earliest: a record that a minority has accepted is chosen when a quorum is back."""
    for hit in sorted(run.faults.values(), key=lambda each: each.at_s, reverse=True):
        if hit.fault.kind.startswith("coord_") and hit.at_s < at_s <= hit.until_s + NEWS_S:
            at_s = hit.at_s
    return at_s
