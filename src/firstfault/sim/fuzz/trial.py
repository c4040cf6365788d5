"""Runs one drawn scenario, scores it, and makes a failing one smaller."""

import math
from collections.abc import Callable, Iterator

from msgspec import Struct

from firstfault.config.loading import validate
from firstfault.recovery.evictions import waiting_hosts
from firstfault.sim import faults
from firstfault.sim.checker import violations
from firstfault.sim.checker.deadline import delays_s, late_verdicts
from firstfault.sim.checker.expectations import expectations_hold
from firstfault.sim.checker.liveness import IDLE_STEPS
from firstfault.sim.checker.origins import late_origins
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.verdicts import BLOCKS, KILLS, causes, convictions
from firstfault.sim.fuzz import baselines, modes
from firstfault.sim.fuzz.harm import harm_done
from firstfault.sim.fuzz.pace import Tables
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play
from firstfault.sim.virtual.world import VirtualWorld

HINDSIGHT_S = 1.0  # the baselines also get the errors of this long after the verdict


class TrialResult(Struct, frozen=True):
    seed: int
    label: str
    violations: list[str]
    incidents: int  # that have an exact answer
    exact: int  # those that got it
    diagnosed: int  # those, and the ambiguous ones whose diagnosis convicted just the faulty hosts
    baselines: tuple[bool, ...]  # whether each named a faulty host; () if there is none to name
    verdict_s: float | None  # from the first lasting fault to the first verdict
    slowest_s: float  # the longest that a stop went without its verdict, on the deadline's clock
    late: int  # faults whose verdict missed its deadline
    faults: int  # that fired
    simulated_s: float

    def failed(self, check: str) -> bool:
        return any(violation.startswith(f"{check}:") for violation in self.violations)


def trial(mode: str, seed: int) -> TrialResult:
    case = modes.draw(mode, seed)
    return score(mode, case.label, case.tables)


def score(mode: str, label: str, tables: Tables) -> TrialResult:
    scenario = validate(tables, Scenario, tables["name"])
    world = play(scenario, over=_ENDINGS.get(mode))
    run = Run(scenario, world.observer.history)
    # Triggers are drawn blind, so one that never fires says nothing about the system.
    # Nor does a quiet run, where a host that floods may also be cut off for good.
    found = [text for text in violations(run) if not text.startswith(("triggers:", "traffic:"))]
    if mode != "brief" and not _training(world):
        found.append("liveness: the job is not training at the end")
    # The one's twin would take minutes more, and the other's would refuse what an operator asked.
    is_asked = any(isinstance(each, faults.Resize | faults.Rollback) for each in scenario.faults)
    if mode != "brief" and not (is_asked and (run.view.size or run.view.rollback)):
        found += [f"harm: {text}" for text in harm_done(run)]
    if run.state.is_resizing:
        found.append(f"liveness: the job is still to get {run.state.wanted_size} replicas")
    if staying := waiting_hosts(run.state) if mode == "planned" else ():
        found.append(f"liveness: {staying} still run ranks at the end")
    if mode in ("standby", "planned") and len(run.final_replicas) < run.state.sized.dp:
        found.append(f"liveness: only {len(run.final_replicas)} replicas and standbys at the end")
    found += [f"origin: {text}" for text in late_origins(run)]
    real = causes(run, math.inf)
    began_s = real[0].at_s if real else 0.0
    verdict_s = next((each.at_s for each in run.judgements if each.at_s >= began_s), None)
    late = list(late_verdicts(run))
    drawn = (hit for hit in real if isinstance(hit.fault, KILLS | BLOCKS))
    faulty = {host for hit in drawn for host in hit.targets}
    guesses: tuple[str, ...] = ()
    if faulty and scenario.expect.incidents:
        end_s = math.inf if verdict_s is None else run.zero_s + verdict_s + HINDSIGHT_S
        guesses = baselines.guesses(world.trace, run.zero_s + began_s, end_s)
    exact, convicted = list(_exact(run)), {host for _, host in convictions(run)}
    named = {
        h for j in run.judgements if j.verdict.outcome == "attributed" for h in j.verdict.hosts
    }
    return TrialResult(
        seed=scenario.seed,
        label=label,
        violations=found,
        incidents=len(scenario.expect.incidents),
        exact=sum(exact),
        diagnosed=len(exact) if faulty and faulty == named | convicted else sum(exact),
        baselines=tuple(guess in faulty for guess in guesses),
        verdict_s=verdict_s - began_s if real and verdict_s is not None else None,
        slowest_s=max((took_s for _, took_s in delays_s(run)), default=0.0),
        late=len(late),
        faults=len(run.faults),
        simulated_s=world.scheduler.now_s - run.zero_s,
    )


