"""Jobs with a standby or a fixed global batch, and what can go wrong as the others take over."""

import random
from collections.abc import Callable

from firstfault.config.loading import validate
from firstfault.sim.fuzz import kinds, pace
from firstfault.sim.fuzz.draft import ScenarioDraft
from firstfault.sim.fuzz.pace import Tables
from firstfault.sim.scenario import JobTable

MAX_RANKS, MAX_HOSTS = 24, 14
MAX_COST_S = 0.25  # as the draft guesses it. Many short runs meet more orders of events
PHASES = ("compute", "allreduce", "commit")
STOPS = list(kinds.ON_ONE_HOST)


def small(rng: random.Random) -> ScenarioDraft:
    """With 10 replicas, twins talk over a tree. With one microbatch, a standby is a shadow."""
    while True:
        tp, pp = rng.choice(((1, 1), (1, 1), (2, 1), (1, 2), (2, 2), (1, 3)))
        job: Tables = {
            "tp": tp, "pp": pp, "dp": rng.choice((1, 2, 2, 3, 3, 4, 5, 10)),
            "ranks_per_host": rng.choice((tp, tp, 1, 2)), "hosts_per_rack": 2,
            "layout": rng.choice(("replica_major", "stage_major")),
            "standby": rng.choice((0, 1, 1, 1, 2)), "spares": MAX_HOSTS,
        }  # fmt: skip
        if microbatches := rng.choice((0, 0, 1, 2, 5, 32)):
            job["microbatches"] = microbatches
        if rng.random() < 0.15:
            job["min_replicas"] = rng.randint(1, job["dp"])
        table = validate(job, JobTable)
        hosts, is_full = table.places + table.standby_hosts, not table.ranks % table.ranks_per_host
        is_small = 3 <= hosts <= MAX_HOSTS and table.all_ranks <= MAX_RANKS
        if is_small and is_full and not table.all_ranks % table.ranks_per_host:
            draft = ScenarioDraft(rng, job, pace.draw(rng))
            # A replica that is left alone with the whole batch must time nobody out.
            is_healthy = not microbatches or draft.timeout_s > 1.5 * table.dp * draft.step_s
            if (table.standby or microbatches) and is_healthy and draft.cost_s() <= MAX_COST_S:
                return draft


def stop(draft: ScenarioDraft, replica: int, when: Tables) -> str:
    place = draft.rng.choice(draft.topology.places_of(replica))
    fault = kinds.lasting(draft, STOPS).fault | {"target": [f"holder:{draft.job.hosts[place]}"]}
    return draft.add(fault, when)


def _first(draft: ScenarioDraft) -> Tables:
    phase = {"step_phase": draft.rng.choice(PHASES)} if draft.rng.random() < 0.4 else {}
    return {"at_s": draft.seconds(0, 12 * draft.step_s), **phase}


def _takeover(draft: ScenarioDraft, of: str) -> Tables:
    """Within the step in flight and the next, or as the replica that was lost rejoins."""
    rng = draft.rng
    on = rng.choice(("injected", "injected", "injected", "first_symptom", "resync", "recovered"))
    delay_s = draft.seconds(0, 2 * draft.step_s + 2) * (rng.random() < 0.85)
    return {"on": on, "of": of, "delay_s": delay_s}


def _the_standby_fails(draft: ScenarioDraft) -> None:
    first = stop(draft, draft.rng.randrange(draft.job.seats), _first(draft))
    stop(draft, draft.job.dp - 1, _takeover(draft, first))


def _the_original_returns(draft: ScenarioDraft) -> None:
    """Two stops that end about when the others go on without them."""
    when = _first(draft)
    for _ in range(2):
        fault = kinds.lasting(draft, ("gpu_hang", "host_freeze", "nic_down")).fault
        for_s = min(draft.seconds(0.5, 3 + 2 * draft.step_s), draft.rides_out_s(draft.limit_s))
        when = _takeover(draft, draft.add(fault | {"for_s": for_s}, when)) | {"on": "injected"}


def _too_many_fail(draft: ScenarioDraft) -> None:
    job = draft.job
    first, *rest = draft.rng.sample(range(job.dp), min(job.dp, job.standby + 2))
    name = stop(draft, first, _first(draft))
    for replica in rest:
        stop(draft, replica, _takeover(draft, name))


def _no_quorum(draft: ScenarioDraft) -> None:
    first = stop(draft, draft.rng.randrange(draft.job.dp), _first(draft))
    outage: Tables = {"kind": draft.rng.choice(("coord_crash", "coord_stall"))}
    outage |= {"target": ["leader", "follower"], "for_s": draft.seconds(0.5, 2 * draft.limit_s)}
    draft.add(outage, _takeover(draft, first))
    stop(draft, draft.rng.randrange(draft.job.dp), _takeover(draft, first))


def _a_zombie(draft: ScenarioDraft) -> None:
    """It wakes with its old share and gradient, or acts with no check of its own."""
    until = {"on": draft.rng.choice(("plan", "resync", "recovered"))}
    frozen = {"kind": "host_freeze", "target": [draft.host()], "until": until}
    first = draft.add(frozen, _first(draft))
    when = {"on": draft.rng.choice(("resync", "recovered")), "of": first}
    draft.add({"kind": "stale_rejoin", "target": frozen["target"]}, when)


def _wrong_numbers(draft: ScenarioDraft) -> None:
    """Batches are repeated by twins while shares change."""
    first = stop(draft, draft.rng.randrange(draft.job.dp), _first(draft))
    fault: Tables = {"kind": "bad_batch"}
    if draft.job.dp > 3 and draft.rng.random() < 0.7:
        size, once = draft.rng.choice(("nan", "spike")), draft.rng.random() < 0.5
        fault = {"kind": "wrong_numbers", "target": [draft.host()], "size": size, "once": once}
    draft.add(fault, _takeover(draft, first))


OVERLAPS: dict[str, Callable[[ScenarioDraft], None]] = {
    "the standby fails": _the_standby_fails,
    "the original returns": _the_original_returns,
    "too many fail": _too_many_fail,
    "no quorum": _no_quorum,
    "a zombie": _a_zombie,
    "wrong numbers": _wrong_numbers,
}
