"""Serves a listening socket, so that a crowd of callers gets in however busy the process is.

uvloop accepts one connection in each turn. A process that reads thousands of sockets, and is short
of CPU, may take a second over a turn. So each caller that it accepts brings in others that wait.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from firstfault import tasks
from firstfault.wire.limits import GREETING_TIMEOUT_S

BACKLOG = 16_384  # the kernel caps it at net.core.somaxconn
CALLERS_A_TURN = 64  # their handshakes cost about what a busy front's turn does


async def serve(
    sock: socket.socket, protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext | None
) -> asyncio.AbstractServer:
    loop = asyncio.get_running_loop()
    tls: dict[str, Any] = {"ssl": context, "ssl_handshake_timeout": context and GREETING_TIMEOUT_S}

    async def greet(caller: socket.socket) -> None:
        with suppress(OSError):  # its handshake has failed, and the loop has closed it
            await loop.connect_accepted_socket(protocol, caller, **tls)

    def with_those_that_wait() -> asyncio.Protocol:
        with suppress(OSError):  # none is left, or the loop will meet the same error
            for _ in range(CALLERS_A_TURN - 1):
                caller, _ = sock.accept()
                caller.setblocking(False)
                tasks.start(greet(caller)).add_done_callback(partial(_close_if_cancelled, caller))
        return protocol()

    return await loop.create_server(with_those_that_wait, sock=sock, backlog=BACKLOG, **tls)


def _close_if_cancelled(caller: socket.socket, greeting: asyncio.Task[None]) -> None:
    if greeting.cancelled():
        caller.close()
