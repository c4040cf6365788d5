"""Planned work is done as it was asked for, costs no batch, and deletes nothing.

`actions` checks that each request is one record, `scope` what its plans touch, `restores` the step
that a rollback goes on from, and `innocence` and `aside` that none of this gets a host blamed.
"""

import itertools
from collections.abc import Iterator

from audit.checks.ledger import floor_at
from audit.checks.record import Record


def moves(record: Record) -> Iterator[str]:
    """An eviction that no host's fault disturbs leaves every step with all its batches."""
    for moved in record.of("moved"):
        during = (n for n in record.of("step") if moved["from_s"] < n["at_s"] < moved["at_s"])
        used = {note["step"]: int(note["batches"]) for note in during}
        for step in (each for each in used if each - 1 in used):
            if (batches := used[step] - used[step - 1]) != moved["seats"]:
                yield f"step {step} trained {batches} batches, while a standby covered for a move"


def rollbacks(record: Record) -> Iterator[str]:
    """The job goes back to the step that was asked for, and what it had saved stays."""
    asked = {n["body"]["request_id"]: n["body"].get("step") for n in record.of("action")}
    for entry in record.planned:
        step = asked.get(entry.request_id.rpartition("/")[2])
        if step != (entry.plan["restore"][1] if entry.plan.get("is_rollback") else None):
            yield f"slot {entry.slot} loads {entry.plan['restore']}, where {step} was asked for"
    for note, later in itertools.product(record.of("rolled back"), record.of("folder")):
        if later["at_s"] > note["at_s"] and (
            lost := {*note["checkpoints"]} - {*later["checkpoints"]}
        ):
            yield f"{sorted(lost)} were deleted after a rollback"


def backups(record: Record) -> Iterator[str]:
    """One that succeeds has each record that was seen, and each event acknowledged, before it.

    Any other may lack some, but has none that the ledger does not.
    """
    seen_by = floor_at(record)
    ledger = [[e.slot, record.values[record.shas[e.slot]]["wall_ns"]] for e in record.entries]
    for note in record.of("backup"):
        what = f"the backup of {note['node']} at {note['sent_s']:.3f}"
        held = note["held"] or {"records": [], "events": []}
        if held["records"] != ledger[: len(held["records"])]:
            yield f"{what} has other records than the ledger"
        if note["code"]:
            continue
        if (lacks := seen_by(note["sent_s"]) - len(held["records"])) > 0:
            yield f"{what} lacks {lacks} records"
        posts = (post for post in record.succeeded("post") if post["at_s"] < note["sent_s"])
        acknowledged = {event for post in posts for event in post["answer"]["events"]}
        if lost := acknowledged.difference(held["events"]):
            yield f"{what} lacks {len(lost)} events"
    if record.of("backup") and all(note["code"] for note in record.of("backup")):
        yield "no backup succeeded"
