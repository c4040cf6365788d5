"""What tells this ledger from any other, and from a fork of itself that agents have seen."""

import zlib

from firstfault.job.ledgers import renewed
from firstfault.wire.messages import Heartbeat

MARK_BYTES = 4


class Identity:
    def __init__(self) -> None:
        self.slot = 0  # records applied
        self.ledger = 0  # when its first entry was proposed, or it started anew
        self.renewals: dict[int, int] = {}  # each later identity -> `slot` when it was taken
        self.recovers: tuple[int, ...] = ()  # the mark of each `recover`
        self._marks = bytearray(MARK_BYTES)  # for each value that `slot` has had

    def mark(self, slot: int) -> int:
        """A checksum of when the record before that slot was proposed; 0 if there is none."""
        return int.from_bytes(self._marks[MARK_BYTES * slot : MARK_BYTES * (slot + 1)], "big")

    def contradicts(self, beat: Heartbeat) -> bool:
        """Whether its agent was told of a record in whose slot this ledger holds another."""
        is_comparable = beat.ledger == self.ledger and beat.mark and beat.slot <= self.slot
        return bool(is_comparable) and beat.mark != self.mark(beat.slot)

    def _count(self, wall_ns: int, is_recover: bool = False) -> None:
        self.slot += 1
        self._marks += zlib.crc32(b"%d" % wall_ns).to_bytes(MARK_BYTES, "big")
        self.ledger = self.ledger or wall_ns
        if is_recover:
            self.recovers += (self.mark(self.slot),)

    def _renew(self, wall_ns: int) -> None:
        self.ledger = renewed(self.ledger, wall_ns)
        self.renewals[self.ledger] = self.slot
