"""A frame is a four-byte big-endian length, then that many bytes of MessagePack.

Frames are decoded only into declared types, so nothing on the wire can name code to run.
"""

import struct
from functools import cache
from typing import Any

import msgspec
from msgspec import Struct

from firstfault.wire.peers import PeerRole

VERSION = 3
LENGTH = struct.Struct(">I")

_encode = msgspec.msgpack.Encoder().encode


class Hello(Struct, frozen=True):
    """The first frame each way. Under TLS it must agree with the sender's certificate."""

    version: int
    role: PeerRole
    name: str


def frame(message: object) -> bytes:
    body = _encode(message)
    return LENGTH.pack(len(body)) + body


@cache
def decoder(types: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(types)