def shrink(mode: str, result: TrialResult) -> tuple[Tables, TrialResult]:
    """Drops whatever the failure does not need: the same check must still fail first."""
    tables, check = modes.draw(mode, result.seed).tables, result.violations[0].partition(":")[0]
    shrunk = mode != "brief"  # each try would take minutes
    while shrunk:
        shrunk = False
        for smaller in _smaller(tables):
            again = score(mode, result.label, smaller)
            if again.violations and again.violations[0].startswith(f"{check}:"):
                tables, result, shrunk = smaller, again, True
                break
    return tables, result


def _smaller(tables: Tables) -> Iterator[Tables]:
    faults = tables["fault"]
    needed = {name for each in tables["expect"].get("incident", ()) for name in each["faults"]}
    needed.update(fault.get("of") for fault in faults)
    for fault in reversed(faults):
        if fault["id"] not in needed:
            yield tables | {"fault": [other for other in faults if other is not fault]}
    for key in ("pause", "network", "clock"):
        if tables.get(key):
            yield _without(tables, key)
    for key in ("uneven", "pass_s"):
        if key in tables["timing"]:
            yield tables | {"timing": _without(tables["timing"], key)}


def _without(table: Tables, key: str) -> Tables:
    return {name: value for name, value in table.items() if name != key}


def _exact(run: Run) -> Iterator[bool]:
    expect = run.scenario.expect
    for incident in expect.incidents:
        alone = type(expect)(incident=[incident])
        scenario = run.scenario.model_copy(update={"expect": alone})
        yield not any(expectations_hold(Run(scenario, run.history)))


def _training(world: VirtualWorld) -> bool:
    idle_s = world.scheduler.now_s - world.observer.stepped_s
    pauses_s = sum(pause.for_s for pause in world.scenario.pauses)
    return idle_s < IDLE_STEPS * world.scenario.timing.step_s + pauses_s


def _settled(world: VirtualWorld) -> bool:
    """No fault is to come, and the whole job has trained for longer than any could hide."""
    timing, state, observer = world.job.timing, world.state, world.observer
    fired = world.injector.fired.items()
    if (
        world.injector.wake_at < math.inf
        or world.scheduler.now_s <= world.last_act_s
        or state.replicas.unproven
        or state.held()
        or _is_diagnosing(world)
    ):
        return False
    if any(world.scenario.fault(name).until and not hit.ended_s for name, hit in fired):
        return False
    if observer.members < len(state.view.members(state.job)):
        return False  # a replica that has joined contributes only from its next step
    calm_s = timing.stall_limit_s + world.scenario.timing.step_s
    return observer.disturbed_s < observer.resumed_s < observer.stepped_s - calm_s


def _has_done_its_work(world: VirtualWorld) -> bool:
    return _settled(world) and not (waiting_hosts(world.state) or world.state.is_resizing)


def _is_diagnosing(world: VirtualWorld) -> bool:
    """Whether a diagnosis is open, or a suspect that is up is still without one."""
    state = world.state
    suspects = (host for host, why in state.aside.items() if why.standing == "suspect")
    return bool(state.hosts.diagnoses.open) or any(map(world.physics.kernel_runs, suspects))


def _judged(world: VirtualWorld) -> bool:
    fired, now_s = world.injector.fired, world.scheduler.now_s
    names = [name for each in world.scenario.expect.incidents for name in each.faults]
    answered = all(name in fired and fired[name].incident for name in names)
    return answered and now_s > world.observer.ruled_s + HINDSIGHT_S


_ENDINGS: dict[str, Callable[[VirtualWorld], bool]] = {
    "attribution": _settled,
    "everything": _settled,
    "hidden": _settled,
    "standby": _settled,
    "planned": _has_done_its_work,
    "storage": _settled,
    "brief": _judged,
}
