"""Keeps a copy of each file that a rehearsed script is about to replace, for `run` to put back."""

import filecmp
import hashlib
import os
import re
import shutil
import stat
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import wraps
from pathlib import Path
from typing import Any

from firstfault.rank.own_writes import OwnWrites

MAX_EDITED_BYTES = 256 << 20  # in all: NumPy maps a data set for writing, unless it is told not to
_WRITES = "open", "replace"
_WORDS = r"[^\s'\"<>|;&()=]+", r"'([^']*)'", r'"([^"]*)"', r".+"
# By module, a function that opens a file natively, and the place of its argument that names that.
_NATIVE = {"torch.serialization": ("_open_zipfile_writer", 0), "safetensors": ("serialize_file", 1)}
_thread = threading.local()


class Originals:
    def __init__(self, scratch: Path) -> None:
        self._logs, self._began = scratch.parent, scratch / "began"
        self._kept, self._moved = scratch / "originals", scratch / "moved"
        self._unwatched, self._writes = dict(_NATIVE), OwnWrites(self._moved)

    def begin(self) -> None:
        """In each process, as Python starts. A later file than the first may be its own."""
        self._moved.mkdir(exist_ok=True)
        with suppress(FileExistsError):
            self._began.touch(exist_ok=False)

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """An audit hook."""
        if event == "open":
            if arguments[2] & (os.O_WRONLY | os.O_TRUNC) and not arguments[2] & os.O_APPEND:
                self._keep(event, arguments[0])
            elif arguments[2] & (os.O_WRONLY | os.O_RDWR):
                self._keep(event, arguments[0], is_edit=True)
        elif event == "os.truncate":
            self._keep("open", arguments[0])
        elif event == "os.rename":
            draft = self._keep(event, *arguments[0::2])
            if (path := self._keep("replace", *arguments[1::2])) and draft:
                self._writes.end_by_rename(path, draft)
        elif event == "os.remove":
            self._keep(event, *arguments)
        elif event == "os.utime":
            self._keep(event, *arguments[0::3])
        elif event == "exec":  # as of each module that is imported
            for module, (name, argument) in list(self._unwatched.items()):
                if hasattr(sys.modules.get(module), name) and self._unwatched.pop(module, False):
                    self._keep_before(sys.modules[module], name, argument)
        elif event in ("os.system", "subprocess.Popen"):
            command, folder = (
                (arguments, None) if event == "os.system" else (arguments[1][1:], arguments[2])
            )
            for named in _named_in(command, os.fsdecode(folder or "")):
                self._keep("command", named, is_edit=True)

    def _keep_before(self, module: Any, name: str, argument: int) -> None:
        @wraps(plain := getattr(module, name))
        def write(*arguments: Any, **options: Any) -> Any:
            path = self._keep("open", (*arguments[argument:], options.get("filename"))[0])
            result = plain(*arguments, **options)
            if path and isinstance(result, AbstractContextManager):
                return self._ending(result, path)
            if path:
                self._writes.end(path, path)
            return result

        setattr(module, name, write)

    @contextmanager
    def _ending(self, writer: AbstractContextManager[object], path: Path) -> Iterator[object]:
        with writer as opened:
            yield opened
        self._writes.end(path, path)

    def put_back(self) -> Path | None:
        """Returns the folder of the files' other versions, which may be the real ones."""
        displaced, errors = self._logs / "displaced", []
        for kept in _files_in(self._kept):
            name = kept.relative_to(self._kept)
            try:
                self._put_back(kept, "/" / name, displaced / name)
            except OSError as error:
                errors.append(error)
        if errors:
            raise OSError(f"the files in {self._kept} could not be put back: {errors[0]}")
        return displaced if displaced.exists() else None

    def _keep(
        self, event: str, name: object, folder: int = -1, is_edit: bool = False
    ) -> Path | None:
        """Returns the path that is about to change, if that is of any concern."""
        if not isinstance(name, str | bytes | os.PathLike) or vars(_thread):
            return None
        _thread.is_copying = True
        try:
            given = Path(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name))
            follows = event in ("open", "command", "os.utime")
            path = given.resolve() if follows else given.parent.resolve() / given.name
            if any(map(path.is_relative_to, (str(self._logs), "/dev", "/proc", "/sys"))):
                return None
            for each in _files_in(path) if event == "os.rename" else [path]:
                with suppress(OSError if is_edit else FileNotFoundError, NotADirectoryError):
                    if not is_edit or (self._is_due(each) and self._has_room_for(each, event)):
                        self._copy(each, event)
                    self._keep_later(each, is_replaced=event in _WRITES and not is_edit)
                self._writes.begin(each)
            if event in _WRITES and not (is_edit and path.is_dir()):  # as by O_TMPFILE
                with suppress(FileNotFoundError):  # a child may outlive the rehearsal
                    self._mark_of(path).touch()
                    if not os.path.lexists(path):  # an archive may then give it an old time
                        self._mark_of(path, "new").touch()
            return path
        finally:
            del _thread.is_copying

    def _keep_later(self, path: Path, is_replaced: bool) -> None:
        """Another run may have written it since the rehearsal last did."""
        is_anothers, found = self._writes.is_anothers(path), path.lstat()
        aside = self._logs.joinpath(
            "displaced", *path.parts[1:-1], f"{found.st_mtime_ns}-{path.name[-50:]}"
        )
        if is_anothers is False or aside.exists():
            return
        if is_anothers:
            _copy_over(path, aside)
        elif is_replaced and found.st_size and not self._is_older(path):
            with suppress(OSError):
                if self._has_room_for(path, "later"):
                    _copy_over(path, aside)

    def _is_due(self, path: Path) -> bool:
        return not os.path.lexists(self._kept.joinpath(*path.parts[1:])) and self._is_older(path)

    def _has_room_for(self, path: Path, event: str) -> bool:
        """Each may take half of what is left, so that a small log still fits after large shards."""
        size = path.lstat().st_size
        with (self._moved / event).open("ab") as tally:  # a hole, of the size of them all
            left = min(MAX_EDITED_BYTES - tally.tell(), shutil.disk_usage(self._moved).free // 4)
            if fits := 2 * size <= left:
                tally.truncate(tally.tell() + size)
        return fits

    def _is_older(self, path: Path) -> bool:
        if self._mark_of(path, "new").exists():
            return False
        was_older = self._mark_of(path, "touched").exists()
        return was_older or path.lstat().st_mtime_ns < self._began.stat().st_mtime_ns

    def _mark_of(self, path: Path, what: object = "written") -> Path:
        return self._moved / f"{hashlib.sha256(bytes(path)).hexdigest()}-{what}"

    def _of_inode(self, path: Path, what: str) -> Path:
        return self._moved / f"{(found := path.lstat()).st_dev}-{found.st_ino}.{what}"

    def _is_real(self, path: Path, event: str) -> bool:
        """A new file that is only deleted or moved is likelier a draft by native code."""
        if self._is_older(path):
            return True
        return event in _WRITES and not (
            self._of_inode(path, "kept").exists() or self._is_written(path)
        )

    def _is_written(self, path: Path) -> bool:
        return any(self._mark_of(each).exists() for each in (path, *path.parents))

    def _copy(self, path: Path, event: str) -> None:
        found, kept = path.lstat(), self._kept.joinpath(*path.parts[1:])
        moved = self._of_inode(path, "moved")
        is_a_new_name = moved.exists() and self._is_written(path)  # it is kept under its first
        is_a_file = stat.S_ISREG(found.st_mode) or stat.S_ISLNK(found.st_mode)
        if not (is_a_file and self._is_real(path, event)) or is_a_new_name:
            return
        if not self._is_older(path):  # another run wrote it, or a program that this one started
            kept = self._logs.joinpath("displaced", *path.parts[1:])
        if event == "os.utime":
            self._mark_of(path, "touched").touch()
        elif not os.path.lexists(kept):
            self._mark_of(path, found.st_ino).touch()
            kept.parent.mkdir(parents=True, exist_ok=True)
            draft = self._moved / f"draft-{os.getpid()}-{threading.get_ident()}"
            shutil.copy2(path, draft, follow_symlinks=False)
            with suppress(FileExistsError):  # another rank was quicker, and may be writing by now
                os.link(draft, kept, follow_symlinks=False)
            draft.unlink()
            moved.with_suffix(".kept").touch()
        if event not in ("command", "os.utime"):
            self._mark_of(path, "certain").touch()
        if event == "os.rename":
            moved.touch()

    def _put_back(self, kept: Path, path: Path, aside: Path) -> None:
        are_plain = path.is_file() and not (path.is_symlink() or kept.is_symlink())
        is_same = are_plain and self._mark_of(path, path.stat().st_ino).exists()
        if not (are_plain and filecmp.cmp(kept, path, shallow=is_same)):
            is_only_named = not self._mark_of(
                path, "certain"
            ).exists()  # a command may have read it
            if is_only_named or self._writes.is_anothers(path):
                _copy_over(kept, aside)
                return kept.unlink()
            if os.path.lexists(path):
                try:
                    _copy_over(path, aside)
                except OSError:  # the original comes first, and half a copy is of no use
                    aside.unlink(missing_ok=True)
            if not is_same:  # or else it is mended in place, with any other names that it has
                path.unlink(missing_ok=True)
            _copy_over(kept, path)
        return kept.unlink()


def _named_in(command: Sequence[Any], folder: str) -> Iterator[str]:
    """The files among its words, and their namesakes in the folders among those."""
    words = {w for each in command for way in _WORDS for w in re.findall(way, os.fsdecode(each))}
    paths = [os.path.join(folder, os.path.expanduser(each)) for each in words if "\0" not in each]
    files, folders = list(filter(os.path.isfile, paths)), filter(os.path.isdir, paths)
    within = [os.path.join(each, os.path.basename(file)) for each in folders for file in files]
    return filter(os.path.isfile, files + within)


def _copy_over(source: Path, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(source, path, follow_symlinks=False)


def _files_in(path: Path) -> list[Path]:
    """With links, which are not followed."""
    if path.is_symlink() or not path.is_dir():
        return [path] * os.path.lexists(path)
    return [file for each in path.iterdir() for file in _files_in(each)]
