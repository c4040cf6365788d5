"""Finds the stored copies of some hardware lines of one host, for a monitor's post."""

from collections.abc import Iterable
from pathlib import Path

import xxhash
from msgspec.structs import replace

from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event
from firstfault.store.messages import WantCopies
from firstfault.store.reader import events_of, records_of
from firstfault.store.segments import decode_group, has_hardware


def digest(line: str) -> int:
    return xxhash.xxh3_64_intdigest(line.strip().encode(errors="replace"))


def find(ask: WantCopies, segments: Iterable[Path]) -> tuple[tuple[int, Event], ...]:
    """For each line: the post's own first copy, and the earliest other. Reads the disk."""
    wanted, found = set(ask.lines), dict[tuple[int, bool], Event]()
    groups = (decode_group(record.body) for path in segments for record in records_of(path, 0))
    batches: Iterable[Batch] = (batch for group in groups for batch in group)
    for batch in batches:
        for event in events_of(batch) if batch.host == ask.host and has_hardware(batch) else ():
            if event.role == "hardware" and (line := digest(event.text)) in wanted:
                key = line, event.incarnation == ask.incarnation
                found[key] = min(found.get(key, event), event, key=lambda e: (e.slot, e.wall_ns))
    return tuple(
        (line, replace(event, text="", snapshot=None, relayed=()))
        for (line, _), event in found.items()
    )
