"""outcome.json: what the harness observed, on its own clock, and what it found wrong."""

import shutil
from itertools import pairwise
from pathlib import Path
from statistics import median

import msgspec
from msgspec import Struct

from firstfault.attribution import bundle
from firstfault.attribution.verdict import to_json
from firstfault.job.hostlist import natural
from firstfault.sim import history as seen
from firstfault.sim.checker import state, verdicts, violations
from firstfault.sim.checker.run import Judgement, Run, count
from firstfault.sim.scenario import Scenario

FORMAT = 1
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
    lost_s: float | None  # the longest gap between steps around it, less one normal step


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
    events: Events
    final: Final
    violations: list[str]

    def headline(self) -> str:
        """Whether the run passed, with its worst times."""
        parts = ["no verdict"] if not self.verdicts else []
        if after := [seen.after_s for seen in self.verdicts if seen.after_s is not None]:
            parts.append(f"verdict {max(after):.3f} s after the fault")
        if lost := [seen.lost_s for seen in self.verdicts if seen.lost_s is not None]:
            parts.append(f"survivors lost {max(lost):.3f} s")
        if back := [p.rejoined_at_s - p.at_s for p in self.plans if p.rejoined_at_s is not None]:
            parts.append(f"rejoined {max(back):.1f} s after the plan")
        parts.append(f"{len(self.steps_at_s):,} steps")
        parts.append(f"{self.events.acknowledged:,} events acknowledged, {self.events.lost:,} lost")
        return f"{'FAILED' if self.violations else 'ok'}: {'; '.join(parts)}"


def conclude(scenario: Scenario, history: seen.History) -> Outcome:
    run = Run(scenario, history)
    ends = history.of(seen.Finished)
    fired = sorted(run.faults.values(), key=lambda hit: hit.at_s)
    return Outcome(
        name=scenario.name,
        seed=scenario.seed,
        mode=ends[0].mode if ends else "processes",
        rank_processes=sum(end.rank_processes for end in ends),
        packing=next((end.packing for end in ends if end.packing), ""),
        faults=[FaultSeen(hit.fault.id, list(hit.targets), _round(hit.at_s)) for hit in fired],
        verdicts=[_verdict(run, judged) for judged in run.judgements],
        plans=_plans(run),
        restarts=run.restarts,
        steps_at_s=[_round(step.at_s) for step in run.steps],
        events=Events(run.offered, count(run.acknowledged), count(run.lost)),
        final=Final(
            len(run.final_replicas),
            sorted(set(run.holders.values()), key=natural),
            bool(run.steps) and not any(state.states_match_recomputation(run)),
        ),
        violations=violations(run),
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


def _verdict(run: Run, judged: Judgement) -> VerdictSeen:
    verdict = judged.verdict
    real = verdicts.causes(run, judged.at_s)
    latest = {host: hit for hit in real for host in hit.targets}
    answered = [latest[host] for host in verdict.hosts if host in latest] or real[-1:]
    began_s = min((hit.at_s for hit in answered), default=None)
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
        lost_s=None if began_s is None else lost_s(run, began_s, judged.at_s),
    )


def lost_s(run: Run, from_s: float, to_s: float) -> float | None:
    """The longest gap between step commits that touches this period, less a normal one."""
    gaps = list(pairwise(step.at_s for step in run.steps))
    # One more step, since ranks may finish the one in hand before they regroup.
    to_s += run.job.timing.step_s
    around = [end - start for start, end in gaps if end >= from_s and start <= to_s]
    if not around or gaps[-1][1] < to_s:
        return None
    quiet_until_s = min(hit.at_s for hit in run.faults.values())
    quiet = [end - start for start, end in gaps if end < quiet_until_s]
    return _round(max(0.0, max(around) - (median(quiet) if quiet else run.job.timing.step_s)))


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
