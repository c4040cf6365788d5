"""A rack's or a pod's switch goes down, and what looks like that or comes with it."""

import random
from collections.abc import Callable

from firstfault.sim.fuzz import kinds, pace
from firstfault.sim.fuzz.draft import ScenarioDraft
from firstfault.sim.fuzz.pace import Tables

MAX_COST_S = 0.4  # as the draft guesses it


def small(rng: random.Random) -> ScenarioDraft:
    """Three pods or more, so that one of them is a minority."""
    while True:
        size, per_pod = rng.choice(((2, 1), (2, 2), (3, 1)))
        pp, hosts = rng.choice((1, 2, 3)), size * per_pod * rng.choice((3, 3, 4))
        job: Tables = {
            "tp": 1, "pp": pp, "dp": hosts // pp, "hosts_per_rack": size, "racks_per_pod": per_pod,
            "layout": rng.choice(("replica_major", "replica_major", "stage_major")),
            "standby": rng.choice((0, 0, 1)), "spares": pp + hosts,
        }  # fmt: skip
        job["elastic"] = bool(job["standby"]) or rng.random() < 0.8
        if (
            not hosts % pp
            and (draft := ScenarioDraft(rng, job, pace.draw(rng))).cost_s() <= MAX_COST_S
        ):
            return draft


def _switch(draft: ScenarioDraft, level: str) -> str:
    above = draft.scenario.fabric.above(draft.rng.choice(draft.scenario.hosts))
    return next(name for name in above if name.startswith(level))


def _down(draft: ScenarioDraft, level: str, **more: float) -> str:
    fault = {"kind": "switch_down", "target": [_switch(draft, level)], **more}
    return draft.add(fault, {"at_s": draft.seconds(0, 12 * draft.step_s)})


def _returns(draft: ScenarioDraft) -> str:
    for_s = draft.seconds(0.5 * draft.limit_s, 3 * draft.limit_s)
    return _down(draft, draft.rng.choice(("rack", "pod")), for_s=for_s)


def _beside_a_dead_host(draft: ScenarioDraft) -> str:
    first = _down(draft, "rack")
    delay_s = draft.rng.choice((0.0, draft.seconds(0, draft.limit_s)))
    fault = kinds.lasting(draft, ("host_crash", "nic_down", "gpu_fatal")).fault
    return draft.add(fault, {"on": "injected", "of": first, "delay_s": delay_s})


def _part_of_a_rack(draft: ScenarioDraft) -> str:
    hosts = list(draft.racks[_switch(draft, "pod")])
    hosts.remove(draft.rng.choice(hosts))
    fault = {"kind": draft.rng.choice(("host_crash", "nic_down")), "target": hosts}
    return draft.add(fault, {"at_s": draft.seconds(0, 12 * draft.step_s)})


OUTAGES: dict[str, Callable[[ScenarioDraft], str]] = {
    "a rack": lambda draft: _down(draft, "rack"),
    "a pod": lambda draft: _down(draft, "pod"),
    "one that returns": _returns,
    "beside a dead host": _beside_a_dead_host,
    "all its hosts but one": _part_of_a_rack,
}
