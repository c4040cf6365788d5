"""A checkpoint store in a directory that every host of the job can reach.

    views/7                    the latest views that the store has been shown
    lineage-0/step-20/shard-3  a header with the format and a SHA-256 digest, then the data

Files appear whole, by a hard link to a synced temporary file, and are never changed.
"""

import hashlib
import os
import tempfile
from contextlib import suppress
from pathlib import Path

import msgspec

from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import CheckpointStore

MAGIC = b"firstfault checkpoint 1\n"
_HEADER_BYTES = len(MAGIC) + hashlib.sha256().digest_size
VIEWS_KEPT = 8  # only the highest fences; the rest are for readers that have just listed them


class DirectoryStore(CheckpointStore):
    def __init__(self, root: Path, views: str = "views") -> None:
        super().__init__()
        self._root, self._views = root, root / views

    def folder_of(self, checkpoint: Checkpoint) -> Path:
        return self._root / f"lineage-{checkpoint.lineage}/step-{checkpoint.step}"

    def _highest(self, view: View) -> View:
        shown = sorted(numbered(self._views, ""), reverse=True)
        for number in shown:
            if number == view.number:
                return view
            if number > view.number and (data := read_whole(self._views / str(number))):
                return msgspec.msgpack.decode(data, type=View)
        create_once(self._root, self._views / str(view.number), msgspec.msgpack.encode(view))
        for number in shown[VIEWS_KEPT:]:
            (self._views / str(number)).unlink(missing_ok=True)
        return view

    def _write_once(self, checkpoint: Checkpoint, shard: int, data: bytes) -> None:
        create_once(self._root, self.folder_of(checkpoint) / f"shard-{shard}", data)

    def _read(self, checkpoint: Checkpoint, shard: int) -> bytes | None:
        return read_whole(self.folder_of(checkpoint) / f"shard-{shard}")


def create_once(root: Path, path: Path, data: bytes) -> None:
    """Leaves a file that is already there as it is. Syncs each folder from `root` down."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".") as file:
        file.writelines([_header(data), data])
        file.flush()
        os.fsync(file.fileno())
        with suppress(FileExistsError):
            os.link(file.name, path)
    for folder in path.relative_to(root).parents:
        descriptor = os.open(root / folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def read_whole(path: Path) -> bytes | None:
    """None if the file is missing or damaged."""
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    data = content[_HEADER_BYTES:]
    return data if content[:_HEADER_BYTES] == _header(data) else None


def numbered(folder: Path, prefix: str) -> list[int]:
    """The numbers that follow `prefix` in names here. A folder that cannot be read raises."""
    try:
        names = [name for name in os.listdir(folder) if name.startswith(prefix)]
    except FileNotFoundError:
        return []
    return [int(name[len(prefix) :]) for name in names if name[len(prefix) :].isdecimal()]


def _header(data: bytes) -> bytes:
    return MAGIC + hashlib.sha256(data).digest()
