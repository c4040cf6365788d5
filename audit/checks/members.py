"""The list of coordinators changes only as asked, one at a time, and all go by it."""

import bisect
from collections.abc import Iterator

from audit.checks.ledger import floor_at
from audit.checks.record import Record


def membership(record: Record) -> Iterator[str]:
    """Only a member proposes, and a confirmed read gives no list that had been superseded."""
    if not (firsts := record.of("goal")[0].get("coordinators")):
        return
    asked = {note["body"]["request_id"]: note["body"] for note in record.of("action")}
    lists, from_slots = [set(firsts)], [0]
    for entry in record.entries:
        if (by := record.values[record.shas[entry.slot]]["by"]) not in lists[-1]:
            yield f"slot {entry.slot} was proposed by {by}, which was no coordinator"
        if entry.record["type"] != "Coordinators":
            continue
        wish = asked.get(entry.request_id.rpartition("/")[2], {})
        verb, name = wish.get("verb"), wish.get("name")
        *_, names, _, _ = entry.record["members"]
        expected = lists[-1] - {name} if verb == "retire" else lists[-1] | {name}
        if set(names) != expected or (name in lists[-1]) == (verb == "add"):
            yield f"slot {entry.slot} turns {sorted(lists[-1])} into {names}, for {verb} {name}"
        lists.append(set(names))
        from_slots.append(entry.slot + 1)
    floor = floor_at(record)
    for read in (note for note in record.of("status") if not note["stale"]):
        current = lists[bisect.bisect(from_slots, floor(read["sent_s"])) - 1 :]
        if set(read["members"]) not in current:
            yield f"{read['node']} confirmed that the coordinators are {read['members']}"
