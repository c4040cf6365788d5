"""A verdict comes within a minute but never before its limit, and its plan when it is due."""

from collections.abc import Iterator

from audit.checks.record import Record, recurring_ranks
from audit.history import Note
from audit.layout import replica_of, replicas_at

DEADLINE_S = 60.0
MAX_STALL_LIMIT_S = 50.0
# A host that is cut off and then paused within three heartbeats is timed from the cut.
CUT_S = 1.5
STALLS = ("rank hung", "host frozen, then a zombie", "host dead")
NOTED = "fatal record of another GPU"
PROVISIONAL_S = {"outage": 3.0, "stop": 10.0}  # the least that a proof of each shape covers


def stall_limit_s(record: Record) -> float:
    return min(record.job["timing"]["collective_timeout_s"], MAX_STALL_LIMIT_S)


def least_s(record: Record, verdict: dict, finding: dict) -> float:
    """How long the trouble that a finding names must have lasted."""
    shape = (finding.get("proof") or {}).get("shape")
    early_s = PROVISIONAL_S.get(shape) if verdict.get("provisional") else None
    return min(stall_limit_s(record), early_s or MAX_STALL_LIMIT_S)


def _has_a_cause(record: Record, plan: dict) -> bool:
    rulings = filter(None, map(record.incidents.get, plan["incidents"]))
    is_asked_for = plan["trigger"] in ("operator", "eviction", "resize")
    return is_asked_for or any(
        each.record["verdict"]["hosts"] or recurring_ranks(each.record["verdict"])
        for each in rulings
    )


def _answered_s(record: Record, fault: Note) -> float | None:
    """When a verdict named the fault's host, or its rank was ended for another cause.

    A sound rank that is ended with its replica leaves the same evidence from then on.
    """
    stops = fault["rank"] is not None
    is_a_note = fault["what"] == NOTED
    replica = stops and replica_of(record.job, fault["rank"])
    for entry in record.entries:
        named = fault["target"] in entry.record.get("verdict", {}).get("hosts", ())
        named |= is_a_note and fault["target"] in entry.record.get("noted", ())
        replaced = stops and entry.plan and entry.plan["epoch"] > fault["generation"]
        replaced = replaced and _has_a_cause(record, entry.plan)
        if (named and entry.at_s > fault["at_s"]) or (
            replaced and replica in entry.plan["replicas"] + entry.plan["parked"]
        ):
            return entry.at_s
    return None


def deadline(record: Record) -> Iterator[str]:
    """The clock stops only while the audit itself keeps a majority of coordinators away."""
    for fault in (note for note in record.of("failure") if note["blameworthy"]):
        what, from_s = f"a fault on {fault['target']} ({fault['what']})", fault["at_s"]
        if (to_s := _answered_s(record, fault)) is None:
            yield f"{what} at {from_s:.3f} was never answered"
            continue
        spans = (min(n["at_s"], to_s) - max(n["from_s"], from_s) for n in record.of("outage"))
        if (took_s := to_s - from_s - sum(span for span in spans if span > 0)) > DEADLINE_S:
            yield f"{what} at {from_s:.3f} was answered only after {took_s:.1f} s"


def patience(record: Record) -> Iterator[str]:
    """A stall under the limit, which runs from the last move, gets at most a provisional verdict.

    After an earlier fault the last move may be old, so only an episode's first fault is timed.
    """
    for number, ruling in record.incidents.items():
        timing, first = record.job["timing"], record.stopping_faults(ruling.at_s)[:1]
        verdict, slack_s = ruling.record["verdict"], timing["step_s"] + CUT_S
        limit_s = min(least_s(record, verdict, each) for each in verdict["findings"])
        paged_s = [e.at_s for e in record.typed("Lasted") if number in e.record["incidents"]]
        for fault in (f for f in record.named_faults(ruling) if f in first and f["what"] in STALLS):
            if (took_s := ruling.at_s - fault["at_s"]) < limit_s - slack_s:
                yield f"incident {number} blames {fault['target']} for a stall of {took_s:.1f} s"
            if any(at_s - fault["at_s"] < stall_limit_s(record) - slack_s for at_s in paged_s):
                yield f"incident {number} pages an operator before the stall limit"


def promptness(record: Record) -> Iterator[str]:
    """A dead process or a fatal record gets its plan with its verdict, unless plans are paused.

    A host whose replicas are all parked has no rank to end. `places` sees that none starts there.
    """
    paused, parked = False, set()
    for entry in record.entries:
        paused = {"Pause": True, "Resume": False}.get(entry.record["type"], paused)
        if entry.plan:
            parked = parked - set(entry.plan["replicas"]) | set(entry.plan["parked"])
        for finding in entry.record.get("verdict", {}).get("findings", ()):
            places = [place for place, host in enumerate(entry.before) if host in finding["hosts"]]
            has_ranks = any(replicas_at(record.job, place) - parked for place in places)
            due = finding["rule"] == "fatal_record" and has_ranks and not paused
            if due and not entry.plan and not entry.record["held"]:
                yield f"slot {entry.slot} convicts {finding['hosts']}, with no plan and no reason"
