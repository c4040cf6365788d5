"""Each verdict closes truthfully, and nothing is dropped or set aside without cause."""

import collections
import itertools
from collections.abc import Iterator
from math import inf

from audit.checks.record import Entry, Record
from audit.history import Note
from audit.layout import replicas_at

# The breaker trips at 2% of the hosts within an hour, and at least four. These jobs are small.
BREAKER_HOSTS, BREAKER_S = 4, 3600
RESUMED_S = 10.0  # for the product to see that a root moves again, outages included
NEWS_S = 1.0  # for a step to reach a coordinator: two heartbeats
UNSEEN_S = 3.0  # a host is judged from outside 4 s after its last heartbeat, which may be 1 s old
STILL_S = 3.0  # Some fifteen steps. Their times are only known to about a second.
_UPSETS = "Ruling", "SitOut", "Withdraw", "Leave", "Regroup", "SetAside"


def closings(record: Record) -> Iterator[str]:
    """Each incident closes once, except that a replaced one may later be confirmed.

    A closing that leaves some roots does not close it. The last one is then about those alone.
    """
    hows, closed_s, left = collections.defaultdict(list), {}, {}
    for entry in record.entries:
        for closing in entry.closings:
            if (rest := closing.get("rest")) and not hows[closing["incident"]]:
                left[closing["incident"]] = rest
            else:
                hows[closing["incident"]].append(closing["how"])
            closed_s[closing["incident"]] = entry.at_s
            if closing["struck"] and closing["how"] != "confirmed":
                yield f"incident {closing['incident']} strikes a host without being confirmed"
    planned = {number for entry in record.planned for number in entry.plan["incidents"]}
    for number, ruling in record.incidents.items():
        how, findings = hows[number], ruling.record["verdict"]["findings"]
        # An `End` closes what is still open, and a stall may have ended just before it.
        if not how and any(_ended_lately(record, ruling, e.at_s) for e in record.typed("End")):
            continue
        roots = left.get(number)
        faults = (f for f in record.named_faults(ruling) if not roots or f["target"] in roots)
        if len(how) != 1 and how != ["replaced", "confirmed"]:
            yield f"incident {number} closed as {how}" if how else f"incident {number} never closed"
        elif how != ["confirmed"] and all(each["rule"] == "fatal_record" for each in findings):
            yield f"incident {number} has a fatal record, and closed as {how}"
        elif how == ["resumed"] and (
            (number in planned and not roots)
            or not all(record.has_ended(fault, closed_s[number]) for fault in faults)
        ):
            yield f"incident {number} closed as resumed, though its root never moved again"


def _ended_lately(record: Record, ruling: Entry, at_s: float) -> bool:
    faults = record.named_faults(ruling)
    return bool(faults) and all(
        record.has_ended(fault, at_s) and not record.has_ended(fault, at_s - RESUMED_S)
        for fault in faults
    )


def aside(record: Record) -> Iterator[str]:
    """Only a broken host is struck or set aside, and one that was merely silent comes back."""
    strikes: collections.Counter[str] = collections.Counter()
    absent: set[str] = set()
    returned: set[str] = set()
    tried: set[str] = set()  # that passed a diagnosis after an origin, so the next is their second
    named: set[str] = set()  # as the one origin of an incident
    barred: set[str] = set()  # for more than an absence, so that only a release brings them back
    for entry in record.entries:
        if any(closing["clears"] for closing in entry.closings):
            barred.clear()  # any of those reasons may have gone
            named.clear()
            tried.clear()
        barred.update(host for host, why in entry.aside if why["standing"] != "absent")
        if entry.record["type"] == "Release":
            absent -= barred.intersection(entry.record["hosts"])
            barred.difference_update(entry.record["hosts"])
            named.difference_update(entry.record["hosts"])
            tried.difference_update(entry.record["hosts"])
        if entry.record["type"] == "Return":
            absent -= set(entry.record["hosts"])
            returned.update(entry.record["hosts"])
        ended = entry.record["conclusions"] if entry.record["type"] == "Diagnosed" else {}
        passed = {host for host, found in ended.items() if found["outcome"] == "passed"}
        returned |= passed & absent
        tried |= passed & named
        absent -= passed
        if entry.record["type"] == "Diagnosed" and entry.record["aside"]:
            yield f"slot {entry.slot} fails {sorted(entry.record['aside'])}, whose CPUs are sound"
        if entry.record["type"] == "SetAside":
            faults = [fault for fault in record.of("failure") if fault["at_s"] < entry.at_s]
            fatal = {fault["target"] for fault in faults if "fatal" in fault["what"]}
            if sound := sorted({*entry.record["aside"], *entry.record["noted"]} - fatal):
                yield f"slot {entry.slot} holds a record against {sound}, which logged none"
        for closing in entry.closings:
            if not (ruling := record.incidents.get(closing["incident"])):
                continue
            faults = {fault["target"]: fault["what"] for fault in record.named_faults(ruling)}
            if sound := sorted({*closing["aside"], *closing["struck"]} - faults.keys()):
                yield f"incident {closing['incident']} acts against sound hosts: {sound}"
            strikes.update(closing["struck"])
            findings = ruling.record["verdict"]["findings"]
            silent = {host for f in findings if f["rule"] == "silent_host" for host in f["hosts"]}
            for host, why in closing["aside"].items():
                too_few = strikes[host] + 1 < record.job["policy"]["max_strikes"]
                if why["standing"] == "absent":
                    absent.add(host)
                elif host in silent - returned - tried:
                    yield f"{host} is {why['standing']} for its first silence"
                elif faults.get(host) == "rank killed" and _was_unseen(record, ruling, host):
                    if why["standing"] != "suspect" and host not in named:
                        yield f"{host} is {why['standing']} for its first origin"
                elif faults.get(host) == "rank killed" and too_few:
                    yield f"{host} is {why['standing']} after only {strikes[host]} earlier strikes"
            alone = {f["hosts"][0] for f in findings if len(f["hosts"]) == 1}
            named |= alone & closing["aside"].keys() if entry.plan else set()
    yield from (f"{host} was absent, and never returned" for host in sorted(absent))


