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

    def used_by_another_run(self, view: View) -> bool:
        """For a lineage that has yet to step, so that nothing here can be its own, or later."""
        lineages = _numbered(self._root, "lineage-")
        later_views = [number for number in self._views() if number > view.number]
        return bool(later_views) or any(lineage >= view.lineage for lineage in lineages)

    def _views(self) -> list[int]:
        return _numbered(self._root / "views", "")

    def _highest(self, view: View) -> View:
        views = self._root / "views"
        for number in sorted(self._views(), reverse=True):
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


def _numbered(folder: Path, prefix: str) -> list[int]:
    names = (path.name.removeprefix(prefix) for path in folder.glob(f"{prefix}*"))
    return [int(name) for name in names if name.isdecimal()]


def _header(data: bytes) -> bytes:
    return MAGIC + hashlib.sha256(data).digest()


def _read(path: Path) -> bytes | None:
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    data = content[_HEADER_BYTES:]
    return data if content[:_HEADER_BYTES] == _header(data) else None
