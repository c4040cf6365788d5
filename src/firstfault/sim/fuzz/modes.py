"""What each mode draws. A seed and a mode name one scenario, on any machine."""

import random
from collections.abc import Callable
from typing import NamedTuple

from firstfault.job.spec import MAX_STALL_LIMIT_S
from firstfault.sim.bench.job import REAL_TIMING
from firstfault.sim.checker.holds import ALIKE_TO_HOLD, most_alike
from firstfault.sim.checker.pool import RETURN_S
from firstfault.sim.fuzz import kinds, pace, planned, switches, takeovers
from firstfault.sim.fuzz.draft import BRIEF_JOB, UNCHANGED_SHARE, ScenarioDraft, small
from firstfault.sim.fuzz.pace import Tables
from firstfault.sim.fuzz.takeovers import PHASES

OVERLAPPING = "two or three at once"
EARLY = "before the first step"
CLASSES = (*kinds.LASTING, OVERLAPPING, EARLY)

HARMLESS_S = 600.0  # so 144 seeds are 24 hours
DISTURBANCES = 7  # in each of them, so 1,008 in all
HEALTHY_STEPS = 25  # enough for the rarest pause to come
OUTAGE_TIMEOUT_S = 120.0  # at least, so that an outage can lie between the stall limit and it

MOMENTS = ("injected", "first_symptom", "verdict", "plan", "resync", "recovered")


class Drawn(NamedTuple):
    label: str  # its row in the table of results
    tables: Tables  # a scenario file's contents


def draw(mode: str, seed: int) -> Drawn:
    label, draft = MODES[mode](random.Random(f"{mode}/{seed}"), seed)
    if mode != "brief":
        draft.tables["timing"] |= pace.guess(draft.rng, draft.step_s)
    return Drawn(label, {"name": f"{mode}-{seed}", "about": label, "seed": seed, **draft.tables})


