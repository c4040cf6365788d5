"""The line between a share and each of its packs."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, cast

from msgspec import Struct

from firstfault import tasks
from firstfault.wire.frames import LENGTH, decoder, frame


class PackPipe(asyncio.Protocol):
    """Frames over one end of a socket pair. It can be written to at once, and drops nothing."""

    def __init__(
        self,
        sock: socket.socket,
        receives: Any,
        on_message: Callable[[Any], None],
        on_close: Callable[[], None],
    ) -> None:
        self._decode = decoder(receives).decode
        self._on_message, self._on_close = on_message, on_close
        self._transport: asyncio.Transport | None = None
        self._early: list[bytes] = []
        self._unread = bytearray()
        loop = asyncio.get_running_loop()
        self._opening = tasks.start(loop.create_unix_connection(lambda: self, sock=sock))

    def send(self, message: Struct) -> None:
        if self._transport is None:
            self._early.append(frame(message))
        elif not self._transport.is_closing():
            self._transport.write(frame(message))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.writelines(self._early)
        self._early = []

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_close()

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        while len(unread) >= LENGTH.size:
            end = LENGTH.size + LENGTH.unpack_from(unread)[0]
            if len(unread) < end:
                return
            message = self._decode(unread[LENGTH.size : end])
            del unread[:end]
            self._on_message(message)
