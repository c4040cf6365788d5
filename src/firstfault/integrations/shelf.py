"""Holds a framework's checkpoints that are gone from its folder, while the job can go back to them.

Each is a hard link in the job's folder, under its path's digest and its version. A path gets a new
version whenever it is saved again.
"""

import errno
import os
import shutil
from collections.abc import Callable, Mapping
from pathlib import Path

import xxhash

Write = Callable[[Path, Callable[[Path], object]], object]  # as `Together.write`


class Shelf:
    """Every replica makes the same calls."""

    def __init__(self, folder: Path, write: Write) -> None:
        self.folder, self._write = folder, write

    def place(self, path: str, version: str) -> Path:
        return self.folder / f"{xxhash.xxh3_64_hexdigest(os.fsencode(path))}-{version}"

    def keep(self, versions: Mapping[str, str]) -> None:
        """A version that is here stays, since its path may hold a later one by now."""

        def fill(draft: Path) -> None:
            for path, version in versions.items():
                if os.path.exists(path) and not (place := self.place(path, version)).exists():
                    _link(Path(path), draft / place.name)

        self._write(self.folder, fill)

    def put_back(self, path: str, version: str) -> None:
        if (place := self.place(path, version)).exists():
            self._write(Path(path).parent, lambda draft: _link(place, draft / Path(path).name))


def _link(source: Path, target: Path) -> None:
    if source.is_dir():
        target.mkdir()
        for each in source.iterdir():
            _link(each, target / each.name)
        return
    try:
        target.hardlink_to(source)
    except OSError as error:
        if error.errno != errno.EXDEV:  # the script saves on another file system
            raise
        shutil.copy2(source, target)
