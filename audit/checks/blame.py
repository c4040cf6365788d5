"""Promise 2: a verdict names only roots, and replays to the same bytes."""

import collections
import json
import math
from collections.abc import Iterator

from audit.checks.record import Record
from audit.history import Note


def _open_faults(record: Record, at_s: float) -> list[Note]:
    """The blameworthy faults injected before `at_s`, and since the job was last whole."""
    whole_s = max((n["at_s"] for n in record.of("whole") if n["at_s"] < at_s), default=-math.inf)
    return [n for n in record.of("failure") if n["blameworthy"] and whole_s < n["at_s"] < at_s]


def innocence(record: Record) -> Iterator[str]:
    """Victims, loud hosts, and hosts whose fault came only later are all innocent."""
    for number, entry in record.incidents.items():
        verdict = entry.record["verdict"]
        broken = {fault["target"] for fault in _open_faults(record, entry.at_s)}
        if innocent := sorted(set(verdict["hosts"]) - broken):
            yield f"incident {number} names {innocent}, which had no fault: {verdict['summary']}"
        elif not broken:
            yield f"incident {number} came with nothing broken: {verdict['summary']}"
        if bool(verdict["hosts"]) == (verdict["outcome"] == "unattributed"):
            yield f"incident {number} is {verdict['outcome']}, with hosts {verdict['hosts']}"


def once(record: Record) -> Iterator[str]:
    """One fault causes one plan."""
    answers = collections.defaultdict(set)
    for entry in record.planned:
        for ruling in filter(None, map(record.incidents.get, entry.plan["incidents"])):
            for fault in _open_faults(record, ruling.at_s):
                if fault["target"] in ruling.record["verdict"]["hosts"]:
                    answers[fault["what"], fault["target"], fault["at_s"]].add(entry.plan["epoch"])
    for (what, host, _), epochs in answers.items():
        if len(epochs) > 1:
            yield f"one fault on {host} ({what}) caused the plans of epochs {sorted(epochs)}"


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
