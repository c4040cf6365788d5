"""What tells this ledger from any other, and from a fork of itself that agents have seen."""

import zlib

from msgspec import Struct, field

from firstfault.job.ledgers import renewed
from firstfault.wire.messages import Heartbeat

MARK_BYTES = 4
MARKS_KEPT = 1 << 16


class Identity(Struct, eq=False):
    slot: int = 0  # records applied
    ledger: int = 0  # when its first entry was proposed, or it started anew
    last_wall_ns: int = 0  # of the latest record
    renewals: dict[int, int] = {}  # each later identity -> `slot` when it was taken
    # For each of the latest values of `slot`.
    _marks: bytearray = field(default_factory=lambda: bytearray(MARK_BYTES))

    def mark(self, slot: int) -> int:
        """A checksum of when the record before that slot was proposed; 0 if that is not known."""
        end = len(self._marks) - MARK_BYTES * (self.slot - slot)
        return int.from_bytes(self._marks[end - MARK_BYTES : end], "big") if end > 0 else 0

    def contradicts(self, beat: Heartbeat) -> bool:
        """Whether its agent was told of a record in whose slot this ledger holds another."""
        is_comparable = beat.ledger == self.ledger and beat.mark and beat.slot <= self.slot
        return bool(is_comparable) and self.mark(beat.slot) not in (0, beat.mark)

    def skip_to(self, slot: int) -> None:
        """In place of records that have been compacted away."""
        self.slot, self._marks = slot, bytearray(MARK_BYTES)

    def _count(self, wall_ns: int) -> None:
        self.slot, self.last_wall_ns = self.slot + 1, wall_ns
        self._marks += zlib.crc32(b"%d" % wall_ns).to_bytes(MARK_BYTES, "big")
        del self._marks[: -MARK_BYTES * MARKS_KEPT]
        self.ledger = self.ledger or wall_ns

    def _renew(self, wall_ns: int) -> None:
        self.ledger = renewed(self.ledger, wall_ns)
        self.renewals[self.ledger] = self.slot
