"""Reads the Python stack of a rank that holds still, from outside and without pausing it.

It needs leave to read the rank's memory, which Linux gives its ancestors and root. Without that, or
for a rank that is not Python, there is no stack.
"""

import shutil
import subprocess
import sysconfig
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec import Struct

MAX_FRAMES = 12
READ_S = 10.0


class Frame(Struct):
    name: str
    filename: str
    line: int


class _Thread(Struct):
    os_thread_id: int | None
    thread_name: str | None
    frames: list[Frame]


Stacks = dict[int, Sequence[Frame]]


def stacks(pid: int, owner: tuple[int, int] | None = None) -> Stacks:
    """By thread id, with the main one under `pid`, and innermost frame first. It blocks.

    `owner` is the user and group to read them as, if not this process's.
    """
    user, group = owner or (None, None)
    program = shutil.which("py-spy", path=sysconfig.get_path("scripts")) or "py-spy"
    command = [program, "dump", "--json", "--nonblocking", "--pid", str(pid)]
    with suppress(OSError, subprocess.TimeoutExpired, msgspec.DecodeError):
        done = subprocess.run(command, capture_output=True, timeout=READ_S, user=user, group=group)
        threads = msgspec.json.decode(done.stdout, type=list[_Thread])
        ids = (pid if each.thread_name == "MainThread" else each.os_thread_id for each in threads)
        return {tid: each.frames for tid, each in zip(ids, threads, strict=True) if tid}
    return {}


def render(frames: Sequence[Frame]) -> tuple[str, ...]:
    return tuple(f"{each.name} ({each.filename}:{each.line})" for each in frames[:MAX_FRAMES])
