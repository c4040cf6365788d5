"""A checkpoint store in a directory that every host of the job can reach.

    views/7                    each view that the store has been shown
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


class DirectoryStore(CheckpointStore):
    def __init__(self, root: Path) -> None:
        super().__init__()
        self._root = root

    def _highest(self, view: View) -> View:
        views = self._root / "views"
        numbers = [int(path.name) for path in views.glob("[0-9]*") if path.name.isdecimal()]
        for number in sorted(numbers, reverse=True):
            if number == view.number:
                return view
            if number > view.number and (data := _read(views / str(number))) is not None:
                return msgspec.msgpack.decode(data, type=View)
        self._create(views / str(view.number), msgspec.msgpack.encode(view))
        return view

    def _write_once(self, checkpoint: Checkpoint, shard: int, data: bytes) -> None:
        self._create(self._path(checkpoint, shard), data)

    def _read(self, checkpoint: Checkpoint, shard: int) -> bytes | None:
        return _read(self._path(checkpoint, shard))

    def _path(self, checkpoint: Checkpoint, shard: int) -> Path:
        return self._root / f"lineage-{checkpoint.lineage}/step-{checkpoint.step}/shard-{shard}"

    def _create(self, path: Path, data: bytes) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".") as file:
            file.writelines([_header(data), data])
            file.flush()
            os.fsync(file.fileno())
            with suppress(FileExistsError):
                os.link(file.name, path)
        for folder in path.relative_to(self._root).parents:
            descriptor = os.open(self._root / folder, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)


def _header(data: bytes) -> bytes:
    return MAGIC + hashlib.sha256(data).digest()


def _read(path: Path) -> bytes | None:
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    data = content[_HEADER_BYTES:]
    return data if content[:_HEADER_BYTES] == _header(data) else None
