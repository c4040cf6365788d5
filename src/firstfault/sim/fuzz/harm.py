"""Do no harm: a run is held against its twin under `observe_only`, with the same faults.

If nothing stopped a replica, the two train the same steps, with the same members, at the same
times. Otherwise two things must hold, each give or take one recovery for each plan.

- The job reaches every step no later than its twin does. A sit-out earns no recovery. All that it
  may add is one forming of a group, for a stop that ends just after the drop, and the wait for the
  weights as the replica returns (journal/when-to-drop.md). Time in which a fault holds the twin up,
  once it has reached the step, is no lead of the twin's.
  Under a global batch, the work that the others take over is excused too.
- It trains no fewer replica-steps, less those that a stopped replica itself misses.
"""

import math
from collections.abc import Iterator
from itertools import pairwise
from statistics import median

from firstfault import records
from firstfault.sim import faults
from firstfault.sim.checker.laggards import laggards
from firstfault.sim.checker.run import Decision, Run, Step
from firstfault.sim.checker.stops import stopped_until_s, stops_its_hosts
from firstfault.sim.checker.verdicts import HEALTHY_SLOWDOWN, ORDER_S, blocked_starts
from firstfault.sim.fuzz.twin import held_up_s, twin_of
from firstfault.sim.history import Extra
from firstfault.sim.rank.process import CHECKPOINT_STEPS
from firstfault.sim.rank.workload import Workload

SAME_TIME_S = 0.05  # the twin draws other network delays, of a few milliseconds each
DRIFT_SHARE = 0.002  # of the time so far, since those add up
# A recovery's part in the whole job's time: the step in hand, the step of the admission, and the
# decisions between them.
RECOVERY_STEPS, RECOVERY_S = 2, 3.0
# A replica that is back ends the step that it was in, and waits for a boundary.
RETURN_STEPS = 2


def harm_done(run: Run) -> Iterator[str]:
    twin = twin_of(run)
    incidents = sum(len(hit.targets) for hit in run.faults.values() if stops_its_hosts(run, hit))
    incidents += sum(paused.pause.replica is not None for paused in run.pauses)
    incidents += sum(map(len, laggards(run, run.end_s).values()))
    planned = (hit for hit in run.faults.values() if isinstance(hit.fault, faults.Maintenance))
    incidents += sum(len(hit.targets) for hit in planned)  # which the twin refuses to do
    if not incidents:
        yield from _differences(run, twin)
        return
    # A plan or a sit-out beyond one for each incident earns nothing.
    plans = [made for made, plan in run.plans if plan.trigger != "refill"]
    sit_outs = [made for made in run.decisions if isinstance(made.record, records.SitOut)]
    earned = plans[:incidents] + sit_outs[:incidents]
    yield from _delays(run, twin, earned)
    ours, theirs = (
        sum(len(step.members) for step in _kept(each, run.end_s)) for each in (run, twin)
    )
    if ours < theirs - (allowed := _excused_steps(run, earned, _step_s(twin))):
        yield (
            f"the job trained {ours} replica-steps, and {theirs} under observe_only; "
            f"its stops and recoveries account for only {allowed}"
        )


def _differences(run: Run, twin: Run) -> Iterator[str]:
    ours = {(step.lineage, step.step): step for step in run.steps}
    for theirs in twin.steps:
        if theirs.at_s > run.end_s - SAME_TIME_S:
            return
        step = ours.get((theirs.lineage, theirs.step))
        if not step or step.members != theirs.members or step.at_s > theirs.at_s + SAME_TIME_S:
            yield f"nothing stopped, yet step {theirs.step} is not as it is under observe_only"
            return


def _kept(run: Run, by_s: float) -> list[Step]:
    """The steps that no rollback has discarded."""
    steps = [step for step in run.steps if step.at_s <= by_s]
    return list({step.step: step for step in steps if step.step <= steps[-1].step}.values())


