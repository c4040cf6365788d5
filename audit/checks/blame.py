"""Promise 2: a verdict names only roots, and replays to the same bytes."""

import collections
import json
from collections.abc import Iterator
from math import inf

from audit.checks.record import Entry, Record, recurring_ranks
from audit.checks.timing import NOTED, STALLS, least_s, stall_limit_s
from audit.layout import replicas_at

KILLED = "rank killed"
HEARTBEAT_S = 1.0  # by which a proof may be older than its verdict, or a step than its note
TIMED = ("hang", "stuck_in_operation", "port_down", "silent_host", "unreachable_host", "dead_path")


def innocence(record: Record) -> Iterator[str]:
    """Victims, loud hosts, and hosts whose fault came only later are all innocent."""
    for number, entry in record.incidents.items():
        verdict = entry.record["verdict"]
        broken = {fault["target"] for fault in record.open_faults(entry.at_s)}
        if innocent := sorted(set(verdict["hosts"]) - broken):
            yield f"incident {number} names {innocent}, which had no fault: {verdict['summary']}"
        elif not verdict["hosts"] and not record.stopping_faults(entry.at_s):
            yield f"incident {number} came with nothing broken: {verdict['summary']}"
        if bool(verdict["hosts"]) == (verdict["outcome"] == "unattributed"):
            yield f"incident {number} is {verdict['outcome']}, with hosts {verdict['hosts']}"


def notes(record: Record) -> Iterator[str]:
    """A record of a GPU that no rank uses convicts only after a plan has ended its host's ranks."""
    for number, ruling in record.incidents.items():
        for fault in (f for f in record.named_faults(ruling) if f["what"] == NOTED):
            ended = (
                replicas_at(record.job, entry.before.index(fault["target"]))
                & {*entry.plan["replicas"], *entry.plan["parked"]}
                for entry in record.planned
                if fault["at_s"] < entry.at_s < ruling.at_s and fault["target"] in entry.before
            )
            if not any(ended):
                yield f"incident {number} convicts {fault['target']} by a record with no effect"


def once(record: Record) -> Iterator[str]:
    """One fault causes one plan, and one fatal record one verdict."""
    convictions = collections.defaultdict(list)
    for number, ruling in record.incidents.items():
        findings = ruling.record["verdict"]["findings"]
        hosts = {host for f in findings if f["rule"] == "fatal_record" for host in f["hosts"]}
        for fault in (each for each in record.named_faults(ruling) if each["target"] in hosts):
            convictions[fault["target"], fault["at_s"]].append(number)
    for (host, _), numbers in convictions.items():
        if len(numbers) > 1:
            yield f"one fatal record on {host} caused verdicts {numbers}"
    answers, left = collections.defaultdict(set), {}  # the roots that a plan left for a later one
    for entry in record.planned:
        closings = {each["incident"]: each for each in entry.closings}
        for number in filter(record.incidents.get, entry.plan["incidents"]):
            its = closings.get(number, {})
            before, left[number] = left.get(number), set(its.get("rest", ()))
            if before and not left[number] < before:
                yield f"a further plan for incident {number} leaves no fewer of its roots"
            for fault in record.named_faults(record.incidents[number]):
                host = fault["target"]
                is_due = host not in left[number] and (not before or host in before)
                if is_due or host in (*its.get("aside", ()), *its.get("struck", ())):
                    answers[fault["what"], host, fault["at_s"]].add(entry.plan["epoch"])
    for (what, host, _), epochs in answers.items():
        if len(epochs) > 1:
            yield f"one fault on {host} ({what}) caused the plans of epochs {sorted(epochs)}"


def recurrence(record: Record) -> Iterator[str]:
    """A rank that is killed as it starts, on one host and then another, is held against neither."""
    stepped = {(note["host"], note["generation"]) for note in record.of("step")}
    healing = {entry.plan["epoch"] for entry in record.planned if entry.plan["scope"] == "partial"}
    cleared = {n for entry in record.entries for each in entry.closings for n in each["clears"]}
    for number, ruling in record.incidents.items():
        faults = record.open_faults(ruling.at_s)
        kills = [f for f in faults if f["what"] == KILLED]
        early = [f for f in kills if (f["target"], f["generation"]) not in stepped]
        for rank in recurring_ranks(ruling.record["verdict"]):
            if len({fault["target"] for fault in faults if fault["rank"] == rank}) < 2:
                yield f"incident {number} says that a failure followed rank {rank}, but none did"
            for earlier in set(range(1, number)) - cleared:
                named = record.named_faults(record.incidents[earlier])
                if any(fault in early and fault["rank"] == rank for fault in named):
                    yield f"incident {earlier} was not cleared, though its error followed the job"
            same = [fault for fault in kills if fault["rank"] == rank]
            healers = [f for f in same if f in early and f["generation"] in healing]
            if len(same) == 2 and same[0] not in early and same[1] in healers:
                yield f"incident {number} takes a kill in training and one in healing for one error"
        for fault in (f for f in record.named_faults(ruling) if f in early):
            before = early[: early.index(fault)]
            if any(f["rank"] == fault["rank"] and f["target"] != fault["target"] for f in before):
                yield f"incident {number} blames {fault['target']} for an error that came back"


