"""Each verdict closes truthfully, and nothing is dropped or set aside without cause."""

import collections
from collections.abc import Iterator

from audit.checks.record import Record
from audit.layout import replicas_at

# The breaker trips at 2% of the hosts within an hour, and at least four. These jobs are small.
BREAKER_HOSTS, BREAKER_S = 4, 3600


def closings(record: Record) -> Iterator[str]:
    """Each incident closes once, except that a replaced one may later be confirmed."""
    hows = collections.defaultdict(list)
    for entry in record.entries:
        for closing in entry.closings:
            hows[closing["incident"]].append(closing["how"])
            if closing["struck"] and closing["how"] != "confirmed":
                yield f"incident {closing['incident']} strikes a host without being confirmed"
    planned = {number for entry in record.planned for number in entry.plan["incidents"]}
    for number, ruling in record.incidents.items():
        how, findings = hows[number], ruling.record["verdict"]["findings"]
        if len(how) != 1 and how != ["replaced", "confirmed"]:
            yield f"incident {number} closed as {how}" if how else f"incident {number} never closed"
        elif how != ["confirmed"] and all(each["rule"] == "fatal_record" for each in findings):
            yield f"incident {number} has a fatal record, and closed as {how}"
        elif how == ["resumed"] and (number in planned or record.named_faults(ruling)):
            # No fault of the audit's ends before its ranks have been replaced.
            yield f"incident {number} closed as resumed, though its root never moved again"


def aside(record: Record) -> Iterator[str]:
    """Only a broken host is struck or set aside, and one that was merely silent comes back."""
    strikes: collections.Counter[str] = collections.Counter()
    absent: set[str] = set()
    returned: set[str] = set()
    for entry in record.entries:
        if entry.record["type"] == "Return":
            absent -= set(entry.record["hosts"])
            returned.update(entry.record["hosts"])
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
                elif host in silent - returned:
                    yield f"{host} is {why['standing']} for its first silence"
                elif faults.get(host) == "rank killed" and too_few:
                    yield f"{host} is {why['standing']} after only {strikes[host]} earlier strikes"
    yield from (f"{host} was absent, and never returned" for host in sorted(absent))


def breaker(record: Record) -> Iterator[str]:
    """A host is quarantined only while the breaker is closed, and held only once it has tripped."""
    taken_s: dict[str, float] = {}
    for entry in record.entries:
        for host in entry.record["hosts"] if entry.record["type"] == "Release" else ():
            taken_s.pop(host, None)
        for host, why in entry.aside:
            recent = sum(entry.at_s - at_s < BREAKER_S for h, at_s in taken_s.items() if h != host)
            if why["standing"] in ("quarantined", "suspect"):
                taken_s[host] = entry.at_s
                if recent >= BREAKER_HOSTS:
                    yield f"{host} is {why['standing']} after {recent} others within the hour"
            elif why["standing"] == "held" and recent < BREAKER_HOSTS:
                yield f"{host} is held after only {recent} others within the hour"


def sit_outs(record: Record) -> Iterator[str]:
    """Nobody sits out who did not stop."""
    for entry in record.typed("SitOut"):
        pauses = [n for n in record.open_failures(entry.at_s) if n["what"] == "rank paused briefly"]
        broken = {fault["target"] for fault in record.stopping_faults(entry.at_s) + pauses}
        places = [place for place, host in enumerate(entry.before) if host in broken]
        stopped = {replica for place in places for replica in replicas_at(record.job, place)}
        if not record.job["policy"]["sit_out"]:
            yield f"slot {entry.slot} sits a replica out, though that is turned off"
        if sound := sorted(set(entry.record["replicas"]) - stopped):
            yield f"slot {entry.slot} sits out {sound}, with no fault: {entry.record['reason']}"
