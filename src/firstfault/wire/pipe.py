"""Frames between two processes of one coordinator, over a socket pair made before the fork."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

from firstfault.wire.connection import Allowed, Connection
from firstfault.wire.limits import COORDINATOR_LIMITS
from firstfault.wire.peers import Peer

LONGEST_START_S = 86_400.0  # the other end may be reading a large disk
_LOCAL = Peer("coordinator", "local")


class Pipe:
    """It has no name in the file system, so nobody else can reach it."""

    def __init__(
        self,
        receives: Any,
        on_message: Callable[[Any], None],
        on_close: Callable[[], None],
        unsent_bytes: int = COORDINATOR_LIMITS.unsent_bytes,
    ) -> None:
        self._accept = Allowed(receives, COORDINATOR_LIMITS._replace(unsent_bytes=unsent_bytes))
        self._on_message, self._on_close = on_message, on_close
        self._settled = asyncio.Event()
        self._connection = Connection(self, _LOCAL, None, LONGEST_START_S)
        self.send = self._connection.send
        self.hold, self.release = self._connection.hold, self._connection.release

    @property
    def writable(self) -> bool:
        """If not, the other end is behind, and what is sent is dropped."""
        return self._connection.writable

    async def open(self, sock: socket.socket) -> None:
        """Returns once the other end has opened too, or is gone."""
        loop = asyncio.get_running_loop()
        await loop.create_unix_connection(lambda: self._connection, sock=sock)
        await self._settled.wait()

    def admit(self, peer: Peer) -> Allowed:
        return self._accept

    def opened(self, connection: Connection) -> None:
        self._settled.set()

    def deliver(self, connection: Connection, message: Any) -> None:
        self._on_message(message)

    def refused(self, connection: Connection, reason: str) -> None:
        raise RuntimeError(f"a coordinator's own processes disagree: {reason}")

    def closed(self, connection: Connection) -> None:
        self._settled.set()
        self._on_close()
