"""Files in a folder that many hosts share: each appears whole, and is never changed in place.

A file is a line that names its format, a digest of the rest, and then its data. It is written
under a temporary name, synced, and then given its name by a hard link, which only one writer can
make. A file from `add` is bare data, whose name holds its digest. Paths are relative to the
folder. Any method may raise OSError.
"""

import errno
import hashlib
import os
import secrets
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO, cast

import xxhash

MAGIC = b"firstfault checkpoint 4\n"
_DIGESTS: dict[bytes, Callable[..., Any]] = {
    b"firstfault checkpoint 1\n": hashlib.sha256,
    b"firstfault checkpoint 2\n": xxhash.xxh3_128,
    b"firstfault checkpoint 3\n": xxhash.xxh3_128,
    MAGIC: xxhash.xxh3_128,
}
_GONE = ".gone-"
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)

Stream = Callable[[BinaryIO], object]  # writes or reads a file's data


class Unreadable(Exception):
    """The file is missing, damaged, or of a format that this release does not know."""


class Disk:
    def __init__(self, root: Path) -> None:
        self.root = root

    def names(self, folder: str) -> list[str]:
        try:
            return os.listdir(self.root / folder)
        except FileNotFoundError:
            return []

    def refresh(self, folder: str) -> None:
        """Brings its listing up to date, as a write does. Another's folder may allow none."""
        with suppress(OSError):
            if self.has(folder):
                self.put(path := f"{folder or '.'}/.look-{secrets.token_hex(4)}", b"")
                self.remove(path)

    def has(self, path: str) -> bool:
        """A listing may lag behind another host's write, where a look-up by name does not."""
        return (self.root / path).exists()

    def create(self, path: str, write: Stream) -> None:
        """Leaves a file that is already there as it is. The data is never held in memory."""
        with self._written(path, write) as temporary:
            self.link(temporary, path)

    def add(self, folder: str, write: Callable[[BinaryIO], str]) -> str:
        """Under the name that `write` returns. Whoever relies on that name must `sync` it."""
        with self._temporary(self.root / folder) as (file, temporary):
            name = write(file)
            file.flush()
            os.fsync(file.fileno())
            self.link(temporary, f"{folder}/{name}", syncs=False)
        return name

    def open_added(self, path: str) -> BinaryIO:
        return (self.root / path).open("rb")

    def replace(self, path: str, write: Stream) -> None:
        """A reader finds the old file or the new one, and never none."""
        with self._written(path, write) as temporary:
            os.link(temporary, second := f"{temporary}.new")
            os.replace(second, self.root / path)
        self.sync(path)

    @contextmanager
    def _written(self, path: str, write: Stream) -> Iterator[str]:
        with self._temporary((self.root / path).parent) as (file, temporary):
            digest = _DIGESTS[MAGIC]
            start = file.seek(len(MAGIC) + digest().digest_size)
            write(file)
            file.seek(start)
            header = MAGIC + _digest_of_rest(file, digest)
            file.seek(0)
            file.write(header)
            file.flush()
            os.fsync(file.fileno())
            yield temporary

    @contextmanager
    def _temporary(self, folder: Path) -> Iterator[tuple[BinaryIO, str]]:
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=folder, prefix=".") as temporary:
            yield cast(BinaryIO, temporary.file), temporary.name

    def link(self, existing: str, path: str, syncs: bool = True) -> None:
        """Gives a file another name, unless that is taken."""
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        with suppress(FileExistsError):
            os.link(self.root / existing, self.root / path)
        if syncs:
            self.sync(path)

    def sync(self, path: str) -> None:
        """Makes its name durable, whoever made it."""
        for folder in Path(path).parents:
            sync_folder(self.root / folder)

    @contextmanager
    def opened(self, path: str) -> Iterator[BinaryIO]:
        """At the start of its data, all of which has been checked."""
        try:
            file = (self.root / path).open("rb")
        except FileNotFoundError:
            raise Unreadable(path) from None
        with file:
            digest = _DIGESTS.get(file.read(len(MAGIC)))
            if digest is None:
                raise Unreadable(path)
            expected, start = file.read(digest().digest_size), file.tell()
            if _digest_of_rest(file, digest) != expected:
                raise Unreadable(path)
            file.seek(start)
            yield file

    def remove(self, path: str) -> None:
        """A file, or a folder with all in it. Somebody else may be removing it too.

        A folder goes at once, so a file that was begun in it can no longer get its name.
        """
        if not (whole := self.root / path).is_dir():
            return whole.unlink(missing_ok=True)
        try:
            whole.rename(whole.with_name(f"{_GONE}{secrets.token_hex(4)}"))
        except OSError as error:
            if lacks_room(error):  # even for a name
                shutil.rmtree(whole, ignore_errors=True)
        for gone in whole.parent.glob(f"{_GONE}*"):
            shutil.rmtree(gone, ignore_errors=True)
        return None

    def is_full(self) -> bool:
        try:
            with tempfile.TemporaryFile(dir=self.root, buffering=0) as file:
                file.write(MAGIC)
                os.fsync(file.fileno())
        except OSError as error:
            return lacks_room(error)
        return False

    def put(self, path: str, data: bytes) -> None:
        self.create(path, lambda file: file.write(data))

    def get(self, path: str) -> bytes | None:
        """None if it is unreadable."""
        with suppress(Unreadable), self.opened(path) as file:
            return file.read()
        return None


def sync_folder(folder: Path) -> None:
    """Makes the names in it durable."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def lacks_room(error: OSError) -> bool:
    return error.errno in _NO_ROOM


def numbered(names: Iterable[str], prefix: str) -> list[int]:
    """The numbers that follow `prefix` in these names, highest first."""
    rests = (name.removeprefix(prefix) for name in names if name.startswith(prefix))
    return sorted((int(rest) for rest in rests if rest.isdecimal()), reverse=True)


def _digest_of_rest(file: BinaryIO, digest: Callable[[], Any]) -> bytes:
    return bytes(hashlib.file_digest(cast(Any, file), digest).digest())
