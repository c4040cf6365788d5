"""The main job, measured: a long run of faults, one after another, each checked and timed.

Times are the harness's own, from outside. Only the split of a recovery into stages is what the
coordinators say of themselves.
"""

import random
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, Literal

from firstfault.config.loading import validate
from firstfault.job.topology import Topology
from firstfault.sim.history import History, Stages
from firstfault.sim.outcome import Outcome, VerdictSeen
from firstfault.sim.scenario import Scenario

Loss = Literal["none", "kill", "freeze"]
KINDS = ("gpu_fatal", "rank_crash", "gpu_hang", "host_crash", "host_freeze", "nic_down")
STAGES = ("notice", "acknowledge", "decide", "commit", "deliver", "regroup")
CALM_STEPS = 3  # between one recovery and the next fault
COORDINATOR_OUT_S = 5.0
LOST_TIME = "lost time"
REAL_TIMING = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 15.0}

SIZES: dict[str, dict[str, Any]] = {
    "small": {"job": {"tp": 4, "pp": 2, "dp": 8}, "storm": {"events": 10_000}},
    "medium": {"job": {"tp": 8, "pp": 4, "dp": 32}, "storm": {"events": 100_000}},
    "full": {
        "job": {"tp": 8, "pp": 16, "dp": 192},
        "timing": REAL_TIMING,
        "storm": {"events": 2_400_000, "loud_hosts": 8},
    },
    "huge": {
        "job": {"tp": 8, "pp": 16, "dp": 1024},
        "timing": REAL_TIMING,
        "storm": {"events": 12_800_000, "loud_hosts": 43},
    },
}


def sized(size: str) -> dict[str, Any]:
    tables = SIZES[size]
    return tables | {"job": tables["job"] | {"coordinators": 5}, "clock": {"skew_ms": 50.0}}


def with_faults(
    base: dict[str, Any], kinds: Sequence[str], each: int, lose: Loss, seed: int
) -> dict[str, Any]:
    """A scenario with `base`'s job, in which each fault hits a random host at a random phase."""
    tables = {key: table for key, table in base.items() if key not in ("fault", "expect")}
    scenario = validate(tables, Scenario)
    job, timing, draw = scenario.spec(), scenario.timing.spec(), random.Random(seed)
    order = [kind for kind in kinds for _ in range(each)]
    draw.shuffle(order)
    places = [*draw.sample(range(len(job.hosts)), min(len(order), len(job.hosts) // 2 + 1))]
    faults: list[dict[str, Any]] = []
    at_s = CALM_STEPS * timing.step_s
    for number, kind in enumerate(order):
        at_s += draw.uniform(0, timing.step_s)
        name, host = f"{kind}.{number}", job.hosts[places[number % len(places)]]
        target = [f"holder:{host}"]
        faults.append({"id": name, "kind": kind, "target": target, "at_s": at_s, "storm": True})
        if lose != "none":
            faults.append(_coordinator_loss(name, lose, len(scenario.coordinators)))
        waits_s = 0.0 if kind in ("gpu_fatal", "rank_crash") else timing.stall_limit_s
        out_s = 0.0 if lose == "none" else COORDINATOR_OUT_S
        at_s += waits_s + max(timing.resync_s, out_s) + 2 + (CALM_STEPS + 2) * timing.step_s
    # Each fault takes one host out for good, and a swap borrows a replica's worth.
    spares = len(order) + 2 * len(Topology(job).places_of(0))
    return tables | {
        "name": "bench",
        "seed": seed,
        "duration_s": at_s,
        "job": tables.get("job", {}) | {"spares": spares},
        "fault": faults,
        "expect": {"plans": [len(order)] * 2, "full_restarts": [0, 0], "final_replicas": job.dp},
    }


def _coordinator_loss(of: str, lose: Loss, coordinators: int) -> dict[str, Any]:
    """The largest minority, the proposer among them, at the moment of the fault."""
    return {
        "id": f"{of}.{lose}",
        "kind": "coord_crash" if lose == "kill" else "coord_stall",
        "target": ["leader", *["follower"] * (coordinators // 2 - 1)],
        "on": "injected",
        "of": of,
        "for_s": COORDINATOR_OUT_S,
    }


def samples(
    scenario: Scenario, history: History, outcome: Outcome
) -> dict[str, dict[str, list[float]]]:
    """Fault kind -> what was measured -> one value in seconds for each incident."""
    stages = {each.incident: each.spent_s for each in history.of(Stages)}
    measured: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for number, verdict in enumerate(outcome.verdicts, 1):
        if (kind := _kind(scenario, outcome, verdict)) is None or verdict.after_s is None:
            continue
        row = measured[kind]
        row["verdict"].append(verdict.after_s)
        for stage in STAGES:
            if stage in stages.get(number, {}):
                row[f"  {stage}"].append(stages[number][stage])
        if verdict.lost_s is not None:
            row[LOST_TIME].append(verdict.lost_s)
    return measured


def dropped(scenario: Scenario, outcome: Outcome, kind: str) -> int:
    """The replica-steps that the incidents of this kind cost."""
    alike = (each for each in outcome.verdicts if _kind(scenario, outcome, each) == kind)
    return sum(verdict.replica_steps_dropped or 0 for verdict in alike)


def _kind(scenario: Scenario, outcome: Outcome, verdict: VerdictSeen) -> str | None:
    answered = [
        fault
        for fault in outcome.faults
        if fault.at_s <= verdict.at_s and not set(fault.hosts).isdisjoint(verdict.hosts)
    ]
    return scenario.fault(answered[-1].id).kind if answered else None
