"""Starts background work, so that none of it can die unseen.

An event loop keeps a task's error to itself until somebody awaits the task. So a task that nobody
awaits starts here, or in an `asyncio.TaskGroup`.
"""

import asyncio
import errno
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import structlog

FIRST_RESTART_S, LONGEST_RESTART_S = 0.05, 5.0

T = TypeVar("T")

_log = structlog.get_logger()
_running: set[asyncio.Task[Any]] = set()  # a loop holds its tasks only weakly


def start(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Runs it once. An error goes to the loop's handler, just as one in a callback does."""
    task = asyncio.create_task(work)
    _running.add(task)
    task.add_done_callback(_ended)
    return task


def keep_running(
    name: str,
    work: Callable[[], Coroutine[Any, Any, None]],
    on_failure: Callable[[str], None] = lambda reason: None,
) -> asyncio.Task[None]:
    """Runs `work` until it returns or is cancelled, and starts it again after each error.

    The error is logged, and `on_failure` is given it in words, to show its owner as unhealthy.
    """
    return start(_restarting(name, work, on_failure))


def start_thread(name: str, work: Callable[[], object]) -> threading.Thread:
    """A daemon. Raises OSError if the process may have no more threads for now."""
    thread = threading.Thread(target=work, name=name, daemon=True)
    try:
        thread.start()
    except RuntimeError as error:
        raise OSError(errno.EAGAIN, "no thread can be started") from error
    return thread


def _ended(task: asyncio.Task[Any]) -> None:
    _running.discard(task)
    if not task.cancelled():
        task.result()


async def _restarting(
    name: str, work: Callable[[], Coroutine[Any, Any, None]], on_failure: Callable[[str], None]
) -> None:
    loop, wait_s = asyncio.get_running_loop(), FIRST_RESTART_S
    while True:
        began_s = loop.time()
        try:
            return await work()
        except Exception as error:
            _log.exception("a background task failed, and starts again", task=name)
            on_failure(f"{name} failed: {error!r}")
        if loop.time() - began_s > LONGEST_RESTART_S:
            wait_s = FIRST_RESTART_S
        await asyncio.sleep(wait_s)
        wait_s = min(2 * wait_s, LONGEST_RESTART_S)
