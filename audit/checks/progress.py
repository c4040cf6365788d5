"""Everything completes once faults stop, and a run that did too little proves nothing."""

import bisect
import collections
import itertools
from collections.abc import Iterator

from audit.checks.record import Record
from audit.history import Note

# A rank is reported once it has been still for at most 2 s, and a heartbeat takes 0.5 s more.
# This is twice their sum, which is over twenty of this job's steps.
NOTICED_S = 5.0
# The ranks' logs are read every 0.3 s or so, and a step is dated by that reading.
READING_S = 1.0
MISSED_S = 0.25  # no agent is missed sooner after its death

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
NEED_FAULTS = ("plans", "verdicts replayed", "rank processes")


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
    """No coordinator says that the job trains while nothing steps, even in a stale answer, or
    confirms that it is stalled while it has been stepping all along."""
    steps_s = sorted(note["at_s"] for note in record.of("step"))
    # An unchanged script's first operations are moves. Until it has stepped, the manual takes a
    # stillness of `step_s` after one to be usual.
    moves_s = [note["at_s"] for note in record.of("move")]
    usual_s = record.job["timing"]["step_s"] if moves_s else 0.0
    amid_steps = collections.defaultdict(list)
    for read in record.of("status"):
        seen = bisect.bisect(steps_s, read["at_s"] + READING_S)
        last_s = steps_s[seen - 1] if seen else 0.0
        moved = bisect.bisect(moves_s, read["at_s"] + READING_S)
        if moved and moves_s[moved - 1] > last_s:
            last_s = moves_s[moved - 1] + usual_s
        if read["condition"] in ("training", "degraded") and read["sent_s"] - last_s > NOTICED_S:
            yield (
                f"{read['node']} said {read['condition']} over {NOTICED_S:.0f} s "
                f"after the last step, which was at {last_s:.3f}"
            )
        from_s, to_s = _around(read)
        # Only a record ends `starting`, and that needs a majority.
        waited = any(from_s < outage["at_s"] < to_s for outage in record.of("outage"))
        lies = ("stalled", "held", "quiet") + (() if waited else ("starting",))
        if not read["stale"] and read["condition"] in lies and _is_steady(steps_s, from_s, to_s):
            amid_steps[read["node"], read["condition"]].append(read["at_s"])
    for (node, condition), times_s in amid_steps.items():
        yield f"{node} said {condition} amid steps, {len(times_s)} times from {times_s[0]:.3f}"


def hearing(record: Record) -> Iterator[str]:
    """A coordinator that has been in a quorum for a while does not call a stepping job unheard.

    It may if every host that steps has just had its agent killed, since nobody can hear it then.
    But once it has heard the job again after that kill, it may not go back on that.
    """
    steps_s = sorted(note["at_s"] for note in record.of("step"))
    confirmed_s, unheard_s = collections.defaultdict(list), collections.defaultdict(list)
    for read in (note for note in record.of("status") if not note["stale"]):
        node, (from_s, to_s) = read["node"], _around(read)
        confirmed_s[node].append(read["at_s"])
        is_unheard = read["condition"] == "unheard" and _is_steady(steps_s, from_s, to_s)
        if is_unheard and _is_steady(
            _since_its_start(record, read, confirmed_s[node]), from_s, read["at_s"]
        ):
            is_wrong = _steps_with_an_agent(record, from_s, read["at_s"]) or _flickers(record, read)
            unheard_s[node] += [read["at_s"]] * is_wrong
    for node, times_s in unheard_s.items():
        if times_s:
            yield f"{node} said unheard amid steps, {len(times_s)} times from {times_s[0]:.3f}"


def _since_its_start(record: Record, read: Note, times_s: list[float]) -> list[float]:
    """A restart can be too quick to leave a gap between answers."""
    failures = (note for note in record.of("failure") if note["at_s"] < read["at_s"])
    ours = (note for note in failures if note["target"] == read["node"])
    kills_s = [note["at_s"] for note in ours if note["what"].startswith("coordinator killed")]
    return times_s[bisect.bisect(times_s, max(kills_s, default=0.0)) :]


