"""Copies a data directory while its coordinator runs.

Logs only grow, or are replaced whole, so a copy of one is what a crash would have left. The order
of the files makes the same true of the directory:

1. The ledger's `extent`, so that it claims no more than the logs which are copied after it.
2. `ledger.log`, before the volumes that its records may move to meanwhile.
3. The volumes, listed only then.
4. All else.
5. For each folder of events, its `extent` again, and what has been added up to that. Segments
   expire while a long copy runs, so only this short pass decides which of them the copy holds.
"""

import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from firstfault.coordinator.ledger_files import LEDGER_FILE, VOLUMES_FOLDER
from firstfault.files import sync_folder
from firstfault.store import extent
from firstfault.store.disk import make_folder, open_private
from firstfault.store.segments import segment_numbers, segment_path, size_of

T = TypeVar("T")


def check_paths(data: Path, target: Path) -> None:
    if target.exists():
        raise ValueError(f"{target} exists already, and a backup replaces nothing")
    if not (data / LEDGER_FILE).exists():
        raise ValueError(f"{data} holds no ledger; run this on that coordinator's machine")
    if any(target.resolve().is_relative_to(each.resolve()) for each in (data, *data.iterdir())):
        raise ValueError(f"{target} is inside the data directory, {data}")


def write_backup(
    data: Path, target: Path, check: Callable[[Path], T], tell: Callable[[int], object] = int
) -> T:
    """`target` appears only once the copy is synced and `check` has returned, as this then does.

    `tell` is given the size of each file, once that is copied.
    """
    check_paths(data, target)
    target.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=f".{target.name}.", dir=target.parent) as scratch:
        draft = Path(scratch, "data")
        first = [data / extent.FILE, data / LEDGER_FILE]
        _copy(first, data, draft, tell)
        _copy(sorted(_files(data / VOLUMES_FOLDER)), data, draft, tell)
        rest = (path for path in _files(data) if path.parent != data / VOLUMES_FOLDER)
        _copy(sorted(set(rest) - set(first)), data, draft, tell)
        for lane in sorted(path.parent for path in draft.glob(f"*/{extent.FILE}")):
            _catch_up(lane.relative_to(draft), data, draft, tell)
        for folder, _, _ in os.walk(draft):
            sync_folder(Path(folder))
        checked = check(draft)
        draft.rename(target)
    sync_folder(target.parent)
    return checked


def _files(folder: Path) -> Iterator[Path]:
    """A folder may be a link to another disk. One that cannot be listed is an error."""
    for path in folder.iterdir() if folder.exists() else ():
        if path.is_symlink() and not path.exists():
            raise ValueError(f"{path} is a link to {path.readlink()}, which is not there")
        if not path.is_dir():
            yield path
        elif path.name != "lost+found":
            yield from _files(path)


def _catch_up(lane: Path, data: Path, draft: Path, tell: Callable[[int], object]) -> None:
    """Makes the copy of a folder of events hold just what that has synced by now."""
    _copy([data / lane / extent.FILE], data, draft, tell)
    if (reach := extent.ExtentFile(draft / lane).found) is None:
        return
    for number in {*segment_numbers(data / lane), *segment_numbers(draft / lane)}:
        source, copy = (segment_path(root / lane, number) for root in (data, draft))
        if not reach.first <= number <= reach.last:
            copy.unlink(missing_ok=True)
        elif size_of(source) != size_of(copy) or number == reach.last:
            _copy([source], data, draft, tell)
    if size_of(last := segment_path(draft / lane, reach.last)) > reach.open_bytes:
        with last.open("r+b") as file:  # a write that was under way would read as damage
            file.truncate(reach.open_bytes)
            os.fsync(file.fileno())


def _copy(paths: Iterable[Path], data: Path, draft: Path, tell: Callable[[int], object]) -> None:
    for path in paths:
        try:
            source = path.open("rb")
        except FileNotFoundError:
            continue  # it has expired or been replaced. The check finds any that the copy needs
        make_folder((copy := draft / path.relative_to(data)).parent)
        with source, open_private(copy, "wb") as file:
            shutil.copyfileobj(source, file)
            file.flush()
            os.fsync(file.fileno())
            tell(file.tell())
