"""Promises 3 and 4: one plan an epoch, which touches only what depends on its roots."""

import collections
from collections.abc import Collection, Iterator
from math import inf

from audit.checks.record import Entry, Record, recurring_ranks
from audit.checks.timing import STALLS
from audit.layout import replica_of, replicas_at


def _verdicts(record: Record, entry: Entry) -> list[dict]:
    rulings = filter(None, map(record.incidents.get, entry.plan["incidents"]))
    return [ruling.record["verdict"] for ruling in rulings if ruling.slot <= entry.slot]


def _resumed(record: Record, entry: Entry) -> set[str]:
    """The roots of a plan's verdicts whose stalls had ended, and whose old ranks train on."""
    rulings = filter(None, map(record.incidents.get, entry.plan["incidents"]))
    faults = [fault for ruling in rulings for fault in record.named_faults(ruling)]
    over = [f for f in faults if f["what"] in STALLS and record.has_ended(f, entry.at_s)]
    next_s = min((each.at_s for each in record.planned if each.slot > entry.slot), default=inf)
    stepping = {note["host"] for note in record.of("step") if entry.at_s < note["at_s"] < next_s}
    lasting = {fault["target"] for fault in faults if fault not in over}
    return ({fault["target"] for fault in over} & stepping) - lasting


def _dependents(record: Record, entry: Entry, resumed: Collection[str] = ()) -> set[int]:
    """The replicas with a rank on a host that the plan's verdicts, or its eviction, name.

    An error that follows the job has ranks for its roots. `recurrence` checks that it did follow.
    """
    roots = {host for verdict in _verdicts(record, entry) for host in verdict["hosts"]}
    roots.difference_update(resumed)
    roots.update(entry.record.get("hosts", ()))
    held = [place for place, host in enumerate(entry.before) if host in roots]
    ranks = [rank for verdict in _verdicts(record, entry) for rank in recurring_ranks(verdict)]
    followed = {replica_of(record.job, rank) for rank in ranks}
    return followed.union(*(replicas_at(record.job, place) for place in held))


def _evicted(record: Record, entry: Entry) -> set[int]:
    """The replicas on hosts that an operator had evicted before it, and not released."""
    hosts: set[str] = set()
    for earlier in record.entries[: entry.slot]:
        if earlier.record["type"] == "Evict":
            hosts.update(earlier.record["hosts"])
        elif earlier.record["type"] == "Release":
            hosts.difference_update(earlier.record["hosts"])
    held = (place for place, host in enumerate(entry.before) if host in hosts)
    return {replica for place in held for replica in replicas_at(record.job, place)}


def _resized(record: Record, entry: Entry) -> set[int]:
    """Those between the job's last size and the one that an operator had asked for."""
    standby, earlier = record.job.get("standby", 0), record.entries[: entry.slot]
    asked = [e.record["size"] for e in earlier if e.record["type"] == "Resize" and e.request_id]
    sizes = [e.plan["size"] + standby for e in earlier if e.plan and e.plan.get("size")]
    before = sizes[-1] if sizes else record.job["dp"]
    return set(range(*sorted((before, asked[-1] + standby)))) if asked else set()


def _walk(record: Record) -> Iterator[tuple[Entry, set[int], set[int]]]:
    """Each plan, with the replicas that were parked, and healing, just before it."""
    parked: set[int] = set()
    healing: set[int] = set()
    for entry in record.entries:
        if entry.record["type"] == "Healed":
            healing = healing - set(entry.record["replicas"])
        elif plan := entry.plan:
            yield entry, parked, healing
            parked = parked - set(plan["replicas"]) | set(plan["parked"])
            healing = (healing | set(plan["replicas"])) - parked


