"""Goodput and overhead: a run against the same job with no fault and no checking.

What every step pays is measured: the undisturbed twin's steps, less those of an unchanged script.
Patrols, comparisons and checkpoints are too rare for a short run to have its share. So those that
it had are taken out, and each step is charged its part of them.
"""

from typing import NamedTuple

from firstfault.rank.numbers.review import PATROL_STEPS
from firstfault.sim.checker.numbers import final_steps
from firstfault.sim.checker.run import Run, Step
from firstfault.sim.lost_time import Lag, schedule, undisturbed_twin
from firstfault.sim.rank.costs import COMPARE_STEPS, FALSE_ALARM_SHARE, TEST_PASSES
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import Scenario

COMPARED_STEPS = 6


class StepTime(NamedTuple):
    """The mean step of a long run with no fault, which is the sum of these."""

    plain_s: float  # an unchanged script's
    usual_s: float = 0.0  # the vote, reports and the screen
    unexplained_s: float = 0.0  # more than in the twin: a larger tree, or the machine's queueing
    patrols_s: float = 0.0
    false_alarms_s: float = 0.0
    saves_s: float = 0.0  # each with its comparison of the whole state

    @property
    def overhead(self) -> float:
        """Votes, checks and repeated batches. Checkpoints count only against goodput."""
        return 1 - (self.plain_s + self.saves_s) / sum(self)

    @property
    def goodput(self) -> float:
        return self.plain_s / sum(self)


def step_time(run: Run, lag: Lag) -> StepTime:
    if not (run.job.elastic and run.steps):
        return StepTime(lag.normal_step_s or run.scenario.timing.step_s)
    timing, workload = run.scenario.timing, Workload(run.scenario)
    costs, usual_s = workload.costs, _usual_s(run.scenario)
    unexplained_s = 0.0 if timing.uneven or timing.trace else max(lag.overhead_s, -usual_s)
    held_s = TEST_PASSES * (timing.step_s - workload.sum_s) + workload.sum_s + usual_s
    held_s = (held_s + 2 * costs.reports_s + 2 * costs.digest_s) * (run.job.dp > 1)
    patrol_s = (timing.step_s - workload.sum_s + 2 * costs.digest_s) * (run.job.dp > 1)
    save_s = costs.save_s + max(costs.digest_s - workload.sum_s, 0.0)
    last = max((step.step for step in run.steps), default=1)
    had_s = (last // PATROL_STEPS * patrol_s + last // COMPARE_STEPS * save_s) / last
    return StepTime(
        lag.normal_step_s - usual_s - unexplained_s - had_s, usual_s, unexplained_s,
        patrol_s / PATROL_STEPS, held_s * FALSE_ALARM_SHARE, save_s / COMPARE_STEPS,
    )  # fmt: skip


def goodput(run: Run, lag: Lag, step: StepTime) -> float | None:
    """There is none until some time has passed since the first step."""
    kept = final_steps(run)[::-1]
    taken_s = (kept[-1].step - 1) * sum(step) + (lag.total_s() or 0.0) if kept else 0.0
    batches = sum(len(each.members) for each in kept[1:]) - witnesses(run, kept)
    return batches * step.plain_s / (run.job.dp * taken_s) if taken_s > 0 else None


def witnesses(run: Run, steps: list[Step]) -> int:
    """The replica-steps in which a process that was away would have repeated a twin's batch."""
    known: set[tuple[int, int]] = set()
    found, lineage, costs = 0, None, Workload(run.scenario).costs
    for step in steps:
        view = run.views.get(step.view, run.view)
        processes = {(replica, view.generation(replica)) for replica in step.members}
        if step.lineage == lineage:
            found += sum(1 + costs.hides_copy(run.job, view, r) for r, _ in processes - known)
        known, lineage = processes, step.lineage
    return found


def _usual_s(scenario: Scenario) -> float:
    twin = undisturbed_twin(scenario).model_copy(update={"pauses": []})
    unchanged = twin.model_copy(update={"job": twin.job.model_copy(update={"elastic": False})})
    return max(0.0, (_steps_s(twin) - _steps_s(unchanged)) / COMPARED_STEPS)


def _steps_s(scenario: Scenario) -> float:
    times_s = schedule(scenario, COMPARED_STEPS + 1, COMPARED_STEPS * scenario.timing.step_s)
    return times_s[COMPARED_STEPS] - times_s[0]
