"""Lets a hook run again without emptying the logs that it began in an earlier lead."""

import builtins
import io
import os
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO, Any
from unittest.mock import patch


@contextmanager
def kept() -> Iterator[None]:
    """For each text file with contents that this thread opens anew.

    What it writes there meanwhile, such as a header, has been written, and is dropped. What is
    written later through that handle is appended.
    """
    plain, thread = builtins.open, threading.current_thread()
    diverted: list[tuple[IO[Any], str]] = []
    is_over = False

    def open_it(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        is_anew = "b" not in mode and ("w" in mode or "x" in mode) and "opener" not in options
        is_watched = threading.current_thread() is thread and not is_over
        if not (is_anew and is_watched and _has_contents(file)):
            return plain(file, mode, *arguments, **options)
        options["opener"] = _nowhere
        handle = plain(file, mode, *arguments, **options)
        diverted.append((handle, os.path.abspath(file)))
        return handle

    try:
        with patch.object(builtins, "open", open_it), patch.object(io, "open", open_it):
            yield
    finally:
        is_over = True  # a logging handler keeps the `open` that it has seen
        for handle, path in diverted:
            if not handle.closed:
                handle.flush()
                with plain(path, "a+b") as real:
                    os.dup2(real.fileno(), handle.fileno(), inheritable=False)


def _has_contents(file: Any) -> bool:
    return not isinstance(file, int) and os.path.isfile(file) and os.path.getsize(file) > 0


def _nowhere(*_: object) -> int:
    with tempfile.TemporaryFile() as scratch:
        return os.dup(scratch.fileno())
