"""Notes whether the script has asked how many ranks there are, and which of them it is.

A script that has not cannot have divided its data by that. So this refuses nothing, and only spares
a script of which twins can show nothing.
"""

import mmap
import os
import sys
import traceback
from typing import Any

import torch

_SIZE = sys.intern("WORLD_SIZE")
_PARTS = tuple(map(sys.intern, ("RANK", "GROUP_RANK", "NODE_RANK", "ROLE_RANK")))
_PASSING_ON = "os", "collections", "_collections_abc"
_NOT_THE_SCRIPTS = "firstfault", "torch"

_asked = mmap.mmap(-1, 2)  # which a loader's forked workers share


def note() -> None:
    _asked[0] = True


def was_asked_for() -> bool:
    return bool(_asked[0])


def note_part() -> None:
    _asked[1] = True


def knows_its_part() -> bool:
    return bool(_asked[1])


def watch() -> None:
    plain = type(os.environ).__getitem__

    def read(variables: Any, name: Any) -> Any:
        # As source code has it, and not a copy of all the variables.
        if not torch.compiler.is_compiling() and (name is _SIZE or id(name) in map(id, _PARTS)):
            frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
            packages = (each.f_globals.get("__name__", "").partition(".")[0] for each in frames)
            if next((p for p in packages if p not in _PASSING_ON), "") not in _NOT_THE_SCRIPTS:
                note() if name is _SIZE else note_part()
        return plain(variables, name)

    type(os.environ).__getitem__ = read  # type: ignore[method-assign]
