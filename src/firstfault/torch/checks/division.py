"""Notes whether the script has asked how many ranks there are, and so may divide its data by that.

Only a stream can show that a rerun with other replicas divides its data as before.
"""

import mmap
import os
import sys
import traceback
from typing import Any

import torch

_SIZE = sys.intern("WORLD_SIZE")
_PASSING_ON = "os", "collections", "_collections_abc"
_NOT_THE_SCRIPTS = "firstfault", "torch"

_asked = mmap.mmap(-1, 1)  # which a loader's forked workers share


def note() -> None:
    _asked[0] = True


def was_asked_for() -> bool:
    return bool(_asked[0])


def watch() -> None:
    plain = type(os.environ).__getitem__

    def read(variables: Any, name: Any) -> Any:
        # As source code has it, and not a copy of all the variables.
        if not torch.compiler.is_compiling() and name is _SIZE:
            frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
            packages = (each.f_globals.get("__name__", "").partition(".")[0] for each in frames)
            if next((p for p in packages if p not in _PASSING_ON), "") not in _NOT_THE_SCRIPTS:
                note()
        return plain(variables, name)

    type(os.environ).__getitem__ = read  # type: ignore[method-assign]
