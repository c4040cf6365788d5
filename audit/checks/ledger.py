"""Promise 5: decisions are never contradictory, and wait without a quorum."""

import bisect
import collections
import itertools
from collections.abc import Callable, Iterator

from audit.checks.record import Record
from audit.history import Note

# The manual gives 4 s of silence before an excusal. This is half of a verdict's minute.
BARE_MAJORITY_S = 30.0


def _committed(record: Record) -> list[Note]:
    """`recover` is left out: it answers with a status, and is the way to end an outage."""
    return [note for note in record.succeeded("action") if note["path"] != "/v1/recover"]


def _sightings(record: Record) -> list[tuple[float, int]]:
    """When each answer came back, and how many slots it showed to be decided."""
    seen = [(n["at_s"], n["since"] + len(n["shas"])) for n in record.of("ledger")]
    seen += [(n["at_s"], n["slots"]) for n in record.of("status")]
    seen += [(n["at_s"], n["answer"]["entry"]["slot"] + 1) for n in _committed(record)]
    return sorted(seen)


def agreement(record: Record) -> Iterator[str]:
    """A slot has one value for ever, and no slot that a client saw is lost."""
    for read in record.of("ledger"):
        for slot, sha in enumerate(read["shas"], read["since"]):
            if sha != record.shas[slot]:
                yield f"slot {slot} is {record.shas[slot]}, and {sha} at {read['node']}"
    seen = max((slots for _, slots in _sightings(record)), default=0)
    for read in record.of("ledger"):
        if read["final"] and len(read["shas"]) < seen:
            yield f"{read['node']} ends with {len(read['shas'])} slots, but {seen} were seen"


def floor_at(record: Record) -> Callable[[float], int]:
    """Gives how many slots some client had seen by a time."""
    seen = _sightings(record)
    floors = [0, *itertools.accumulate((slots for _, slots in seen), max)]
    return lambda at_s: floors[bisect.bisect_left(seen, (at_s, 0))]


def freshness(record: Record) -> Iterator[str]:
    """A read that is not marked stale holds all that any client had seen when it began."""
    seen_by = floor_at(record)
    for read in record.of("status"):
        floor = seen_by(read["sent_s"])
        if not read["stale"] and read["slots"] < floor:
            yield f"{read['node']} went back to {read['slots']} slots after {floor} were seen"


def actions(record: Record) -> Iterator[str]:
    """An acknowledged request is in the slot that it was told, and no request is in two."""
    ids = collections.Counter(entry.request_id for entry in record.entries if entry.request_id)
    yield from (f"request {name} is in {n} slots" for name, n in ids.items() if n > 1)
    statuses = collections.defaultdict(set)
    for note in record.of("action"):
        statuses[note["body"]["request_id"]].add(note["status"])
    refused = {name for name, each in statuses.items() if each <= {409, 425}}
    for name in (name for name in ids if name.rpartition("/")[2] in refused):
        yield f"request {name} was refused, and is in the ledger"
    for note in _committed(record):
        told, request_id = note["answer"]["entry"], note["body"]["request_id"]
        value = record.values.get(record.shas.get(told["slot"]))
        ours = value and value["request_id"].endswith(request_id)
        if not ours or value["wall_ns"] != told["wall_ns"]:
            yield f"request {request_id} was told slot {told['slot']}, which holds something else"


def quorum(record: Record) -> Iterator[str]:
    """What begins in an outage is not acknowledged, confirmed or decided before it ends."""
    first_sent_s: dict[str, float] = {}
    for note in sorted(record.of("action"), key=lambda note: note["sent_s"]):
        first_sent_s.setdefault(note["body"]["request_id"], note["sent_s"])
    first_posted_s: dict[str, float] = {}
    for note in sorted(record.of("post"), key=lambda note: note["sent_s"]):
        first_posted_s.setdefault(note["body"]["id"], note["sent_s"])
    spans = [("a request", first_sent_s[n["body"]["request_id"]], n) for n in _committed(record)]
    spans += [("a post", first_posted_s[n["body"]["id"]], n) for n in record.succeeded("post")]
    spans += [("a read", n["sent_s"], n) for n in record.of("status") if not n["stale"]]
    spans += [("an entry", n["entry"]["wall_ns"] / 1e9, n) for n in record.of("value")]
    for outage in record.of("outage"):
        for what, began_s, note in spans:
            if outage["from_s"] < began_s and note["at_s"] < outage["at_s"]:
                yield f"{what} went through in the outage from {outage['from_s']:.3f}"


def bare_majority(record: Record) -> Iterator[str]:
    """A bare majority excuses an absent member, and decides again after each restart, unaided."""
    for note in record.of("dwindled"):
        if (took_s := note["excused_s"] - note["from_s"]) > BARE_MAJORITY_S:
            yield f"nobody was excused for {took_s:.1f} s from {note['from_s']:.3f}"
        for start_s, next_s in itertools.pairwise([*note["restarts_s"], note["at_s"]]):
            until_s = min(next_s, start_s + BARE_MAJORITY_S)
            if not any(start_s < entry.at_s < until_s for entry in record.entries):
                yield f"nothing was decided after the restart at {start_s:.3f}"