def _flickers(record: Record, read: Note) -> bool:
    """Whether its coordinator has missed the job, and found it again, since the latest kill."""
    kills = (note for note in record.of("failure") if note["what"] == "agent killed")
    killed_s = max((note["at_s"] for note in kills if note["at_s"] < read["at_s"]), default=0.0)
    ours = (note for note in record.of("status") if note["node"] == read["node"])
    since = (note for note in ours if killed_s < note["sent_s"] and note["at_s"] < read["sent_s"])
    said = (note["condition"] for note in since if not note["stale"])
    later = itertools.dropwhile(lambda condition: condition != "unheard", said)
    return any(condition in ("training", "degraded") for condition in later)


def _steps_with_an_agent(record: Record, from_s: float, at_s: float) -> bool:
    """False only if every host that has stepped since the latest kill of an agent had its own
    killed after `from_s`, long enough before `at_s` to be missed, and not yet heard of again.

    A step is dated late, so the last one of a rank that has since been replaced does not count.
    """
    failures = (note for note in record.of("failure") if from_s < note["at_s"] < at_s - MISSED_S)
    silencing = "agent killed", "host cut from the coordinators"
    killed = {note["target"]: note["at_s"] for note in failures if note["what"] in silencing}
    since_s = min(max(killed.values(), default=from_s), at_s - READING_S)
    for back in record.of("agent back"):
        if killed.get(back["host"], at_s) < back["at_s"] < at_s - READING_S:
            del killed[back["host"]]
    steps = (note for note in record.of("step") if since_s < note["at_s"] <= at_s)
    current = (note for note in steps if not (killed and _is_a_last_step(record, note)))
    return any(note["host"] not in killed for note in current)


def _is_a_last_step(record: Record, step: Note) -> bool:
    """Whether it was read together with the start of its rank's successor."""
    return any(
        start["rank"] == step["rank"]
        and start["generation"] > step["generation"]
        and abs(start["at_s"] - step["at_s"]) < READING_S
        for start in record.of("rank_start")
    )


def _around(read: Note) -> tuple[float, float]:
    """Steps must go on past the answer, as those of ranks that a plan has just ended do not."""
    return read["sent_s"] - NOTICED_S, read["at_s"] + 2 * READING_S


def _is_steady(times_s: list[float], from_s: float, to_s: float) -> bool:
    during_s = times_s[bisect.bisect(times_s, from_s) : bisect.bisect(times_s, to_s)]
    return all(b - a < READING_S for a, b in itertools.pairwise([from_s, *during_s, to_s]))


def completion(record: Record) -> Iterator[str]:
    yield from (note["text"] for note in record.of("stuck", "trouble"))
    if not record.of("finished"):
        yield "the job did not become whole and then stop"
    for note in record.of("post", "action"):
        if note["status"] not in (0, 200, 409, 425, 503):
            yield f"{note['path']} answered {note['status']}: {note['answer']}"


def traffic(record: Record) -> Iterator[str]:
    goal, done = record.of("goal")[0]["failures"], volumes(record)
    idle = NEED_FAULTS if record.of("goal")[0].get("is_healthy") else ()
    for name, share in LEAST_FOR_EACH_FAILURE.items():
        if name not in idle and done[name] < max(1, share * goal):
            yield f"only {done[name]} {name}"
    for kind in record.of("goal")[0]["needs"]:
        if not record.of(kind):
            yield f"no episode left a note of kind {kind}"
    nodes = {note["node"] for note in record.of("status")}
    nodes -= {note["node"] for note in record.of("departed")}
    ledgers = {note["node"] for note in record.of("ledger") if note["final"]}
    ledgers &= {note["node"] for note in record.of("costs") if note["final"]}
    if unread := nodes - (ledgers & {note["node"] for note in record.of("stored")}):
        yield f"{sorted(unread)} were not read back"
