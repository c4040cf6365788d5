"""Tells a rehearsal's own versions of a file from another run's, where it has seen its writes end.

Python announces that a file is opened, but not that it is closed, and a child may write on. So
such a write stays open for good, and nothing is then known of that file.
"""

import hashlib
import os
import stat
import threading
from contextlib import suppress
from pathlib import Path


class OwnWrites:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def begin(self, path: Path) -> None:
        """Before any change. It takes the place of this thread's last to that path."""
        with suppress(OSError):  # a child may outlive the rehearsal
            self._open_at(path).mkdir(exist_ok=True)
            self._ours_at(path).touch()

    def end(self, path: Path, result: Path) -> None:
        with suppress(OSError):
            self._stamp_of(result.lstat()).touch()
            self._ours_at(path).unlink()

    def end_by_rename(self, path: Path, draft: Path) -> None:
        """Just before it, unless the draft may yet be written to."""
        with suppress(OSError):
            held = map(os.path.realpath, Path("/proc/self/fd").iterdir())
            if [*self._open_at(draft).iterdir()] == [self._ours_at(draft)] and str(
                draft
            ) not in held:
                self.end(path, draft)

    def is_anothers(self, path: Path) -> bool | None:
        """Whether something else has written it since the rehearsal did. None is unknown."""
        try:
            found, writes = path.lstat(), os.listdir(self._open_at(path))
        except OSError:
            return False
        if not stat.S_ISREG(found.st_mode) or self._stamp_of(found).exists():
            return False
        return None if writes or found.st_nlink > 1 else True

    def _open_at(self, path: Path) -> Path:
        return self._folder / f"writes-{hashlib.sha256(bytes(path)).hexdigest()}"

    def _ours_at(self, path: Path) -> Path:
        return self._open_at(path) / f"{os.getpid()}-{threading.get_ident()}"

    def _stamp_of(self, found: os.stat_result) -> Path:
        return self._folder / f"own-{found.st_size}-{found.st_mtime_ns}"
