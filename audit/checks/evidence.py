"""Promise 1: acknowledged events survive."""

from collections.abc import Iterator

from audit.checks.record import Record


def durability(record: Record) -> Iterator[str]:
    """Every coordinator ends with each acknowledged event, once, unchanged, under one id."""
    first_ids: dict[str, list[str]] = {}
    acknowledged: dict[str, str] = {}
    for post in record.succeeded("post"):
        body, ids = post["body"], post["answer"]["events"]
        if first_ids.setdefault(body["id"], ids) != ids or len(ids) != len(body["lines"]):
            yield f"post {body['id']} was acknowledged as {first_ids[body['id']]} and as {ids}"
        acknowledged.update(zip(ids, body["lines"], strict=False))
    for stored in record.of("stored"):
        wrong = [e for e, line in acknowledged.items() if stored["events"].get(e) != [line]]
        if wrong:
            yield f"{stored['node']} lost, changed or doubled {len(wrong)} events: {wrong[:3]}"


def delivery(record: Record) -> Iterator[str]:
    """No host lost power, so every kernel log line arrives, whatever happened to its agent."""
    for stored in record.of("stored"):
        if missing := stored["storm_missing"]:
            yield f"{stored['node']} lacks {len(missing)} storm lines, from number {missing[0]}"
