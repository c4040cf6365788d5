"""`status` agrees with what the ranks are doing. Only virtual runs record what it says."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby

from firstfault.sim.checker.run import Run
from firstfault.sim.history import Reported

SAYS_TRAINING = ("training", "degraded")
# Healthy ranks move at least once a step, and a healthy pass can take three times the usual.
USUAL_STEPS = 3
NEWS_S = 10.0  # for a change on the hosts to reach a coordinator, over a network that loses some


def status_tells_the_truth(run: Run) -> Iterator[str]:
    by_coordinator: dict[str, list[Reported]] = defaultdict(list)
    for report in run.history.of(Reported):
        by_coordinator[report.coordinator].append(report)
    for name, reports in by_coordinator.items():
        for condition, spell in groupby(reports, key=lambda report: report.condition):
            if lie := _lie(run, condition, list(spell)):
                yield f"{name} {lie}"


def _lie(run: Run, condition: str, spell: list[Reported]) -> str:
    """`spell` is a coordinator's reports, in a row, of this one condition."""
    if condition in SAYS_TRAINING:
        worst = max(spell, key=lambda report: report.still_s)
        if worst.still_s > USUAL_STEPS * run.job.timing.step_s + NEWS_S:
            when = f"at {worst.at_s - run.zero_s:.1f} s"
            return f"said {condition!r} {when}, when no rank had moved for {worst.still_s:.0f} s"
    elif condition in ("stalled", "starting"):
        from_s, to_s = spell[0].at_s - run.zero_s, spell[-1].at_s - run.zero_s
        times_s = [step.at_s for step in run.steps]
        steps = bisect_right(times_s, to_s - NEWS_S) - bisect_left(times_s, from_s)
        if steps >= USUAL_STEPS:
            return f"said {condition!r} from {from_s:.1f} to {to_s:.1f} s, while steps went on"
    return ""
