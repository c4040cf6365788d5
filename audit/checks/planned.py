"""Planned work is done as it was asked for, costs no sample, and deletes nothing.

`actions` checks that each request is one record, and `innocence` and `aside` that none of this
gets a host blamed.
"""

import collections
import itertools
import math
from collections.abc import Iterator
from pathlib import PurePath

from audit.checks.ledger import floor_at
from audit.checks.record import Entry, Record
from audit.history import Note
from audit.records import FATAL

RATE = 0.01  # as in audit/numbered.py
ROUNDING = 1e-7  # of one step in 32 bits. A wrong batch makes about 0.001


def _asked(record: Record) -> Iterator[tuple[str, Note, Entry]]:
    """Each request in the ledger, with its verb and the body that was sent."""
    sent = {note["body"]["request_id"]: note for note in record.of("action")}
    for entry in record.entries:
        if note := sent.get(entry.request_id.rpartition("/")[2]):
            yield note["path"].rpartition("/")[2], note["body"], entry


def operations(record: Record) -> Iterator[str]:
    """Each is listed once, ends as it should, and has had its effect by then."""
    ends = {note["request_id"]: note for note in record.of("operation")}
    for verb, body, entry in _asked(record):
        if not (end := ends.get(body["request_id"])):
            continue
        what, rows = f"the {verb} of slot {entry.slot}", end["rows"]
        if (said := [(row["slot"], row["outcome"]) for row in rows]) != [(entry.slot, end["due"])]:
            yield f"{what} was to end as {end['due']}, and is listed as {said}"
        elif verb in ("evict", "resize"):
            last = record.entries[rows[0]["ended_slot"]]
            if left := sorted({*body.get("hosts", ())} & {*last.after}):
                yield f"{what} is done, though {left} hold places"
            if last.size != body.get("replicas", last.size):
                yield f"{what} is done, with {last.size} replicas"


def codes(record: Record) -> Iterator[str]:
    """Only code that was rolled out trains, and no gradient of a canary that differs counts."""
    ended_s = {note["request_id"]: note["at_s"] for note in record.of("operation")}
    allowed = [(0.0, {"numbered.py"})]  # from each time on
    for _, body, entry in _asked(record):
        if (name := PurePath(body.get("file", "")).name) and not name.startswith("other"):
            allowed.append((entry.at_s, allowed[-1][1] | {name}))
            # Steps are dated late, so the old code's last ones may be read until the job is whole.
            end_s = ended_s.get(body["request_id"], math.inf)
            whole_s = (note["at_s"] for note in record.of("whole") if note["at_s"] > end_s)
            allowed.append((min(whole_s, default=math.inf), {name}))
    for note in (each for each in record.of("trained") if each["counted"]):
        names = next(names for from_s, names in reversed(allowed) if from_s <= note["at_s"])
        if note["code"] not in names:
            yield f"rank {note['rank']} of generation {note['generation']} trained {note['code']}"


def _lineages(record: Record) -> Iterator[tuple[int, list[Note], set[int]]]:
    """Each lineage, with a note for every step from the job's first, and the batches to skip."""
    steps: dict[int, dict[int, Note]] = collections.defaultdict(dict)
    for note in record.of("trained"):
        steps[record.lineage(note["generation"])].setdefault(note["step"], note)
    back = {e.plan["epoch"]: body for verb, body, e in _asked(record) if verb == "rollback"}
    path: list[Note] = []
    skips: list[tuple[int, range]] = []  # each with the step that it was asked for after
    for lineage in sorted(steps.keys() | back.keys()):
        if body := back.get(lineage):
            skips = [skip for skip in skips if skip[0] < body["step"]]
            skips += [(body["step"], range(a, b + 1)) for a, b in body["skip_batches"]]
        if own := [note for _, note in sorted(steps[lineage].items())]:
            path = [note for note in path if note["step"] < own[0]["step"]] + own
            yield lineage, path, {batch for _, batches in skips for batch in batches}


def samples(record: Record) -> Iterator[str]:
    """The steps that led to any state used each batch once, but for those that were to be skipped.

    A batch that a fault has put off may still be owed by the last two steps.
    """
    for lineage, path, skipped in _lineages(record):
        used = collections.Counter(batch for note in path for batch in note["batches"])
        due = max((batch for note in path[:-2] for batch in note["batches"]), default=0)
        wrong = {
            "trained twice": {batch for batch, times in used.items() if times > 1},
            "left out": set(range(due)) - skipped - used.keys(),
            "trained, against a rollback's word": skipped & used.keys(),
        }
        for how, batches in wrong.items():
            if batches:
                yield f"in lineage {lineage}, batches {sorted(batches)[:10]} were {how}"


def weights(record: Record) -> Iterator[str]:
    """Twins agree on each step, and its weight is what plain arithmetic makes of its batches."""
    results = collections.defaultdict(set)
    for note in record.of("trained"):
        key = record.lineage(note["generation"]), note["step"]
        results[key].add((note["weight"], *note["batches"]))
    for lineage, step in (key for key, found in results.items() if len(found) > 1):
        yield f"twins differ at step {step} of lineage {lineage}"
    for lineage, path, _ in _lineages(record):
        for last, note in itertools.pairwise([{"weight": 0.0}, *path]):
            aim = sum(math.sin(batch + 1) for batch in note["batches"]) / len(note["batches"])
            if not abs((1 - RATE) * last["weight"] + RATE * aim - note["weight"]) < ROUNDING:
                yield f"step {note['step']} of lineage {lineage} is no replay of its batches"
                break


def rollbacks(record: Record) -> Iterator[str]:
    """A listed step is accepted, the job goes on from it, and earlier checkpoints all stay."""
    for verb, body, entry in _asked(record):
        if verb == "rollback":
            since = (n for n in record.of("trained") if n["generation"] >= entry.plan["epoch"])
            _, first = min(((n["generation"], n["step"]) for n in since), default=(0, None))
            if first != body["step"] + 1:
                yield f"slot {entry.slot} went back to step {body['step']}, and on with {first}"
            for note in record.of("action"):
                if note["body"] == body and note["status"] == 409:
                    yield f"the rollback of slot {entry.slot} was first refused: {note['answer']}"
    for note, later in itertools.product(record.of("rolled back"), record.of("folder")):
        lost = note["checkpoints"].items() - later["checkpoints"].items()
        if lost and later["at_s"] > note["at_s"]:
            yield f"{sorted(dict(lost))} were deleted or changed after a rollback"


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
        ours = (post for post in posts if post["body"]["lines"] != [FATAL])
        if lost := {event for post in ours for event in post["answer"]["events"]} - {
            *held["events"]
        }:
            yield f"{what} lacks {len(lost)} events"
    if record.of("backup") and all(note["code"] for note in record.of("backup")):
        yield "no backup succeeded"
