"""Keeps a checkpoint that a restarted script is about to write over without having resumed.

A script that does not resume starts again from step 0, and its first save would replace the
best that the job has done. So in a restarted life, a checkpoint from before the restart is first
moved into `before-restart-N`, in its own folder. Nothing is kept if this process has loaded a
checkpoint from that folder that is at least as new, for then the script has resumed.

A checkpoint is a zip archive or a pickle, which covers `torch.save` and every file of
`torch.distributed.checkpoint`. Python's audit events show the reads and writes, whichever library
makes them. Only `torch.save` to a path needs a wrapper, since it opens its file in C++.
"""

import os
import stat
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, count
from pathlib import Path
from typing import Any

# A zip archive's first entry, and the PROTO opcode of pickle's protocols 2 to 5.
CHECKPOINT_STARTS = (b"PK\x03\x04", b"\x80\x02", b"\x80\x03", b"\x80\x04", b"\x80\x05")
# torch.distributed.checkpoint removes this before it renames the new one into place.
DCP_METADATA = ".metadata"
MAX_NOTED_READS = 100_000  # a script resumes before it has read much of its data
OTHER_RANK_WAIT_S = 30.0  # for a rank that keeps the same file; far longer than a rename takes
OTHER_RANK_POLL_S = 0.01

_EVENTS = frozenset({"open", "os.rename", "os.remove"})
_NO_FOLDER = (None, -1)  # as an event gives a `dir_fd` that was not passed


class Keeper:
    def __init__(self, restart: int) -> None:
        self._folder_name = f"before-restart-{restart}"
        self._began_s = time.time()
        self._reads_left = MAX_NOTED_READS
        self._read: dict[str, set[str]] = {}  # by folder: names that have yet to be examined
        self._loaded_s: dict[Path, float] = {}  # by folder: the newest old checkpoint that was read
        self._written: set[Path] = set()  # the file server's clock may be behind ours
        self._told: set[Path] = set()
        self._inside = threading.local()  # our own file operations raise events too

    def save(self, plain: Callable[..., None], *arguments: Any, **options: Any) -> None:
        target = arguments[1] if len(arguments) > 1 else options.get("f")
        if isinstance(target, str | os.PathLike):
            self.on_event("open", (target, "w", os.O_WRONLY | os.O_TRUNC))
        plain(*arguments, **options)

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if getattr(self._inside, "now", False):
            return
        self._inside.now = True
        try:
            self._handle(event, arguments)
        finally:
            self._inside.now = False

    def _handle(self, event: str, arguments: tuple[Any, ...]) -> None:
        match event, arguments:
            case "open", (str() | bytes() | os.PathLike() as path, _, flags):
                if flags & os.O_TRUNC:
                    self._keep(Path(os.path.realpath(os.fsdecode(path))))
                elif flags & os.O_ACCMODE == os.O_RDONLY and self._reads_left:
                    self._reads_left -= 1
                    folder, name = os.path.split(os.path.abspath(os.fsdecode(path)))
                    self._read.setdefault(folder, set()).add(name)
            case "os.rename", (_, target, _, folder) if folder in _NO_FOLDER:
                self._keep(_in_real_folder(target))
            case "os.remove", (path, folder) if folder in _NO_FOLDER:
                is_metadata = os.path.basename(os.fsdecode(path)) == DCP_METADATA
                if is_metadata and self._keep(_in_real_folder(path)):
                    _in_real_folder(path).touch()  # for the script to remove

    def _keep(self, path: Path) -> bool:
        """Whether it was moved. If that fails, so does the script's write, and the file stays."""
        saved_s = self._saved_s(path)
        must_keep = bool(saved_s) and saved_s > self._newest_loaded_s(path.parent)
        # An earlier job that used this folder may have taken the first name.
        for suffix in chain([""], (f".{number}" for number in count(2))) if must_keep else ():
            self._move(path, path.parent / f"{self._folder_name}{suffix}" / path.name)
            if not self._saved_s(path):
                break
        self._written.add(path)
        return must_keep

    def _move(self, path: Path, kept: Path) -> None:
        """Several ranks may write one file. The first to claim the new name moves the old one."""
        kept.parent.mkdir(exist_ok=True)
        try:
            kept.touch(exist_ok=False)
        except FileExistsError:
            deadline_s = time.monotonic() + OTHER_RANK_WAIT_S
            while not kept.stat().st_size and time.monotonic() < deadline_s:
                time.sleep(OTHER_RANK_POLL_S)
            return
        path.replace(kept)
        if kept.parent not in self._told:
            self._told.add(kept.parent)
            print(
                f"[firstfault] The restarted script writes over {path} without having loaded it. "
                f"The earlier checkpoint is kept in {kept.parent}",
                file=sys.stderr,
            )

    def _newest_loaded_s(self, folder: Path) -> float:
        newest_s = self._loaded_s.get(folder, 0.0)
        for named in list(self._read):
            if Path(os.path.realpath(named)) == folder:
                for name in self._read.pop(named, ()):
                    newest_s = max(newest_s, self._saved_s((folder / name).resolve()))
        self._loaded_s[folder] = newest_s
        return newest_s

    def _saved_s(self, path: Path) -> float:
        """When it was written, if it is a checkpoint from before this life; otherwise 0."""
        with suppress(OSError):
            status = path.lstat()
            is_old = status.st_mtime < self._began_s and path not in self._written
            if is_old and stat.S_ISREG(status.st_mode):
                with path.open("rb") as file:
                    if file.read(4).startswith(CHECKPOINT_STARTS):
                        return status.st_mtime
        return 0.0


def install(prepare: Callable[[Any], Any] = lambda hook: hook) -> Keeper:
    keeper = Keeper(int(os.environ["TORCHELASTIC_RESTART_COUNT"]))

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        """Python calls it for every `id()` too, and a bound method would cost far more."""
        if event in _EVENTS:
            keeper.on_event(event, arguments)

    sys.addaudithook(prepare(hook))
    return keeper


def _in_real_folder(path: Any) -> Path:
    """A rename or a removal does not follow a link in the last place."""
    given = Path(os.fsdecode(path))
    return given.parent.resolve() / given.name
