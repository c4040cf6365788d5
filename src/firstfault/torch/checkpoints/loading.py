"""How a real rank finds and reads what its lineage starts from.

A folder that no host could use is a refusal. A host that cannot see the folder fails with an
ordinary error, so that another takes its place. Damage shows only as the state is read, when the
script has been told its step. So the ranks that find it mark it, and have the job started again.

Each `view` is the one that the rank acts in.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.rollback import Rollback
from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk, Unreadable
from firstfault.rank.folder import Damaged, Folder
from firstfault.rank.lineages import Shape, Unusable, folder_of
from firstfault.torch.checkpoints import metadata, origin
from firstfault.torch.checkpoints.by_name import OtherModel
from firstfault.torch.checkpoints.contents import Index
from firstfault.torch.checkpoints.gathering import Ring
from firstfault.torch.checkpoints.origin import Files, Origin, StartFrom
from firstfault.torch.refusal import RefusalError, is_of_the_host
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport.averaging import mean_metrics
from firstfault.torch.transport.runtime import Runtime

STORAGE_S = 600.0  # for one rank to write or read its shard
_UPDATE_LAP = 1 << 30  # of the ring, after any in which it reads the state


class Late(Struct):
    """What one replica had yet to share at a checkpoint's step."""

    metrics: dict[str, float] = {}


