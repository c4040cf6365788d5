"""outcome.json: what the harness observed, on its own clock, and what it found wrong."""

import math
import shutil
from pathlib import Path

import msgspec
from msgspec import Struct

from firstfault.attribution import bundle
from firstfault.attribution.verdict import to_json
from firstfault.job.hostlist import natural
from firstfault.sim import history as seen
from firstfault.sim.checker import state, stops, verdicts, violations
from firstfault.sim.checker.numbers import wrong_steps
from firstfault.sim.checker.run import Judgement, Run, Step, count
from firstfault.sim.checker.unchecked import unchecked
from firstfault.sim.goodput import Goodput
from firstfault.sim.lost_time import Lag
from firstfault.sim.scenario import Scenario

FORMAT = 2
FILE_NAME = "outcome.json"
BUNDLES = "bundles"


class FaultSeen(Struct):
    id: str
    hosts: list[str]
    at_s: float


class VerdictSeen(Struct):
    epoch: int
    at_s: float
    outcome: str
    hosts: list[str]
    bundle: str
    cites: list[str]
    explains: dict[str, list[str]]
    ranks: list[int]
    after_s: float | None  # since the earliest fault that it answers
    # These two run from that fault to the step after the rejoin, so incidents that overlap share.
    lost_s: float | None
    replica_steps_dropped: int | None = None
    claim: str | None = None
    switches: list[str] = []
    closed: str | None = None  # how
    fault_at_s: float | None = None  # when one of its hosts was first shown to be broken


class PlanSeen(Struct):
    epoch: int
    at_s: float
    scope: str
    replicas: list[int]
    reason: str
    escalation: str | None
    moved: int  # places that got a new host
    rejoined_at_s: float | None  # when its replicas next committed a step


class Events(Struct):
    offered: int
    acknowledged: int
    lost: int


class Final(Struct):
    replicas: int
    hosts: list[str]
    state_ok: bool
    aside: list[str] = []  # out of service, until an operator acts


class Cost(Struct):
    """For the whole run. Dropping a replica can save time, so read the figures together."""

    lost_s: float | None  # see firstfault.sim.lost_time
    replica_steps_dropped: int
    needless_sit_outs: int  # of replicas that had not stopped
    innocent_hosts: list[str]  # that a verdict blamed
    normal_step_s: float  # the mean, with no fault
    overhead_s: float  # the part of that which was measured on this run's undisturbed steps
    wrong_steps: int = 0  # in the final state, that hold a wrong number
    goodput: float | None = None  # see firstfault.sim.goodput, for these three
    overhead: float = 0.0
    step_parts_s: dict[str, float] = {}  # of the mean step with no fault

    def summary(self) -> str:
        lost = "no step" if self.lost_s is None else f"survivors lost {self.lost_s:z.3f} s in all"
        return (
            f"{lost}, with {self.replica_steps_dropped:,} replica-steps dropped, "
            f"{self.needless_sit_outs:,} needless sit-outs and "
            f"{len(self.innocent_hosts):,} innocent hosts blamed"
        )


class Outcome(Struct, kw_only=True):
    format: int = FORMAT
    name: str
    seed: int
    mode: str
    rank_processes: int
    packing: str
    faults: list[FaultSeen]
    verdicts: list[VerdictSeen]
    plans: list[PlanSeen]
    restarts: dict[int, int]
    steps_at_s: list[float]
    step_members: list[int] = []  # like `cost`, absent from the files of 0.1.0
    step_batches: list[int] = []
    cost: Cost | None = None
    events: Events
    final: Final
    violations: list[str]
    unchecked: list[str] = []  # the checks that were off, each with its reason

    def headline(self) -> str:
        """Whether the run passed, with its worst times."""
        parts = ["no verdict"] if not self.verdicts else []
        if after := [seen.after_s for seen in self.verdicts if seen.after_s is not None]:
            parts.append(f"verdict {max(after):.3f} s after the fault")
        if self.cost:
            parts.append(self.cost.summary())
        if back := [p.rejoined_at_s - p.at_s for p in self.plans if p.rejoined_at_s is not None]:
            parts.append(f"rejoined {max(back):.1f} s after the plan")
        parts.append(f"{len(self.steps_at_s):,} steps")
        parts.append(f"{self.events.acknowledged:,} events acknowledged, {self.events.lost:,} lost")
        return f"{'FAILED' if self.violations else 'ok'}: {'; '.join(parts)}"


def conclude(scenario: Scenario, history: seen.History) -> Outcome:
    run = Run(scenario, history)
    lag = Lag(run)
    ends = history.of(seen.Finished)
    fired = sorted(run.faults.values(), key=lambda hit: hit.at_s)
    mode = ends[0].mode if ends else "processes"
    return Outcome(
        name=scenario.name,
        seed=scenario.seed,
        mode=mode,
        rank_processes=sum(end.rank_processes for end in ends),
        packing=next((end.packing for end in ends if end.packing), ""),
        faults=[FaultSeen(hit.fault.id, list(hit.targets), _round(hit.at_s)) for hit in fired],
        verdicts=[_verdict(run, lag, judged) for judged in run.judgements],
        plans=_plans(run),
        restarts=run.restarts,
        steps_at_s=[_round(step.at_s) for step in run.steps],
        step_members=[run.strength(step.members, step) for step in run.steps],
        step_batches=[run.batches_in(step) for step in run.steps],
        cost=_cost(run, lag),
        events=Events(run.offered, run.acknowledged_events, count(run.lost)),
        final=Final(
            run.strength(run.final_replicas),
            sorted(set(run.holders.values()), key=natural),
            bool(run.steps) and not any(state.states_match_recomputation(run)),
            sorted((host for host, why in run.state.aside.items() if not why.returns), key=natural),
        ),
        violations=violations(run),
        unchecked=list(unchecked(run)),
    )


