"""A replica's own state goes to every twin in each step, as a patch against one that they hold.

A loader's place changes by a few bytes in a step, however large its state is. A patch is against a
*base*, and not against the step before, so a twin only keeps it, and applies none until it is asked
for that state. journal/a-flat-sum.md says why it does not go to just a few twins.
"""

import zstandard

WHOLE, PATCH = b"w", b"p"  # the first byte of what is sent
MOST_HASH_BITS = 22  # a table of 16 MiB


class Patcher:
    def __init__(self) -> None:
        self._base, self._spent = b"", 0  # the second is the bytes of all patches against it
        self._compressor: zstandard.ZstdCompressor | None = None

    def pack(self, state: bytes, base: bytes) -> bytes:
        """A state goes whole, and is the next base, once patches have cost as much as that."""
        if not (state and base):
            return WHOLE + state if state else b""
        if base != self._base or self._compressor is None:
            bits = max((2 * len(base)).bit_length(), zstandard.WINDOWLOG_MIN)
            reach = zstandard.ZstdCompressionParameters.from_level(
                1, window_log=bits, hash_log=min(bits - 3, MOST_HASH_BITS), write_checksum=True
            )
            self._compressor = zstandard.ZstdCompressor(1, _dictionary(base), reach)
            self._base, self._spent = base, 0
        patch = self._compressor.compress(state)
        self._spent += len(patch)
        return PATCH + patch if self._spent < len(state) else WHOLE + state


def held_after(sent: bytes, base: bytes) -> tuple[bytes, bytes]:
    """The base and the patch that a twin keeps."""
    return (sent[1:], b"") if sent[:1] == WHOLE else (base, sent[1:])


def applied(base: bytes, patch: bytes) -> bytes:
    return zstandard.ZstdDecompressor(_dictionary(base)).decompress(patch) if patch else base


def _dictionary(base: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)