class Loading:
    def __init__(self, root: Path, runtime: Runtime, start_from: StartFrom | None) -> None:
        self._runtime, self._start_from = runtime, start_from
        self._assignment, topology, job = runtime.client.assignment, runtime.topology, runtime.job
        self._replica = topology.replica(self._assignment.rank)
        self._shard = topology.shard(self._assignment.rank)
        self._shape = Shape(runtime.worlds.plain.width, job.pp, runtime.worlds.size)
        self._disk = Disk(root)
        self._folder = Folder(self._disk, self._shape, self._shard)
        self.is_rerun = False  # what it has loaded is not this job's own
        self.is_of_other_code = False  # or was saved before a rollout
        self.rollback: Rollback | None = None  # that went back to what it has loaded
        self._origin: Checkpoint | None = None
        self._opened: Origin | None = None
        self._is_reshaped = False
        self._ring: Ring | None = None
        self._files = ExitStack()

    def on_storage(self) -> AbstractContextManager[None]:
        """Shared storage may keep a sound host waiting."""
        return self._runtime.tracker.long_section(STORAGE_S)

    def find_origin(self, view: View) -> None:
        """For a rank that loads."""
        with self._starting(view):
            self._origin = self._folder.origin(view)
            self.is_rerun = not (self._origin and self._folder.is_of_job(view, self._origin))
            if view.rollback and self._origin and self._origin.step == view.rollback.step:
                self.rollback = view.rollback
            if correction := self._folder.correction(view):
                self._runtime.tell(self._runtime.driver.found, correction)
        if self._origin and self._assignment.rank == 0:
            self._runtime.say(f"resuming from {self._folder.root / folder_of(self._origin)}")
        elif self._start_from and self._assignment.rank == 0:
            self._runtime.say(f"starting from {self._start_from.folder}")
        elif self._assignment.rank == 0 and not view.fresh and self._folder.has_trained_before():
            self._runtime.say(f"{self._folder.root} holds no checkpoint; starting at step 0")

    def read(self, view: View, read: Callable[[Origin], object]) -> None:
        """After `find_origin`, as often as needed. At step 0 there is nothing to read."""
        with self._starting(view):
            try:
                self._opened = self._opened or self._open(view)
                if self._opened:
                    read(self._opened)
            except Unreadable as error:
                self._pass_over(view, str(error))
            except (RuntimeError, ValueError, KeyError, TypeError, OtherModel) as error:
                if is_of_the_host(error):
                    raise
                raise Unusable(f"{self._misfit()} ({' '.join(str(error).split())})") from None

    def close_origin(self) -> None:
        self._opened = None
        self._files.close()
        if self._ring:
            self._ring.go_past(_UPDATE_LAP - 1)

    def _open(self, view: View) -> Origin | None:
        runtime, start = self._runtime, self._start_from
        if self._origin is None:
            return origin.Foreign(start, self._shape, runtime.first_size) if start else None
        files = Files(self._disk, self._folder.copies(view, self._origin), self._files)
        shape = self._folder.shape_of(self._origin)
        resharded = partial(origin.Resharded, files, shape, self._shape, self._shard)
        if shape != self._shape:
            self._is_reshaped = True
            return resharded()
        if not isinstance(found := files.opened(f"shard-{self._shard}"), Index):
            return origin.Streamed(found, self._origin.step)
        if self._assignment.rank == 0:  # its last writer may have died just before this
            with suppress(OSError, Unreadable):
                metadata.write(self._disk, folder_of(self._origin), shape.shards)
        self.is_of_other_code = found.code != runtime.code and not self.is_rerun
        members = (r for r in view.members(runtime.job) if view.generation(r) == view.lineage)
        self._ring = Ring(runtime, sorted({*members, self._replica}))
        return origin.Sliced(files, found, self._ring.fill, resharded)

    def _pass_over(self, view: View, name: str) -> None:
        if self._origin is None:
            raise Unusable(f"{name} is missing or damaged")
        error = self._folder.unreadable(view, self._origin, name)
        if not isinstance(error, Damaged):
            raise error from None
        with suppress(OSError):
            if earlier := self._folder.pass_over(view, self._origin):
                self._runtime.restart(f"{error}, so the job goes back to step {earlier.step}")
        raise Unusable(f"{error}; mend it, or remove that folder to start from what came before")

    def _misfit(self) -> str:
        if self._origin is None:
            return f"the job cannot start from {self._start_from and self._start_from.folder}"
        saved, shape = (
            self._folder.root / folder_of(self._origin),
            self._folder.shape_of(self._origin),
        )
        if shape != self._shape:
            return (
                f"{saved} was written with {shape}, and this job has {self._shape}; "
                "run with the shape that wrote it, or give this job a new folder"
            )
        return (
            f"{saved} does not fit what this script tracks; "
            "run the script that wrote it, or give this job a new folder"
        )

    # What its writers kept of the step after it.

    def update_after_origin(self, step: int) -> tuple[Snapshot, list[bytes]] | None:
        """With each writer's note."""
        is_comparable = not (self.rollback or self.is_of_other_code)
        if not (self._origin and self._origin.step == step and self._ring and is_comparable):
            return None
        with self.on_storage(), suppress(OSError, Unusable, Unreadable), ExitStack() as held:
            held.callback(self._ring.go_past, _UPDATE_LAP)
            copies = self._folder.copies(self._runtime.driver.view, self._origin)
            index = (files := Files(self._disk, copies, held)).index(f"update-{self._shard}")
            tensors = [replace(slot, device="cpu").empty() for slot in index.manifest.slots]
            self._ring.fill(_UPDATE_LAP, index, tensors, files.read)
            return Snapshot(index.manifest, tensors), index.notes
        return None

    def drop_update(self) -> None:
        with self.on_storage(), suppress(OSError, Unusable):
            if self._origin:
                self._folder.remove_update(self._runtime.driver.view, self._origin)

    def next_after_origin(self) -> bytes | None:
        with self.on_storage(), suppress(OSError, Unusable):
            if self._origin and not self._is_reshaped:
                return self._folder.read_next(self._runtime.driver.view, self._origin)
        return None

    def shared_after_origin(self, replicas: int) -> dict[str, float] | None:
        """What this replica is to share again, if the folder knows. So many had saved."""
        if self._origin is None or self._is_reshaped:
            return None
        view = self._runtime.driver.view
        if (means := self._folder.read_shared(view, self._origin)) is not None:
            return means
        sharers = self._folder.late_replicas(view, self._origin)
        read = [self._replica] if replicas == self._runtime.size else sharers
        files = filter(None, (self._folder.read_late(view, self._origin, each) for each in read))
        lates = (msgspec.msgpack.decode(data, type=Late) for data in files)
        return mean_metrics(late.metrics for late in lates) if sharers else None

    @contextmanager
    def _starting(self, view: View) -> Iterator[None]:
        try:
            yield
        except (Unusable, NotADirectoryError, PermissionError) as error:
            if view.lineage != view.first_epoch and not isinstance(error, Unusable):
                raise  # the job has used this path before, so this host is what differs
            with suppress(OSError, Unusable):
                self._folder.give_up(view)
            raise RefusalError(f"cannot use the checkpoint folder: {error}") from None
