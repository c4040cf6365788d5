"""Runs as Python starts, in every process of a rank. See firstfault.rank.watch.

It imports nothing heavy and not torch, so a script can still set variables before it does.
"""

import errno
import os
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial, wraps
from importlib import import_module
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import find_spec, module_from_spec
from types import ModuleType
from typing import Any

_DRAIN_S = 10.0  # other processes may keep the pipe from ever being empty


class _AfterTorch:
    """Finds torch as usual, and makes its import end by installing the watch."""

    _finding = False

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name != "torch" or self._finding:
            return None
        self._finding = True
        try:
            spec = find_spec(name)
        finally:
            self._finding = False
        if spec and spec.loader:
            load = spec.loader.exec_module

            def load_and_watch(module: ModuleType) -> None:
                load(module)
                _watch()

            spec.loader.exec_module = load_and_watch  # type: ignore[method-assign]
        return spec


def _watch() -> None:
    """An elastic script begins the watch itself."""
    name = "intercept" if "FIRSTFAULT_STORE_PORT" in os.environ else "unjoined"
    try:
        install = import_module(f"firstfault.rank.watch.{name}").install
    except (ImportError, AttributeError) as error:  # no firstfault here, or no torch.distributed
        print(f"firstfault cannot watch this Python ({error})", file=sys.stderr)
    else:
        install()


def _sync(plain: Callable[[Any], None], fd: Any) -> None:
    """A rank's output is a pipe, which the kernel cannot sync. So the log behind it is synced."""
    try:
        return plain(fd)
    except OSError as error:
        pipe = fd if isinstance(fd, int) else fd.fileno()
        if error.errno != errno.EINVAL or not (log := _log_behind(pipe)):
            raise
    import fcntl
    import select

    is_unread, deadline_s = select.poll(), time.monotonic() + _DRAIN_S
    with open(f"/proc/self/fd/{pipe}", "rb", buffering=0) as own:
        is_unread.register(own, select.POLLIN)
        while time.monotonic() < deadline_s:
            try:
                if not is_unread.poll(0):
                    fcntl.flock(own, fcntl.LOCK_EX | fcntl.LOCK_NB)  # the waiter's, as it copies
                    break
            except BlockingIOError:
                pass
            time.sleep(0.001)
    try:
        with open(log, "rb") as file:
            plain(file)
    except OSError:
        pass  # no trouble with the log fails a script


def _log_behind(pipe: int) -> str:
    import json

    log: str = json.loads(os.environ.get("FIRSTFAULT_SEAT", "{}")).get("log_path", "")
    name = os.path.basename(os.readlink(f"/proc/self/fd/{pipe}")).removesuffix(" (deleted)")
    return log if name == os.path.basename(log).removesuffix(".log") + ".out" else ""


def _exit(plain: Callable[[int], None], pid: int, path: str, status: int) -> None:
    """It runs no exit handler. If the rank's waiter was killed, nobody else may see the status."""
    try:
        if os.getpid() == pid:
            os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b"%d %d\n" % (pid, status & 0xFF))
    finally:
        plain(status)


def _is_torchruns_worker() -> bool:
    """Of a job that a rank has launched, which has a store and ranks of its own."""
    return os.path.basename(os.environ.get("TORCHELASTIC_ERROR_FILE", "-")) in ("", "error.json")


def _run_the_sites_own() -> None:
    """This file hides any other of its name."""
    here = os.path.dirname(__file__)
    spec = PathFinder.find_spec("sitecustomize", [path for path in sys.path if path != here])
    if spec and spec.loader:
        spec.loader.exec_module(module_from_spec(spec))


for _name in ("fsync", "fdatasync"):
    _plain = getattr(os, _name)
    setattr(os, _name, wraps(_plain)(partial(_sync, _plain)))
if os.getsid(0) == os.getpid() and (_exits := os.environ.get("FIRSTFAULT_EXITS")):
    os._exit = wraps(os._exit)(partial(_exit, os._exit, os.getpid(), _exits))  # type: ignore[assignment]
if "FIRSTFAULT_SEAT" in os.environ and not _is_torchruns_worker():
    sys.meta_path.insert(0, _AfterTorch())
if __name__ == "sitecustomize":
    _run_the_sites_own()
