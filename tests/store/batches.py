"""Batches for tests."""

from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.events import Event, Lane, Role


def batch(
    first: int = 1,
    count: int = 1,
    host: str = "h0",
    lane: Lane = "bulk",
    *,
    incarnation: int = 7,
    epoch: int = 0,
    role: Role = "benign",
    kind: str = "other",
    text: str = "line",
) -> Batch:
    return seal(
        [
            Event(host, incarnation, lane, seq, seq, 0, 0, epoch, 0, role, kind, f"{text} {seq}")
            for seq in range(first, first + count)
        ]
    )
