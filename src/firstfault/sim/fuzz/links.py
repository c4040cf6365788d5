"""Jobs of several racks and pods, with a slow link or a dead switch."""

import random

from firstfault.sim.fuzz import pace
from firstfault.sim.fuzz.draft import UNCHANGED_SHARE, USUAL_COST_S, ScenarioDraft
from firstfault.sim.fuzz.pace import Tables

MIXED = "slow link among faults"
SHARED = "every port slow"
CLASSES = ("slow port", "slow rack", "slow pod", "dead pod", "slow for a while", SHARED, MIXED)
NAMED_S, NAMED_STEPS = 60.0, 8  # a decoy can spoil the first survey

_SHAPES = ((1, 6), (2, 3), (2, 4), (3, 4), (2, 6), (4, 3), (6, 2))  # stages and replicas


def draw(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """Its `duration_s` is what the link's verdict may take."""
    label, draft = CLASSES[seed % len(CLASSES)], _job(rng)
    host, at_s = draft.host(), draft.seconds(5 * draft.round_s, 10 * draft.round_s) + 8
    pod, rack = sorted(name for name, hosts in draft.racks.items() if host in hosts)
    by_label = {
        "slow port": host,
        "slow rack": rack,
        "slow pod": pod,
        "dead pod": pod,
        SHARED: "all",
    }
    target = by_label.get(label) or rng.choice((host, rack, pod))
    fault: Tables = {"kind": "slow_link", "target": [target], "factor": rng.choice((3.0, 4.0, 8.0))}
    named_s = NAMED_S + NAMED_STEPS * draft.round_s + draft.pauses_s + 3 * draft.limit_s
    if label == "dead pod":
        fault = {"kind": "switch_down", "target": [target]}
    elif label == "slow for a while":
        fault["for_s"] = draft.seconds(0, named_s)
    name = draft.add(fault, {"at_s": at_s})
    hosts = [each for each in draft.racks.get(target, [host]) if each in draft.job.hosts]
    if label == "dead pod" or (
        label in by_label and label != SHARED and _is_summed_over(draft, hosts)
    ):
        accept = [f"root:{','.join(hosts)}"]
        draft.tables["expect"]["incident"] = [{"faults": [name], "accept": accept}]
    elif label == SHARED:
        draft.tables["expect"]["plans"] = [0, 0]
    draft.tables["job"]["spares"] = len(hosts) + rng.choice((2, 4))
    draft.tables["expect"]["final_replicas"] = draft.job.dp
    draft.tables["duration_s"] = float(round(at_s + 2 * named_s + draft.job.timing.resync_s))
    return label, draft


def _is_summed_over(draft: ScenarioDraft, hosts: list[str]) -> bool:
    """A pipeline's sends overlap its computing, so a link that only they cross may slow nothing."""
    ranks = (draft.job.hosts.index(host) for host in hosts)
    return any(draft.host_of(twin) not in hosts for r in ranks for twin in draft.topology.twins(r))


def _job(rng: random.Random) -> ScenarioDraft:
    """It has three pods or more, since the uplinks of two are one link."""
    while True:
        (pp, dp), size = rng.choice(_SHAPES), rng.choice((2, 2, 3, 4))
        if pp * dp % size or pp * dp < 3 * size:
            continue
        job: Tables = {"tp": 1, "pp": pp, "dp": dp, "hosts_per_rack": size}
        job["racks_per_pod"] = pp * dp // size // 3
        job["layout"] = rng.choice(("replica_major", "stage_major"))
        job["elastic"] = rng.random() >= UNCHANGED_SHARE
        if (draft := ScenarioDraft(rng, job, pace.draw(rng, 0.0))).cost_s() <= USUAL_COST_S:
            return draft
