"""The script's own files, such as an exported model, which a restart must not spoil."""

import os
import secrets
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any, BinaryIO

import torch


def write_whole(path: Path, write: Callable[[BinaryIO], object], may: Callable[[], bool]) -> bool:
    """The file appears whole or not at all. `may` is asked last, since writing can take long."""
    draft = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    path.parent.mkdir(parents=True, exist_ok=True)
    try:
        with draft.open("xb") as file:
            write(file)
            file.flush()
            os.fsync(file.fileno())
        if allowed := may():
            draft.replace(path)
        return allowed
    finally:
        draft.unlink(missing_ok=True)


class Replay:
    """While a new process runs through phases that have ended, `torch.save` replaces no file.

    The lines after such a phase ran once already, with that phase's weights.
    """

    def __init__(self, say: Callable[[str], None]) -> None:
        self._say = say
        self._plain: Any = None

    @property
    def is_on(self) -> bool:
        return self._plain is not None

    def begin(self) -> None:
        if self.is_on:
            return
        plain = self._plain = torch.save

        @wraps(plain)
        def save(obj: object, f: Any, *arguments: Any, **options: Any) -> None:
            if self.is_on and isinstance(f, str | os.PathLike) and os.path.exists(f):
                self._say(f"{f} is left as it is, since its phase ended before this process began")
            else:
                plain(obj, f, *arguments, **options)

        torch.save = save

    def end(self) -> None:
        if self.is_on:
            torch.save, self._plain = self._plain, None
