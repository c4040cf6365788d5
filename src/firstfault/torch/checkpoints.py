"""A real rank's use of the checkpoint folder.

A save that fails is no fault of its host: the job trains on, and the rank publishes the trouble.
"""

import threading
from contextlib import suppress
from pathlib import Path

from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import Learn, Save
from firstfault.rank.directory import read_whole
from firstfault.rank.folder import Folder, Shape, Unusable
from firstfault.rank.routes import informs_store
from firstfault.torch.refusal import RefusalError
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import State

CHECKPOINT_S = 600.0  # for one rank to write or read its shard


class Checkpoints:
    def __init__(self, runtime: Runtime, root: Path, keep: int | None) -> None:
        self._runtime, self._protocol, self._keep = runtime, runtime.protocol, keep
        shape = Shape(runtime.job.tp, runtime.job.pp)
        self._folder = Folder(root, runtime.protocol.view.ledger, shape)
        self._shard = runtime.topology.shard(runtime.sender.rank)
        self._number: int | None = None  # the folder's, for this lineage
        self._saved_step: int | None = None
        self.trouble = ""  # why this rank's latest save failed
        runtime.on_view = self._fence_store

    def restore(self, state: State) -> int:
        """Loads what this lineage starts from, and returns its step."""
        with self._runtime.allowing(CHECKPOINT_S):
            try:
                origin = self._origin()
            except (Unusable, NotADirectoryError, PermissionError) as error:
                raise RefusalError(f"cannot use the checkpoint folder: {error}") from error
            if origin is None:
                return 0
            self._load(origin, state)
        if self._protocol.writes_checkpoints and self._shard == 0:
            self._say(f"resuming from {self._folder.store.folder_of(origin)}")
        return origin.step

    def save(self, state: State) -> None:
        protocol = self._protocol
        if not protocol.writes_checkpoints:
            self._report("")
        elif self._saved_step != protocol.step:
            with self._runtime.allowing(CHECKPOINT_S):
                try:
                    error = self._write(state)
                except OSError as failure:
                    error = str(failure)
                except Unusable as failure:
                    raise RefusalError(str(failure)) from None
            self._report(error and f"the checkpoint of step {protocol.step} was not saved: {error}")

    def _origin(self) -> Checkpoint | None:
        try:
            self._number, owner = self._folder.claim(self._protocol.view)
        except OSError as error:  # a full folder can still be read, and each save claims again
            origin = self._folder.origin(self._protocol.view)
            if self._protocol.writes_checkpoints:
                self._report(f"no checkpoint can be saved: {error}")
            return origin
        return owner.origin

    def _load(self, origin: Checkpoint, state: State) -> None:
        folder = self._folder.store.folder_of(origin)
        data = read_whole(folder / f"shard-{self._shard}")
        if data is None:
            raise RefusalError(
                f"shard {self._shard} of {folder} is missing or damaged; "
                "remove that folder to resume from the checkpoint before it"
            )
        try:
            state.load(data)
        except (RuntimeError, ValueError, KeyError, TypeError) as error:
            if "CUDA" in str(error):  # this host's device, and not the checkpoint
                raise
            raise RefusalError(
                f"{folder} does not fit what this script tracks; run the script that wrote it, "
                f"or give this job a new folder ({' '.join(str(error).split())})"
            ) from None

    def _write(self, state: State) -> str:
        """Returns why the store refused it, or "" once it is saved."""
        protocol, folder = self._protocol, self._folder
        if self._number is None:
            self._number, _ = folder.claim(protocol.view)
        if not folder.check_not_taken_over(self._number):
            return "the job has been restarted since this rank began"
        checkpoint = Checkpoint(self._number, protocol.step)
        writer = protocol.latest, protocol.sender, protocol.replica
        try:
            error = folder.store.handle(Save(*writer, checkpoint, self._shard, state.dump())).error
        finally:  # also after a failure, whose leavings would keep a full folder full
            if self._keep and self._shard == 0:
                with suppress(OSError):
                    folder.prune(checkpoint, self._keep)
        if not error:
            self._saved_step = protocol.step
            protocol.saved(protocol.step)
        return error

    def _report(self, trouble: str) -> None:
        if trouble:
            self._say(trouble)
        self.trouble = trouble
        self._runtime.report_checkpoint_trouble(trouble)

    def _say(self, text: str) -> None:
        self._runtime.client.log([f"firstfault: {text}"])

    def _fence_store(self, view: View) -> None:
        protocol = self._protocol
        if protocol.trained and informs_store(protocol.topology, view, protocol.sender.rank):
            threading.Thread(target=self._show, args=[view], daemon=True).start()

    def _show(self, view: View) -> None:
        with suppress(OSError):  # the next save shows it again, and reports any trouble
            self._folder.store.handle(Learn(view))
