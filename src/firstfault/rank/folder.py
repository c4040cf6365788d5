"""A checkpoint folder over all the runs that use it.

    lineage-2/owner            whose these checkpoints are
    lineage-2/step-20/shard-3  as in `firstfault.rank.directory`
    views-LEDGER/7             the views that fence one ledger's writers

Each ledger counts its lineages from 0, so the folder numbers them for itself.

1. A lineage claims the next free number by writing its `owner` file, which only one writer can
   do. That file also says where the lineage starts, so all its ranks load the same checkpoint.
2. A lineage writes under its own number alone, so no run can damage another's checkpoints.
3. The highest number owns the folder. Any other lineage is fenced.
4. A checkpoint is complete when all its shards are there, since each appears whole.

Release 0.1.0 wrote no `owner` files. Its checkpoints are resumed from, and never deleted.
"""

import shutil
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from firstfault.job.view import Checkpoint, View
from firstfault.rank.directory import DirectoryStore, create_once, numbered, read_whole


class Unusable(Exception):
    """This job cannot use the folder as it is, from any host."""


class Shape(Struct, frozen=True):
    tp: int
    pp: int

    def __str__(self) -> str:
        return f"--tp {self.tp} --pp {self.pp}"


class Owner(Struct, frozen=True):
    ledger: int
    lineage: int  # as its ledger counts
    shape: Shape
    origin: Checkpoint | None  # what it loaded, as the folder counts; None is step 0


class Folder:
    """One rank's access to the folder. Any method may raise OSError."""

    def __init__(self, root: Path, ledger: int, shape: Shape) -> None:
        self.root, self._ledger, self._shape = root, ledger, shape
        self._shards = shape.tp * shape.pp
        self.store = DirectoryStore(root, views=f"views-{ledger}")

    def claim(self, view: View) -> tuple[int, Owner]:
        """The folder's number for this view's lineage, which the first rank to ask chooses."""
        while True:
            owners = self._owners()
            for number, owner in owners.items():
                if owner and (owner.ledger, owner.lineage) == (self._ledger, view.lineage):
                    return number, owner
            owner = Owner(self._ledger, view.lineage, self._shape, self._origin(view, owners))
            path = self._lineage(max(owners, default=-1) + 1) / "owner"
            create_once(self.root, path, msgspec.msgpack.encode(owner))

    def origin(self, view: View) -> Checkpoint | None:
        """Where a claim would start this view's lineage. It writes nothing."""
        return self._origin(view, self._owners())

    def check_not_taken_over(self, number: int) -> bool:
        """Whether this lineage still owns the folder. Raises if another run does."""
        later = [owner for n, owner in self._owners(above=number).items() if owner]
        if any(owner.ledger != self._ledger for owner in later):
            raise self._taken_over()
        return not later

    def prune(self, latest: Checkpoint, keep: int) -> None:
        """Keeps the job's last `keep` complete checkpoints, and `latest`, which may be in hand.

        It stops at the lineage that began at step 0: whatever is older is another job's.
        """
        for number, owner in self._history(self._owners()):
            if owner is None:
                return
            if number < latest.lineage and keep == 0 and owner.origin:
                shutil.rmtree(self._lineage(number), ignore_errors=True)
                continue
            for checkpoint in self._checkpoints(number):
                if keep and self._is_complete(checkpoint):
                    keep -= 1
                elif checkpoint < latest:
                    shutil.rmtree(self.store.folder_of(checkpoint), ignore_errors=True)

    def _origin(self, view: View, owners: dict[int, Owner | None]) -> Checkpoint | None:
        ours = {
            owner.lineage: number
            for number, owner in owners.items()
            if owner and owner.ledger == self._ledger and owner.lineage >= view.first_epoch
        }
        if ours and max(ours) > view.lineage:
            raise Unusable(f"{self.root} already holds a later restart of this job")
        if ours and any(owner for n, owner in owners.items() if n > max(ours.values())):
            raise self._taken_over()
        named = view.restore
        if named is None or named.lineage < view.first_epoch:
            return None if view.fresh and not ours else self._latest(owners)
        if named.lineage in ours:
            planned = Checkpoint(ours[named.lineage], named.step)
            if self._is_complete(planned):
                return planned
        # The ledger hears of a checkpoint late, so the one that it names may have been pruned.
        latest = self._latest(owners)
        if latest is None or latest.step < named.step:
            raise FileNotFoundError(f"{self.root} lacks this job's checkpoint of step {named.step}")
        return latest

    def _latest(self, owners: dict[int, Owner | None]) -> Checkpoint | None:
        unowned = []
        for number, owner in self._history(owners):
            for checkpoint in self._checkpoints(number):
                shards = len(self._shards_of(checkpoint))
                if owner and shards == owner.shape.tp * owner.shape.pp:
                    if owner.shape != self._shape:
                        raise self._other_shape(f"was written with {owner.shape}")
                    return checkpoint
                if not owner and shards > self._shards:
                    raise self._other_shape(f"has {shards} shards")
                if not owner and self._is_complete(checkpoint):
                    return checkpoint
                if not owner and shards:
                    unowned.append(shards)
        if unowned:  # with no `owner` file, a smaller shape looks like a write that was cut short
            raise self._other_shape(f"has only {max(unowned)} of {self._shards} shards")
        return None

    def _history(self, owners: dict[int, Owner | None]) -> Iterator[tuple[int, Owner | None]]:
        """The lineages that led to the newest, back to the one that began at step 0."""
        for number, owner in owners.items():
            yield number, owner
            if owner and owner.origin is None:
                return

    def _owners(self, above: int = -1) -> dict[int, Owner | None]:
        """Newest first. A lineage's folder that is still empty is in the middle of its claim."""
        owners: dict[int, Owner | None] = {}
        for number in sorted(numbered(self.root, "lineage-"), reverse=True):
            folder = self._lineage(number)
            if number <= above:
                break
            # In this order, since a lineage has its owner before it has a checkpoint.
            used = numbered(folder, "step-") or (folder / "owner").exists()
            if used:
                data = read_whole(folder / "owner")
                owners[number] = None if data is None else msgspec.msgpack.decode(data, type=Owner)
        return owners

    def _checkpoints(self, number: int) -> list[Checkpoint]:
        steps = sorted(numbered(self._lineage(number), "step-"), reverse=True)
        return [Checkpoint(number, step) for step in steps]

    def _shards_of(self, checkpoint: Checkpoint) -> set[int]:
        folder = self.store.folder_of(checkpoint)
        return set(numbered(folder, "shard-")) if folder.is_dir() else set()

    def _is_complete(self, checkpoint: Checkpoint) -> bool:
        return self._shards_of(checkpoint) == set(range(self._shards))

    def _lineage(self, number: int) -> Path:
        return self.root / f"lineage-{number}"

    def _taken_over(self) -> Unusable:
        return Unusable(
            f"a later run has taken over {self.root}; give each live run its own folder"
        )

    def _other_shape(self, fact: str) -> Unusable:
        return Unusable(
            f"the checkpoint in {self.root} {fact}, and this job has {self._shape}; "
            "run with the shape that wrote it, or give this job a new folder"
        )
