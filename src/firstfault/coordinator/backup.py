"""Copies a data directory while its coordinator runs.

Logs only grow, or are replaced whole, so a copy of one is what a crash would have left. The order
of the files makes the same true of the directory:

1. Each `extent`, so that it claims no more than the logs which are copied after it.
2. `ledger.log`, before the volumes that its records may move to meanwhile.
3. The volumes, listed only then.
4. All else. A segment that has expired since it was listed is left out.
"""

import os
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path
from tempfile import TemporaryDirectory

from firstfault.coordinator.ledger_files import LEDGER_FILE, VOLUMES_FOLDER
from firstfault.files import sync_folder
from firstfault.store import extent
from firstfault.store.disk import make_folder, open_private


def check_paths(data: Path, target: Path) -> None:
    if target.exists():
        raise ValueError(f"{target} exists already, and a backup replaces nothing")
    if target.resolve().is_relative_to(data.resolve()):
        raise ValueError(f"{target} is inside the data directory, {data}")
    if not (data / LEDGER_FILE).exists():
        raise ValueError(f"{data} holds no ledger; run this on that coordinator's machine")


def write_backup(
    data: Path, target: Path, check: Callable[[Path], int], tell: Callable[[int], object] = int
) -> int:
    """`target` appears only once the copy is synced and `check` has returned, as this then does.

    `tell` is given the size of each file, once that is copied.
    """
    check_paths(data, target)
    target.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=f".{target.name}.", dir=target.parent) as scratch:
        draft = Path(scratch, "data")
        first = [*data.rglob(extent.FILE), data / LEDGER_FILE]
        _copy(first, data, draft, tell)
        _copy(sorted((data / VOLUMES_FOLDER).glob("*")), data, draft, tell)
        rest = (path for path in data.rglob("*") if path.parent != data / VOLUMES_FOLDER)
        _copy(sorted(set(rest) - set(first)), data, draft, tell)
        for folder, _, _ in os.walk(draft):
            sync_folder(Path(folder))
        checked = check(draft)
        draft.rename(target)
    sync_folder(target.parent)
    return checked


def _copy(paths: Iterable[Path], data: Path, draft: Path, tell: Callable[[int], object]) -> None:
    for path in paths:
        try:
            source = path.open("rb")
        except (FileNotFoundError, IsADirectoryError):
            continue
        make_folder((copy := draft / path.relative_to(data)).parent)
        with source, open_private(copy, "wb") as file:
            shutil.copyfileobj(source, file)
            file.flush()
            os.fsync(file.fileno())
            tell(file.tell())
