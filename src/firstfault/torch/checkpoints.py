"""When a real rank uses the checkpoint folder, and what becomes of each way that can fail.

A folder that no host could use is a refusal. A host that cannot see the folder fails with an
ordinary error, so that another takes its place. A save that fails is no fault of its host: the job
trains on, and the rank publishes the trouble.

Each `view` is the one that the rank acts in. Only `show` may be called off the training thread.
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint, View
from firstfault.rank.client import RankClient
from firstfault.rank.disk import Disk, Stream
from firstfault.rank.folder import Fenced, Folder
from firstfault.rank.lineages import Shape, Unusable, folder_of
from firstfault.rank.routes import informs_store
from firstfault.rank.seat import read_view
from firstfault.torch.refusal import RefusalError

CHECKPOINT_S = 600.0  # for one rank to write or read its shard
# A view's first step may have been left over from the view before. Its writer claims the folder
# after the second at the latest, and the third needs that writer's vote.
STEPS_UNTIL_CLAIMED = 3
RECORD_WAIT_S = 10.0  # at the job's end, for the ledger to hear of the last checkpoint
RECORD_POLL_S = 0.05


class Checkpoints:
    def __init__(
        self,
        root: Path,
        keep: int | None,
        client: RankClient,
        topology: Topology,
        report: Callable[[str], None],
        writes: Callable[[], bool],
    ) -> None:
        """`report` publishes why this rank's latest save failed, or "" if it did not.

        `writes` says whether its replica is now the one that writes.
        """
        self._writes = writes
        self._keep, self._client, self._topology, self._publish = keep, client, topology, report
        self._seat, job = client.seat, topology.job
        self._replica = topology.replica(self._seat.rank)
        self._shard = topology.shard(self._seat.rank)
        self._folder = Folder(Disk(root), Shape(job.tp, job.pp), self._shard)
        self.path_hash = self._folder.path_hash
        self.trouble = ""
        self._origin: Checkpoint | None = None
        self._saved_step: int | None = None
        self._has_claimed = self._is_shared = False
        self._steps_in_view = (-1, 0)  # a view's number, and how many
        self._awaits_ledger = False  # it could prune more, if the ledger had caught up
        self._pruned_by: Checkpoint | None = None
        self._folder.check_seen(self._ordered())

    def first_step(self, view: View) -> int:
        """For a rank that loads: the step that its lineage starts from."""
        with self._starting(view):
            self._origin = self._folder.origin(view)
        if self._origin and self._seat.rank == 0:
            self._say(f"resuming from {self._folder.root / folder_of(self._origin)}")
        return self._origin.step if self._origin else 0

    def read(self, view: View, read: Stream) -> None:
        """After `first_step`, as often as needed. At step 0 there is nothing to read."""
        if self._origin is None:
            return
        with self._starting(view):
            try:
                self._folder.read(view, self._origin, read)
            except (RuntimeError, ValueError, KeyError, TypeError) as error:
                if "CUDA" in str(error):  # this host's device, and not the checkpoint
                    raise
                raise Unusable(
                    f"{self._folder.root / folder_of(self._origin)} does not fit what this script "
                    "tracks; run the script that wrote it, or give this job a new folder "
                    f"({' '.join(str(error).split())})"
                ) from None

    def applied(self, view: View) -> None:
        """After each step. As a rule it touches no file."""
        number, steps = self._steps_in_view
        self._steps_in_view = _, steps = view.number, steps + 1 if number == view.number else 1
        if self._leads() and not self._has_claimed:
            with self._reporting("no checkpoint can be saved"):
                self._folder.claim(view)
                self._has_claimed = True
        if steps >= STEPS_UNTIL_CLAIMED and not self._is_shared:
            with self._starting(view):
                self._folder.check_shared(view, self._seat.generation)
            self._is_shared = True
        if self.trouble and not self._writes():
            self._report("")
        self._prune_further(view)

    def save(self, view: View, step: int, write: Stream) -> bool:
        """For a writer. Returns whether its shard of that step is now durable."""
        if self._saved_step != step:
            if self._leads():
                with suppress(OSError, Unusable):
                    self._folder.clear_failed(view, step)
            with self._reporting(f"the checkpoint of step {step} was not saved"):
                self._folder.save(view, self._replica, self._seat.generation, step, write)
                self._saved_step = step
                self._report("")
            self._prune(view)
        return self._saved_step == step

    def finish(self, view: View) -> None:
        """Before the process exits, so that the job leaves no more than it was to keep."""
        self._prune(view)
        deadline_s = time.monotonic() + RECORD_WAIT_S
        while self._awaits_ledger and not self.trouble and time.monotonic() < deadline_s:
            time.sleep(RECORD_POLL_S)
            self._prune_further(view)

    def show(self, view: View) -> None:
        """For each view that a rank which has trained learns of, to fence whom it replaces."""
        if informs_store(self._topology, view, self._seat.rank):
            threading.Thread(target=self._show, args=[view], daemon=True).start()

    def is_fenced(self, view: View) -> bool:
        """Whether the folder shows that a plan or a later run has replaced this process."""
        try:
            self._folder.check_not_fenced(view, self._replica, self._seat.generation)
        except (Fenced, Unusable):
            return True
        return False

    def _leads(self) -> bool:
        """One of the writers claims and prunes."""
        return self._shard == 0 and self._writes()

    def _ordered(self) -> View:
        """The agent's view, whose `recorded` is newer than that of the rank's own."""
        return read_view(Path(self._seat.run_dir))

    def _prune(self, view: View) -> None:
        self._awaits_ledger = False
        if self._leads():
            with suppress(OSError, Unusable):  # the next save tries again
                ordered = self._ordered()
                if (ordered.ledger, ordered.lineage) == (view.ledger, view.lineage):
                    self._pruned_by = ordered.recorded
                    self._awaits_ledger = self._folder.prune(ordered, self._keep)

    def _prune_further(self, view: View) -> None:
        with suppress(OSError):
            if self._awaits_ledger and self._ordered().recorded != self._pruned_by:
                self._prune(view)

    def _show(self, view: View) -> None:
        with suppress(OSError, Unusable):  # the next save shows it again, and reports any trouble
            self._folder.show(view)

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

    @contextmanager
    def _reporting(self, failure: str) -> Iterator[None]:
        try:
            yield
        except (OSError, Fenced) as error:
            self._report(f"{failure}: {error}")
        except Unusable as error:
            raise RefusalError(str(error)) from None

    def _report(self, trouble: str) -> None:
        if trouble and trouble != self.trouble:
            self._say(trouble)
        self.trouble = trouble
        self._publish(trouble)

    def _say(self, text: str) -> None:
        self._client.log([f"firstfault: {text}"])
