"""Replaces a file so that a reader sees the old content or the new, and never a part."""

import os
from pathlib import Path


def replace_file(path: Path, data: bytes, sync: bool = False, mode: int = 0o600) -> None:
    """With `sync`, the new content also survives a loss of power."""
    draft = path.with_name(f"{path.name}.new")
    write_file(draft, data, sync, mode)
    draft.replace(path)
    if sync:
        sync_folder(path.parent)


def write_file(path: Path, data: bytes, sync: bool, mode: int = 0o600) -> None:
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(data)
        if sync:
            file.flush()
            os.fsync(file.fileno())


def sync_folder(folder: Path) -> None:
    """A new file's name is not durable until its folder is synced."""
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)
