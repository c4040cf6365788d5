"""A frame is a four-byte big-endian length, then that many bytes of MessagePack.

Frames are decoded only into declared types, so nothing on the wire can name code to run.

Two releases talk if the ranges of versions that they speak overlap. A field that is added at the
end of a message, with a default, needs no new version, since a reader skips what it does not know.
"""

import struct
from functools import cache
from typing import Any

import msgspec
from msgspec import Struct

from firstfault.wire.peers import PeerRole

VERSION = 7
OLDEST_VERSION = 7  # that this release also speaks, whose releases must read its records
LENGTH = struct.Struct(">I")

_encode = msgspec.msgpack.Encoder().encode


class Hello(Struct, frozen=True):
    """The first frame each way. Under TLS it must agree with the sender's certificate."""

    version: int
    role: PeerRole
    name: str
    oldest: int | None = None  # that the sender also speaks; up to version 2, this was not sent

    def check_version(self) -> None:
        """Raises ValueError unless this release can talk with the sender's."""
        oldest = self.version if self.oldest is None else self.oldest
        if self.version < OLDEST_VERSION or oldest > VERSION:
            behind = self.name if self.version < VERSION else "this one"
            raise ValueError(
                f"{self.role} {self.name} speaks protocol {_span(oldest, self.version)}, and this"
                f" release {_span(OLDEST_VERSION, VERSION)}: upgrade {behind}; see the changelog"
            )


def _span(oldest: int, newest: int) -> str:
    return f"{oldest} to {newest}" if oldest < newest else str(newest)


def frame(message: object) -> bytes:
    body = _encode(message)
    return LENGTH.pack(len(body)) + body


@cache
def decoder(types: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(types)
