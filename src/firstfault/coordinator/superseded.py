"""A ledger whose history has forked from that of a later incarnation.

Its coordinator moves it to `superseded-N`, which reads as a data directory, and starts again with
no ledger. Once it has caught up, what only that folder holds is handed to `orphans`.
"""

from collections.abc import Callable, Iterator
from itertools import chain, count, repeat
from pathlib import Path

from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND, VOLUMES_FOLDER, Volumes
from firstfault.files import sync_folder
from firstfault.ledger.chosen import Trimming
from firstfault.ledger.digests import are_one
from firstfault.ledger.memory import MemberMemory, Orphan
from firstfault.store.disk import make_folder
from firstfault.store.logfile import read_records

MAX_COPIED = 100  # of one superseded ledger, the latest. Its folder keeps them all
_MOVING, _MOVED = "superseding", "superseded-"


def supersede(data: Path) -> None:
    """The next start sets the ledger aside."""
    make_folder(data / _MOVING)


def finish_superseding(data: Path) -> None:
    """Call before the ledger is opened. A crash at any point leaves the rest to the next call."""
    if not (moving := data / _MOVING).is_dir():
        return
    for name in (LEDGER_FILE, VOLUMES_FOLDER):
        if (data / name).exists():
            (data / name).rename(moving / name)
    sync_folder(moving)
    sync_folder(data)
    moving.rename(next(to for n in count(1) if not (to := data / f"{_MOVED}{n}").exists()))
    sync_folder(data)


def find_orphans(data: Path, present: Callable[[], Iterator[bytes]]) -> list[Orphan]:
    """`present` gives the values of a ledger that has caught up. Blocks, and raises OSError."""
    found: list[Orphan] = []
    for folder in sorted(data.glob(f"{_MOVED}*")):
        volumes = Volumes(folder)
        log = read_records(folder / LEDGER_FILE, LEDGER_KIND)
        former = MemberMemory((), log, trimming=Trimming(volumes.end()))
        decided = chain(volumes.values(0, former.chosen.first), former.chosen)
        pairs = enumerate(zip(decided, chain(present(), repeat(None)), strict=False))
        orphans = [
            Orphan(slot, ours, True) for slot, (ours, theirs) in pairs if not are_one(ours, theirs)
        ]
        orphans += [Orphan(slot, v.value) for slot, v in sorted(former.votes.items()) if v.value]
        found += orphans[-MAX_COPIED:]
    return found
