"""The main job, measured: a long run of faults, one after another, each checked and timed.

Times are the harness's own, from outside. Only the split of a recovery into stages is what the
coordinators say of themselves.

A fault is charged all the time that is lost from its step until the next fault's. So if faults come
before the last has been recovered from, each still pays for one storm and one rejoin on average.
"""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import Any, Literal, NamedTuple

from firstfault.config.loading import validate
from firstfault.job.topology import Topology
from firstfault.sim.checker.run import Run, Step
from firstfault.sim.goodput import Goodput
from firstfault.sim.history import History, Stages
from firstfault.sim.lost_time import Lag
from firstfault.sim.outcome import Outcome, VerdictSeen
from firstfault.sim.physical.injector import CALM_STEPS
from firstfault.sim.scenario import MAX_SPARES, Scenario

Loss = Literal["none", "kill", "freeze", "some"]
SOME_LOSSES: tuple[Loss, ...] = ("none", "kill", "none", "none", "freeze")  # for each kind, in turn
KINDS = ("gpu_fatal", "rank_crash", "gpu_hang", "host_crash", "host_freeze", "nic_down")
MORE_KINDS = ("switch_down", "storage_wait", "wrong_numbers", "maintenance", "slow_link")
# The rest get their plan at the stall limit.
AT_ONCE = ("gpu_fatal", "rank_crash", "wrong_numbers", "maintenance", "slow_link")
QUIET = ("maintenance", "slow_link")  # which break nothing, and so bring no storm
# No plan mends these two, so they end by themselves.
SLOW_LINK_STEPS, STORAGE_LIMITS = 2, 1.2  # the latter in stall limits
STAGES = ("notice", "acknowledge", "decide", "commit", "deliver", "regroup")
COORDINATOR_OUT_S = 5.0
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
    base: dict[str, Any], kinds: Sequence[str], each: int, lose: Loss, seed: int, every: int = 0
) -> dict[str, Any]:
    """A scenario with `base`'s job. Each kind's faults hit random hosts, spread evenly over a step.

    They come `every` so many steps, or by default each after the last one's recovery. A kind has
    `each` for each time that it is listed.
    """
    tables = {key: table for key, table in base.items() if key not in ("fault", "expect")}
    scenario = validate(tables | {"job": tables.get("job", {}) | {"spares": MAX_SPARES}}, Scenario)
    job, timing, draw = scenario.spec(), scenario.timing.spec(), random.Random(seed)
    topology = Topology(job)
    counts = Counter([*kinds] * each)
    order = [(kind, turn) for kind, count in counts.items() for turn in range(count)]
    draw.shuffle(order)
    replicas = draw.sample(range(job.dp), job.dp)
    faults: list[dict[str, Any]] = []
    step, last_step, longest = CALM_STEPS + 1, 0, 0
    for number, (kind, turn) in enumerate(order):
        place = draw.choice(topology.places_of(replicas[number % job.dp]))
        name, delay_s = f"{kind}.{number}", (turn + draw.random()) / counts[kind] * timing.step_s
        when = {"after_step": step, "delay_s": round(delay_s, 3), "storm": kind not in QUIET}
        faults.append({"id": name, "kind": kind} | _what(scenario, kind, job.hosts[place]) | when)
        loss = SOME_LOSSES[turn % len(SOME_LOSSES)] if lose == "some" else lose
        if loss != "none":
            faults.append(_coordinator_loss(name, loss, len(scenario.coordinators)))
        waits_s = 0.0 if kind in AT_ONCE else timing.stall_limit_s
        out_s = 0.0 if loss == "none" else COORDINATOR_OUT_S
        steps = math.ceil((waits_s + max(timing.resync_s, out_s) + 2) / timing.step_s) + 3
        last_step, longest = max(last_step, step + steps + CALM_STEPS), max(longest, steps)
        drags = SLOW_LINK_STEPS + 2 if kind == "slow_link" else 0  # which is its own cost
        step += max(every, drags) if every else steps + CALM_STEPS
    # Each fault takes one host out for good, and each swap under way borrows a replica's worth.
    under_way = math.ceil(longest / every) if every else 1
    spares = len(order) + (under_way + 1) * len(topology.places_of(0)) + scenario.job.standby_hosts
    spares += counts["switch_down"] * scenario.job.hosts_per_rack
    most = len(order) - counts["slow_link"]
    plans = [most - counts["storage_wait"], most]
    return tables | {
        "name": "bench",
        "seed": seed,
        "duration_s": math.ceil(last_step * timing.step_s),  # at least: it waits for its faults
        "job": tables.get("job", {}) | {"spares": spares},
        "fault": faults,
        "expect": {"plans": plans, "full_restarts": [0, 0], "final_replicas": job.seats},
    }


def _what(scenario: Scenario, kind: str, host: str) -> dict[str, Any]:
    if kind == "switch_down":
        return {"target": [scenario.fabric.leaf(host)]}
    lasts_s = {
        "slow_link": SLOW_LINK_STEPS * scenario.timing.step_s,
        "storage_wait": STORAGE_LIMITS * scenario.timing.spec().stall_limit_s,
    }
    return {"target": [f"holder:{host}"]} | ({"for_s": lasts_s[kind]} if kind in lasts_s else {})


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


class Charge(NamedTuple):
    lost_s: float
    replica_steps_dropped: int


def charges(scenario: Scenario, history: History) -> dict[str, Charge]:
    run = Run(scenario, history)
    lag = Lag(run)
    return {
        name: Charge(lag.growth_s(steps), run.dropped(steps[1:]))
        for name, steps in charged_steps(run).items()
    }


def costs_s(run: Run, goodput: Goodput) -> dict[str, list[float]]:
    """By kind, what each fault cost in time and in batches together."""
    costs: dict[str, list[float]] = defaultdict(list)
    for name, steps in charged_steps(run).items():
        costs[run.scenario.fault(name).kind].append(goodput.cost_s(steps))
    return costs


def charged_steps(run: Run) -> dict[str, list[Step]]:
    """By fault, from the last step before it. The last one's period ends with the run."""
    hits = [hit for hit in run.faults.values() if hit.fault.hits == "hosts"]
    hits.sort(key=lambda hit: hit.at_s)
    firsts = [sum(step.at_s <= hit.at_s for step in run.steps) - 1 for hit in hits]
    periods = pairwise([*firsts, len(run.steps) - 1])
    return {
        hit.fault.id: steps
        for hit, (first, last) in zip(hits, periods, strict=True)
        if first >= 0 and (steps := run.steps[first : last + 1])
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
    return measured


def _kind(scenario: Scenario, outcome: Outcome, verdict: VerdictSeen) -> str | None:
    answered = [
        fault
        for fault in outcome.faults
        if fault.at_s <= verdict.at_s and not set(fault.hosts).isdisjoint(verdict.hosts)
    ]
    return scenario.fault(answered[-1].id).kind if answered else None