def _attribution(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """One class of incident among decoys. It must get the exact answer, and be recovered from."""
    label = CLASSES[seed % len(CLASSES)]
    count = rng.choice((2, 3)) if label == OVERLAPPING else 1
    while True:
        draft = small(rng, may_tie=False)
        if incidents := _independent(draft, label, count):
            break
    _add_incidents(draft, label, incidents)
    # A host that is out of reach while its replica heals may be replaced, by a plan of its own.
    hidden = sum(f["kind"] in ("reporter_crash", "mgmt_partition") for f in draft.tables["fault"])
    # A storage stall ends with its verdict, so it gets a plan only if ranks had timed out by then.
    timed_out = draft.job.elastic and draft.limit_s == draft.timeout_s
    fewest = 0 if "until" in incidents[0].fault and not timed_out else 1
    draft.tables["expect"] |= {"plans": [fewest, count + hidden], "final_replicas": draft.job.dp}
    needed = sum(incident.costs for incident in incidents)
    draft.tables["job"]["spares"] = needed + rng.choice((0, len(draft.job.hosts) // 2))
    _allow_time(draft)
    return label, draft


def _storage(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """One rank waits for a file, among decoys. From outside, that looks just like a hang."""
    draft = small(rng, may_tie=False)
    _add_incidents(draft, "storage", [kinds.storage_wait(draft)])
    draft.tables["expect"]["final_replicas"] = draft.job.dp
    _allow_time(draft)
    return "storage", draft


def _brief(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """The same classes on 24,576 ranks. A run ends with its verdicts."""
    label = CLASSES[seed % len(CLASSES)]
    layout = rng.choice(("replica_major", "stage_major"))
    draft = ScenarioDraft(rng, BRIEF_JOB | {"layout": layout}, {"timing": dict(REAL_TIMING)})
    while not (incidents := _independent(draft, label, 2 if label == OVERLAPPING else 1)):
        pass
    _add_incidents(draft, label, incidents)
    _allow_time(draft)
    return label, draft


def _independent(draft: ScenarioDraft, label: str, count: int) -> list[kinds.Lasting]:
    """Overlapping faults hit different replicas and spare one, so that no plan hides a fault.

    No process error comes twice, since that would point at the job and not at its hosts.
    """
    if label in kinds.LASTING:
        return list(filter(None, [kinds.LASTING[label](draft)]))
    drawn = [kinds.lasting(draft, list(kinds.ON_ONE_HOST)) for _ in range(count)]
    hit = [replica for incident in drawn for replica in draft.replicas(incident.hosts)]
    apart = draft.job.elastic and len(set(hit)) == len(hit) < draft.job.dp
    errors = [incident.fault["cause"] for incident in drawn if "cause" in incident.fault]
    return drawn if count == 1 or (apart and len(set(errors)) == len(errors)) else []


def _add_incidents(draft: ScenarioDraft, label: str, incidents: list[kinds.Lasting]) -> None:
    rng, first_s = draft.rng, draft.seconds(0, 2 * draft.step_s)
    names: list[str] = []
    for incident in incidents:
        gap_s = rng.choice((0, 0.003, draft.seconds(0, 1.2 * draft.limit_s))) if names else 0
        when: Tables = {"at_s": round(first_s + gap_s, 3)}
        if label == EARLY:
            when = {"on": "launch", "delay_s": draft.seconds(0.01, draft.step_s)}
        elif incident.hosts and rng.random() < 0.5:
            when["step_phase"] = rng.choice(PHASES)
        names.append(draft.add(incident.fault, when))
    roots = [host for incident in incidents for host in incident.hosts]
    accept = [f"root:{','.join(roots)}"] if len(incidents) > 1 else incidents[0].accept
    draft.tables["expect"]["incident"] = [{"faults": names, "accept": accept}]
    draft.tables["fault"][0]["storm"] = True
    draft.tables["storm"] = {"events": 200, "burst_share": 1.0, "burst_s": 0.5}
    for _ in range(rng.choice((0, 1, 1, 2, 3))):
        host = rng.choice(roots) if roots and rng.random() < 0.3 else draft.host()
        at_s = draft.seconds(0, first_s + rng.choice((0, draft.limit_s)))
        draft.add(kinds.decoy(draft, host), {"at_s": at_s})


def _everything(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """Any fault at any moment of another's recovery. The job must be whole once they stop."""
    draft = small(rng)
    first = kinds.lasting(draft, list(kinds.LASTING))
    names = [draft.add(first.fault, {"at_s": draft.seconds(0, 12 * draft.step_s)})]
    lost, restarts = first.costs, 1
    for _ in range(rng.randint(1, 5)):
        fault, hosts = _any_fault(draft, first)
        when = _any_moment(draft, fault, rng.choice(names))
        if fault["kind"] == "stale_rejoin":
            when = {"on": rng.choice(("resync", "recovered")), "of": names[0]}
        name = draft.add(fault, when)
        if hosts:
            names.append(name)
        lost += hosts
        restarts += bool(hosts) or fault["kind"] == "common_cause"
    draft.tables["job"]["spares"] = rng.choice((1, 2, len(draft.job.hosts) // 2))
    draft.tables["job"]["spare_arrivals"] = [
        {"at_s": draft.seconds(0, 12 * draft.step_s + 3 * draft.limit_s), "count": 2 * lost + 1}
    ]
    if rng.random() < 0.5:
        policy = {"swap": rng.choice(("replica", "root")), "sit_out": rng.random() < 0.6}
        draft.tables["policy"] = policy
    # Full restarts with no checkpoint between them are capped, and then wait for an operator.
    if restarts >= draft.job.policy.max_full_restarts:
        draft.tables["policy"] = draft.tables.get("policy", {}) | {"max_full_restarts": 20}
    # So does a job in which one failure keeps coming, and there the operator comes.
    if most_alike(draft.faults()) >= ALIKE_TO_HOLD:
        draft.tables["operator_resumes"] = True
    draft.tables["expect"]["final_replicas"] = draft.job.dp
    _allow_time(draft)
    return "everything", draft


def _hidden(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """A broken host passes its tests, and a second fault makes the job reach for it again."""
    while (draft := small(rng, may_tie=False)).timeout_s > draft.limit_s:
        pass  # with no spare it waits out each time-out
    first = kinds.lasting(draft, ("gpu_hang", "collective_mismatch", "path_blackhole"))
    hides = first.fault["kind"] != "path_blackhole"
    name = draft.add(first.fault | {"hides": hides}, {"at_s": draft.seconds(0, 12 * draft.step_s)})
    second = kinds.lasting(draft, ("gpu_fatal", "host_crash")).fault
    second["target"] = [f"holder:{draft.host()}"]
    draft.add(second, {"on": "recovered", "of": name, "delay_s": draft.seconds(0, 15)})
    draft.tables["job"]["spares"] = first.costs
    draft.tables["policy"] = {"swap": "root", "max_full_restarts": 20}
    draft.tables["operator_resumes"] = True  # the same hang twice looks like the job's own
    draft.tables["expect"]["final_replicas"] = draft.job.dp
    _allow_time(draft)
    late_s = draft.seconds(0.3, 1.0) * draft.tables["duration_s"]
    draft.tables["job"]["spare_arrivals"] = [{"at_s": late_s, "count": 4}]
    draft.tables["duration_s"] += round(late_s)
    return "hidden", draft


def _standby(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """A second fault as the others take over. Parked replicas must return once spares do."""
    label, draft = list(takeovers.OVERLAPS)[seed % len(takeovers.OVERLAPS)], takeovers.small(rng)
    takeovers.OVERLAPS[label](draft)
    job, count = draft.tables["job"], len(draft.tables["fault"])
    job["spares"] = draft.scenario.job.standby_hosts + rng.choice((0, 1, 4))
    late_s = draft.seconds(0, 12 * draft.step_s + 3 * draft.limit_s)
    job["spare_arrivals"] = [{"at_s": late_s, "count": 2 * count + 1}]
    draft.tables["policy"] = {"max_full_restarts": 20}
    draft.tables["operator_resumes"] = most_alike(draft.faults()) >= ALIKE_TO_HOLD
    draft.tables["expect"]["final_replicas"] = draft.job.seats
    _allow_time(draft)
    return label, draft


def _planned(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """An operator's work, and a fault in the middle of it. Every replica must train in the end."""
    label, draft = list(planned.WORK)[seed % len(planned.WORK)], takeovers.small(rng)
    planned.disturb(draft, planned.WORK[label](draft))
    job = draft.tables["job"]
    job["spares"] = draft.scenario.job.standby_hosts + rng.choice((0, 2, len(draft.job.hosts)))
    late_s = draft.seconds(0, 12 * draft.step_s + 3 * draft.limit_s)
    job["spare_arrivals"] = [{"at_s": late_s, "count": 2 * len(draft.job.hosts)}]
    draft.tables["policy"] = {"max_full_restarts": 20}
    draft.tables["operator_resumes"] = most_alike(draft.faults()) >= ALIKE_TO_HOLD
    _allow_time(draft)
    draft.tables["duration_s"] += draft.job.dp * (3 * draft.job.timing.resync_s + 8 * draft.round_s)
    return label, draft


def _switch(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """A switch must be named for its own outage alone, and the job must get over it."""
    label, draft = list(switches.OUTAGES)[seed % len(switches.OUTAGES)], switches.small(rng)
    switches.OUTAGES[label](draft)
    draft.tables["policy"] = {"max_full_restarts": 20}
    draft.tables["expect"]["final_replicas"] = draft.job.seats
    _allow_time(draft)
    return label, draft


def _any_moment(draft: ScenarioDraft, fault: Tables, of: str) -> Tables:
    rng, of_hosts = draft.rng, not fault["kind"].startswith("coord_")
    earlier = next(each for each in draft.tables["fault"] if each["id"] == of)
    moments = [*MOMENTS, *(["target_notices"] if of_hosts else [])]
    moments += ["root_acked"] if earlier["kind"] in ("gpu_fatal", "nic_down") else []
    delay_s = rng.choice((0.0, 0.0, 0.002, draft.seconds(0, draft.limit_s)))
    when: Tables = {"on": rng.choice(moments), "of": of, "delay_s": delay_s}
    if rng.random() < 0.15:
        when = {"at_s": draft.seconds(0, 12 * draft.step_s)}
    if of_hosts and rng.random() < 0.15:
        when["step_phase"] = rng.choice(PHASES)
    return when


def _any_fault(draft: ScenarioDraft, first: kinds.Lasting) -> tuple[Tables, int]:
    """A fault, and how many hosts it may cost."""
    rng, roll = draft.rng, draft.rng.random()
    if roll < 0.35:
        kept = all(fault.get("disk", "intact") == "intact" for fault in draft.tables["fault"])
        return kinds.coordinator_trouble(draft, may_lose_disk=kept), 0
    if roll < 0.45:
        return kinds.decoy(draft, draft.host()), 0
    if roll < 0.52:
        fault = kinds.blip(draft)
        return fault, draft.scenario.job.hosts_per_rack  # it can prolong a stall that has begun
    if roll < 0.6 and draft.job.elastic and first.hosts and first.fault["kind"] != "rank_crash":
        return {"kind": "stale_rejoin", "target": first.hosts[:1]}, 0
    drawn = kinds.lasting(draft, list(kinds.LASTING))
    fault = drawn.fault
    if len(drawn.hosts) == 1 and fault["kind"] != "switch_down":
        place = rng.choice([*first.hosts, draft.host()])
        victims = (drawn.hosts[0], f"holder:{place}", f"donor:{place}", "spare0")
        fault["target"] = [rng.choice(victims)]
    if drawn.hosts and rng.random() < 0.4:
        fault["for_s"] = draft.seconds(0.5 * draft.limit_s, 3 * draft.limit_s)
    return fault, drawn.costs


def _harmless(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """Ten minutes on 32 hosts, with disturbances that the job rides out. Nothing may happen."""
    pp, dp = rng.choice(((4, 8), (8, 4), (2, 16)))
    job: Tables = {"tp": 2, "pp": pp, "dp": dp, "ranks_per_host": 2, "hosts_per_rack": 4}
    job |= {"layout": rng.choice(("replica_major", "stage_major"))}
    job |= {"elastic": rng.random() >= UNCHANGED_SHARE}
    timing = REAL_TIMING | pace.passes(rng, REAL_TIMING["step_s"])
    # A pause that reaches the stall limit may get a verdict, so these stay well under it.
    pauses = [pace.pause(rng, MAX_STALL_LIMIT_S / 2)] if rng.random() < 0.5 else []
    draft = ScenarioDraft(rng, job, {"timing": timing, "pause": pauses})
    slot_s = HARMLESS_S / DISTURBANCES
    for turn in range(DISTURBANCES):
        at_s = draft.seconds(turn * slot_s, (turn + 1) * slot_s - 1.5 * draft.limit_s)
        roll = rng.random()
        if roll < 0.6:
            draft.add(kinds.blip(draft), {"at_s": at_s})
        elif roll < 0.7:
            draft.add(kinds.coordinator_trouble(draft, may_lose_disk=False), {"at_s": at_s})
        else:
            draft.add(kinds.decoy(draft, draft.host()), {"at_s": at_s})
    draft.tables["expect"] = {"plans": [0, 0], "final_replicas": dp}
    # A replica that is admitted just before a pause trains again only after it, and it spends a
    # step on copying the state and another on adding zeros.
    draft.tables["duration_s"] = HARMLESS_S + 2 * draft.pauses_s + 2 * draft.step_s
    return "harmless", draft


def _healthy(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """No fault at all, at any pace. The job must train exactly as if it were only watched."""
    draft = small(rng)
    draft.tables["expect"] = {"plans": [0, 0], "final_replicas": draft.job.dp}
    draft.tables["duration_s"] = float(round(HEALTHY_STEPS * draft.round_s + draft.pauses_s))
    return "healthy", draft


def _outage(rng: random.Random, seed: int) -> tuple[str, ScenarioDraft]:
    """An outage that the job would ride out by itself. Acting on it must not leave it worse off."""
    draft = small(rng, least_timeout_s=OUTAGE_TIMEOUT_S)
    timing, hosts = draft.job.timing, len(draft.job.hosts)
    fault, at_s = kinds.outage(draft).fault, draft.seconds(0, 12 * draft.step_s)
    draft.add(fault, {"at_s": at_s})
    draft.tables["job"]["spares"] = rng.choice((0, 1, 2, hosts // 2))
    draft.tables["expect"]["final_replicas"] = draft.job.dp
    # A rollback waits for a live root's time-out, and for a silent one as long as it would cost.
    live = fault["kind"] in ("gpu_hang", "common_cause")
    over_s = fault["for_s"] - draft.rides_out_s(draft.limit_s)
    if live or over_s < timing.resync_s:
        draft.tables["expect"]["full_restarts"] = [0, 0]
        if not live and over_s >= draft.job.policy.max_hold_s - draft.limit_s:
            draft.tables.setdefault("policy", {})["max_hold_s"] = timing.collective_timeout_s
    recovery_s = RETURN_S + 2 * timing.resync_s + 8 * draft.round_s + draft.pauses_s
    draft.tables["duration_s"] = float(round(at_s + fault["for_s"] + recovery_s))
    return "outage", draft


def _allow_time(draft: ScenarioDraft) -> None:
    """Enough for each fault to end, be found and be recovered from, one after another."""
    timing, faults = draft.job.timing, draft.tables["fault"]
    waits_s = 2 * draft.limit_s + draft.timeout_s + draft.pauses_s
    each_s = waits_s + 3 * timing.resync_s + 6 * draft.round_s + 10
    own_s = (f.get(key, 0) for f in faults for key in ("at_s", "delay_s", "for_s", "lag_s"))
    draft.tables["duration_s"] = float(round(sum(own_s) + each_s * len(faults)))


MODES: dict[str, Callable[[random.Random, int], tuple[str, ScenarioDraft]]] = {
    "attribution": _attribution,
    "everything": _everything,
    "hidden": _hidden,
    "standby": _standby,
    "planned": _planned,
    "switch": _switch,
    "storage": _storage,
    "outage": _outage,
    "harmless": _harmless,
    "healthy": _healthy,
    "brief": _brief,
}
