"""The calls on which durability rests. A simulation overrides them to make a disk misbehave."""

import os
from pathlib import Path
from typing import IO, Any

from firstfault.files import sync_folder

# Logs quote training data, and a configuration may hold a secret. Each file is given its mode,
# since a umask would pass to the ranks.
PRIVATE_FILE, PRIVATE_FOLDER = 0o600, 0o700
SHARED_FOLDER = 0o755  # on the way to a private one: another user's may lie beside that


class Disk:
    """Both calls block, and raise OSError. They come from worker threads."""

    def write(self, fd: int, path: Path, data: bytes, offset: int) -> None:
        view = memoryview(data)
        while view:
            written = os.pwrite(fd, view, offset)
            view, offset = view[written:], offset + written

    def sync(self, fd: int, path: Path) -> None:
        os.fdatasync(fd)


REAL_DISK = Disk()


def make_folder(folder: Path, mode: int = PRIVATE_FOLDER) -> None:
    if not folder.is_dir():
        make_folder(folder.parent, SHARED_FOLDER)
        folder.mkdir(mode, exist_ok=True)
        sync_folder(folder.parent)


def open_private(path: Path, mode: str) -> IO[Any]:
    """Like `open`, in UTF-8 for text, but a file that it creates is its owner's alone."""
    encoding = None if "b" in mode else "utf-8"
    return open(
        path, mode, encoding=encoding, opener=lambda name, flags: os.open(name, flags, PRIVATE_FILE)
    )
