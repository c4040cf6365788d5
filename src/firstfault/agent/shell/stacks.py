"""Reads the Python stack of a rank that holds still, from outside and without pausing it.

It needs leave to read the rank's memory, which Linux gives its ancestors and root. Without that, or
for a rank that is not Python, there is no stack.
"""

import os
import shutil
import subprocess
import sysconfig
import tempfile
from contextlib import suppress
from typing import IO

import msgspec
from msgspec import Struct

MAX_FRAMES = 12


class _Frame(Struct):
    name: str
    filename: str
    line: int


class _Thread(Struct):
    pid: int
    os_thread_id: int | None
    thread_name: str | None
    frames: list[_Frame]  # innermost first


class StackReader:
    """It reads one stack at a time, and never waits for it."""

    def __init__(self) -> None:
        self._program = shutil.which("py-spy", path=sysconfig.get_path("scripts")) or "py-spy"
        self._of: tuple[int, float] | None = None
        self._reading: tuple[subprocess.Popen[bytes], IO[bytes]] | None = None
        self._stack: tuple[str, ...] = ()

    def stack(self, pid: int, moved_at_s: float) -> tuple[str, ...]:
        """Innermost frame first. The first call for a stillness begins to read, and gives none."""
        if self._reading and self._reading[0].poll() is not None:
            with self._reading[1] as output:
                self._reading, self._stack = None, _main_thread(output)
        if self._of == (pid, moved_at_s):
            return self._stack
        if self._reading is None:
            self._of, self._stack = (pid, moved_at_s), ()
            with suppress(OSError):
                output = tempfile.TemporaryFile()  # noqa: SIM115 (closed once it has been read)
                command = [self._program, "dump", "--json", "--nonblocking", "--pid", str(pid)]
                reader = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
                self._reading = reader, output
        return ()


def _main_thread(output: IO[bytes]) -> tuple[str, ...]:
    output.seek(0, os.SEEK_SET)
    with suppress(msgspec.DecodeError):
        for thread in msgspec.json.decode(output.read(), type=list[_Thread]):
            if thread.thread_name == "MainThread" or thread.os_thread_id == thread.pid:
                frames = thread.frames[:MAX_FRAMES]
                return tuple(f"{each.name} ({each.filename}:{each.line})" for each in frames)
    return ()
