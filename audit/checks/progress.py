"""Everything completes once faults stop, and a run that did too little proves nothing."""

import bisect
from collections.abc import Iterator

from audit.checks.record import Record

# A rank is reported once it has been still for at most 2 s, and a heartbeat takes 0.5 s more.
# This is twice their sum, which is over twenty of this job's steps.
NOTICED_S = 5.0
# The ranks' logs are read every 0.3 s or so, and a step is dated by that reading.
READING_S = 1.0

LEAST_FOR_EACH_FAILURE = {
    "failures": 1,
    "events posted and acknowledged": 10,
    "storm lines": 50,
    "requests committed": 0.25,
    "reads confirmed by a majority": 2,
    "reads of the ledger": 2,
    "steps applied by ranks": 2,
    "plans": 0.02,
    "verdicts replayed": 0.02,
    "rank processes": 0.05,
}


def volumes(record: Record) -> dict[str, int]:
    posted = {event for note in record.succeeded("post") for event in note["answer"]["events"]}
    return {
        "failures": len(record.of("failure")),
        "events posted and acknowledged": len(posted),
        "storm lines": sum(note["count"] for note in record.of("storm")),
        "requests committed": len({n["body"]["request_id"] for n in record.succeeded("action")}),
        "reads confirmed by a majority": sum(not note["stale"] for note in record.of("status")),
        "reads of the ledger": len(record.of("ledger")),
        "steps applied by ranks": len(record.of("step")),
        "plans": len(record.planned),
        "verdicts replayed": len(record.of("replay")),
        "rank processes": len(record.of("rank_start")),
    }


def status(record: Record) -> Iterator[str]:
    """No coordinator says that the job trains while nothing steps, even in a stale answer."""
    steps_s = sorted(note["at_s"] for note in record.of("step"))
    for read in record.of("status"):
        seen = bisect.bisect(steps_s, read["at_s"] + READING_S)
        last_s = steps_s[seen - 1] if seen else 0.0
        if read["condition"] in ("training", "degraded") and read["sent_s"] - last_s > NOTICED_S:
            yield (
                f"{read['node']} said {read['condition']} over {NOTICED_S:.0f} s "
                f"after the last step, which was at {last_s:.3f}"
            )


def completion(record: Record) -> Iterator[str]:
    yield from (note["text"] for note in record.of("stuck", "trouble"))
    if not record.of("finished"):
        yield "the job did not become whole and then stop"
    for note in record.of("post", "action"):
        if note["status"] not in (0, 200, 409, 503):
            yield f"{note['path']} answered {note['status']}: {note['answer']}"


def traffic(record: Record) -> Iterator[str]:
    goal, done = record.of("goal")[0]["failures"], volumes(record)
    for name, share in LEAST_FOR_EACH_FAILURE.items():
        if done[name] < max(1, share * goal):
            yield f"only {done[name]} {name}"
    for kind in record.of("goal")[0]["needs"]:
        if not record.of(kind):
            yield f"no episode left a note of kind {kind}"
    nodes = {note["node"] for note in record.of("status")}
    ledgers = {note["node"] for note in record.of("ledger") if note["final"]}
    ledgers &= {note["node"] for note in record.of("costs") if note["final"]}
    if unread := nodes - (ledgers & {note["node"] for note in record.of("stored")}):
        yield f"{sorted(unread)} were not read back"
