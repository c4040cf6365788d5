"""A segment's distinct lines without their numbers: enough to rule it out of a search for text.

A storm repeats a few lines with other numbers and addresses, so this is small. A search's text
loses the same characters, so a line that holds the text is never ruled out.
"""

import string

from firstfault.evidence.batch import pack, unpack

MAX_BYTES = 1 << 20
MAX_PACKED_BYTES = 16 << 10  # kept in memory for each segment

_HEX_DIGITS = string.hexdigits.encode()


class WordingDraft:
    def __init__(self) -> None:
        self._distinct: set[bytes] = set()
        self._size_bytes = 0

    @property
    def too_varied(self) -> bool:
        return self._size_bytes > MAX_BYTES

    def add(self, text: str) -> None:
        """It may have many lines."""
        if new := set(_parts(text)) - self._distinct:
            self._distinct |= new
            self._size_bytes += len(new) + sum(map(len, new))

    def finish(self) -> bytes:
        """Empty if the lines are too varied."""
        packed = b"" if self.too_varied else pack(b"\n".join(sorted(self._distinct)))
        return packed if len(packed) <= MAX_PACKED_BYTES else b""


def may_hold(wording: bytes, text: str) -> bool:
    distinct = unpack(wording, MAX_BYTES)
    return all(part in distinct for part in _parts(text))


def _parts(text: str) -> list[bytes]:
    return text.casefold().encode(errors="replace").translate(None, _HEX_DIGITS).split(b"\n")
