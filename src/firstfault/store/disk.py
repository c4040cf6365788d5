"""The calls on which durability rests. A simulation overrides them to make a disk misbehave."""

import os
from pathlib import Path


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


def sync_folder(folder: Path) -> None:
    """A new file's name is not durable until its folder is synced."""
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def make_folder(folder: Path) -> None:
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(exist_ok=True)
        sync_folder(folder.parent)
