"""Goodput and overhead: a run against the same job with no fault and no checking.

Votes and checks are paid in every step. Patrols and checkpoints are too rare for a short run to
have its share of them, so each step is charged its part, at a real job's rates.
"""

from itertools import pairwise
from typing import NamedTuple

from firstfault.rank import seats
from firstfault.rank.numbers.review import PATROL_STEPS
from firstfault.sim.checker.numbers import final_steps
from firstfault.sim.checker.run import Run, Step
from firstfault.sim.lost_time import Lag, schedule, undisturbed_twin
from firstfault.sim.rank.batches import Batches
from firstfault.sim.rank.costs import (
    HELD_PASSES,
    PATROL_PASSES,
    SAVE_STEPS,
    SHARED_PORT_FACTOR,
    passes_after_a_save,
)
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import Scenario

COMPARED_STEPS = 3


class StepTime(NamedTuple):
    """The mean step of a long run with no fault, which is the sum of these."""

    plain_s: float  # an unchanged script's
    checks_s: float = 0.0
    vote_s: float = 0.0
    unexplained_s: float = 0.0  # more than in the twin: a larger tree, or the simulator's lateness
    repeats_s: float = 0.0  # of batches, in patrols and after checkpoints
    saves_s: float = 0.0

    @property
    def overhead(self) -> float:
        """Checkpoints count only against goodput."""
        return 1 - (self.plain_s + self.saves_s) / sum(self)


class Goodput:
    def __init__(self, run: Run, lag: Lag) -> None:
        self._run, self._lag, self._workload = run, lag, Workload(run.scenario)
        self._pass_s = 0.0  # of a patrol
        self.step = StepTime(lag.normal_step_s or run.scenario.timing.step_s)
        if run.job.elastic and run.steps:
            self.step = self._elastic_step()

    def share(self) -> float | None:
        """There is none until some time has passed since the first step."""
        step, kept = self.step, final_steps(self._run)
        if len(kept) < 2:
            return None
        lost_s = (self._lag.total_s() or 0.0) + self._unpaid_s(kept, since=1)
        return self._trained(kept) * step.plain_s / ((kept[-1].step - 1) * sum(step) + lost_s)

    def cost_s(self, steps: list[Step]) -> float:
        """What these steps lost after the first, in time and in batches, as the job's time."""
        short_s = (len(steps) - 1 - self._trained(steps)) * sum(self.step)
        return self._lag.growth_s(steps) + self._unpaid_s(steps, since=steps[0].step) + short_s

    def _unpaid_s(self, steps: list[Step], since: int) -> float:
        """What real joiners take beyond simulated ones, less patrols that `step` has already."""
        patrols = (steps[-1].step - 1) // PATROL_STEPS - (since - 1) // PATROL_STEPS
        paid_s = patrols * self._workload.checks_numbers * HELD_PASSES * self._pass_s
        join_s = self._workload.costs.weights_s * (SHARED_PORT_FACTOR - 1)
        return sum(map(bool, _joiners(steps))) * join_s - paid_s

    def _trained(self, steps: list[Step]) -> float:
        """The batches of those after the first, in whole steps."""
        run = self._run
        whole = run.job.seats * (run.scenario.job.microbatches or 1)
        # A real joiner first repeats a twin's batch. So does a simulated one, in these jobs.
        has_them = run.global_batches or run.job.standby or self._workload.checks_numbers
        witnesses = 0 if has_them else sum(_joiners(steps))
        return (sum(map(run.batches_in, steps[1:])) - witnesses) / whole

    def _elastic_step(self) -> StepTime:
        scenario, lag, costs = self._run.scenario, self._lag, self._workload.costs
        twin = undisturbed_twin(scenario)
        passes_s = scenario.timing.step_s - self._workload.reduce_s
        # A large job's twin has no standby to make its shares smaller.
        shorter_s = passes_s * (_longest_share(twin) - _longest_share(scenario))
        is_even = not (scenario.timing.uneven or scenario.timing.trace)
        vote_s = _vote_s(twin)
        unexplained_s = max(lag.overhead_s + shorter_s, -vote_s) if is_even else 0.0
        job, pass_s = self._run.job, passes_s * _longest_share(scenario)
        has_shadows = seats.matter(job, self._run.global_batches)
        if job.dp > 1 and not (has_shadows and job.seats <= job.standby * PATROL_STEPS):
            self._pass_s = pass_s
        repeats_s = PATROL_PASSES * self._pass_s / PATROL_STEPS
        repeats_s += passes_after_a_save(job.dp, has_shadows) * pass_s / SAVE_STEPS
        return StepTime(
            lag.normal_step_s - costs.checks_s - vote_s - unexplained_s, costs.checks_s, vote_s,
            unexplained_s, repeats_s, costs.save_s / SAVE_STEPS,
        )  # fmt: skip


def _joiners(steps: list[Step]) -> list[int]:
    """How many replicas have copied the state for each step."""
    pairs = (pair for pair in pairwise(steps) if pair[0].lineage == pair[1].lineage)
    return [len({*after.members} - {*before.members}) for before, after in pairs]


def _longest_share(scenario: Scenario) -> float:
    batches = Batches(scenario.spec(), 0, scenario.job.microbatches or 0)
    batches.open(0)
    return batches.load_of(batches.share)


def _vote_s(twin: Scenario) -> float:
    """By how much its even steps outlast an unchanged script's."""
    job = twin.job.model_copy(update={"standby": 0, "microbatches": None})
    timing = twin.timing.model_copy(update={"uneven": 0.0, "trace": None})
    elastic = twin.model_copy(
        update={"job": job, "timing": timing, "pauses": [], "recording": None}
    )
    unchanged = elastic.model_copy(update={"job": job.model_copy(update={"elastic": False})})
    return max(0.0, (_steps_s(elastic) - _steps_s(unchanged)) / COMPARED_STEPS)


def _steps_s(scenario: Scenario) -> float:
    times_s = schedule(scenario, COMPARED_STEPS + 1, COMPARED_STEPS * scenario.timing.step_s)
    return times_s[COMPARED_STEPS] - times_s[0]
