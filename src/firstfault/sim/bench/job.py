"""The main job, to be measured: a long run of faults that are drawn by seed, one after another."""

import math
import random
from collections import Counter
from collections.abc import Mapping
from typing import Any, Literal, NamedTuple

from firstfault.config.loading import validate
from firstfault.job.topology import Topology
from firstfault.sim.physical.injector import CALM_STEPS
from firstfault.sim.scenario import Scenario


class Kind(NamedTuple):
    share: int  # of every 20 faults in the mix
    waits: float = 0.0  # stall limits, before its replica is on its way back
    drags: bool = False  # it slows all until then, so the next fault does not overlap that


# Fleets report about 55% dead GPUs, processes and hosts, 10% each hangs, slow links and planned
# moves, and 5% each of the rest. A host whose port is dead counts among the first.
KINDS = {
    "gpu_fatal": Kind(4),
    "rank_crash": Kind(2),
    "gpu_hang": Kind(2, waits=1),
    "host_crash": Kind(3, waits=1),
    "host_freeze": Kind(0, waits=1),
    "nic_down": Kind(2, waits=1),
    "slow_link": Kind(2, waits=1, drags=True),
    "maintenance": Kind(2),
    "wrong_numbers": Kind(1, waits=0.2, drags=True),
    "switch_down": Kind(1, waits=1),
    "storage_wait": Kind(1, waits=2),  # it then ends, and its replica returns
}
DEAD = ("gpu_fatal", "rank_crash", "host_crash", "nic_down")  # which the targets are about

Loss = Literal["none", "kill", "freeze", "some", "peak"]
SOME_LOSSES: tuple[Loss, ...] = ("none", "kill", "none", "none", "freeze")  # for each kind, in turn
COORDINATOR_OUT_S = 5.0
REAL_TIMING = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 15.0}
MAIN_TIMING = REAL_TIMING | {"resync_s": 40.0}

SIZES: dict[str, dict[str, Any]] = {
    "small": {"job": {"tp": 4, "pp": 2, "dp": 8}, "storm": {"events": 10_000}},
    "medium": {"job": {"tp": 8, "pp": 4, "dp": 32}, "storm": {"events": 100_000}},
    "model": {  # of the last, small enough for hundreds of faults in virtual time
        "job": {"tp": 1, "pp": 2, "dp": 6, "hosts_per_rack": 2},
        "timing": MAIN_TIMING | {"charged_replicas": 1024},
        "storm": {"events": 0},
    },
    "full": {
        "job": {"tp": 8, "pp": 16, "dp": 192},
        "timing": MAIN_TIMING,
        "storm": {"events": 2_400_000, "loud_hosts": 8},
    },
    "huge": {
        "job": {"tp": 8, "pp": 16, "dp": 1024},
        "timing": MAIN_TIMING,
        "storm": {"events": 12_800_000, "loud_hosts": 43},
    },
}


def sized(size: str) -> dict[str, Any]:
    tables = SIZES[size]
    return tables | {"job": tables["job"] | {"coordinators": 5}, "clock": {"skew_ms": 50.0}}


def mix(faults: int) -> Counter[str]:
    """How many of each kind come nearest to the fleets' shares."""
    deck = [name for name, kind in KINDS.items() for _ in range(kind.share)]
    return Counter(deck[(2 * turn + 1) * len(deck) // (2 * faults)] for turn in range(faults))


def with_faults(
    base: dict[str, Any],
    counts: Mapping[str, int],
    lose: Loss,
    seed: int,
    every: int = 0,
    part: tuple[int, int] = (0, 1),
) -> dict[str, Any]:
    """A scenario with `base`'s job. Each kind's faults hit random hosts, spread evenly over a step.

    They come `every` so many steps, or by default each after the last one's recovery. If they are
    dealt among several runs, `part` says which of how many this is.
    """
    tables = {key: table for key, table in base.items() if key not in ("fault", "expect")}
    scenario = validate(tables, Scenario)
    job, timing, draw = scenario.spec(), scenario.timing.spec(), random.Random(seed)
    topology = Topology(job)
    order = [(kind, turn) for kind, count in counts.items() for turn in range(count)]
    draw.shuffle(order)
    order, seed = order[part[0] :: part[1]], seed + part[0]
    draw = random.Random(seed) if part[0] else draw
    replicas = draw.sample(range(job.dp), job.dp)
    faults: list[dict[str, Any]] = []
    step, last_step, longest, plans, spent = CALM_STEPS + 1, 0, 0, 0, 0
    for number, (kind, turn) in enumerate(order):
        host = job.hosts[draw.choice(topology.places_of(replicas[number % job.dp]))]
        name, delay_s = f"{kind}.{number}", (turn + draw.random()) / counts[kind] * timing.step_s
        waits_s = KINDS[kind].waits * timing.stall_limit_s
        fault: dict[str, Any] = {"id": name, "kind": kind, "target": [f"holder:{host}"]}
        fault |= {"after_step": step, "delay_s": round(delay_s, 3), "storm": kind != "maintenance"}
        if kind == "switch_down":
            if number >= job.dp:
                raise ValueError(
                    f"with switches among them, {job.dp} replicas allow as many faults"
                )
            fault["target"] = [rack := scenario.fabric.leaf(host)]
            spent += len(scenario.racks[rack])
        elif kind == "wrong_numbers":
            fault["size"] = draw.choice(["nan", "spike"])
        elif kind == "storage_wait" and waits_s < timing.collective_timeout_s / 2:
            fault["for_s"] = waits_s
        plans += "for_s" not in fault
        faults.append(fault)
        loss = SOME_LOSSES[turn % len(SOME_LOSSES)] if lose == "some" else lose
        if loss == "peak" and (kind, turn) != (next(iter(counts)), 0):
            loss = "none"
        if loss != "none":
            faults.append(_coordinator_loss(name, loss, scenario))
        out_s = 0.0 if loss == "none" else COORDINATOR_OUT_S
        steps = math.ceil((waits_s + max(timing.resync_s, out_s) + 2) / timing.step_s) + 3
        last_step, longest = max(last_step, step + steps + CALM_STEPS), max(longest, steps)
        dragged = math.ceil(waits_s / timing.step_s) * KINDS[kind].drags
        step += every + dragged if every else steps + CALM_STEPS
    # Each fault takes one host out for good, and each swap under way borrows a replica's worth.
    # Successors that start before their plans may have only half the pool.
    under_way = math.ceil(longest / every) if every else 1
    spares = len(order) + spent + 2 * under_way * len(topology.places_of(0))
    return tables | {
        "name": "bench",
        "seed": seed,
        "duration_s": math.ceil(last_step * timing.step_s),  # at least: it waits for its faults
        "job": tables.get("job", {}) | {"spares": spares},
        "fault": faults,
        "expect": {"plans": [plans] * 2, "full_restarts": [0, 0], "final_replicas": job.dp},
    }


def _coordinator_loss(of: str, lose: Loss, scenario: Scenario) -> dict[str, Any]:
    """The largest minority, the proposer among them, at the fault or in its storm's burst."""
    at_peak = {"on": "first_symptom", "delay_s": scenario.storm.burst_s / 2}
    return {
        "id": f"{of}.{lose}",
        "kind": "coord_stall" if lose == "freeze" else "coord_crash",
        "target": ["leader", *["follower"] * (len(scenario.coordinators) // 2 - 1)],
        "on": "injected",
        "of": of,
        "for_s": COORDINATOR_OUT_S,
    } | (at_peak if lose == "peak" else {})
