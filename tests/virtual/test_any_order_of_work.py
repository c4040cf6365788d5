"""Every order of evict, release, resize, rollback and one fault, on a few hosts.

A run with 120 s steps is dear, so those take the fewest orders in which each of the five comes
straight after each other one.
"""

from itertools import pairwise, permutations, product

import pytest

from firstfault import records
from firstfault.recovery.evictions import waiting_hosts
from firstfault.recovery.replicas import State
from firstfault.sim.checker.checks import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.rank.process import CHECKPOINT_STEPS
from firstfault.sim.virtual.run import play
from tests.virtual.scenes import scene

WORK = ("evict", "release", "resize", "rollback")
JOB = {"tp": 1, "pp": 1, "dp": 3, "spares": 8, "coordinators": 1}
# Each with the hosts to evict, and the size to ask for.
SHAPES = {
    "every replica is needed": ({"standby": 1, "min_replicas": 3}, ["h0", "h1", "h2"], 4),
    "a global batch": ({"standby": 1, "min_replicas": 2, "microbatches": 2}, ["h0", "h2"], 2),
    "no standby": ({}, ["h0", "h1", "h2"], 2),
    "shared hosts": ({"ranks_per_host": 2, "standby": 2}, ["h0", "spare0"], 4),
}


def orders(*acts):
    return [each for each in permutations(acts) if each.index("evict") < each.index("release")]


def covering(every):
    chosen, seen = [], set()
    while new := set(pairwise(best := max(every, key=lambda o: len({*pairwise(o)} - seen)))) - seen:
        chosen.append(best)
        seen |= new
    return chosen


def cases():
    calm, faulty, shapes = orders(*WORK), orders(*WORK, "fault"), list(SHAPES)
    for step_s in (0.1, 10.0):
        yield from ((step_s, shape, order) for shape, order in product(shapes, calm))
        for number, order in enumerate(faulty):
            yield step_s, shapes[(number + (step_s > 1)) % len(shapes)], order
    for number, order in enumerate(covering(faulty)):
        yield 120.0, shapes[number % len(shapes)], order


def scenario_of(step_s, shape, order):
    job, hosts, size = SHAPES[shape]
    gap_s = 0.9 * step_s + 0.6
    at_s = {act: gap_s * order.index(act) for act in order}
    acts = {
        "evict": {"kind": "maintenance", "target": hosts, "for_s": at_s["release"] - at_s["evict"]},
        "resize": {"kind": "resize", "replicas": size},
        "rollback": {"kind": "rollback", "step": CHECKPOINT_STEPS},
        "fault": {"kind": "gpu_fatal", "target": ["holder:h1"]},
    }
    start = {"after_step": CHECKPOINT_STEPS + 2}
    faults = [acts[act] | start | {"delay_s": at_s[act]} for act in order if act in acts]
    timing = {"step_s": step_s, "pass_s": min(step_s, 30.0), "collective_timeout_s": 600.0}
    return scene(*faults, job=JOB | job, timing=timing, duration_s=40 * step_s + 60)


def is_done(world):
    state = world.state
    return (
        len(world.injector.fired) == len(world.scenario.faults)
        and world.injector.wake_at == float("inf")
        and world.scheduler.now_s > world.last_act_s + 1
        and not (waiting_hosts(state) or state.is_resizing or state.held() or state.view.leaving)
        and len(state.replicas.that_are(State.TRAINING)) == state.sized.dp
    )


def lost_steps(ran):
    """By the full restarts that no operator asked for, of those trained before a save was.

    The job trains on while a replica saves, and those steps are trained again.
    """
    for made, plan in ran.plans:
        if plan.scope == "full" and plan.trigger != "operator":
            earlier = (
                each
                for each in ran.decisions[: made.slot]
                if each.before.epoch == made.before.epoch
            )
            asked = next((each for each in earlier if type(each.record) is records.Rescue), made)
            steps = (each for each in ran.steps if each.lineage == made.before.lineage)
            trained = max((each.step for each in steps if each.at_s < asked.at_s), default=0)
            yield max(0, trained - (plan.restore.step if plan.restore else 0))


@pytest.mark.parametrize(
    ("step_s", "shape", "order"), [*cases()], ids=lambda x: "-".join(x) if type(x) is tuple else x
)
def test_all_work_ends_and_by_itself_loses_no_step_and_names_nobody(step_s, shape, order):
    scenario = scenario_of(step_s, shape, order)
    world = play(scenario, over=is_done)
    ran = Run(scenario, world.observer.history)
    assert is_done(world)
    assert violations(ran) == []
    assert len(ran.judgements) <= order.count("fault")
    assert "fault" in order or not any(lost_steps(ran))
