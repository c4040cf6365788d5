"""Keeps a copy of each file that a rehearsed script is about to replace, for `run` to put back."""

import filecmp
import os
import shutil
import stat
import threading
from contextlib import suppress
from functools import wraps
from math import inf
from pathlib import Path
from typing import Any

MAX_EDITED_BYTES = 256 << 20  # NumPy maps a data set for writing, unless it is told otherwise
_thread = threading.local()


class Originals:
    def __init__(self, scratch: Path) -> None:
        self._logs, self._began = scratch.parent, scratch / "began"
        self._kept, self._moved = scratch / "originals", scratch / "moved"

    def begin(self) -> None:
        """In each process, as Python starts. Files from after the first are the rehearsal's own."""
        self._moved.mkdir(exist_ok=True)
        with suppress(FileExistsError):
            self._began.touch(exist_ok=False)

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """An audit hook."""
        if event == "open":
            if arguments[2] & (os.O_WRONLY | os.O_TRUNC) and not arguments[2] & os.O_APPEND:
                self._keep(event, arguments[0])
            elif arguments[2] & (os.O_WRONLY | os.O_RDWR):
                self._keep(event, arguments[0], most=MAX_EDITED_BYTES)
        elif event == "os.truncate":
            self._keep("open", arguments[0])
        elif event == "os.rename":
            self._keep(event, *arguments[0::2])
            self._keep("os.remove", *arguments[1::2])
        elif event == "os.remove":
            self._keep(event, *arguments)

    def keep_before(self, module: Any, name: str, argument: int) -> None:
        """For a function that opens its file natively, of which Python announces nothing."""

        @wraps(plain := getattr(module, name))
        def write(*arguments: Any, **options: Any) -> Any:
            self._keep("open", arguments[argument])
            return plain(*arguments, **options)

        setattr(module, name, write)

    def put_back(self) -> Path | None:
        """Returns the folder of the files that it displaced, which another run may have written."""
        displaced = self._logs / "displaced"
        for kept in _files_in(self._kept):
            path = "/" / (name := kept.relative_to(self._kept))
            are_plain = path.is_file() and not (path.is_symlink() or kept.is_symlink())
            if are_plain and filecmp.cmp(kept, path):
                continue
            if os.path.lexists(path):
                _copy_over(path, displaced / name)
            _copy_over(kept, path)
            kept.unlink()
        return displaced if displaced.exists() else None

    def _keep(self, event: str, name: object, folder: int = -1, most: float = inf) -> None:
        if not isinstance(name, str | bytes | os.PathLike) or vars(_thread):
            return
        _thread.is_copying = True
        try:
            given = Path(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name))
            path = given.resolve() if event == "open" else given.parent.resolve() / given.name
            if not any(map(path.is_relative_to, (str(self._logs), "/dev", "/proc", "/sys"))):
                for each in _files_in(path) if event == "os.rename" else [path]:
                    with suppress(FileNotFoundError, NotADirectoryError):
                        if each.lstat().st_size <= most:
                            self._copy(each, is_moving=event == "os.rename")
        finally:
            del _thread.is_copying

    def _copy(self, path: Path, is_moving: bool) -> None:
        found, kept = path.lstat(), self._kept.joinpath(*path.parts[1:])
        is_older = found.st_mtime_ns < self._began.stat().st_mtime_ns
        moved = self._moved / f"{found.st_dev}-{found.st_ino}"  # it is kept under its first name
        is_a_file = stat.S_ISREG(found.st_mode) or stat.S_ISLNK(found.st_mode)
        if not (is_older and is_a_file) or moved.exists():
            return
        if not os.path.lexists(kept):
            kept.parent.mkdir(parents=True, exist_ok=True)
            draft = self._moved / f"draft-{os.getpid()}-{threading.get_ident()}"
            shutil.copy2(path, draft, follow_symlinks=False)
            with suppress(FileExistsError):  # another rank was quicker, and may be writing by now
                os.link(draft, kept, follow_symlinks=False)
            draft.unlink()
        if is_moving:
            moved.touch()


def _copy_over(source: Path, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    if source.is_symlink() or path.is_symlink():
        path.unlink(missing_ok=True)
    shutil.copy2(source, path, follow_symlinks=False)


def _files_in(path: Path) -> list[Path]:
    """With links, which are not followed."""
    if path.is_symlink() or not path.is_dir():
        return [path] * os.path.lexists(path)
    return [file for each in path.iterdir() for file in _files_in(each)]