def replay(record: Record) -> Iterator[str]:
    """The ledger, every coordinator at every time, and an offline replay all agree."""
    replayed = {note["number"]: note["output"] for note in record.of("replay")}
    for number in record.incidents.keys() - replayed.keys():
        yield f"incident {number} could not be replayed"
    for read in record.of("incident"):
        number, entry = read["number"], record.incidents.get(read["number"])
        served = (json.loads(read["verdict"]), read["bundle"])
        if not entry or served != (entry.record["verdict"], entry.record["bundle"]):
            yield f"{read['node']} served an incident {number} that is not the ledger's"
        if replayed.get(number, read["verdict"]) != read["verdict"]:
            yield f"incident {number} replays to other bytes than {read['node']} served"


def certificates(record: Record) -> Iterator[str]:
    """Whoever is named has an evidence chain, and a proof that the verifier accepts, over no less
    than the job's limit. A provisional verdict may come sooner, but then its plan may not."""
    for note in record.of("replay"):
        if note["code"] or note["error"]:
            yield f"incident {note['number']} does not pass `replay`: {note['error'].strip()}"
    for number, ruling in record.incidents.items():
        for finding in (f for f in ruling.record["verdict"]["findings"] if f["hosts"]):
            if not any(link["host"] in finding["hosts"] for link in finding["chain"]):
                yield f"incident {number} names {finding['hosts']} with no chain that shows them"
            limit_s = least_s(record, ruling.record["verdict"], finding)
            if not (proof := finding.get("proof")):
                yield f"incident {number} names {finding['hosts']} with no proof"
            elif finding["rule"] in TIMED and proof.get("window_s", 0) < limit_s:
                yield f"incident {number} proves only {proof.get('window_s', 0)} s"
    yield from _early_plans(record)


def _early_plans(record: Record) -> Iterator[str]:
    for entry in (each for each in record.planned if each.plan["trigger"] == "failure"):
        rulings = list(filter(None, map(record.incidents.get, entry.plan["incidents"])))
        found = [(r.at_s, f) for r in rulings for f in r.record["verdict"]["findings"]]
        if found and all(
            f.get("early") and f["rule"] in TIMED and f.get("proof") for _, f in found
        ):
            lasted_s = max(entry.at_s - at_s + f["proof"].get("window_s", 0) for at_s, f in found)
            fewest_s, most_s = _stalled_s(record, rulings, entry.at_s)
            lasted_s, limit_s = min(lasted_s, most_s), stall_limit_s(record)
            if fewest_s < limit_s and lasted_s + HEARTBEAT_S < limit_s:
                yield f"epoch {entry.plan['epoch']} acts on a stall of only {lasted_s:.1f} s"


def _stalled_s(record: Record, rulings: list[Entry], at_s: float) -> tuple[float, float]:
    """The least and the most that the stall had lasted, by the audit's own clock.

    A proof is as old as the reports that it cites, so it can fall short of the first.
    """
    faults = [f for ruling in rulings for f in record.named_faults(ruling) if f["what"] in STALLS]
    lasting = (at_s - fault["at_s"] for fault in faults if not record.has_ended(fault, at_s))
    since_s = []
    for fault in faults:
        own = (note["at_s"] for note in record.of("step") if note["host"] == fault["target"])
        since_s.append(at_s - max((s for s in own if s < fault["at_s"]), default=-inf))
    return max(lasting, default=0.0), max(since_s, default=inf)


def follow_ups(record: Record) -> Iterator[str]:
    """A verdict is followed up at most once, whichever coordinators die meanwhile."""
    waiting = set()
    for entry in record.entries:
        waiting |= {number for number, ruling in record.incidents.items() if ruling is entry}
        if entry.record["type"] == "FollowUp":
            if (number := entry.record["incident"]) not in waiting:
                yield f"slot {entry.slot} follows up incident {number}, which awaits nothing"
            waiting.discard(number)
