"""Work over much memory, on several threads. One thread reaches a fraction of its bandwidth."""

import os
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

MOST_THREADS = 8
BYTES_WORTH_A_THREAD = 8 << 20

T = TypeVar("T")
R = TypeVar("R")


def over_memory(task: Callable[[T], R], items: Sequence[T], size_bytes: int) -> list[R]:
    worth = min(size_bytes // BYTES_WORTH_A_THREAD, MOST_THREADS)
    return side_by_side(task, items, worth and min(worth, len(os.sched_getaffinity(0))))


def side_by_side(task: Callable[[T], R], items: Sequence[T], threads: int) -> list[R]:
    """Waits for all, and then raises the first error. The caller's thread is one of the threads.

    The rest are not an executor's, which take no work once the script has ended.
    """
    if threads < 2 or len(items) < 2:
        return list(map(task, items))
    left, errors = iter(list(enumerate(items))), []
    results: dict[int, R] = {}

    def work() -> None:
        try:
            for index, item in left:
                results[index] = task(item)
        except Exception as error:
            errors.append(error)

    helpers = []
    with suppress(RuntimeError):  # Python 3.12.0 to 3.12.2 start none once the script has ended
        for _ in items[1:threads]:
            (thread := threading.Thread(target=work, daemon=True)).start()
            helpers.append(thread)
    work()
    for thread in helpers:
        thread.join()
    if errors:
        raise errors[0]
    return [results[index] for index in range(len(items))]