def write(scenario: Scenario, history: seen.History, folder: Path) -> Outcome:
    """Checks the history, and saves it with outcome.json and each verdict's evidence."""
    folder.mkdir(parents=True, exist_ok=True)
    history.save(folder / seen.FILE_NAME)
    shutil.rmtree(folder / BUNDLES, ignore_errors=True)  # an earlier run's
    for judged in Run(scenario, history).judgements:
        evidence = folder / BUNDLES / str(judged.number)
        evidence.mkdir(parents=True)
        (evidence / bundle.FILE_NAME).write_bytes(judged.packed)
        (evidence / "verdict.json").write_bytes(to_json(judged.verdict))
    outcome = conclude(scenario, history)
    (folder / FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(outcome)) + b"\n")
    return outcome


def _verdict(run: Run, lag: Lag, judged: Judgement) -> VerdictSeen:
    verdict = judged.verdict
    real = verdicts.causes(run, judged.at_s)
    brief = (hit for hit in run.faults.values() if hit.at_s <= judged.at_s < hit.until_s)
    stopping = (hit for hit in brief if stops.stops_its_hosts(run, hit))  # it may yet ride it out
    latest = {host: hit for hit in (*stopping, *real) for host in hit.targets}
    answered = [latest[host] for host in verdict.hosts if host in latest] or real[-1:]
    began_s = min((hit.at_s for hit in answered), default=None)
    steps = [] if began_s is None else _incident_steps(run, lag, judged, began_s)
    closing = run.state.incidents[judged.number - 1].closing
    broken_s = (at_s for at_s, host in verdicts.convictions(run) if host in verdict.hosts)
    return VerdictSeen(
        epoch=judged.epoch,
        at_s=_round(judged.at_s),
        outcome=verdict.outcome,
        hosts=list(verdict.hosts),
        bundle=f"{BUNDLES}/{judged.number}",
        cites=verdicts.cites(run, judged),
        explains=verdicts.explains(run, judged),
        ranks=list(verdict.ranks),
        after_s=None if began_s is None else _round(judged.at_s - began_s),
        lost_s=_round(lag.growth_s(steps)) if steps else None,
        replica_steps_dropped=run.dropped(steps[1:]) if steps else None,
        claim=verdict.claim,
        switches=list(verdict.switches),
        closed=closing.how if closing else None,
        fault_at_s=next((_round(at_s) for at_s in broken_s if at_s >= judged.at_s), None),
    )


def _incident_steps(run: Run, lag: Lag, judged: Judgement, began_s: float) -> list[Step]:
    """From the last step before the fault to the first after the rejoin; none if none followed."""
    planned = ((made, plan) for made, plan in run.plans if judged.number in plan.incidents)
    made, plan = next(planned, (None, None))
    if made and plan:
        away = set() if plan.scope == "full" else set(plan.replicas)
        back = (s for s in run.steps if s.view > made.before.number and away.issubset(s.members))
    else:
        away = verdicts.served(run, judged.before, judged.verdict.hosts)
        back = (s for s in run.steps if s.at_s > judged.at_s and away.issubset(s.members))
    steps = lag.steps_across(began_s, next((step.at_s for step in back), math.inf))
    return steps if steps and steps[-1].at_s > judged.at_s else []


def _cost(run: Run, lag: Lag) -> Cost:
    wrong = (named for judged in run.judgements for named in verdicts.wrongly_named(run, judged))
    total_s, goodput = lag.total_s(), Goodput(run, lag)
    share = goodput.share()
    return Cost(
        lost_s=None if total_s is None else _round(total_s),
        replica_steps_dropped=run.dropped(run.steps),
        needless_sit_outs=len(stops.needless_sit_outs(run)),
        innocent_hosts=sorted({host for _, hosts in wrong for host in hosts}, key=natural),
        normal_step_s=_round(lag.normal_step_s),
        overhead_s=_round(lag.overhead_s),
        wrong_steps=wrong_steps(run),
        goodput=None if share is None else _round(share),
        overhead=_round(goodput.step.overhead),
        step_parts_s={k.removesuffix("_s"): _round(s) for k, s in goodput.step._asdict().items()},
    )


def _plans(run: Run) -> list[PlanSeen]:
    first_step_s: dict[int, float] = {}  # by generation
    for applied in run.history.of(seen.Applied):
        for generation in set(applied.generations):
            first_step_s.setdefault(generation, _round(applied.at_s - run.zero_s))
    return [
        PlanSeen(
            epoch=plan.epoch,
            at_s=_round(made.at_s),
            scope=plan.scope,
            replicas=list(plan.replicas),
            reason=plan.reason,
            escalation=plan.escalation,
            moved=sum(map(bool, plan.moves.values())),
            rejoined_at_s=first_step_s.get(plan.epoch),
        )
        for made, plan in run.plans
    ]


def _round(seconds: float) -> float:
    return round(seconds, 6)
