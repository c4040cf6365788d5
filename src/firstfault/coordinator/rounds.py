"""Waking a process costs several times what a small message does.

So a process with many hosts works in *rounds*: it reads all its sockets, deals with what they held,
and sleeps until the next. journal/cost-of-a-heartbeat.md has the trade-off.
"""

import asyncio
import select
import socket
import time
from collections.abc import Callable, Sequence

HOSTS_FOR_ROUNDS = 128


async def sleep_through(
    until_s: float,
    listener: socket.socket,
    pipes: Sequence[socket.socket],
    is_busy: Callable[[], bool] = lambda: False,
    unwritable: Callable[[], Sequence[socket.socket]] = tuple,
) -> None:
    """Holds up the event loop, but for new connections. Word on a pipe, or room in one, ends it."""
    await asyncio.sleep(0)  # the event loop writes what has been sent
    while (wait_s := until_s - time.monotonic()) > 0 and not is_busy():
        if select.select([*pipes, listener], unwritable(), [], wait_s)[:2] != ([listener], []):
            return
        await asyncio.sleep(0)  # the event loop accepts only so many connections in each turn
