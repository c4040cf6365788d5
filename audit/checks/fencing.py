"""Promise 3: ranks start only by a plan, and those that were replaced never act again."""

import collections
import math
from collections.abc import Iterator

from audit.checks.record import Record
from audit.layout import replica_of


def lineage_of(record: Record, epoch: int) -> int:
    full = [entry.plan["epoch"] for entry in record.planned if entry.plan["scope"] == "full"]
    return max((e for e in full if e <= epoch), default=0)


def _replaced_in(record: Record, rank: int, generation: int) -> float:
    replica = replica_of(record.job, rank)
    plans = [entry.plan for entry in record.planned if entry.plan["epoch"] > generation]
    ending = [p["epoch"] for p in plans if replica in p["replicas"] + p["parked"]]
    return min(ending, default=math.inf)


def starts(record: Record) -> Iterator[str]:
    """Each process seen is the only one of its rank and generation, on the host in the plan."""
    if not record.job:
        return
    orders = {e.plan["epoch"]: (e.plan["replicas"], e.after) for e in record.planned}
    orders[0] = (range(record.job["dp"]), record.entries[0].after)
    seen = set()
    for note in record.of("rank_start"):
        rank, generation, host = note["rank"], note["generation"], note["host"]
        replicas, holders = orders.get(generation, ((), ()))
        who = f"rank {rank} of generation {generation}"
        if (rank, generation) in seen:
            yield f"{who} started twice"
        if replica_of(record.job, rank) not in replicas:
            yield f"{who} started with no plan for it"
        elif holders[rank // record.job["ranks_per_host"]] != host:
            yield f"{who} started on {host}, which does not hold its place"
        seen.add((rank, generation))


def fencing(record: Record) -> Iterator[str]:
    """A replaced rank applies nothing in a later epoch, nor past the step then in flight.

    An unchanged script knows no epochs, so its steps are placed by when they were seen.
    """
    if record.job and not record.job["elastic"]:
        yield from _steps_after_a_restart(record)
    first_step: dict[int, int] = {}
    last = {}
    for note in record.of("step") if record.job else ():
        first_step[note["epoch"]] = min(note["step"], first_step.get(note["epoch"], note["step"]))
        last[note["rank"], note["generation"]] = note
    for (rank, generation), note in last.items():
        fence, lineage = _replaced_in(record, rank, generation), lineage_of(record, generation)
        later = [
            s for e, s in first_step.items() if e >= fence and lineage_of(record, e) == lineage
        ]
        if note["epoch"] >= fence or note["step"] > min(later, default=math.inf):
            yield (
                f"rank {rank} of generation {generation}, replaced in epoch {fence}, "
                f"applied step {note['step']} in epoch {note['epoch']}"
            )


def _steps_after_a_restart(record: Record) -> Iterator[str]:
    newest = 0
    late: collections.Counter[tuple[int, int]] = collections.Counter()
    for note in record.of("step"):
        newest = max(newest, note["generation"])
        late[note["rank"], note["generation"]] += note["generation"] < newest
    for (rank, generation), steps in late.items():
        if steps > 1:
            yield f"rank {rank} of generation {generation} took {steps} steps beside its successors"


def state(record: Record) -> Iterator[str]:
    """All ranks agree on how much data each step used, and twins end with equal state."""
    batches = collections.defaultdict(set)
    lineages = {g: lineage_of(record, g) for g in {n["generation"] for n in record.of("step")}}
    for note in record.of("step"):
        # An unchanged script is deterministic, so even a restart must come to the same state.
        lineage = lineages[note["generation"]] if record.job.get("elastic") else 0
        batches[lineage, note["step"]].add(note["batches"])
    for (lineage, step), counts in batches.items():
        if len(counts) > 1:
            yield f"step {step} of lineage {lineage} forked: batch counts {sorted(counts)}"
    applied = collections.Counter(
        (n["rank"], n["generation"], n["step"]) for n in record.of("step")
    )
    for rank, generation, step in (key for key, times in applied.items() if times > 1):
        yield f"rank {rank} of generation {generation} applied step {step} twice"
    for stage in range(record.job["pp"]) if record.of("finished") and record.job["elastic"] else ():
        states = [tuple(n["state"]) for n in record.of("digest") if n["stage"] == stage]
        if len(set(states)) != 1 or len(states) != record.job["dp"]:
            yield f"the twins of stage {stage} end as {states}"
