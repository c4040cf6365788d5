"""The script's own files, such as an exported model, which a restart must not spoil."""

import os
import secrets
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any, BinaryIO

import torch


class Exports:
    """Files that one replica writes for all. Each appears whole or not at all.

    The replica that leads may die before it has written one, and by then its twins have trained on.
    So a *deputy* writes a draft too. The next step shows whether the lead got past that line.
    """

    def __init__(self, may_write: Callable[[], bool]) -> None:
        self._may_write = may_write  # asked last, since writing can take long
        self._drafts: list[tuple[int, Path, Path]] = []  # each with its lead and its place

    def write(self, path: Path, write: Callable[[BinaryIO], object]) -> bool:
        return self._place(_draft(path, write), path)

    def stand_in(self, lead: int, path: Path, write: Callable[[BinaryIO], object]) -> None:
        self._drafts.append((lead, _draft(path, write), path))

    def settle(self, is_past_them: Callable[[int], bool]) -> None:
        drafts, self._drafts = self._drafts, []
        for lead, draft, path in drafts:
            if is_past_them(lead):
                draft.unlink(missing_ok=True)
            else:
                self._place(draft, path)

    def _place(self, draft: Path, path: Path) -> bool:
        try:
            if allowed := self._may_write():
                draft.replace(path)
            return allowed
        finally:
            draft.unlink(missing_ok=True)


def _draft(path: Path, write: Callable[[BinaryIO], object]) -> Path:
    draft = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    path.parent.mkdir(parents=True, exist_ok=True)
    try:
        with draft.open("xb") as file:
            write(file)
            file.flush()
            os.fsync(file.fileno())
    except BaseException:
        draft.unlink(missing_ok=True)
        raise
    return draft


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
