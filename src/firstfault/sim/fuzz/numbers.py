"""Wrong numbers and bad batches, drawn into a scenario that has other faults already."""

from firstfault.rank.numbers.review import PATROL_STEPS
from firstfault.sim.fuzz.draft import ScenarioDraft
from firstfault.sim.fuzz.pace import Tables

MOMENTS = ("injected", "verdict", "plan", "resync", "recovered")
MAX_OTHER_FAULTS, MAX_COST_S = 3, 0.3
MAX_QUIET_PASSES = 32  # of all ranks in one step, since such a run lasts until a patrol


def fits(draft: ScenarioDraft) -> bool:
    job, is_small = draft.job, draft.cost_s() <= MAX_COST_S
    has_twins = job.elastic and job.dp > job.min_replicas and job.ep == job.shard == 1
    return has_twins and is_small and len(draft.tables["fault"]) <= MAX_OTHER_FAULTS


def until_patrol_s(draft: ScenarioDraft) -> int:
    is_quiet = any(each.get("size") == "quiet" for each in draft.tables["fault"])
    return round(PATROL_STEPS * draft.round_s) * is_quiet


def add_wrong_numbers(draft: ScenarioDraft) -> None:
    """Each comes beside another fault, or at some moment of its recovery."""
    rng, job = draft.rng, draft.job
    is_quick = job.ranks * draft.passes <= MAX_QUIET_PASSES
    sound = job.dp  # nothing could tell that all of them are broken
    for _ in range(rng.choice((1, 1, 2, 3))):
        when: Tables = {"at_s": draft.seconds(0, 12 * draft.step_s)}
        if rng.random() < 0.5:
            delay_s = draft.seconds(0, 3 * draft.step_s)
            when = {"on": rng.choice(MOMENTS), "of": "f1", "delay_s": delay_s}
        if rng.random() < 0.3 or sound == 1:
            draft.add({"kind": "bad_batch", "size": rng.choice(("spike", "nan"))}, when)
            continue
        host, sound = draft.host(), sound - 1
        fault: Tables = {
            "kind": "wrong_numbers",
            "target": [rng.choice((host, host, f"holder:{host}", f"donor:{host}", "spare0"))],
            "gpu": rng.randrange(job.ranks_per_host),
            "size": rng.choice(["nan", "spike"] * 2 + ["quiet"] * is_quick),
            "where": "weights" if rng.random() < 0.2 else "gradient",
            "once": rng.random() < 0.25,
            "hides": rng.random() < 1 / 3,
        }
        draft.add(fault, when)
        draft.tables["job"]["spare_arrivals"][0]["count"] += 2