def epochs(record: Record) -> Iterator[str]:
    for expected, entry in enumerate(record.planned, 1):
        if entry.plan["epoch"] != expected:
            yield f"plan number {expected}, in slot {entry.slot}, opens epoch {entry.plan['epoch']}"
    answered = collections.Counter(n for entry in record.planned for n in entry.plan["incidents"])
    yield from (f"incident {number} has {n} plans" for number, n in answered.items() if n > 1)
    committed = {entry.plan["epoch"]: entry.plan for entry in record.planned}
    for read in record.of("incident"):
        if read["plan"] and read["plan"] != committed.get(read["plan"]["epoch"]):
            yield f"{read['node']} served another plan for epoch {read['plan']['epoch']}"


def scope(record: Record) -> Iterator[str]:
    for entry, parked, healing in _walk(record):
        plan = entry.plan
        if plan["scope"] == "full":
            continue
        needed = _dependents(record, entry)
        allowed = {
            "refill": parked,
            "stalled_healing": healing,
            "eviction": needed | _evicted(record, entry),
            "resize": _resized(record, entry),
        }.get(plan["trigger"], needed)
        touched = set(plan["replicas"]) | set(plan["parked"]) - parked
        moved = {r for place in plan["moves"] for r in replicas_at(record.job, int(place))}
        if extra := (touched | moved - parked) - allowed:
            yield f"epoch {plan['epoch']} touches replicas {sorted(extra)}, which depend on no root"
        if left := _dependents(record, entry, _resumed(record, entry)) - touched - parked:
            yield f"epoch {plan['epoch']} leaves replicas {sorted(left)} running on a root"


def escalation(record: Record) -> Iterator[str]:
    """A full restart is marked as one, and has a true reason. An unchanged script has no other."""
    asked = [note["body"]["request_id"] for note in record.of("action")]
    for entry, parked, healing in _walk(record):
        plan, everyone = entry.plan, set(range(record.job["dp"]))
        if plan["scope"] != "full":
            if not record.job["elastic"] or set(plan["replicas"]) == everyone:
                yield f"epoch {plan['epoch']} is a full restart, and is not marked as one"
            continue
        others = everyone - _dependents(record, entry)
        true = {
            "operator": entry.request_id.endswith(tuple(asked)),
            "closure_is_whole_job": not others or not record.job["elastic"],
            "no_live_holder": not others - parked - healing,
            "below_min_replicas": len(others - parked - healing) < record.job["min_replicas"],
            "no_root": any(
                verdict["outcome"] == "unattributed" and not recurring_ranks(verdict)
                for verdict in _verdicts(record, entry)
            ),
        }
        if not plan["reason"] or not true.get(plan["escalation"]):
            yield f"epoch {plan['epoch']} restarts everything without cause: {plan['escalation']}"


def places(record: Record) -> Iterator[str]:
    """No host holds two places, and none with broken hardware gets one until it is released."""
    aside: set[str] = set()
    for entry in record.entries:
        if entry.record["type"] == "Release":
            aside -= set(entry.record["hosts"])
        for finding in entry.record.get("verdict", {}).get("findings", ()):
            if finding["rule"] == "fatal_record" and not finding["sound_hardware"]:
                aside.update(finding["hosts"])
        if not entry.plan:
            continue
        restarted = set(entry.plan["replicas"]) - set(entry.plan["parked"])
        for place, host in enumerate(entry.after):
            if host and entry.after.count(host) > 1:
                yield f"{host} holds two places in epoch {entry.plan['epoch']}"
            if host in aside and replicas_at(record.job, place) & restarted:
                yield f"epoch {entry.plan['epoch']} starts ranks on {host}, which is quarantined"


def barred(record: Record) -> Iterator[str]:
    """A host with a fatal record or an eviction gets no new place until it is released.

    The reasons are the faults and requests that the audit made, and those in the ledger. One of the
    audit's counts from the first entry that acts against its host, whatever that entry calls it.
    """
    unseen = [fault for fault in record.of("failure") if "fatal" in fault["what"]]
    against: set[str] = set()
    for entry in record.entries:
        kind = entry.record["type"]
        if kind == "Release":
            against -= set(entry.record["hosts"])
        elif kind == "Evict":
            against.update(entry.record["hosts"])
        elif kind == "SetAside":
            against.update(entry.record["aside"], entry.record["noted"])
        for host in (*dict(entry.aside), *entry.record.get("noted", ())):
            if seen := [f for f in unseen if f["target"] == host and f["at_s"] < entry.at_s]:
                unseen = [fault for fault in unseen if fault not in seen]
                against.add(host)
        for old, host in zip(entry.before, entry.after, strict=True):
            if host != old and host in against:
                yield f"slot {entry.slot} gives a place to {host}, which was never released"
    for fault in unseen:
        yield f"the fatal record of {fault['target']} at {fault['at_s']:.3f} never set it aside"


