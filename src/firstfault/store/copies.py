"""Finds the stored copies of some hardware lines of one host, for a monitor's post."""

from collections.abc import Iterable, Sequence

import xxhash
from msgspec.structs import replace

from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event
from firstfault.store.messages import WantCopies
from firstfault.store.reader import events_of

LATEST = 3  # so that two are on one side of the last release

Found = tuple[tuple[int, Event], ...]


def digest(line: str) -> int:
    return xxhash.xxh3_64_intdigest(line.strip().encode(errors="replace"))


def find(asks: Sequence[WantCopies], batches: Iterable[Batch]) -> list[Found]:
    """For each ask and line: the post's own first copy, the earliest other, and the latest few.

    The asks are of one host, and share one pass, since a monitor may send many posts at once.
    """
    sought = {line for ask in asks for line in ask.lines}
    firsts: dict[int, dict[int, Event]] = {}  # by line, and then by stream
    for event in (e for batch in batches for e in events_of(batch) if e.role == "hardware"):
        if (line := digest(event.text)) in sought:
            streams = firsts.setdefault(line, {})
            streams[event.incarnation] = min(streams.get(event.incarnation, event), event, key=_age)
    ordered = {line: sorted(streams.values(), key=_age) for line, streams in firsts.items()}

    def of(line: int, stream: int) -> list[Event]:
        own, copies = firsts[line].get(stream), ordered[line]
        others = [each for each in (*copies[:2], *copies[2:][-LATEST - 1 :]) if each is not own]
        return [*([own] if own else []), *others[:1], *others[1:][-LATEST:]]

    return [
        tuple(
            (line, replace(each, text="", snapshot=None, relayed=()))
            for line in ask.lines
            if line in firsts
            for each in of(line, ask.incarnation)
        )
        for ask in asks
    ]


def _age(event: Event) -> tuple[int, int]:
    return event.slot, event.wall_ns
