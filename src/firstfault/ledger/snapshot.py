"""What the first so many values add up to, so that a start need not go through them all.

A snapshot is only a cache. Every value that matters is kept, so one that is missing, damaged, of
another history or of another format is ignored, and costs a slower start.
"""

import hashlib
from typing import Self

from msgspec import Struct

from firstfault.ledger.chosen import Item


class StateSnapshot(Struct, frozen=True, array_like=True):
    format: int  # of `data`
    slot: int  # how many values it covers
    last: bytes  # a digest of the last of them, which has its proposer and its time
    data: bytes

    @classmethod
    def after(cls, slot: int, last_value: bytes, format: int, data: bytes) -> Self:
        return cls(format, slot, hashlib.sha256(last_value).digest(), data)

    def ends_with(self, item: Item) -> bool:
        return isinstance(item, bytes) and hashlib.sha256(item).digest() == self.last