def repeats(record: Record) -> Iterator[str]:
    """A released host whose undated line comes again gets no place until it passes a diagnosis.

    One test answers a line that keeps coming, until the host's next release.
    """
    for note in record.of("repeat"):
        host, is_answered, is_fenced = note["host"], False, False
        for entry in record.entries:
            made, is_later = entry.record, entry.at_s > note["at_s"]
            is_its = made["type"] in ("Release", "QueueDiagnosis") and host in made["hosts"]
            if made["type"] == "Release" and is_its and not is_later:
                is_answered = False
            elif made["type"] == "QueueDiagnosis" and is_its and made.get("fenced"):
                is_answered, is_fenced = True, is_later
            elif made["type"] == "Diagnosed" and host in made["conclusions"]:
                is_fenced &= made["conclusions"][host]["outcome"] != "passed"
            if is_fenced and host in entry.after and host not in entry.before:
                yield f"slot {entry.slot} gives a place to {host}, which has passed no diagnosis"
        if not is_answered:
            yield f"the line that {host} repeated at {note['at_s']:.3f} never fenced it"


def removals(record: Record) -> Iterator[str]:
    """A spare that was removed gets no place, and does not rejoin, until an operator adds it."""
    removed: set[str] = set()
    for entry in record.entries:
        if entry.record["type"] == "RemoveSpares":
            removed.update(entry.record["hosts"])
        elif entry.record["type"] == "AddSpares":
            if not entry.request_id and (back := sorted(removed & {*entry.record["hosts"]})):
                yield f"slot {entry.slot} adds {back} again, though nobody asked"
            removed -= set(entry.record["hosts"])
        if placed := sorted(removed.intersection(entry.after)):
            yield f"{placed} held a place after being removed from the pool"


def restores(record: Record) -> Iterator[str]:
    """A full restart goes on from its plan's checkpoint, and loses none of the ledger's.

    One may go on from a later checkpoint only if it says so, and only from a step that was applied
    before it on a host that the audit had since made to die.
    """
    recorded = 0
    for entry in record.entries if record.job.get("elastic") else ():
        if entry.record["type"] == "Checkpointed":
            _, recorded = entry.record["checkpoint"]
        elif entry.plan and entry.plan["scope"] == "full":
            epoch, (_, step) = entry.plan["epoch"], entry.plan["restore"] or (0, 0)
            recorded = step if entry.plan.get("is_rollback") else recorded
            if step < recorded:
                yield f"epoch {epoch} loads step {step}, though the ledger holds step {recorded}"
            steps = [n["step"] for n in record.of("step") if n["generation"] == epoch]
            faults = record.open_faults(entry.at_s) if entry.plan.get("or_later") else ()
            died = {each["target"]: each["at_s"] for each in faults if each["what"] == "host dead"}
            theirs = (n for n in record.of("step") if n["host"] in died)
            latest = max([step, *(n["step"] for n in theirs if n["at_s"] < entry.at_s)])
            if not step < min(steps, default=step + 1) <= latest + 1:
                yield f"epoch {epoch} was to load step {step}, and began with step {min(steps)}"


def paused(record: Record) -> Iterator[str]:
    """While plans are paused, only an operator makes one."""
    held = False
    for entry in record.entries:
        held = {"Pause": True, "Resume": False}.get(entry.record["type"], held)
        if held and entry.plan and entry.plan["trigger"] not in ("operator", "eviction"):
            yield f"epoch {entry.plan['epoch']} opened while plans were paused"