def _delays(run: Run, twin: Run, earned: list[Decision]) -> Iterator[str]:
    reached_s = {step.step: step.at_s for step in reversed(run.steps)}  # for the first time
    for theirs in _kept(twin, run.end_s):
        at_s = reached_s.get(theirs.step, run.end_s)
        allowed_s = SAME_TIME_S + DRIFT_SHARE * abs(at_s) + _excused_s(run, earned, at_s)
        allowed_s += held_up_s(twin, theirs.at_s, at_s)
        if at_s > theirs.at_s + allowed_s:
            yield (
                f"step {theirs.step} came {at_s - theirs.at_s:.1f} s later than under "
                f"observe_only; its recoveries account for only {allowed_s:.1f} s"
            )
            return


def _excused_s(run: Run, earned: list[Decision], by_s: float) -> float:
    timing, costs = run.scenario.timing, Workload(run.scenario).costs
    excused_s = _extra_work_s(run, by_s)
    for made in (each for each in earned if each.at_s <= by_s):
        if (plan := records.plan_of(made.record)) is None:
            excused_s += costs.form_s + costs.weights_s
            continue
        excused_s += RECOVERY_STEPS * timing.step_s + RECOVERY_S
        if plan.scope == "full":
            excused_s += timing.resync_s + CHECKPOINT_STEPS * timing.step_s
            # A restart takes as long as a host is kept from getting its orders.
            blocked = (hit for hit in blocked_starts(run) if 0 <= hit.at_s - made.at_s <= ORDER_S)
            excused_s += max((hit.until_s - hit.at_s for hit in blocked), default=0.0)
            for pause in run.scenario.pauses:
                excused_s += pause.for_s * math.ceil(CHECKPOINT_STEPS / pause.every_steps)
    return excused_s


def _extra_work_s(run: Run, by_s: float) -> float:
    """Under a global batch, the others train an absent replica's share, in a round of its own."""
    if not run.global_batches:
        return 0.0
    extra = {(each.lineage, each.step) for each in run.history.of(Extra)}
    timing, sizes, total_s = run.scenario.timing, [run.job.dp], 0.0
    for step in (each for each in run.steps if each.at_s <= by_s):
        view = next((made.before for made in run.decisions if made.at_s > step.at_s), run.view)
        sizes.append(min(len(step.members), run.job.dp - len(view.leaving)))  # which take no share
        is_dealt = (step.lineage, step.step) in extra
        total_s += timing.step_s * (run.job.dp / min(sizes[-2:]) - 1 + is_dealt)
    return total_s * (HEALTHY_SLOWDOWN if timing.uneven else 1)


def _step_s(twin: Run) -> float:
    """In some shapes a step is a few percent shorter than was asked for, so a wait costs more."""
    gaps_s = [later.at_s - earlier.at_s for earlier, later in pairwise(twin.steps)]
    return min(twin.scenario.timing.step_s, median(gaps_s or [math.inf]))


def _excused_steps(run: Run, earned: list[Decision], step_s: float) -> int:
    """In replica-steps."""
    timing = run.scenario.timing
    excused = run.job.dp * (_excused_s(run, earned, run.end_s) / step_s + 1)
    for made in earned:
        if isinstance(made.record, records.SitOut):
            for replica in made.record.replicas:
                until_s = stopped_until_s(run, made, replica)
                excused += RETURN_STEPS + sum(made.at_s <= s.at_s <= until_s for s in run.steps)
        elif (plan := records.plan_of(made.record)) and plan.scope == "partial":
            excused += len(plan.replicas) * (timing.resync_s / step_s + RETURN_STEPS)
            if plan.trigger == "eviction":  # an operator has taken hosts that no spare replaced
                excused += sum(_steps_parked(run, made, replica) for replica in plan.parked)
    return math.ceil(excused)


def _steps_parked(run: Run, since: Decision, replica: int) -> int:
    later = (made.at_s for made, plan in run.plans if replica in plan.replicas)
    until_s = min((at_s for at_s in later if at_s > since.at_s), default=math.inf)
    return sum(since.at_s <= step.at_s <= until_s for step in run.steps)
