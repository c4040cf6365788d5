"""What an incident cost is one figure, whoever is asked and whenever."""

from collections.abc import Iterator
from typing import Any

from audit.checks.record import Record


def costs(record: Record) -> Iterator[str]:
    """A settled cost never changes or comes unsettled, and every cost is settled in the end."""
    settled: dict[int, tuple[float, dict[str, Any]]] = {}
    for read in record.of("costs"):
        for number, cost in read["costs"]:
            since_s, first = settled.get(number, (read["at_s"], None))
            if cost and min(cost["lost_s"] or 0, cost["replica_steps_dropped"]) < 0:
                yield f"incident {number} cost less than nothing at {read['node']}"
            if cost and cost["settled"]:
                if cost != settled.setdefault(number, (since_s, cost))[1]:
                    yield f"incident {number} was settled as {first}, and as {cost}"
            elif first and not read["stale"] and since_s < read["sent_s"]:
                yield f"incident {number} came unsettled at {read['node']}"
            elif cost and read["final"] and record.of("finished"):
                yield f"incident {number} was never settled"
        if read["final"]:
            priced = {number for number, cost in read["costs"] if cost}
            planned = {number for entry in record.planned for number in entry.plan["incidents"]}
            if missing := sorted(planned - priced):
                yield f"incidents {missing} had plans, and have no cost at {read['node']}"