def _was_unseen(record: Record, ruling: Entry, host: str) -> bool:
    """Whether it was judged from outside, once the audit had kept its agent away for long enough.

    Nobody saw the process end, so the host is an origin, which is diagnosed and gets no strike.
    """
    findings = ruling.record["verdict"]["findings"]
    if not any(each["rule"] == "unseen_root" and host in each["hosts"] for each in findings):
        return False
    heard_s = ruling.at_s - NEWS_S
    backs_s = [n["at_s"] for n in record.of("agent back") if n["host"] == host]
    back_s = max((at_s for at_s in backs_s if at_s < heard_s), default=-inf)
    kills = (n for n in record.of("failure") if (n["what"], n["target"]) == ("agent killed", host))
    return any(back_s < kill["at_s"] <= ruling.at_s - UNSEEN_S for kill in kills)


def breaker(record: Record) -> Iterator[str]:
    """A host is quarantined only while the breaker is closed, and held only once it has tripped."""
    taken_s: dict[str, float] = {}
    for entry in record.entries:
        for host in entry.record["hosts"] if entry.record["type"] == "Release" else ():
            taken_s.pop(host, None)
        for host, why in entry.aside:
            recent = sum(entry.at_s - at_s < BREAKER_S for h, at_s in taken_s.items() if h != host)
            if why["standing"] == "quarantined":
                taken_s[host] = entry.at_s
                if recent >= BREAKER_HOSTS:
                    yield f"{host} is {why['standing']} after {recent} others within the hour"
            elif why["standing"] == "held" and recent < BREAKER_HOSTS:
                yield f"{host} is held after only {recent} others within the hour"


def sit_outs(record: Record) -> Iterator[str]:
    """Nobody sits out who did not stop."""
    for entry in record.typed("SitOut"):
        pauses = [n for n in record.open_failures(entry.at_s) if n["what"] == "rank paused briefly"]
        pauses = [pause for pause in pauses if not _is_over(record, pause, entry.at_s - NEWS_S)]
        broken = {fault["target"] for fault in record.stopping_faults(entry.at_s) + pauses}
        places = [place for place, host in enumerate(entry.before) if host in broken]
        stopped = {replica for place in places for replica in replicas_at(record.job, place)}
        if not record.job["policy"]["sit_out"]:
            yield f"slot {entry.slot} sits a replica out, though that is turned off"
        if sound := sorted(set(entry.record["replicas"]) - stopped):
            yield f"slot {entry.slot} sits out {sound}, with no fault: {entry.record['reason']}"


def _is_over(record: Record, pause: Note, by_s: float) -> bool:
    """Whether the paused rank had been let go, and its host had applied a step since."""
    later = (n for n in record.of("pause ended", "step") if pause["at_s"] < n["at_s"] < by_s)
    kinds = [note["kind"] for note in later if note["host"] == pause["target"]]
    return "pause ended" in kinds and kinds[-1] == "step"


def unharmed(record: Record) -> Iterator[str]:
    """However coordinators and agents fail, a job with no fault keeps its processes and its pace.

    An unchanged script whose only fault is a stall is not restarted before its time-out.
    """
    for entry in record.planned:
        faults = record.stopping_faults(entry.at_s)
        stalls = [fault for fault in faults if fault["what"] == "rank hung"]
        if not record.job["elastic"] and entry.plan["trigger"] == "failure" and faults == stalls:
            yield f"epoch {entry.plan['epoch']} ends a script that could still have gone on"
    if not record.of("goal")[0].get("is_healthy"):
        return
    for entry in record.entries:
        if entry.plan or entry.record["type"] in _UPSETS:
            yield f"slot {entry.slot} has a {entry.record['type']}, in a healthy job"
    steps_s = [note["at_s"] for note in record.of("step", "stopping")]
    for last_s, next_s in itertools.pairwise(steps_s):
        if next_s - last_s > STILL_S:
            yield f"a healthy job stood still for {next_s - last_s:.1f} s from {last_s:.3f}"
