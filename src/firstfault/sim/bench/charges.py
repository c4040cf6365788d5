"""What each fault of a benchmark's run cost, and the goodput that follows at a fleet's rate.

Times are the harness's own, from outside. Only the split of a recovery into stages is what the
coordinators say of themselves.

A fault is charged all the time that is lost from its step until the next fault's. So if faults come
before the last has been recovered from, each still pays for one storm and one rejoin on average.
"""

from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

from firstfault.sim.checker.run import Injected, Run, Step
from firstfault.sim.checker.verdicts import served
from firstfault.sim.goodput import StepTime, step_time, witnesses
from firstfault.sim.history import Stages
from firstfault.sim.lost_time import Lag
from firstfault.sim.outcome import Outcome

FAULTS_AN_HOUR = 5  # 6.5 in 1,000 host-days, as one fleet reports, is 4.4 on 16,384 hosts
STAGES = ("notice", "acknowledge", "decide", "commit", "deliver", "regroup")


class Charge(NamedTuple):
    kind: str
    lost_s: float
    replica_steps_dropped: int  # by its own replicas
    back_s: float | None  # until those next took a step, having missed one or been replaced


def charges(run: Run, lag: Lag) -> list[Charge]:
    """In order of time. The last one's period ends with the run."""
    hits = [hit for hit in run.faults.values() if hit.fault.hits == "hosts"]
    hits.sort(key=lambda hit: hit.at_s)
    firsts = [sum(step.at_s <= hit.at_s for step in run.steps) - 1 for hit in hits]
    periods = pairwise([*firsts, len(run.steps) - 1])
    return [
        Charge(hit.fault.kind, lag.growth_s(steps), *_absence(run, hit, run.steps[first:]))
        for hit, (first, last) in zip(hits, periods, strict=True)
        if first >= 0 and (steps := run.steps[first : last + 1])
    ]


def _absence(run: Run, hit: Injected, steps: list[Step]) -> tuple[int, float | None]:
    before, dropped = run.views[steps[0].view], 0
    replicas = served(run, before, hit.targets)
    for step in steps[1:]:
        dropped += len(missing := replicas.difference(step.members))
        view = run.views[step.view]
        is_replaced = any(view.generation(r) != before.generation(r) for r in replicas)
        if not missing and (dropped or is_replaced):
            return dropped, step.at_s - hit.at_s
    return dropped, None


class Projection(NamedTuple):
    """An hour of the job. All but `step` and `replicas` are means for one fault."""

    step: StepTime
    replicas: int
    lost_s: float
    dropped: float  # replica-steps, of any replica
    witnessed: float

    @classmethod
    def of(cls, run: Run, lag: Lag, charged: list[Charge]) -> "Projection":
        dropped = sum(run.job.dp - len(step.members) for step in run.steps)
        totals = sum(each.lost_s for each in charged), dropped, witnesses(run, run.steps)
        replicas = run.scenario.timing.charged_replicas or run.job.dp
        return cls(
            step_time(run, lag), replicas, *(total / max(len(charged), 1) for total in totals)
        )

    @property
    def fault_s(self) -> float:
        """Of the whole job's time."""
        return self.lost_s + (self.dropped + self.witnessed) * sum(self.step) / self.replicas

    @property
    def goodput(self) -> float:
        return self.step.goodput * (1 - FAULTS_AN_HOUR * self.fault_s / 3600)


def samples(run: Run, outcome: Outcome) -> dict[str, dict[str, list[float]]]:
    """Fault kind -> what was measured -> one value in seconds for each incident."""
    stages = {each.incident: each.spent_s for each in run.history.of(Stages)}
    measured: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for number, verdict in enumerate(outcome.verdicts, 1):
        answered = (
            fault
            for fault in reversed(outcome.faults)
            if fault.at_s <= verdict.at_s and not set(fault.hosts).isdisjoint(verdict.hosts)
        )
        if (fault := next(answered, None)) is None:
            continue
        row = measured[run.scenario.fault(fault.id).kind]
        row["verdict"].append(verdict.at_s - fault.at_s)
        for stage in STAGES:
            if stage in stages.get(number, {}):
                row[f"  {stage}"].append(stages[number][stage])
    return measured
