"""The checkpoint store's fence on a disk, and the store that simulated ranks save to.

views/7                    the latest views that the store has been shown
lineage-0/step-20/shard-3
"""

from pathlib import Path

import msgspec

from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import CheckpointStore
from firstfault.rank.disk import Disk, numbered
from firstfault.rank.lineages import folder_of

VIEWS_KEPT = 8  # only the highest fences; the rest are for readers that have just listed them


def highest_view(disk: Disk, folder: str, view: View) -> View:
    """Remembers this view in that folder, and returns the highest one remembered there."""
    shown = numbered(disk.names(folder), "")
    for number in shown:
        if number == view.number:
            return view
        if number > view.number and (data := disk.get(f"{folder}/{number}")):
            return msgspec.msgpack.decode(data, type=View)
    disk.put(f"{folder}/{view.number}", msgspec.msgpack.encode(view))
    for number in shown[VIEWS_KEPT:]:
        disk.remove(f"{folder}/{number}")
    return view


class DirectoryStore(CheckpointStore):
    def __init__(self, root: Path) -> None:
        super().__init__()
        self._disk = Disk(root.absolute())

    def _highest(self, view: View) -> View:
        return highest_view(self._disk, "views", view)

    def _write_once(self, checkpoint: Checkpoint, shard: int, data: bytes) -> None:
        self._disk.put(f"{folder_of(checkpoint)}/shard-{shard}", data)

    def _read(self, checkpoint: Checkpoint, shard: int) -> bytes | None:
        return self._disk.get(f"{folder_of(checkpoint)}/shard-{shard}")
