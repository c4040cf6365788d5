"""Lost time: how much later the job reaches a step than it would have with no fault.

The run is compared, step for step, with its *undisturbed twin*: the same scenario in virtual time,
with no fault and with sitting out off. Uneven passes and shared pauses fall on the same steps in
both, so they cancel. A step's *lag* is how much later the run commits it than the twin does, and
the time lost over a period is the growth of the lag. A rollback repeats step numbers, so redone
work shows as lag too.

The twin of a small virtual run is exact. Real processes add an overhead to each step, and a large
job's twin has only its first replicas. In those two cases each of the twin's steps is lengthened
by the usual amount by which the run's own undisturbed steps exceed it. The options are compared
in journal/lost-time-and-harm.md.
"""

from bisect import bisect_left, bisect_right
from itertools import pairwise
from statistics import fmean, median

from firstfault.config.loading import validate
from firstfault.sim.checker.run import Run, Step
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play

MAX_TWIN_RANKS = 256  # two replicas of the 24,576-rank job; such a twin takes seconds
QUICK_SHARE = 0.1  # of a run's steps; fewer may only be catching up with a step that was late


class Lag:
    """How far a run is behind its undisturbed twin, at each of its steps."""

    def __init__(self, run: Run) -> None:
        self._run = run
        twin = undisturbed_twin(run.scenario)
        highest = max((step.step for step in run.steps), default=0)
        self._twin_s = schedule(twin, highest + 1, run.end_s)
        self.overhead_s = self._overhead_s(whole=twin.job.dp == run.job.seats)
        self.normal_step_s = (self._due_s(highest + 1) - self._due_s(1)) / max(highest, 1)
        self._times_s = [step.at_s for step in run.steps]

    def total_s(self) -> float | None:
        """For the whole run. A job that stands still at the end is losing time too."""
        if not self._run.steps:
            return None
        last = self._run.steps[-1]
        return max(self._of(last), self._run.end_s - self._due_s(last.step + 1))

    def steps_across(self, from_s: float, to_s: float) -> list[Step]:
        """From the last step before this period to the first after it, or to the run's last."""
        first = max(0, bisect_left(self._times_s, from_s) - 1)
        return self._run.steps[first : bisect_right(self._times_s, to_s) + 1]

    def growth_s(self, steps: list[Step]) -> float:
        return self._of(steps[-1]) - self._of(steps[0])

    def _of(self, step: Step) -> float:
        return step.at_s - self._due_s(step.step)

    def _due_s(self, step: int) -> float:
        return self._twin_s[step - 1] + (step - 1) * self.overhead_s

    def _overhead_s(self, whole: bool) -> float:
        """`whole` says that the twin has every replica of the job."""
        steps = [pair for pair in pairwise(self._run.steps) if pair[1].step > pair[0].step]
        beyond_s = [self._beyond_s(*pair) for pair in steps if _undisturbed(self._run, *pair)]
        if not beyond_s or (whole and self._run.virtual):
            return 0.0
        timing = self._run.scenario.timing
        if timing.uneven or timing.trace:
            # The missing replicas lengthen only some steps, and it is the mean that adds up.
            return median(beyond_s) if whole else fmean(beyond_s)
        # With even passes, load and faults can only lengthen a step. So the overhead is no more
        # than the quick steps show, be they disturbed or not, or a loaded run could read as a gain.
        every_s = sorted(self._beyond_s(*pair) for pair in steps)
        return min(median(beyond_s), max(0.0, every_s[int(QUICK_SHARE * len(every_s))]))

    def _beyond_s(self, before: Step, after: Step) -> float:
        twin_s = self._twin_s[after.step - 1] - self._twin_s[before.step - 1]
        return after.at_s - before.at_s - twin_s


def undisturbed_twin(scenario: Scenario) -> Scenario:
    """One replica's own pause counts as a fault, so the twin has none."""
    job = scenario.job
    # Ties between replicas decide only what restarts, and would not fit a smaller job.
    shape = job.model_dump(exclude={"hosts", "spare_arrivals", "ep", "shard", "groups"})
    replicas = min(job.dp, max(2, MAX_TWIN_RANKS * job.dp // job.ranks))
    standby = job.standby if replicas == job.dp else 0
    shape |= {"dp": replicas, "min_replicas": 1, "coordinators": 1, "standby": standby}
    shape["spares"] = job.standby_hosts if standby else 0
    hands_off = {"sit_out": False, "observe_only": True}
    tables = {"seed": scenario.seed, "job": shape, "policy": hands_off}
    shared = [pause for pause in scenario.pauses if pause.replica is None]
    same: dict[str, object] = {
        "timing": scenario.timing,
        "network": scenario.network,
        "pauses": shared,
    }
    same["recording"] = scenario.recording  # or the copy would keep its cached lack of a trace
    return validate(tables, Scenario).model_copy(update=same)


def schedule(twin: Scenario, steps: int, run_s: float) -> list[float]:
    """When the twin commits each step, from the first. Past its end, steps take `step_s`."""
    # The twin can be the slower of the two, since it waits for replicas that the run dropped.
    twin = twin.model_copy(update={"duration_s": 2 * (run_s + twin.timing.collective_timeout_s)})
    world = play(twin, over=lambda world: world.observer.step >= steps)
    times_s = [step.at_s for step in Run(twin, world.observer.history).steps] or [0.0]
    missing = range(1, steps - len(times_s) + 1)
    return times_s + [times_s[-1] + more * twin.timing.step_s for more in missing]


def _undisturbed(run: Run, before: Step, after: Step) -> bool:
    """Whether every replica trained in one view, on hosts that no fault was acting on."""
    view = run.views.get(after.view)
    if view is None or before.view != after.view or len(after.members) < run.job.dp:
        return False
    acting = (
        hit for hit in run.faults.values() if hit.at_s <= after.at_s and before.at_s <= hit.until_s
    )
    struck = {host for hit in acting for host in hit.targets}
    return not struck or struck.isdisjoint(run.places(view))
