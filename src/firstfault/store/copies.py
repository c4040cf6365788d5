"""Finds the stored copies of some hardware lines of one host, for a monitor's post."""

from collections.abc import Iterable, Sequence

import xxhash
from msgspec.structs import replace

from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event
from firstfault.store.messages import WantCopies
from firstfault.store.reader import events_of

Found = tuple[tuple[int, Event], ...]


def digest(line: str) -> int:
    return xxhash.xxh3_64_intdigest(line.strip().encode(errors="replace"))


def find(asks: Sequence[WantCopies], batches: Iterable[Batch]) -> list[Found]:
    """For each ask and line: the post's own first copy, and the earliest other.

    The asks are of one host, and share one pass, since a monitor may send many posts at once.
    """
    found = [dict[tuple[int, bool], Event]() for _ in asks]
    askers: dict[int, list[int]] = {}
    for index, ask in enumerate(asks):
        for line in ask.lines:
            askers.setdefault(line, []).append(index)
    for event in (e for batch in batches for e in events_of(batch) if e.role == "hardware"):
        for index in askers.get(line := digest(event.text), ()):
            key = line, event.incarnation == asks[index].incarnation
            known = found[index].get(key, event)
            found[index][key] = min(known, event, key=lambda each: (each.slot, each.wall_ns))
    return [
        tuple(
            (line, replace(e, text="", snapshot=None, relayed=())) for (line, _), e in its.items()
        )
        for its in found
    ]
