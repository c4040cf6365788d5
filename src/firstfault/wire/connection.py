"""One framed connection, from either end.

Each end first sends a Hello, and no message is delivered until the other's is accepted. A frame
that is malformed or too large closes this connection and touches nothing else. Sending never
blocks and never queues without bound: past the limit it drops, and the sender's core resends.
"""

from __future__ import annotations

import asyncio
import socket
from collections.abc import Callable
from functools import cache
from typing import Any, NamedTuple, Protocol, cast

import msgspec

from firstfault.job.hostlist import is_host_name
from firstfault.wire import tls
from firstfault.wire.frames import LENGTH, OLDEST_VERSION, VERSION, Hello, decoder, frame
from firstfault.wire.limits import (
    DEAD_AFTER_S,
    GREETING_TIMEOUT_S,
    HOST_LIMITS,
    MAX_HELLO_BYTES,
    ConnectionLimits,
)
from firstfault.wire.peers import Peer

_UNPAID_FRAMES, _UNPAID_BYTES = 32, 64 << 10  # rates are checked once this much is read

Gate = Callable[[Peer, bool], bool]  # (peer, outbound) -> whether the message gets through
Shortcut = Callable[[str, Any, bytes], bool]  # (name, message, its bytes) -> whether it was taken


class Allowed(NamedTuple):
    """What a peer may send."""

    types: Any  # a message type, or a union of tagged ones
    limits: ConnectionLimits = HOST_LIMITS


class Owner(Protocol):
    """A listener or a link."""

    def admit(self, peer: Peer) -> Allowed:
        """Raises ValueError to turn the peer away."""

    def opened(self, connection: Connection) -> None: ...
    def deliver(self, connection: Connection, message: Any, /) -> None: ...
    def refused(self, connection: Connection, reason: str) -> None: ...
    def closed(self, connection: Connection) -> None: ...


