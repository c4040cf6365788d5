"""Do no harm: a run is held against its twin under `observe_only`, with the same faults.

If nothing stopped a replica, the two train the same steps, with the same members, at the same
times. Otherwise the run trains no less, give or take one recovery for each incident. Training is
counted in replica-steps that no rollback has discarded.
"""

import math
from collections.abc import Iterator

from firstfault.sim import faults
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.stops import stops_its_hosts
from firstfault.sim.checker.verdicts import BLOCKS, KILLS
from firstfault.sim.rank.process import CHECKPOINT_STEPS
from firstfault.sim.virtual.run import play
from firstfault.sim.virtual.world import World

SAME_TIME_S = 0.05  # the twin draws other network delays, of a few milliseconds each
# What going on without a replica, and taking it back, may cost the whole job: the step in hand,
# the replica's catching up and the step of its admission, and the decisions between them.
REGROUP_STEPS, REGROUP_S = 3, 3.0


def harm_done(run: Run) -> Iterator[str]:
    policy = run.scenario.policy.model_copy(update={"observe_only": True})
    scenario = run.scenario.model_copy(update={"policy": policy, "duration_s": run.end_s})
    twin = Run(scenario, play(scenario, over=_is_dead).observer.history)
    incidents = sum(stops_its_hosts(run, hit) for hit in run.faults.values())
    incidents += sum(paused.pause.replica is not None for paused in run.pauses)
    if not incidents:
        yield from _differences(run, twin)
        return
    ours, theirs = _trained(run, run.end_s), _trained(twin, run.end_s)
    if ours < theirs - (allowed := _recoveries(run, incidents)):
        yield (
            f"the job trained {ours} replica-steps, and {theirs} under observe_only; "
            f"its recoveries account for only {allowed}"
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


def _trained(run: Run, by_s: float) -> int:
    steps = [step for step in run.steps if step.at_s <= by_s]
    kept = {step.step: len(step.members) for step in steps if step.step <= steps[-1].step}
    return sum(kept.values())


def _recoveries(run: Run, incidents: int) -> int:
    """The replica-steps that they may cost. A plan beyond one for each incident earns nothing."""
    timing, replicas = run.job.timing, run.job.dp
    allowed = incidents * replicas * (REGROUP_STEPS + REGROUP_S / timing.step_s)
    resync_steps = timing.resync_s / timing.step_s
    for _, plan in [each for each in run.plans if each[1].trigger != "refill"][:incidents]:
        allowed += len(plan.replicas) * resync_steps
        if plan.scope == "full":
            pauses_s = sum(
                pause.for_s * math.ceil(CHECKPOINT_STEPS / pause.every_steps)
                for pause in run.scenario.pauses
            )
            allowed += replicas * (CHECKPOINT_STEPS + pauses_s / timing.step_s)
    return math.ceil(allowed)


def _is_dead(world: World) -> bool:
    """Left alone, a job never gets past a killed rank or a fault that does not end."""
    for name, fired in world.injector.fired.items():
        fault = world.scenario.fault(name)
        lasting = isinstance(fault, KILLS) or (fault.for_s is None and fault.until is None)
        stops = isinstance(fault, KILLS | BLOCKS | faults.CommonCause)
        if stops and lasting and not set(fired.targets).isdisjoint(world.job.hosts):
            return True
    return False
