"""What the first so many values add up to, so that a start need not go through them all.

A snapshot is only a cache. Every value is kept, so one that is missing, damaged, of another
history or made by other code is ignored, and costs a slower start.
"""

import hashlib
from typing import Self

from msgspec import Struct


class StateSnapshot(Struct, frozen=True, array_like=True):
    code: str  # a digest of the source that made it; no other can read it
    slot: int  # how many values it covers
    last: bytes  # a digest of the last of them, which has its proposer and its time
    data: bytes

    @classmethod
    def after(cls, slot: int, last_value: bytes, code: str, data: bytes) -> Self:
        return cls(code, slot, hashlib.sha256(last_value).digest(), data)

    def ends_with(self, value: bytes) -> bool:
        return hashlib.sha256(value).digest() == self.last
