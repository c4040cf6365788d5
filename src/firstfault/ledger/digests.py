"""The digest of a history, and values that keep their place in it with a part of them deleted.

A *thinned* value stands for the one that was decided. It ends with a *stamp*: the digests before
and after that one, and its size. So every member has the same digests and the same volumes, and
tells another history from its own at every slot, whichever of its values each has thinned.
"""

import hashlib
import struct
from typing import NamedTuple

DIGEST_BYTES = 12
_STAMP, _MAGIC = struct.Struct(f">{DIGEST_BYTES + 1}p{DIGEST_BYTES}sI"), b"thinned1"


class _Stamp(NamedTuple):
    before: bytes  # empty in slot 0
    after: bytes
    size_bytes: int


def stamp(before: bytes, value: bytes) -> bytes:
    """What a thinned value must end with, if it stands for this one."""
    return _STAMP.pack(before, chained(before, value), decided_bytes(value)) + _MAGIC


def chained(before: bytes, value: bytes) -> bytes:
    """The digest after this value. A stamp counts only in the history that it was made in."""
    if (found := _stamp_of(value)) and found.before == before:
        return found.after
    state = hashlib.sha256(before)
    state.update(value)
    return state.digest()[:DIGEST_BYTES]


def decided_bytes(value: bytes) -> int:
    return found.size_bytes if (found := _stamp_of(value)) else len(value)


def are_one(value: bytes, other: bytes | None) -> bool:
    """Whether they are the same value, though either may be thinned."""
    if other is None or value == other:
        return value == other
    found = _stamp_of(value) or _stamp_of(other)
    return bool(found and chained(found.before, value) == chained(found.before, other))


def _stamp_of(value: bytes) -> _Stamp | None:
    at = len(value) - len(_MAGIC) - _STAMP.size
    return _Stamp(*_STAMP.unpack_from(value, at)) if value.endswith(_MAGIC) and at >= 0 else None