class Connection(asyncio.Protocol):
    def __init__(
        self,
        owner: Owner,
        me: Peer,
        gate: Gate | None,
        greeting_timeout_s: float = GREETING_TIMEOUT_S,
    ) -> None:
        self.peer = Peer("host", "")  # known once it is open
        self.open = False
        self.writable = False
        self.shortcut: Shortcut | None = None  # is offered each message before its owner
        self._name = ""
        self._owner, self._me, self._gate = owner, me, gate
        self._deliver = owner.deliver
        self._loop = asyncio.get_running_loop()
        self._greeting_timeout_s = greeting_timeout_s
        self._ended = False
        self._decode = _decoding(Hello)
        self._limits = HOST_LIMITS
        self._frame_bytes = MAX_HELLO_BYTES
        self._unpaid_frames = self._unpaid_bytes = 0
        self._partial = bytearray()
        self._needed = 0  # bytes that `_partial` must reach before there is more to read; or 0
        self._paid_until_s = 0.0  # when all that was read would have been due, at the full rate

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = self._loop.call_later(self._greeting_timeout_s, self.abort)
        _notice_death(transport.get_extra_info("socket"))
        self._transport.write(frame(Hello(VERSION, *self._me, OLDEST_VERSION)))

    def connection_lost(self, exc: Exception | None) -> None:
        self._ended, self.open, self.writable = True, False, False
        self._timer.cancel()
        self._owner.closed(self)

    def pause_writing(self) -> None:
        self.writable = False

    def resume_writing(self) -> None:
        self.writable = self.open

    def send(self, data: bytes) -> bool:
        """Sends whole frames. False means that they were dropped."""
        if not self.writable:
            return False
        if self._gate is None or self._gate(self.peer, True):
            try:
                self._transport.write(data)
            except RuntimeError:  # uvloop closed the socket, and has yet to tell us
                return False
        return True

    def hold(self) -> None:
        """Reads nothing more until `release`. What has been read is still delivered."""
        self._transport.pause_reading()

    def release(self) -> None:
        if self.open:
            self._transport.resume_reading()

    def close(self) -> None:
        """Sends what is queued first."""
        self._ended, self.open, self.writable = True, False, False
        self._transport.close()

    def abort(self) -> None:
        self._ended, self.open, self.writable = True, False, False
        self._transport.abort()

    def refuse(self, reason: str) -> None:
        """Ends the connection of a peer that broke a rule."""
        self._owner.refused(self, reason)
        self.abort()

    @property
    def origin(self) -> str:
        return str(self.peer if self.peer.name else self._transport.get_extra_info("peername"))

    def data_received(self, data: bytes) -> None:
        size = len(data)
        self._unpaid_bytes += size
        may_be_one = LENGTH.size <= size <= self._frame_bytes and not (self._needed or self._ended)
        if may_be_one and LENGTH.unpack_from(data)[0] == size - LENGTH.size:
            self._receive(data[LENGTH.size :])
        else:
            self._split(data)
        if self._unpaid_frames > _UNPAID_FRAMES or self._unpaid_bytes > _UNPAID_BYTES:
            self._pay()

    def _split(self, data: bytes) -> None:
        if self._needed:
            self._partial += data
            data = b""
            if len(self._partial) >= self._needed:
                data, self._partial, self._needed = bytes(self._partial), bytearray(), 0
        start, size = 0, len(data)
        while start < size and not self._ended:
            body = end = start + LENGTH.size
            if body <= size:
                end += LENGTH.unpack_from(data, start)[0]
            if end - body > self._frame_bytes:
                self.refuse(self._too_large(end - body))
            elif end > size:
                self._partial, self._needed = bytearray(data[start:]), end - start
            else:
                self._receive(data[body:end])
            start = end

    def _receive(self, body: bytes) -> None:
        self._unpaid_frames += 1
        try:
            message = self._decode(body)
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            self.refuse(f"a frame is malformed: {error}")
            return
        if not self.open:
            self._greet(message)
        elif self._gate is not None and not self._gate(self.peer, False):
            return
        elif self.shortcut is None or not self.shortcut(self._name, message, body):
            self._deliver(self, message)

    def _greet(self, hello: Hello) -> None:
        peer = Peer(hello.role, hello.name)
        try:
            hello.check_version()
            if not is_host_name(peer.name):
                raise ValueError(f"{peer.name!a} is not a name")
            if self._transport.get_extra_info("sslcontext") is not None:
                proven = tls.peer_of(self._transport.get_extra_info("peercert"))
                if proven != peer:
                    raise ValueError(f"it claims to be {peer}, with the certificate of {proven}")
            types, self._limits = self._owner.admit(peer)
        except ValueError as error:
            self.refuse(str(error))
            return
        self._timer.cancel()
        self._decode, self._frame_bytes = _decoding(types), self._limits.frame_bytes
        self._transport.set_write_buffer_limits(self._limits.unsent_bytes)
        self.peer, self._name, self.open, self.writable = peer, peer.name, True, True
        self._owner.opened(self)

    def _too_large(self, length: int) -> str:
        if not self.open:
            return "it did not open with a greeting; does only one end have credentials?"
        return f"a frame of {length} bytes is over the limit of {self._frame_bytes}"

    def _pay(self) -> None:
        """Stops reading from a peer that is more than a second ahead of its rates."""
        now_s, limits = self._loop.time(), self._limits
        cost_s = max(
            self._unpaid_frames / limits.frames_per_s, self._unpaid_bytes / limits.bytes_per_s
        )
        self._unpaid_frames = self._unpaid_bytes = 0
        self._paid_until_s = max(self._paid_until_s, now_s) + cost_s
        if (ahead_s := self._paid_until_s - now_s - 1) > 0 and self.open:
            self._timer.cancel()
            self._transport.pause_reading()
            self._timer = self._loop.call_later(max(ahead_s, 0.005), self.release)


@cache
def _decoding(types: Any) -> Callable[[bytes], Any]:
    """One object for all connections, since each of a connection's own is a miss of the cache."""
    return decoder(types).decode


def _notice_death(sock: socket.socket | None) -> None:
    """A peer that loses power sends no reset, and TCP alone would wait a quarter of an hour."""
    if sock is None or sock.family == socket.AF_UNIX:
        return
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_AFTER_S)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, DEAD_AFTER_S)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_AFTER_S * 1000)
    except OSError:
        return  # it is closed already
