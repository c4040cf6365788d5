"""Remembers across starts that a folder is new or damaged, until peers have repaired it.

A start may cut damage off, and damage that was made good may stay in its file. So the files alone
cannot say. A small file, `whole`, lists the flaws that were there at the last repair, and is empty
from when another is found until the next. A folder from an earlier release has none.

What is missing from a folder, and whether it is a copy, shows in its `firstfault.store.extent`.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from firstfault.files import sync_folder
from firstfault.store.disk import REAL_DISK, Disk, open_private
from firstfault.store.extent import Extent, ExtentFile
from firstfault.store.logfile import read_marker, read_records, write_records

FILE = KIND = "whole"

_Flaws = dict[str, int]  # file's name -> `Scan.flaw`


def was_put_back(data: Path) -> bool:
    """Whether a directory was renamed, or given an old time, since a file last came or went."""
    stat = data.stat() if data.is_dir() else None
    return bool(stat and stat.st_ctime_ns > stat.st_mtime_ns)


def repaired_flaws(folder: Path) -> _Flaws | None:
    """None if the folder is new or damaged, and has yet to be repaired."""
    try:
        (body,) = read_records(folder / FILE, KIND)
        return msgspec.msgpack.decode(body, type=_Flaws)
    except FileNotFoundError:
        return {}
    except (OSError, ValueError, msgspec.DecodeError):
        return None


def last_repair(folder: Path) -> bytes:
    """Tells one repair of a folder from any other. Empty if it has had none, or needs one."""
    try:
        return read_marker(folder / FILE, KIND)
    except (OSError, ValueError):
        return b""


class Wholeness:
    """For one thread at a time, but any may read `is_whole`. Methods block."""

    def __init__(self, folder: Path, is_new: bool = False, disk: Disk = REAL_DISK) -> None:
        self._path = folder / FILE
        self._flaws: _Flaws = {}
        found = repaired_flaws(folder)
        self._repaired_flaws, self.is_whole = found or {}, found is not None
        self.extent = ExtentFile(folder, disk)
        self._must_empty = False
        if is_new or self.extent.is_suspect:
            self.spoil()

    def note(self, file: Path, flaw: int) -> None:
        """Call it before anything changes that file, and again if something has."""
        self._flaws.pop(file.name, None)
        if flaw:
            self._flaws[file.name] = flaw
            if self._repaired_flaws.get(file.name) != flaw:
                self.spoil()

    def spoil(self) -> None:
        self.is_whole, self._must_empty = False, True
        with suppress(OSError):
            self._empty()

    def _empty(self) -> None:
        with open_private(self._path, "wb") as file:  # a full disk allows this
            os.fsync(file.fileno())
        sync_folder(self._path.parent)
        self._must_empty = False

    def reach(self, extent: Extent) -> None:
        """Call it between a sync and whatever vouches for that. Raises OSError."""
        if self._must_empty:  # the old extent may be the only sign of a loss
            self._empty()
        self.extent.save(extent)

    def repaired(self) -> None:
        """All that the folder may have lost is synced in it again. Raises OSError."""
        if not self.is_whole:
            write_records(self._path, KIND, [msgspec.msgpack.encode(self._flaws)])
            self.is_whole, self._must_empty = True, False
